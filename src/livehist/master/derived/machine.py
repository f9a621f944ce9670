"""The state machine for the repair, publication and collection of derived files. It performs no I/O.

A query's files are audited when their references change, when a store's digest of their names differs from that of
the last audit, and before they are published. A store is asked for its digests at each new incarnation of its node.
"""

import math
from collections import Counter, deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from livehist.master.derived import placement
from livehist.master.derived.audit import Audit, Copy, Inventory, References, ReplicasByName
from livehist.master.derived.placement import Placement, StoreNode
from livehist.master.derived.publication import Publication, Task
from livehist.model.derived import PartsByTarget, compute_listing_digest
from livehist.model.files import FileRecord

RETRY_SECONDS = 5.0
SWEEP_INTERVAL_SECONDS = 300.0  # Finds the files of queries that ended before their first commit.
MAX_CONCURRENT_INVENTORIES = 8  # Those for publications are exempt.
MIN_AUDIT_INTERVAL_SECONDS = 1.0  # These two limit the audits of one query that changed references or digests cause.
LISTINGS_PER_SECOND = 100


class RequestDigests(NamedTuple):
    """Answer with `receive_digests`."""

    root: str


class TakeInventory(NamedTuple):
    """Load the files of `references`, list `roots` and those files' replicas, and then confirm the leader's term.

    Answer with `set_references` and `receive_inventory`.
    """

    query_id: str
    references: References
    roots: set[str]


class RepairFiles(NamedTuple):
    """Answer with `finish_repair`."""

    query_id: str
    user: str
    deleted_names_by_root: dict[str, list[str]]
    copies: list[Copy]


class UpdateManifests(NamedTuple):
    """Replace those of `manifest_blobs` that no running query reads. Answer with `finish_update`."""

    query_id: str
    manifest_blobs: frozenset[str]
    replicas_by_name: ReplicasByName


class StartAttempt(NamedTuple):
    """Answer with `finish_attempt`."""

    publication: Publication
    task: Task
    root: str


class EndPublication(NamedTuple):
    """It has its outcome."""

    query_id: str


Command = RequestDigests | TakeInventory | RepairFiles | UpdateManifests | StartAttempt | EndPublication


@dataclass
class _QueryFiles:
    """What is kept about the files of one query between audits."""

    references: References = field(default_factory=References)
    digests_by_root: dict[str, int | None] = field(default_factory=dict)  # Of each root that may hold some.
    needed_roots: set[str] = field(default_factory=set)
    failed_roots: set[str] = field(default_factory=set)
    moved: ReplicasByName = field(default_factory=dict)
    is_audited: bool = False
    new_files: list[FileRecord] | None = None  # Those that awaited publication when the running audit started.
    audit: Audit | None = None
    audit_started_at: float = -math.inf

    @property
    def audit_interval(self) -> float:
        return max(MIN_AUDIT_INTERVAL_SECONDS, len(self.digests_by_root) / LISTINGS_PER_SECOND)


