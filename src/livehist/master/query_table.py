"""Every retained query: submission, look-up, code artifacts, archiving and expiry."""

import asyncio
import contextlib
import functools
import hashlib
import itertools
import re
import time
from collections.abc import Iterator
from weakref import WeakValueDictionary

from cachetools import LRUCache

from livehist.catalog.catalog import ADMIN_USER, Catalog
from livehist.errors import AuthenticationError, InvalidRequestError, NotFoundError
from livehist.master.query_archive import QueryArchive
from livehist.master.records import (
    ARCHIVE_PREFIX,
    DEFINITION_PREFIX,
    QUERY_ID_LENGTH,
    RECORD_FORMAT_VERSION,
    STATE_PREFIX,
    QueryDefinition,
    QueryState,
)
from livehist.master.stored_query import StoredQuery
from livehist.model.chunks import ChunkPlan
from livehist.model.client_messages import Submit
from livehist.model.codec import Buffer, encode
from livehist.model.files import DatasetInfo
from livehist.model.queries import QueryInfo, QueryOptions, Status
from livehist.storage.fenced import FencedStore
from livehist.storage.replication import ReplicatedBlobStore
from livehist.tasks import run_gil_bound, run_sized

PLAN_CACHE_CHUNKS = 500_000
MAX_INLINE_PLAN_CHUNKS = 500
MAX_SUBMISSION_BYTES = 1024**2
SEGMENT_BYTES = 2 * 1024**2  # Of records, before compression.
MAX_RETAINED_QUERIES = 1_000_000  # The leader holds the names of their blobs in memory.
MAX_CONCURRENT_ARTIFACT_WRITES = 32  # Each needs a connection to every other master.


