"""The leader's state machine. It performs no I/O: inputs are method calls, outputs come from `take_commands`."""

import itertools
import math
from dataclasses import dataclass, field

from pyroaring import BitMap

from livehist.control.commands import Send
from livehist.control.credits import Key
from livehist.control.parent import Child, Parent
from livehist.master import grant_policy, slow_links
from livehist.master.cluster_job import ClusterJob
from livehist.model.chunks import Chunk
from livehist.model.control_messages import Assignment, Capacity, JobDirective, JobEvents
from livehist.model.queries import FailureKind, Status

BATCH_BUDGET_BYTES = 600_000_000
PERIODIC_BYTES_PER_SECOND = 20e6
ADOPTION_SECONDS = 1.5  # A new leader waits this long for the reports of every site before it grants chunks.
MAX_CHUNKS_PER_DIRECTIVE = 1000  # Pulls wait while a sub-master takes in a directive, about 5 microseconds per chunk.
MIN_GRANT_LIMIT = 150  # Chunks per job and directive.
BALANCE_SPACING_SECONDS_PER_JOB = 0.015  # Bounds the time spent on searching for chunks to recall or duplicate.
REVIEW_INTERVAL_SECONDS = 0.2  # For the decisions about a job that depend on the time or on other sites.
MAX_REVIEWS_PER_TICK = 5
MAX_JOBS_WITH_EARLY_RECALLS = 4  # With more, a site that has finished its part of one job has others to run.
MAX_ABANDONED_WITHOUT_SUCCESS = 20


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


