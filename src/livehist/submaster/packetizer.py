"""The half of a sub-master that faces its workers: packets, speculation and flush credits."""

import math

from pyroaring import BitMap

from livehist.model.control_messages import Assignment, Capacity, Collection, Notice, Orders
from livehist.model.queries import Job
from livehist.scheduling.commands import Send
from livehist.scheduling.credits import Key
from livehist.scheduling.fair_share import FairShare
from livehist.scheduling.packet_size import MAX_PACKET_SECONDS, compute_packet_size
from livehist.scheduling.parent import Child, Parent
from livehist.submaster import speculation
from livehist.submaster.job_order import is_urgent, mark_starved_jobs, order_jobs
from livehist.submaster.locality import Locality
from livehist.submaster.site_job import Packet, SiteJob

FLUSH_BUDGET_BYTES = 300_000_000
PERIODIC_BYTES_PER_SLOT_SECOND = 250e3  # Under 1% of what one core can send.
COLLECTION_TIMEOUT_SECONDS = 3.0
FIRST_PACKET_SECONDS = 0.5  # Charged for a chunk of an unmeasured job until its packet ends.
MAX_PACKETS_PER_SLOT = 4
SLOW_ROOT_RETRY_SECONDS = 60.0
MAX_REPORT_AGE_SECONDS = 1.0  # A worker that has missed a heartbeat gets no packets.
SPECULATION_INTERVAL_SECONDS_PER_SLOT = 3e-4  # Keeps the scan of every packet near 1% of the sub-master's time.


