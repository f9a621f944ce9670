"""The truncation, suspension and lease rules of `Executors`, for subclasses whose chunks only take time."""

import asyncio
import contextlib
import math
from operator import attrgetter

from pyroaring import BitMap

from livehist.scheduling.transfer_cost import ReadTimes
from livehist.tasks import get_time


class TimedRun:
    def __init__(self, chunks):
        self.chunks = sorted(chunks, key=attrgetter("rank"))
        self.started_count = 0
        self.read_interval = 0.0, 0.0  # Of its last read, which continues during a suspension.
        self.is_suspended = False  # As requested. The run also stays stopped until the lease is valid.
        self._stopped_at = None
        self._clock_offset = get_time()
        self._changed = asyncio.Event()
        self._cpu_seconds = self._cpu_fraction = self._computing_since = 0.0

    def measure_active_seconds(self):
        return (get_time() if self._stopped_at is None else self._stopped_at) - self._clock_offset

    def measure_cpu_seconds(self):
        return self._cpu_seconds + self._cpu_fraction * (self.measure_active_seconds() - self._computing_since)

    def set_stopped(self, is_stopped):
        if is_stopped != (self._stopped_at is not None):
            self._clock_offset = get_time() - self.measure_active_seconds()
            self._stopped_at = get_time() if is_stopped else None
            self._changed.set()

    async def spend_seconds(self, seconds, cpu_fraction=0.0):
        """Return after `seconds` outside suspensions, and never during one."""
        self._computing_since, self._cpu_fraction = self.measure_active_seconds(), cpu_fraction
        deadline = self._computing_since + seconds
        while (remaining := deadline - self.measure_active_seconds()) > 1e-6 or self._stopped_at is not None:
            self._changed.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(remaining if self._stopped_at is None else None):
                    await self._changed.wait()
        self._cpu_seconds, self._cpu_fraction = self.measure_cpu_seconds(), 0.0


class TimedExecutors:
    """A subclass implements `compute_result(job, run, servers)`, which returns a `RunResult`."""

    def __init__(self):
        self.read_times = ReadTimes()
        self._runs = {}
        self._lease_deadline = math.inf

    async def execute_run(self, job, chunks, servers, run_id, forecast, may_hold):
        run = self._runs[run_id] = TimedRun(chunks)
        run.may_hold, run.forecast = may_hold, forecast
        try:
            result = await self.compute_result(job, run, servers)
            result.usage.slot_seconds, result.usage.cpu_seconds = (
                run.measure_active_seconds(),
                run.measure_cpu_seconds(),
            )
            return result
        finally:
            del self._runs[run_id]

    async def start_next_chunk(self, run):
        """Return the next chunk of `run` at the moment when it starts, or None if the run has ended."""
        await run.spend_seconds(0.0)
        if run.started_count == len(run.chunks) or get_time() > self._lease_deadline:
            return None
        run.started_count += 1
        return run.chunks[run.started_count - 1]

    def truncate_run(self, run_id):
        if (run := self._runs.get(run_id)) is None:
            return BitMap()
        return BitMap([run.chunks.pop().index for _ in run.chunks[max(1, run.started_count) :]])

    def suspend_run(self, run_id):
        if run := self._runs.get(run_id):
            run.is_suspended = True
            run.set_stopped(True)

    def resume_run(self, run_id):
        if run := self._runs.get(run_id):
            run.is_suspended = False
            self.set_lease_deadline(self._lease_deadline)

    def set_lease_deadline(self, deadline):
        self._lease_deadline = deadline
        for run in self._runs.values():
            if not run.is_suspended and get_time() < deadline:
                run.set_stopped(False)

    def measure_cpu_seconds(self, run_id):
        return self._runs[run_id].measure_cpu_seconds() if run_id in self._runs else 0.0

    def measure_read_wait(self, run_id):
        start, stop = self._runs[run_id].read_interval if run_id in self._runs else (0.0, 0.0)
        return get_time() - start if start <= get_time() < stop else 0.0

    async def prefetch_chunk(self, job, chunk, servers):
        pass

    def list_job_ids(self):
        return []

    def end_jobs(self, job_ids):
        pass
