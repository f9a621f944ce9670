"""A child's side of the control protocol."""

import math
from collections import deque

from livehist.model.control_messages import Capacity, Directive, Holding, Notice, Report

MAX_UNACKNOWLEDGED_NOTICES = 1000
MAX_LOG_RECORDS_PER_NOTICE = 100


class Uplink:
    """Numbers reports, filters stale directives, and repeats notices and capacity until they are acknowledged."""

    def __init__(self, name: str, address: str, incarnation: str, capacity: Capacity) -> None:
        self.name = name
        self.parent_address = ""
        self.parent_incarnation = ""
        self.lease_deadline = -math.inf
        self.heard_at = -math.inf
        self.reported_at = -math.inf
        self._address = address
        self._incarnation = incarnation
        self._capacity = capacity
        self._capacity_sequence = 1  # The first report that carries the current capacity.
        self._sequence = 0
        self._acknowledged_sequence = 0
        self._directive_sequence = 0
        self._new_notices: dict[str, Notice] = {}
        self._sent_notices: deque[Notice] = deque(maxlen=MAX_UNACKNOWLEDGED_NOTICES)

    def set_capacity(self, capacity: Capacity) -> None:
        self._capacity = capacity
        self._capacity_sequence = self._sequence + 1

    def add_notice(self, notice: Notice) -> None:
        if notice.job_id not in self._new_notices:
            self._new_notices[notice.job_id] = Notice(notice.job_id, self._sequence + 1)
        combined = self._new_notices[notice.job_id]
        combined.usage.add(notice.usage)
        combined.startup_error = notice.startup_error
        combined.failures += notice.failures
        combined.logs += notice.logs[: MAX_LOG_RECORDS_PER_NOTICE - len(combined.logs)]

    def build_report(self, holdings: dict[str, Holding], busy_slot_count: int, now: float) -> Report:
        self._sequence += 1
        self.reported_at = now
        self._sent_notices.extend(self._new_notices.values())
        self._new_notices.clear()
        return Report(
            name=self.name,
            address=self._address,
            incarnation=self._incarnation,
            sequence=self._sequence,
            sent_at=now,
            parent_incarnation=self.parent_incarnation,
            acknowledged_sequence=self._directive_sequence,
            holdings=holdings,
            notices=list(self._sent_notices),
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
            self._sent_notices.clear()  # They may have been applied, and a failure must not count twice.
        self.parent_address, self.parent_incarnation = directive.address, directive.incarnation
        self.lease_deadline = directive.lease_deadline
        self.heard_at = now
        self._directive_sequence = directive.sequence
        self._acknowledged_sequence = max(self._acknowledged_sequence, directive.acknowledged_sequence)
        while self._sent_notices and self._sent_notices[0].sequence <= directive.acknowledged_sequence:
            self._sent_notices.popleft()
        return True
