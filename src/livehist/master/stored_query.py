"""One query's commit sequence. A view is published only from a state that has been committed (P2)."""

import asyncio
import contextlib
import copy
import itertools
import math
import time
from collections import deque
from typing import Any, Self

from msgspec.structs import replace
from pyroaring import BitMap

from livehist.errors import ProtocolError, UnavailableError
from livehist.master.records import (
    DEFINITION_PREFIX,
    RECORD_FORMAT_VERSION,
    STATE_PREFIX,
    EncodedQuery,
    QueryDefinition,
    QueryState,
)
from livehist.model.codec import check_format_version, decode, encode
from livehist.model.queries import LogRecord, QueryInfo, Status
from livehist.outputs.partial import Partial, merge_partials
from livehist.outputs.tree import Outputs
from livehist.storage.fenced import FencedStore
from livehist.storage.replication import ReplicatedBlobStore
from livehist.tasks import get_time, run_sized

MAX_BLOB_COUNT = 32
CHECKPOINT_SIZE_RATIO = 2
SMALL_CHECKPOINT_BYTES = 256 * 1024
MAX_LOG_RECORDS = 1000
MAX_STORED_LOG_CHARACTERS = 16 * 1024
MAX_TIMELINE_EVENTS = 100
PUBLICATION_POLL_SECONDS = 0.05


class StoredQuery:
    """`total`, where loaded, holds the outputs of exactly `state.coverage`, and is never mutated.

    Callers hold `lock` from the moment they read `state` until their commit has returned.
    """

    def __init__(
        self, definition: QueryDefinition, state: QueryState, store: FencedStore, blobs: ReplicatedBlobStore
    ) -> None:
        self.id = state.info.id
        self.definition = definition
        self.state = state
        self.total: Partial | None = None
        self.lock = asyncio.Lock()
        self.usage = copy.copy(state.info.usage)
        self.logs = deque(state.logs, maxlen=MAX_LOG_RECORDS)
        self.timeline = list(state.timeline)
        self.next_commit_at = -math.inf  # Outputs are not committed earlier; see `ViewPublisher`.
        self._store = store
        self._blobs = blobs
        self._committed = asyncio.Event()
        self._is_valid = True

    @classmethod
    def decode_records(cls, definition: bytes, state: bytes, store: FencedStore, blobs: ReplicatedBlobStore) -> Self:
        decoded_state = decode(state, QueryState)
        check_format_version(f"query {decoded_state.info.id}", decoded_state.format_version, RECORD_FORMAT_VERSION)
        return cls(decode(definition, QueryDefinition), decoded_state, store, blobs)

    @property
    def record_keys(self) -> tuple[str, str]:
        return DEFINITION_PREFIX + self.id, STATE_PREFIX + self.id

    @property
    def info(self) -> QueryInfo:
        return replace(self.state.info, datasets=self.definition.datasets)

    @property
    def status(self) -> Status:
        return self.state.info.status

    def list_blobs(self) -> list[str]:
        manifests = (dataset.manifest_blob for dataset in self.definition.datasets)
        return [*self.state.blobs, *self.definition.blobs_by_digest.values(), *manifests]

    def record_event(self, text: str) -> None:
        del self.timeline[MAX_TIMELINE_EVENTS - 1 :]
        self.timeline.append((round(time.time() - self.state.info.submitted_at, 4), text))

    async def wait_for_commit(self, timeout: float) -> None:
        self._check_valid()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await self._committed.wait()

    async def load_total(self) -> Partial:
        if self.total is None:
            total = Partial(BitMap(), Outputs())
            for name in self.state.blobs:
                content = await self._blobs.get(name)
                partial = await run_sized(len(content), Partial.decode, content)
                total = await run_sized(len(content), merge_partials, [total, partial])
            if total.coverage != self.state.coverage:
                raise ProtocolError(f"the blobs of query {self.id} do not match its committed coverage")
            self.total = total
        return self.total

    def unload(self) -> None:
        self.total = None
        self.logs = deque(self.state.logs, maxlen=MAX_LOG_RECORDS)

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
        self, status: Status, error: str | None = None, missing: dict[str, BitMap] | None = None
    ) -> None:
        state = replace(
            self.state,
            attempt=self.state.attempt + (status is Status.RUNNING),
            missing_chunks_by_reason=missing or {},
        )
        await self._commit_state(state, self.total, status=status, error=error)

    async def commit_delta(self, delta: Partial, event_count_by_site: dict[str, int]) -> None:
        """Add `delta`, which is consumed. Raises `OutputError`, with nothing committed, if its schema differs."""
        previous = await self.load_total()
        byte_count = previous.byte_count + delta.byte_count
        is_checkpoint = (
            previous.byte_count <= CHECKPOINT_SIZE_RATIO * delta.byte_count + SMALL_CHECKPOINT_BYTES
            or len(self.state.blobs) >= MAX_BLOB_COUNT
        )
        total = delta if is_checkpoint else await run_sized(byte_count, previous.copy)
        await run_sized(byte_count, total.merge, previous if is_checkpoint else delta)
        blob = await self._blobs.put(self.id, await run_sized(byte_count, delta.encode))
        try:
            while get_time() < self.next_commit_at:
                await asyncio.sleep(PUBLICATION_POLL_SECONDS)
            info = self.state.info
            event_count = info.event_count + sum(event_count_by_site.values())
            added = {site: info.event_count_by_site.get(site, 0) + count for site, count in event_count_by_site.items()}
            await self._commit_state(
                replace(
                    self.state, coverage=total.coverage, blobs=[*(() if is_checkpoint else self.state.blobs), blob]
                ),
                total,
                status=Status.COMPLETE if event_count == info.total_event_count else Status.RUNNING,
                event_count=event_count,
                event_count_by_site=info.event_count_by_site | added,
            )
        finally:
            self._blobs.release(blob)

    async def _commit_state(self, state: QueryState, total: Partial | None, **info_changes: Any) -> None:
        self._check_valid()
        info = replace(
            state.info,
            sequence=state.info.sequence + 1,
            committed_at=time.time(),
            usage=copy.copy(self.usage),
            **info_changes,
        )
        if info.status is not self.status:
            self.record_event(f"status {info.status}")
        logs = self._select_stored_logs() if info.status.is_final else []
        state = replace(state, info=info, logs=logs, timeline=list(self.timeline))
        await self._store.commit({STATE_PREFIX + self.id: encode(state)})
        self.state, self.total = state, total
        self._committed.set()
        self._committed = asyncio.Event()

    def _check_valid(self) -> None:
        if not self._is_valid:
            raise UnavailableError(f"query {self.id} was archived or deleted during the request")

    def _select_stored_logs(self) -> list[LogRecord]:
        lengths = itertools.accumulate(len(record.text) for record in reversed(self.logs))
        count = sum(length <= MAX_STORED_LOG_CHARACTERS for length in lengths)
        return list(self.logs)[len(self.logs) - count :]
