"""The sub-master's state machine. It performs no I/O: inputs are method calls, outputs come from `take_commands`."""

import itertools
import math
from dataclasses import dataclass

from pyroaring import BitMap

from livehist import metrics
from livehist.control.chunk_cache import ChunkCache
from livehist.control.commands import Merge, Send
from livehist.control.uplink import Uplink
from livehist.merging.handles import PartialHandle
from livehist.model.control_messages import Directive, Report
from livehist.model.job_directives import JobDirective
from livehist.model.job_events import JobEvents
from livehist.model.job_reports import JobReport
from livehist.model.members import Member
from livehist.model.node_messages import FlushReason, PartialSummary, Receipt
from livehist.model.queries import ChunkFailure
from livehist.outputs.partial import Partial
from livehist.submaster.outbox import Batch, Outbox, format_batch_name, parse_job_id
from livehist.submaster.packetizer import Packetizer
from livehist.submaster.rounds import Round
from livehist.submaster.site_flush import MAX_STREAMED_COUNT

HEARTBEAT_SECONDS = 0.2
JOBS_PER_HEARTBEAT = 24  # Mere progress is reported round-robin, which bounds the master's time per site.
JOBS_PER_TICK = 6  # More jobs are spread over the ticks, since pulls wait while the grants of one answer are applied.
TURN_REPORT_SECONDS = 5.0  # Between the reports of mere progress of a job that has a turn.
LEADER_SEARCH_SECONDS = 0.7  # After this much silence, reports go to every master. Only the leader answers.
RETRY_SECONDS = 0.5
LOG_ERROR_SECONDS = 2.0


@dataclass(slots=True)
class LogBatch:
    """Perform `merge`, fsync the result as `batch`, and call `finish_logging` or `fail_logging`.

    If the batch was also sent, `finish_delivery` replaces `finish_logging`.
    """

    batch: Batch
    merge: Merge[PartialHandle]


@dataclass(slots=True)
class DeliverBatch:
    """Send `batch` to the master at `address`, and call `finish_delivery`."""

    batch: Batch
    address: str


@dataclass(slots=True)
class DeleteBatches:
    names: list[str]


Command = Send | Merge[PartialHandle] | LogBatch | DeliverBatch | DeleteBatches | Round


