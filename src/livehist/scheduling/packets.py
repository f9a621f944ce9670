"""Decides when a worker gets its next packet, from which job and with which chunks."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Generic, NamedTuple, TypeVar

from pyroaring import BitMap

from livehist.control.parent import Child
from livehist.scheduling import constants
from livehist.scheduling.job import PlannedJob
from livehist.scheduling.order import JobOrder

MAX_EXAMINED_JOBS = 16  # Per packet.

J = TypeVar("J", bound=PlannedJob)


class _Unfinished(NamedTuple):
    """`slot_seconds` must pass before the worker can start another chunk."""

    chunk_count: int = 0
    slot_seconds: float = 0.0
    charged_seconds: float = 0.0


class PacketScheduler(Generic[J]):
    def __init__(self) -> None:
        self.order: JobOrder[J] = JobOrder()
        self._unfinished: defaultdict[str, dict[J, _Unfinished]] = defaultdict(dict)  # By worker.
        # By worker, then user: the jobs that may have chunks for the worker.
        self._offers: defaultdict[str, dict[str, set[J]]] = defaultdict(dict)

    def remove_job(self, job: J) -> None:
        self.order.remove_job(job)
        for unfinished in self._unfinished.values():
            unfinished.pop(job, None)
        for worker in self._offers:
            self._remove_offer(job, worker)

    def remove_worker(self, worker: str) -> None:
        self._unfinished.pop(worker, None)
        self._offers.pop(worker, None)

    def offer_job(self, job: J, worker: str) -> bool:
        """Return whether the offer is new. An old one is considered whenever `worker` reports."""
        jobs = self._offers[worker].setdefault(job.spec.user, set())
        is_new = job not in jobs
        jobs.add(job)
        return is_new

    def update_unfinished(self, job: J, worker: Child, site_slot_count: int) -> None:
        """Charge the job in advance for up to one packet of its unfinished chunks at `worker`."""
        unfinished = self._unfinished[worker.name]
        previous, current = unfinished.pop(job, _Unfinished()), _Unfinished()
        if chunk_count := len(job.compute_unfinished(worker.name)):
            queued = job.table.sum_weights(job.compute_queued(worker.name)) * job.estimator.estimate_rate(worker.name)
            started, slot_count = job.get_backlog(worker.name).started_seconds, min(chunk_count, worker.slot_count)
            # The lower bounds limit the number of jobs at a worker, whatever their estimates.
            min_seconds = slot_count * constants.RUN_SECONDS / (2 if job.estimator.estimate.is_measured else 1)
            current = unfinished[job] = _Unfinished(
                chunk_count,
                max(min_seconds, queued + started * 2 / (worker.slot_count + 1)),  # Until the first run ends.
                max(min_seconds, min(queued + started, self._compute_packet_seconds() * slot_count)),
            )
        if seconds := current.charged_seconds - previous.charged_seconds:
            self.order.charge_job(job, seconds / max(1, site_slot_count))

    def select_job(self, worker: Child) -> J | None:
        """Return the first job whose chunks for `worker` would start within `REFILL_SECONDS`."""
        max_priority = -1.0
        for job in itertools.islice(self._iter_offers(worker.name), MAX_EXAMINED_JOBS):
            if job.priority > max_priority:  # Otherwise it would wait at least as long as an earlier job.
                if self._would_start_soon(job, worker):
                    return job
                max_priority = job.priority
        return None

    def select_packet(self, job: J, worker: Child, cross_site: BitMap) -> list[int]:
        """Return the next chunks of `worker` in index order, after those that could prolong the job.

        The chunks of a packet are all among `cross_site`, all from other workers or all local.
        """
        chunks, rate = job.compute_assignable(worker.name), job.estimator.estimate_rate(worker.name)
        tail_weight = job.table.sum_weights(chunks) / worker.slot_count / constants.WORST_COST_FACTOR
        min_weight = max(tail_weight, constants.RUN_SECONDS / 2 / rate)
        for group in (cross_site, job.non_local):
            if chunks.intersect(group):  # In a tie the group goes first, so that its transfers spread over the job.
                chunks = max(
                    chunks & group, chunks - group, key=lambda part: job.table.find_max_weight(part, min_weight)
                )
        if job.estimator.estimate.is_measured:
            seconds = max(job.estimator.packet_seconds, self._compute_packet_seconds())
        else:  # With many users, an underestimate would cost several shares.
            seconds = constants.PACKET_SECONDS / self.order.crowding**2
        weight = seconds * worker.slot_count / rate
        min_count = worker.slot_count - len(job.compute_unfinished(worker.name)) if self.order.crowding > 1 else 1
        return job.table.take_prefix(job.table.sort_by_weight(chunks, min_weight), weight, min_count)

    def _compute_packet_seconds(self) -> float:
        worker_count = len(self._offers)
        return max(constants.PACKET_SECONDS, worker_count / constants.MAX_PACKETS_PER_SECOND)

    def _iter_offers(self, worker: str) -> Iterator[J]:
        offers = self._offers[worker]
        for job in self.order.iter_jobs(offers):
            if job in offers.get(job.spec.user, ()):
                if job.planned[worker].intersect(job.ledger.pending):
                    yield job
                else:
                    self._remove_offer(job, worker)

    def _remove_offer(self, job: J, worker: str) -> None:
        if jobs := self._offers[worker].get(job.spec.user):
            jobs.discard(job)
            if not jobs:
                del self._offers[worker][job.spec.user]

    def _would_start_soon(self, job: J, worker: Child) -> bool:
        """A job does not wait for much longer ones while its user lags, or for those far behind it in the order.

        That distance grows with the number of users or own jobs at `worker`, since suspended runs occupy memory.
        """
        unfinished, margin = self._unfinished[worker.name], constants.PREEMPTION_LEAD_SECONDS
        slots_by_rival = {
            other if other.spec.user == job.spec.user else other.spec.user: min(item.chunk_count, worker.slot_count)
            for other, item in unfinished.items()
            if other is not job
        }
        depth = sum(slots_by_rival.values()) / worker.slot_count
        lag, min_lead = self.order.get_lag(job), margin * max(1.0, depth) ** 1.5
        # A job whose user lags by that distance shares a slot with a long chunk instead of waiting for it.
        max_wait = constants.MAX_RUN_SECONDS if lag > min_lead else math.inf
        priority = self.order.get_priority(job) if lag > margin else 0.0
        min_priority = priority - min_lead
        ahead = [
            item
            for other, item in unfinished.items()
            if self.order.get_priority(other) >= min_priority and self.order.compute_lead(job, other) <= min_lead
            if other is job or item.slot_seconds <= max_wait * worker.slot_count
        ]
        has_free_slot = sum(item.chunk_count for item in ahead) < worker.slot_count
        max_seconds = constants.REFILL_SECONDS * worker.slot_count
        return has_free_slot or sum(item.slot_seconds for item in ahead) < max_seconds
