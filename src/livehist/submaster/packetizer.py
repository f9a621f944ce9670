"""The half of a sub-master that faces its workers: packets, speculation and flush credits."""

import itertools
import math

from pyroaring import BitMap

from livehist.control.commands import Send
from livehist.control.parent import Child
from livehist.model.control_messages import Assignment, Capacity, JobEvents
from livehist.model.queries import Job
from livehist.scheduling.packet_size import compute_packet_size
from livehist.submaster import speculation
from livehist.submaster.job_order import JobOrder
from livehist.submaster.locality import Locality
from livehist.submaster.output_collector import OutputCollector
from livehist.submaster.site_job import Packet, SiteJob
from livehist.submaster.slot_table import SlotTable

FIRST_PACKET_SECONDS = 0.5  # Charged for a chunk of an unmeasured job until its packet ends.
MAX_PROVISIONAL_CHUNKS_PER_SLOT = 32  # Issuing more at once would delay the first chunk.
MAX_WAITING_PER_SLOT = 3  # Packets, urgent ones included.
SHORT_PACKET_SECONDS = 0.25  # For longer packets, the round trip of a pull is negligible.
SLOW_ROOT_RETRY_SECONDS = 60.0
# Intervals of the scan for overdue packets, which delays pulls. With idle slots it takes 1% of the sub-master's time.
IDLE_SCAN_SECONDS_PER_SLOT = 3e-4
BUSY_SCAN_SECONDS_PER_SLOT = 2e-3


