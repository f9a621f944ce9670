"""What the leader keeps about the derived files of one query between audits."""

import logging
import math
from collections.abc import Container
from dataclasses import dataclass, field
from typing import NamedTuple

from livehist.master.derived.audit import Audit, Copy, References, ReplicasByName
from livehist.master.derived.copy_states import CopyStates
from livehist.master.derived.placement import MIN_COPY_COUNT, CopyPlacement
from livehist.model.derived import compute_listing_digest, parse_rank
from livehist.model.files import FileRecord

MIN_AUDIT_INTERVAL_SECONDS = 1.0  # These three limit the audits of one query that changed references or digests cause.
LISTINGS_PER_SECOND = 100
FILES_PER_SECOND = 10_000

logger = logging.getLogger(__name__)


class RepairOutcome(NamedTuple):
    """`corrupt_names_by_root` has each root that has hashed its files. Of `failed_copies`, some had a `ReadError`."""

    durable_copies: list[Copy]
    failed_copies: list[Copy]
    unreadable_copies: list[Copy]
    corrupt_names_by_root: dict[str, set[str]]
    errors: list[str]

    @property
    def has_progressed(self) -> bool:
        return bool(self.durable_copies or self.corrupt_names_by_root)


@dataclass
class QueryFiles:
    references: References = field(default_factory=References)
    digests_by_root: dict[str, int | None] = field(default_factory=dict)  # Of each root that may hold some.
    listed_roots: set[str] = field(default_factory=set)  # At any audit of this term.
    needed_roots: set[str] = field(default_factory=set)
    held_names_by_root: dict[str, str] = field(default_factory=dict)  # One needed file that each root may hold.
    outdated_roots: set[str] = field(default_factory=set)  # Those of the manifests that are being replaced.
    dispensable_roots: set[str] = field(default_factory=set)  # Draining ones whose files have a copy that stays.
    missing_copies: set[tuple[str, str]] = field(default_factory=set)  # Each (root, name) is absent or corrupt.
    # The files that the query may still save or publish.
    unsaved_names_by_root: dict[str, set[str]] = field(default_factory=dict)
    abandoned_names: frozenset[str] = frozenset()  # Unsaved ones whose outputs no site has.
    ignored_names: frozenset[str] = frozenset()  # `abandoned_names` when the last audit started.
    has_publication: bool = False  # From its start until the query has ended.
    states: CopyStates = field(default_factory=CopyStates)
    late_suspect_names: set[str] = field(default_factory=set)  # The running repair's outcome may be older.
    known_names: set[str] = field(default_factory=set)  # Referenced during this term, but of no job in the history.
    checked_names: set[str] = field(default_factory=set)  # The saved files that an audit or a check has seen.
    needs_audit: bool = True  # Otherwise only commits have happened since the last one.
    file_count: int = 0  # At the last audit or check.
    failed_audit_count: int = 0
    error: str = ""
    scrub_at: float = math.inf
    moved: ReplicasByName = field(default_factory=dict)
    is_audited: bool = False
    new_files: list[FileRecord] | None = None  # Those that awaited publication when the running audit started.
    audit: Audit | None = None
    audit_started_at: float = -math.inf

    @property
    def audit_interval(self) -> float:
        return max(
            MIN_AUDIT_INTERVAL_SECONDS,
            len(self.digests_by_root) / LISTINGS_PER_SECOND,
            self.file_count / FILES_PER_SECOND,
        )

    @property
    def next_audit_at(self) -> float:
        return self.audit_started_at + self.audit_interval

    def may_skip_audit(self, placement: CopyPlacement) -> bool:
        """Return whether a check of the newly saved files suffices. A drain must also know the unsaved ones."""
        is_draining = not placement.draining_roots.isdisjoint(self.digests_by_root)
        return self.is_audited and not (self.needs_audit or self.has_publication or is_draining)

    def record_check(self, files: list[FileRecord], placement: CopyPlacement) -> bool:
        """`files` are newly saved, and on all their replicas. Return False, and change nothing, if that is too few."""
        replica_lists = {file.replicas for file in files}
        roots = set[str]().union(*replica_lists)
        has_changed = any(placement.get_change_time(root) > self.audit_started_at for root in roots)
        if has_changed or not all(map(placement.is_sufficient, replica_lists)):
            return False
        self.checked_names.update(file.name for file in files)
        self.file_count += len(files)
        self.needed_roots |= roots
        self.digests_by_root |= dict.fromkeys(roots)
        return True

    def list_unavailable_files(self, files: list[FileRecord], attached_roots: Container[str]) -> list[FileRecord]:
        """Return those of the query's `files` of which no attached node has an intact copy."""
        return [
            file
            for file in files
            if not any(
                root in attached_roots and (root, file.name) not in self.missing_copies
                for root in self.moved.get(file.name, file.replicas)
            )
        ]

    def record_repair(self, audit: Audit, outcome: RepairOutcome, placement: CopyPlacement) -> None:
        """`error` is empty afterwards unless the audit must be repeated."""
        self.audit, self.new_files, self.is_audited = None, None, not audit.inventory.error
        self.file_count = len(audit.files)
        self.checked_names = {file.name for file in audit.inventory.saved_files if self.references.is_running}
        refusing_roots = {copy.target_root for copy in outcome.failed_copies if copy not in outcome.unreadable_copies}
        has_progressed = outcome.has_progressed or not refusing_roots <= self.states.failed_targets  # Others remain.
        self._record_outcome(audit, outcome, placement)
        self._record_replicas(audit, placement)
        self.error = next(iter(outcome.errors + self._list_obstacles(audit, placement)), "")
        self.failed_audit_count = self.failed_audit_count + 1 if self.error and not has_progressed else 0

    def _record_outcome(self, audit: Audit, outcome: RepairOutcome, placement: CopyPlacement) -> None:
        """A failed read makes its source suspect. Only a repeated one is charged to the target."""
        states = self.states
        for root, corrupt_names in outcome.corrupt_names_by_root.items():
            for file in audit.unverified_files[root]:
                states.record_state(root, file.name, is_intact=file.name not in corrupt_names)
            if corrupt_names:
                logger.warning("%s has %d corrupt files, such as %s", root, len(corrupt_names), min(corrupt_names))
        audit.record_copies(outcome.durable_copies)
        if len(outcome.durable_copies) == len(audit.copies) and not audit.unverified_files:
            states.failed_sources, states.failed_targets = set(), set()
        states.failure_counts_by_site.update(audit.list_target_sites(outcome.failed_copies))
        for copy in outcome.failed_copies:
            if copy not in outcome.unreadable_copies or copy.source_root in states.failed_sources:
                states.failed_targets.add(copy.target_root)
        for root in {copy.source_root for copy in outcome.unreadable_copies} - states.failed_sources:
            states.failed_sources.add(root)
            states.suspect_root(root)
        for root in placement.nodes.keys() & audit.names_by_root.keys():
            if placement.get_change_time(root) > self.audit_started_at:
                states.suspect_root(root)

    def _record_replicas(self, audit: Audit, placement: CopyPlacement) -> None:
        self.moved = audit.find_moved_files()
        copies, manifest_files = audit.list_current_copies(self.moved), audit.inventory.manifest_files
        self.outdated_roots = {root for file in manifest_files if file.name in self.moved for root in file.replicas}
        self.needed_roots = self.outdated_roots.union(root for root, _ in copies)
        for file in audit.list_stranded_files(self.moved, placement.draining_roots):
            copies.update((root, file.name) for root in file.replicas)
        self.held_names_by_root = {root: name for root, name in copies if name in audit.names_by_root.get(root, {name})}
        self.missing_copies = {
            (root, name)
            for root, name in copies
            if root in audit.names_by_root and root not in audit.list_holders(name)
        }
        self.dispensable_roots = set(placement.draining_roots)
        for file in audit.files if placement.draining_roots else ():
            holders = set(audit.list_holders(file.name))
            staying_count = len(holders - placement.draining_roots)
            if not staying_count:
                self.dispensable_roots -= holders
            if staying_count < MIN_COPY_COUNT:  # The record may name another draining holder instead.
                self.held_names_by_root |= dict.fromkeys(holders & placement.draining_roots, file.name)
        self.unsaved_names_by_root = self._find_unsaved_files(audit)
        self.digests_by_root |= dict.fromkeys(audit.inventory.names_by_root)
        for root, names in audit.names_by_root.items():
            self.digests_by_root[root] = compute_listing_digest(names)
            if not names and root not in self.needed_roots:
                del self.digests_by_root[root]

    def _find_unsaved_files(self, audit: Audit) -> dict[str, set[str]]:
        """Before the publication, an unreferenced file of a saved chunk is that of an attempt which has lost."""
        if not self.references.is_running and self.references == audit.inventory.references:
            return {}
        saved_ranks = set() if self.has_publication else {parse_rank(file.name) for file in audit.inventory.saved_files}
        unreferenced_names = audit.list_unreferenced_names() - self.ignored_names
        names = {name for name in unreferenced_names if parse_rank(name) not in saved_ranks}
        return {root: names & listing for root, listing in audit.names_by_root.items() if not names.isdisjoint(listing)}

    def _list_obstacles(self, audit: Audit, placement: CopyPlacement) -> list[str]:
        """Return the reasons, other than failed calls, for which the audit must be repeated."""
        silent_roots = [root for root in placement.nodes if self.digests_by_root.get(root, 0) is None]
        obstacles = [audit.inventory.error] if audit.inventory.error else []
        obstacles += [f"{root} has not listed its files" for root in silent_roots]
        for root in sorted(placement.draining_roots & self.held_names_by_root.keys()):
            name = self.held_names_by_root[root]
            reason = "has not been replaced" if audit.list_holders(name) else "has no intact, reachable source"
            obstacles.append(f"the copy of {name} on {root} {reason}")
        vacant_roots = {  # The records of saved files never change, so a substitute for a full node is temporary.
            root
            for file in audit.inventory.saved_files
            if file.name in self.moved
            for root in file.replicas
            if file.name not in audit.names_by_root.get(root, {file.name})
        }
        return obstacles + [f"{root} lacks its saved files" for root in sorted(vacant_roots - placement.draining_roots)]
