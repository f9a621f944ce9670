"""A child's side of the control protocol."""

import math
from collections import deque
from collections.abc import Set

from msgspec.structs import replace

from livehist.model.control_messages import Directive, Report
from livehist.model.job_events import JobEvents
from livehist.model.job_reports import JobReport
from livehist.model.members import Member
from livehist.model.queries import ChunkFailure

MAX_UNACKNOWLEDGED_EVENTS = 1000
MAX_UNACKNOWLEDGED_CHARACTERS = 1 << 20  # Beyond it, logs are dropped and the messages of failures are shortened.
# That limit falls to this if events delay the lease's renewal, as on a slow link. It then doubles at the next interval.
MIN_UNACKNOWLEDGED_CHARACTERS = 32 << 10
LIMIT_DOUBLING_SECONDS = 10.0
MIN_REMAINING_LEASE_SECONDS = 1.0
SHORT_MESSAGE_LENGTH = 400
MIN_STALL_SECONDS = 2.0  # A gap between directives, of several heartbeats.


class Uplink:
    """Reduces reports to their changes, filters stale directives, and sends a snapshot after any loss.

    `member` describes the child itself.
    """

    def __init__(self, name: str, member: Member) -> None:
        self.name = name
        self.parent_address = ""
        self.parent_incarnation = ""
        self.lease_deadline = -math.inf
        self.last_received_at = -math.inf
        self.reported_at = -math.inf
        self.needs_snapshot = True
        self._address = member.address
        self._incarnation = member.incarnation
        self._members = {member.name: member}
        self._changed_member_names: dict[str, None] = {}
        self._is_synchronized = False  # No directive has been missed since the last one that answered a snapshot.
        self._job_reports: dict[str, JobReport] = {}
        self._directive_received_at = self._stall_ended_at = -math.inf
        self._sequence = 0
        self._acknowledged_sequence = 0
        self._directive_sequence = 0
        self._new_events: dict[str, JobEvents] = {}
        self._sent_events: deque[JobEvents] = deque(maxlen=MAX_UNACKNOWLEDGED_EVENTS)
        self._character_count = 0  # At least that of all events.
        self._max_character_count, self._limit_changed_at = MAX_UNACKNOWLEDGED_CHARACTERS, -math.inf

    @property
    def is_acknowledged(self) -> bool:
        return self._acknowledged_sequence >= self._sequence

    def is_parent_stalled(self, now: float) -> bool:
        """Return whether no directives arrive, or they have only just resumed."""
        return now - self._directive_received_at > MIN_STALL_SECONDS or now - self._stall_ended_at < MIN_STALL_SECONDS

    def set_member(self, member: Member) -> None:
        self._members[member.name], self._changed_member_names[member.name] = member, None

    def remove_member(self, name: str) -> None:
        del self._members[name]
        self._changed_member_names[name] = None

    def add_events(self, events: JobEvents) -> None:
        if self._character_count > self._max_character_count:
            events = replace(events, logs=[], failures=list(map(_shorten_failure, events.failures)))
        self._character_count += _count_characters(events)
        if events.job_id not in self._new_events:
            self._new_events[events.job_id] = JobEvents(events.job_id)
        self._new_events[events.job_id].add(events)

    def get_job_report(self, job_id: str) -> JobReport | None:
        return self._job_reports.get(job_id)

    def build_report(
        self, job_reports: dict[str, JobReport], busy_slot_count: int, now: float, other_job_ids: Set[str] = frozenset()
    ) -> Report:
        """The values of `job_reports` must not be mutated later.

        The jobs in `other_job_ids` keep their reported state, and their events wait. All remaining jobs are removed.
        """
        self._sequence += 1
        self.reported_at = now
        self._update_character_limit(now)
        is_snapshot, self.needs_snapshot = self.needs_snapshot, False
        removed_job_ids = sorted(self._job_reports.keys() - other_job_ids - job_reports.keys())
        for job_id in removed_job_ids:
            del self._job_reports[job_id]
        changed = {job_id: item for job_id, item in job_reports.items() if item != self._job_reports.get(job_id)}
        self._job_reports.update(changed)
        new_events = [
            replace(self._new_events.pop(job_id), sequence=self._sequence)
            for job_id in sorted(self._new_events.keys() - other_job_ids)
        ]
        self._sent_events.extend(new_events)
        member_names, self._changed_member_names = self._members if is_snapshot else self._changed_member_names, {}
        return Report(
            name=self.name,
            address=self._address,
            incarnation=self._incarnation,
            sequence=self._sequence,
            sent_at=now,
            parent_incarnation=self.parent_incarnation,
            acknowledged_sequence=self._directive_sequence,
            job_reports=dict(self._job_reports) if is_snapshot else changed,
            removed_job_ids=removed_job_ids,
            job_events=list(self._sent_events) if is_snapshot else new_events,
            busy_slot_count=busy_slot_count,
            is_snapshot=is_snapshot,
            members=[self._members[name] for name in member_names if name in self._members],
            removed_members=[name for name in member_names if name not in self._members],
        )

    def _update_character_limit(self, now: float) -> None:
        is_lease_expiring = now < self.lease_deadline < now + MIN_REMAINING_LEASE_SECONDS
        if is_lease_expiring and self._character_count > MIN_UNACKNOWLEDGED_CHARACTERS:
            self._max_character_count, self._limit_changed_at = MIN_UNACKNOWLEDGED_CHARACTERS, now
        elif now >= self._limit_changed_at + LIMIT_DOUBLING_SECONDS:
            self._max_character_count = min(2 * self._max_character_count, MAX_UNACKNOWLEDGED_CHARACTERS)
            self._limit_changed_at = now

    def accept_directive(self, directive: Directive, now: float) -> bool:
        """Return whether `directive` is newer than every directive applied so far."""
        if directive.incarnation == self.parent_incarnation:
            is_newer = directive.sequence > self._directive_sequence
        else:
            is_newer = directive.acknowledged_sequence > self._acknowledged_sequence
        if not is_newer or directive.child_incarnation != self._incarnation:
            return False
        is_new_parent = directive.needs_capacity or directive.incarnation != self.parent_incarnation
        if is_new_parent:
            self._sent_events.clear()  # They may have been applied, and a failure must not count twice.
        if is_new_parent or directive.base_sequence > self._directive_sequence:
            self.needs_snapshot, self._is_synchronized = True, False
        if directive.base_sequence == 0 and not directive.needs_capacity:
            self._is_synchronized = True
        if self._is_synchronized or directive.lease_deadline < self.lease_deadline:
            self.lease_deadline = directive.lease_deadline
        self.parent_address, self.parent_incarnation = directive.address, directive.incarnation
        if now - self._directive_received_at > MIN_STALL_SECONDS:
            self._stall_ended_at = now
        self.last_received_at = self._directive_received_at = now
        self._directive_sequence = directive.sequence
        self._acknowledged_sequence = max(self._acknowledged_sequence, directive.acknowledged_sequence)
        while self._sent_events and self._sent_events[0].sequence <= directive.acknowledged_sequence:
            self._sent_events.popleft()
        if self._character_count:
            self._character_count = sum(map(_count_characters, [*self._sent_events, *self._new_events.values()]))
        return True


def _count_characters(events: JobEvents) -> int:
    return sum(len(record.text) for record in events.logs) + sum(len(failure.message) for failure in events.failures)


def _shorten_failure(failure: ChunkFailure) -> ChunkFailure:
    """A message begins with the file and ends with the cause."""
    message, length = failure.message, SHORT_MESSAGE_LENGTH // 2
    if len(message) <= SHORT_MESSAGE_LENGTH:
        return failure
    return replace(failure, message=f"{message[:length]} [truncated] {message[-length:]}")
