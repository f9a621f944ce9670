"""The state machine for the repair, publication and collection of derived files. It performs no I/O.

A query's files are audited when their references change, when a store's digest of their names differs from that of
the last audit, when a copy is suspect, and before they are published. A store is asked for its digests at each new
incarnation of its node. The commits of a running query cause only a check of their own files, unless one lacks a copy.
"""

import itertools
import logging
import math
import operator
from collections import Counter, deque
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from livehist.master.derived import placement
from livehist.master.derived.audit import Audit, Copy, Inventory, References, ReplicasByName
from livehist.master.derived.placement import CopyPlacement, Diversity, StoreNode, hash_text
from livehist.master.derived.publication import Publication, Task
from livehist.master.derived.query_files import FILES_PER_SECOND, QueryFiles, RepairOutcome
from livehist.model.derived import JobTag, PartsByTarget, compute_listing_digest, parse_job_tag, parse_query_id
from livehist.model.files import FileRecord

RETRY_SECONDS = 5.0
MAX_RETRY_FACTOR = 60
SWEEP_INTERVAL_SECONDS = 300.0  # Finds the files of queries that ended before their first commit.
MAX_CONCURRENT_INVENTORIES = 8  # Those for publications are exempt.
SCRUB_INTERVAL_SECONDS = 86_400.0  # Every copy is hashed this often.
MAX_FAILED_AUDIT_COUNT = 3  # A drain fails after this many audits in a row have failed without any progress.

logger = logging.getLogger(__name__)


class RequestDigests(NamedTuple):
    """Answer with `receive_digests`."""

    root: str
    is_draining: bool


class TakeInventory(NamedTuple):
    """Load the files of `references`, list `roots` and those files' replicas, and then confirm the leader's term.

    Answer with `set_references` and `receive_inventory`.
    """

    query_id: str
    references: References
    roots: set[str]


class CheckSavedFiles(NamedTuple):
    """Look for the saved files of `references` other than `checked_names` on their replicas.

    Answer with `finish_check`.
    """

    query_id: str
    references: References
    checked_names: set[str]


class RepairFiles(NamedTuple):
    """Answer with `finish_repair`. A publication waits for it if it `is_urgent`."""

    query_id: str
    user: str
    deleted_names_by_root: dict[str, list[str]]
    copies: list[Copy]
    unverified_files: dict[str, list[FileRecord]]
    is_urgent: bool
    record_count: int  # Of the inventory.


class UpdateManifests(NamedTuple):
    """Replace `manifest_blobs`; in running queries only with `restarts_jobs`. Answer with `finish_update`."""

    query_id: str
    manifest_blobs: frozenset[str]
    replicas_by_name: ReplicasByName
    restarts_jobs: bool


class StartAttempt(NamedTuple):
    """Answer with `finish_attempt`."""

    publication: Publication
    task: Task
    root: str


class EndPublication(NamedTuple):
    """It has its outcome."""

    query_id: str


StoreCommand = RequestDigests | TakeInventory | CheckSavedFiles | RepairFiles | UpdateManifests
Command = StoreCommand | StartAttempt | EndPublication


