"""Where the time of a job went, for its query's timeline and the metrics."""

import heapq
from collections import defaultdict
from operator import itemgetter

from msgspec.structs import replace

from livehist import metrics
from livehist.model.job_events import JobEvents, WaitReason
from livehist.model.time_breakdown import TimeBreakdown
from livehist.model.urls import strip_credentials
from livehist.timeline.job_workers import JobWorkers

SLOWEST_FILE_COUNT = 3
MIN_LISTED_SECONDS = 0.005


class JobTimes:
    def __init__(self) -> None:
        self.workers = JobWorkers()
        self._waiting_seconds: defaultdict[WaitReason, float] = defaultdict(float)
        self._slowest_files: dict[str, float] = {}

    def record_events(self, events: JobEvents) -> None:
        metrics.SLOT_SECONDS.inc(events.active_seconds)
        for reason, seconds in events.waiting_seconds.items():
            self.record_waiting(reason, seconds)
        seconds, name = events.slowest_file
        if seconds > self._slowest_files.get(name, MIN_LISTED_SECONDS):
            self._slowest_files[name] = seconds
            self._slowest_files = dict(heapq.nlargest(SLOWEST_FILE_COUNT, self._slowest_files.items(), itemgetter(1)))

    def record_waiting(self, reason: WaitReason, seconds: float) -> None:
        self._waiting_seconds[reason] += seconds
        metrics.WAITING_SECONDS.labels(reason).inc(seconds)

    def build_breakdown(self, submitted_at: float, is_final: bool) -> TimeBreakdown:
        return replace(self.workers.build_breakdown(submitted_at, is_final), waiting_seconds=self._rank_waiting())

    def _rank_waiting(self) -> dict[str, float]:
        waits = sorted(self._waiting_seconds.items(), key=itemgetter(1), reverse=True)
        return {str(reason): round(seconds, 4) for reason, seconds in waits if seconds > MIN_LISTED_SECONDS}

    def format_lines(self) -> list[str]:
        text = ", ".join(f"{reason} {seconds:.2f} s" for reason, seconds in self._rank_waiting().items())
        files = self._slowest_files.items()
        lines = [f"slow file: {seconds:.2f} s for a chunk of {strip_credentials(name):.300}" for name, seconds in files]
        return [f"waiting, summed over workers: {text}", *lines] if text else lines
