"""A parent's side of the control protocol, shared by the master and the sub-master."""

import itertools
import math
from abc import ABC, abstractmethod
from collections.abc import Iterable
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from typing import Generic, Protocol, TypeVar

from pyroaring import BitMap

from livehist.control.capacity import Capacity
from livehist.control.commands import Send
from livehist.control.directive_budget import DirectiveBudget
from livehist.control.job_errors import isolate_job_errors
from livehist.control.ledger import Ledger
from livehist.model.codec import encode
from livehist.model.control_messages import Directive, Report
from livehist.model.job_directives import Assignment, JobDirective
from livehist.model.job_events import JobEvents
from livehist.model.job_reports import JobReport
from livehist.model.members import Member
from livehist.model.queries import Job

LEASE_SECONDS = 2.5  # A child starts no chunk later than this after sending its last acknowledged report.
SILENCE_TIMEOUT_SECONDS = 3.0  # Longer than the lease, so that requeued chunks are no longer started by their holder.
STARVED_GRACE_SECONDS = 17.0  # Added to the timeouts between a starved worker and its sub-master.
ACKNOWLEDGEMENT_TIMEOUT_SECONDS = 5.0  # Of a directive, beside the time for its bytes.
DRAIN_TIMEOUT_SECONDS = 10.0  # A worker offers no slots for up to this long before it returns to its own site.
MAX_REPORT_AGE_SECONDS = 1.0  # A child that has missed a heartbeat gets no chunks.
MAX_TICK_GAP_SECONDS = 0.5  # A longer gap means that the parent was stalled, which does not count against children.
MIN_REPORT_INTERVAL_SECONDS = 0.2  # These two limit only reports of mere progress.
MAX_REPORTS_PER_SECOND = 250  # From all children.
ROUND_TRIP_SAMPLE_COUNT = 8
MAX_PRIORITIES_PER_SECOND = 200  # To one child that holds more than the next number of jobs.
MAX_REPEATED_PRIORITIES = 50


class ScheduledJob(Protocol):
    spec: Job
    ledger: Ledger
    priority: float


J = TypeVar("J", bound=ScheduledJob)


@dataclass(slots=True)
class Child:
    """`report` is its latest, with the unchanged job reports filled in. `member` describes the child itself.

    `job_ids` are the jobs in which it is a holder, the least recently reconciled first. Its next directive covers
    `dirty_job_ids` and builds on directive `base_sequence`. A job is reconciled when the child acknowledges the
    directive in `reconcile_sequences`, even if its report is unchanged. `ended_job_ids` have ended since its last
    directive. Its report may not list them yet, but a renewed lease must not start their chunks.
    It has owed an acknowledgement of directive `awaited_sequence`, or of a later one, since `awaited_since`.
    `round_trip_seconds` is the usual length of that wait. See `Slowdowns` for `is_starved`.
    """

    name: str
    report: Report
    last_received_at: float
    attachment_sequence: int
    member: Member
    capacity: Capacity = field(default_factory=Capacity)
    acknowledged_sequence: int = 0
    job_ids: dict[str, None] = field(default_factory=dict)
    dirty_job_ids: dict[str, None] = field(default_factory=dict)
    ended_job_ids: set[str] = field(default_factory=set)
    base_sequence: int = 0
    reconcile_sequences: dict[str, int] = field(default_factory=dict)
    awaited_sequence: int = 0
    awaited_since: float = math.inf
    round_trip_seconds: float = MIN_REPORT_INTERVAL_SECONDS
    priorities_due_at: float = -math.inf
    source_addresses: dict[str, None] = field(default_factory=dict)  # For its next directive.
    budget: DirectiveBudget = field(default_factory=DirectiveBudget)
    is_starved: bool = False

    @property
    def slot_count(self) -> int:
        return self.capacity.slot_count

    def is_lost(self, now: float) -> bool:
        """Return whether its reports or its directives have stopped arriving.

        The removal of a starved worker that holds no chunks would free none, and only interrupt the reads of its files.
        """
        now -= STARVED_GRACE_SECONDS if self.is_starved and not self.job_ids else 0.0
        timeout = ACKNOWLEDGEMENT_TIMEOUT_SECONDS + self.budget.max_transfer_seconds
        return now - self.last_received_at > SILENCE_TIMEOUT_SECONDS or now - self.awaited_since > timeout

    def is_responsive(self, now: float) -> bool:
        return now - self.last_received_at < MAX_REPORT_AGE_SECONDS


