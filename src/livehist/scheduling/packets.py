"""Keeps each worker supplied with the chunks that are planned for it. The worker decides their order."""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Generic, NamedTuple, TypeVar

from pyroaring import BitMap

from livehist.control.parent import Child
from livehist.scheduling import constants
from livehist.scheduling.estimator import compute_urgent_weight
from livehist.scheduling.job import PlannedJob

MAX_JOBS_PER_WORKER = 16  # Bounds its executors and partials, and the size of its reports.
MAX_PROBE_COUNT = 8  # Per job and site.
MAX_CYCLE_SECONDS = 3.0  # In which the site's workers give each withheld job a packet.
PACKET_TIMEOUT_SECONDS = 3 * constants.PACKET_SECONDS

J = TypeVar("J", bound=PlannedJob)


class _Queue(NamedTuple):
    weight: float  # Of a job's unstarted chunks at a worker.
    issued_at: float  # Of its last packet there.


class PacketScheduler(Generic[J]):
    """A worker is oversubscribed if more than `MAX_JOBS_PER_WORKER` jobs have chunks for it."""

    def __init__(self) -> None:
        self._queues: defaultdict[str, dict[J, _Queue]] = defaultdict(dict)  # By worker: its unfinished jobs.
        # By worker: the jobs that may have a packet for it, and the times of their offers.
        self._offers: defaultdict[str, dict[J, float]] = defaultdict(dict)

    def remove_job(self, job: J) -> None:
        for queues in self._queues.values():
            queues.pop(job, None)
        for offers in self._offers.values():
            offers.pop(job, None)

    def remove_worker(self, worker: str) -> None:
        self._queues.pop(worker, None)
        self._offers.pop(worker, None)

    def offer_job(self, job: J, worker: str, now: float) -> bool:
        """Return whether the offer is new. An older one is considered whenever `worker` reports."""
        return self._offers[worker].setdefault(job, now) == now

    def update_queue(self, job: J, worker: str, is_issued: bool = False) -> None:
        queue = self._queues[worker].pop(job, None)
        if job.is_working(worker):
            issued_at = job.issued_at if is_issued or queue is None else queue.issued_at
            self._queues[worker][job] = _Queue(job.table.sum_weights(job.compute_queued(worker)), issued_at)

    def list_expired_jobs(self, worker: str, now: float) -> list[J]:
        """Return the jobs whose unstarted chunks must leave `worker`, because they keep other jobs withheld."""
        queues = self._queues[worker].items() if self._is_oversubscribed(worker) else ()
        issued_before = now - PACKET_TIMEOUT_SECONDS
        return [job for job, queue in queues if queue.weight and queue.issued_at < issued_before and not job.is_short]

    def iter_packets(self, worker: Child, now: float, only_job: J | None = None) -> Iterator[tuple[J, list[int]]]:
        """Yield a packet of each offered job whose queue at `worker` is short. The caller must assign it at once.

        An oversubscribed worker gets long jobs only as it needs them, in a weighted round-robin of the whole site.
        """
        offers, queues = self._offers[worker.name], self._queues[worker.name]
        jobs, max_priority = list(offers) if only_job is None else [only_job], 0.0
        is_oversubscribed = self._is_oversubscribed(worker.name)
        if is_oversubscribed and only_job is not None:  # Among few users, the first job of another one does not wait.
            users = {job.spec.user for job in (*offers, *queues) if job is not only_job}
            is_oversubscribed = not _has_user_quota(only_job, users)
        if is_supplied := is_oversubscribed and self._is_supplied(worker, now):
            jobs = [job for job in jobs if job.priority > constants.SHORT_JOB_PRIORITY]
        elif is_oversubscribed:
            priorities = {job: min(job.priority, constants.SHORT_JOB_PRIORITY) for job in offers}
            jobs = sorted(offers, key=priorities.__getitem__, reverse=True)  # Decides among first packets.
            jobs.sort(key=lambda job: priorities[job] * (job.issued_at - now) / job.issued_seconds)
            max_priority = max(priorities.values(), default=0.0)
        for job in jobs:
            is_full = is_supplied or self._exceeds_job_limit(job, worker.name)
            is_probe = is_full and not job.estimator.estimate.is_measured  # The job may only seem short.
            if (is_full and not job.is_short) or (is_probe and len(job.ledger.holders) >= MAX_PROBE_COUNT):
                continue
            # A job with a small share gets small packets instead of rare ones, so that its views advance.
            seconds = constants.PACKET_SECONDS / max(1.0, max_priority / job.priority / constants.PREEMPTION_RATIO)
            if is_oversubscribed:  # With few workers, whole packets for all jobs would take too long.
                seconds = min(seconds, MAX_CYCLE_SECONDS * len(self._offers) / max(1, len(offers)))
            slot_seconds = max(seconds, job.estimator.run_seconds) * worker.slot_count
            max_weight = slot_seconds / job.estimator.estimate_rate(worker.name)
            if job not in queues or (not is_probe and 2 * queues[job].weight < max_weight):
                offered_at = offers.pop(job)
                if chunks := job.compute_assignable(worker.name):
                    packet = [chunks.min()] if is_probe else _select_packet(job, worker, chunks, max_weight)
                    if len(packet) < len(chunks):
                        offers[job] = now
                    job.withheld_seconds += 0.0 if job in queues else now - offered_at
                    job.issued_at = now
                    job.issued_seconds = job.table.sum_weights(BitMap(packet)) * job.estimator.mean_seconds_per_weight
                    yield job, packet
                    is_supplied = is_oversubscribed and self._is_supplied(worker, now)

    def _is_oversubscribed(self, worker: str) -> bool:
        offers = self._offers[worker]
        return len(offers) + sum(job not in offers for job in self._queues[worker]) > MAX_JOBS_PER_WORKER

    def _is_supplied(self, worker: Child, now: float) -> bool:
        """Return whether `worker` has half a packet to start. Packets that are old or left a slot idle may be stuck."""
        has_free_slot = worker.report.busy_slot_count < worker.slot_count
        min_issued_at = worker.last_received_at if has_free_slot else now - constants.PACKET_SECONDS
        seconds = sum(
            weight * job.estimator.estimate_rate(worker.name) if job.estimator.estimate.is_measured else math.inf
            for job, (weight, issued_at) in self._queues[worker.name].items()
            if weight and issued_at >= min_issued_at
        )
        return 2 * seconds >= constants.PACKET_SECONDS * worker.slot_count

    def _exceeds_job_limit(self, job: J, worker: str) -> bool:
        queues = self._queues[worker]
        return len(queues) >= MAX_JOBS_PER_WORKER and not _has_user_quota(job, {other.spec.user for other in queues})


def _has_user_quota(job: PlannedJob, users: set[str]) -> bool:
    return job.spec.user not in users and len(users) < MAX_JOBS_PER_WORKER


def _select_packet(job: PlannedJob, worker: Child, chunks: BitMap, weight: float) -> list[int]:
    """Return `chunks` of about `weight` in index order, after those that could prolong the job."""
    weight_per_slot = job.table.sum_weights(chunks) / worker.slot_count
    min_weight = compute_urgent_weight(weight_per_slot, job.estimator.estimate_rate(worker.name))
    min_count = worker.slot_count - len(job.compute_unfinished(worker.name))
    return job.table.take_prefix(job.table.sort_by_weight(chunks, min_weight), weight, min_count)