class Packetizer(OutputCollector):
    def __init__(self, address: str, incarnation: str, profile: dict[str, str], locality: Locality) -> None:
        super().__init__(address, incarnation, profile)
        self.locality = locality
        self.lease_deadline = -math.inf
        self.capacity_version = 0
        self._job_order = JobOrder()
        self._slots = SlotTable()
        self._speculated_at = -math.inf

    def add_grants(self, grants_of_jobs: list[tuple[Job, list[Assignment]]], now: float) -> None:
        for spec, grants in grants_of_jobs:
            if spec.id not in self.jobs:
                self.jobs[spec.id] = SiteJob(spec)
                self.credits.add_job(spec.id, spec.options)
            for grant in grants:
                self.jobs[spec.id].add_grant(grant, now)
        self._job_order.update_jobs(self.jobs.values(), self.slot_count, now)
        self._fill_idle_slots(now)
        for spec, _ in grants_of_jobs:
            self._issue_urgent_packets(self.jobs[spec.id], now)

    def end_job(self, job_id: str) -> None:
        if job := self.jobs.get(job_id):
            self._job_order.remove_job(job)
        super().end_job(job_id)

    def remove_chunks(self, job_id: str, chunks: BitMap) -> None:
        if job := self.jobs.get(job_id):
            job.forget_chunks(chunks & job.ledger.owned)
        super().remove_chunks(job_id, chunks)

    def count_busy_slots(self) -> int:
        return self.slot_count - sum(
            self._slots.count_free_slots(worker) for worker in self._slots.idle_workers.values()
        )

    def tick(self, backlog_bytes: int, now: float) -> None:
        self._remove_silent_children(now)
        self._job_order.update_jobs(self.jobs.values(), self.slot_count, now)
        if self.jobs:
            self._return_unreadable_chunks()
            self._fill_idle_slots(now)
            interval = IDLE_SCAN_SECONDS_PER_SLOT if self._slots.idle_workers else BUSY_SCAN_SECONDS_PER_SLOT
            if now >= self._speculated_at + self.slot_count * interval:
                self._speculated_at = now
                self._speculate(now)
        self._start_periodic_flushes(backlog_bytes, now)

    def take_commands(self, backlog_bytes: int, now: float) -> list[Send]:
        self._start_final_flushes(backlog_bytes, now)
        return self.take_directives(self.lease_deadline - now, now)

    def _serve_child(self, child: Child, job_events: list[JobEvents], now: float) -> None:
        ended_packets = self._slots.remove_ended_packets(child)
        for packet in ended_packets:
            self._end_packet(packet)
        for events in job_events:
            job, usage = self.jobs[events.job_id], events.usage
            self._job_order.shares.charge_user(job.spec.user, usage.slot_seconds)
            if events.startup_error:
                job.startup_failures.record_failure(child.name, events.startup_error, now)
            if usage.chunk_count:
                job.startup_failures.clear_worker(child.name)
                packets = [packet for packet in ended_packets if packet.job is job]
                is_cross_site = any(packet.assignment.is_cross_site for packet in packets)
                for times in (job.times, job.remote_times) if is_cross_site else (job.times,):
                    times.add_sample(child.name, (usage.slot_seconds - usage.startup_seconds) / usage.chunk_count)
                is_slow = speculation.is_slow_read(job, usage)
                if (is_slow or job.slow_roots) and (root := speculation.find_local_root(packets)):
                    self._classify_root(job, root, is_slow, now)
            if events.failures:  # The master decides what happens to a failed chunk.
                failed = BitMap(failure.chunk_index for failure in events.failures)
                self.remove_chunks(events.job_id, failed & job.ledger.pending)
        while self._issue_packet(child, now):
            pass
        self._slots.update_slots(child, now)

    def _set_capacity(self, child: Child, capacity: Capacity) -> None:
        self.locality.remove_worker(child)
        super()._set_capacity(child, capacity)
        self.locality.add_worker(child)
        self._slots.add_worker(child)
        self.capacity_version += 1

    def _remove_child(self, child: Child) -> None:
        super()._remove_child(child)
        for job in self.jobs.values():
            job.startup_failures.clear_worker(child.name)
        for packet in self._slots.remove_worker(child):
            self._end_packet(packet)

    def _expects_more_packets(self, job: SiteJob, worker: Child) -> bool:
        return self._job_order.is_contended and job.is_confined and bool(job.ledger.pending)

    def _end_packet(self, packet: Packet) -> None:
        """The estimated charge is refunded, because the worker's report has the measured time."""
        packet.job.packet_count -= 1
        self.locality.add_readers(packet.assignment, -1)
        self._job_order.shares.charge_user(packet.job.spec.user, -packet.charged_seconds)

    def _return_unreadable_chunks(self) -> None:
        """Give up chunks whose granted replicas have left the site. Only the master knows their other replicas."""
        for job_id, job in self.jobs.items():
            if job.checked_capacity_version != self.capacity_version:
                job.checked_capacity_version = self.capacity_version
                job.unreadable = self.locality.find_unreadable_chunks(job)
            if chunks := job.unreadable & job.ledger.pending:
                self.remove_chunks(job_id, chunks)

    def _classify_root(self, job: SiteJob, root: str, is_slow: bool, now: float) -> None:
        """Give up the pending chunks of a slow root that have other replicas. The master grants them without it."""
        if not is_slow:
            job.slow_roots.pop(root, None)
        elif root not in job.slow_roots:
            job.slow_roots[root] = now + SLOW_ROOT_RETRY_SECONDS
            pending = job.chunks_by_root[root] & job.ledger.pending
            self.remove_chunks(job.spec.id, BitMap(item for item in pending if len(job.chunks[item].file.replicas) > 1))

    def _fill_idle_slots(self, now: float) -> None:
        """Issue one packet per worker and round, so that a small job spreads over the site."""
        workers = list(self._slots.idle_workers.values())
        while workers and any(job.ledger.pending for job in self.jobs.values()):
            workers = [
                item for item in workers if item.name in self._slots.idle_workers and self._issue_packet(item, now)
            ]

    def _issue_packet(self, worker: Child, now: float) -> bool:
        free_slot_count = self._slots.count_free_slots(worker)
        if not self._is_eligible(worker, now):
            return False
        if free_slot_count <= 0 and not self._should_prefetch(worker, -free_slot_count):
            return False
        is_contended = self._job_order.is_contended
        for job, may_read_remotely in self._job_order.iter_offers(worker):
            if not job.can_use_worker(worker.name, now):
                continue
            chunks = self.locality.select_local_chunks(job, worker, now)
            if not (chunks or may_read_remotely):
                continue
            provisional_size = self._compute_provisional_size(job, worker)
            size = provisional_size or self._compute_size(job, worker)
            if not chunks and is_contended and job.is_confined:
                chunks = self.locality.select_served_chunks(job, size)
            elif not chunks and (free_slot_count > 0 or is_contended):
                chunks = self.locality.select_stolen_chunks(job, worker, now)
            if (chunks := chunks[:size]) and (assignment := self.locality.build_assignment(job, worker, chunks)):
                assignment.is_provisional = provisional_size > 1
                self._add_packet(worker, job, chunks, assignment, now)
                return True
        return False

    def _compute_size(self, job: SiteJob, worker: Child) -> int:
        """Packets shrink as the backlog of the whole site runs out. Those of a short job shrink with its own."""
        if job.is_starved and self._job_order.is_contended:
            return 1
        slot_count = self.slot_count * (1.0 if job.is_short else self._job_order.compute_backlog_fraction(job))
        return compute_packet_size(
            job.times, worker.name, len(job.ledger.pending), slot_count, job.partial_bytes, self._is_dedicated(worker)
        )

    def _compute_provisional_size(self, job: SiteJob, worker: Child) -> int:
        """Divide a small, unmeasured job among the slots of a worker that runs all of it. Otherwise return 0."""
        chunk_count, free_slot_count = job.spec.chunk_count, self._slots.count_free_slots(worker)
        if job.times.median is not None or free_slot_count <= 0 or not self._is_dedicated(worker):
            return 0
        if len(job.ledger.owned) < chunk_count or chunk_count > MAX_PROVISIONAL_CHUNKS_PER_SLOT * self.slot_count:
            return 0
        return math.ceil(min(len(job.ledger.pending) / free_slot_count, chunk_count / self.slot_count))

    def _is_dedicated(self, worker: Child) -> bool:
        return 1 < worker.slot_count == self.slot_count and len(self.jobs) == 1

    def _is_eligible(self, worker: Child, now: float) -> bool:
        return now < self.lease_deadline and worker.is_responsive(now)

    def _should_prefetch(self, worker: Child, waiting_count: int) -> bool:
        """A packet that waits at its worker hides the round trip, but would lengthen the tail of the only job."""
        jobs = self._job_order.waiting_jobs
        is_only_worker = worker.slot_count == self.slot_count  # All slots of the site then share its queue.
        if is_only_worker and len(jobs) == 1 and jobs[0].ledger.pending and self._has_short_packets(jobs[0], worker):
            return waiting_count < worker.slot_count and self._slots.frees_slot_soon(worker)
        if 2 * waiting_count >= worker.slot_count:
            return False
        pending_counts = itertools.accumulate(len(job.ledger.pending) for job in self._job_order.waiting_jobs)
        has_backlog = any(count > 2 * self.slot_count for count in pending_counts)
        return has_backlog and self._slots.frees_slot_soon(worker)

    def _has_short_packets(self, job: SiteJob, worker: Child) -> bool:
        return self._compute_size(job, worker) * (job.times.median or math.inf) < SHORT_PACKET_SECONDS

    def _issue_urgent_packets(self, job: SiteJob, now: float) -> None:
        """Put a short job's chunks at the head of the queues of the workers that store them and run other jobs."""
        if not self._job_order.is_urgent(job):
            return
        for root in list(job.chunks_by_root):
            for worker in self.locality.workers_by_root.get(root, {}).values():
                if not (self._is_eligible(worker, now) and job.can_use_worker(worker.name, now)):
                    continue
                count = min(
                    worker.slot_count, MAX_WAITING_PER_SLOT * worker.slot_count + self._slots.count_free_slots(worker)
                )
                if count > 0 and self._slots.frees_slot_soon(worker):
                    for index in self.locality.select_local_chunks(job, worker, now)[:count]:
                        if assignment := self.locality.build_assignment(job, worker, [index]):
                            self._add_packet(worker, job, BitMap([index]), assignment, now)

    def _add_packet(self, worker: Child, job: SiteJob, chunks: BitMap, assignment: Assignment, now: float) -> None:
        assignment.is_urgent = self._job_order.is_urgent(job) or job.is_starved
        self._assign(worker, job, chunks, assignment)
        expected_seconds = len(chunks) * (job.times.estimate_seconds(worker.name) or FIRST_PACKET_SECONDS)
        self._job_order.record_packet(job, expected_seconds, now)
        job.packet_count += 1
        self.locality.add_readers(assignment, 1)
        packet = Packet(job, worker.name, chunks, assignment, self._sequence, expected_seconds)
        self._slots.add_packet(worker, packet, now)

    def _speculate(self, now: float) -> None:
        """Duplicate overdue packets on idle workers, and mark the others for the master to duplicate elsewhere."""
        for job in self.jobs.values():
            job.overdue = BitMap()
            job.slow_roots = {root: deadline for root, deadline in job.slow_roots.items() if now < deadline}
        packets = self._slots.list_packets()
        budget = math.ceil(self.slot_count * speculation.MAX_SPECULATIVE_SLOT_FRACTION)
        budget -= sum(packet.assignment.is_speculative for packet in packets)
        budget *= bool(self._slots.idle_workers)
        # A job that has ended here can be granted again under the same ID.
        packets = [packet for packet in packets if self.jobs.get(packet.job.spec.id) is packet.job]
        for packet in packets:
            job = packet.job
            if packet.has_independent_duplicate or not job.spec.options.speculation:
                continue
            timed = self._slots.get_timed_packet(packet)
            if budget > 0 and speculation.is_overdue_at_site(timed, now) and self._duplicate_packet(packet, now):
                budget -= 1
            elif speculation.is_overdue_in_cluster(timed, now):
                job.overdue |= packet.chunks
        for job, root in speculation.find_stalled_roots((packet for packet in packets if packet.job.overdue), now):
            self._classify_root(job, root, True, now)

    def _duplicate_packet(self, packet: Packet, now: float) -> bool:
        workers = (worker for worker in self._slots.idle_workers.values() if self._is_eligible(worker, now))
        if duplicate := speculation.plan_duplicate(packet, workers, self.locality, now):
            self._add_packet(duplicate.worker, packet.job, duplicate.chunks, duplicate.assignment, now)
        return duplicate is not None
