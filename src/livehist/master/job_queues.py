"""Defers a user's jobs while that user's other jobs can occupy every slot.

A started job costs time on every event loop, and an executor on each worker. See journal/shares-and-reserves.md.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from livehist.master.cluster_job import ClusterJob

SATURATING_JOB_COUNT = 64
SATURATING_CHUNKS_PER_SLOT = 2
# The last job of a burst may be short. After this gap it overtakes its queue, unless `MAX_JOB_COUNT` jobs saturate it.
BURST_GAP_SECONDS = 0.25
MAX_JOB_COUNT = 128


@dataclass(slots=True)
class _Queue:
    started: dict[str, ClusterJob] = field(default_factory=dict)  # By job ID.
    deferred: dict[str, ClusterJob] = field(default_factory=dict)
    overtake_at: float = math.inf

    def is_saturated(self, job_count: int, slot_count: int) -> bool:
        """A job that waits for its files does not count."""
        if len(self.started) < job_count:
            return False
        counts = [job.ledger.owned.difference_cardinality(job.availability.blocked) for job in self.started.values()]
        return sum(map(bool, counts)) >= job_count and sum(counts) >= SATURATING_CHUNKS_PER_SLOT * slot_count

    def take_job(self, job_id: str) -> ClusterJob:
        job = self.started[job_id] = self.deferred.pop(job_id)
        return job


class JobQueues:
    """A user has one queue per factor of 8 in the event count, so that a trial never waits for large jobs."""

    def __init__(self) -> None:
        self._queues: dict[tuple[str, int], _Queue] = {}
        self._keys: dict[str, tuple[str, int]] = {}  # By job ID.

    def add_job(self, job: ClusterJob, now: float) -> None:
        key = self._keys[job.spec.id] = job.spec.user, job.plan.total_event_count.bit_length() // 3
        queue = self._queues.setdefault(key, _Queue())
        queue.deferred[job.spec.id], queue.overtake_at = job, now + BURST_GAP_SECONDS

    def remove_job(self, job_id: str) -> None:
        if key := self._keys.pop(job_id, None):
            queue = self._queues[key]
            queue.started.pop(job_id, None)
            queue.deferred.pop(job_id, None)
            if not (queue.started or queue.deferred):
                del self._queues[key]

    def take_job(self, job_id: str) -> ClusterJob | None:
        """Return the job if it is deferred, whatever its queue holds."""
        queue = self._queues[self._keys[job_id]] if job_id in self._keys else None
        return queue.take_job(job_id) if queue and job_id in queue.deferred else None

    def take_due_jobs(self, slot_count: int, now: float) -> Iterator[ClusterJob]:
        for queue in self._queues.values():
            while queue.deferred and not queue.is_saturated(SATURATING_JOB_COUNT, slot_count):
                yield queue.take_job(next(iter(queue.deferred)))
            if queue.deferred and now >= queue.overtake_at and not queue.is_saturated(MAX_JOB_COUNT, slot_count):
                queue.overtake_at = math.inf
                yield queue.take_job(next(reversed(queue.deferred)))