class Packetizer(Parent[SiteJob]):
    def __init__(self, address: str, incarnation: str, profile: dict[str, str], locality: Locality) -> None:
        super().__init__(address, incarnation, profile, FLUSH_BUDGET_BYTES)
        self.locality = locality
        self.lease_deadline = -math.inf
        self.capacity_version = 0
        self._fair_share = FairShare()
        self._packets: dict[str, list[Packet]] = {}  # By worker, in the order of issue.
        self._idle_workers: dict[str, Child] = {}  # Those with a free slot.
        self._collection_deadlines: dict[Key, float] = {}
        self._speculate_at = -math.inf

    def add_grants(self, spec: Job, grants: list[Assignment], now: float) -> None:
        if spec.id not in self.jobs:
            self.jobs[spec.id] = SiteJob(spec, now)
            self.credits.add_job(spec.id, spec.options)
        for grant in grants:
            self.jobs[spec.id].add_grant(grant, now)
        self._fill_idle_slots(now)
        self._issue_urgent_packets(self.jobs[spec.id], now)

    def remove_chunks(self, job_id: str, chunks: BitMap) -> None:
        if job := self.jobs.get(job_id):
            job.forget_chunks(chunks & job.ledger.owned)
        super().remove_chunks(job_id, chunks)

    def confirm_claims(self, job: SiteJob, chunks: BitMap) -> None:
        job.contested -= chunks
        job.ledger.notify_holders(chunks)
        self._notify_holders(job)

    def count_busy_slots(self) -> int:
        return self.slot_count - sum(self._count_free_slots(worker) for worker in self._idle_workers.values())

    def tick(self, backlog_bytes: int, now: float) -> None:
        self._remove_silent_children(now)
        self._expire_collections(now)
        waiting_jobs = [job for job in self.jobs.values() if job.ledger.pending]
        self._fair_share.update_users({job.spec.user for job in waiting_jobs}, self.slot_count)
        mark_starved_jobs(waiting_jobs, self.slot_count, now)
        if self.jobs:
            self._return_unreadable_chunks()
            self._fill_idle_slots(now)
            if now >= self._speculate_at:
                self._speculate_at = now + self.slot_count * SPECULATION_INTERVAL_SECONDS_PER_SLOT
                self._speculate(now)
            bytes_per_second = PERIODIC_BYTES_PER_SLOT_SECOND * max(1, self.slot_count)
            self._send_credits(self.credits.grant_periodic(backlog_bytes, bytes_per_second, now))
            self._pair_waiting_workers(now)

    def take_commands(self, backlog_bytes: int, now: float) -> list[Send]:
        self._send_credits(self.credits.grant_final(backlog_bytes))
        return self.take_directives(self.lease_deadline - now, now)

    def _serve_child(self, child: Child, notices: list[Notice], now: float) -> None:
        ended_packets = self._remove_ended_packets(child, now)
        for notice in notices:
            job, usage = self.jobs[notice.job_id], notice.usage
            if notice.startup_error:
                job.startup_failures.record_failure(child.name, notice.startup_error, now)
            if usage.chunk_count:
                job.startup_failures.clear_worker(child.name)
                is_cross_site = any(packet.job is job and packet.assignment.is_cross_site for packet in ended_packets)
                for times in (job.times, job.remote_times) if is_cross_site else (job.times,):
                    times.add_sample(child.name, (usage.slot_seconds - usage.startup_seconds) / usage.chunk_count)
                roots = {packet.find_site_root() for packet in ended_packets if packet.job is job}
                if len(roots) == 1 and (root := roots.pop()):
                    self._classify_root(job, root, speculation.is_slow_read(job, usage), now)
            if notice.failures:  # The master decides what happens to a failed chunk.
                failed = BitMap(failure.chunk_index for failure in notice.failures)
                self.remove_chunks(notice.job_id, failed & job.ledger.pending)
        while self._issue_packet(child, now):
            pass
        self._update_slots(child, now)

    def _set_capacity(self, child: Child, capacity: Capacity) -> None:
        self.locality.remove_worker(child)
        super()._set_capacity(child, capacity)
        self.locality.add_worker(child)
        self._packets.setdefault(child.name, [])
        self.capacity_version += 1

    def _remove_child(self, child: Child) -> None:
        super()._remove_child(child)
        self._idle_workers.pop(child.name, None)
        for job in self.jobs.values():
            job.startup_failures.clear_worker(child.name)
        for packet in self._packets.pop(child.name):
            self._count_packet(packet.job, packet.assignment, -1)

    def _complete_orders(self, child: Child, job: SiteJob, orders: Orders) -> None:
        super()._complete_orders(child, job, orders)
        orders.claimed = job.ledger.holders[child.name].claimed - job.contested or None

    def _request_credit(self, key: Key, byte_count: int, is_final: bool, now: float) -> None:
        job = self.jobs[key[0]]
        job.partial_bytes = byte_count
        if key not in self._collection_deadlines:
            is_confirmed = not job.contested.intersect(job.ledger.holders[key[1]].claimed)
            super()._request_credit(key, byte_count, is_final and is_confirmed, now)

    def _count_packet(self, job: SiteJob, assignment: Assignment, count: int) -> None:
        job.packet_count += count
        self.locality.add_readers(assignment, count)

    def _count_free_slots(self, worker: Child) -> int:
        return worker.slot_count - len(self._packets[worker.name])

    def _remove_ended_packets(self, worker: Child, now: float) -> list[Packet]:
        ended = []
        for packet in list(self._packets[worker.name]):
            holding = worker.report.holdings.get(packet.job.spec.id)
            is_working = holding is not None and packet.chunks.issubset(holding.working)
            if packet.directive_sequence <= worker.acknowledged_sequence and not is_working:
                self._packets[worker.name].remove(packet)
                self._count_packet(packet.job, packet.assignment, -1)
                slot_seconds = 0.0 if packet.started_at is None else now - packet.started_at
                self._fair_share.charge_user(packet.job.spec.user, slot_seconds - packet.charged_seconds)
                ended.append(packet)
        return ended

    def _update_slots(self, worker: Child, now: float) -> None:
        for packet in self._packets[worker.name][: worker.slot_count]:
            if packet.started_at is None:
                packet.started_at = now
        if self._count_free_slots(worker) > 0:
            self._idle_workers[worker.name] = worker
        else:
            self._idle_workers.pop(worker.name, None)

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
        workers = list(self._idle_workers.values())
        while workers and any(job.ledger.pending for job in self.jobs.values()):
            workers = [item for item in workers if item.name in self._idle_workers and self._issue_packet(item, now)]

    def _issue_packet(self, worker: Child, now: float) -> bool:
        free_slot_count = self._count_free_slots(worker)
        if not self._is_eligible(worker, now) or free_slot_count <= -math.ceil(worker.slot_count / 2):
            return False
        jobs = [job for job in self.jobs.values() if job.ledger.pending and job.can_use_worker(worker.name, now)]
        if free_slot_count <= 0 and not self._should_prefetch(jobs, worker):
            return False
        if is_contended := len(jobs) > 1:
            jobs = order_jobs(jobs, worker.name, self._fair_share, self.locality.find_local_jobs(jobs, worker))
        for job in jobs:
            chunks = self.locality.select_local_chunks(job, worker, now)
            if not chunks and is_contended and job.is_running_on(worker.name):
                # Reading from other workers costs less than a change of job.
                chunks = self.locality.select_served_chunks(job, self._compute_size(job, worker, len(jobs)))
            elif not chunks and (free_slot_count > 0 or is_contended):
                chunks = self.locality.select_stolen_chunks(job, worker, now)
            if not chunks:
                continue
            chunks = chunks[: 1 if is_contended and job.is_starved else self._compute_size(job, worker, len(jobs))]
            if assignment := self.locality.build_assignment(job, worker, chunks):
                self._add_packet(worker, job, chunks, assignment, now)
                return True
        return False

    def _compute_size(self, job: SiteJob, worker: Child, job_count: int) -> int:
        slot_count = min(self.slot_count, max(job.packet_count + 1, self.slot_count // job_count))
        return compute_packet_size(job.times, worker.name, len(job.ledger.pending), slot_count, job.partial_bytes)

    def _is_eligible(self, worker: Child, now: float) -> bool:
        return now < self.lease_deadline and now - worker.heard_at < MAX_REPORT_AGE_SECONDS

    def _should_prefetch(self, jobs: list[SiteJob], worker: Child) -> bool:
        """A packet that waits at its worker hides the round trip, but would lengthen the tail of the only job."""
        has_backlog = sum(len(job.ledger.pending) for job in jobs) > 2 * self.slot_count
        return has_backlog and self._has_only_brief_packets(worker)

    def _has_only_brief_packets(self, worker: Child) -> bool:
        packets = (packet for packet in self._packets[worker.name] if not packet.assignment.is_urgent)
        return all((packet.job.times.median or math.inf) < MAX_PACKET_SECONDS for packet in packets)

    def _issue_urgent_packets(self, job: SiteJob, now: float) -> None:
        """Put a short job's chunks at the head of the queues of the workers that store them and run other jobs."""
        if len(self.jobs) == 1 or not is_urgent(job, self._fair_share):
            return
        for root in list(job.chunks_by_root):
            for worker in self.locality.workers_by_root.get(root, {}).values():
                if not (self._is_eligible(worker, now) and job.can_use_worker(worker.name, now)):
                    continue
                count = min(
                    worker.slot_count, MAX_PACKETS_PER_SLOT * worker.slot_count - len(self._packets[worker.name])
                )
                if count > 0 and self._has_only_brief_packets(worker):
                    for index in self.locality.select_local_chunks(job, worker, now)[:count]:
                        if assignment := self.locality.build_assignment(job, worker, [index]):
                            assignment.is_urgent = True
                            self._add_packet(worker, job, BitMap([index]), assignment, now)

    def _add_packet(self, worker: Child, job: SiteJob, chunks: BitMap, assignment: Assignment, now: float) -> None:
        self._assign(worker, job, chunks, assignment)
        expected_seconds = len(chunks) * (job.times.estimate_seconds(worker.name) or FIRST_PACKET_SECONDS)
        self._fair_share.charge_user(job.spec.user, expected_seconds)
        self._count_packet(job, assignment, 1)
        job.issued_at, job.is_starved = now, False
        packets = self._packets[worker.name]
        packet = Packet(job, worker.name, chunks, assignment, self._sequence, expected_seconds)
        packets.insert(worker.slot_count if assignment.is_urgent else len(packets), packet)
        self._update_slots(worker, now)

    def _speculate(self, now: float) -> None:
        """Duplicate overdue packets on idle workers, and mark the others for the master to duplicate elsewhere."""
        for job in self.jobs.values():
            job.overdue = BitMap()
            job.slow_roots = {root: deadline for root, deadline in job.slow_roots.items() if now < deadline}
        packets = [packet for worker_packets in self._packets.values() for packet in worker_packets]
        budget = math.ceil(self.slot_count * speculation.MAX_SPECULATIVE_SLOT_FRACTION)
        budget -= sum(packet.assignment.is_speculative for packet in packets)
        # A job that has ended here can be granted again under the same ID.
        packets = [packet for packet in packets if self.jobs.get(packet.job.spec.id) is packet.job]
        for packet in packets:
            job = packet.job
            if packet.has_independent_duplicate or not job.spec.options.speculation:
                continue
            # A packet that waits for a slot is as late as the oldest packet ahead of it.
            timed = packet if packet.started_at is not None else self._packets[packet.worker][0]
            if budget > 0 and speculation.is_overdue_at_site(timed, now) and self._duplicate_packet(packet, now):
                budget -= 1
            elif speculation.is_overdue_in_cluster(timed, now):
                job.overdue |= packet.chunks
        for job, root in speculation.find_stalled_roots((packet for packet in packets if packet.job.overdue), now):
            self._classify_root(job, root, True, now)

    def _duplicate_packet(self, packet: Packet, now: float) -> bool:
        job = packet.job
        chunks = (packet.chunks & job.ledger.owned) - job.ledger.claimed - job.ledger.received
        if not chunks or packet.is_duplicated or packet.assignment.is_speculative:
            return False
        replicas = {chunk.file.replicas[0] for chunk in packet.assignment.chunks}
        workers = [
            worker
            for name, worker in self._idle_workers.items()
            if name != packet.worker and self._is_eligible(worker, now) and not speculation.is_slow_worker(job, name)
            if job.can_use_worker(name, now)
        ]
        other_replicas = set(job.chunks[chunks.min()].file.replicas) - replicas
        worker = min(workers, key=lambda item: other_replicas.isdisjoint(item.capacity.servers_by_root), default=None)
        if worker is None or (assignment := self.locality.build_assignment(job, worker, chunks, replicas)) is None:
            return False
        sources = {chunk.file.replicas[0] for chunk in assignment.chunks}
        if not sources.isdisjoint(job.slow_roots):
            return False
        assignment.is_speculative = packet.is_duplicated = True
        packet.has_independent_duplicate = sources.isdisjoint(replicas)
        self._add_packet(worker, job, chunks, assignment, now)
        return True

    def _pair_waiting_workers(self, now: float) -> None:
        """Grow the merge tree: of two workers whose final partials wait for a credit, one collects the other's."""
        unpaired: dict[str, str] = {}
        for job_id, name in self.credits.list_waiting_final():
            job = self.jobs[job_id]
            if not job.spec.options.merge_tree or not job.ledger.holders[name].claimed:
                continue
            collector = unpaired.pop(job_id, None)
            if collector is None:
                unpaired[job_id] = name
                continue
            chunks = job.ledger.yield_claims(name)
            job.ledger.assign_chunks(collector, chunks, self._sequence)
            self._get_orders(collector, job_id).collection = Collection(self.children[name].report.address, chunks)
            self._schedule_directive(collector)
            self._collection_deadlines[job_id, name] = now + COLLECTION_TIMEOUT_SECONDS
            self.credits.release((job_id, name))
            self.credits.revoke_final((job_id, collector))

    def _expire_collections(self, now: float) -> None:
        """Let a worker whose partial was not collected claim it again, and deliver it directly."""
        for (job_id, name), deadline in list(self._collection_deadlines.items()):
            holder = self.jobs[job_id].ledger.holders.get(name) if job_id in self.jobs else None
            if holder is None or not holder.yielded or now >= deadline:
                del self._collection_deadlines[job_id, name]
                if holder is not None:
                    holder.yielded.clear()
