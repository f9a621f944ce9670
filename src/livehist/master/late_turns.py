"""Raises the priority of the confined jobs with the oldest views. See journal/many-queries.md.

A turn has its chunks at one or two workers, and some workers have many turns. A raised priority only changes the order:
the size of a turn follows from the job's share, and its user is charged for it as usual.
"""

import heapq
import math
import statistics
from collections.abc import Iterable

from livehist.master.cluster_job import ClusterJob
from livehist.scheduling import constants

MIN_LATE_SECONDS = 4.0  # Since the job's last batch.
MAX_LATE_FRACTION = 0.2  # Of the jobs that have a turn.
PRIORITY_FACTOR = 3.0  # Of their median priority.
UPDATE_INTERVAL_SECONDS = 0.5


class LateTurns:
    def __init__(self) -> None:
        self._jobs: set[ClusterJob] = set()
        self._min_priority = 0.0
        self._update_due_at = -math.inf

    def update_jobs(self, jobs: Iterable[ClusterJob], now: float) -> None:
        if now < self._update_due_at:
            return
        self._update_due_at, turns = now + UPDATE_INTERVAL_SECONDS, [job for job in jobs if job.has_turn]
        late = (job for job in turns if job.delivered_at < now - MIN_LATE_SECONDS)
        self._jobs = set(heapq.nsmallest(int(MAX_LATE_FRACTION * len(turns)), late, key=lambda job: job.delivered_at))
        if self._jobs:
            median = statistics.median(job.site_priority for job in turns)
            self._min_priority = min(PRIORITY_FACTOR * median, constants.SHORT_JOB_PRIORITY)

    def remove_job(self, job: ClusterJob) -> None:
        self._jobs.discard(job)

    def compute_site_priority(self, job: ClusterJob) -> float:
        return max(job.site_priority, self._min_priority) if job in self._jobs else job.site_priority
