"""One query's commit sequence. A view is published only from a state that has been committed (P2)."""

import asyncio
import contextlib
import copy
import functools
import itertools
import math
import time
from collections import deque
from collections.abc import Callable, Coroutine, Iterator, Mapping
from typing import Any, NamedTuple, Self

from msgspec.structs import replace
from pyroaring import BitMap

from livehist.errors import UnavailableError
from livehist.master.job_times import JobTimes
from livehist.master.queries.commit_draft import CommitDraft
from livehist.master.queries.diagnostics import Diagnostics
from livehist.master.queries.records import (
    DEFINITION_PREFIX,
    RECORD_FORMAT_VERSION,
    STATE_PREFIX,
    EncodedQuery,
    QueryDefinition,
    QueryState,
)
from livehist.master.queries.status import can_change
from livehist.master.queries.total import Total, load_partial
from livehist.merging.handles import EncodedPartial
from livehist.merging.store import ResultStore, is_lost, wait_until_complete
from livehist.model.client_messages import ViewHeader
from livehist.model.codec import check_format_version, decode, encode
from livehist.model.derived import list_part_files
from livehist.model.files import DatasetInfo
from livehist.model.message import Done, Message
from livehist.model.plans import PlanKey
from livehist.model.queries import LogRecord, QueryInfo, Status
from livehist.model.time_breakdown import TimeBreakdown
from livehist.model.timeline import MAX_TIMELINE_EVENTS
from livehist.storage.blobs.names import FILE_LIST_OWNER, SMALL_BLOB_BYTES, sum_blob_bytes
from livehist.storage.blobs.replication import ReplicatedBlobStore
from livehist.storage.metadata.fenced import Entries, FencedStore
from livehist.storage.metadata.request_log import Commit
from livehist.tasks import get_time, map_bounded, run_all

MAX_LOG_RECORDS = 1000
MAX_STORED_LOG_CHARACTERS = 16 * 1024
PUBLICATION_POLL_SECONDS = 0.05
MAX_CONCURRENT_PARTS = 5  # Of one commit's blobs. One of the blob store's permits remains for other queries.
MAX_INLINE_TOTAL_BYTES = 16 << 10  # A new leader reads those of all running queries before it answers.
FINAL_INLINE_FACTOR = 4  # For a total that completes its query, and is inline only briefly.
WATCH_SECONDS = 15.0  # A query counts as watched for this long after a request for its progress.
PRESUMED_WATCH_SECONDS = 3.0


class QueryStorage(NamedTuple):
    """Where queries are stored, and for how long after their end; with None, until they are deleted."""

    store: FencedStore
    blobs: ReplicatedBlobStore
    retention_seconds: float | None
    get_commit_time: Callable[[], float] = time.time
    results: ResultStore = ResultStore()


class PendingView(NamedTuple):
    """A large total that is being saved. `header` becomes its `ViewHeader` after the commit, or `Done` on failure."""

    total: Total
    status: Status
    header: asyncio.Future[Message]


class StatusChange(NamedTuple):
    """`commit` is that of the client's request."""

    status: Status = Status.RUNNING
    error: str | None = None
    commit: Commit | None = None


