"""Keeps each worker supplied with the chunks that are planned for it. The worker decides their order."""

from collections import defaultdict
from collections.abc import Iterator
from typing import Generic, TypeVar

from pyroaring import BitMap

from livehist.control.parent import Child
from livehist.scheduling import constants
from livehist.scheduling.estimator import compute_urgent_weight
from livehist.scheduling.job import PlannedJob

MAX_JOBS_PER_WORKER = 16  # Bounds its executors and partials, and the size of its reports.

J = TypeVar("J", bound=PlannedJob)


class PacketScheduler(Generic[J]):
    def __init__(self) -> None:
        # By worker: the jobs with unfinished chunks there, and the weight of their unstarted ones.
        self._queued_weights: defaultdict[str, dict[J, float]] = defaultdict(dict)
        # By worker: the jobs that may have a packet for it and the times of their offers, the oldest first.
        self._offers: defaultdict[str, dict[J, float]] = defaultdict(dict)

    def remove_job(self, job: J) -> None:
        for weights in self._queued_weights.values():
            weights.pop(job, None)
        for offers in self._offers.values():
            offers.pop(job, None)

    def remove_worker(self, worker: str) -> None:
        self._queued_weights.pop(worker, None)
        self._offers.pop(worker, None)

    def offer_job(self, job: J, worker: str, now: float) -> None:
        self._offers[worker].setdefault(job, now)

    def update_queue(self, job: J, worker: str) -> None:
        if job.is_working(worker):
            self._queued_weights[worker][job] = job.table.sum_weights(job.compute_queued(worker))
        else:
            self._queued_weights[worker].pop(job, None)

    def iter_packets(self, worker: Child, now: float, only_job: J | None = None) -> Iterator[tuple[J, list[int]]]:
        """Yield a packet of each offered job whose queue at `worker` is short. The caller must assign it at once.

        A worker with `MAX_JOBS_PER_WORKER` jobs gets only short ones. The others wait, by priority times age.
        """
        offers, weights = self._offers[worker.name], self._queued_weights[worker.name]
        jobs = list(offers) if only_job is None else [only_job]
        if len(weights) < MAX_JOBS_PER_WORKER < len(weights) + len(jobs):
            jobs.sort(key=lambda job: job.priority * (offers[job] - now - constants.RUN_SECONDS))
        users = {job.spec.user for job in weights}
        for job in jobs:
            has_user_quota = job.spec.user not in users and len(users) < MAX_JOBS_PER_WORKER
            is_full = len(weights) >= MAX_JOBS_PER_WORKER and not has_user_quota
            if is_full and not job.is_short:
                continue
            packet_seconds = max(constants.PACKET_SECONDS, job.estimator.run_seconds)
            max_weight = packet_seconds * worker.slot_count / job.estimator.estimate_rate(worker.name)
            is_probe = is_full and not job.estimator.estimate.is_measured  # The job may only seem short.
            if job not in weights or (not is_probe and 2 * weights[job] < max_weight):
                offered_at = offers.pop(job)
                if chunks := job.compute_assignable(worker.name):
                    packet = [chunks.min()] if is_probe else _select_packet(job, worker, chunks, max_weight)
                    if len(packet) < len(chunks):
                        offers[job] = now
                    users.add(job.spec.user)
                    job.withheld_seconds += 0.0 if job in weights else now - offered_at
                    yield job, packet


def _select_packet(job: PlannedJob, worker: Child, chunks: BitMap, weight: float) -> list[int]:
    """Return `chunks` of about `weight` in index order, after those that could prolong the job."""
    weight_per_slot = job.table.sum_weights(chunks) / worker.slot_count
    min_weight = compute_urgent_weight(weight_per_slot, job.estimator.estimate_rate(worker.name))
    min_count = worker.slot_count - len(job.compute_unfinished(worker.name))
    return job.table.take_prefix(job.table.sort_by_weight(chunks, min_weight), weight, min_count)
