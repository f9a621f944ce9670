"""Reduce-scatter rounds: the workers of a site sum their partials shard by shard, and the sub-master joins the sums.

A shard is summed within each group of workers, and then across the groups. A worker sends and receives about one
partial's worth of bytes, and so does the sub-master. See journal/merge-path.md and journal/flush-epochs.md.
"""

import itertools
import math
from collections.abc import Collection, Container, Iterable, Mapping
from dataclasses import dataclass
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
MAX_DIRECT_COUNT = 2  # So are this many of any size, which also move no more bytes.
# Or this many, if the result waits for them or their dict entries cost more time than their bytes. A sub-master
# receives six partials in the time that a round's second transfer takes, and passes their parts on as they arrive.
MAX_URGENT_DIRECT_COUNT = 6
MAX_RUNNING_ROUNDS = 2
OVERTAKING_SIZE_RATIO = 4  # A round does not wait for one that moves this multiple of its bytes.
GROUP_ROUND_SECONDS = 30.0  # For this long after a worker was late, each group has a round of its own.
FIRST_BACKOFF_SECONDS = 10.0


@dataclass(eq=False)
class Round:
    """Have the root of each of `trees` sum its shard, join the sums, and call `finish_round` or `abort_round`.

    Each member keeps its partial frozen until then, so an aborted round loses nothing.
    `partial_bytes` and `entry_count` are the largest of any member.
    """

    id: str
    job_id: str
    chunks_by_member: dict[str, BitMap]
    trees: list[ShardTree]
    partial_bytes: int
    entry_count: int = 0

    @property
    def fetch_timeout(self) -> float:
        return compute_transfer_timeout(self.partial_bytes, self.entry_count)

    @cached_property
    def workers(self) -> list[str]:
        """Its members, and the workers that sum their shards."""
        return sorted({name for tree in self.trees for name in tree.iter_workers()})

    def build_contribution(self, name: str) -> Contribution:
        """A worker must be able to receive a shard from each of its sources in half of a transfer's timeout."""
        timeout = compute_transfer_timeout(self.partial_bytes)
        max_shard_bytes = timeout * WORKER_BYTES_PER_SECOND / 2 / max(len(tree.sources) for tree in self.trees)
        return Contribution(self.id, self.chunks_by_member[name], len(self.trees), max_shard_bytes)


def is_worthwhile(partial_sizes: Collection[int], entry_count: int = 0, is_final: bool = False) -> bool:
    """A round processes the `entry_count` of one member three times in sequence: to split, to sum and to join."""
    is_entry_bound = entry_count * SECONDS_PER_ENTRY > estimate_transfer_seconds(sum(partial_sizes))
    max_direct_count = MAX_URGENT_DIRECT_COUNT if is_final or is_entry_bound else MAX_DIRECT_COUNT
    return len(partial_sizes) > max_direct_count and sum(partial_sizes) > MAX_DIRECT_BYTES


def may_start(partial_sizes: Collection[int], running: Iterable[Round]) -> bool:
    """Jobs take turns, since many rounds at once would all end late, and exceed their timeouts."""
    max_bytes = OVERTAKING_SIZE_RATIO * len(partial_sizes) * max(partial_sizes)
    job_ids = {item.job_id for item in running if len(item.chunks_by_member) * item.partial_bytes < max_bytes}
    return len(job_ids) < MAX_RUNNING_ROUNDS


def build_trees(
    groups: list[dict[str, str]], size_by_member: Mapping[str, int], busy_workers: Container[str] = ()
) -> list[ShardTree]:
    """Return a tree for each shard. `groups` have the addresses of all reachable workers by name.

    Which workers call each other across groups depends on neither the members nor `busy_workers`, so all rounds use
    the same connections.
    """
    worker_count = sum(map(len, groups))
    shard_count = min(worker_count // len(groups), math.ceil(max(size_by_member.values()) / SMALL_PARTIAL_BYTES))
    branches_by_group = [_build_branches(group, shard_count, size_by_member, busy_workers) for group in groups]
    trees = []
    for index, branches in enumerate(map(list, zip(*branches_by_group, strict=True))):
        trees.append(root := branches.pop(index % len(groups)))
        root.sources += [branch for branch in branches if branch.sources]
    return trees


def _build_branches(
    group: dict[str, str], shard_count: int, members: Container[str], busy_workers: Container[str]
) -> list[ShardTree]:
    """Return the sum of each shard within `group`. A busy worker only passes on that of the least loaded other one."""
    leaves = [ShardTree(*worker) for worker in group.items() if worker[0] in members]
    summers = list(itertools.islice(itertools.cycle(group), shard_count))
    loads = {name: summers.count(name) for name in group if name not in busy_workers}
    branches = []
    for name in summers:
        sources = leaves.copy()
        if name not in loads and loads and len(leaves) > 1:
            loads[substitute := min(loads, key=loads.__getitem__)] += 1
            sources = [ShardTree(substitute, group[substitute], sources)]
        branches.append(ShardTree(name, group[name], sources))
    return branches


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
