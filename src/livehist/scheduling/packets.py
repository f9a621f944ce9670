"""Decides when a worker gets its next packet, from which job and with which chunks."""

from collections import defaultdict
from typing import Generic, NamedTuple, TypeVar

from pyroaring import BitMap

from livehist.control.parent import Child
from livehist.scheduling import constants
from livehist.scheduling.job import PlannedJob
from livehist.scheduling.order import JobOrder

J = TypeVar("J", bound=PlannedJob)


class _Unfinished(NamedTuple):
    chunk_count: int
    slot_seconds: float


class PacketScheduler(Generic[J]):
    def __init__(self) -> None:
        self.order: JobOrder[J] = JobOrder()
        self._unfinished: defaultdict[str, dict[J, _Unfinished]] = defaultdict(dict)  # By worker.
        self._offers: defaultdict[str, set[J]] = defaultdict(set)  # By worker: jobs that may have chunks for it.

    def remove_job(self, job: J) -> None:
        self.order.remove_job(job)
        for unfinished in self._unfinished.values():
            unfinished.pop(job, None)
        for offers in self._offers.values():
            offers.discard(job)

    def remove_worker(self, worker: str) -> None:
        self._unfinished.pop(worker, None)
        self._offers.pop(worker, None)

    def offer_job(self, job: J, worker: str) -> None:
        self._offers[worker].add(job)

    def update_unfinished(self, job: J, worker: Child, site_slot_count: int) -> None:
        """Charge the job in advance for up to one packet of its unfinished chunks at `worker`."""
        unfinished = self._unfinished[worker.name]
        charged_seconds, seconds = unfinished.pop(job, _Unfinished(0, 0.0)).slot_seconds, 0.0
        if chunk_count := len(job.compute_unfinished(worker.name)):
            seconds = job.table.sum_weights(job.compute_queued(worker.name)) * job.estimator.estimate_rate(worker.name)
            seconds += job.get_backlog(worker.name).started_seconds
            seconds = min(seconds, constants.PACKET_SECONDS * min(chunk_count, worker.slot_count))
            unfinished[job] = _Unfinished(chunk_count, seconds)
        if seconds != charged_seconds:
            self.order.charge_job(job, (seconds - charged_seconds) / max(1, site_slot_count))

    def select_job(self, worker: Child) -> J | None:
        """Return the first job with chunks for `worker`, if they would start within about one run."""
        offers = self._offers[worker.name]
        for job in filter(offers.__contains__, self.order if offers else ()):
            if job.planned[worker.name].intersect(job.ledger.pending):
                return job if self._would_start_soon(job, worker) else None
            offers.remove(job)
        return None

    def _would_start_soon(self, job: J, worker: Child) -> bool:
        unfinished = self._unfinished[worker.name]
        jobs_per_slot = (len(unfinished) - (job in unfinished)) / worker.slot_count
        ahead = [item for other, item in unfinished.items() if not self.order.should_preempt(job, other, jobs_per_slot)]
        has_free_slot = sum(item.chunk_count for item in ahead) < worker.slot_count
        max_seconds = (constants.RUN_SECONDS + constants.PACKET_SECONDS) / 2 * worker.slot_count
        return has_free_slot or sum(item.slot_seconds for item in ahead) < max_seconds


def select_packet(job: PlannedJob, worker: Child, chunks: BitMap) -> list[int]:
    """Return the costliest of the first `chunks`. Cheap chunks remain for the tail, and early views stay unbiased."""
    cost = job.estimator.packet_seconds * worker.slot_count / job.estimator.estimate_rate(worker.name)
    window = chunks[: constants.SORTED_CHUNKS_PER_SLOT * worker.slot_count]
    return job.table.select_costliest(window, cost)