class Parent(ABC, Generic[J]):
    """Tracks children and the chunks that they hold. A subclass decides which chunks each child gets."""

    def __init__(self, address: str, incarnation: str) -> None:
        self.incarnation = incarnation
        self.children: dict[str, Child] = {}
        self.jobs: dict[str, J] = {}
        self.slot_count = 0
        self.read_seconds_per_byte = 0.0  # Of all children, as of the last tick.
        self._address = address
        self._sequence = 1  # The number of the directives being prepared.
        self._removal_sequence = 0  # The value of `_sequence` when a silent child was last removed.
        self._job_directives: dict[str, dict[str, JobDirective]] = {}  # By child name, then job ID.
        self._due_children: dict[str, None] = {}  # Those that get a directive now.
        self._unattached: list[Report] = []
        self._ticked_at = math.inf

    def receive_report(self, report: Report, now: float) -> list[JobEvents]:
        """Apply `report` and return its job events that are new."""
        child = self.children.get(report.name)
        if child is not None and child.report.incarnation != report.incarnation:
            child = None
        previous_sequence = 0 if child is None else child.report.sequence
        if report.sequence <= previous_sequence:
            return []
        if report.parent_incarnation != self.incarnation or not (child := child or self._attach_child(report, now)):
            self._unattached.append(report)
            return []
        self._schedule_directive(child.name)
        if not report.is_snapshot and report.sequence > previous_sequence + 1:
            child.base_sequence = self._sequence  # Requests a snapshot.
            return []
        changed_job_ids = _complete_report(report, child.report)
        child.report, child.last_received_at, child.acknowledged_sequence = report, now, report.acknowledged_sequence
        child.budget.acknowledge_directive(report.acknowledged_sequence)
        if report.acknowledged_sequence >= child.awaited_sequence and child.awaited_since < math.inf:
            child.round_trip_seconds += (now - child.awaited_since - child.round_trip_seconds) / ROUND_TRIP_SAMPLE_COUNT
            child.awaited_since = math.inf
        if report.is_snapshot:
            child.base_sequence = 0
            changed_job_ids += child.job_ids
        if report.members or report.removed_members:
            for previous, current in child.capacity.iter_changes(report):
                self._change_member(child, previous, current)
        self._reconcile_jobs(child, changed_job_ids, now)
        job_events = [
            item for item in report.job_events if item.sequence > previous_sequence and item.job_id in self.jobs
        ]
        self._serve_child(child, job_events, now)
        return job_events

    def accept_delivery(self, job_id: str, sender: str, coverage: BitMap) -> bool:
        job = self.jobs.get(job_id)
        if job is None or not job.ledger.accept_delivery(sender, coverage):
            return False
        if sender in job.ledger.holders:
            self._mark_dirty(sender, job_id)
        self._notify_holders(job)
        return True

    def remove_chunks(self, job_id: str, chunks: BitMap) -> None:
        if job := self.jobs.get(job_id):
            job.ledger.remove_chunks(chunks)
            for name, holder in job.ledger.holders.items():
                if holder.delivered and holder.delivered.intersect(chunks):
                    self._mark_dirty(name, job_id)
            self._notify_holders(job)

    def end_job(self, job_id: str) -> None:
        if job := self.jobs.pop(job_id, None):
            for child in self.children.values():
                if job_id in child.report.job_reports:
                    child.ended_job_ids.add(job_id)
            for name in job.ledger.holders:
                self.children[name].job_ids.pop(job_id, None)
                self.children[name].ended_job_ids.add(job_id)
                self._job_directives.get(name, {}).pop(job_id, None)
                if job.ledger.owned:
                    self._schedule_directive(name)
            for child in self.children.values():  # An idle child ends the job's executors before its next job arrives.
                if not child.job_ids and (job_id in child.ended_job_ids or job_id in child.report.executor_job_ids):
                    self._schedule_directive(child.name)

    def take_directives(self, lease_seconds: float, now: float) -> list[Send]:
        """Return a directive for every child that reported or has new job directives."""
        commands = [Send(report.address, self._build_handshake(report)) for report in self._unattached]
        for name in self._due_children:
            child = self.children[name]
            lease = min(LEASE_SECONDS, now - child.last_received_at + lease_seconds)
            directive = self._build_directive(child.report, lease)
            directive.base_sequence, child.base_sequence = child.base_sequence, self._sequence
            if child.awaited_since == math.inf:
                child.awaited_sequence, child.awaited_since = self._sequence, now
            directive.job_directives = self._take_job_directives(child)
            directive.priorities = self._select_priorities(child, directive, now)
            ended_job_ids = child.ended_job_ids.union(child.report.executor_job_ids)
            directive.ended_job_ids = sorted(ended_job_ids.difference(self.jobs))
            child.ended_job_ids.clear()
            directive.source_addresses, child.source_addresses = list(child.source_addresses), {}
            directive.report_interval = max(MIN_REPORT_INTERVAL_SECONDS, len(self.children) / MAX_REPORTS_PER_SECOND)
            directive.is_starved = child.is_starved
            commands.append(Send(child.report.address, directive))
        if commands:
            self._sequence += 1
            self._due_children, self._unattached = {}, []
        return commands

    @abstractmethod
    def fail_job(self, job_id: str, error: Exception) -> None:
        """Have the job's query fail because of `error`."""

    def isolate_errors(self, job_id: str) -> AbstractContextManager[None]:
        return isolate_job_errors(job_id, self.fail_job)

    @abstractmethod
    def _serve_child(self, child: Child, job_events: list[JobEvents], now: float) -> None:
        """Learn from a child's new job events and give it work."""

    def _attach_child(self, report: Report, now: float) -> Child | None:
        """Attach the sender only if `report` answers a recent handshake.

        A delayed report would otherwise displace a newer incarnation, restore an old capacity or repeat its events.
        """
        replaced = self.children.get(report.name)
        min_sequence = self._removal_sequence if replaced is None else replaced.attachment_sequence
        if not report.is_snapshot or report.acknowledged_sequence < min_sequence:
            return None
        if replaced is not None:
            self._remove_child(replaced)
        member = Member(report.name, "", report.address, report.incarnation)  # Until the snapshot has been applied.
        child = self.children[report.name] = Child(report.name, report, now, self._sequence, member)
        return child

    def _change_member(self, child: Child, previous: Member | None, current: Member | None) -> None:
        self.slot_count -= child.slot_count
        if previous is not None:
            child.capacity.remove_member(previous)
        if current is not None:
            child.capacity.add_member(current)
            if current.address == child.report.address:
                child.member = current
        self.slot_count += child.slot_count

    def _remove_child(self, child: Child) -> None:
        for job_id in child.job_ids:
            self.jobs[job_id].ledger.remove_holder(child.name)
        for member in list(child.capacity.members.values()):
            self._change_member(child, member, None)
        self._job_directives.pop(child.name, None)
        self._due_children.pop(child.name, None)
        del self.children[child.name]

    def _remove_silent_children(self, now: float) -> None:
        gap, self._ticked_at = now - self._ticked_at, now
        for child in list(self.children.values()):
            if gap > MAX_TICK_GAP_SECONDS:
                child.last_received_at = min(now, child.last_received_at + gap)
                child.awaited_since += gap
            elif child.is_lost(now):
                self._remove_child(child)
                self._removal_sequence = self._sequence

    def _assign(self, child: Child, job: J, assignment: Assignment) -> None:
        """The chunks of `assignment` must be charged to `child.budget`."""
        # A restarted sub-master reports the batches of a job without knowing the job, and so without a backlog.
        job_report = child.report.job_reports.get(job.spec.id)
        job_directive = self._get_job_directive(child.name, job.spec.id)
        if job_directive.job is None and not (job_report and job_report.backlog):
            child.budget.charge_bytes(self._sequence, len(encode(job.spec)))
            job_directive.job = job.spec
        job.ledger.assign_chunks(child.name, assignment.compute_indexes(), self._sequence)
        child.job_ids[job.spec.id] = None
        job_directive.assignments.append(assignment)
        self._schedule_directive(child.name)

    def _notify_child(self, name: str, job_id: str) -> None:
        """Send the holder `name` what `_complete_job_directive` now gives for `job_id`."""
        self._mark_dirty(name, job_id)
        self._schedule_directive(name)

    def _mark_dirty(self, name: str, job_id: str) -> None:
        child = self.children[name]
        child.dirty_job_ids[job_id], child.reconcile_sequences[job_id] = None, self._sequence

    def _schedule_directive(self, name: str) -> None:
        self._due_children[name] = None

    def _get_job_directive(self, name: str, job_id: str) -> JobDirective:
        job_directives = self._job_directives.setdefault(name, {})
        if job_id not in job_directives:
            job_directives[job_id] = JobDirective()
            self._mark_dirty(name, job_id)
        return job_directives[job_id]

    def _select_priorities(self, child: Child, directive: Directive, now: float) -> dict[str, float]:
        job_ids: Iterable[str] = child.job_ids
        if len(child.job_ids) > MAX_REPEATED_PRIORITIES and now < child.priorities_due_at:
            job_ids = filter(child.job_ids.__contains__, directive.job_directives)
        else:
            child.priorities_due_at = now + len(child.job_ids) / MAX_PRIORITIES_PER_SECOND
        return {job_id: self._get_child_priority(self.jobs[job_id]) for job_id in job_ids}

    def _get_child_priority(self, job: J) -> float:
        return job.priority

    def _take_job_directives(self, child: Child) -> dict[str, JobDirective]:
        job_directives = self._job_directives.pop(child.name, {})
        job_ids, child.dirty_job_ids = child.dirty_job_ids, {}
        for job_id in filter(child.job_ids.__contains__, job_ids):
            job_directive = job_directives.setdefault(job_id, JobDirective())
            with self.isolate_errors(job_id):
                self._complete_job_directive(child, self.jobs[job_id], job_directive)
        return job_directives

    def _complete_job_directive(self, child: Child, job: J, job_directive: JobDirective) -> None:
        """Add what follows from the ledger. It is sent again whenever the job is dirty."""
        job_directive.revoked = job.ledger.compute_revoked(job.ledger.holders[child.name]) or None

    def _reconcile_jobs(self, child: Child, changed_job_ids: list[str], now: float) -> None:
        sequences = child.reconcile_sequences
        acknowledged_job_ids = [job_id for job_id in sequences if sequences[job_id] <= child.acknowledged_sequence]
        for job_id in acknowledged_job_ids:
            del sequences[job_id]
        # One more job is reconciled in turn, because a refused claim may have become possible.
        for job_id in dict.fromkeys([*changed_job_ids, *acknowledged_job_ids, *itertools.islice(child.job_ids, 1)]):
            if job := self.jobs.get(job_id):
                child.dirty_job_ids[job_id] = None
                with self.isolate_errors(job_id):
                    self._reconcile(child, job, child.report.job_reports.get(job_id) or JobReport(), now)
            elif job_id in child.report.job_reports:
                child.ended_job_ids.add(job_id)

    def _reconcile(self, child: Child, job: J, job_report: JobReport, now: float) -> None:
        job_id = job.spec.id
        job.ledger.reconcile(child.name, job_report, child.acknowledged_sequence)
        self._notify_holders(job)
        holder = job.ledger.holders.get(child.name)
        if holder is None:
            child.job_ids.pop(job_id, None)
            return
        child.job_ids[job_id] = child.job_ids.pop(job_id, None)  # Moves it to the end.

    def _notify_holders(self, job: J) -> None:
        for name in job.ledger.take_holders_to_notify():
            self._notify_child(name, job.spec.id)

    def _build_directive(self, report: Report, lease_seconds: float) -> Directive:
        deadline = report.sent_at + lease_seconds
        return Directive(self._address, self.incarnation, self._sequence, report.incarnation, report.sequence, deadline)

    def _build_handshake(self, report: Report) -> Directive:
        directive = self._build_directive(report, 0.0)
        directive.needs_capacity = True
        return directive


def _complete_report(report: Report, previous: Report) -> list[str]:
    """Move the unchanged job reports from `previous` to `report`, and return the IDs that `report` listed."""
    if report.is_snapshot:
        return list(report.job_reports)
    changed, report.job_reports = report.job_reports, previous.job_reports
    report.job_reports.update(changed)
    for job_id in report.removed_job_ids:
        report.job_reports.pop(job_id, None)
    return [*changed, *report.removed_job_ids]
