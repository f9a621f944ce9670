"""Performs the merges and transfers that a worker's `OutputMachine` asks for."""

import asyncio
import logging
from collections.abc import Callable

from msgspec.structs import replace

from livehist.control.commands import Merge
from livehist.control.relay import CALL_TIMEOUT_SECONDS, isolate_merge_errors, perform_merge
from livehist.errors import InvalidRequestError, LivehistError, NotFoundError, OutputError, UnavailableError
from livehist.merging.handles import EncodedPartial
from livehist.merging.store import ResultStore
from livehist.merging.transfer import deliver_partial
from livehist.model.codec import Buffer, count_bytes
from livehist.model.job_directives import Contribution
from livehist.model.node_messages import DeliverPartial, GetShard, ShardSum, ShardTree, SumShard
from livehist.outputs.partial import Partial, merge_partials
from livehist.outputs.shards import split_partial
from livehist.system.spool import store_buffers
from livehist.tasks import TaskSet, get_time, run_all, run_in_thread_if_large, run_with_background
from livehist.transport.interface import Network, Reply, Response
from livehist.worker.output_machine import Deliver, FrozenPartial, OutputCommand, OutputMachine, Split

DELIVERY_ATTEMPT_COUNT = 2
PARENT_CHECK_SECONDS = 1.0
# A sum of this size that is about as large as its addends together, as with event columns, ends a job's rounds.
MAX_CONCATENATED_BYTES = 4_000_000
MIN_CONCATENATED_FRACTION = 0.95

OutputRequest = SumShard | GetShard

logger = logging.getLogger(__name__)


def _encode_shards(partial: Partial, contribution: Contribution) -> list[list[Buffer]]:
    """Return no shards if one of them exceeds `contribution.max_shard_bytes`."""
    shards = [shard.encode() for shard in split_partial(partial, contribution.shard_count)]
    return shards if max(map(count_bytes, shards)) <= contribution.max_shard_bytes else []


async def _merge_in_thread(partials: list[Partial]) -> Partial:
    inputs = (partials.pop(0) for _ in range(len(partials)))  # Each is freed once it has been added.
    return await run_in_thread_if_large(sum(partial.byte_count for partial in partials), merge_partials, inputs)


class _ShardTotal:
    """Verifies and adds shards as they arrive, so that this overlaps with the transfers."""

    def __init__(self) -> None:
        self._total: Partial | None = None
        self._added_bytes = 0
        self._lock = asyncio.Lock()

    async def add_shard(self, content: Buffer) -> None:
        async with self._lock:
            self._added_bytes += len(content)
            await run_in_thread_if_large(self._added_bytes, self._merge_shard, content)

    async def encode_sum(self) -> list[Buffer]:
        assert self._total is not None
        content = await run_in_thread_if_large(self._added_bytes, self._total.encode)
        if count_bytes(content) > max(MAX_CONCATENATED_BYTES, MIN_CONCATENATED_FRACTION * self._added_bytes):
            raise OutputError(f"the sum of shards of {self._added_bytes:,} bytes has {count_bytes(content):,} bytes")
        return content

    def _merge_shard(self, content: Buffer) -> None:
        shard = Partial.decode(content)
        if self._total is None:
            self._total = shard
        else:
            self._total.merge(shard)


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
        self._results = ResultStore()
        self._split_finished = asyncio.Condition()

    def execute_command(self, command: OutputCommand) -> None:
        match command:
            case Merge():
                self._tasks.spawn(self._merge_partials(command))
            case Split(merge, frozen):
                self._tasks.spawn(self._split_partial(merge, frozen))
            case Deliver(merge, address, is_streamed):
                self._tasks.spawn(self._deliver_partial(merge, address, is_streamed))

    async def handle_request(self, message: OutputRequest) -> Reply:
        return Reply(*await self._supply_shard(message))

    async def _supply_shard(self, message: OutputRequest) -> tuple[ShardSum, list[Buffer]]:
        if isinstance(message, SumShard):
            return await self._sum_shard(message)
        return ShardSum(), await self._wait_for_shard(message)

    async def _split_partial(self, merge: Merge[Partial], frozen: FrozenPartial) -> None:
        if (partial := await perform_merge(self._machine, merge, _merge_in_thread)) is not None:
            contribution = frozen.contribution
            with isolate_merge_errors(self._machine, merge):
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

    async def _sum_shard(self, message: SumShard) -> tuple[ShardSum, list[Buffer]]:
        total = _ShardTotal()

        async def add_source(source: ShardTree) -> list[str]:
            try:
                response = await self._fetch_shard(message, source)
                if not (failed_workers := response.get_message(ShardSum).failed_workers):
                    await total.add_shard(response.payload)
                return failed_workers
            except OutputError:
                raise
            except LivehistError as error:
                logger.info("cannot fetch a shard of round %s from %s: %s", message.round_id, source.address, error)
                return [source.name]

        # Each shard begins with a different source, so that all links are busy from the start.
        sources = message.sources[message.index :] + message.sources[: message.index]
        if failed_workers := [name for names in await run_all(map(add_source, sources)) for name in names]:
            return ShardSum(failed_workers), []
        return ShardSum(), await total.encode_sum()

    async def _fetch_shard(self, message: SumShard, source: ShardTree) -> Response:
        request: OutputRequest = GetShard(message.job_id, message.round_id, message.index, message.fetch_timeout)
        if source.sources:
            request = replace(message, sources=source.sources)
        if source.name != self._name:
            return await self._network.call(source.address, request, timeout=source.height * message.fetch_timeout)
        shard_sum, content = await self._supply_shard(request)
        return Response(shard_sum, await run_in_thread_if_large(count_bytes(content), store_buffers, content))

    async def _merge_partials(self, merge: Merge[Partial]) -> None:
        if (partial := await perform_merge(self._machine, merge, _merge_in_thread)) is not None:
            self._machine.finish_merge(merge, partial)
        self._execute_commands()

    async def _deliver_partial(self, merge: Merge[Partial], address: str, is_streamed: bool) -> None:
        """If the delivery fails, the partial is dropped, and the sub-master issues its chunks again."""
        if (partial := await perform_merge(self._machine, merge, _merge_in_thread)) is not None:
            with isolate_merge_errors(self._machine, merge):
                encoded = await self._results.encode(merge.job_id, partial, is_urgent=is_streamed)
                del partial
                await self._send_partial(merge.job_id, address, encoded)
        self._machine.finish_delivery(merge)
        self._execute_commands()

    async def _send_partial(self, job_id: str, address: str, partial: EncodedPartial) -> None:
        def is_parent_stalled() -> bool:
            return self._machine.is_parent_stalled(get_time())

        delivery = DeliverPartial(job_id, self._name, partial.summary)
        for _ in range(DELIVERY_ATTEMPT_COUNT):
            try:
                call = deliver_partial(self._network, address, delivery, partial, is_parent_stalled)
                await run_with_background(call, self._check_parent(address))
                return
            except InvalidRequestError:  # The payload is oversized.
                raise
            except LivehistError as error:
                if error is partial.parts.error:
                    raise
                logger.info("delivery for job %s to %s failed: %s", job_id, address, error)

    async def _check_parent(self, address: str) -> None:
        """Raise `UnavailableError` once `address` has not been the worker's sub-master for a call's timeout."""
        deadline = get_time() + CALL_TIMEOUT_SECONDS
        while get_time() < deadline:
            await asyncio.sleep(PARENT_CHECK_SECONDS)
            if self._machine.parent_address == address:
                deadline = get_time() + CALL_TIMEOUT_SECONDS
        raise UnavailableError(f"worker {self._name} has attached to another sub-master")
