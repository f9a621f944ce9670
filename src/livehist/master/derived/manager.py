"""Performs the I/O that `DerivedMachine` asks for."""

import asyncio
import contextlib
import errno
import functools
import itertools
import logging
import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator

from msgspec.structs import replace

from livehist.errors import InvalidRequestError, LivehistError, ReadError, UnavailableError
from livehist.master.derived.audit import Copy, Inventory, References
from livehist.master.derived.machine import (
    CheckSavedFiles,
    Command,
    DerivedMachine,
    EndPublication,
    RepairFiles,
    RequestDigests,
    StartAttempt,
    StoreCommand,
    TakeInventory,
    UpdateManifests,
)
from livehist.master.derived.placement import MAX_ABSENCE_SECONDS, MIN_COPY_COUNT, hash_text
from livehist.master.derived.publication import Publication
from livehist.master.derived.query_files import RepairOutcome
from livehist.master.derived.references import ReferenceIndex, assign_replicas
from livehist.master.derived.step_queue import StepQueue
from livehist.master.derived.stores import SiteStores
from livehist.master.term_log import TermLog
from livehist.model.chunks import Chunk
from livehist.model.codec import decode, encode
from livehist.model.derived import DERIVED_ROOT_PREFIX, PartsByTarget, format_rank, parse_rank
from livehist.model.derived_messages import (
    DeleteStoredFiles,
    DigestStoredFiles,
    ListStoredFiles,
    RecomputeChunk,
    VerifyStoredFiles,
)
from livehist.model.files import DatasetInfo, FileRecord
from livehist.model.queries import Job
from livehist.storage.metadata.fenced import FencedStore
from livehist.tasks import TaskSet, get_time, run_all, run_gil_bound

TICK_SECONDS = 0.5
COPIES_PER_PAIR = 8  # Concurrent ones between two nodes. Each takes several round trips.
MAX_REPAIR_SECONDS = 10.0  # No copy starts later, since nodes may have returned or left.
MAX_DRAIN_POLL_SECONDS = 30.0  # A later request belongs to a new drain.
MAX_UNCLAIMED_SECONDS = 20.0  # A drain waits this long for a site to report the chunks of its unsaved files finished.
MAX_INLINE_FILE_COUNT = 2000  # An audit takes about 50 microseconds per file.

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def _log_failure(action: str, errors: list[str] | None = None) -> Iterator[None]:
    try:
        yield
    except LivehistError as error:
        logger.info("cannot %s: %s", action, error)
        if errors is not None:
            errors.append(f"cannot {action}: {error}")


def _is_lack_of_space(error: str) -> bool:
    """Only the text of its `OSError` reaches the leader."""
    return any(f"[Errno {number}]" in error for number in (errno.ENOSPC, errno.EDQUOT))


