"""One comparison of the files of a query that are referenced with those that the stores hold."""

import functools
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import NamedTuple

from livehist.master.derived.copy_states import CopyStates
from livehist.master.derived.placement import MIN_COPY_COUNT, CopyPlacement, hash_text
from livehist.model.files import FileRecord

MAX_VERIFIED_BYTES = 1 << 30  # These two limit what one node hashes in one audit. The next audit continues.
MAX_VERIFIED_FILE_COUNT = 5000

ReplicasByName = dict[str, tuple[str, ...]]


class References(NamedTuple):
    """What refers to the files of one query: `manifest_blobs`, and its own outputs as of commit `sequence`, if any."""

    user: str = ""
    manifest_blobs: frozenset[str] = frozenset()
    sequence: int | None = None
    is_running: bool = False


class Inventory(NamedTuple):
    """The files of `references`, and the listings of the stores, taken afterwards. None means that a listing failed.

    With `has_record`, the leader knows the query or one of its data sets. With an `error`, the files of an unreadable
    manifest are absent from `manifest_files`.
    """

    references: References
    manifest_files: list[FileRecord]
    saved_files: list[FileRecord]
    names_by_root: dict[str, set[str] | None]
    has_record: bool = False
    error: str = ""

    @property
    def record_count(self) -> int:
        """The number of its records and listed names."""
        listings = filter(None, self.names_by_root.values())
        return len(self.manifest_files) + len(self.saved_files) + sum(map(len, listings))


class Copy(NamedTuple):
    file: FileRecord
    source_root: str
    target_root: str


