"""A child's side of the control protocol."""

import math
from collections import deque

from livehist.model.control_messages import Capacity, Directive, JobEvents, JobReport, Report

MAX_UNACKNOWLEDGED_EVENTS = 1000
MAX_LOG_RECORDS_PER_JOB = 100


class Uplink:
    """Numbers reports, filters stale directives, and repeats job events and capacity until they are acknowledged."""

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
        self._capacity_sequence = 1  # The first report that carries the current capacity.
        self._sequence = 0
        self._acknowledged_sequence = 0
        self._directive_sequence = 0
        self._new_events: dict[str, JobEvents] = {}
        self._sent_events: deque[JobEvents] = deque(maxlen=MAX_UNACKNOWLEDGED_EVENTS)

    def set_capacity(self, capacity: Capacity) -> None:
        self._capacity = capacity
        self._capacity_sequence = self._sequence + 1

    def add_events(self, events: JobEvents) -> None:
        if events.job_id not in self._new_events:
            self._new_events[events.job_id] = JobEvents(events.job_id, self._sequence + 1)
        combined = self._new_events[events.job_id]
        combined.usage.add(events.usage)
        combined.startup_error = events.startup_error
        combined.failures += events.failures
        combined.logs += events.logs[: MAX_LOG_RECORDS_PER_JOB - len(combined.logs)]

    def build_report(self, job_reports: dict[str, JobReport], busy_slot_count: int, now: float) -> Report:
        self._sequence += 1
        self.reported_at = now
        self._sent_events.extend(self._new_events.values())
        self._new_events.clear()
        return Report(
            name=self.name,
            address=self._address,
            incarnation=self._incarnation,
            sequence=self._sequence,
            sent_at=now,
            parent_incarnation=self.parent_incarnation,
            acknowledged_sequence=self._directive_sequence,
            job_reports=job_reports,
            job_events=list(self._sent_events),
            busy_slot_count=busy_slot_count,
            capacity=self._capacity if self._acknowledged_sequence < self._capacity_sequence else None,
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
        return True
