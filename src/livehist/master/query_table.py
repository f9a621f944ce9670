"""Every retained query: submission, look-up, code artifacts and expiry."""

import asyncio
import hashlib
import itertools
import re
import time
from collections import Counter, defaultdict
from weakref import WeakValueDictionary

from cachetools import LRUCache

from livehist.catalog.catalog import ADMIN_USER, Catalog
from livehist.errors import AuthenticationError, InvalidRequestError, NotFoundError
from livehist.master.records import DEFINITION_PREFIX, RECORD_FORMAT_VERSION, STATE_PREFIX, QueryDefinition, QueryState
from livehist.master.stored_query import StoredQuery
from livehist.model.chunks import ChunkPlan
from livehist.model.client_messages import Submit
from livehist.model.codec import Buffer, check_format_version, decode, encode
from livehist.model.files import DatasetInfo
from livehist.model.queries import QueryInfo, QueryOptions, Status
from livehist.storage.fenced import FencedStore
from livehist.storage.replication import ReplicatedBlobStore
from livehist.tasks import run_sized

PLAN_CACHE_CHUNKS = 500_000
PLAN_BYTES_PER_CHUNK = 300
MAX_SUBMISSION_BYTES = 1024**2
MAX_CONCURRENT_ARTIFACT_WRITES = 32  # Each needs a connection to every other master.


class QueryTable:
    def __init__(self, store: FencedStore, blobs: ReplicatedBlobStore, catalog: Catalog) -> None:
        self.queries: dict[str, StoredQuery] = {}
        self._queries_by_user: defaultdict[str, dict[str, StoredQuery]] = defaultdict(dict)
        self._store = store
        self._blobs = blobs
        self._catalog = catalog
        self._blobs_by_digest: dict[str, str] = {}
        self._definition_blob_counts: Counter[str] = Counter()  # Many queries share their code and manifests.
        self._pinned_artifacts: dict[str, dict[str, str]] = {}  # By the ID of a query that is being submitted.
        self._submission_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._artifact_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._artifact_write_permits = asyncio.Semaphore(MAX_CONCURRENT_ARTIFACT_WRITES)
        self._plans: LRUCache[tuple[object, ...], ChunkPlan] = LRUCache(
            PLAN_CACHE_CHUNKS, getsizeof=lambda plan: min(PLAN_CACHE_CHUNKS, 100 + len(plan.chunks))
        )

    async def load(self) -> None:
        entries = await self._store.get_prefix("queries/")
        states = [decode(value, QueryState) for key, value in entries.items() if key.startswith(STATE_PREFIX)]
        for state in sorted(states, key=lambda state: state.info.submitted_at):
            check_format_version(f"query {state.info.id}", state.format_version, RECORD_FORMAT_VERSION)
            definition = decode(entries[DEFINITION_PREFIX + state.info.id], QueryDefinition)
            self._add_query(StoredQuery(definition, state, self._store, self._blobs))

    def get_query(self, query_id: str, user: str) -> StoredQuery:
        if query_id not in self.queries:
            raise NotFoundError(f"no query has the ID {query_id[:100]!r}; it may have expired")
        if user not in (self.queries[query_id].state.info.user, ADMIN_USER):
            raise AuthenticationError(f"query {query_id} belongs to another user")
        return self.queries[query_id]

    def list_queries(self, user: str, limit: int) -> list[QueryInfo]:
        queries = self.queries if user == ADMIN_USER else self._queries_by_user[user]
        return [query.info for query in itertools.islice(reversed(queries.values()), max(limit, 0))]

    def list_blobs(self) -> set[str]:
        pinned = (blobs_by_digest.values() for blobs_by_digest in self._pinned_artifacts.values())
        outputs = (query.state.blobs for query in self.queries.values())
        return set(self._definition_blob_counts).union(*pinned, *outputs)

    def list_missing_artifacts(self, request: Submit, artifacts: dict[str, bytes]) -> list[str]:
        return [
            digest for digest in request.code.digests if digest not in artifacts and digest not in self._blobs_by_digest
        ]

    async def get_artifact(self, digest: str) -> Buffer:
        if digest not in self._blobs_by_digest:
            raise NotFoundError(f"no retained query has artifact {digest}")
        return await self._blobs.get(self._blobs_by_digest[digest])

    async def get_plan(self, datasets: list[DatasetInfo], options: QueryOptions) -> ChunkPlan:
        limits = (options.chunk_size, options.max_events, options.fraction)
        key = (*limits, *((dataset.name, dataset.manifest_blob) for dataset in datasets))
        if (plan := self._plans.get(key)) is None:
            files = {item.name: (await self._catalog.get_manifest(item.manifest_blob)).files for item in datasets}
            chunk_count = sum(item.file_count + item.event_count // options.chunk_size for item in datasets)
            plan = self._plans[key] = await run_sized(chunk_count * PLAN_BYTES_PER_CHUNK, ChunkPlan, files, *limits)
        return plan

    async def create_query(
        self, request: Submit, artifacts: dict[str, bytes], user: str, status: Status
    ) -> StoredQuery | None:
        """Store a query durably. Return None if an earlier copy of `request` has done so."""
        async with self._submission_locks.setdefault(request.query_id, asyncio.Lock()):
            if request.query_id in self.queries:
                return None
            _check_submission(request)
            known_digests = filter(self._blobs_by_digest.__contains__, request.code.digests)
            pinned = self._pinned_artifacts[request.query_id] = {
                key: self._blobs_by_digest[key] for key in known_digests
            }
            try:
                query = await self._build_query(request, user, status, pinned)
                await self._store_artifacts(request, artifacts, pinned)
                await query.commit_submission()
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
                    await query.commit_deletion()
                    del self.queries[query.id], self._queries_by_user[query.state.info.user][query.id]
                    self._forget_definition(query)

    def _forget_definition(self, deleted: StoredQuery) -> None:
        for name in deleted.list_definition_blobs():
            self._definition_blob_counts[name] -= 1
            if not self._definition_blob_counts[name]:
                del self._definition_blob_counts[name]
        for digest in deleted.definition.blobs_by_digest:
            blobs = (query.definition.blobs_by_digest.get(digest) for query in self.queries.values())
            if blob := next(filter(None, blobs), None):
                self._blobs_by_digest[digest] = blob
            else:
                del self._blobs_by_digest[digest]

    def _add_query(self, query: StoredQuery) -> None:
        self.queries[query.id] = self._queries_by_user[query.state.info.user][query.id] = query
        self._definition_blob_counts.update(query.list_definition_blobs())
        self._blobs_by_digest.update(query.definition.blobs_by_digest)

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
                known = (blobs.get(digest) for blobs in (self._blobs_by_digest, *self._pinned_artifacts.values()))
                if (blob := next(filter(None, known), None)) is None:
                    async with self._artifact_write_permits:
                        blob = await self._blobs.put(request.query_id, [artifact])
                    self._blobs.release(blob)
                pinned[digest] = blob

        await asyncio.gather(*(store_artifact(digest) for digest in request.code.digests if digest not in pinned))


def _check_submission(request: Submit) -> None:
    if not re.fullmatch("[0-9a-f]{16}", request.query_id):
        raise InvalidRequestError(f"query_id must be 16 hexadecimal digits, not {request.query_id[:100]!r}")
    if not request.metadata_by_dataset:
        raise InvalidRequestError("a query needs at least one data set")
    if (byte_count := len(encode(request))) > MAX_SUBMISSION_BYTES:
        raise InvalidRequestError(f"names and metadata take {byte_count} bytes; the limit is {MAX_SUBMISSION_BYTES}")
