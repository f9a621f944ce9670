"""The nodes that have a derived store, and the choice of those that should hold a file."""

import itertools
import math
import zlib
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple

from livehist.master.derived.copy_states import CopyStates
from livehist.model.files import FileRecord

MIN_COPY_COUNT = 2
MULTI_SITE_COPY_COUNT = 3  # They are at two sites or more.
MAX_ABSENCE_SECONDS = 60.0  # Longer than a restart. The files of a node that is away for longer get a new copy.
REMOTE_CANDIDATE_COUNT = 3


class StoreNode(NamedTuple):
    """An attached node of `site`, whichever sub-master it uses. Its disk changes only together with `incarnation`."""

    site: str
    address: str
    incarnation: str
    slot_count: int

    @property
    def host(self) -> str:
        return self.address.rpartition(":")[0]


class Diversity(NamedTuple):
    """Describes the nodes that take copies. When an item grows, some files may get better replicas."""

    has_several_sites: bool = False
    has_several_hosts: bool = False
    copy_count: int = 0


def hash_text(text: str) -> int:
    return zlib.crc32(text.encode())


def _rotate_list(items: list[str], count: int) -> list[str]:
    index = count % max(1, len(items))
    return items[index:] + items[:index]


class CopyPlacement:
    """Nodes are identified by the storage root of their derived store."""

    def __init__(self) -> None:
        self.nodes: Mapping[str, StoreNode] = {}
        self.draining_roots: frozenset[str] = frozenset()
        self.diversity = Diversity()
        self.pool_slots: dict[str, int] = {}  # Of the workers that write files, but hold none.
        self.started_at = math.inf  # When the first node attached.
        self._changed_at_by_root: dict[str, float] = {}
        self._workers_by_site: dict[str, list[str]] = {}  # These two have the same sites, and no draining root.
        self._others_by_site: dict[str, list[str]] = {}

    def set_nodes(self, nodes: Mapping[str, StoreNode], now: float) -> list[str]:
        """Return the roots that have attached, changed or left."""
        if roots := [root for root in {**self.nodes, **nodes} if nodes.get(root) != self.nodes.get(root)]:
            self._changed_at_by_root |= dict.fromkeys(roots, now)
            self.nodes, self.started_at = nodes, min(self.started_at, now)
            self._index_nodes()
        return roots

    def set_draining_roots(self, roots: frozenset[str]) -> None:
        if roots != self.draining_roots:
            self.draining_roots = roots
            self._index_nodes()

    def count_slots(self) -> dict[str, int]:
        nodes = self.nodes.items()
        slots = {root: node.slot_count for root, node in nodes if node.slot_count and root not in self.draining_roots}
        return slots | self.pool_slots

    def get_change_time(self, root: str) -> float:
        """Return when `root` has last attached, restarted or left."""
        return self._changed_at_by_root.get(root, -math.inf)

    def is_expected_back(self, root: str, holder: str, now: float) -> bool:
        """An absence counts only while `holder` is attached, since the nodes of a site return one by one."""
        return now < max(map(self.get_change_time, (root, holder))) + MAX_ABSENCE_SECONDS

    def list_remote_candidates(self, writer_root: str, excluded_roots: Collection[str] = ()) -> list[str]:
        """Return the nodes at other sites that should get the files of `writer_root`, the best first."""
        if writer_root not in self.nodes:
            return []
        sites = self._workers_by_site.keys() - {self.nodes[writer_root].site}
        root_lists = [self._workers_by_site[site] or self._others_by_site[site] for site in sorted(sites)]
        start, count = hash_text(writer_root), len(root_lists) * max(map(len, root_lists), default=0)
        choices = (divmod(start + index, len(root_lists)) for index in range(count))
        roots = itertools.chain(
            (root_lists[site][node % len(root_lists[site])] for node, site in choices),
            (root for site in sorted(sites) for root in self._others_by_site[site]),
        )
        candidates: list[str] = []
        for root in itertools.takewhile(lambda _: len(candidates) < REMOTE_CANDIDATE_COUNT, roots):
            if root not in excluded_roots and root not in candidates:
                candidates.append(root)
        return candidates

    def spans_sites(self, roots: Collection[str]) -> bool:
        """Return whether those of `roots` that are attached are at several sites."""
        return len({self.nodes[root].site for root in roots if root in self.nodes}) > 1

    def choose_replicas(
        self, file: FileRecord, holders: list[str], absent_roots: Collection[str], states: CopyStates
    ) -> tuple[str, ...]:
        """Return the replicas that `file` should have. They are `file.replicas` unless some must be replaced or added.

        `holders` are attached, and have an intact copy. `absent_roots` are not awaited, and the nodes and sites that
        have failed in `states` are the last choice for a new copy. A draining or absent node remains only if fewer than
        `MIN_COPY_COUNT` others exist.
        """

        def is_usable(root: str) -> bool:
            return root not in self.draining_roots and root not in absent_roots

        def is_free(root: str) -> bool:
            return is_usable(root) and root not in replicas

        def has_failed(root: str) -> bool:
            return root in states.failed_targets and root not in holders

        def build_sort_key(root: str) -> tuple[bool | int, ...]:
            """Two copies come first, and then their spread, even if only a failed node can provide that."""
            node = self.nodes[root]
            prevents_spread = len(replicas) == copy_count - 1 and not self.is_spread([*replicas, root])
            is_local = node.site == self.nodes[holders[0]].site
            shares_host = any(node.host == self.nodes[item].host for item in replicas if item in self.nodes)
            return (
                has_failed(root) and len(replicas) < MIN_COPY_COUNT,
                prevents_spread,
                has_failed(root) and 1 + states.failure_counts_by_site[node.site],
                root not in holders,
                root not in file.replicas,
                not is_local,
                shares_host,
                not node.slot_count,
                hash_text(root + file.name),
            )

        copy_count = self.diversity.copy_count
        replicas = [root for root in file.replicas if is_usable(root) and not has_failed(root)]
        if len(replicas) >= copy_count and not self.is_spread(replicas):
            replicas = sorted(replicas, key=lambda root: root not in holders)[: copy_count - 1]
        while len(replicas) < copy_count:
            known_roots = [root for root in (*holders, *file.replicas) if root in self.nodes and is_free(root)]
            new_roots = self._list_candidates(file.name, self.nodes[holders[0]], is_free, states)
            if (root := min(known_roots + new_roots, key=build_sort_key, default=None)) is None:
                break
            if len(replicas) >= MIN_COPY_COUNT and root not in holders and not self.is_spread([*replicas, root]):
                break  # A third copy at the same site would stay if the other sites never returned.
            replicas.append(root)
        others = sorted(holders, key=lambda root: root not in file.replicas)  # Draining ones must not swap a file.
        return tuple(dict.fromkeys([*replicas, *others, *file.replicas]))[: max(len(replicas), MIN_COPY_COUNT)]

    def _list_candidates(
        self, name: str, holder: StoreNode, is_free: Callable[[str], bool], states: CopyStates
    ) -> list[str]:
        """Return a few nodes of the holder's site and of another, among which is a best one. `name` spreads them."""
        start, candidates, failed_roots = hash_text(name), list[str](), states.failed_targets
        other_sites = _rotate_list([site for site in self._workers_by_site if site != holder.site], start)
        for site in [holder.site, *sorted(other_sites, key=states.failure_counts_by_site.__getitem__)]:
            roots = _rotate_list(self._workers_by_site.get(site, []), start >> 8) + self._others_by_site.get(site, [])
            if working_root := next((root for root in roots if is_free(root) and root not in failed_roots), None):
                separate_roots = (root for root in roots if self.nodes[root].host != holder.host and is_free(root))
                candidates += (
                    working_root,
                    next(itertools.filterfalse(failed_roots.__contains__, separate_roots), working_root),
                )
                if site != holder.site:
                    break
            else:  # Each repair tries the next failed node, since any may have got space.
                candidates += _rotate_list(list(filter(is_free, roots)), states.failure_counts_by_site[site])[:1]
        return list(dict.fromkeys(candidates))

    def is_sufficient(self, roots: Collection[str]) -> bool:
        """Return whether a file with copies on `roots` needs no other."""
        has_all_copies = len(roots) >= max(self.diversity.copy_count, MIN_COPY_COUNT)
        are_usable = all(root in self.nodes and root not in self.draining_roots for root in roots)
        return has_all_copies and are_usable and self.is_spread(roots)

    def is_spread(self, roots: Collection[str]) -> bool:
        """Return whether `roots` span two sites or, at a single site, two hosts, if the cluster has that many."""
        if not all(root in self.nodes for root in roots):
            return True  # An awaited node is judged when it is back.
        if self.diversity.has_several_sites:
            return self.spans_sites(roots)
        return not self.diversity.has_several_hosts or len({self.nodes[root].host for root in roots}) > 1

    def _index_nodes(self) -> None:
        nodes = {root: self.nodes[root] for root in sorted(self.nodes.keys() - self.draining_roots)}
        sites = sorted({node.site for node in nodes.values()})
        self._workers_by_site, self._others_by_site = ({site: list[str]() for site in sites} for _ in range(2))
        for root, node in nodes.items():
            (self._workers_by_site if node.slot_count else self._others_by_site)[node.site].append(root)
        has_several_sites, hosts = len(sites) > 1, {node.host for node in nodes.values()}
        copy_count = min(len(nodes), MULTI_SITE_COPY_COUNT if has_several_sites else MIN_COPY_COUNT)
        self.diversity = Diversity(has_several_sites, len(hosts) > 1, copy_count)