class StoredQuery:
    """`total`, where loaded, holds the outputs of exactly `state.coverage`, and is never mutated.

    Callers hold `lock` from the moment they read `state` until their commit has returned.
    """

    def __init__(self, definition: QueryDefinition, state: QueryState, storage: QueryStorage) -> None:
        self.id = state.info.id
        self.definition = definition
        self.state = state
        self.total: Total | None = None
        self.heap_bytes = 0  # The part of `total` that cannot spill to disk.
        self.pending_view: PendingView | None = None
        self.lock = asyncio.Lock()
        self.usage = copy.copy(state.info.usage)
        self.logs = deque(state.logs, maxlen=MAX_LOG_RECORDS)
        self.timeline = list(state.timeline)
        self.diagnostics = state.diagnostics.build_snapshot()
        self.job_times: JobTimes | None = None  # While it runs.
        self.next_commit_at = -math.inf  # Outputs are not committed earlier; see `ViewPublisher`.
        self.watched_until = -math.inf
        self.on_change: Callable[[StoredQuery], None] | None = None  # Called after each write of its records.
        self.on_new_manifest: Callable[[], None] | None = None
        self._store, self._blobs, self._retention_seconds, self._get_commit_time, self.results = storage
        self._committed = asyncio.Event()
        self._is_valid = True
        self._is_watcher_presumed = False

    @classmethod
    def decode_records(cls, definition: bytes, state: bytes, storage: QueryStorage) -> Self:
        decoded_state = decode(state, QueryState)
        subject = f"query {decoded_state.info.id}"
        check_format_version(subject, decoded_state.format_version, RECORD_FORMAT_VERSION, oldest=1)
        return cls(decode(definition, QueryDefinition), decoded_state, storage)

    @property
    def record_keys(self) -> tuple[str, str]:
        return DEFINITION_PREFIX + self.id, STATE_PREFIX + self.id

    @property
    def info(self) -> QueryInfo:
        info = replace(
            self.state.info,
            datasets=self._datasets_with_metadata,
            requirements=self.definition.code.requirements,
            stored_byte_count=self.stored_byte_count,
        )
        if self._retention_seconds is None or not info.status.is_final:
            return info
        return replace(info, expires_at=info.committed_at + self._retention_seconds)

    @functools.cached_property
    def _datasets_with_metadata(self) -> list[DatasetInfo]:
        metadata = self.definition.metadata_by_dataset
        return [replace(item, metadata=metadata[item.name]) for item in self.definition.datasets]

    @functools.cached_property
    def blob_byte_count(self) -> int:
        """The size of its outputs, its unregistered file lists, and the code that no earlier query had stored."""
        names = (name for name in self.list_blobs() if name.startswith((self.id, FILE_LIST_OWNER)))
        return sum_blob_bytes(names) + len(self.state.inline_total)

    @property
    def stored_byte_count(self) -> int:
        """`blob_byte_count` plus the size of its unpublished derived files."""
        return self.blob_byte_count + self.state.info.derived_byte_count * self.holds_derived_files

    @property
    def holds_derived_files(self) -> bool:
        """Whether it runs or can be resumed, and has written or will read derived files."""
        return self.status not in (Status.COMPLETE, Status.CANCELLED) and bool(
            self.state.info.derived_byte_count or any(item.list_producer_ids() for item in self.definition.datasets)
        )

    @property
    def is_replicated(self) -> bool:
        """Whether its commits wait for other masters."""
        return len(self._blobs.replicas) > 1

    @property
    def user(self) -> str:
        return self.state.info.user

    @property
    def status(self) -> Status:
        return self.state.info.status

    @property
    def plan_key(self) -> PlanKey:
        return PlanKey.from_query(self.definition.datasets, self.state.info.options)

    def list_blobs(self) -> list[str]:
        manifests = (dataset.manifest_blob for dataset in self.definition.datasets)
        return [*self.state.blobs, *self.definition.blobs_by_digest.values(), *manifests]

    def record_watcher(self) -> None:
        if self._is_watcher_presumed and not self.status.is_final:
            self.record_event("first request of a watcher to the new leader")
        self.watched_until, self._is_watcher_presumed = get_time() + WATCH_SECONDS, False

    def presume_watcher(self) -> None:
        """Count as watched while clients search for the new leader."""
        self.watched_until, self._is_watcher_presumed = get_time() + PRESUMED_WATCH_SECONDS, True

    def record_event(self, text: str) -> None:
        del self.timeline[MAX_TIMELINE_EVENTS - 1 :]
        self.timeline.append(self._build_event(text))

    def list_events(self) -> list[tuple[float, str]]:
        """Return the timeline, followed by the times of the running job."""
        return [*self.timeline, *map(self._build_event, self.job_times.format_lines() if self.job_times else ())]

    def build_breakdown(self, is_final: bool = False) -> TimeBreakdown:
        current = self.job_times and self.job_times.build_breakdown(self.state.info.submitted_at, is_final)
        return current if current and current.worker_count else self.state.breakdown or TimeBreakdown()

    def _build_event(self, text: str) -> tuple[float, str]:
        return round(time.time() - self.state.info.submitted_at, 4), text

    def build_view_header(self) -> ViewHeader:
        return ViewHeader(self.info, self.state.missing_chunks_by_reason)

    async def wait_for_commit(self, timeout: float) -> None:
        """Also returns when there is a new `pending_view`."""
        self.check_valid()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await self._committed.wait()

    @property
    def has_total(self) -> bool:
        return self.total is not None and not (is_lost(self.total.handle) or is_lost(self.total.shown))

    async def load_total(self) -> Total:
        if self.total is None or not self.has_total:
            handle = await load_partial(self.results, self._blobs, self.state)
            self.total = await Total.from_handle(
                self.results, self.id, handle, self.state.info.options.has_dataset_totals
            )
            self.heap_bytes = self.total.heap_bytes
        return self.total

    def unload(self) -> None:
        """Free the total and the logs, unless the query has been resumed."""
        if self.status.is_final:
            self.total = None
            self.logs = deque(self.state.logs, maxlen=MAX_LOG_RECORDS)
            self.diagnostics = self.state.diagnostics.build_snapshot()

    def invalidate(self) -> None:
        """Make the requests that still hold this object look the query up again."""
        self._is_valid = False
        self._committed.set()

    def encode_records(self) -> EncodedQuery:
        return EncodedQuery(self.state.info.user, encode(self.definition), encode(self.state))

    def encode_entries(self) -> dict[str, bytes]:
        records = self.encode_records()
        return dict(zip(self.record_keys, (records.definition, records.state), strict=True))

    async def commit_status(
        self,
        status: Status,
        error: str | None = None,
        missing: dict[str, BitMap] | None = None,
        commit: Commit | None = None,
    ) -> None:
        state = replace(
            self.state,
            attempt=self.state.attempt + (status is Status.RUNNING),
            missing_chunks_by_reason=missing or {},
        )
        await self._commit_state(state, self.total, commit, status=status, error=error)

    async def commit_new_code(self, definition: QueryDefinition, state: QueryState, commit: Commit) -> None:
        """Queue the query with `state`, and store `definition` in the same transaction. The caller then applies it."""

        async def commit_both(writes: Entries, response: Message | None = None) -> None:
            await commit({**writes, DEFINITION_PREFIX + self.id: encode(definition)}, response)

        state = replace(state, missing_chunks_by_reason={})
        await self._commit_state(state, self.total, commit_both, status=Status.QUEUED, error=None)

    async def commit_profile(self, profile: dict[str, str]) -> None:
        """Begin another attempt, so that no outputs of the previous `profile` are accepted, even by a later leader."""
        definition = replace(self.definition, profile=profile, reuse_key=b"")

        async def commit_both(writes: Entries, response: Message | None = None) -> None:
            await self._store.commit({**writes, DEFINITION_PREFIX + self.id: encode(definition)})

        await self.commit_status(Status.RUNNING, commit=commit_both)
        self.definition = definition
        if self.on_new_manifest is not None:
            self.on_new_manifest()

    async def commit_progress(self) -> None:
        """Publish a view with the same coverage, and the current usage and timeline."""
        await self._commit_state(self.state, self.total)

    async def replace_manifests(self, contents_by_old_blob: Mapping[str, bytes]) -> None:
        """Give the query manifests that differ only in their replicas. One commit restarts its job only once."""
        blobs: dict[str, str] = {}  # By old blob.
        try:
            for old_blob, content in contents_by_old_blob.items():
                blobs[old_blob] = await self._blobs.put("catalog", [content])
            async with self.lock:
                self.check_valid()
                datasets = [
                    replace(info, manifest_blob=blobs.get(info.manifest_blob, info.manifest_blob))
                    for info in self.definition.datasets
                ]
                definition = replace(self.definition, datasets=datasets)
                await self._store.commit({DEFINITION_PREFIX + self.id: encode(definition)})
                self.definition = definition
                vars(self).pop("_datasets_with_metadata", None)
                self._report_change()
                if self.on_new_manifest is not None:
                    self.on_new_manifest()
        finally:
            for blob in blobs.values():
                self._blobs.release(blob)

    async def set_reader(self, user: str, may_read: bool, commit: Commit) -> None:
        """The view stays the same, and so does its sequence number."""
        async with self.lock:
            self.check_valid()
            readers = set(self.state.info.shared_with)
            info = replace(self.state.info, shared_with=sorted(readers | {user} if may_read else readers - {user}))
            await self._write_state(replace(self.state, info=info), commit)

    async def store_parts(
        self, content: EncodedPartial, resources: contextlib.ExitStack, is_temporary: bool
    ) -> list[str]:
        """Store each part as a blob as soon as it is ready. The blobs are protected until `resources` is closed."""

        async def store_part(index: int) -> str:
            blob = await self._blobs.put(self.id, (await content.read_part(index)).content, is_temporary)
            resources.callback(self._blobs.release, blob)
            return blob

        return await map_bounded(store_part, range(content.parts.count), MAX_CONCURRENT_PARTS)

    async def commit_draft(
        self,
        draft: CommitDraft,
        all_chunks: BitMap,
        change: StatusChange,
        *conditions: Callable[[], Coroutine[Any, Any, None]],
    ) -> None:
        """Apply `change` too, unless `draft` has `all_chunks` or derived files.

        Nothing is committed before all `conditions` have returned. The first exception ends the attempt.
        """
        total, event_count_by_site, self.heap_bytes = draft.total, draft.event_count_by_site, draft.total.heap_bytes
        info = self.state.info
        event_count = info.event_count + sum(event_count_by_site.values())
        added = {site: info.event_count_by_site.get(site, 0) + count for site, count in event_count_by_site.items()}
        if total.derived or total.coverage == all_chunks:  # Another commit ends a query that has derived files.
            change = StatusChange(Status.RUNNING if total.derived else Status.COMPLETE)
        with self._announce_view(total, change.status), contextlib.ExitStack() as resources:
            if not conditions and self._fits_state_record(draft, change.status):
                state = replace(self.state, inline_total=b"".join((await draft.content.read_part(0)).content), blobs=[])
            else:
                storing = self.store_parts(draft.content, resources, is_temporary=change.status is Status.RUNNING)
                steps: list[Coroutine[Any, Any, Any]] = [
                    wait_until_complete(total.handle),
                    *(wait() for wait in conditions),
                ]
                blobs, *_ = await run_all([storing, *steps])
                previous = replace(self.state, inline_total=b"", blobs=[]) if draft.is_checkpoint else self.state
                state = replace(previous, blobs=previous.blobs + blobs)
            while get_time() < self.next_commit_at:
                await asyncio.sleep(PUBLICATION_POLL_SECONDS)
            await self._commit_state(
                replace(state, coverage=total.coverage),
                total,
                change.commit,
                status=change.status,
                error=change.error,
                event_count=event_count,
                derived_byte_count=sum(file.size for file in list_part_files(total.derived)),
                event_count_by_site=info.event_count_by_site | added,
            )

    def _fits_state_record(self, draft: CommitDraft, status: Status) -> bool:
        """Such a total needs no file, call or round trip of its own, only a part of a shared transaction."""
        max_bytes = MAX_INLINE_TOTAL_BYTES
        if status is Status.COMPLETE:  # It still becomes a blob, so a sole master would save no time.
            max_bytes *= FINAL_INLINE_FACTOR * self.is_replicated
        is_whole = draft.is_checkpoint and draft.content.parts.count == 1 and draft.total.byte_count <= SMALL_BLOB_BYTES
        return is_whole and draft.content.estimate_bytes() <= max_bytes

    async def move_inline_total(self) -> None:
        """Keep the records of complete queries small. The view stays the same, and so does its sequence number."""
        if self.status is not Status.COMPLETE or not self.state.inline_total:
            return
        with contextlib.suppress(UnavailableError), contextlib.ExitStack() as resources:  # It then stays inline.
            resources.callback(self._blobs.release, blob := await self._blobs.put(self.id, [self.state.inline_total]))
            async with self.lock:
                self.check_valid()
                await self._write_state(replace(self.state, inline_total=b"", blobs=[blob, *self.state.blobs]), None)

    @contextlib.contextmanager
    def _announce_view(self, total: Total, status: Status) -> Iterator[None]:
        """Let clients download a large `total` during the `with` block, which commits it."""
        view, header = PendingView(total, status, asyncio.get_running_loop().create_future()), None
        if total.byte_count > SMALL_BLOB_BYTES:
            self.pending_view = view
            self._wake_waiters()
        try:
            yield
            header = self.build_view_header()
        finally:
            self.pending_view = None
            view.header.set_result(header or Done())

    async def _commit_state(
        self, state: QueryState, total: Total | None, commit: Commit | None = None, **info_changes: Any
    ) -> None:
        self.check_valid()
        info = replace(
            state.info,
            sequence=state.info.sequence + 1,
            committed_at=self._get_commit_time(),
            usage=copy.copy(self.usage),
            **info_changes,
        )
        assert can_change(self.status, info.status), f"query {self.id} is {self.status}, so it cannot be {info.status}"
        if info.status.is_final:
            state = replace(state, breakdown=self.build_breakdown(is_final=True))
            self.timeline, self.job_times = self.list_events(), None
        if info.status is not self.status:
            self.record_event(f"status {info.status}")
        logs = self._select_stored_logs() if info.status.is_final else []
        state = replace(state, info=info, logs=logs, timeline=list(self.timeline))
        state = replace(state, diagnostics=self.diagnostics.build_snapshot() if info.status.is_final else Diagnostics())
        await self._write_state(state, commit)
        self.total = total
        self._wake_waiters()

    def _wake_waiters(self) -> None:
        self._committed.set()
        self._committed = asyncio.Event()

    async def _write_state(self, state: QueryState, commit: Commit | None) -> None:
        state = replace(state, format_version=RECORD_FORMAT_VERSION)
        await (commit or self._store.commit)({STATE_PREFIX + self.id: encode(state)})
        self.state = state
        self._report_change()

    def _report_change(self) -> None:
        vars(self).pop("blob_byte_count", None)
        if self.on_change is not None:
            self.on_change(self)

    def check_valid(self) -> None:
        if not self._is_valid:
            raise UnavailableError(f"query {self.id} was archived or deleted during the request")

    def _select_stored_logs(self) -> list[LogRecord]:
        lengths = itertools.accumulate(len(record.text) for record in reversed(self.logs))
        count = sum(length <= MAX_STORED_LOG_CHARACTERS for length in lengths)
        return list(self.logs)[len(self.logs) - count :]
