"""Performs the merges and transfers that a worker's `OutputMachine` asks for."""

import asyncio
import functools
import logging
from collections.abc import Callable

from msgspec.structs import replace

from livehist.control.commands import Merge
from livehist.control.relay import CALL_TIMEOUT_SECONDS, isolate_merge_errors, perform_merge
from livehist.errors import InvalidRequestError, LivehistError, NotFoundError, OutputError, UnavailableError
from livehist.merging.handles import EncodedPartial, PartialHandle
from livehist.merging.shard_transfer import (
    ShardError,
    ShardResponse,
    call_source,
    fetch_shard,
    supply_part,
    wrap_shard_errors,
)
from livehist.merging.store import ResultStore, choose_part_bytes
from livehist.merging.transfer import deliver_partial
from livehist.model.job_directives import Contribution
from livehist.model.node_messages import DeliverPartial, GetShard, ShardSum, ShardTree, SumShard
from livehist.outputs.arrays.segmented import defer_sums
from livehist.outputs.partial import Partial, merge_partials
from livehist.outputs.shards import split_partial
from livehist.tasks import TaskSet, get_time, run_all, run_in_thread_if_large, run_with_background
from livehist.transport.interface import Network, Reply
from livehist.worker.output_machine import Deliver, FrozenPartial, OutputCommand, OutputMachine, Split

DELIVERY_ATTEMPT_COUNT = 2
PARENT_CHECK_SECONDS = 1.0
MAX_TREE_HEIGHT = 4  # Of a `ShardTree`. A sum whose last part is not requested is kept for a timeout per level.
# A sum of this size that is about as large as its addends together, as with event columns, ends a job's rounds.
MAX_CONCATENATED_BYTES = 4_000_000
MIN_CONCATENATED_FRACTION = 0.95

OutputRequest = SumShard | GetShard

logger = logging.getLogger(__name__)


def _encode_shards(partial: Partial, contribution: Contribution) -> list[EncodedPartial]:
    """Return no shards if one of them exceeds `contribution.max_shard_bytes`."""
    shards = [
        EncodedPartial.from_partial(shard, choose_part_bytes(shard, is_urgent=True))
        for shard in split_partial(partial, contribution.shard_count)
    ]
    return shards if max(shard.estimate_bytes() for shard in shards) <= contribution.max_shard_bytes else []


async def _merge_in_thread(partials: list[Partial], is_deferred: bool = False) -> Partial:
    merge = defer_sums()(merge_partials) if is_deferred else merge_partials
    inputs = (partials.pop(0) for _ in range(len(partials)))  # Each is freed once it has been added.
    return await run_in_thread_if_large(sum(partial.byte_count for partial in partials), merge, inputs)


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
        self._sums: dict[tuple[str, int], EncodedPartial] = {}  # By round ID and index, while parts remain to be sent.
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

    async def _supply_shard(self, request: OutputRequest) -> ShardResponse:
        if isinstance(request, GetShard):
            return await supply_part(await self._wait_for_shard(request), request.part_index)
        key = request.round_id, request.index
        try:
            if (shard := self._sums.get(key) if request.part_index else await self._sum_shard(request)) is None:
                raise NotFoundError(f"worker {self._name} has no sum of round {request.round_id}")
            response = await supply_part(shard, request.part_index)
        except ShardError as error:
            self._sums.pop(key, None)
            return ShardSum(error.workers), []
        if request.part_index + 1 == shard.parts.count:
            self._sums.pop(key, None)
        elif not request.part_index:
            self._sums[key] = shard
            asyncio.get_running_loop().call_later(MAX_TREE_HEIGHT * request.fetch_timeout, self._sums.pop, key, None)
        return response

    async def _split_partial(self, merge: Merge[Partial], frozen: FrozenPartial) -> None:
        logger.debug("round %s: splitting the partial", frozen.contribution.round_id)
        if (partial := await perform_merge(self._machine, merge, _merge_in_thread)) is not None:
            contribution = frozen.contribution
            with isolate_merge_errors(self._machine, merge):
                frozen.shards = await run_in_thread_if_large(partial.byte_count, _encode_shards, partial, contribution)
            logger.debug("round %s: the shards are ready", contribution.round_id)
            self._machine.finish_merge(merge, partial)
            async with self._split_finished:
                self._split_finished.notify_all()
        self._execute_commands()

    async def _wait_for_shard(self, request: GetShard) -> EncodedPartial:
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

    async def _sum_shard(self, request: SumShard) -> EncodedPartial:
        """Shards are verified and added as they arrive. The first part of the sum needs only their first parts."""
        totals: list[PartialHandle] = []
        lock, byte_counts, estimates = asyncio.Lock(), list[int](), list[int]()

        async def add_source(source: ShardTree) -> list[str]:
            try:
                shard = await self._fetch_shard(request, source)
                logger.debug("round %s: received shard %d from %s", request.round_id, request.index, source.name)
                async with lock:
                    with wrap_shard_errors(source.name, request.round_id):
                        totals[:] = [await self._results.merge(request.job_id, [*totals, shard])]
                byte_counts.append(shard.estimate_bytes())
                estimates.append(shard.byte_count)
            except ShardError as error:
                return error.workers
            return []

        logger.debug("round %s: summing shard %d", request.round_id, request.index)
        # Each shard begins with a different source, so that all links are busy from the start.
        sources = request.sources[request.index :] + request.sources[: request.index]
        if failed_workers := [name for names in await run_all(map(add_source, sources)) for name in names]:
            raise ShardError(failed_workers)
        total = await self._results.encode(request.job_id, totals[0], is_urgent=True)
        byte_count = total.estimate_bytes()
        logger.debug("round %s: the sum of shard %d has %d bytes", request.round_id, request.index, byte_count)
        added_bytes = sum(byte_counts if total.parts.is_complete else estimates)  # Estimates ignore the packing.
        if sources[1:] and byte_count > max(MAX_CONCATENATED_BYTES, MIN_CONCATENATED_FRACTION * added_bytes):
            raise OutputError(f"the sum of shards of {added_bytes:,} bytes has {byte_count:,} bytes")
        return total

    async def _fetch_shard(self, message: SumShard, source: ShardTree) -> EncodedPartial:
        request: OutputRequest = GetShard(message.job_id, message.round_id, message.index, message.fetch_timeout)
        if source.sources:
            request = replace(message, sources=source.sources)
        call_peer = functools.partial(call_source, self._network, source, timeout=message.fetch_timeout)
        return await fetch_shard(source.name, request, self._supply_shard if source.name == self._name else call_peer)

    async def _merge_partials(self, merge: Merge[Partial]) -> None:
        if (partial := await perform_merge(self._machine, merge, _merge_in_thread)) is not None:
            self._machine.finish_merge(merge, partial)
        self._execute_commands()

    async def _deliver_partial(self, merge: Merge[Partial], address: str, is_streamed: bool) -> None:
        """If the delivery fails, the partial is dropped, and the sub-master issues its chunks again."""
        merge_lazily = functools.partial(_merge_in_thread, is_deferred=True)
        if (partial := await perform_merge(self._machine, merge, merge_lazily)) is not None:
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
