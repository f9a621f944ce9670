"""The nodes that have a derived store, and the choice of those that should hold a file."""

import zlib
from collections.abc import Collection, Mapping
from typing import NamedTuple

from livehist.model.files import FileRecord

COPY_COUNT = 2
MAX_ABSENCE_SECONDS = 60.0  # Longer than a restart. The files of a node that is away for longer get a new copy.


class StoreNode(NamedTuple):
    """An attached node. Its disk can have been replaced only if `incarnation` has changed."""

    site: str
    address: str
    incarnation: str
    slot_count: int

    @property
    def host(self) -> str:
        return self.address.rpartition(":")[0]


class Placement:
    """Nodes are identified by the storage root of their derived store."""

    def __init__(self) -> None:
        self.nodes: Mapping[str, StoreNode] = {}
        self.draining_roots: frozenset[str] = frozenset()
        self._changed_at_by_root: dict[str, float] = {}

    def set_nodes(self, nodes: Mapping[str, StoreNode], now: float) -> list[str]:
        """Return the roots that have attached, changed or left."""
        roots = [root for root in {**self.nodes, **nodes} if nodes.get(root) != self.nodes.get(root)]
        self._changed_at_by_root |= dict.fromkeys(roots, now)
        self.nodes = nodes
        return roots

    def count_slots(self) -> dict[str, int]:
        nodes = self.nodes.items()
        return {root: node.slot_count for root, node in nodes if node.slot_count and root not in self.draining_roots}

    def is_expected_back(self, root: str, holder: str, now: float) -> bool:
        """An absence counts only while `holder` is attached, since the nodes of a site return one by one."""
        changed_at = self._changed_at_by_root[holder]
        return now < max(changed_at, self._changed_at_by_root.get(root, changed_at)) + MAX_ABSENCE_SECONDS

    def choose_replicas(self, file: FileRecord, holders: list[str], unusable_roots: Collection[str]) -> tuple[str, ...]:
        """Return `file.replicas`, with a substitute for each that is unusable or draining, as far as there are any.

        `holders` are attached, and have the file. A substitute preferably has it too, or else is at their site, on
        another host, and a worker.
        """

        def is_usable(root: str) -> bool:
            return root not in self.draining_roots and (root in holders or root not in unusable_roots)

        if len(kept := list(filter(is_usable, file.replicas))) == COPY_COUNT:
            return file.replicas
        peer = self.nodes[next((root for root in kept if root in holders), holders[0])]

        def build_sort_key(root: str) -> tuple[bool, bool, bool, bool, int]:
            node, spread = self.nodes[root], zlib.crc32((root + file.name).encode())
            return root not in holders, node.site != peer.site, node.host == peer.host, not node.slot_count, spread

        substitutes = sorted(filter(is_usable, self.nodes), key=build_sort_key)
        return tuple(dict.fromkeys([*kept, *substitutes, *holders, *file.replicas]))[:COPY_COUNT]
