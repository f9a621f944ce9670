"""Reduce-scatter rounds: the workers of a site sum their partials shard by shard, and the sub-master joins the sums.

A shard is summed within each group of workers, and then across the groups. A worker sends and receives about one
partial's worth of bytes, and so does the sub-master. See journal/merge-path.md and journal/flush-epochs.md.
"""

import math
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from functools import cached_property

from pyroaring import BitMap

from livehist.control.flushing import (
    SECONDS_PER_ENTRY,
    SMALL_PARTIAL_BYTES,
    WORKER_BYTES_PER_SECOND,
    compute_transfer_timeout,
    estimate_transfer_seconds,
)
from livehist.model.job_directives import Contribution
from livehist.model.node_messages import ShardTree

GROUP_SIZE = 12  # At a site of more than 72 workers, groups grow with the square root of its size.
MAX_DIRECT_BYTES = 40_000_000  # If the partials total less, direct deliveries are faster than a round.
MAX_DIRECT_COUNT = 2  # So are this many of any size, since a sub-master receives twice as fast as a worker sends.
MAX_ENTRY_BOUND_DIRECT_COUNT = 6  # Or this many, if their dict entries cost more time than their bytes.
MAX_RUNNING_ROUNDS = 2
OVERTAKING_SIZE_RATIO = 4  # A round does not wait for one that moves this multiple of its bytes.
GROUP_ROUND_SECONDS = 30.0  # For this long after a worker was late, each group has a round of its own.
MAX_OPEN_SECONDS = 1.5  # An early round waits this long for the last chunks of its members.
EARLY_SUMMER_FRACTION = 0.75  # Of each group. The workers that finish last, which are often slow, only send.
FIRST_BACKOFF_SECONDS = 10.0


@dataclass(eq=False)
class Round:
    """Have the root of each of `trees` sum its shard, join the sums, and call `finish_round` or `abort_round`.

    Each member keeps its partial frozen until then, so an aborted round loses nothing.
    `partial_bytes` and `entry_count` are the largest of any member.
    `open_members` still run chunks. Each contributes when it has finished, or contributes nothing at `closes_at`.
    """

    id: str
    job_id: str
    chunks_by_member: dict[str, BitMap]
    trees: list[ShardTree]
    partial_bytes: int
    entry_count: int = 0
    open_members: list[str] = field(default_factory=list)
    closes_at: float = math.inf

    @property
    def fetch_timeout(self) -> float:
        open_seconds = MAX_OPEN_SECONDS if self.closes_at < math.inf else 0.0
        return open_seconds + compute_transfer_timeout(self.partial_bytes, self.entry_count)

    @cached_property
    def workers(self) -> list[str]:
        """Its members, and the workers that sum their shards."""
        return sorted({name for tree in self.trees for name in tree.iter_workers()})

    def build_contribution(self, name: str) -> Contribution | None:
        """A worker must be able to receive a shard from each of its sources in half of a transfer's timeout."""
        if name in self.open_members:
            return None
        timeout = compute_transfer_timeout(self.partial_bytes)
        max_shard_bytes = timeout * WORKER_BYTES_PER_SECOND / 2 / len(self.trees[0].sources)
        return Contribution(self.id, self.chunks_by_member[name], len(self.trees), max_shard_bytes)


def is_worthwhile(partial_sizes: Collection[int], entry_count: int = 0) -> bool:
    """A round processes the `entry_count` of one member three times in sequence: to split, to sum and to join."""
    is_entry_bound = entry_count * SECONDS_PER_ENTRY > estimate_transfer_seconds(sum(partial_sizes))
    max_direct_count = MAX_ENTRY_BOUND_DIRECT_COUNT if is_entry_bound else MAX_DIRECT_COUNT
    return len(partial_sizes) > max_direct_count and sum(partial_sizes) > MAX_DIRECT_BYTES


def may_start(partial_sizes: Collection[int], running: Iterable[Round]) -> bool:
    """Jobs take turns, since many rounds at once would all end late, and exceed their timeouts."""
    max_bytes = OVERTAKING_SIZE_RATIO * len(partial_sizes) * max(partial_sizes)
    job_ids = {item.job_id for item in running if len(item.chunks_by_member) * item.partial_bytes < max_bytes}
    return len(job_ids) < MAX_RUNNING_ROUNDS


def build_trees(
    groups: list[dict[str, str]], size_by_member: Mapping[str, int], summer_fraction: float = 1.0
) -> list[ShardTree]:
    """Return a tree for each shard. `groups` have the addresses of all reachable workers by name.

    The workers that sum a shard do not depend on which workers are members, so all rounds use the same connections.
    Only the first `summer_fraction` of each group sums shards.
    """
    worker_count = sum(map(len, groups))
    shard_count = min(
        math.ceil(summer_fraction * (worker_count // len(groups))),
        math.ceil(max(size_by_member.values()) / SMALL_PARTIAL_BYTES),
    )
    leaves = [[ShardTree(*worker) for worker in group.items() if worker[0] in size_by_member] for group in groups]
    trees = []
    for index in range(shard_count):
        branches = [
            ShardTree(*list(group.items())[index % len(group)], sources.copy())
            for group, sources in zip(groups, leaves, strict=True)
        ]
        trees.append(root := branches.pop(index % len(groups)))
        for branch in branches:
            root.sources += [branch] if len(branch.sources) > 1 else branch.sources
    return trees


@dataclass(slots=True)
class _Peer:
    backoff_seconds: float = 0.0  # For the next failure.
    excluded_until: float = -math.inf


class PeerGroups:
    """Divides a site's workers into groups of equal size, and excludes from rounds those that fail in them."""

    def __init__(self) -> None:
        self._peers: dict[str, _Peer] = {}

    def add_worker(self, name: str) -> None:
        self._peers[name] = _Peer()

    def remove_worker(self, name: str) -> None:
        del self._peers[name]

    def list_groups(self) -> list[list[str]]:
        names = sorted(self._peers)
        count = math.ceil(min(len(names) / GROUP_SIZE, math.sqrt(len(names) / 2)))
        return [names[len(names) * index // count : len(names) * (index + 1) // count] for index in range(count)]

    def is_excluded(self, name: str, now: float) -> bool:
        return now < self._peers[name].excluded_until

    def record_failure(self, name: str, now: float) -> None:
        """Exclude `name` from rounds after its second consecutive failure, and four times longer after each next."""
        peer = self._peers[name]
        peer.excluded_until = now + peer.backoff_seconds
        peer.backoff_seconds = 4 * peer.backoff_seconds or FIRST_BACKOFF_SECONDS

    def record_success(self, name: str) -> None:
        self._peers[name] = _Peer()
