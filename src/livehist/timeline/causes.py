"""Explains why a worker finished late, by comparing the parts of its elapsed time with those of the median worker."""

import statistics
from collections.abc import Sequence
from typing import NamedTuple

from livehist.model.job_events import WaitReason
from livehist.model.telemetry import WorkRecord

MAX_REFERENCE_WORKERS = 51
NO_CAUSE = "none"

_LATE_START = "got its first chunk late"
_MORE_EVENTS = "had more events"
_MORE_CPU = "needed more CPU time per event"
_GAPS = "waited for further chunks"
_STOLEN = "lost its cores to the hypervisor"
_BYTES = "waited for bytes from other nodes"
_CAUSE_BY_REASON: dict[str, str] = {
    WaitReason.ORDER: "ran other queries",
    WaitReason.SUSPENSION: "ran other queries",
    WaitReason.BYTES: _BYTES,
    WaitReason.MEMORY: "waited for memory",
    WaitReason.STARTUP: "waited for its executors to start",
    WaitReason.CONTENTION: "waited for a core",
}
_REASONS_WITHOUT_SLOT = WaitReason.ORDER, WaitReason.SUSPENSION


class WorkerTimes(NamedTuple):
    """Its first chunk started at `start_seconds` since submission, and it was done at `stop_seconds`, or still ran."""

    record: WorkRecord
    start_seconds: float
    stop_seconds: float
    stolen_fraction: float
    is_lost: bool  # At any time since its start.


class CauseFinder:
    """`workers` are sorted by `stop_seconds`."""

    def __init__(self, workers: Sequence[WorkerTimes]) -> None:
        self._has_lost_workers = any(worker.is_lost for worker in workers)
        workers = [worker for worker in workers if not worker.is_lost] or workers
        workers = workers[:: 1 + len(workers) // MAX_REFERENCE_WORKERS]
        rates = [_get_cpu_seconds(record) / record.event_count for record, *_ in workers if record.event_count]
        self._seconds_per_event = statistics.median_low(rates or [0.0])
        self._longest_run_seconds = statistics.median_low(worker.record.longest_run_seconds for worker in workers)
        parts = list(map(self._divide_time, workers))
        causes = {cause for part in parts for cause in part}
        self._medians = {cause: statistics.median_low(part.get(cause, 0.0) for part in parts) for cause in causes}

    def find_cause(self, worker: WorkerTimes) -> tuple[str, float]:
        """Return the part of its time that most exceeds the median worker's, and that excess in seconds."""
        parts = self._divide_time(worker).items()
        excess_seconds, cause = max((seconds - self._medians.get(cause, 0.0), cause) for cause, seconds in parts)
        if worker.is_lost:
            return "was drained, lost, cut off or restarted", max(0.0, excess_seconds)
        if excess_seconds <= 0:
            return NO_CAUSE, 0.0
        has_long_run = worker.record.longest_run_seconds - self._longest_run_seconds > excess_seconds / 2
        if cause in (_MORE_CPU, _GAPS) and has_long_run:  # The other slots of a worker are idle meanwhile.
            cause = "had a long chunk"
        elif cause == _BYTES and (root := worker.record.slowest_source[1]):
            cause += f", longest from {root}"
        elif cause in (_LATE_START, _MORE_EVENTS, _GAPS) and self._has_lost_workers:
            cause += ", and other workers left"
        elif cause in (_LATE_START, _MORE_EVENTS, _GAPS) and worker.record.speculative_chunk_count:
            cause = "repeated the chunks of a slow worker"
        return cause, excess_seconds

    def _divide_time(self, worker: WorkerTimes) -> dict[str, float]:
        """Return seconds by cause, which add up to `stop_seconds`."""
        record = worker.record
        expected_seconds = record.event_count * self._seconds_per_event
        slot_seconds = {
            _MORE_EVENTS: expected_seconds,
            _MORE_CPU: _get_cpu_seconds(record) - expected_seconds,
            _STOLEN: record.slot_seconds * worker.stolen_fraction,
            "had attempts that gave no outputs": record.wasted_seconds,
        }
        parts = {_LATE_START: worker.start_seconds - sum(record.early_waiting_seconds.values())}
        for reason, seconds in record.early_waiting_seconds.items():
            parts[_get_cause(reason)] = parts.get(_get_cause(reason), 0.0) + seconds
        for reason, seconds in record.waiting_seconds.items():
            target = parts if reason in _REASONS_WITHOUT_SLOT else slot_seconds
            target[_get_cause(reason)] = target.get(_get_cause(reason), 0.0) + seconds
        slot_seconds["waited for its disk, or slept"] = max(0.0, record.slot_seconds - sum(slot_seconds.values()))
        for cause, seconds in slot_seconds.items():
            parts[cause] = parts.get(cause, 0.0) + seconds / max(1, record.slot_count)
        if record.running_since is not None:
            running_from = worker.start_seconds + record.running_since - record.started_at
            parts["has an unfinished chunk"] = worker.stop_seconds - running_from
        parts[_GAPS] = worker.stop_seconds - sum(parts.values())
        return parts


def _get_cause(reason: str) -> str:
    return _CAUSE_BY_REASON.get(reason, f"waited: {reason}")


def _get_cpu_seconds(record: WorkRecord) -> float:
    """Exclude start-up, which is mostly CPU time."""
    return max(0.0, record.cpu_seconds - record.waiting_seconds.get(WaitReason.STARTUP, 0.0))
