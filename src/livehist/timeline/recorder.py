"""A worker's measurements of itself and of each job."""

import logging
import math
import time
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from cachetools import LRUCache
from pyroaring import BitMap

from livehist.model.chunks import Chunk
from livehist.model.codec import encode
from livehist.model.control_messages import Report
from livehist.model.job_events import JobEvents
from livehist.model.telemetry import Telemetry, WorkRecord
from livehist.model.urls import strip_credentials
from livehist.timeline.counters import Counter, Counters, create_counters

SAMPLE_INTERVAL_SECONDS = 1.0
MIN_SAMPLE_INTERVAL_SECONDS = 0.05  # The worker also takes a sample when it becomes busy or idle.
SLOW_RUN_SECONDS = 1.0
MAX_RECORD_COUNT = 2048  # A worker does not learn of the end of every job.
MAX_FILE_NAME_LENGTH = 300

logger = logging.getLogger(__name__)


class _Run(NamedTuple):
    id: int
    job_id: str
    chunks: Sequence[Chunk]
    started_at: float
    remote_root: str


class Recorder:
    """Without `read_counters`, samples have only the time and the events. `get_current_chunk` takes a run's ID."""

    def __init__(
        self,
        slot_count: int,
        read_counters: Callable[[], Counters] | None = None,
        get_current_chunk: Callable[[int], Chunk | None] = lambda _: None,
    ) -> None:
        self._get_current_chunk = get_current_chunk
        self._slot_count = slot_count
        self._read_counters = read_counters
        self._runs: dict[int, _Run] = {}  # By ID, the oldest first.
        self._records: LRUCache[str, WorkRecord] = LRUCache(MAX_RECORD_COUNT)
        self._early_waits: LRUCache[str, dict[str, float]] = LRUCache(MAX_RECORD_COUNT)  # Of jobs without a record.
        self._changed_job_ids: dict[str, None] = {}
        self._samples: list[bytes] = []
        self._sampled_at = -math.inf
        self._idle_core_seconds = self._core_seconds_without_chunks = 0.0
        self._busy_seconds = 0.0  # Since the last sample, and until `_changed_at`.
        self._changed_at = 0.0
        self._event_count = 0

    def start_run(self, run_id: int, job_id: str, chunks: Sequence[Chunk], remote_roots: Iterable[str] = ()) -> None:
        """Other nodes serve `remote_roots`."""
        now = time.time()
        self._count_busy_time(now)
        if not self._runs:
            self._take_sample(now, MIN_SAMPLE_INTERVAL_SECONDS)
        roots = (root for root in remote_roots for chunk in chunks if root in chunk.file.replicas[:1])
        self._runs[run_id] = _Run(run_id, job_id, chunks, now, next(roots, ""))
        if job_id not in self._records:
            self._records[job_id] = WorkRecord(self._slot_count, now)
            self._records[job_id].early_waiting_seconds = self._early_waits.pop(job_id, {})
        self._changed_job_ids[job_id] = None

    def finish_run(self, run_id: int, coverage: BitMap | None, active_seconds: float) -> None:
        """`coverage` has the chunks that gave outputs. `active_seconds` excludes suspensions."""
        now = time.time()
        self._count_busy_time(now)
        _, job_id, chunks, _, remote_root = self._runs.pop(run_id)
        event_count = sum(chunk.stop - chunk.start for chunk in chunks if coverage and chunk.index in coverage)
        self._event_count += event_count
        if record := self._records.get(job_id):
            self._changed_job_ids[job_id] = None
            if remote_root:
                idle_since = record.last_finished_at or record.started_at - sum(record.early_waiting_seconds.values())
                record.slowest_source = max(record.slowest_source, (now - idle_since, remote_root))
            if coverage:
                record.first_finished_at, record.last_finished_at = record.first_finished_at or now, now
                record.last_chunk_index = coverage.max()
                record.event_count += event_count
                record.longest_run_seconds = max(record.longest_run_seconds, active_seconds)
            else:
                record.wasted_seconds += active_seconds

    def annotate_report(self, report: Report) -> None:
        now = time.time()
        for events in report.job_events:
            if events.sequence != report.sequence:
                continue
            if record := self._records.get(events.job_id):
                _add_events(record, events)
            elif events.waiting_seconds:
                _add_waiting(self._early_waits.setdefault(events.job_id, {}), events)
        has_become_idle = self._busy_seconds and not self._runs
        if self._take_sample(now, MIN_SAMPLE_INTERVAL_SECONDS if has_become_idle else SAMPLE_INTERVAL_SECONDS):
            self._changed_job_ids |= dict.fromkeys(run.job_id for run in self._runs.values())
        records = self._encode_changed_records(now)
        sender = report.name, report.address.rpartition(":")[0], report.incarnation
        report.telemetry = [Telemetry(*sender, now, sample, {}) for sample in self._samples]
        self._samples.clear()
        if records:
            report.telemetry = report.telemetry or [Telemetry(*sender, now, b"", {})]
            report.telemetry[-1].records = records

    def _encode_changed_records(self, now: float) -> dict[str, bytes]:
        contents, oldest_runs = {}, {run.job_id: run for run in reversed(self._runs.values())}
        for job_id in filter(self._records.__contains__, self._changed_job_ids):
            record, run = self._records[job_id], oldest_runs.get(job_id)
            record.running_since, record.running_file = run.started_at if run else None, ""
            if run and now - run.started_at >= SLOW_RUN_SECONDS:
                chunk = self._get_current_chunk(run.id) or run.chunks[0]
                record.running_file = strip_credentials(chunk.file.name)[:MAX_FILE_NAME_LENGTH]
            contents[job_id] = encode(record)
        self._changed_job_ids.clear()
        return contents

    def _count_busy_time(self, now: float) -> None:
        self._busy_seconds += (now - self._changed_at) * bool(self._runs)
        self._changed_at = now

    def _take_sample(self, now: float, min_interval: float) -> bool:
        """Return whether a sample was due."""
        if abs(seconds := now - self._sampled_at) < min_interval:
            return False
        counters = self._try_read_counters()
        self._count_busy_time(now)
        # The idle time of an interval is divided like its duration. Few intervals are partly busy.
        idle_fraction = 1 - min(1.0, max(0.0, self._busy_seconds / seconds))
        self._core_seconds_without_chunks += idle_fraction * (counters[Counter.BLOCKED] - self._idle_core_seconds)
        self._idle_core_seconds, self._busy_seconds, self._sampled_at = counters[Counter.BLOCKED], 0.0, now
        counters[Counter.BLOCKED] -= self._core_seconds_without_chunks
        counters[Counter.WITHOUT_CHUNKS] = self._core_seconds_without_chunks
        counters[Counter.SECONDS], counters[Counter.EVENT_COUNT] = now, self._event_count
        self._samples.append(counters.tobytes())
        return True

    def _try_read_counters(self) -> Counters:
        try:
            return self._read_counters() if self._read_counters else create_counters()
        except (OSError, ValueError, IndexError) as error:  # A sandbox may emulate only a part of /proc.
            logger.debug("the counters of this machine are unreadable: %s", error)
            return create_counters()


def _add_events(record: WorkRecord, events: JobEvents) -> None:
    record.speculative_chunk_count += events.usage.speculative_chunk_count
    record.slot_seconds += events.usage.slot_seconds
    record.cpu_seconds += events.usage.cpu_seconds
    _add_waiting(record.waiting_seconds, events)


def _add_waiting(seconds_by_reason: dict[str, float], events: JobEvents) -> None:
    for reason, seconds in events.waiting_seconds.items():
        seconds_by_reason[reason] = seconds_by_reason.get(reason, 0.0) + seconds
