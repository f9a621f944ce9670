"""What the leader has learned about the copies of one query's files, beyond their names."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field


@dataclass
class CopyStates:
    """A copy is a pair (root, file name). It is neither `intact` nor `corrupt` until its node has hashed it.

    Every copy of `suspect_names` and on `suspect_roots` needs that verification, and with `suspects_all` any other too.
    `failed_sources` and `failed_targets` are the roots of the transfers that have failed since the last clean repair.
    `failure_counts_by_site` has the number of repairs in which a transfer to each site has failed.
    `unrecorded_roots_by_name` has the copies that have been seen or made, and that no record names.
    """

    intact: set[tuple[str, str]] = field(default_factory=set)
    corrupt: set[tuple[str, str]] = field(default_factory=set)
    suspect_names: set[str] = field(default_factory=set)
    suspect_roots: set[str] = field(default_factory=set)
    suspects_all: bool = False
    failed_sources: set[str] = field(default_factory=set)
    failed_targets: set[str] = field(default_factory=set)
    failure_counts_by_site: Counter[str] = field(default_factory=Counter)
    unrecorded_roots_by_name: dict[str, set[str]] = field(default_factory=dict)

    def is_verified(self, root: str, name: str) -> bool:
        return (root, name) in self.intact or (root, name) in self.corrupt

    def is_suspect(self, root: str, name: str) -> bool:
        return self.suspects_all or root in self.suspect_roots or name in self.suspect_names

    def suspect_files(self, names: Iterable[str]) -> None:
        self.suspect_names |= (name_set := set(names))
        self.intact = {(root, name) for root, name in self.intact if name not in name_set}

    def suspect_root(self, root: str) -> None:
        """Its files may have changed in either direction."""
        self.suspect_roots.add(root)
        self.intact = {copy for copy in self.intact if copy[0] != root}
        self.corrupt = {copy for copy in self.corrupt if copy[0] != root}

    def suspect_all(self) -> None:
        self.suspects_all = True
        self.intact.clear()

    def record_state(self, root: str, name: str, is_intact: bool) -> None:
        (self.corrupt if is_intact else self.intact).discard((root, name))
        (self.intact if is_intact else self.corrupt).add((root, name))

    def clear_suspicions(self, listed_roots: Iterable[str]) -> None:
        """Call this once every suspect copy on `listed_roots` has been verified."""
        self.suspect_names, self.suspects_all = set(), False
        self.suspect_roots.difference_update(listed_roots)