class SubmasterMachine:
    """`member` describes the sub-master itself."""

    def __init__(self, member: Member, master_addresses: list[str]) -> None:
        self.uplink = Uplink(member.site, member)
        self.packetizer = Packetizer(member, self.uplink)
        self._member = member
        self._chunk_cache = ChunkCache()
        self._master_addresses = master_addresses
        self._outboxes: dict[str, Outbox] = {}
        self._changed_job_ids: dict[str, None] = {}
        self._waiting_job_ids: dict[str, None] = {}  # Those whose outbox may be waiting for a lease or a retry.
        self._commands: list[Command] = []
        self._batch_count = 0
        self._is_report_due = False
        self._heartbeat_at = -math.inf
        self._unreported_job_ids: dict[str, None] = {}  # Those that the next report covers.
        self._reported_queue_lengths: dict[str, int] = {}  # By job ID, the least recently reported first.
        self._ended_turns: list[str] = []  # The IDs of the jobs whose batches are sealed with the next heartbeat.
        self._turn_report_times: dict[str, float] = {}  # By job ID, ascending. These jobs are not among the former.

    def recover_batch(self, name: str, summary: PartialSummary) -> None:
        """Take over a batch that an earlier incarnation logged. Call this before any other input."""
        job_id = parse_job_id(name)
        self._get_outbox(job_id).batches.append(Batch(name, job_id, summary.coverage, summary=summary))

    def receive_report(self, report: Report, now: float) -> None:
        for events in self.packetizer.receive_report(report, now):
            self.uplink.add_events(events)
            job = self.packetizer.jobs[events.job_id]
            has_halved = 2 * job.unfinished_count < self._reported_queue_lengths.get(job.spec.id, 0)
            # If two sites finish a chunk, the later one loses all that it has merged with it. So claim it at once.
            is_contested = events.usage.chunk_count and job.has_contested_claim(report.name)
            self._track_job(job.spec.id, job.unfinished_count, now)
            if job.has_turn:  # A job that proves to be short must reach the other sites at once.
                has_halved = job.is_short and job.estimator.has_samples
                if not job.unfinished_count:
                    self._report_job(job.spec.id, is_urgent=False)
            if is_contested or events.failures or has_halved:
                self._report_job(job.spec.id)
        for job_id, content in report.partials.items():
            if self.packetizer.take_attachment(report, job_id):
                with self.packetizer.isolate_errors(job_id):
                    is_accepted = self.receive_partial(job_id, report.name, Partial.decode(content))
                    metrics.record_delivery(len(content), is_accepted)

    def receive_directive(self, directive: Directive, now: float) -> None:
        if not self.uplink.accept_directive(directive, now):
            return
        if self.uplink.needs_snapshot:
            self._waiting_job_ids = dict.fromkeys(self._outboxes)  # A new leader needs every batch again.
        for job_id in directive.ended_job_ids:
            self.packetizer.end_job(job_id)
            self._discard_chunks(job_id, self._get_outbox(job_id).compute_coverage())
            del self._outboxes[job_id]
            self._reported_queue_lengths.pop(job_id, None)
            self._turn_report_times.pop(job_id, None)
        for job_id, job_directive in directive.job_directives.items():
            self._apply_job_directive(job_id, job_directive)
        # The lease is renewed only now that the saved chunks are gone.
        self.packetizer.lease_deadline = self.uplink.lease_deadline
        self.packetizer.set_priorities(directive.priorities, now)
        grants = [grant for job_directive in directive.job_directives.values() for grant in job_directive.assignments]
        self._chunk_cache.add_chunks(grants)
        for grant in grants:
            self.uplink.needs_snapshot |= not self._chunk_cache.resolve_references(grant)
        if self.uplink.needs_snapshot:
            self._unreported_job_ids = dict.fromkeys(self._outboxes)
        for job_id, job_directive in directive.job_directives.items():
            if job_directive.assignments:
                self._get_outbox(job_id)
                self._report_job(job_id, is_urgent=not job_directive.assignments[-1].is_turn)
            with self.packetizer.isolate_errors(job_id):
                self.packetizer.apply_job_directive(job_id, job_directive, now)
                if job_directive.flush_order is not None:
                    self.packetizer.apply_flush_order(job_id, job_directive.flush_order, now)
        self._is_report_due |= self.uplink.needs_snapshot

    def receive_partial(self, job_id: str, sender: str, partial: PartialHandle) -> bool:
        if not self.packetizer.accept_delivery(job_id, sender, partial.coverage):
            return False
        self._add_partial(job_id, partial)
        return True

    def predict_batch(self, job_id: str, arriving: list[PartialHandle]) -> tuple[Batch, list[PartialHandle]] | None:
        """Return the job's next batch and its partials, if it is due once those that are `arriving` are accepted."""
        if job_id not in self.packetizer.jobs or (buffered := self._get_outbox(job_id).buffer.list_partials()) is None:
            return None
        partials, flush = arriving + buffered, self.packetizer.get_flush(job_id)
        coverage = BitMap().union(*(partial.coverage for partial in partials))
        is_disjoint = len(coverage) == sum(len(partial.coverage) for partial in partials)
        if (
            not (flush.reason and is_disjoint and flush.awaited.issubset(coverage))
            or len(partials) > MAX_STREAMED_COUNT
        ):
            return None
        self._outboxes[job_id].predicted = coverage
        byte_count = sum(partial.byte_count for partial in partials)
        return Batch(self._create_batch_name(job_id), job_id, coverage, flush.reason, byte_count), partials

    def finish_round(self, round_: Round, partial: PartialHandle, now: float) -> bool:
        if not self.packetizer.accept_round(round_, partial.coverage, now):
            return False
        self._add_partial(round_.job_id, partial)
        return True

    def finish_merge(self, merge: Merge[PartialHandle], partial: PartialHandle) -> None:
        if merge.job_id in self._outboxes:
            self._get_outbox(merge.job_id).buffer.finish_merge(merge, partial)

    def fail_merge(self, merge: Merge[PartialHandle], failure: ChunkFailure | None) -> None:
        if merge.job_id in self._outboxes:
            self._discard_chunks(merge.job_id, merge.coverage)
            self.uplink.add_events(JobEvents(merge.job_id, failures=[failure] if failure else []))
            self._report_job(merge.job_id)

    def finish_logging(self, batch: Batch) -> None:
        if outbox := self._release_batch(batch):
            outbox.has_log_error = False

    def fail_logging(self, batch: Batch, partial: PartialHandle, now: float) -> None:
        """Keep `partial` in memory until the disk accepts it."""
        if outbox := self._release_batch(batch):
            outbox.batches.remove(batch)
            outbox.buffer.add_partial(partial)
            outbox.buffer.request_flush()
            outbox.retry_at, outbox.has_log_error = now + RETRY_SECONDS, True

    def finish_delivery(self, batch: Batch, receipt: Receipt | None, now: float) -> None:
        """`receipt` is None if the outcome is unknown."""
        if outbox := self._release_batch(batch):
            outbox.has_log_error = False
            if receipt is None:
                outbox.retry_at = now + RETRY_SECONDS
            elif receipt.is_accepted:
                batch.receiver_incarnation = receipt.incarnation
                self._report_job(batch.job_id, is_urgent=False)
            else:
                self._discard_chunks(batch.job_id, batch.coverage)

    def tick(self, now: float) -> None:
        self.packetizer.tick(now)
        self._changed_job_ids |= self._waiting_job_ids
        self._waiting_job_ids = {}
        job_count = JOBS_PER_TICK if len(self._reported_queue_lengths) > JOBS_PER_HEARTBEAT else 0
        if now >= self._heartbeat_at:
            self._heartbeat_at, self._is_report_due = now + HEARTBEAT_SECONDS, True
            job_count = job_count or JOBS_PER_HEARTBEAT
            for job_id in filter(self._outboxes.__contains__, self._ended_turns):
                self._get_outbox(job_id).buffer.request_flush()
            self._ended_turns.clear()
            for job_id, _ in itertools.takewhile(lambda item: item[1] <= now, self._turn_report_times.items()):
                self._report_job(job_id)
        for job_id in itertools.islice(self._reported_queue_lengths, job_count):
            self._report_job(job_id)

    def take_commands(self, now: float) -> list[Command]:
        self._commands += self.packetizer.take_commands(now)
        for job_id, reason in self.packetizer.take_batch_reasons().items():
            self._get_outbox(job_id).reason = reason
            if reason is FlushReason.FINAL and (job := self.packetizer.jobs.get(job_id)) and job.has_turn:
                self._ended_turns.append(job_id)
            else:
                self._get_outbox(job_id).buffer.request_flush()
        for job_id in filter(self._outboxes.__contains__, self._changed_job_ids):
            self._advance_outbox(job_id, self._outboxes[job_id], now)
        commands, self._commands, self._changed_job_ids = self._commands, [], {}
        for job_id in self.packetizer.take_job_ids_to_report():
            self._report_job(job_id)
        for events in self.packetizer.take_failure_events():
            self.uplink.add_events(events)
            self._report_job(events.job_id)
        commands += self.packetizer.take_rounds()
        if self._is_report_due:
            report = self._build_report(now)
            is_attached = now - self.uplink.last_received_at < LEADER_SEARCH_SECONDS
            addresses = [self.uplink.parent_address] if is_attached else self._master_addresses
            commands += [Send(address, report) for address in addresses]
        return commands

    def _get_outbox(self, job_id: str) -> Outbox:
        """Return the job's outbox, and mark it for the next `take_commands`."""
        if job_id not in self._outboxes:
            self._outboxes[job_id] = Outbox(job_id)
        self._changed_job_ids[job_id] = None
        return self._outboxes[job_id]

    def _report_job(self, job_id: str, is_urgent: bool = True) -> None:
        """Cover the job in the next report. Unless `is_urgent`, that can be the next heartbeat."""
        self._unreported_job_ids[job_id] = None
        self._is_report_due |= is_urgent

    def _track_job(self, job_id: str, queue_length: int, now: float) -> None:
        """Have the job's progress reported in turn with that of the others."""
        if (job := self.packetizer.jobs.get(job_id)) and job.has_turn:
            self._turn_report_times.setdefault(job_id, now + TURN_REPORT_SECONDS)
        else:
            self._reported_queue_lengths.setdefault(job_id, queue_length)

    def _add_partial(self, job_id: str, partial: PartialHandle) -> None:
        outbox = self._get_outbox(job_id)
        outbox.collected_bytes += partial.byte_count
        outbox.buffer.add_partial(partial)

    def _apply_job_directive(self, job_id: str, job_directive: JobDirective) -> None:
        if job_id not in self._outboxes:
            return
        if job_directive.revoked:
            self._discard_chunks(job_id, job_directive.revoked)
        if job_directive.claimed and (job := self.packetizer.jobs.get(job_id)):
            self.packetizer.confirm_claims(job, job_directive.claimed)

    def _discard_chunks(self, job_id: str, chunks: BitMap) -> None:
        """Give up `chunks` and all that is merged with them. The master grants again whatever it still needs."""
        coverage, batches = self._get_outbox(job_id).discard_overlapping(chunks)
        self.packetizer.remove_chunks(job_id, chunks | coverage)
        self._report_job(job_id, is_urgent=False)
        if names := [batch.name for batch in batches if not batch.is_busy]:
            self._commands.append(DeleteBatches(names))

    def _release_batch(self, batch: Batch) -> Outbox | None:
        """End the I/O on `batch`. Return its outbox, or None if the batch was discarded meanwhile."""
        batch.is_busy = False
        if batch.job_id in self._outboxes and batch in self._outboxes[batch.job_id].batches:
            return self._get_outbox(batch.job_id)
        self._commands.append(DeleteBatches([batch.name]))
        return None

    def _advance_outbox(self, job_id: str, outbox: Outbox, now: float) -> None:
        buffer = outbox.buffer
        undelivered = outbox.list_undelivered(self.uplink.parent_incarnation)
        if now >= outbox.retry_at:
            if buffer.is_due and (merge := buffer.take_all()):
                self._seal_batch(outbox, merge)
            for batch in undelivered:
                if not batch.is_busy and now < self.uplink.lease_deadline:
                    batch.is_busy = True
                    self._commands.append(DeliverBatch(batch, self.uplink.parent_address))
        if undelivered or buffer.is_due:
            self._waiting_job_ids[job_id] = None
        if not buffer.coverage.issubset(outbox.predicted) and (merge := buffer.start_merge()):
            self._commands.append(merge)
        self.packetizer.set_buffered_bytes(job_id, buffer.merging_bytes, buffer.ready_bytes)

    def _create_batch_name(self, job_id: str) -> str:
        self._batch_count += 1
        return format_batch_name(job_id, self.packetizer.incarnation, self._batch_count)

    def _seal_batch(self, outbox: Outbox, merge: Merge[PartialHandle]) -> None:
        name = self._create_batch_name(merge.job_id)
        batch = Batch(name, merge.job_id, merge.coverage, outbox.reason, outbox.collected_bytes, is_busy=True)
        outbox.batches.append(batch)
        outbox.collected_bytes = 0
        metrics.FLUSHED_BYTES.labels(batch.reason).inc(batch.collected_bytes)
        self._commands.append(LogBatch(batch, merge))
        # The job's last usage and logs must reach the leader before the batch that completes it.
        self._report_job(merge.job_id, is_urgent=batch.reason is FlushReason.FINAL)

    def _build_report(self, now: float) -> Report:
        self._is_report_due = False
        job_reports = {}
        for job_id in filter(self._outboxes.__contains__, self._unreported_job_ids):
            job_report = job_reports[job_id] = self._build_job_report(job_id, self._outboxes[job_id], now)
            self._reported_queue_lengths.pop(job_id, None)
            self._turn_report_times.pop(job_id, None)
            if not _is_inactive(job_report):
                self._track_job(job_id, len(job_report.working), now)
        self._unreported_job_ids = {}
        other_job_ids = self._outboxes.keys() - job_reports.keys()
        report = self.uplink.build_report(job_reports, self.packetizer.count_busy_slots(), now, other_job_ids)
        report.read_seconds_per_byte = self.packetizer.read_seconds_per_byte
        report.slowdowns = self.packetizer.slowdowns.by_worker.copy()
        report.congested_roots = self.packetizer.congestion.list_roots()
        report.starved_roots = list(self.packetizer.locality.slowdown_by_starved_root)
        return report

    def list_servers_by_root(self) -> dict[str, list[str]]:
        """Return the file services of each storage root."""
        locality = self.packetizer.locality
        roots = dict.fromkeys([*self._member.roots, *locality.workers_by_root])
        return {root: [server.address for server in locality.list_servers(root)] for root in roots}

    def _build_job_report(self, job_id: str, outbox: Outbox, now: float) -> JobReport:
        job_report = JobReport(
            finished=outbox.compute_coverage(),
            ready_bytes=outbox.buffer.ready_bytes,
            is_final=True,
            has_log_error=outbox.has_log_error,
            is_log_failing=outbox.has_log_error and now < outbox.retry_at + LOG_ERROR_SECONDS,
            is_sending=outbox.buffer.is_due or bool(outbox.list_undelivered(self.uplink.parent_incarnation)),
        )
        if job := self.packetizer.jobs.get(job_id):
            flush = self.packetizer.get_flush(job_id)
            job_report.is_final, job_report.is_collecting = flush.is_idle, flush.is_collecting
            if job.ledger.claimed:
                job_report.ready_bytes = max(job_report.ready_bytes, job.partial_bytes)
                job_report.flush_seconds = self.packetizer.estimate_flush_seconds(job_id)
            job_report.finished |= job.ledger.claimed
            job_report.working = job.ledger.owned - job_report.finished
            job_report.backlog = job.build_backlog()
            job_report.backlog.startup_error = job.startup_failures.get_site_error(now)
            job.contested |= job_report.backlog.overdue
            job_report.backlog.unconfirmed_claims = job.contested & job.ledger.claimed or None
        return job_report


def _is_inactive(job_report: JobReport) -> bool:
    """Return whether the report stays as it is until the job's next grant or event."""
    has_chunks = job_report.working or job_report.finished or job_report.is_sending or job_report.has_log_error
    backlog = job_report.backlog
    return not has_chunks and backlog is not None and not (backlog.startup_error or backlog.slow_roots)
