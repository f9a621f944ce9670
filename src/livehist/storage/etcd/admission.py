"""Decides whether an etcd member may start with the data on its disk.

Raft is safe only if no member forgets a vote or an acknowledged entry. Each member therefore increments a counter
twice a second, first on its disk and then in etcd, and the others copy the counter to their disks. A member whose
counter is below a peer's copy has an old disk. A peer that lags proves nothing, so a disk that may be a restored copy
also needs more data than a quorum has: one member more, among which every commit is left even if one disk is old.

Counters and logs of two clusters say nothing about each other, so a member ignores the peers with another `cluster_id`.
"""

import enum
from collections.abc import Sequence

from msgspec import Struct

STATE_VERSION = 3


class Phase(enum.Enum):
    EMPTY = "empty"  # this disk has never belonged to a cluster
    BOOTSTRAPPING = "bootstrapping"  # one of the initial members; has not seen a quorum yet
    VOTER = "voter"
    STALE = "stale"  # etcd must never start with this data
    LEARNER = "learner"  # has a new member ID; has not seen its promotion yet


class MemberState(Struct, frozen=True):
    """What a member stores beside etcd's data."""

    version: int
    name: str
    disk_id: str
    phase: Phase = Phase.EMPTY
    initial_disk_ids: list[str] = []  # of the members that bootstrapped the cluster
    counters: dict[str, int] = {}  # by member name
    applied_index: int = 0  # of an entry that the log must have
    cluster_id: str | None = ""  # None while it is unknown. A cluster from before version 3 keeps the default.
    etcd_cluster_id: str = ""  # as the member's own etcd has last reported it

    def get_cluster_id(self) -> str | None:
        """An empty disk may still join any cluster."""
        return None if self.phase is Phase.EMPTY else self.cluster_id


class Announcement(Struct, frozen=True):
    """What a member sends to the peers that wait for admission."""

    state: MemberState
    is_copy: bool = False  # the state directory may have been restored since the last write
    is_failing: bool = False  # etcd keeps exiting
    log_position: tuple[int, int] = (0, 0)  # the term and index of the last entry of a copy
    is_running: bool = False  # etcd has been started and has not exited

    @property
    def can_vote(self) -> bool:
        return self.state.phase is Phase.VOTER and not self.is_failing

    def supersedes(self, copy: "Announcement") -> bool:
        """Return whether this member can vote, and either is no copy or has a later log than `copy`."""
        has_later_log = (self.log_position, self.state.name) > (copy.log_position, copy.state.name)
        return self.can_vote and (has_later_log or not self.is_copy)


class MemberAdmission(enum.Enum):
    WAIT = enum.auto()
    BOOTSTRAP = enum.auto()
    START = enum.auto()
    DEFER = enum.auto()  # a copy starts once the peers have committed an entry without it
    REJOIN = enum.auto()  # the data stays valid until the peers prove that they have a quorum
    DISCARD = enum.auto()  # the data is proven to be old


def select_own_peers(state: MemberState, peers: Sequence[Announcement]) -> list[Announcement]:
    """Return the `peers` that may be of the cluster of `state`. An empty disk cannot choose between two clusters."""
    if (cluster_id := state.get_cluster_id()) is not None:
        return [peer for peer in peers if peer.state.get_cluster_id() in (cluster_id, None)]
    return list(peers) if len({peer.state.get_cluster_id() for peer in peers} - {None}) <= 1 else []


def count_quorum(peer_count: int) -> int:
    """Return the size of a majority of one member and its `peer_count` peers."""
    return (peer_count + 1) // 2 + 1


def may_have_quorum(local: Announcement, peers: Sequence[Announcement], peer_count: int) -> bool:
    """Return whether to ask the peers' etcd before the admission. That delays a start which their quorum needs.

    A learner may have been promoted already, which matters only to a copy.
    """
    absent_count = sum(
        not peer.is_running or (not local.is_copy and peer.state.phase is Phase.LEARNER) for peer in peers
    )
    return len(peers) < peer_count or peer_count - absent_count >= count_quorum(peer_count)


def decide_admission(local: Announcement, peers: Sequence[Announcement], peer_count: int) -> MemberAdmission:
    """Decide from the announcements of those `peers`, out of `peer_count`, that are reachable."""
    state = local.state
    peer_phases = {peer.state.phase for peer in peers}
    has_all_peers = len(peers) == peer_count
    if any(peer.state.counters.get(state.name, 0) > state.counters.get(state.name, 0) for peer in peers):
        return MemberAdmission.DISCARD
    if state.phase is Phase.EMPTY:
        is_initial_member = any(state.disk_id in peer.state.initial_disk_ids for peer in peers)
        if is_initial_member or (has_all_peers and peer_phases <= {Phase.EMPTY}):
            return MemberAdmission.BOOTSTRAP
    if state.phase in (Phase.EMPTY, Phase.STALE):
        return MemberAdmission.REJOIN if Phase.VOTER in peer_phases else MemberAdmission.WAIT
    if local.is_copy:
        quorum_size = count_quorum(peer_count)
        if not has_all_peers and sum(peer.can_vote for peer in peers) < quorum_size:
            return MemberAdmission.WAIT
        # The copies with the earliest logs start last, so no quorum forms without a member that has every commit.
        is_last = sum(peer.supersedes(local) for peer in peers) >= quorum_size
        return MemberAdmission.DEFER if is_last else MemberAdmission.START
    return MemberAdmission.START if has_all_peers or peer_phases - {Phase.EMPTY, Phase.STALE} else MemberAdmission.WAIT
