"""A `DerivedMachine` whose commands are performed on dicts, in an order that the test controls."""

from collections import defaultdict

from livehist.master.derived.audit import Inventory, References
from livehist.master.derived.machine import (
    CheckSavedFiles,
    DerivedMachine,
    RepairFiles,
    RequestDigests,
    StartAttempt,
    TakeInventory,
    UpdateManifests,
)
from livehist.master.derived.placement import StoreNode
from livehist.master.derived.publication import Publication
from livehist.master.derived.query_files import RepairOutcome
from livehist.master.derived.references import assign_replicas
from livehist.model.derived import DerivedPart, Encoding, JobTag, Target, build_file_name, compute_listing_digest
from livehist.model.derived_messages import RecomputeChunk
from livehist.model.files import FileRecord
from tests.unit.scheduling_fakes import build_job

TAG = JobTag("abcdef01", 1)
TARGET = Target("snapshot", "skim", "data")
STEP_SECONDS = 0.5


def build_type_key(type_name, column_names=b"columns "):
    return column_names + 2 * type_name.ljust(8)


class FakeStores:
    """A root's first letter is its site. `disks` has, by root, whether the copy of each name is intact.

    Repairs that copy files wait while `delays_repairs`, and the tasks of publications while `delays_attempts`.
    With `has_reader`, the manifest is that of a running query. `error` is that of an unreadable manifest.
    With `inherits_files`, they were written in an earlier term.
    """

    def __init__(self, roots):
        self.machine = DerivedMachine(lambda tag, _: tag == TAG, lambda _: self.inherits_files)
        self.disks = defaultdict(dict)
        self.nodes, self.full_roots, self.cut_links = {}, set(), set()
        self.manifest_files, self.saved_files, self.is_running = [], [], False
        self.delays_repairs = self.delays_attempts = self.has_reader = self.inherits_files = False
        self.delayed_commands, self.recomputed_ranks = [], []
        self.is_draining_by_root, self.error = {}, ""
        self.now, self.restart_count, self.audit_count = 0.0, 0, 0
        self.max_copy_count = None  # Per repair, as on a slow link.
        self.attach_nodes(*roots.split())

    def attach_nodes(self, *roots, incarnation="first", host="host"):
        self.nodes |= {root: StoreNode(root[0], f"{host}:1", incarnation, 2) for root in roots}
        self.machine.set_nodes(dict(self.nodes), self.now)

    def detach_nodes(self, *roots):
        self.nodes = {root: node for root, node in self.nodes.items() if root not in roots}
        self.machine.set_nodes(dict(self.nodes), self.now)

    def erase_disks(self, *roots):
        self.disks.update({root: {} for root in roots})
        self.attach_nodes(*roots, incarnation=str(self.now))

    def write_file(self, replicas, rank=0, tag=TAG, size=3 << 20, entry_count=10):
        name = build_file_name("query", tag, (rank, 0, 0), "Events", "part.root")
        for root in replicas.split():
            self.disks[root][name] = True
        return FileRecord(name, "Events", size, entry_count, b"", (0, entry_count), tuple(replicas.split()))

    def add_published_file(self, replicas, rank=0):
        self.manifest_files.append(self.write_file(replicas, rank))
        return self.manifest_files[-1].name

    def start_publication(self, files, type_keys):
        job, plan = build_job("ab")
        items = enumerate(zip(files, type_keys, strict=True))
        parts = (DerivedPart(file, rank, 0, b"", Encoding(), key) for rank, (file, key) in items)
        self.saved_files, self.is_running = list(files), True
        self.machine.add_publication(publication := Publication(job, plan, {TARGET: tuple(parts)}, {}, (), self.now))
        return publication

    def list_intact_roots(self, name):
        return sorted(root for root, disk in self.disks.items() if disk.get(name))

    def advance(self, seconds):
        for _ in range(round(seconds / STEP_SECONDS)):
            self.now += STEP_SECONDS
            self.machine.set_references(self._find_references(), self.now)
            commands, self.delayed_commands = self.delayed_commands, []
            while commands := commands + self.machine.take_commands(self.now):
                self._execute_command(commands.pop(0))

    def _find_references(self):
        blobs = frozenset(str(file.replicas) for file in self.manifest_files)
        return {"query": References("user", blobs, len(self.saved_files) or None, self.is_running)}

    def _execute_command(self, command):
        match command:
            case RepairFiles() if self.delays_repairs and command.copies:
                self.delayed_commands.append(command)
            case StartAttempt() if self.delays_attempts:
                self.delayed_commands.append(command)
            case RequestDigests(root, is_draining):
                self.is_draining_by_root[root] = is_draining
                digests = {"query": compute_listing_digest(self.disks[root])} if self.disks[root] else {}
                self.machine.receive_digests(root, digests, self.now)
            case TakeInventory(query_id, references, roots):
                self.audit_count += 1
                roots = roots.union(*(file.replicas for file in self.saved_files + self.manifest_files))
                listings = {root: set(self.disks[root]) if root in self.nodes else None for root in sorted(roots)}
                inventory = Inventory(references, self.manifest_files, self.saved_files, listings, error=self.error)
                self.machine.receive_inventory(query_id, inventory, self.now)
            case CheckSavedFiles(query_id, _, checked_names):
                files = [file for file in self.saved_files if file.name not in checked_names]
                are_whole = all(file.name in self.disks[root] for file in files for root in file.replicas)
                self.machine.finish_check(query_id, files if are_whole else None, self.now)
            case RepairFiles(query_id):
                self.machine.finish_repair(query_id, self._repair_files(command), self.now)
            case UpdateManifests(query_id, _, moved, restarts_jobs):
                self.restart_count += restarts_jobs
                if restarts_jobs or not self.has_reader:
                    self.manifest_files = [assign_replicas(file, moved) for file in self.manifest_files]
                self.machine.finish_update(query_id, self.now)
            case StartAttempt(_, task, root):
                self.machine.finish_attempt(command, self._write_part(task.request, root), self.now)

    def _can_read(self, root, name):
        return root in self.nodes and self.disks[root].get(name, False)

    def _repair_files(self, command):
        outcome = RepairOutcome([], [], [], {}, [])
        for root, names in command.deleted_names_by_root.items():
            self.disks[root] = {name: state for name, state in self.disks[root].items() if name not in names}
        for root, files in command.unverified_files.items():
            outcome.corrupt_names_by_root[root] = {file.name for file in files if not self.disks[root].get(file.name)}
        for copy in command.copies[: self.max_copy_count]:
            sites = copy.source_root[0] + copy.target_root[0]
            if not self._can_read(copy.source_root, copy.file.name) or sites in self.cut_links:
                outcome.unreadable_copies.append(copy)
            elif copy.target_root not in self.full_roots:
                self.disks[copy.target_root][copy.file.name] = True
                outcome.durable_copies.append(copy)
                continue
            outcome.failed_copies.append(copy)
            outcome.errors.append("no space" if copy.target_root in self.full_roots else "incorrect checksum")
        return outcome

    def _write_part(self, request, root):
        if isinstance(request, RecomputeChunk):
            rank, entry_count = request.chunk.rank, 10
            self.recomputed_ranks.append(rank)
        elif all(any(self._can_read(item, part.file.name) for item in part.file.replicas) for part in request.parts):
            rank, entry_count = request.parts[0].rank, sum(part.file.entry_count for part in request.parts)
        else:
            return "no replica is reachable"
        file = self.write_file(root, rank, entry_count=entry_count)
        return {TARGET: (DerivedPart(file, rank, 0, b"", Encoding(), build_type_key(b"int64")),)}
