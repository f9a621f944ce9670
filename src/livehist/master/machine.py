"""The leader's state machine. It performs no I/O: inputs are method calls, outputs come from `take_commands`."""

import functools
import itertools
import math
import secrets
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from pyroaring import BitMap

from livehist.control.chunk_cache import ChunkCacheMirror
from livehist.control.commands import Send
from livehist.control.job_errors import describe_job_error
from livehist.control.parent import Child, Parent
from livehist.master.cluster_job import ClusterJob
from livehist.master.epochs import FlushSchedule
from livehist.master.job_queues import JobQueues
from livehist.master.skipped_chunks import EARLY_END_REASON, is_mostly_skipped
from livehist.master.startup_errors import StartupErrors
from livehist.master.topology import MemberChange, Topology
from livehist.model.chunks import Chunk
from livehist.model.control_messages import Report
from livehist.model.job_directives import Assignment, JobDirective
from livehist.model.job_events import JobEvents, WaitReason
from livehist.model.job_reports import JobReport
from livehist.model.members import Member
from livehist.model.queries import FailureKind, Status
from livehist.scheduling import constants
from livehist.scheduling.candidate import Candidate
from livehist.scheduling.congestion import unite_roots
from livehist.scheduling.grants import GrantSizer, count_grant_chunks, select_grant
from livehist.scheduling.history import CostHistory
from livehist.scheduling.planner import Planner, build_candidate
from livehist.scheduling.priorities import Priorities
from livehist.scheduling.replicas import BalancingBudget
from livehist.scheduling.root_rotation import RootRotation, has_many_users
from livehist.scheduling.transfer_cost import combine_read_times

ADOPTION_SECONDS = 1.5  # A new leader waits this long for the reports of every site before it grants chunks.
MAX_ATTACH_SECONDS = 4.0
MIN_ABANDONED_WITHOUT_SUCCESS = 5  # Each slot adds one, up to the next number.
MAX_ABANDONED_WITHOUT_SUCCESS = 20
MIN_LOG_TIMEOUT_SECONDS = 60.0  # Ending the query discards the outputs that wait for space.


@dataclass(slots=True)
class EndQuery:
    """Commit `status`. The job gets no more grants."""

    job: ClusterJob
    status: Status
    error: str | None = None
    missing_chunks_by_reason: dict[str, BitMap] = field(default_factory=dict)


@dataclass(slots=True)
class RecordEvent:
    """Add `text` to the timeline of a query."""

    query_id: str
    text: str


Command = Send | EndQuery | RecordEvent


def _iter_parallel_retries(job: ClusterJob, sites: list[Candidate]) -> Iterator[tuple[str, BitMap]]:
    """Yield, for the idle slots of each site, the chunks that have failed slowly and are being retried elsewhere."""
    ledger = job.ledger
    retried = (job.availability.failures.slow & ledger.owned) - ledger.pending - ledger.claimed - ledger.received
    for site in sites if retried else ():
        held = ledger.holders[site.name].held if site.name in ledger.holders else BitMap()
        idle_count = site.slot_count - len(job.compute_unfinished(site.name)) - len(job.compute_assignable(site.name))
        if site.is_responsive and idle_count > 0 and (chunks := (retried & site.local) - held):
            yield site.name, chunks[:idle_count]


