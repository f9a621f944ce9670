"""The part of a sub-master that assigns packets to its workers."""

import itertools
import logging
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence

from pyroaring import BitMap

from livehist.control.commands import Send
from livehist.control.job_errors import build_job_failure
from livehist.control.parent import Child
from livehist.control.uplink import Uplink
from livehist.environment.profile import describe_mismatch
from livehist.model.job_directives import JobDirective
from livehist.model.job_events import JobEvents, WaitReason
from livehist.model.job_reports import JobReport
from livehist.model.members import Member
from livehist.model.queries import FailureKind
from livehist.scheduling import constants
from livehist.scheduling.candidate import Candidate
from livehist.scheduling.congestion import CongestedRoots, unite_roots
from livehist.scheduling.packets import PacketScheduler
from livehist.scheduling.planner import Planner, build_candidate
from livehist.scheduling.slowdowns import Slowdowns
from livehist.scheduling.transfer_cost import combine_read_times
from livehist.submaster.locality import Locality
from livehist.submaster.output_collector import OutputCollector
from livehist.submaster.site_job import SiteJob
from livehist.submaster.step_locations import StepLocations

MAX_IDLE_SLOTS_PER_CHUNK = 31
MIN_SPARE_WORKER_COUNT = 4
MAX_IDLE_FRACTION = 0.01  # Of the slots of a site that counts as full.

logger = logging.getLogger(__name__)


