"""Reduce-scatter rounds: each member sums one shard of all members' partials, and the sub-master joins the sums.

A member sends and receives one partial's worth of bytes, and so does the sub-master. See journal/merge-path.md.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass

from pyroaring import BitMap

from livehist.model.control_messages import Contribution

MAX_GROUP_SIZE = 20  # Bounds the peers of a worker.
MIN_MEMBER_COUNT = 4  # Fewer workers do not saturate the sub-master's link.
MAX_DIRECT_BYTES = 50_000_000  # If a job's partials total less, direct deliveries are faster than a round.
WORKER_BYTES_PER_SECOND = 70e6  # What a one-core worker sends.
MIN_FETCH_TIMEOUT_SECONDS = 3.0
FETCH_TIMEOUT_FACTOR = 8  # Times the duration of one partial's transfer.
MAX_GROUP_WAIT_SECONDS = 3.0
FIRST_BACKOFF_SECONDS = 10.0


@dataclass(slots=True, eq=False)
class Round:
    """Have the members sum their shards, join the sums, and call `finish_round` or `abort_round`.

    Each member keeps its partial frozen until then, so an aborted round loses nothing.
    """

    id: str
    job_id: str
    chunks_by_member: dict[str, BitMap]
    address_by_member: dict[str, str]
    partial_bytes: int

    @property
    def fetch_timeout(self) -> float:
        return MIN_FETCH_TIMEOUT_SECONDS + FETCH_TIMEOUT_FACTOR * self.partial_bytes / WORKER_BYTES_PER_SECOND

    def build_contribution(self, name: str) -> Contribution:
        """A member must be able to receive one shard from every member in half of `fetch_timeout`."""
        shard_count = len(self.chunks_by_member)
        max_shard_bytes = self.fetch_timeout * WORKER_BYTES_PER_SECOND / 2 / shard_count
        return Contribution(self.id, self.chunks_by_member[name], shard_count, max_shard_bytes)


def compute_start_time(final_times: Collection[float], busy_count: int, partial_bytes: int) -> float:
    """Return when to flush a group's partials that became final at `final_times`, while `busy_count` peers work.

    A larger round saves the sub-master transfers. But once the finished workers are a majority and no other has
    joined them for the time of one transfer, their round starts, so that it overlaps the stragglers' chunks.
    """
    if not busy_count or len(final_times) + busy_count < MIN_MEMBER_COUNT:
        return -math.inf
    extra_seconds = MAX_GROUP_WAIT_SECONDS if len(final_times) <= busy_count else 0.0
    return max(final_times) + partial_bytes / WORKER_BYTES_PER_SECOND + extra_seconds


@dataclass(slots=True)
class _Peer:
    backoff_seconds: float = 0.0  # For the next failure.
    excluded_until: float = -math.inf


class PeerGroups:
    """Divides a site's workers into groups of equal size. A round stays within one, so it reuses connections."""

    def __init__(self) -> None:
        self._peers: dict[str, _Peer] = {}
        self._rank_by_name: dict[str, int] = {}  # Computed on demand.

    def add_worker(self, name: str) -> None:
        self._peers[name] = _Peer()
        self._rank_by_name = {}

    def remove_worker(self, name: str) -> None:
        del self._peers[name]
        self._rank_by_name = {}

    def split_by_group(self, names: Iterable[str]) -> list[list[str]]:
        self._rank_by_name = self._rank_by_name or {name: rank for rank, name in enumerate(sorted(self._peers))}
        group_count = math.ceil(len(self._peers) / MAX_GROUP_SIZE)
        groups = defaultdict(list)
        for name in names:
            groups[self._rank_by_name[name] * group_count // len(self._peers)].append(name)
        return list(groups.values())

    def is_excluded(self, name: str, now: float) -> bool:
        return now < self._peers[name].excluded_until

    def record_failure(self, name: str, now: float) -> None:
        """Exclude `name` from rounds after its second consecutive failure, and four times longer after each next."""
        peer = self._peers[name]
        peer.excluded_until = now + peer.backoff_seconds
        peer.backoff_seconds = 4 * peer.backoff_seconds or FIRST_BACKOFF_SECONDS

    def record_success(self, name: str) -> None:
        self._peers[name] = _Peer()