class Audit:
    """Plans the repair of `inventory`: the `copies` to make, and the `unverified_files` to hash, by root.

    `new_files` are about to be published, so they are verified. So is a file before it gives up a copy. No absent node
    is awaited for a new file or one on a draining node. `moved` is the previous audit's result, and `states` gets the
    outcomes.
    """

    def __init__(
        self,
        inventory: Inventory,
        new_files: list[FileRecord] | None,
        placement: CopyPlacement,
        states: CopyStates,
        moved: ReplicasByName,
        now: float,
    ) -> None:
        self.inventory = inventory
        self.new_files = new_files
        listings = inventory.names_by_root.items()
        self.names_by_root = {root: names for root, names in listings if names is not None and root in placement.nodes}
        self.files = [*inventory.saved_files, *inventory.manifest_files, *(new_files or ())]
        self.copies: list[Copy] = []
        self.unverified_files = defaultdict[str, list[FileRecord]](list)
        self._placement, self._states, self._moved = placement, states, moved
        self._file_by_name = {file.name: file for file in self.files}
        self._targets_by_name: ReplicasByName = {}
        self._verified_bytes = Counter[str]()
        self._roots_by_name = defaultdict[str, list[str]](list)
        for root, names in self.names_by_root.items():
            for name in names:
                self._roots_by_name[name].append(root)
        states.corrupt -= {
            (root, name) for root, name in states.corrupt if name not in self.names_by_root.get(root, {name})
        }
        urgent_names = {file.name for file in new_files or ()}
        silent_roots = inventory.names_by_root.keys() - self.names_by_root.keys()
        self._settled_names = self._find_settled_names()
        self._unsettled_files = [file for file in self.files if file.name not in self._settled_names]
        self._update_unrecorded_roots()
        for name, file in self._file_by_name.items():
            if name not in self._settled_names and (holders := self.list_holders(name)):
                self._plan_repair(file, holders, silent_roots, name in urgent_names, now)
            elif name in urgent_names:
                self._plan_verification(file, self.list_holders(name), is_required=True)

    def list_holders(self, name: str) -> list[str]:
        """Return the listed roots with a copy that is not known to be corrupt."""
        return [root for root in self._roots_by_name[name] if (root, name) not in self._states.corrupt]

    def has_copy(self, file: FileRecord) -> bool:
        """Return whether a listed copy has been verified."""
        return any((root, file.name) in self._states.intact for root in self._roots_by_name[file.name])

    def list_unlisted_roots(self, file: FileRecord) -> list[str]:
        """Return the roots that are known to have had a copy of `file`, and whose listing is missing."""
        return [root for root in self._list_known_roots(file) if root not in self.names_by_root]

    def find_absence_start(self, file: FileRecord, now: float) -> float:
        """Return since when `file` has certainly had no reachable copy: `now`, unless its unlisted roots have left."""
        roots = self.list_unlisted_roots(file)
        if self.list_holders(file.name) or not self._placement.nodes.keys().isdisjoint(roots):
            return now
        return max([self._placement.started_at, *map(self._placement.get_change_time, roots)])

    def describe_copies(self, file: FileRecord, absent_since: float, now: float) -> str:
        """Say why each known copy of `file` is unusable. No audit has verified one since `absent_since`."""

        def describe_copy(root: str) -> str:
            if root not in self._placement.nodes:
                left_at = max(self._placement.started_at, self._placement.get_change_time(root))
                return f"not attached for {now - min(left_at, absent_since):.0f} s"
            if root not in self.names_by_root:
                return f"no listing for {now - absent_since:.0f} s"
            if file.name not in self.names_by_root[root]:
                return "not in its listing"
            is_corrupt = (root, file.name) in self._states.corrupt
            return "corrupt" if is_corrupt else f"not verified for {now - absent_since:.0f} s"

        return "; ".join(f"{root}: {describe_copy(root)}" for root in self._list_known_roots(file))

    def list_target_sites(self, copies: list[Copy]) -> set[str]:
        nodes = self._placement.nodes
        return {nodes[copy.target_root].site for copy in copies if copy.target_root in nodes}

    def take_surplus(self, is_obsolete: Callable[[str], bool]) -> dict[str, list[str]]:
        """Return the names to delete, by root.

        A file that nothing refers to stays unless it `is_obsolete`. A copy that no record names stays until all targets
        have a verified one, and none of them is draining.
        """
        recorded = {(root, file.name) for file in self._unsettled_files for root in file.replicas}

        def is_surplus(root: str, name: str) -> bool:
            if name not in self._file_by_name:
                return is_obsolete(name)
            targets = self._targets_by_name.get(name, (root,))
            return (root, name) not in recorded and root not in targets and self._is_placed(name)

        surplus = {}
        for root, names in self.names_by_root.items():
            if deleted_names := sorted(name for name in names - self._settled_names if is_surplus(root, name)):
                surplus[root] = deleted_names
                names.difference_update(deleted_names)
                for name in deleted_names:
                    self._roots_by_name[name].remove(root)
                if files := [file for file in self.unverified_files.pop(root, ()) if file.name in names]:
                    self.unverified_files[root] = files
        return surplus

    def list_unreferenced_names(self) -> set[str]:
        return set[str]().union(*self.names_by_root.values()).difference(self._file_by_name)

    def record_copies(self, copies: list[Copy]) -> None:
        for file, _, root in copies:
            if root not in self._roots_by_name[file.name]:
                self._roots_by_name[file.name].append(root)
            self.names_by_root.setdefault(root, set()).add(file.name)
            self._states.record_state(root, file.name, is_intact=True)
            if root not in file.replicas:
                self._states.unrecorded_roots_by_name.setdefault(file.name, set()).add(root)

    def find_moved_files(self) -> ReplicasByName:
        """Return the current replicas of each file that some record describes differently."""
        names = {file.name for file in self._unsettled_files}
        replicas_by_name = {name: self._list_current_replicas(self._file_by_name[name]) for name in names}
        return {
            file.name: replicas
            for file in self._unsettled_files
            if set(replicas := replicas_by_name[file.name]) != set(file.replicas)
        }

    def list_current_copies(self, moved: ReplicasByName) -> set[tuple[str, str]]:
        """Return each (root, name), but only one settled name for each root."""
        copies = {(root, file.name) for file in self._unsettled_files for root in moved.get(file.name, file.replicas)}
        for root, names in self.names_by_root.items():
            copies.update((root, name) for name in itertools.islice(filter(self._settled_names.__contains__, names), 1))
        return copies

    def list_stranded_files(self, moved: ReplicasByName, excluded_roots: frozenset[str]) -> list[FileRecord]:
        """Return the records of manifests that name no holder outside `excluded_roots`, although there is one."""
        return [
            file
            for file in self.inventory.manifest_files
            if file.name in moved
            and (holders := set(self.list_holders(file.name)) - excluded_roots)
            and holders.isdisjoint(file.replicas)
        ]

    def _list_known_roots(self, file: FileRecord) -> list[str]:
        unrecorded_roots = sorted(self._states.unrecorded_roots_by_name.get(file.name, ()))
        return list(dict.fromkeys([*file.replicas, *self._moved.get(file.name, ()), *unrecorded_roots]))

    def _update_unrecorded_roots(self) -> None:
        """A root without a listing keeps its copies, although `moved` may name others in their place."""
        previous, current = self._states.unrecorded_roots_by_name, {}
        for name in self._file_by_name.keys() & previous.keys() | {file.name for file in self._unsettled_files}:
            roots = {root for root in previous.get(name, ()) if root not in self.names_by_root}
            if roots := roots.union(self._roots_by_name[name]).difference(self._file_by_name[name].replicas):
                current[name] = roots
        self._states.unrecorded_roots_by_name = current

    def _find_settled_names(self) -> set[str]:
        """Return the files that are on exactly their recorded replicas, need no move, and have no suspect copy.

        Most files are, so this pass decides the cost of a large audit.
        """
        states, placement = self._states, self._placement
        if states.suspects_all:
            return set()
        unsettled_names = states.suspect_names.union(name for _, name in states.corrupt)

        @functools.cache  # A writer sends its files to the same few nodes.
        def are_settled(holders: tuple[str, ...], replicas: tuple[str, ...]) -> bool:
            is_placed = set(holders) == set(replicas) and placement.is_sufficient(holders)
            return is_placed and states.suspect_roots.isdisjoint(holders)

        for file in self.files:
            if not are_settled(tuple(self._roots_by_name[file.name]), file.replicas):
                unsettled_names.add(file.name)
        return self._file_by_name.keys() - unsettled_names

    def _plan_repair(
        self, file: FileRecord, holders: list[str], silent_roots: set[str], is_urgent: bool, now: float
    ) -> None:
        placement, states, name = self._placement, self._states, file.name
        may_wait = not is_urgent and placement.draining_roots.isdisjoint(holders)
        awaited_roots = {
            root
            for root in file.replicas
            if root in silent_roots and may_wait and placement.is_expected_back(root, holders[0], now)
        }
        absent_roots = silent_roots - awaited_roots if awaited_roots else silent_roots
        targets = placement.choose_replicas(file, holders, absent_roots, states)
        self._targets_by_name[name] = targets
        for target in targets:
            if target not in holders and target not in silent_roots:
                self.copies.append(Copy(file, self._choose_source(name, holders, target), target))
        self._plan_verification(file, holders, is_urgent or not set(self._roots_by_name[name]).issubset(targets))

    def _plan_verification(self, file: FileRecord, holders: list[str], is_required: bool) -> None:
        states, name = self._states, file.name
        for root in holders:
            is_due = not states.is_verified(root, name) and (is_required or states.is_suspect(root, name))
            if is_due and self._can_verify_more(root):
                self.unverified_files[root].append(file)
                self._verified_bytes[root] += file.size

    def _can_verify_more(self, root: str) -> bool:
        file_count = len(self.unverified_files.get(root, ()))
        return self._verified_bytes[root] < MAX_VERIFIED_BYTES and file_count < MAX_VERIFIED_FILE_COUNT

    def _choose_source(self, name: str, holders: list[str], target: str) -> str:
        nodes = self._placement.nodes

        def build_sort_key(root: str) -> tuple[bool, bool, int]:
            is_remote = target in nodes and nodes[root].site != nodes[target].site
            return root in self._states.failed_sources, is_remote, hash_text(root + name)

        return min(holders, key=build_sort_key)

    def _is_placed(self, name: str) -> bool:
        """Return whether every target has a listed, verified copy, and is not draining."""
        roots = set(self._roots_by_name[name]) - self._placement.draining_roots
        return all(root in roots and (root, name) in self._states.intact for root in self._targets_by_name[name])

    def _list_current_replicas(self, file: FileRecord) -> tuple[str, ...]:
        """A holder is replaced only by verified copies."""
        name = file.name
        if not (holders := self.list_holders(name)):
            return self._moved.get(name, file.replicas)
        targets = self._targets_by_name[name]
        needs_verification = not set(holders).issubset(targets)
        confirmed = [
            root
            for root in targets
            if root in holders and (not needs_verification or (root, name) in self._states.intact)
        ]
        count = len(targets) if len(confirmed) == len(targets) else max(len(targets), len(file.replicas))
        recorded_holders = [root for root in file.replicas if root in holders]
        roots = list(dict.fromkeys([*confirmed, *recorded_holders, *holders, *file.replicas]))
        placement = self._placement
        loses_site = placement.diversity.has_several_sites and placement.spans_sites(holders) > placement.spans_sites(
            confirmed
        )
        # A draining holder does not wait for a third copy that keeps failing, unless it has the last at a second site.
        if len(confirmed) >= MIN_COPY_COUNT and not loses_site:
            is_copying = not self._states.failed_targets.issuperset(set(targets).difference(confirmed))
            kept_roots = [*confirmed, *(self._moved.get(name, file.replicas) if is_copying else ())]
            roots = [root for root in roots if root in kept_roots or root not in placement.draining_roots]
        return tuple(roots[:count])
