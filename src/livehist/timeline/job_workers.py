"""The leader's records of the workers of one job. They stay encoded until a client asks, or the query ends."""

import functools
import math
import time
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from livehist.model.codec import decode
from livehist.model.telemetry import WorkRecord
from livehist.model.time_breakdown import LastWorker, MachineUsage, Phase, TimeBreakdown
from livehist.timeline.causes import CauseFinder, WorkerTimes
from livehist.timeline.counters import CORE_TIMES, Counter, Counters
from livehist.timeline.machines import RECENT_SECONDS, MachineHistory, summarize_changes
from livehist.timeline.summary_cache import SummaryCache

LAST_WORKER_COUNT = 3
RECENT_BATCH_COUNT = 64  # These are kept, since the record of a chunk can arrive after its batch.


class _Worker(NamedTuple):
    record: bytes
    history: MachineHistory
    # At the job's start, where `history` is too coarse once the job is old. A new leader may have no sample yet.
    start_counters: bytes | None


class JobWorkers:
    """Times are Unix times."""

    def __init__(self) -> None:
        self._started_at = time.time()
        self._workers: dict[str, _Worker] = {}
        self._batches: list[tuple[float, BitMap]] = []  # The time and the coverage of each.
        self._max_batch_count = 2 * RECENT_BATCH_COUNT
        self._breakdown_cache: SummaryCache[TimeBreakdown] = SummaryCache()

    def set_record(self, name: str, record: bytes, history: MachineHistory) -> None:
        previous = self._workers.get(name)
        worker = _Worker(record, history, previous.start_counters if previous and previous.history is history else None)
        if worker.start_counters is None and history.has_samples:
            worker = worker._replace(start_counters=self._get_start_counters(worker))
        self._workers[name] = worker

    def record_batch(self, coverage: BitMap) -> None:
        self._batches.append((time.time(), coverage.copy()))
        if len(self._batches) > self._max_batch_count:
            last_chunks = BitMap(decode(item.record, WorkRecord).last_chunk_index for item in self._workers.values())
            old_batches = self._batches[:-RECENT_BATCH_COUNT]
            self._batches[:-RECENT_BATCH_COUNT] = (batch for batch in old_batches if batch[1].intersect(last_chunks))
            self._max_batch_count = 2 * len(self._batches)

    def build_breakdown(self, submitted_at: float, is_final: bool) -> TimeBreakdown:
        """Until `is_final`, a worker that is running a chunk has not finished its last one."""
        if not self._workers:
            return TimeBreakdown()
        now = time.time()
        summarize = functools.partial(self._summarize_workers, submitted_at, is_final, now)
        return summarize() if is_final else self._breakdown_cache.get_summary(summarize, len(self._workers), now)

    def _summarize_workers(self, submitted_at: float, is_final: bool, now: float) -> TimeBreakdown:
        workers = list(self._workers.values())
        records = [decode(worker.record, WorkRecord) for worker in workers]
        is_silent = np.array([now - worker.history.received_at > RECENT_SECONDS for worker in workers])
        for record, is_stale in zip(records, is_silent, strict=True):
            if is_final or is_stale:
                record.running_since, record.running_file = None, ""
        starts, firsts, lasts, _ = times = self._build_phase_times(records, submitted_at, now)
        is_running = np.array([record.running_since is not None for record in records])
        times[2:, is_running] = np.nan
        names = "started a chunk", "finished a chunk", "finished their last chunk", "had its outputs at the leader"
        # A worker counts in a phase that it has reached, or still may.
        is_expected = ~np.isnan(times) | (not is_final and is_running | ~(np.isnan(firsts) | is_silent))
        phases = [_build_phase(name, times[row, is_expected[row]] - submitted_at) for row, name in enumerate(names)]
        main_seconds = phases[2].ninety_percent_seconds
        main_usage, _ = self._measure_usage(now if main_seconds is None else submitted_at + main_seconds)
        total_usage, changes = self._measure_usage(now)
        stolen_fractions = changes[:, Counter.STOLEN] / np.maximum(changes[:, CORE_TIMES].sum(axis=1), 1e-9)
        stops = np.where(is_running, now, np.fmax(lasts, starts))
        columns = (starts - submitted_at).tolist(), (stops - submitted_at).tolist(), stolen_fractions.tolist()
        is_lost = is_silent | np.array([worker.history.interrupted_at for worker in workers] > starts)
        last_workers = self._list_last_workers(map(WorkerTimes, records, *columns, is_lost.tolist()))
        return TimeBreakdown(
            len(workers),
            int(is_lost.sum()),
            phases,
            main_usage,
            total_usage,
            slot_seconds=sum(record.slot_seconds for record in records),
            cpu_seconds=sum(record.cpu_seconds for record in records),
            last_workers=last_workers,
        )

    def _build_phase_times(self, records: Sequence[WorkRecord], submitted_at: float, now: float) -> Counters:
        """Return a row per phase and a column per worker, on the leader's clock, with NaN for a phase not reached."""
        times = np.array([(item.started_at, item.first_finished_at, item.last_finished_at) for item in records], float)
        offsets = np.array([worker.history.clock_offset for worker in self._workers.values()])
        starts, firsts, lasts = np.clip(times.T + offsets, submitted_at, now)
        last_chunks = BitMap(record.last_chunk_index for record in records)
        time_by_chunk = {index: time for time, coverage in self._batches for index in coverage & last_chunks}
        arrivals = np.array([time_by_chunk.get(record.last_chunk_index, math.nan) for record in records])
        return np.array([starts, firsts, lasts, np.maximum(arrivals, lasts)])

    def _get_start_counters(self, worker: _Worker) -> bytes:
        return worker.start_counters or worker.history.interpolate_counters(self._started_at).tobytes()

    def _measure_usage(self, stop_at: float) -> tuple[MachineUsage, Counters]:
        """Return the machines' usage from the job's start, and the increases of each worker's counters."""
        workers = self._workers.values()
        starts = np.frombuffer(b"".join(map(self._get_start_counters, workers))).reshape(len(workers), -1)
        changes = np.array([worker.history.interpolate_counters(stop_at) for worker in workers]) - starts
        hosts = [worker.history.host for worker in workers]
        return summarize_changes(hosts, changes, stop_at - self._started_at), changes

    def _list_last_workers(self, times: Iterable[WorkerTimes]) -> list[LastWorker]:
        """Of the workers that are running, the one with the oldest run is the last."""
        items = sorted(
            zip(self._workers, times, strict=True),
            key=lambda item: (item[1].stop_seconds, -(item[1].record.running_since or 0)),
        )
        finder, last_workers = CauseFinder([worker for _, worker in items]), []
        for name, worker in reversed(items[-LAST_WORKER_COUNT:]):
            cause, excess_seconds = finder.find_cause(worker)
            last_workers.append(
                LastWorker(
                    name,
                    self._workers[name].history.site,
                    round(worker.stop_seconds, 4),
                    worker.record.event_count,
                    cause,
                    round(excess_seconds, 4),
                    worker.record.running_since is not None,
                    worker.record.running_file,
                )
            )
        return last_workers


def _build_phase(name: str, seconds: Counters) -> Phase:
    ordered = np.sort(seconds).tolist() or [math.nan]  # NaN is sorted last.
    quantiles = (ordered[math.ceil(fraction * len(ordered)) - 1] for fraction in (0.5, 0.9, 1.0))
    return Phase(name, *(None if math.isnan(value) else round(value, 4) for value in quantiles))