class DerivedMachine:
    def __init__(self) -> None:
        self.placement = Placement()
        self._files_by_query: dict[str, _QueryFiles] = {}
        self._publications: dict[str, Publication] = {}
        self._audit_times: dict[str, float] = {}  # By query ID.
        self._auditing_ids: set[str] = set()
        self._inventory_count = 0
        self._sweep_times: dict[str, float] = {}  # By root.
        self._sweeping_roots: set[str] = set()
        self._absence_deadlines = deque[float]()
        self._busy_counts = Counter[str]()  # Running attempts, by root.
        self._commands: list[Command] = []

    def list_query_ids(self) -> list[str]:
        return list(self._files_by_query)

    def get_moved_files(self, query_id: str) -> ReplicasByName:
        """Return the current replicas of the query's files whose records are outdated."""
        return self._files_by_query.get(query_id, _QueryFiles()).moved

    def is_needed(self, root: str) -> bool:
        """Return whether `root` is, or may be, a replica of a referenced file."""
        return any(root in files.needed_roots or not files.is_audited for files in self._files_by_query.values())

    def set_nodes(self, nodes: Mapping[str, StoreNode], now: float) -> None:
        if changed_roots := self.placement.set_nodes(nodes, now):
            self._sweep_times |= dict.fromkeys(changed_roots, now)
            self._absence_deadlines.append(now + placement.MAX_ABSENCE_SECONDS)

    def set_draining_roots(self, roots: frozenset[str], now: float) -> None:
        self._request_audits(roots - self.placement.draining_roots, now)
        self.placement.draining_roots = roots

    def set_references(self, references_by_query: Mapping[str, References], now: float) -> None:
        for query_id in {**self._files_by_query, **references_by_query}:
            files = self._files_by_query.get(query_id) or self._add_query(query_id)
            if (references := references_by_query.get(query_id, References())) != files.references:
                if files.references.is_running and not references.is_running:  # Lost attempts have left files anywhere.
                    self._sweep_times |= dict.fromkeys(self.placement.nodes, now)
                files.references = references
                self._request_audit(query_id, now + files.audit_interval)

    def add_publication(self, publication: Publication) -> None:
        self._publications[publication.job.query_id] = publication
        self._add_query(publication.job.query_id)

    def remove_publication(self, query_id: str) -> None:
        self._publications.pop(query_id, None)

    def receive_digests(self, root: str, digests_by_query: Mapping[str, int] | None, now: float) -> None:
        """`digests_by_query` is None if the call has failed."""
        self._sweeping_roots.remove(root)
        self._sweep_times.setdefault(
            root, now + (RETRY_SECONDS if digests_by_query is None else SWEEP_INTERVAL_SECONDS)
        )
        if digests_by_query is None:
            return
        for query_id in digests_by_query:
            self._add_query(query_id).digests_by_root.setdefault(root, None)
        for query_id, files in self._files_by_query.items():
            is_outdated = root in files.digests_by_root and (
                files.digests_by_root[root] != digests_by_query.get(query_id, compute_listing_digest(()))
            )
            if is_outdated or query_id in self._auditing_ids:  # That audit may have listed the previous disk.
                self._request_audit(query_id, files.audit_started_at + files.audit_interval)

    def receive_inventory(self, query_id: str, inventory: Inventory | None, now: float) -> None:
        """`inventory` is None if the referenced files could not be loaded.

        A file is deleted only if it was listed before the leader confirmed its term and then found the references
        unchanged and the query not running. No partial that names it can commit after that.
        """
        self._inventory_count -= 1
        files = self._files_by_query[query_id]
        if inventory is None:
            self.finish_update(query_id, now)
            return
        audit = files.audit = Audit(inventory, files.new_files, self.placement, files.failed_roots, now)
        may_delete = inventory.references == files.references and not files.references.is_running
        surplus = audit.take_surplus() if may_delete else {}
        self._commands.append(RepairFiles(query_id, files.references.user, surplus, audit.copies))

    def finish_repair(self, query_id: str, durable_copies: list[Copy], has_failed: bool, now: float) -> None:
        files = self._files_by_query[query_id]
        audit, files.audit, files.new_files, files.is_audited = files.audit, None, None, True
        assert audit is not None
        audit.record_copies(durable_copies)
        files.failed_roots = {copy.target_root for copy in set(audit.copies).difference(durable_copies)}
        files.moved = audit.find_moved_files()
        files.needed_roots = audit.list_needed_roots(files.moved)
        files.digests_by_root |= dict.fromkeys(audit.inventory.names_by_root)
        for root, names in audit.names_by_root.items():
            files.digests_by_root[root] = compute_listing_digest(names)
            if not names and root not in files.needed_roots:
                del files.digests_by_root[root]
        if publication := self._publications.get(query_id):
            publication.receive_audit(audit, files.moved, now)
        has_failed |= any(files.digests_by_root.get(root, 0) is None for root in self.placement.nodes)
        if has_failed or durable_copies or publication or files.needed_roots & self.placement.draining_roots:
            self._request_audit(query_id, now + RETRY_SECONDS)
        if any(file.name in files.moved for file in audit.inventory.manifest_files):
            self._commands.append(UpdateManifests(query_id, files.references.manifest_blobs, files.moved))
            return
        self._auditing_ids.remove(query_id)
        if files.references == References() and query_id not in self._audit_times:
            del self._files_by_query[query_id]

    def finish_update(self, query_id: str, now: float) -> None:
        self._auditing_ids.remove(query_id)
        self._request_audit(query_id, now + RETRY_SECONDS)

    def finish_attempt(self, attempt: StartAttempt, result: PartsByTarget | str, now: float) -> None:
        self._busy_counts[attempt.root] -= 1
        attempt.publication.finish_attempt(attempt.task, attempt.root, result, now)

    def take_commands(self, now: float) -> list[Command]:
        self._advance_publications(now)
        while self._absence_deadlines and self._absence_deadlines[0] <= now:
            self._absence_deadlines.popleft()
            needed_roots = set[str]().union(*(files.needed_roots for files in self._files_by_query.values()))
            self._request_audits(needed_roots.difference(self.placement.nodes), now)
        for root in [root for root, time in self._sweep_times.items() if time <= now]:
            if root not in self._sweeping_roots:
                del self._sweep_times[root]
                if root in self.placement.nodes:
                    self._sweeping_roots.add(root)
                    self._commands.append(RequestDigests(root))
        for query_id in [query_id for query_id, time in self._audit_times.items() if time <= now]:
            has_capacity = self._inventory_count < MAX_CONCURRENT_INVENTORIES or query_id in self._publications
            if has_capacity and query_id not in self._auditing_ids:
                self._start_audit(query_id, now)
        commands, self._commands = self._commands, []
        return commands

    def _add_query(self, query_id: str) -> _QueryFiles:
        return self._files_by_query.setdefault(query_id, _QueryFiles())

    def _request_audit(self, query_id: str, time: float) -> None:
        self._audit_times[query_id] = min(time, self._audit_times.get(query_id, math.inf))

    def _request_audits(self, roots: Iterable[str], now: float) -> None:
        for query_id, files in self._files_by_query.items():
            if not files.needed_roots.isdisjoint(roots):
                self._request_audit(query_id, now)

    def _start_audit(self, query_id: str, now: float) -> None:
        files, publication = self._files_by_query[query_id], self._publications.get(query_id)
        del self._audit_times[query_id]
        self._auditing_ids.add(query_id)
        self._inventory_count += 1
        files.audit_started_at = now
        files.new_files = None if publication is None else publication.unaudited_files
        roots = set(files.digests_by_root).union(*(file.replicas for file in files.new_files or ()))
        self._commands.append(TakeInventory(query_id, files.references, roots))

    def _advance_publications(self, now: float) -> None:
        for query_id, publication in list(self._publications.items()):
            was_waiting = publication.unaudited_files is not None
            for task, root in publication.start_attempts(self.placement.count_slots(), self._busy_counts, now):
                self._commands.append(StartAttempt(publication, task, root))
            if publication.has_ended:
                self.remove_publication(query_id)
                self._commands.append(EndPublication(query_id))
            elif publication.unaudited_files is not None and not was_waiting:
                self._request_audit(query_id, now)
