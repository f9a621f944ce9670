"""A child's side of the control protocol."""

import math
from collections import deque
from collections.abc import Set

from msgspec.structs import replace

from livehist.model.control_messages import Capacity, Directive, JobEvents, JobReport, Report

MAX_UNACKNOWLEDGED_EVENTS = 1000


class Uplink:
    """Numbers reports, filters stale directives, and repeats each change until it is acknowledged."""

    def __init__(self, name: str, address: str, incarnation: str, capacity: Capacity) -> None:
        self.name = name
        self.parent_address = ""
        self.parent_incarnation = ""
        self.lease_deadline = -math.inf
        self.last_received_at = -math.inf
        self.reported_at = -math.inf
        self._address = address
        self._incarnation = incarnation
        self._capacity = capacity
        self._snapshot_sequence = 1  # Reports are snapshots until this one is acknowledged.
        self._job_reports: dict[str, JobReport] = {}
        self._change_sequences: dict[str, int] = {}  # By job ID: the first report with its unacknowledged change.
        self._sequence = 0
        self._acknowledged_sequence = 0
        self._directive_sequence = 0
        self._new_events: dict[str, JobEvents] = {}
        self._sent_events: deque[JobEvents] = deque(maxlen=MAX_UNACKNOWLEDGED_EVENTS)

    def set_capacity(self, capacity: Capacity) -> None:
        self._capacity = capacity
        self._snapshot_sequence = self._sequence + 1

    def add_events(self, events: JobEvents) -> None:
        if events.job_id not in self._new_events:
            self._new_events[events.job_id] = JobEvents(events.job_id)
        self._new_events[events.job_id].add(events)

    def build_report(
        self, job_reports: dict[str, JobReport], busy_slot_count: int, now: float, other_job_ids: Set[str] = frozenset()
    ) -> Report:
        """The values of `job_reports` must not be mutated later.

        The jobs in `other_job_ids` keep their reported state, and their events wait. All remaining jobs are removed.
        """
        self._sequence += 1
        self.reported_at = now
        for job_id in sorted(self._job_reports.keys() - other_job_ids - job_reports.keys()):
            del self._job_reports[job_id]
            self._change_sequences[job_id] = self._sequence
        for job_id, job_report in job_reports.items():
            if job_report != self._job_reports.get(job_id):
                self._job_reports[job_id], self._change_sequences[job_id] = job_report, self._sequence
        for job_id in sorted(self._new_events.keys() - other_job_ids):
            self._sent_events.append(replace(self._new_events.pop(job_id), sequence=self._sequence))
        is_snapshot = self._acknowledged_sequence < self._snapshot_sequence
        job_ids = self._job_reports.keys() if is_snapshot else self._change_sequences.keys()
        return Report(
            name=self.name,
            address=self._address,
            incarnation=self._incarnation,
            sequence=self._sequence,
            sent_at=now,
            parent_incarnation=self.parent_incarnation,
            acknowledged_sequence=self._directive_sequence,
            job_reports={job_id: self._job_reports[job_id] for job_id in job_ids if job_id in self._job_reports},
            removed_job_ids=[job_id for job_id in job_ids if job_id not in self._job_reports],
            job_events=list(self._sent_events),
            busy_slot_count=busy_slot_count,
            capacity=self._capacity if is_snapshot else None,
        )

    def accept_directive(self, directive: Directive, now: float) -> bool:
        """Return whether `directive` is newer than every directive applied so far."""
        if directive.incarnation == self.parent_incarnation:
            is_newer = directive.sequence > self._directive_sequence
        else:
            is_newer = directive.acknowledged_sequence > self._acknowledged_sequence
        if not is_newer or directive.child_incarnation != self._incarnation:
            return False
        if directive.needs_capacity or directive.incarnation != self.parent_incarnation:
            self.set_capacity(self._capacity)
            self._sent_events.clear()  # They may have been applied, and a failure must not count twice.
        self.parent_address, self.parent_incarnation = directive.address, directive.incarnation
        self.lease_deadline = directive.lease_deadline
        self.last_received_at = now
        self._directive_sequence = directive.sequence
        self._acknowledged_sequence = max(self._acknowledged_sequence, directive.acknowledged_sequence)
        while self._sent_events and self._sent_events[0].sequence <= directive.acknowledged_sequence:
            self._sent_events.popleft()
        self._change_sequences = {
            job_id: sequence
            for job_id, sequence in self._change_sequences.items()
            if sequence > directive.acknowledged_sequence
        }
        return True