class MasterMachine(Parent[ClusterJob]):
    def __init__(self, address: str, term: int, profile: dict[str, str], site_names: list[str]) -> None:
        super().__init__(address, f"{address}/{term}", profile, BATCH_BUDGET_BYTES)
        self.topology_version = 0
        self.backlog_bytes = 0  # Of batches that wait for their commit.
        self._unheard_sites = set(site_names)
        self._adoption_deadline = math.inf
        self._review_times: dict[str, float] = {}  # When each job is due, the earliest first.
        self._commands: list[Command] = []

    def start_job(self, job: ClusterJob, now: float) -> None:
        self.jobs[job.spec.id], job.started_at = job, now
        self.credits.add_job(job.spec.id, job.spec.options)
        self.review_job(job, now)

    def review_job(self, job: ClusterJob, now: float) -> None:
        """Offer the job's chunks to every site, the one with the most idle slots first, or end it if it cannot run."""
        self._review_times.pop(job.spec.id, None)
        self._review_times[job.spec.id] = now + REVIEW_INTERVAL_SECONDS
        if self._prepare_job(job, now):
            if job.may_time_out(now):
                self._fail_if_unstartable(job)
            self._end_if_blocked(job, now)
        for site in sorted(self.children.values(), key=lambda site: site.report.busy_slot_count - site.slot_count):
            self._grant_chunks(job, site, now)

    def end_job(self, job_id: str) -> None:
        super().end_job(job_id)
        self._review_times.pop(job_id, None)

    def accept_delivery(self, job_id: str, sender: str, coverage: BitMap) -> bool:
        if not super().accept_delivery(job_id, sender, coverage):
            return False
        self.jobs[job_id].record_delivery(sender)
        return True

    def tick(self, now: float) -> None:
        self._remove_silent_children(now)
        self._adoption_deadline = min(self._adoption_deadline, now + ADOPTION_SECONDS)
        if now >= self._adoption_deadline:
            self._unheard_sites.clear()
        for job_id, due_at in list(itertools.islice(self._review_times.items(), MAX_REVIEWS_PER_TICK)):
            if now >= due_at:
                self.review_job(self.jobs[job_id], now)
        self._send_credits(self.credits.grant_periodic(self.backlog_bytes, PERIODIC_BYTES_PER_SECOND, now))

    def take_commands(self, now: float) -> list[Command]:
        self._send_credits(self.credits.grant_final(self.backlog_bytes))
        commands, self._commands = self._commands, []
        return [*commands, *self.take_directives(math.inf, now)]

    def _set_capacity(self, child: Child, capacity: Capacity) -> None:
        super()._set_capacity(child, capacity)
        self.topology_version += 1

    def _serve_child(self, child: Child, job_events: list[JobEvents], now: float) -> None:
        self._unheard_sites.discard(child.name)
        for events in job_events:
            self._apply_events(self.jobs[events.job_id], events, now)
        for job in [self.jobs[job_id] for job_id in child.updates if job_id in self.jobs]:
            self._update_progress(job, child, now)
            recipients = [name for name, item in job.reservations.items() if item.chunks.intersect(job.ledger.pending)]
            for name in filter(self.children.__contains__, [*recipients, child.name]):
                self._grant_chunks(job, self.children[name], now)

    def _request_credit(self, key: Key, byte_count: int, is_final: bool, now: float) -> None:
        job = self.jobs[key[0]]
        if not job.has_plan or (not is_final and slow_links.should_keep_link_idle(job, key[1], now)):
            self.credits.release(key)
        else:
            super()._request_credit(key, byte_count, is_final, now)

    def _complete_job_directive(self, child: Child, job: ClusterJob, job_directive: JobDirective) -> None:
        super()._complete_job_directive(child, job, job_directive)
        job_directive.chunk_seconds = job.fastest_chunk_seconds
        holder = job.ledger.holders[child.name]
        if holder.reported.backlog and holder.reported.backlog.unconfirmed_claims:
            job_directive.claimed = holder.reported.backlog.unconfirmed_claims & (holder.claimed | holder.yielded)
        queued, local = job.compute_queued(child.name), job.availability.local_by_site.get(child.name)
        if job.reservations or local is None or not queued.issubset(local):
            recalled = queued & job.availability.readable
            if local is not None:  # Keep what the site can still read.
                recalled -= local | job.sites[child.name].remote
            job_directive.recalled = recalled | (queued & job.compute_reserved_for_others(child.name)) or None

    def _apply_events(self, job: ClusterJob, events: JobEvents, now: float) -> None:
        job.usage.add(events.usage)
        for failure in events.failures:
            if failure.kind is FailureKind.USER:
                self._end_query(EndQuery(job, Status.FAILED, failure.message))
            elif failure.chunk_index in job.ledger.owned:
                job.availability.record_failure(failure, now)
                if len(job.availability.abandoned) >= MAX_ABANDONED_WITHOUT_SUCCESS and not job.usage.chunk_count:
                    self._end_query(EndQuery(job, Status.FAILED, f"no chunk has succeeded: {failure.message}"))

    def _update_progress(self, job: ClusterJob, site: Child, now: float) -> None:
        if (job_report := site.report.job_reports.get(job.spec.id)) is None:
            return
        progress = job.sites[site.name]
        progress.partial_bytes = job_report.ready_bytes or progress.partial_bytes
        if job_report.backlog is not None:
            if progress.chunk_seconds is None and job_report.backlog.chunk_seconds is not None:
                self._commands.append(RecordEvent(job.spec.query_id, f"first packet finished at {site.name}"))
            if job_report.backlog.chunk_seconds and job_report.backlog.chunk_seconds != progress.chunk_seconds:
                job.set_chunk_seconds(site.name, job_report.backlog.chunk_seconds)
            progress.remote_chunk_seconds = job_report.backlog.remote_chunk_seconds
            job.availability.set_slow_roots(site.name, job_report.backlog.slow_roots)
        progress.startup_error = job_report.backlog.startup_error if job_report.backlog else None
        if not job_report.is_sending:
            progress.waiting_since = None
        elif progress.waiting_since is None:
            progress.waiting_since, progress.waited_seconds = now, 0.0
        else:
            progress.waited_seconds = now - progress.waiting_since
        ledger = job.ledger
        if not job.is_processed and len(ledger.claimed) + len(ledger.received) == len(ledger.owned):
            job.is_processed = True
            self._commands.append(RecordEvent(job.spec.query_id, "all chunks processed"))

    def _prepare_job(self, job: ClusterJob, now: float) -> bool:
        """Bring the job's availability up to date, and return whether it may be scheduled."""
        if job.is_ending or not job.has_plan or self._unheard_sites:
            return False
        job.availability.refresh(self.children, self.topology_version, job.ledger.owned, now)
        job.expire_reservations(now)
        return True

    def _grant_chunks(self, job: ClusterJob, site: Child, now: float) -> None:
        if not self._prepare_job(job, now) or not site.slot_count or not site.is_responsive(now):
            return
        if job.ledger.pending:
            job_count = 1 + len(self._job_directives.get(site.name, ()))
            max_count = max(MIN_GRANT_LIMIT, MAX_CHUNKS_PER_DIRECTIVE // job_count)
            self._send_grant(job, site, grant_policy.select_local_grant(job, site, self.children, max_count, now), now)
            self._send_grant(job, site, grant_policy.select_remote_grant(job, site, now), now)
        progress = job.sites[site.name]
        if now < progress.balance_at:
            return
        progress.balance_at = now + BALANCE_SPACING_SECONDS_PER_JOB * (len(self.jobs) - 1)
        has_queue = bool(job.compute_queued(site.name))
        if job.get_reserved(site.name) or (has_queue and len(self.jobs) > MAX_JOBS_WITH_EARLY_RECALLS):
            return
        if victim := grant_policy.reserve_chunks(job, site, self.children, now):
            self._notify_child(victim, job.spec.id)
        elif not has_queue:
            self._send_grant(job, site, grant_policy.select_duplicates(job, site, now), now, is_speculative=True)

    def _send_grant(
        self, job: ClusterJob, site: Child, chunks: BitMap, now: float, is_speculative: bool = False
    ) -> None:
        if not chunks:
            return
        progress = job.sites[site.name]
        if all(other.first_granted_at is None for other in job.sites.values()):
            self._commands.append(RecordEvent(job.spec.query_id, "first grant"))
        if progress.first_granted_at is None:
            progress.first_granted_at = now
        remote = chunks - job.availability.local_by_site[site.name]
        job.get_reserved(site.name).difference_update(chunks)
        progress.remote = (progress.remote - chunks) | remote
        for part in filter(None, (chunks - remote, remote)):
            usable = job.availability.list_usable_chunks(part)
            grant = Assignment(usable, is_cross_site=part is remote, is_speculative=is_speculative)
            if grant.is_cross_site:
                grant.chunks = [self._select_source(grant, job, chunk) for chunk in usable]
            self._assign(site, job, part, grant)
        # A restarted sub-master reports the batches of a job without knowing the job, so every grant carries it.
        self._get_job_directive(site.name, job.spec.id).job = job.spec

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
        timeout = job.spec.options.unavailable_timeout if job.may_time_out(now) else math.inf
        if ledger.owned.issubset(availability.abandoned) or availability.confirm_missing(ledger.owned, timeout, now):
            self._end_query(EndQuery(job, Status.INCOMPLETE, None, availability.explain_missing(ledger.owned)))

    def _fail_if_unstartable(self, job: ClusterJob) -> None:
        errors = [job.sites[name].startup_error for name in job.availability.local_by_site]
        if errors and all(errors):
            self._end_query(EndQuery(job, Status.FAILED, f"no worker can start the analysis; {errors[0]}"))

    def _end_query(self, command: EndQuery) -> None:
        if not command.job.is_ending:
            command.job.is_ending = True
            self._commands.append(command)
