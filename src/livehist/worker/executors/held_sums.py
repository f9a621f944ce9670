"""The daemon's side of the partials that stay in an executor. See journal/executor-sums.md.

They are read with `process_vm_readv`, so an executor that computes, hangs or is suspended does not delay a flush.
"""

import asyncio
import functools
import logging
from collections.abc import Sequence
from dataclasses import dataclass

from livehist.errors import ProtocolError
from livehist.executor.protocol import MergeSums, SumLayout
from livehist.model.chunks import Chunk
from livehist.outputs.nodes.parts import MAX_PART_COUNT
from livehist.outputs.partial import Partial
from livehist.system.spool import allocate_buffer
from livehist.tasks import limit_running_time, run_in_thread_if_large
from livehist.worker.executors.interface import HeldPartial, absorb_claimed_partials
from livehist.worker.executors.processes import ExecutorProcess
from livehist.worker.executors.transfer_limit import MIN_LIMITED_BYTES, TransferLimit

TIMEOUT_SECONDS = 10.0  # Of a merge or a read, and of all fetches from an executor that is to end.
_FETCH_POLL_SECONDS = 0.02

logger = logging.getLogger(__name__)


def validate_splits(partial: Partial, chunks: Sequence[Chunk]) -> None:
    for chunk in chunks:
        boundaries = [chunk.start, *partial.splits.get(chunk.index, ()), chunk.stop]
        if boundaries != sorted(boundaries) or len(boundaries) > MAX_PART_COUNT:
            raise ProtocolError(f"the splits of chunk {chunk.index} are malformed")


@dataclass
class SumSettings:
    """Those of one job at one node. After the loss of a sum, the job's runs hand over their outputs directly."""

    max_bytes: int
    transfer_limit: TransferLimit  # Of direct transfers, for which a slot waits.
    fetch_limit: TransferLimit
    is_enabled: bool = True


class ExecutorSum(HeldPartial):
    """The outputs that the last run of `executor` has given for `chunks`, and those that were added to them."""

    def __init__(
        self, executor: ExecutorProcess, chunks: list[Chunk], layout: SumLayout, settings: SumSettings
    ) -> None:
        super().__init__(layout.coverage, layout.byte_count, layout.entry_count)
        self.id = executor.run_count
        self._executor = executor
        self._chunks = chunks.copy()
        self._settings = settings
        self._is_readable = asyncio.Event()  # Not during a merge.
        self._set_layout(layout)
        executor.sums[executor.run_count] = self

    def mark_lost(self) -> None:
        self._settings.is_enabled &= self.is_dropped
        self.is_dropped = True

    async def fetch_outputs(self) -> Partial | None:
        await self._is_readable.wait()
        try:
            if (size := sum(size for _, size in self._ranges)) < MIN_LIMITED_BYTES:
                content = await self._read_content(size)
            else:
                read_content = functools.partial(self._read_content, size)
                content = await self._settings.fetch_limit.run_transfer(size, read_content)
            partial = await run_in_thread_if_large(size, Partial.decode, content)
            validate_splits(partial, self._chunks)
            if partial.coverage != self.coverage:
                raise ProtocolError("the coverage differs from the declared one")
        except (OSError, ProtocolError) as error:  # Includes `TimeoutError`.
            if not self.is_dropped:
                logger.warning("the sum of %d chunks is unreadable: %r", len(self.coverage), error)
            self.mark_lost()
            return None
        partial.derived = {}
        return partial

    async def merge_sums(self, others: Sequence["ExecutorSum"]) -> None:
        """Have the executor add `others`, which this sum has absorbed. The executor must be between runs."""
        self._is_readable.clear()
        self._chunks += (chunk for other in others for chunk in other._chunks)
        try:
            async with limit_running_time(TIMEOUT_SECONDS):
                await self._executor.channel.send(MergeSums([self.id, *(other.id for other in others)]))
                self._set_layout((await self._executor.channel.receive(SumLayout))[0])
        finally:
            self._is_readable.set()

    def _set_layout(self, layout: SumLayout) -> None:
        # A dense encoding can be several times as large as `byte_count`.
        max_bytes = self._settings.max_bytes
        if layout.coverage != self.coverage or sum(size for _, size in layout.ranges) > 16 * max_bytes:
            raise ProtocolError(f"a sum has other chunks than expected, or far more than {max_bytes} bytes")
        self._ranges, self.byte_count, self.entry_count = layout.ranges, layout.byte_count, layout.entry_count
        self.is_due |= self.byte_count > max_bytes
        self._is_readable.set()

    async def _read_content(self, size: int) -> memoryview:
        if self.is_dropped:
            raise ProcessLookupError("the sum has been dropped")
        content = allocate_buffer(size)
        async with limit_running_time(TIMEOUT_SECONDS):
            await asyncio.to_thread(self._executor.read_memory, self._ranges, content)
        return content


async def merge_claimed_sums(executor: ExecutorProcess) -> None:
    """Raises `OSError` or `ProtocolError`, after which the executor must be discarded."""
    if sums := absorb_claimed_partials([item for item in executor.sums.values() if isinstance(item, ExecutorSum)]):
        await sums[0].merge_sums(sums[1:])


async def wait_until_fetched(executor: ExecutorProcess) -> None:
    """Stop `executor`, and have the worker fetch its sums."""
    executor.prepare_run(0)
    executor.set_stopped(True)
    for item in executor.sums.values():
        item.is_due = True
    for _ in range(round(TIMEOUT_SECONDS / _FETCH_POLL_SECONDS)):
        if executor.list_sum_ids():
            await asyncio.sleep(_FETCH_POLL_SECONDS)