class DerivedMachine:
    """`has_job` and `is_inherited` are those of `TermLog`."""

    def __init__(
        self, has_job: Callable[[JobTag, bool], bool], is_inherited: Callable[[JobTag], bool] = lambda _: False
    ) -> None:
        self.placement = CopyPlacement()
        self._has_job, self._is_inherited = has_job, is_inherited
        self._closed_roots: frozenset[str] = (
            frozenset()
        )  # The draining ones, unless a new file could get no second copy.
        self._incarnations_by_root: dict[str, str] = {}  # The latest of every node that has attached.
        # The failed requests of each attached root whose digests are unknown since it has attached or begun to drain.
        self._failure_counts_by_unswept_root: dict[str, int] = {}
        self._files_by_query: dict[str, QueryFiles] = {}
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
        return self._files_by_query.get(query_id, QueryFiles()).moved

    def is_needed(self, root: str) -> bool:
        """Return whether `root` has, or may have, a needed copy of a referenced file."""
        return root in self._failure_counts_by_unswept_root or bool(self._list_dependents(root))

    def has_last_copy(self, root: str) -> bool:
        """Return whether the draining `root` has, or may have, a referenced file that only draining nodes hold."""
        dependents = self._list_dependents(root).values()
        is_dispensable = all(root in files.dispensable_roots for files in dependents)
        return root in self._failure_counts_by_unswept_root or not is_dispensable

    def find_damaged_files(self, query_id: str) -> QueryFiles | None:
        """Return the query's state, unless every recorded copy of its files is known to be reachable."""
        files = self._files_by_query.get(query_id, QueryFiles())
        is_whole = files.is_audited and not files.missing_copies and files.needed_roots <= self.placement.nodes.keys()
        return None if is_whole else files

    def holds_files(self, root: str) -> bool:
        return any(root in files.held_names_by_root for files in self._files_by_query.values())

    def list_unsaved_files(self, root: str) -> dict[str, set[str]]:
        """Return the names of the files on `root` to which the next commits may refer, by query ID."""
        items = self._files_by_query.items()
        return {query_id: names for query_id, files in items if (names := files.unsaved_names_by_root.get(root))}

    def abandon_files(self, query_id: str, names: set[str], now: float) -> None:
        """Let no drain wait for the unsaved files `names`, unless the next audit finds them referenced."""
        if not (files := self._files_by_query[query_id]).has_publication:
            files.abandoned_names |= names
            self._request_audit(query_id, now)

    def find_drain_error(self, root: str) -> str | None:
        """Return why the files of `root` are not moving, if that has lasted for several audits."""
        if self._failure_counts_by_unswept_root.get(root, 0) >= MAX_FAILED_AUDIT_COUNT:
            return f"{root} does not list its files"
        for query_id, files in self._list_dependents(root).items():
            if files.failed_audit_count >= MAX_FAILED_AUDIT_COUNT:
                return f"the files of query {query_id} cannot be moved: {files.error}"
        return None

    def restart_drain(self, root: str, now: float) -> None:
        """Forget earlier failures, whose cause may have been removed."""
        if root in self._failure_counts_by_unswept_root:
            self._failure_counts_by_unswept_root[root] = 0
        for query_id, files in self._list_dependents(root).items():
            files.failed_audit_count, files.states.failed_targets = 0, set()
            self._request_audit(query_id, now)

    def set_nodes(self, nodes: Mapping[str, StoreNode], now: float) -> None:
        diversity = self.placement.diversity
        if changed_roots := self.placement.set_nodes(nodes, now):
            self._request_first_sweeps(changed_roots, now)
            self._absence_deadlines.append(now + placement.MAX_ABSENCE_SECONDS)
            for root in filter(nodes.__contains__, changed_roots):
                if self._incarnations_by_root.setdefault(root, nodes[root].incarnation) != nodes[root].incarnation:
                    self._incarnations_by_root[root] = nodes[root].incarnation
                    self._suspect_root(root)
            self._use_new_nodes(diversity)
            self._update_closed_roots(now)
            for query_id, files in self._files_by_query.items():
                if files.moved and not files.needed_roots.isdisjoint(
                    changed_roots
                ):  # A reader may need the others now.
                    self._request_audit(query_id, files.next_audit_at)

    def set_draining_roots(self, roots: frozenset[str], now: float) -> None:
        diversity, new_roots = self.placement.diversity, roots - self.placement.draining_roots
        for query_id, files in self._files_by_query.items() if new_roots else ():
            files.dispensable_roots -= new_roots
            if not new_roots.isdisjoint(files.digests_by_root):
                files.states.intact.clear()
                self._request_audit(query_id, now)
        self.placement.set_draining_roots(roots)
        self._use_new_nodes(diversity)
        self._request_first_sweeps(sorted(new_roots), now)
        self._update_closed_roots(now)

    def suspect_files(self, names: Iterable[str]) -> None:
        """Have every copy of `names` verified. Other names than those of derived files are ignored."""
        for query_id, group in itertools.groupby(sorted(names), parse_query_id):
            if files := self._files_by_query.get(query_id):
                files.states.suspect_files(group_names := list(group))
                if files.audit is not None:
                    files.late_suspect_names.update(group_names)
                self._request_audit(query_id, files.next_audit_at)

    def set_references(self, references_by_query: Mapping[str, References], now: float) -> None:
        for query_id in {**self._files_by_query, **references_by_query}:
            files = self._files_by_query.get(query_id) or self._add_query(query_id)
            if (references := references_by_query.get(query_id, References())) != files.references:
                if files.references.is_running and not references.is_running:  # Lost attempts have left files anywhere.
                    self._sweep_times |= dict.fromkeys(self.placement.nodes, now)
                previous = files.references._replace(sequence=references.sequence)
                is_commit = references.is_running and references == previous
                files.references = references
                files.has_publication &= references.is_running
                self._request_audit(query_id, now + files.audit_interval, is_commit)

    def add_publication(self, publication: Publication) -> None:
        self._publications[publication.job.query_id] = publication
        files = self._add_query(publication.job.query_id)
        files.states.intact.clear()
        files.has_publication = True
        publication.moved = files.moved

    def remove_publication(self, query_id: str) -> None:
        self._publications.pop(query_id, None)

    def receive_digests(self, root: str, digests_by_query: Mapping[str, int] | None, now: float) -> None:
        """`digests_by_query` is None if the call has failed."""
        self._sweeping_roots.remove(root)
        if root not in self._sweep_times and root in self._failure_counts_by_unswept_root:
            self._failure_counts_by_unswept_root[root] += 1
            if digests_by_query is not None:
                del self._failure_counts_by_unswept_root[root]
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
                self._request_audit(query_id, files.next_audit_at)
            if is_outdated:
                files.digests_by_root[root] = None

    def receive_inventory(self, query_id: str, inventory: Inventory | str, now: float) -> None:
        """`inventory` is an error message if the referenced files could not be loaded.

        A file is deleted only if it was listed before the leader confirmed its term and then found the references
        unchanged and the query not running. No partial that names it can commit after that.
        """
        self._inventory_count -= 1
        files = self._files_by_query[query_id]
        if isinstance(inventory, str):
            files.failed_audit_count, files.error = files.failed_audit_count + 1, inventory
            self.finish_update(query_id, now)
            return
        for root in inventory.names_by_root:
            if self.placement.get_change_time(root) > files.audit_started_at:
                inventory.names_by_root[root] = None  # It may be of the node's previous disk.
        audit = files.audit = Audit(inventory, files.new_files, self.placement, files.states, files.moved, now)
        if not audit.unverified_files:
            files.states.clear_suspicions(audit.names_by_root)
        self._record_known_names(files, audit.files)
        surplus = {}
        if inventory.references == files.references and not files.references.is_running and not inventory.error:
            surplus = self._take_surplus(query_id, audit)
        files.listed_roots.update(audit.names_by_root)
        if publication := self._publications.get(query_id):  # No repair lies between the listings and its decision.
            get_search_start = self._build_search_starts(files)
            publication.receive_audit(
                audit, audit.find_moved_files(), self.placement.get_change_time, get_search_start, now
            )
        user, is_urgent = files.references.user, publication is not None
        self._commands.append(
            RepairFiles(
                query_id, user, surplus, audit.copies, audit.unverified_files, is_urgent, inventory.record_count
            )
        )

    def finish_check(self, query_id: str, new_files: list[FileRecord] | None, now: float) -> None:
        """`new_files` is None unless each replica has confirmed its copy."""
        self._inventory_count -= 1
        self._auditing_ids.remove(query_id)
        self._record_known_names(files := self._files_by_query[query_id], new_files or [])
        if new_files is None or not files.record_check(new_files, self.placement):
            self._request_audit(query_id, now)

    def finish_repair(self, query_id: str, outcome: RepairOutcome, now: float) -> None:
        files = self._files_by_query[query_id]
        audit = files.audit
        assert audit is not None
        files.record_repair(audit, outcome, self.placement)
        if publication := self._publications.get(query_id):
            publication.finish_repair(audit, files.moved, outcome)
        if files.late_suspect_names:
            files.states.suspect_files(files.late_suspect_names)
            files.late_suspect_names = set()
        if outcome.has_progressed or (publication and outcome.errors and publication.awaits_repair):
            self._request_audit(query_id, now if publication else now + files.audit_interval)
        elif publication or (files.error and not self.placement.draining_roots.isdisjoint(files.needed_roots)):
            self._request_audit(query_id, now + max(RETRY_SECONDS, files.file_count / FILES_PER_SECOND))
        elif files.error:  # A firewall may keep the copies at another site failing for good.
            self._request_audit(
                query_id, now + RETRY_SECONDS * min(max(1, files.failed_audit_count - 2), MAX_RETRY_FACTOR)
            )
        elif not files.references.is_running:
            files.states.intact.clear()
        if any(file.name in files.moved for file in audit.inventory.manifest_files):
            # A new job repeats the unsaved chunks, so a draining node stays in use until its files have been copied.
            excluded_roots = frozenset() if outcome.durable_copies else self.placement.draining_roots
            restarts_jobs = bool(audit.list_stranded_files(files.moved, excluded_roots))
            self._commands.append(
                UpdateManifests(query_id, files.references.manifest_blobs, files.moved, restarts_jobs)
            )
            return
        self._auditing_ids.remove(query_id)
        if files.references == References() and query_id not in self._audit_times:
            del self._files_by_query[query_id]

    def finish_update(self, query_id: str, now: float) -> None:
        self._files_by_query[query_id].outdated_roots.clear()
        self._auditing_ids.remove(query_id)
        self._request_audit(query_id, now + RETRY_SECONDS)

    def finish_attempt(self, attempt: StartAttempt, result: PartsByTarget | str, now: float) -> None:
        self._busy_counts -= Counter([attempt.root])  # This also drops the workers that have left.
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
                    self._commands.append(RequestDigests(root, root in self._closed_roots))
        self._request_scrubs(now)
        for query_id in [query_id for query_id, time in self._audit_times.items() if time <= now]:
            has_capacity = self._inventory_count < MAX_CONCURRENT_INVENTORIES or query_id in self._publications
            if has_capacity and query_id not in self._auditing_ids:
                self._start_audit(query_id, now)
        commands, self._commands = self._commands, []
        return commands

    def _add_query(self, query_id: str) -> QueryFiles:
        return self._files_by_query.setdefault(query_id, QueryFiles())

    def _build_search_starts(self, files: QueryFiles) -> Callable[[str], float]:
        """Return a function that says, for a file name, since when the nodes with unknown copies have been unreachable.

        An earlier leader may have copied a file to any node, including one that has not attached during this term.
        """
        roots = (files.digests_by_root.keys() | self._failure_counts_by_unswept_root.keys()) - files.listed_roots
        started_at = self.placement.started_at if self._incarnations_by_root else -math.inf  # No node may ever attach.
        start = max([started_at, *map(self.placement.get_change_time, roots)])
        return lambda name: start if self._is_inherited(parse_job_tag(name)) else -math.inf

    def _request_first_sweeps(self, roots: list[str], now: float) -> None:
        self._sweep_times |= dict.fromkeys(roots, now)
        for root in roots:
            self._failure_counts_by_unswept_root[root] = 0
            if root not in self.placement.nodes:
                del self._failure_counts_by_unswept_root[root]

    def _update_closed_roots(self, now: float) -> None:
        has_other_nodes = self.placement.diversity.copy_count >= placement.MIN_COPY_COUNT
        roots = self.placement.draining_roots if has_other_nodes else frozenset()
        self._request_first_sweeps(sorted(roots ^ self._closed_roots), now)
        self._closed_roots = roots

    def _list_dependents(self, root: str) -> dict[str, QueryFiles]:
        """Return the queries that need a copy on `root`, or whose copies there have not been audited.

        If the references are unreadable, only the node's own digests can show that it has no copy.
        """
        return {
            query_id: files
            for query_id, files in self._files_by_query.items()
            if (not files.is_audited and not (files.error and root in self.placement.nodes))
            or (not files.is_audited and root in files.digests_by_root)
            or root in files.held_names_by_root
            or root in files.outdated_roots
            or (root in self.placement.nodes and root in files.unsaved_names_by_root)
            or (root in self.placement.nodes and files.digests_by_root.get(root, 0) is None)
        }

    def _suspect_root(self, root: str) -> None:
        for query_id, files in self._files_by_query.items():
            if root in files.digests_by_root or query_id in self._auditing_ids:
                files.states.suspect_root(root)
                self._request_audit(query_id, files.next_audit_at)

    def _use_new_nodes(self, previous: Diversity) -> None:
        if any(map(operator.gt, self.placement.diversity, previous)):
            for query_id, files in self._files_by_query.items():
                if files.is_audited or query_id in self._auditing_ids:
                    self._request_audit(query_id, files.next_audit_at)

    def _request_scrubs(self, now: float) -> None:
        """The first of a term is at an arbitrary time within the interval, so that short terms have their share."""
        for query_id, files in self._files_by_query.items():
            if files.scrub_at == math.inf:
                files.scrub_at = now + SCRUB_INTERVAL_SECONDS * hash_text(f"{query_id} {now}") / 2**32
            elif files.scrub_at <= now:
                files.scrub_at = now + SCRUB_INTERVAL_SECONDS
                files.states.suspect_all()
                self._request_audit(query_id, now)

    def _record_known_names(self, files: QueryFiles, records: list[FileRecord]) -> None:
        names = {record.name for record in records} - files.checked_names
        files.known_names.update(name for name in names if not self._has_job(parse_job_tag(name), False))

    def _take_surplus(self, query_id: str, audit: Audit) -> dict[str, list[str]]:
        known_names, has_record = self._files_by_query[query_id].known_names, audit.inventory.has_record
        surplus = audit.take_surplus(lambda name: name in known_names or self._has_job(parse_job_tag(name), has_record))
        if count := len(audit.list_unreferenced_names()):
            if has_record or audit.files:  # The operator's remedy for the other message would delete those too.
                logger.warning("%d unknown derived files stay beside the needed ones of query %s", count, query_id)
            else:
                logger.warning("keeping %d derived files of query %s, whose job this metadata lacks", count, query_id)
        return surplus

    def _request_audit(self, query_id: str, time: float, is_commit: bool = False) -> None:
        self._files_by_query[query_id].needs_audit |= not is_commit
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
        if files.may_skip_audit(self.placement):
            self._commands.append(CheckSavedFiles(query_id, files.references, files.checked_names))
            return
        files.needs_audit, files.ignored_names = False, files.abandoned_names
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
