"""A parent's table of the members at or below one child."""

from collections import Counter
from collections.abc import Iterator

from livehist.environment.profile import describe_mismatch
from livehist.model.control_messages import Report
from livehist.model.members import Member, select_servers

MAX_SERVERS_PER_ROOT = 8


class Capacity:
    """`members`, by name, and totals over them. A change concerns only the roots of one member.

    `servers_by_root` has the addresses of some file services. See `select_servers`.
    """

    def __init__(self) -> None:
        self.members: dict[str, Member] = {}
        self.members_by_root: dict[str, dict[str, Member]] = {}
        self.servers_by_root: dict[str, list[str]] = {}
        self.slots_by_worker: dict[str, int] = {}
        self.slots_by_profile = Counter[str]()
        self.slot_count = self.active_worker_count = self.column_cache_bytes = 0

    def count_slots(self, profile: str) -> int:
        """Return the slots that may run a job with the numeric `profile`."""
        return sum(count for item, count in self.slots_by_profile.items() if not describe_mismatch(item, profile))

    def iter_changes(self, report: Report) -> Iterator[tuple[Member | None, Member | None]]:
        """Yield the previous and the current record of each member that `report` adds, changes or removes."""
        current = {member.name: member for member in report.members}
        for name in sorted(self.members.keys() - current.keys()) if report.is_snapshot else report.removed_members:
            if name in self.members:
                yield self.members[name], None
        for name, member in current.items():
            if member != self.members.get(name):
                yield self.members.get(name), member

    def add_member(self, member: Member) -> None:
        self.members[member.name] = member
        if member.name:
            self.slots_by_worker[member.name] = member.slot_count
        for root in member.roots:
            self.members_by_root.setdefault(root, {})[member.name] = member
        self._update_totals(member, 1)

    def remove_member(self, member: Member) -> None:
        del self.members[member.name]
        self.slots_by_worker.pop(member.name, None)
        for root in member.roots:
            self.members_by_root[root].pop(member.name, None)
        self._update_totals(member, -1)

    def _update_totals(self, member: Member, sign: int) -> None:
        self.slot_count += sign * member.slot_count
        self.slots_by_profile += Counter({member.profile: sign * member.slot_count})
        self.active_worker_count += sign * bool(member.slot_count)
        self.column_cache_bytes += sign * member.column_cache_bytes
        for root in dict.fromkeys(member.roots):
            if members := self.members_by_root[root]:
                servers = select_servers(members.values())[:MAX_SERVERS_PER_ROOT]
                self.servers_by_root[root] = [server.address for server in servers]
            else:
                del self.members_by_root[root], self.servers_by_root[root]