class QueryTable:
    def __init__(self, store: FencedStore, blobs: ReplicatedBlobStore, catalog: Catalog) -> None:
        self.queries: dict[str, StoredQuery] = {}  # Those that are not archived.
        self.archive = QueryArchive(store, blobs)
        self._archive_lock = asyncio.Lock()
        self._store = store
        self._blobs = blobs
        self._catalog = catalog
        self._queries_by_digest: dict[str, dict[str, StoredQuery]] = {}
        self._pinned_artifacts: dict[str, dict[str, str]] = {}  # By the ID of a query that is being submitted.
        self._submission_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._artifact_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._artifact_write_permits = asyncio.Semaphore(MAX_CONCURRENT_ARTIFACT_WRITES)
        self._plans: LRUCache[tuple[object, ...], ChunkPlan] = LRUCache(
            PLAN_CACHE_CHUNKS, getsizeof=lambda plan: min(PLAN_CACHE_CHUNKS, 100 + len(plan.all_chunks))
        )

    async def load(self) -> None:
        entries = await self._store.get_prefix("queries/")
        queries = []
        for key, value in entries.items():
            if key.startswith(ARCHIVE_PREFIX):
                self.archive.add_segment(key, value)
            elif key.startswith(STATE_PREFIX):
                definition = entries[DEFINITION_PREFIX + key.removeprefix(STATE_PREFIX)]
                queries.append(StoredQuery.decode_records(definition, value, self._store, self._blobs))
        for query in sorted(queries, key=lambda query: query.state.info.submitted_at):
            self._add_query(query)

    async def get_query(self, query_id: str, user: str) -> StoredQuery:
        if query_id not in self.queries:
            async with self._archive_lock:
                if key := self.archive.find_segment_key(query_id):
                    self._add_query(await self.archive.restore_query(query_id, key))
        if query_id not in self.queries:
            raise NotFoundError(f"no query has the ID {query_id[:100]!r}; it may have expired")
        if user not in (self.queries[query_id].state.info.user, ADMIN_USER):
            raise AuthenticationError(f"query {query_id} belongs to another user")
        return self.queries[query_id]

    async def list_queries(self, user: str, limit: int) -> list[QueryInfo]:
        infos = [query.info for query in self.queries.values() if user in (query.state.info.user, ADMIN_USER)]
        return await self.archive.list_queries(user, limit, infos)

    def list_blobs(self) -> set[str]:
        pinned = (blobs_by_digest.values() for blobs_by_digest in self._pinned_artifacts.values())
        stored = (query.list_blobs() for query in self.queries.values())
        return set[str]().union(*pinned, *stored, self.archive.list_segment_blobs())

    def list_missing_artifacts(self, request: Submit, artifacts: dict[str, bytes]) -> list[str]:
        return [
            digest
            for digest in request.code.digests
            if digest not in artifacts and digest not in self._queries_by_digest
        ]

    async def get_artifact(self, digest: str) -> Buffer:
        if (blob := self._find_artifact_blob(digest)) is None:
            raise NotFoundError(f"no recent query has artifact {digest}")
        return await self._blobs.get(blob)

    def find_cached_plan(self, datasets: list[DatasetInfo], options: QueryOptions) -> ChunkPlan | None:
        return self._plans.get(_build_plan_key(datasets, options))

    async def get_plan(self, datasets: list[DatasetInfo], options: QueryOptions) -> ChunkPlan:
        if (plan := self.find_cached_plan(datasets, options)) is None:
            files = {item.name: (await self._catalog.get_manifest(item.manifest_blob)).files for item in datasets}
            build_plan = functools.partial(ChunkPlan, files, options.chunk_size, options.max_events, options.fraction)
            chunk_count = sum(item.file_count + item.event_count // options.chunk_size for item in datasets)
            plan = build_plan() if chunk_count <= MAX_INLINE_PLAN_CHUNKS else await run_gil_bound(build_plan)
            self._plans[_build_plan_key(datasets, options)] = plan
        return plan

    async def create_query(
        self, request: Submit, artifacts: dict[str, bytes], user: str, status: Status
    ) -> StoredQuery | None:
        """Store a query durably. Return None if an earlier copy of `request` has done so."""
        async with self._submission_locks.setdefault(request.query_id, asyncio.Lock()):
            if request.query_id in self.queries or self.archive.find_segment_key(request.query_id):
                return None
            _check_submission(request)
            if len(self.queries) + self.archive.query_count >= MAX_RETAINED_QUERIES:
                raise InvalidRequestError(
                    f"the cluster retains {MAX_RETAINED_QUERIES} queries, its limit; lower retention_seconds"
                )
            pinned = self._pinned_artifacts[request.query_id] = {
                digest: blob for digest in request.code.digests if (blob := self._find_artifact_blob(digest))
            }
            try:
                query = await self._build_query(request, user, status, pinned)
                await self._store_artifacts(request, artifacts, pinned)
                await self._store.commit(query.encode_entries())
                self._add_query(query)
            finally:
                del self._pinned_artifacts[request.query_id]
        query.record_event("submission saved")
        return query

    async def expire_queries(self, retention_seconds: float) -> None:
        cutoff = time.time() - retention_seconds
        for query in [query for query in self.queries.values() if query.state.info.committed_at < cutoff]:
            async with query.lock:
                if query.status.is_final and query.state.info.committed_at < cutoff:
                    await self._store.commit(dict.fromkeys(query.record_keys))
                    self._remove_query(query)
        async with self._archive_lock:
            await self.archive.expire_segments(cutoff)

    async def archive_queries(self) -> None:
        """Move the finished queries beyond the newest `SEGMENT_BYTES` of records to segments of that size."""
        for queries in itertools.islice(self._group_finished_queries(), 1, None):
            async with self._archive_lock, contextlib.AsyncExitStack() as locks:
                # A locked query is being read or resumed.
                idle_queries = [query for query in queries if query.status.is_final and not query.lock.locked()]
                for query in idle_queries:
                    await locks.enter_async_context(query.lock)
                if idle_queries and all(query.status.is_final for query in idle_queries):
                    await self.archive.add_queries(idle_queries)
                    for query in idle_queries:
                        self._remove_query(query)

    def _group_finished_queries(self) -> Iterator[list[StoredQuery]]:
        """Yield full groups, the newest first."""
        queries, byte_count = [], 0
        for query in [query for query in reversed(self.queries.values()) if query.status.is_final]:
            queries.append(query)
            byte_count += sum(map(len, query.encode_entries().values()))
            if byte_count >= SEGMENT_BYTES:
                yield queries
                queries, byte_count = [], 0

    def _remove_query(self, query: StoredQuery) -> None:
        del self.queries[query.id]
        query.invalidate()
        for digest in query.definition.blobs_by_digest:
            del self._queries_by_digest[digest][query.id]
            if not self._queries_by_digest[digest]:
                del self._queries_by_digest[digest]

    def _add_query(self, query: StoredQuery) -> None:
        self.queries[query.id] = query
        for digest in query.definition.blobs_by_digest:
            self._queries_by_digest.setdefault(digest, {})[query.id] = query

    def _find_artifact_blob(self, digest: str) -> str | None:
        queries = self._queries_by_digest.get(digest, {}).values()
        return next((query.definition.blobs_by_digest[digest] for query in reversed(queries)), None)

    async def _build_query(self, request: Submit, user: str, status: Status, pinned: dict[str, str]) -> StoredQuery:
        now = time.time()
        datasets = [self._catalog.get_dataset(name) for name in sorted(request.metadata_by_dataset)]
        plan = await self.get_plan(datasets, request.options)
        metadata = {item.name: item.metadata | request.metadata_by_dataset[item.name] for item in datasets}
        definition = QueryDefinition(RECORD_FORMAT_VERSION, datasets, metadata, request.code, pinned, request.profile)
        info = QueryInfo(
            request.query_id, user, request.name, [], request.options, now, now, plan.total_event_count, status
        )
        return StoredQuery(definition, QueryState(RECORD_FORMAT_VERSION, info), self._store, self._blobs)

    async def _store_artifacts(self, request: Submit, artifacts: dict[str, bytes], pinned: dict[str, str]) -> None:
        async def store_artifact(digest: str) -> None:
            artifact = artifacts.get(digest, b"")
            if (await run_sized(len(artifact), hashlib.sha256, artifact)).hexdigest() != digest:
                raise InvalidRequestError(f"artifact {digest[:100]!r} is absent or does not match its digest")
            # Concurrent submissions often have modules in common.
            async with self._artifact_locks.setdefault(digest, asyncio.Lock()):
                known = (blobs.get(digest) for blobs in self._pinned_artifacts.values())
                if (blob := self._find_artifact_blob(digest) or next(filter(None, known), None)) is None:
                    async with self._artifact_write_permits:
                        blob = await self._blobs.put(request.query_id, [artifact])
                    self._blobs.release(blob)
                pinned[digest] = blob

        await asyncio.gather(*(store_artifact(digest) for digest in request.code.digests if digest not in pinned))


def _build_plan_key(datasets: list[DatasetInfo], options: QueryOptions) -> tuple[object, ...]:
    manifests = ((dataset.name, dataset.manifest_blob) for dataset in datasets)
    return options.chunk_size, options.max_events, options.fraction, *manifests


def _check_submission(request: Submit) -> None:
    if not re.fullmatch(f"[0-9a-f]{{{QUERY_ID_LENGTH}}}", request.query_id):
        raise InvalidRequestError(
            f"query_id must be {QUERY_ID_LENGTH} hexadecimal digits, not {request.query_id[:100]!r}"
        )
    if not request.metadata_by_dataset:
        raise InvalidRequestError("a query needs at least one data set")
    if (byte_count := len(encode(request))) > MAX_SUBMISSION_BYTES:
        raise InvalidRequestError(f"names and metadata take {byte_count} bytes; the limit is {MAX_SUBMISSION_BYTES}")