class MasterMachine(Parent[ClusterJob]):
    def __init__(self, address: str, term: int, site_names: list[str]) -> None:
        # A master that is restored from a backup repeats its terms.
        super().__init__(address, f"{address}/{term}/{secrets.token_hex(8)}")
        self.may_time_out = True  # False while another master may reach sites that this one does not.
        self.lease_deadline = math.inf  # No site's lease lasts longer.
        self.expects_workers: Callable[[], bool] = bool  # Whether a batch system is asked for them.
        self.flush_schedules: dict[str, FlushSchedule] = {}  # By job ID.
        self._topology = Topology(self.children)
        self._planned_topology_version = self._topology.version
        self._member_changes: list[MemberChange] = []
        self._term = term
        self._sites_without_report = set(site_names)  # Emptied after `ADOPTION_SECONDS`.
        self._unattached_sites = set(site_names)  # Those that have not reported in this term.
        self._started_at = math.inf
        self._planner: Planner[ClusterJob] = Planner(is_cross_site=True)
        self._balancing_budget = BalancingBudget()
        self._grants = GrantSizer()
        self._rotations: defaultdict[str, RootRotation] = defaultdict(RootRotation)  # By site.
        self._chunk_caches: dict[str, ChunkCacheMirror] = {}  # By site.
        self._queues = JobQueues()
        self._sampled_times: defaultdict[str, float] = defaultdict(float)
        self._history = CostHistory()
        self._priorities = Priorities()
        self._job_counts: Counter[str] = Counter()  # By user.
        self._commands: list[Command] = []

    @property
    def has_all_reports(self) -> bool:
        """Whether every site that is up has had time to tell this leader what it holds."""
        return not self._unattached_sites or self._started_at + MAX_ATTACH_SECONDS < self._ticked_at

    def start_job(self, job: ClusterJob, now: float) -> None:
        """Add `job` to `jobs`, at once or after other jobs of its user."""
        self._queues.add_job(job, now)
        self._start_due_jobs(now)
        if job.spec.id not in self.jobs:
            self._record_stage(job, "waiting for earlier queries of its user")

    def receive_report(self, report: Report, now: float) -> list[JobEvents]:
        for job in filter(None, map(self._queues.take_job, report.job_reports)):  # An earlier leader had started it.
            self._add_job(job, now)
        return super().receive_report(report, now)

    def _start_due_jobs(self, now: float) -> None:
        for job in self._queues.take_due_jobs(self.slot_count, now):
            self._add_job(job, now)

    def _add_job(self, job: ClusterJob, now: float) -> None:
        self.jobs[job.spec.id] = job
        self._job_counts[job.spec.user] += 1
        job.delivered_at = job.progressed_at = now
        if self._sites_without_report:
            self._record_stage(job, f"waiting for the sites to attach to the new leader {self._address}")
        job.costs = self._history.get_costs(job.spec.user, job.query_name)
        job.estimator.set_prior(job.costs.select_estimate())
        self.flush_schedules[job.spec.id] = FlushSchedule(job, self._term, self._sampled_times)
        self.review_job(job, now)

    def review_job(self, job: ClusterJob, now: float) -> None:
        """Plan the job and grant its chunks, or end it if it cannot run."""
        if self.jobs.get(job.spec.id) is not job:
            return
        self._planner.request_plan(job, now + constants.MAX_PLAN_INTERVAL_SECONDS)
        with self.isolate_errors(job.spec.id):
            if self._prepare_job(job, now):
                self._update_startup_errors(job, now)
                self._end_if_blocked(job, now)
                self._end_if_unloggable(job, now)
                self._plan_job(job, now)
                self._fail_if_unstartable(job)

    def fail_job(self, job_id: str, error: Exception) -> None:
        if job := self.jobs.get(job_id):
            self._end_query(EndQuery(job, Status.FAILED, describe_job_error(job_id, error)))

    def end_job(self, job_id: str) -> None:
        self._queues.remove_job(job_id)
        if job := self.jobs.get(job_id):
            del self.flush_schedules[job_id]
            self._planner.remove_job(job)
            for rotation in self._rotations.values():
                rotation.end_turn(job)
            self._record_input_size(job)
            self._job_counts[job.spec.user] -= 1
            if not self._job_counts[job.spec.user]:
                del self._job_counts[job.spec.user]
        super().end_job(job_id)

    def accept_delivery(self, job_id: str, sender: str, coverage: BitMap) -> bool:
        if not super().accept_delivery(job_id, sender, coverage):
            return False
        self.jobs[job_id].deliveries.record_delivery(sender)
        self.jobs[job_id].delivered_at = self._ticked_at
        self.flush_schedules[job_id].record_batch(sender, self._ticked_at)
        return True

    def start_epoch(self, job_id: str, now: float) -> None:
        """Order every site to flush the job's outputs with its next directive."""
        if schedule := self.flush_schedules.get(job_id):
            schedule.start_epoch(now)
            schedule.update_orders(now)
            self._send_flush_orders(job_id)

    def select_flush_schedules(self, now: float) -> dict[str, FlushSchedule]:
        """Return those that may have to order a flush now, by job ID."""
        return {key: self.flush_schedules[key] for key, job in self.jobs.items() if not job.awaits_turn_end(now)}

    def tick(self, now: float, schedules: dict[str, FlushSchedule] | None = None) -> None:
        """`schedules` is the result of `select_flush_schedules`, if the caller has it."""
        schedules = self.select_flush_schedules(now) if schedules is None else schedules
        for job in map(self.jobs.__getitem__, schedules):
            if not job.unfinished_count:
                job.times.record_waiting(WaitReason.FLUSH, max(0.0, now - self._ticked_at))
        self._remove_silent_children(now)
        self.read_seconds_per_byte = combine_read_times(
            item.report.read_seconds_per_byte for item in self.children.values()
        )
        self._started_at = min(self._started_at, now)
        if now >= self._started_at + ADOPTION_SECONDS:
            self._sites_without_report.clear()
        self._start_due_jobs(now)
        if self._planned_topology_version != self._topology.version:
            self._planned_topology_version = self._topology.version
            for job in self.jobs.values():
                self._planner.request_plan(job, now + constants.MAX_PLAN_INTERVAL_SECONDS, is_optional=True)
        self._priorities.update_priorities((job for job in self.jobs.values() if job.has_plan), now)
        self._grants.update_shares(self.children, self.jobs.values(), now)
        for job in self._planner.iter_due_jobs(now) if not self._sites_without_report else ():
            self.review_job(job, now)
        silent_sites = {name for name, site in self.children.items() if not site.is_responsive(now)}
        for job_id, schedule in schedules.items():
            with self.isolate_errors(job_id):
                schedule.tick(len(self.jobs), now, silent_sites)
                self._send_flush_orders(job_id)

    def take_commands(self, now: float) -> list[Command]:
        directives = self.take_directives(self.lease_deadline - now, now)
        commands, self._commands = self._commands, []
        return [*commands, *directives]

    def take_member_changes(self) -> list[MemberChange]:
        changes, self._member_changes = self._member_changes, []
        return changes

    def _change_member(self, child: Child, previous: Member | None, current: Member | None) -> None:
        roots = [root for member in (previous, current) if member for root in member.roots]
        profiles = set(child.capacity.slots_by_profile)
        was_served = {root: root in child.capacity.servers_by_root for root in roots}
        super()._change_member(child, previous, current)
        for root in was_served:
            if was_served[root] != (root in child.capacity.servers_by_root):
                self._topology.record_root_change(root)
        if profiles != child.capacity.slots_by_profile.keys():
            self._topology.record_site_change()
        self._priorities.slot_count = max(1, self.slot_count)
        self._member_changes.append(MemberChange(child.name, previous, current))
        if current is None and previous and previous.slot_count and "" in child.capacity.members:  # The site remains.
            self._record_failover(child, f"failover: {child.name} lost workers")

    def _remove_child(self, child: Child) -> None:
        if child.capacity.slots_by_worker:
            self._record_failover(child, f"failover: {child.name} was lost")
        super()._remove_child(child)

    def _record_failover(self, site: Child, text: str) -> None:
        for job_id in site.job_ids:
            self._record_stage(self.jobs[job_id], text)

    def _serve_child(self, child: Child, job_events: list[JobEvents], now: float) -> None:
        self._sites_without_report.discard(child.name)
        self._unattached_sites.discard(child.name)
        if child.report.is_snapshot:
            prefix = f"{self.incarnation}/{child.report.sequence}/{self._sequence}"
            self._chunk_caches[child.name] = ChunkCacheMirror(prefix)
        for events in job_events:
            with self.isolate_errors(events.job_id):
                self._apply_events(self.jobs[events.job_id], child, events, now)
        for job in [self.jobs[job_id] for job_id in child.dirty_job_ids if job_id in self.jobs]:
            with self.isolate_errors(job.spec.id):
                self._update_progress(job, child, now)
                self._grant_chunks(job, now, None if job.recalled else child.name)  # Recalled chunks go elsewhere.
                self.flush_schedules[job.spec.id].update_orders(now)
                self._send_flush_orders(job.spec.id)

    def _get_child_priority(self, job: ClusterJob) -> float:
        return job.site_priority

    def _send_flush_orders(self, job_id: str) -> None:
        for name in self.flush_schedules[job_id].take_sites_to_notify():
            self._notify_child(name, job_id)

    def _complete_job_directive(self, child: Child, job: ClusterJob, job_directive: JobDirective) -> None:
        super()._complete_job_directive(child, job, job_directive)
        job.complete_job_directive(child.name, job_directive)
        job_directive.flush_order = self.flush_schedules[job.spec.id].get_order(child.name)
        holder = job.ledger.holders[child.name]
        if holder.reported.backlog and holder.reported.backlog.unconfirmed_claims:
            job_directive.claimed = holder.reported.backlog.unconfirmed_claims & (holder.claimed | holder.yielded)

    def _apply_events(self, job: ClusterJob, site: Child, events: JobEvents, now: float) -> None:
        job.usage.add(events.usage)
        job.times.record_events(events)
        job.replicas.speeds.record_progress(site.name, events.progress_by_worker)
        self._priorities.charge_user(job, events.active_seconds)
        if events.weight or events.has_lost_attempt:  # That worker may have started the job, and may return.
            job.startup_errors = StartupErrors()
        job.costs.update_factors(events.cost_factors)
        if events.weight:
            self._record_stage(job, f"first packet finished at {site.name}")
            job.progressed_at, job.progress_seconds = now, job.used_seconds
            job.availability.set_startable(site.name, True)
            is_first = not job.estimator.has_samples
            job.estimator.add_sample(site.name, site.slot_count, events, self.read_seconds_per_byte)
            if is_first:  # It may only have seemed short.
                job.priority = min(job.priority, self._priorities.compute_priority(job))
            # The last chunks are those that have proved costly.
            job.costs.update_costs(job.spec.id, job.estimator, is_first or job.usage.chunk_count < job.unfinished_count)
        elif events.failures and not job.estimator.estimate.is_measured:
            job.costs.record_failure(job.spec.id, events.usage, job.table.mean_weight)
        attempt_seconds = events.usage.slot_seconds / max(1, events.usage.chunk_count)
        # Subchunks can fail before a report has listed them. Their chunk would then be granted again forever.
        job.ledger.adopt_subchunks(BitMap(failure.chunk_index for failure in events.failures))
        for failure in events.failures:
            if failure.kind is FailureKind.USER:
                self._end_query(EndQuery(job, Status.FAILED, failure.message))
            elif job.has_plan and failure.chunk_index in job.ledger.owned:
                job.availability.record_failure(failure, site, job.ledger.owned, now, attempt_seconds)
                self._planner.request_plan(job, now)
                crashed_count = len(job.availability.failures.abandoned) - len(job.availability.failures.skipped)
                max_count = min(MAX_ABANDONED_WITHOUT_SUCCESS, MIN_ABANDONED_WITHOUT_SUCCESS + self.slot_count)
                if crashed_count >= max_count and not job.has_succeeded:
                    self._end_query(EndQuery(job, Status.FAILED, f"no chunk has succeeded: {failure.message}"))
        if events.failures and is_mostly_skipped(
            job, sum(item.report.busy_slot_count for item in self.children.values())
        ):
            missing = job.availability.explain_missing(job.availability.failures.skipped)
            missing[EARLY_END_REASON] = job.ledger.owned - job.availability.failures.skipped
            self._end_query(EndQuery(job, Status.INCOMPLETE, EARLY_END_REASON, missing))

    def _update_progress(self, job: ClusterJob, site: Child, now: float) -> None:
        if (job_report := site.report.job_reports.get(job.spec.id)) is None:
            return
        job.estimator.partial_bytes = job_report.ready_bytes or job.estimator.partial_bytes
        job.deliveries.record_report(site.name, job_report.is_sending, now)
        if job_report.has_log_error and (holder := job.ledger.holders.get(site.name)):
            job.availability.clear_exclusions(holder.claimed | holder.yielded, now)  # Another site must redo them.
        if (backlog := job_report.backlog) is not None:
            if backlog.overdue or backlog.slow_roots or backlog.startup_error or job_report.has_log_error:
                self._planner.request_plan(job, now + constants.MAX_PLAN_INTERVAL_SECONDS, is_optional=True)
            job.availability.set_slow_roots(site.name, backlog.slow_roots)
            if backlog.startup_error:
                job.availability.set_startable(site.name, False)
                job.planned.pop(site.name, None)
        if not job.unfinished_count:
            self._record_stage(job, "all chunks processed")

    def _record_stage(self, job: ClusterJob, text: str) -> None:
        if text not in job.recorded_stages:
            job.recorded_stages.add(text)
            self._commands.append(RecordEvent(job.spec.query_id, text))

    def _prepare_job(self, job: ClusterJob, now: float) -> bool:
        """Bring the job's availability up to date, and return whether it may be scheduled."""
        if job.is_ending or not job.has_plan or self._sites_without_report:
            return False
        starved_roots = (root for site in self.children.values() for root in site.report.starved_roots)
        job.availability.set_slow_roots("", [root for root in starved_roots if root in job.plan.chunks_by_replica])
        job.availability.record_progress(job.unfinished_count, job.ledger.owned, now)
        job.availability.update_readable_chunks(self._topology, job.ledger.owned, now)
        return True

    def _plan_job(self, job: ClusterJob, now: float) -> None:
        if not job.ledger.holders:
            job.priority = self._priorities.compute_priority(job)
        job.apply_cost_factors()
        self._update_congestion(job)
        cache_bytes = sum(site.capacity.column_cache_bytes for site in self.children.values())
        self._record_input_size(job)
        read_bytes = max(job.usage.read_bytes, self._history.get_other_read_bytes(job.input_key, job.spec.id))
        job.fits_column_cache = read_bytes < constants.MAX_CACHED_FRACTION * cache_bytes
        local_by_site, readable = job.availability.local_by_site, job.availability.readable
        sites = [
            build_candidate(
                self.children[name], local_by_site[name], readable, now, job.deliveries.estimate_delay(name)
            )
            for name in job.startup_errors.list_usable_sites(local_by_site, job.availability.unstartable_sites)
        ]
        for site in sites:
            site.slot_count = self.children[site.name].capacity.count_slots(job.spec.profile)
            site.excluded = job.availability.excluded_by_site[site.name]
        overdue_by_site = {name: job.get_backlog(name).overdue for name in job.ledger.holders}
        job.replicas.prepare_plan(self.children, job.availability.usable_by_replica, self._balancing_budget)
        _, duplicates = self._planner.plan_job(job, sites, readable, overdue_by_site, now, job.replicas)
        if job.estimator.estimate.is_measured:
            job.finish_seconds = max((site.finish_seconds for site in sites), default=math.inf)
        job.deliveries.update_paused_sites(sites)
        if stall := job.deliveries.find_stalled_outputs(job, sites, now):
            job.ledger.yield_claims(stall.site)
            duplicates.append((stall.idle_site, stall.chunks))
        for name, chunks in itertools.chain(duplicates, _iter_parallel_retries(job, sites)):
            self._send_grant(job, self.children[name], chunks, is_speculative=True)
        for name in job.recalled:
            self._notify_child(name, job.spec.id)
        self._grant_chunks(job, now)

    def _record_input_size(self, job: ClusterJob) -> None:
        """Later jobs need not wait for the end of this one to count as repeated reads."""
        if job.usage.read_bytes and job.usage.chunk_count and job.has_plan:
            byte_count = job.usage.read_bytes * (1 + job.unfinished_count / job.usage.chunk_count)
            self._history.record_read_bytes(job.input_key, job.spec.id, byte_count)

    def _update_congestion(self, job: ClusterJob) -> None:
        roots = (root for site in self.children.values() for root in site.report.congested_roots)
        job.congested = unite_roots(job.availability.usable_by_replica, roots)
        job.non_local -= job.congested & job.ledger.pending

    def _grant_chunks(self, job: ClusterJob, now: float, only_site: str | None = None) -> None:
        for site in self._grants.select_sites(job, self.children, now, only_site):
            job_directives = self._job_directives.get(site.name, {}).values()
            limits = self._grants.compute_limits(job, site, len(job_directives))
            granted_count = sum(grant.count_chunks() for item in job_directives for grant in item.assignments)
            if (count := count_grant_chunks(job, site.name, limits, granted_count)) and self._prepare_job(job, now):
                job.has_turn = limits.is_turn
                self._grant_planned_chunks(job, site, count, now)

    def _grant_planned_chunks(self, job: ClusterJob, site: Child, count: int, now: float) -> None:
        availability = job.availability
        if (local := availability.local_by_site.get(site.name)) is None:
            return
        readable = availability.readable - availability.excluded_by_site[site.name]
        chunks, stored = (
            select_grant(job, site.name, availability.local_by_site, readable, count),
            job.compute_assignable(site.name) & local,
        )
        is_concentrated = has_many_users(site, len(self._job_counts)) and not stored.issubset(chunks)
        if is_concentrated and (local_count := chunks.intersection_cardinality(local)):
            self._end_finished_turns(job)
            rotation = self._rotations[site.name]
            chunks = (chunks - local) | rotation.select_chunks(
                job, site, availability.usable_by_replica, stored, local_count
            )
        if chunks:
            self._grants.record_grant(job, site, len(chunks), now)
            self._send_grant(job, site, chunks, is_concentrated=is_concentrated)

    def _end_finished_turns(self, job: ClusterJob) -> None:
        for name, rotation in self._rotations.items():
            if not job.is_working(name):
                rotation.end_turn(job)

    def _send_grant(
        self, job: ClusterJob, site: Child, chunks: BitMap, is_speculative: bool = False, is_concentrated: bool = False
    ) -> None:
        self._record_stage(job, "first grant")
        remote = chunks - job.availability.local_by_site[site.name]
        for part in filter(None, (chunks - remote, remote)):
            if site.budget.is_exhausted:
                return
            grant = Assignment(
                [], is_cross_site=part is remote, is_speculative=is_speculative, is_concentrated=is_concentrated
            )
            grant.is_turn = job.has_turn
            cacheable = BitMap() if grant.is_cross_site else job.select_cacheable_chunks(part)
            if part := part - cacheable:
                self._add_explicit_chunks(grant, job, site, part)
            if cacheable:
                cache = self._chunk_caches[site.name]
                grant.references = cache.build_references(job.plan, cacheable, site.budget.max_assignment_bytes)
                if grant.references.added is not None:
                    site.budget.charge_bytes(self._sequence, len(grant.references.added.records))
            self._assign(site, job, grant)

    def _add_explicit_chunks(self, grant: Assignment, job: ClusterJob, site: Child, chunks: BitMap) -> None:
        build_chunks = functools.partial(job.availability.list_usable_chunks, site=site.name)
        grant.chunks = usable = site.budget.select_chunks(self._sequence, chunks.to_array(), build_chunks)
        if grant.is_cross_site:
            grant.chunks = [self._select_source(grant, job, chunk) for chunk in usable]
        grant.cost_factors = job.costs.select_cost_factors(usable)

    def _select_source(self, grant: Assignment, job: ClusterJob, chunk: Chunk) -> Chunk:
        """Narrow `chunk` to one replica at another site, and add that replica's file service to `grant`."""
        sources = [
            (replica, address)
            for replica in chunk.file.replicas
            for site in self.children.values()
            for address in site.capacity.servers_by_root.get(replica, ())
        ]
        if grant.is_speculative:  # The straggler's own replica may be what delays it.
            holders = [self.children[name] for name, holder in job.ledger.holders.items() if chunk.index in holder.held]
            sources = [
                item for item in sources if not any(item[0] in site.capacity.servers_by_root for site in holders)
            ] or sources
            if len(holders) > 1:  # The first duplicate is overdue too.
                sources = sources[1:] + sources[:1]
        replica, address = sources[chunk.index % len(sources)]
        grant.servers.setdefault(replica, address)
        return chunk.restrict_replicas((replica,))

    def _end_if_blocked(self, job: ClusterJob, now: float) -> None:
        """End the query as incomplete once every unsaved chunk has been blocked for `unavailable_timeout`."""
        ledger, availability = job.ledger, job.availability
        if not ledger.owned or ledger.claimed or ledger.received or not ledger.owned.issubset(availability.blocked):
            return
        members = (member for site in self.children.values() for member in site.capacity.members.values())
        expects_workers = self.expects_workers() and not availability.profile_error
        if not availability.local_by_site and (expects_workers or any(item.is_changing_sites for item in members)):
            availability.blocked_since = now
            return
        is_missing = availability.confirm_missing(ledger.owned, self._get_timeout(job, now), now)
        if ledger.owned.issubset(availability.failures.abandoned) or (is_missing and not job.has_attempts):
            self._end_query(EndQuery(job, Status.INCOMPLETE, None, availability.explain_missing(ledger.owned)))

    def _end_if_unloggable(self, job: ClusterJob, now: float) -> None:
        """End the query as incomplete once no site that can start it has been able to log a batch for the timeout."""
        sites = job.availability.local_by_site
        reports = {name: self.children[name].report.job_reports.get(job.spec.id) or JobReport() for name in sites}
        names = sorted(name for name, report in reports.items() if report.has_log_error)
        unstartable_names = sorted(sites.keys() - names)
        is_unloggable = names and job.ledger.owned and job.availability.unstartable_sites.issuperset(unstartable_names)
        job.unloggable_since = min(job.unloggable_since, now) if is_unloggable else math.inf
        if now - job.unloggable_since < max(job.spec.options.unavailable_timeout, MIN_LOG_TIMEOUT_SECONDS):
            return
        # A site whose refused batch was discarded may have recovered. Its next batch shows that.
        other_reports = [report for report in reports.values() if not report.is_log_failing]
        if len(other_reports) < len(reports) and not any(report.working or report.finished for report in other_reports):
            reason = f"the disk of the sub-master is full or failing at each site with workers: {', '.join(names)}"
            if unstartable_names:
                reason += f", except at {', '.join(unstartable_names)}, where no worker can start the analysis"
            self._end_query(EndQuery(job, Status.INCOMPLETE, None, {reason: job.ledger.owned.copy()}))

    def _find_startup_error(self, job: ClusterJob, site: str) -> str | None:
        job_report = self.children[site].report.job_reports.get(job.spec.id)
        return job_report.backlog.startup_error if job_report and job_report.backlog else None

    def _update_startup_errors(self, job: ClusterJob, now: float) -> None:
        errors_by_site = {name: self._find_startup_error(job, name) for name in job.availability.local_by_site}
        job.startup_errors.update_errors(errors_by_site, self._get_timeout(job, now), now)

    def _fail_if_unstartable(self, job: ClusterJob) -> None:
        """The final round ends when no attempt is running or planned."""
        if job.startup_errors.may_end_final_round(job.availability.local_by_site) and not (
            job.has_attempts or any(job.planned.values())
        ):
            message = f"no worker can start the analysis; {job.startup_errors.message}"
            self._end_query(EndQuery(job, Status.FAILED, message))

    def _get_timeout(self, job: ClusterJob, now: float) -> float:
        return job.spec.options.unavailable_timeout if self.may_time_out and job.may_time_out(now) else math.inf

    def _end_query(self, command: EndQuery) -> None:
        if not command.job.is_ending:
            command.job.is_ending = True
            self._commands.append(command)
