"""Performs the I/O that `DerivedMachine` asks for."""

import asyncio
import contextlib
import logging
from collections import defaultdict
from collections.abc import Iterable, Iterator

from livehist.errors import InvalidRequestError, LivehistError
from livehist.master.derived.audit import Copy, Inventory
from livehist.master.derived.machine import (
    DerivedMachine,
    EndPublication,
    RepairFiles,
    RequestDigests,
    StartAttempt,
    TakeInventory,
    UpdateManifests,
)
from livehist.master.derived.placement import COPY_COUNT
from livehist.master.derived.publication import Publication
from livehist.master.derived.references import ReferenceIndex, assign_replicas
from livehist.master.derived.stores import SiteStores
from livehist.model.codec import decode
from livehist.model.derived import DERIVED_ROOT_PREFIX, PartsByTarget
from livehist.model.derived_messages import DeleteStoredFiles, DigestStoredFiles, ListStoredFiles
from livehist.model.files import FileRecord
from livehist.storage.metadata.fenced import FencedStore
from livehist.tasks import TaskSet, get_time, run_all

TICK_SECONDS = 0.5

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def _log_failure(action: str) -> Iterator[None]:
    try:
        yield
    except LivehistError as error:
        logger.info("cannot %s: %s", action, error)


class DerivedManager:
    def __init__(self, store: FencedStore, references: ReferenceIndex, stores: SiteStores, tasks: TaskSet) -> None:
        self._machine = DerivedMachine()
        self._store = store
        self._references = references
        self._stores = stores
        self._tasks = tasks
        self._end_events: dict[str, asyncio.Event] = {}  # Of the open publications, by query ID.
        self._attempts: dict[StartAttempt, asyncio.Task[PartsByTarget | str]] = {}

    def tick(self) -> None:
        self._update_machine()
        self._execute_commands()

    def set_draining_nodes(self, names: Iterable[str]) -> None:
        """Move the derived files of exactly these nodes to others. This lasts until the end of the term."""
        self._machine.set_draining_roots(frozenset(DERIVED_ROOT_PREFIX + name for name in names), get_time())

    def is_drained(self, name: str) -> bool:
        """Return whether no data set and no resumable query needs a file of the node `name`."""
        self._update_machine()
        root, placement = DERIVED_ROOT_PREFIX + name, self._machine.placement
        if self._machine.is_needed(root) and len(placement.nodes.keys() - placement.draining_roots) < COPY_COUNT:
            raise InvalidRequestError(
                f"fewer than {COPY_COUNT} other nodes can take the derived files of {name}; restart it with its disk"
            )
        return not self._machine.is_needed(root)

    def locate_files(self, query_id: str, files: Iterable[FileRecord]) -> list[FileRecord]:
        """Return saved `files` of the query with their current replicas."""
        return [assign_replicas(file, self._machine.get_moved_files(query_id)) for file in files]

    @contextlib.contextmanager
    def run_publication(self, publication: Publication) -> Iterator[asyncio.Event]:
        """Advance `publication` inside the context. The event is set once it has ended."""
        query_id = publication.job.query_id
        event = self._end_events[query_id] = asyncio.Event()
        self._machine.add_publication(publication)
        try:
            self.tick()
            yield event
        finally:
            del self._end_events[query_id]
            self._machine.remove_publication(query_id)
            for attempt, task in self._attempts.items():
                if attempt.publication is publication:
                    task.cancel()

    def _update_machine(self) -> None:
        self._machine.set_nodes(self._stores.list_nodes(), get_time())
        self._machine.set_references(self._references.find_references(self._machine.list_query_ids()), get_time())

    def _execute_commands(self) -> None:
        for command in self._machine.take_commands(get_time()):
            match command:
                case EndPublication(query_id):
                    self._end_events[query_id].set()
                case StartAttempt():
                    self._start_attempt(command)
                case _:
                    self._tasks.spawn(self._execute_command(command))

    async def _execute_command(self, command: RequestDigests | TakeInventory | RepairFiles | UpdateManifests) -> None:
        match command:
            case RequestDigests(root):
                digests = await self._fetch_digests(root)
                self._machine.receive_digests(root, digests, get_time())
            case TakeInventory(query_id):
                inventory = await self._take_inventory(command)
                self._update_machine()
                self._machine.receive_inventory(query_id, inventory, get_time())
            case RepairFiles(query_id, user, names_by_root, copies):
                has_deleted = all(await run_all(self._delete_files(*item) for item in names_by_root.items()))
                durable_copies = await self._copy_files(copies, user)
                has_failed = not has_deleted or len(durable_copies) < len(copies)
                self._machine.finish_repair(query_id, durable_copies, has_failed, get_time())
            case UpdateManifests(query_id, blobs, replicas_by_name):
                for blob in sorted(blobs):
                    with _log_failure(f"update manifest {blob}"):
                        await self._references.update_manifest(blob, replicas_by_name)
                self._machine.finish_update(query_id, get_time())
        self._execute_commands()

    async def _fetch_digests(self, root: str) -> dict[str, int] | None:
        with _log_failure(f"summarize the files of {root}"):
            return decode(await self._stores.call_store(root, DigestStoredFiles()), dict[str, int])
        return None

    async def _take_inventory(self, command: TakeInventory) -> Inventory | None:
        query_id, references, _ = command
        with _log_failure(f"load the derived files of query {query_id}"):
            saved_files = await self._references.load_saved_files(query_id, references)
            manifest_files = await self._references.load_manifest_files(query_id, references)
            roots = sorted(command.roots.union(*(file.replicas for file in saved_files + manifest_files)))
            listings = await run_all(self._list_files(root, query_id) for root in roots)
            await self._store.confirm_leadership()
            return Inventory(references, manifest_files, saved_files, dict(zip(roots, listings, strict=True)))
        return None

    async def _list_files(self, root: str, query_id: str) -> set[str] | None:
        with _log_failure(f"list the files of {root}"):
            return decode(await self._stores.call_store(root, ListStoredFiles(query_id)), set[str])
        return None

    async def _delete_files(self, root: str, names: list[str]) -> bool:
        with _log_failure(f"delete files of {root}"):
            await self._stores.call_store(root, DeleteStoredFiles(names))
            return True
        return False

    async def _copy_files(self, copies: list[Copy], user: str) -> list[Copy]:
        """Return the copies that are durable. Those between two nodes run in turn, and end at the first failure."""
        durable_copies, copies_by_pair = list[Copy](), defaultdict[tuple[str, str], list[Copy]](list)
        for copy in copies:
            copies_by_pair[copy.source_root, copy.target_root].append(copy)

        async def copy_in_turn(source_root: str, target_root: str) -> None:
            with _log_failure(f"copy files from {source_root} to {target_root}"):
                for copy in copies_by_pair[source_root, target_root]:
                    await self._stores.copy_file(*copy, user)
                    durable_copies.append(copy)

        await run_all(copy_in_turn(*pair) for pair in copies_by_pair)
        return durable_copies

    def _start_attempt(self, attempt: StartAttempt) -> None:
        async def call_worker() -> PartsByTarget | str:
            try:
                return decode(await self._stores.call_store(attempt.root, attempt.task.request), PartsByTarget)
            except LivehistError as error:
                logger.info("%s has failed on %s: %s", type(attempt.task.request).__name__, attempt.root, error)
                return str(error)

        def finish_attempt(task: asyncio.Task[PartsByTarget | str]) -> None:
            del self._attempts[attempt]
            self._machine.finish_attempt(attempt, "it was cancelled" if task.cancelled() else task.result(), get_time())
            self._execute_commands()

        self._attempts[attempt] = self._tasks.spawn(call_worker())
        self._attempts[attempt].add_done_callback(finish_attempt)