class DerivedManager:
    """The machine changes only in `_steps`. A step in a thread does not change its `placement`.

    `list_finished_ranks` returns those of a query's chunks whose outputs await a commit, or None if they are unknown.
    """

    def __init__(
        self,
        store: FencedStore,
        term_log: TermLog,
        references: ReferenceIndex,
        stores: SiteStores,
        tasks: TaskSet,
        list_finished_ranks: Callable[[str], list[int] | None],
    ) -> None:
        self._list_finished_ranks = list_finished_ranks
        self._machine = DerivedMachine(term_log.has_job, term_log.is_inherited)
        self._store = store
        self._references = references
        self._stores = stores
        self._tasks = tasks
        self._steps = StepQueue(tasks)
        self._end_events: dict[Publication, asyncio.Event] = {}  # Of the open publications.
        self._polled_at_by_root: dict[str, float] = {}  # By a drain.
        self._drain_deadlines: dict[str, float] = {}  # By root: until then, its drain waits for restarting nodes.
        self._error_deadlines: dict[str, float] = {}  # By root: until then, a brief outage can explain its error.
        self._unclaimed_since_by_root: dict[str, dict[str, float]] = {}  # Of its unsaved files, by query ID.
        self._waiting_roots: set[str] = set()  # At their drain's last poll, another node was expected back.
        self.awaited_query_ids: set[str] = set()  # A drain waits for their commits. The leader removes them.
        self._attempts: dict[StartAttempt, asyncio.Task[PartsByTarget | str]] = {}

    def tick(self) -> None:
        self._steps.add_step(self._update_machine)
        self._execute_commands()

    def set_draining_nodes(self, names: Iterable[str]) -> None:
        """Move the derived files of exactly these nodes to others. This lasts until the end of the term."""
        roots = frozenset(DERIVED_ROOT_PREFIX + name for name in names)
        self._steps.add_step(functools.partial(self._machine.set_draining_roots, roots))

    async def is_drained(self, name: str, expects_nodes: bool = False) -> bool:
        """Return whether no data set and no resumable query needs a file of `name`. Raise if they cannot move.

        With `expects_nodes`, other nodes may be restarting, so a lack of nodes or space must last to be an error.
        """
        state: asyncio.Future[bool | str] = asyncio.get_running_loop().create_future()
        self._steps.add_step(lambda now: state.set_result(self._poll_drain(name, now, expects_nodes)))
        if isinstance(result := await asyncio.shield(state), str):
            raise InvalidRequestError(result)
        return result

    async def has_last_copy(self, name: str) -> bool:
        """Return whether a file would be left with no copy if `name` stopped now, along with all draining nodes."""
        answer: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self.tick()
        self._steps.add_step(lambda _: answer.set_result(self._machine.has_last_copy(DERIVED_ROOT_PREFIX + name)))
        return await asyncio.shield(answer)

    async def count_unavailable_files(self, info: DatasetInfo) -> DatasetInfo:
        """Return `info` with the counts of its files that have no reachable copy."""
        if info.origin is None or (state := self._machine.find_damaged_files(info.origin.query_id)) is None:
            return info
        try:
            records = await self._references.load_manifest_files(info.origin.query_id, info.manifest_blob)
        except UnavailableError:  # Without its manifest, no file can be read.
            return replace(info, unavailable_file_count=info.file_count, unavailable_event_count=info.event_count)
        files = await run_gil_bound(state.list_unavailable_files, list(records.values()), self._stores.list_nodes())
        event_count = sum(file.entry_count for file in files)
        return replace(info, unavailable_file_count=len(files), unavailable_event_count=event_count)

    def _poll_drain(self, name: str, now: float, expects_nodes: bool = False) -> bool | str:
        """Return whether `name` is drained, or an error message."""
        self._update_machine(now)
        root, machine = DERIVED_ROOT_PREFIX + name, self._machine
        if now > self._polled_at_by_root.pop(root, -math.inf) + MAX_DRAIN_POLL_SECONDS:
            machine.restart_drain(root, now)
            self._drain_deadlines[root] = now + MAX_ABSENCE_SECONDS
            self._error_deadlines.pop(root, None)
            self._unclaimed_since_by_root.pop(root, None)
        if expects_nodes:
            self._waiting_roots.add(root)
        elif root in self._waiting_roots:  # The nodes that have returned may have space.
            self._waiting_roots.remove(root)
            if now < self._drain_deadlines[root]:  # A node that keeps restarting must not extend the drain.
                machine.restart_drain(root, now)
        if not machine.is_needed(root):
            return True
        if machine.holds_files(root) and machine.placement.diversity.copy_count < MIN_COPY_COUNT:
            if not expects_nodes or now >= self._drain_deadlines[root]:
                return (
                    f"fewer than {MIN_COPY_COUNT} other nodes can take the derived files of {name}; "
                    "restart it with its disk"
                )
            machine.restart_drain(root, now)  # Audits that fail for lack of nodes do not count.
        elif not (error := machine.find_drain_error(root)):
            self._error_deadlines.pop(root, None)
        else:
            deadline = self._error_deadlines.setdefault(root, now + MAX_ABSENCE_SECONDS)
            if now >= deadline or (_is_lack_of_space(error) and not expects_nodes):
                return f"{name} is not drained, since {error}; remove the cause, and drain it again"
        self._polled_at_by_root[root] = now
        self._await_unsaved_files(root, now)
        return False

    def _await_unsaved_files(self, root: str, now: float) -> None:
        """A file whose outputs were lost would otherwise delay the drain until its chunk has run again."""
        names_by_query = self._machine.list_unsaved_files(root)
        self.awaited_query_ids.update(names_by_query)
        previous_times, times = self._unclaimed_since_by_root.pop(root, {}), dict[str, float]()
        for query_id, names in names_by_query.items():
            ranks, prefixes = self._list_finished_ranks(query_id), set(map(parse_rank, names))
            if ranks is None or any(format_rank(query_id, rank) in prefixes for rank in ranks):
                continue
            if now < (unclaimed_since := previous_times.get(query_id, now)) + MAX_UNCLAIMED_SECONDS:
                times[query_id] = unclaimed_since
            else:
                self._machine.abandon_files(query_id, names, now)
        if times:
            self._unclaimed_since_by_root[root] = times

    def is_running(self, query_id: str) -> bool:
        return self._references.is_running(query_id)

    def suspect_files(self, names: Iterable[str]) -> None:
        """Have the copies of `names` verified, and the corrupt ones replaced."""
        name_list = list(names)
        self._steps.add_step(lambda _: self._machine.suspect_files(name_list))

    def locate_remote_stores(self, writer_root: str, excluded_roots: set[str]) -> dict[str, list[str]]:
        placement = self._machine.placement
        if writer_root not in placement.nodes:
            self._steps.add_step(lambda now: self._machine.set_nodes(self._stores.list_nodes(), now))
        roots = placement.list_remote_candidates(writer_root, excluded_roots)
        return {root: [placement.nodes[root].address] for root in roots}

    def locate_files(self, query_id: str, files: Iterable[FileRecord]) -> list[FileRecord]:
        """Return saved `files` of the query with their current replicas."""
        return [assign_replicas(file, self._machine.get_moved_files(query_id)) for file in files]

    async def run_empty_chunk(self, job: Job, chunk: Chunk, timeout: float) -> PartsByTarget | None:
        """Return the derived files of the call, or None if it raises or no worker has made it within `timeout`."""
        deadline, attempts = get_time() + timeout, itertools.count(hash_text(job.id) + chunk.index)
        while get_time() < deadline:
            self.tick()
            if roots := sorted(self._machine.placement.count_slots()):
                with _log_failure(f"call the analysis of job {job.id} for {chunk.dataset!r}"):
                    request = RecomputeChunk(job, chunk, (), may_raise=True)
                    content = await self._stores.call_store(roots[next(attempts) % len(roots)], request)
                    return None if content == encode(None) else decode(content, PartsByTarget)
            await asyncio.sleep(TICK_SECONDS)
        return None

    @contextlib.contextmanager
    def run_publication(self, publication: Publication) -> Iterator[asyncio.Event]:
        """Advance `publication` inside the context. The event is set once it has ended."""
        event = self._end_events[publication] = asyncio.Event()
        self._steps.add_step(lambda _: self._machine.add_publication(publication))
        try:
            self.tick()
            yield event
        finally:
            del self._end_events[publication]
            self._steps.add_step(lambda _: self._machine.remove_publication(publication.job.query_id))
            for attempt, task in self._attempts.items():
                if attempt.publication is publication:
                    task.cancel()

    def _update_machine(self, now: float) -> None:
        self._machine.set_nodes(self._stores.list_nodes(), now)
        self._machine.placement.pool_slots = self._stores.count_pool_slots()
        self._machine.set_references(self._references.find_references(self._machine.list_query_ids()), now)

    def _execute_commands(self) -> None:
        commands: list[Command] = []
        is_large = any(publication.part_count > MAX_INLINE_FILE_COUNT for publication in self._end_events)
        self._steps.add_step(lambda now: commands.extend(self._machine.take_commands(now)), is_large)
        self._steps.add_step(lambda _: self._start_commands(commands))

    def _start_commands(self, commands: list[Command]) -> None:
        for command in commands:
            match command:
                case EndPublication():
                    for publication, event in self._end_events.items():
                        if publication.has_ended:
                            event.set()
                case StartAttempt():
                    self._start_attempt(command)
                case _:
                    self._tasks.spawn(self._execute_command(command))

    async def _execute_command(self, command: StoreCommand) -> None:
        machine, add_step = self._machine, self._steps.add_step
        match command:
            case RequestDigests(root, is_draining):
                digests = await self._fetch_digests(root, is_draining)
                add_step(functools.partial(machine.receive_digests, root, digests))
            case TakeInventory(query_id):
                inventory = await self._take_inventory(command)
                is_large = isinstance(inventory, Inventory) and inventory.record_count > MAX_INLINE_FILE_COUNT
                add_step(self._update_machine)
                add_step(functools.partial(machine.receive_inventory, query_id, inventory), is_large)
            case CheckSavedFiles(query_id):
                new_files = await self._check_saved_files(command)
                add_step(self._update_machine)
                add_step(functools.partial(machine.finish_check, query_id, new_files))
            case RepairFiles(query_id):
                outcome = await self._repair_files(command)
                is_large = command.record_count > MAX_INLINE_FILE_COUNT
                add_step(functools.partial(machine.finish_repair, query_id, outcome), is_large)
            case UpdateManifests(query_id, blobs, replicas_by_name, restarts_jobs):
                contents_by_blob = {}
                for blob in sorted(blobs):
                    with _log_failure(f"update manifest {blob}"):
                        if content := await self._references.update_datasets(blob, replicas_by_name):
                            contents_by_blob[blob] = content
                with _log_failure(f"update the readers of query {query_id}"):
                    await self._references.update_queries(contents_by_blob, restarts_jobs)
                add_step(functools.partial(machine.finish_update, query_id))
        self._execute_commands()

    async def _fetch_digests(self, root: str, is_draining: bool) -> dict[str, int] | None:
        with _log_failure(f"summarize the files of {root}"):
            return decode(await self._stores.call_store(root, DigestStoredFiles(is_draining)), dict[str, int])
        return None

    async def _take_inventory(self, command: TakeInventory) -> Inventory | str:
        (query_id, references, _), errors = command, list[str]()
        with _log_failure(f"load the derived files of query {query_id}", errors):
            saved_files = await self._references.load_saved_files(query_id, references)
            records: dict[tuple[str, tuple[str, ...]], FileRecord] = {}  # Each reader of a friend has a manifest.
            for blob in sorted(references.manifest_blobs):
                with _log_failure(f"load a manifest with derived files of query {query_id}", errors):
                    records |= await self._references.load_manifest_files(query_id, blob)
            manifest_files = list(records.values())
            roots = sorted(command.roots.union(*(file.replicas for file in saved_files + manifest_files)))
            listings = await run_all(self._list_files(root, query_id) for root in roots)
            await self._store.confirm_leadership()
            names_by_root = dict(zip(roots, listings, strict=True))
            has_record = references != References() or self._references.has_query(query_id)
            return Inventory(references, manifest_files, saved_files, names_by_root, has_record, next(iter(errors), ""))
        return errors[-1]

    async def _check_saved_files(self, command: CheckSavedFiles) -> list[FileRecord] | None:
        """Return the unchecked files, if all their replicas have them."""
        (query_id, references, checked_names), names_by_root = command, defaultdict[str, list[str]](list)
        with _log_failure(f"load the derived files of query {query_id}"):
            saved_files = await self._references.load_saved_files(query_id, references)
            for file in (files := [file for file in saved_files if file.name not in checked_names]):
                for root in file.replicas:
                    names_by_root[root].append(file.name)
            listings = await run_all(self._list_files(root, query_id, names) for root, names in names_by_root.items())
            if listings == list(map(set, names_by_root.values())):
                return files
        return None

    async def _list_files(self, root: str, query_id: str, names: list[str] | None = None) -> set[str] | None:
        with _log_failure(f"list the files of {root}"):
            return decode(await self._stores.call_store(root, ListStoredFiles(query_id, names)), set[str])
        return None

    async def _repair_files(self, command: RepairFiles) -> RepairOutcome:
        """The copies between two nodes end at the first failure. The next audit plans those that have not started."""
        outcome, copies_by_pair = RepairOutcome([], [], [], {}, []), defaultdict[tuple[str, str], deque[Copy]](deque)
        for copy in command.copies:
            copies_by_pair[copy.source_root, copy.target_root].append(copy)

        async def delete_files(root: str, names: list[str]) -> None:
            with _log_failure(f"delete files of {root}", outcome.errors):
                await self._stores.call_store(root, DeleteStoredFiles(names))

        async def verify_files(root: str, files: list[FileRecord]) -> None:
            with _log_failure(f"verify files of {root}", outcome.errors):
                content = await self._stores.call_store(root, VerifyStoredFiles(files), command.is_urgent)
                outcome.corrupt_names_by_root[root] = decode(content, set[str])

        async def copy_in_turn(source_root: str, target_root: str) -> None:
            queue = copies_by_pair[source_root, target_root]
            with _log_failure(f"copy files from {source_root} to {target_root}", outcome.errors):
                while queue and get_time() < deadline:
                    copy = queue.popleft()
                    try:
                        await self._stores.copy_file(*copy, command.user, command.is_urgent)
                    except LivehistError as error:
                        queue.clear()
                        outcome.failed_copies.append(copy)
                        if isinstance(error, ReadError):
                            outcome.unreadable_copies.append(copy)
                        raise
                    outcome.durable_copies.append(copy)

        await run_all(delete_files(*item) for item in command.deleted_names_by_root.items())
        verifications = [verify_files(*item) for item in command.unverified_files.items()]
        pairs = [pair for pair, queue in copies_by_pair.items() for _ in range(min(len(queue), COPIES_PER_PAIR))]
        deadline = get_time() + MAX_REPAIR_SECONDS
        await run_all([*verifications, *(copy_in_turn(*pair) for pair in pairs)])
        return outcome

    def _start_attempt(self, attempt: StartAttempt) -> None:
        async def call_worker() -> PartsByTarget | str:
            try:
                return decode(await self._stores.call_store(attempt.root, attempt.task.request), PartsByTarget)
            except LivehistError as error:
                logger.info("%s has failed on %s: %s", type(attempt.task.request).__name__, attempt.root, error)
                return str(error)

        def finish_attempt(task: asyncio.Task[PartsByTarget | str]) -> None:
            del self._attempts[attempt]
            result = "it was cancelled" if task.cancelled() else task.result()
            self._steps.add_step(functools.partial(self._machine.finish_attempt, attempt, result))
            self._execute_commands()

        self._attempts[attempt] = self._tasks.spawn(call_worker())
        self._attempts[attempt].add_done_callback(finish_attempt)
