"""Moves a shard of a round, or a sum of shards, to the node that asks for it: one call for each part."""

import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterator

from msgspec.structs import replace

from livehist.errors import LivehistError, OutputError, UnavailableError
from livehist.merging.handles import EncodedPartial, Part
from livehist.merging.interface import PartialLostError
from livehist.merging.part_stream import PartStream
from livehist.model.codec import Buffer
from livehist.model.node_messages import GetShard, ShardSum, ShardTree, SumShard
from livehist.outputs.nodes.base import check_format
from livehist.transport.interface import Network

ShardRequest = GetShard | SumShard
ShardResponse = tuple[ShardSum, list[Buffer]]

logger = logging.getLogger(__name__)


class ShardError(UnavailableError):
    """`workers` have not supplied their shards."""

    def __init__(self, workers: list[str]) -> None:
        super().__init__(f"workers {workers} have not supplied their shards")
        self.workers = workers


async def supply_part(shard: EncodedPartial, index: int) -> ShardResponse:
    part = await shard.read_part(index)
    return ShardSum([], None if index else shard.summary, shard.parts.count, part.checksum), part.content


async def call_source(network: Network, source: ShardTree, request: ShardRequest, timeout: float) -> ShardResponse:
    response = await network.call(source.address, request, timeout=source.height * timeout)
    return response.get_message(ShardSum), [response.payload]


@contextlib.contextmanager
def wrap_shard_errors(name: str, round_id: str) -> Iterator[None]:
    """Raise `ShardError` for any failure that is not due to the outputs or to this node."""
    try:
        yield
    except (OutputError, PartialLostError, ShardError):
        raise
    except LivehistError as error:
        logger.info("cannot fetch a shard of round %s from worker %s: %s", round_id, name, error)
        raise ShardError([name]) from error


async def fetch_shard(
    name: str, request: ShardRequest, send_request: Callable[[ShardRequest], Awaitable[ShardResponse]]
) -> EncodedPartial:
    """Return once the first part has arrived from the worker `name`. The others follow in the background."""

    async def fetch_part(index: int) -> tuple[ShardSum, Part]:
        with wrap_shard_errors(name, request.round_id):
            message, content = await send_request(replace(request, part_index=index))
            if message.failed_workers:
                raise ShardError(message.failed_workers)
            check_format(index > 0 or message.summary is not None, "shard summary")
            return message, Part(message.checksum, content)

    async def get_part(index: int) -> Part:
        return (await fetch_part(index))[1] if index else first_part

    message, first_part = await fetch_part(0)
    assert message.summary is not None
    if message.part_count == 1:
        return EncodedPartial(message.summary, PartStream(1, [first_part]))
    return EncodedPartial(message.summary, PartStream.start_producer(message.part_count, get_part, 1))
