"""One comparison, by name, of the files of a query that are referenced with those that the stores hold."""

from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

from livehist.master.derived.placement import COPY_COUNT, Placement
from livehist.model.files import FileRecord

ReplicasByName = dict[str, tuple[str, ...]]


class References(NamedTuple):
    """What refers to the files of one query: `manifest_blobs`, and its own outputs as of commit `sequence`, if any."""

    user: str = ""
    manifest_blobs: frozenset[str] = frozenset()
    sequence: int | None = None
    is_running: bool = False


class Inventory(NamedTuple):
    """The files of `references`, and the listings of the stores, taken afterwards. None means that a listing failed."""

    references: References
    manifest_files: list[FileRecord]
    saved_files: list[FileRecord]
    names_by_root: dict[str, set[str] | None]


class Copy(NamedTuple):
    file: FileRecord
    source_root: str
    target_root: str


class Audit:
    """Plans the repair of `inventory`, and then records its outcome.

    `new_files` are about to be published, so no absent node is awaited for them. Copies to `failed_roots` have just
    failed, so other nodes are preferred.
    """

    def __init__(
        self,
        inventory: Inventory,
        new_files: list[FileRecord] | None,
        placement: Placement,
        failed_roots: Collection[str],
        now: float,
    ) -> None:
        self.inventory = inventory
        self.new_files = new_files
        listings = inventory.names_by_root.items()
        self.names_by_root = {root: names for root, names in listings if names is not None and root in placement.nodes}
        self.copies: list[Copy] = []
        self._files = [*inventory.saved_files, *inventory.manifest_files, *(new_files or ())]
        self._targets_by_name: ReplicasByName = {}
        self._holders_by_name = defaultdict[str, list[str]](list)
        for root, names in self.names_by_root.items():
            for name in names:
                self._holders_by_name[name].append(root)
        urgent_names = {file.name for file in new_files or ()}
        silent_roots = inventory.names_by_root.keys() - self.names_by_root.keys()
        for name, file in {file.name: file for file in self._files}.items():
            if holders := self._holders_by_name[name]:
                awaited_roots = {
                    root
                    for root in file.replicas
                    if root in silent_roots
                    and name not in urgent_names
                    and placement.is_expected_back(root, holders[0], now)
                }
                targets = placement.choose_replicas(file, holders, (silent_roots - awaited_roots).union(failed_roots))
                self._targets_by_name[name] = targets
                self.copies += [
                    Copy(file, holders[0], root) for root in targets if root not in holders and root not in silent_roots
                ]

    def take_surplus(self) -> dict[str, list[str]]:
        """Return the names to delete, by root. A copy that no record names stays until all targets have the file."""
        kept = {(root, file.name) for file in self._files for root in file.replicas}
        for name, targets in self._targets_by_name.items():
            holders = self._holders_by_name[name]
            kept.update((root, name) for root in (targets if set(targets).issubset(holders) else holders))
        surplus = {}
        for root, names in self.names_by_root.items():
            if deleted_names := sorted(name for name in names if (root, name) not in kept):
                surplus[root] = deleted_names
                names.difference_update(deleted_names)
        return surplus

    def record_copies(self, copies: list[Copy]) -> None:
        for file, _, root in copies:
            self._holders_by_name[file.name].append(root)
            self.names_by_root.setdefault(root, set()).add(file.name)

    def has_copy(self, file: FileRecord) -> bool:
        return bool(self._holders_by_name[file.name])

    def find_moved_files(self) -> ReplicasByName:
        """Return the replicas of each file that has a durable copy on a substitute, which some record lacks."""
        moved = {}
        for file in self._files:
            holders = self._holders_by_name[file.name]
            confirmed = [root for root in self._targets_by_name.get(file.name, ()) if root in holders]
            if not set(confirmed).issubset(file.replicas):
                moved[file.name] = tuple(dict.fromkeys([*confirmed, *holders, *file.replicas]))[:COPY_COUNT]
        return moved

    def list_needed_roots(self, moved: ReplicasByName) -> set[str]:
        """Queries read from the replicas that a manifest names, so those are needed until it is replaced."""
        replicas = [file.replicas for file in self.inventory.manifest_files]
        return set[str]().union(*replicas, *(moved.get(file.name, file.replicas) for file in self._files))
