"""The state of one call of `execute_run`, which may use several executors in turn."""

import asyncio
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from msgspec.structs import replace
from pyroaring import BitMap

from livehist.executor.protocol import FileLocation, RunSpec
from livehist.model.chunks import Chunk
from livehist.model.job_events import WaitReason
from livehist.model.queries import Usage
from livehist.worker.executors.processes import ExecutorProcess
from livehist.worker.executors.shares import Reservation
from livehist.worker.executors.supervision import FindDivision


class RunState:
    """`ranges` are the chunks, or the one part of a chunk, that the current or next executor is given."""

    def __init__(self, run_id: int, spec: RunSpec, expected_bytes: int, has_own_timeout: bool) -> None:
        self.id = run_id
        self.spec = spec
        self.job = spec.job
        self.user = spec.job.user
        self.ranges: list[Chunk] = spec.chunks.copy()
        self.reservation = Reservation(expected_bytes, self.user)
        self.is_waiting_for_resources = False
        self.has_own_timeout = has_own_timeout
        self.may_hold = False
        self.release_slot: Callable[[], bool] = bool
        self.find_division: FindDivision | None = None
        self.executor: ExecutorProcess | None = None
        self._location_by_index = dict(zip((chunk.index for chunk in spec.chunks), spec.locations, strict=True))
        self.held_chunks = BitMap(self._location_by_index)
        self._started_count = 0  # Of `ranges`, by the last executor.
        self._resumed = asyncio.Event()
        self._resumed.set()
        self._resumed_at = time.monotonic()
        self._slot_seconds = self._cpu_seconds = 0.0
        self.waiting_seconds = {WaitReason.MEMORY: 0.0, WaitReason.CONTENTION: 0.0}

    @property
    def is_suspended(self) -> bool:
        return not self._resumed.is_set()

    def set_suspended(self, is_suspended: bool) -> None:
        self._slot_seconds, self._resumed_at = self._measure_slot_seconds(), time.monotonic()
        self.reservation.is_suspended = is_suspended
        (self._resumed.clear if is_suspended else self._resumed.set)()

    async def wait_until_resumed(self) -> None:
        await self._resumed.wait()

    def set_ranges(self, ranges: list[Chunk]) -> None:
        """Give the next executor those of `ranges` that no truncation has released."""
        self.ranges, self._started_count = [chunk for chunk in ranges if chunk.index in self.held_chunks], 0

    def get_location(self, chunk: Chunk) -> FileLocation | None:
        return self._location_by_index[chunk.index]

    def build_spec(self, part_index: int | None) -> RunSpec:
        locations = list(map(self.get_location, self.ranges))
        return replace(self.spec, chunks=self.ranges.copy(), locations=locations, part_index=part_index)

    @contextmanager
    def attach_executor(self, executor: ExecutorProcess) -> Iterator[None]:
        executor.prepare_run(len(self.ranges))
        self.executor = executor
        self._cpu_seconds -= executor.measure_cpu_seconds()
        if executor.run_count == 1:
            executor.measure_contention_seconds()
        self.waiting_seconds[WaitReason.CONTENTION] -= executor.contention_seconds
        try:
            yield
        finally:
            self._started_count = executor.status.chunk_position + 1
            self.waiting_seconds[WaitReason.CONTENTION] += executor.measure_contention_seconds()
            self._cpu_seconds, self.executor = self.measure_cpu_seconds(), None

    @contextmanager
    def mark_waiting(self) -> Iterator[None]:
        self.is_waiting_for_resources, start_seconds = True, self._measure_slot_seconds()
        try:
            yield
        finally:
            self.is_waiting_for_resources = False
            self.waiting_seconds[WaitReason.MEMORY] += self._measure_slot_seconds() - start_seconds

    def truncate_chunks(self) -> BitMap:
        """End after the current chunk, and return the chunks that will not run."""
        if self.executor is not None:
            # The executor writes its position before it reads the limit, so it starts no chunk beyond this position.
            self.executor.status.chunk_limit = 1
            self._started_count = self.executor.status.chunk_position + 1
        del self.ranges[max(self._started_count, 1) :]
        released = self.held_chunks - BitMap(chunk.index for chunk in self.ranges)
        self.held_chunks -= released
        return released

    def add_cpu_seconds(self, seconds: float) -> None:
        self._cpu_seconds += seconds

    def record_times(self, usage: Usage) -> None:
        """Include the CPU time of killed executors. An executor's own timers cannot exclude a suspension."""
        usage.slot_seconds, usage.cpu_seconds = self._measure_slot_seconds(), self.measure_cpu_seconds()
        usage.startup_seconds = min(usage.startup_seconds, usage.slot_seconds)
        usage.read_seconds = min(usage.read_seconds, usage.slot_seconds)
        usage.merge_seconds = min(usage.merge_seconds, usage.slot_seconds)

    def _measure_slot_seconds(self) -> float:
        return self._slot_seconds + (0.0 if self.is_suspended else time.monotonic() - self._resumed_at)

    def measure_cpu_seconds(self) -> float:
        return self._cpu_seconds + (0.0 if self.executor is None else self.executor.measure_cpu_seconds())