class Packetizer(OutputCollector):
    """`member` describes the sub-master. `uplink` learns of each worker's arrival and departure."""

    def __init__(self, member: Member, uplink: Uplink) -> None:
        super().__init__(member.address, member.incarnation)
        self.locality = Locality(member)
        self.lease_deadline = -math.inf
        self.slowdowns = Slowdowns()
        self.congestion = CongestedRoots()
        self._uplink = uplink
        self._packets: PacketScheduler[SiteJob] = PacketScheduler()
        self._planner: Planner[SiteJob] = Planner(is_cross_site=False)
        self._priority_by_job_id: dict[str, float] = {}
        self._job_ids_to_report: dict[str, None] = {}
        self._requeued_jobs: list[SiteJob] = []  # Those of which the current report gives up chunks.
        self._failure_events: list[JobEvents] = []
        self._idle_slot_count = 0  # As of the last tick.
        self._workers_by_load: list[str] = []  # Those with the most idle slots are first.
        self._step_locations = StepLocations()

    def fail_job(self, job_id: str, error: Exception) -> None:
        self._failure_events.append(JobEvents(job_id, failures=[build_job_failure(job_id, error)]))

    def take_failure_events(self) -> list[JobEvents]:
        events, self._failure_events = self._failure_events, []
        return events

    def set_priorities(self, priority_by_job_id: dict[str, float], now: float) -> None:
        self._priority_by_job_id = priority_by_job_id
        for job in filter(None, map(self.jobs.get, priority_by_job_id)):
            job.priority = priority_by_job_id[job.spec.id]
            if now >= job.factor_deadline:
                job.priority_factor = 1.0

    def apply_job_directive(self, job_id: str, job_directive: JobDirective, now: float) -> None:
        """Apply the master's grants, estimate and recall."""
        if job_directive.job is not None and job_id not in self.jobs:
            self.jobs[job_id] = SiteJob(job_directive.job)
            self.jobs[job_id].estimator.prior_slowdowns = self.slowdowns.by_worker
        if (job := self.jobs.get(job_id)) is None:
            return
        job.priority = self._priority_by_job_id.get(job_id, job.priority)
        if job_directive.estimate is not None:
            job.estimator.set_prior(job_directive.estimate)
            job.fits_column_cache = job_directive.fits_column_cache
        if job_directive.recalled:
            self._return_chunks(job, job_directive.recalled)
        for grant in job_directive.assignments:
            self._plan_exclusive_roots(job, job.add_grant(grant))
            self._step_locations.plan_chunks(job, grant.chunks, self.children)
        if job_directive.assignments:
            is_planned = job.ledger.pending.issubset(BitMap().union(*job.planned.values()))
            is_planned &= bool(job.ledger.holders) or not job.fits_column_cache  # Balancing first saves the recalls.
            if not (is_planned and job.ledger.holders and self._planner.has_job(job)):
                self._planner.request_plan(job, now, is_optional=is_planned)
            if not is_planned and self._planner.may_borrow:
                self._plan_job(job, now)
            else:
                self._offer_job(job, now)

    def end_job(self, job_id: str) -> None:
        if job := self.jobs.get(job_id):
            self._packets.remove_job(job)
            self._planner.remove_job(job)
        super().end_job(job_id)

    def remove_chunks(self, job_id: str, chunks: BitMap) -> None:
        if job := self.jobs.get(job_id):
            job.forget_chunks(chunks & job.ledger.owned)
        super().remove_chunks(job_id, chunks)

    def count_busy_slots(self) -> int:
        return sum(worker.report.busy_slot_count for worker in self.children.values())

    def take_job_ids_to_report(self) -> list[str]:
        """Return the jobs that have returned chunks or found overdue ones since the last call."""
        job_ids, self._job_ids_to_report = list(self._job_ids_to_report), {}
        return job_ids

    def tick(self, now: float) -> None:
        self._remove_silent_children(now)
        self._update_slowdowns(now)
        self.congestion.expire_roots(now)
        self.read_seconds_per_byte = combine_read_times(
            item.report.read_seconds_per_byte for item in self.children.values()
        )
        self._announce_idle_slots()
        address, partners = self.locality.select_next_source()
        for name in partners:  # A first connection can take longer than the chunks that a short job moves.
            self.children[name].source_addresses[address] = None
        for job in self._planner.iter_due_jobs(now, self._idle_slot_count < MAX_IDLE_FRACTION * self.slot_count):
            with self.isolate_errors(job.spec.id):
                self._plan_job(job, now)
        self._review_flushes(now)

    def take_commands(self, now: float) -> list[Send]:
        self._advance_flushes(now)
        return self.take_directives(self.lease_deadline - now, now)

    def _update_slowdowns(self, now: float) -> None:
        self.slowdowns.update_values({name: item.report.cpu_slowdown for name, item in self.children.items()}, now)
        self.locality.slowdown_by_starved_root = slowdown_by_root = {}
        for name, worker in self.children.items():
            was_starved, worker.is_starved = worker.is_starved, self.slowdowns.is_starved(name, now)
            if worker.is_starved != was_starved:
                state = "starved" if worker.is_starved else "no longer starved"
                logger.info("worker %s is %s: its cpu_slowdown is %.1f", name, state, worker.report.cpu_slowdown)
            if worker.is_starved:
                roots = self.locality.list_exclusive_roots(worker)
                slowdown_by_root.update(dict.fromkeys(roots, worker.report.cpu_slowdown))
        self.congestion.add_roots(slowdown_by_root, now)

    def _serve_child(self, child: Child, job_events: list[JobEvents], now: float) -> None:
        child.is_starved = self.slowdowns.is_starved(child.name, now)  # It may just have attached again.
        for events in job_events:
            with self.isolate_errors(events.job_id):
                self._apply_events(self.jobs[events.job_id], child, events, now)
        while self._requeued_jobs:
            self._remove_returning_chunks(job := self._requeued_jobs.pop())
            self._offer_job(job, now)
        for job in self._packets.list_expired_jobs(child.name, now):
            job.recalled[child.name] = job.compute_queued(child.name)
            self._notify_child(child.name, job.spec.id)
        self._issue_packets(child, now)

    def _apply_events(self, job: SiteJob, worker: Child, events: JobEvents, now: float) -> None:
        events.add_waiting(WaitReason.WITHHELD, job.withheld_seconds)
        job.withheld_seconds = 0.0
        weight = events.weight + events.extra_weight
        events.progress_by_worker = {worker.name: (weight, events.active_seconds - events.usage.startup_seconds)}
        if events.weight and not job.estimator.has_samples:
            expected_seconds = events.weight * job.estimator.prior.seconds_per_weight
            job.priority_factor = max(1.0, events.service_seconds / expected_seconds) ** -3
            job.factor_deadline = now + constants.PACKET_SECONDS
        if (slowdown := job.estimator.compute_slowdown(worker.name, events, worker.report.cpu_slowdown)) is not None:
            self.slowdowns.record_sample(worker.name, events.slowest_file[1], slowdown, now)
        job.estimator.add_sample(worker.name, worker.slot_count, events, self.read_seconds_per_byte)
        if job.apply_cost_factors(worker.name, events.cost_factors):
            self._planner.request_plan(job, now)
        if events.startup_error:
            self._record_startup_error(job, worker, events.startup_error, now)
        elif events.usage.chunk_count:
            job.startup_failures.record_attempt(worker.name)
        for root, is_slow in events.is_slow_by_root.items():
            self._classify_root(job, root, is_slow, now)
        retried_kinds = (FailureKind.READ, FailureKind.CRASH)
        if kinds := {item.chunk_index: item.kind for item in events.failures if item.kind in retried_kinds}:
            worker_count = len(self._list_active_workers(job))
            for index, kind in kinds.items():
                job.chunk_failures.record_failure(index, kind is FailureKind.READ, worker.name, worker_count, now)
            job.planned[worker.name] -= BitMap(kinds)
        if events.weight:
            job.chunk_failures.record_success(worker.name)
        self._step_locations.record_usage(job, worker.name, events.usage, events.weight)
        if events.failures:  # The master decides what happens to a failed chunk.
            self._return_chunks(job, BitMap(failure.chunk_index for failure in events.failures))

    def _record_startup_error(self, job: SiteJob, worker: Child, message: str, now: float) -> None:
        job.startup_failures.record_failure(worker.name, now)
        job.planned.pop(worker.name, None)
        self._planner.request_plan(job, now)
        if job.startup_failures.has_round_failed(self._list_active_workers(job), job.list_busy_workers(), now):
            job.startup_failures.set_site_error(f"{worker.name}: {message}", now)
            self._return_chunks(job, job.ledger.owned - job.ledger.claimed - job.ledger.received)

    def _duplicate_unstarted_chunk(self, job: SiteJob, now: float) -> None:
        """With one attempt at a time, a job with one chunk would need hours to fail at every worker."""
        failures, ledger = job.startup_failures, job.ledger
        if not (failures.is_failing and job.spec.options.speculation):
            return
        if chunks := ledger.owned - ledger.claimed - ledger.received - job.returning:
            workers = [name for name in self._list_active_workers(job) if self.children[name].is_responsive(now)]
            for name in failures.select_parallel_workers(workers, job.list_busy_workers()):
                self._send_packet(self.children[name], job, [chunks.min()], is_speculative=True)

    def _list_active_workers(self, job: SiteJob) -> list[str]:
        return [name for name in self.children if self._can_run(name, job)]

    def _can_run(self, name: str, job: SiteJob) -> bool:
        worker = self.children[name]
        return bool(worker.slot_count) and not describe_mismatch(worker.member.profile, job.spec.profile)

    def _reconcile(self, child: Child, job: SiteJob, job_report: JobReport, now: float) -> None:
        pending_count, previous = len(job.ledger.pending), job.get_backlog(child.name)
        super()._reconcile(child, job, job_report, now)
        self._packets.update_queue(job, child.name)
        if len(job.ledger.pending) > pending_count:
            self._requeued_jobs.append(job)
        backlog = job.get_backlog(child.name)
        if backlog.waiting and job.is_short:
            self._planner.request_plan(job, now)
        if not backlog.overdue.issubset(job.overdue):
            self._planner.request_plan(job, now + constants.MAX_PLAN_INTERVAL_SECONDS)
        # A long job's run may only have been suspended.
        late = (
            backlog.overdue and (backlog.overdue & job.ledger.owned) - previous.overdue - job.non_local - job.unplaced
        )
        if late and job.is_short:
            self.slowdowns.record_overdue_run(child.name, job.chunks[late.min()].file.name, now)

    def _change_member(self, child: Child, previous: Member | None, current: Member | None) -> None:
        self.locality.remove_worker(child)
        super()._change_member(child, previous, current)
        self.locality.add_worker(child)
        if current is not None:
            self._uplink.set_member(current)
        elif previous is not None:
            self._uplink.remove_member(previous.name)
        for job in self.jobs.values():
            self._planner.request_plan(job, child.last_received_at)

    def _remove_child(self, child: Child) -> None:
        logger.info("removing worker %s, whose cpu_slowdown was %.1f", child.name, child.report.cpu_slowdown)
        for job in map(self.jobs.__getitem__, child.job_ids):
            if child.is_lost(self._ticked_at) and (claimed := job.ledger.holders[child.name].claimed):
                job.reserved, job.reserved_until = (
                    job.reserved | claimed,
                    self._ticked_at + constants.RESERVATION_SECONDS,
                )
            failures = job.startup_failures
            if failures.is_failing and not failures.has_failed(child.name) and job.compute_unfinished(child.name):
                self._failure_events.append(JobEvents(job.spec.id, has_lost_attempt=True))
        super()._remove_child(child)
        self._packets.remove_worker(child.name)
        self.slowdowns.remove_worker(child.name)
        for job in self.jobs.values():
            job.startup_failures.remove_worker(child.name)

    def _complete_job_directive(self, child: Child, job: SiteJob, job_directive: JobDirective) -> None:
        super()._complete_job_directive(child, job, job_directive)
        job.complete_job_directive(child.name, job_directive)
        job_directive.idle_slots_per_chunk = self._count_idle_slots_per_chunk(job)

    def _count_idle_slots_per_chunk(self, job: SiteJob) -> int:
        """The result is one less than a power of 2, so that it changes rarely."""
        if not self._idle_slot_count or (chunk_count := job.unfinished_count) <= 0:
            return 0
        count = max(0, min(self._idle_slot_count, self.slot_count - chunk_count)) // chunk_count
        return min((1 << (count + 1).bit_length() - 1) - 1, MAX_IDLE_SLOTS_PER_CHUNK)

    def _announce_idle_slots(self) -> None:
        """Workers then divide costly chunks, whose subchunks can move to those slots."""
        had_idle_slots = self._idle_slot_count > 0
        idle_counts = {
            name: max(0, item.slot_count - item.report.busy_slot_count) for name, item in self.children.items()
        }
        self._idle_slot_count = sum(idle_counts.values())
        self._workers_by_load = sorted(idle_counts, key=idle_counts.__getitem__, reverse=True)
        for job in self.jobs.values() if had_idle_slots or self._idle_slot_count else ():
            if job.ledger.holders and (count := self._count_idle_slots_per_chunk(job)) != job.idle_slots_per_chunk:
                job.idle_slots_per_chunk = count
                for name in filter(job.is_working, job.ledger.holders):
                    self._notify_child(name, job.spec.id)

    def _plan_exclusive_roots(self, job: SiteJob, indexes_by_root: dict[str, list[int]]) -> None:
        """Let the chunks on a single worker's disk start before the job is next planned."""
        for root, indexes in indexes_by_root.items():
            workers = self.locality.workers_by_root.get(root, {})
            if len(workers) == 1 and not self.slowdowns.is_slow(name := next(iter(workers))):
                job.planned[name] |= BitMap(indexes) - job.chunk_failures.chunks

    def _plan_job(self, job: SiteJob, now: float) -> None:
        if not (job.ledger.owned or job.ledger.holders or job.slow_roots):
            self._planner.remove_job(job)  # Until its next grant.
            return
        job.update_reservation(now)
        # Only the master knows the other replicas of a chunk whose granted ones have left the site.
        self._return_chunks(job, job.ledger.pending - job.reserved - self.locality.compute_readable_chunks(job))
        overdue_by_worker = {
            name: job.get_backlog(name).overdue
            if self.children[name].is_responsive(now)
            else job.compute_unfinished(name)
            for name in job.ledger.holders
        }
        job.slow_roots = {root: deadline for root, deadline in job.slow_roots.items() if now < deadline}
        for root in self.locality.find_stalled_roots(job, overdue_by_worker):
            self._classify_root(job, root, True, now)
        if waiting := job.compute_waiting():
            self.congestion.add_roots(
                (root for root, item in job.chunks_by_root.items() if item.intersect(waiting)), now
            )
        for name in filter(self.slowdowns.is_slow, self.slowdowns.by_worker if job.fits_column_cache else ()):
            self.congestion.add_roots(self.locality.list_exclusive_roots(self.children[name]), now)
        job.congested = unite_roots(job.chunks_by_root, self.congestion.list_roots())
        candidates = self._build_candidates(job, now)
        # A chunk that started before its recall stays at the site, so it may need a duplicate here.
        readable = job.ledger.owned - (job.returning - waiting) - job.reserved
        overdue, duplicates = self._planner.plan_job(job, candidates, readable, overdue_by_worker, now)
        # With overlapping attempts, a round of failed starts would not end before it had reached every worker again.
        if duplicates and job.startup_failures.have_all_failed(self._list_active_workers(job)):
            duplicates = []
        for name, chunks in duplicates:
            # Another site may have a healthy replica. Another partner would wait for the same source at the other site.
            if chunks := self.locality.select_duplicable_chunks(job, chunks, now) - (job.cross_site & waiting):
                job.issued_at = now
                self._send_packet(self.children[name], job, list(chunks), is_speculative=True)
                overdue -= chunks
        if not overdue.issubset(job.overdue):
            self._job_ids_to_report[job.spec.id] = None
        job.overdue = overdue
        for name in job.recalled:
            self._notify_child(name, job.spec.id)
        self._offer_job(job, now)
        self._duplicate_unstarted_chunk(job, now)

    def _build_candidates(self, job: SiteJob, now: float) -> list[Candidate]:
        unfinished = job.ledger.owned - job.ledger.claimed - job.ledger.received
        common, nearby = self.locality.compute_common_chunks(job), self.locality.compute_partner_chunks(job, unfinished)
        if common.intersect(unfinished) or job.startup_failures.has_failures or job.chunk_failures.chunks:
            names = job.startup_failures.list_usable_workers(self._list_active_workers(job), now)
        else:
            names = self._list_involved_workers(job, unfinished, nearby)
        candidates = []
        for name in names:
            worker = self.children[name]
            local = common.union(self.locality.compute_stored_chunks(job, worker), nearby[name] & job.cross_site)
            candidates.append(build_candidate(worker, local, nearby[name], now))
        candidates = [item for item in candidates if not self._should_only_serve(job, item)] or candidates
        exclusions = job.chunk_failures.compute_exclusions([item.name for item in candidates], job.ledger.owned, now)
        for candidate in candidates if exclusions else ():
            candidate.excluded = exclusions[candidate.name]
            candidate.local -= candidate.excluded
        self.locality.exclude_other_readers(job, candidates)
        return candidates

    def _list_involved_workers(self, job: SiteJob, unfinished: BitMap, partners: Iterable[str]) -> list[str]:
        """Return the workers that have or store the `unfinished` chunks, their partners, and enough idle others.

        A plan of a trial, of a job's tail or of a concentrated job then costs no more at a larger site.
        """
        holders = filter(job.is_working, job.ledger.holders)
        names = {*job.planned, *holders, *self.locality.list_holding_workers(job, unfinished), *partners}
        others = (name for name in self._workers_by_load if name not in names)
        names.update(
            list(itertools.islice(others, MIN_SPARE_WORKER_COUNT + min(len(unfinished), self._idle_slot_count)))
        )
        involved = [name for name in self.children if name in names and self._can_run(name, job)]
        return involved if len(involved) >= MIN_SPARE_WORKER_COUNT else self._list_active_workers(job)

    def _should_only_serve(self, job: SiteJob, candidate: Candidate) -> bool:
        """Return whether a slow worker would spend less time on serving its chunks than on processing them."""
        if not self.slowdowns.is_slow(candidate.name):
            return False
        is_starved = self.children[candidate.name].is_starved
        failed = job.chunk_failures.relayed if is_starved else job.chunk_failures.chunks
        if failed:  # It may be the only reader.
            return False
        weight, estimate = job.table.sum_weights(candidate.local & job.ledger.owned), job.estimator.estimate
        excess_seconds = weight * (estimate.transfer_seconds_per_weight - estimate.seconds_per_weight)
        is_starved |= self.slowdowns.by_worker[candidate.name] > constants.STARVED_SLOWDOWN
        return job.fits_column_cache or (is_starved and excess_seconds < constants.WORKER_MOVE_SECONDS)

    def _classify_root(self, job: SiteJob, root: str, is_slow: bool, now: float) -> None:
        """Return the chunks of a slow root that have other replicas. The master grants them without it."""
        if not is_slow:
            job.slow_roots.pop(root, None)
        elif root not in job.slow_roots:
            job.slow_roots[root] = now + constants.SLOW_ROOT_RETRY_SECONDS
            stored = job.chunks_by_root[root]
            self._return_chunks(job, BitMap(index for index in stored if len(job.chunks[index].file.replicas) > 1))

    def _return_chunks(self, job: SiteJob, chunks: BitMap) -> None:
        """Give the unstarted `chunks` back to the master, after recalling them from the workers' queues."""
        if added := (chunks & job.ledger.owned) - job.returning:
            job.returning |= added
            for name in job.ledger.holders:
                if recalled := job.compute_queued(name) & added:
                    job.recalled[name] = recalled.union(job.recalled.get(name, recalled))
                    self._notify_child(name, job.spec.id)
        self._remove_returning_chunks(job)

    def _remove_returning_chunks(self, job: SiteJob) -> None:
        if returned := job.returning & job.ledger.pending:
            self.remove_chunks(job.spec.id, returned)
            self._job_ids_to_report[job.spec.id] = None

    def _offer_job(self, job: SiteJob, now: float) -> None:
        for name, planned in list(job.planned.items()):
            if name in self.children and self.children[name].slot_count and not self._can_run(name, job):
                del job.planned[name]
                self._planner.request_plan(job, now)
            elif name in self.children and planned.intersect(job.ledger.pending):
                is_new = self._packets.offer_job(job, name, now)
                if is_new or job.is_short:
                    self._issue_packets(self.children[name], now, job)

    def _issue_packets(self, worker: Child, now: float, only_job: SiteJob | None = None) -> None:
        if now >= self.lease_deadline or not worker.is_responsive(now) or not worker.slot_count:
            return
        for job, indexes in self._packets.iter_packets(worker, now, only_job):
            indexes_by_origin = defaultdict(list)  # Local chunks must not wait for the bytes of the others.
            for index in indexes:
                indexes_by_origin[index in job.cross_site, index in job.non_local].append(index)
            with self.isolate_errors(job.spec.id):
                for part in indexes_by_origin.values():
                    self._send_packet(worker, job, part)

    def _send_packet(self, worker: Child, job: SiteJob, indexes: Sequence[int], is_speculative: bool = False) -> None:
        """An assignment has one server per storage root, so relayed chunks get their own."""
        if relayed := self.locality.compute_relayed_chunks(job, indexes):
            self._send_assignment(worker, job, list(relayed), is_speculative, is_relayed=True)
            indexes = [index for index in indexes if index not in relayed]
        self._send_assignment(worker, job, indexes, is_speculative, is_relayed=False)

    def _send_assignment(
        self, worker: Child, job: SiteJob, indexes: Sequence[int], is_speculative: bool, is_relayed: bool
    ) -> None:
        """Chunks beyond the worker's budget stay pending, and are offered again after the job's next plan."""
        indexes = [index for index in indexes if index in job.chunks]  # An earlier packet may have returned some.
        if worker.budget.is_exhausted or not indexes:
            return
        selected = worker.budget.select_built_chunks(self._sequence, job.list_chunks(indexes))
        indexes = indexes[: len(selected)]
        assignment = self.locality.build_assignment(job, worker, indexes, is_relayed)
        assignment.is_speculative = is_speculative
        if chunks := BitMap([chunk.index for chunk in assignment.chunks]):
            self._assign(worker, job, assignment)
            job.chunk_failures.record_packet(worker.name, chunks, is_relayed)
            if worker.name in job.recalled:
                job.recalled[worker.name] -= chunks
            self._packets.update_queue(job, worker.name, is_issued=True)
        self._return_chunks(job, BitMap(indexes) - chunks)
