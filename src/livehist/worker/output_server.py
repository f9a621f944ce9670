"""Performs the merges and transfers that a worker's `OutputMachine` asks for."""

import asyncio
import logging
from collections.abc import Callable, Iterable

from livehist.control.commands import Merge
from livehist.control.relay import CALL_TIMEOUT_SECONDS, perform_merge
from livehist.errors import LivehistError, NotFoundError, OutputError
from livehist.model.codec import Buffer, count_bytes
from livehist.model.control_messages import Contribution
from livehist.model.node_messages import DeliverPartial, GetShard, ShardSum, SumShard
from livehist.outputs.partial import Partial, merge_partials
from livehist.outputs.shards import split_partial
from livehist.tasks import TaskSet, run_all, run_in_thread_if_large
from livehist.transport.interface import Network, Reply
from livehist.worker.output_machine import Deliver, FrozenPartial, OutputCommand, OutputMachine, Split

DELIVERY_ATTEMPT_COUNT = 2

OutputRequest = SumShard | GetShard

logger = logging.getLogger(__name__)


def _encode_shards(partial: Partial, contribution: Contribution) -> list[list[Buffer]]:
    """Return no shards if one of them exceeds `contribution.max_shard_bytes`."""
    shards = [shard.encode() for shard in split_partial(partial, contribution.shard_count)]
    return shards if max(map(count_bytes, shards)) <= contribution.max_shard_bytes else []


def _sum_encoded_partials(contents: Iterable[Buffer]) -> list[Buffer]:
    return merge_partials(map(Partial.decode, contents)).encode()


class OutputServer:
    """`execute_commands` is called after every input to `machine`."""

    def __init__(
        self, machine: OutputMachine, name: str, network: Network, tasks: TaskSet, execute_commands: Callable[[], None]
    ) -> None:
        self._machine = machine
        self._name = name
        self._network = network
        self._tasks = tasks
        self._execute_commands = execute_commands
        self._split_finished = asyncio.Condition()

    def execute_command(self, command: OutputCommand) -> None:
        match command:
            case Merge():
                self._tasks.spawn(self._merge_partials(command))
            case Split(merge, frozen):
                self._tasks.spawn(self._split_partial(merge, frozen))
            case Deliver(merge, address):
                self._tasks.spawn(self._deliver_partial(merge, address))

    async def handle_request(self, message: OutputRequest) -> Reply:
        if isinstance(message, SumShard):
            return await self._sum_shard(message)
        return Reply(payload=await self._wait_for_shard(message))

    async def _split_partial(self, merge: Merge, frozen: FrozenPartial) -> None:
        if (partial := await perform_merge(self._machine, merge)) is not None:
            contribution = frozen.contribution
            frozen.shards = await run_in_thread_if_large(partial.byte_count, _encode_shards, partial, contribution)
            self._machine.finish_merge(merge, partial)
            async with self._split_finished:
                self._split_finished.notify_all()
        self._execute_commands()

    async def _wait_for_shard(self, request: GetShard) -> list[Buffer]:
        """A request may arrive before the directive that starts its round."""
        try:
            async with asyncio.timeout(request.timeout), self._split_finished:
                while (shards := self._machine.get_shards(request.job_id, request.round_id)) is None:
                    await self._split_finished.wait()
        except TimeoutError:
            raise NotFoundError(f"worker {self._name} has no shards of round {request.round_id}") from None
        if not shards:
            raise OutputError(f"worker {self._name} has an oversized shard in round {request.round_id}")
        return shards[request.index]

    async def _sum_shard(self, message: SumShard) -> Reply:
        request = GetShard(message.job_id, message.round_id, message.index, message.fetch_timeout)
        contents: dict[str, Buffer] = {}

        async def fetch_shard(name: str, address: str) -> None:
            try:
                if name == self._name:
                    contents[name] = bytearray().join(await self._wait_for_shard(request))
                else:
                    contents[name] = (await self._network.call(address, request, timeout=request.timeout)).payload
            except OutputError:
                raise
            except LivehistError as error:
                logger.info("cannot fetch a shard of round %s from %s: %s", request.round_id, address, error)

        # Each member begins with a different peer, so that all links are busy from the start.
        members = list(message.address_by_member.items())
        await run_all(fetch_shard(*member) for member in members[message.index :] + members[: message.index])
        if missing_members := [name for name, _ in members if name not in contents]:
            return Reply(ShardSum(missing_members))
        shards = list(contents.values())
        return Reply(ShardSum(), await run_in_thread_if_large(count_bytes(shards), _sum_encoded_partials, shards))

    async def _merge_partials(self, merge: Merge) -> None:
        if (partial := await perform_merge(self._machine, merge)) is not None:
            self._machine.finish_merge(merge, partial)
        self._execute_commands()

    async def _deliver_partial(self, merge: Merge, address: str) -> None:
        """If the delivery fails, the partial is dropped, and the sub-master issues its chunks again."""
        if (partial := await perform_merge(self._machine, merge)) is not None:
            content = await run_in_thread_if_large(partial.byte_count, partial.encode)
            del partial
            message = DeliverPartial(merge.job_id, self._name)
            for _ in range(DELIVERY_ATTEMPT_COUNT):
                try:
                    await self._network.call(address, message, content, timeout=CALL_TIMEOUT_SECONDS)
                    break
                except LivehistError as error:
                    logger.info("delivery for job %s to %s failed: %s", merge.job_id, address, error)
        self._machine.finish_delivery(merge)
        self._execute_commands()
