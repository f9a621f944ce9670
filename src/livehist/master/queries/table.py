"""Every retained query: submission, look-up, code artifacts, quotas, archiving and deletion."""

import asyncio
import contextlib
import functools
import itertools
import re
import secrets
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable, Iterator
from typing import NamedTuple
from weakref import WeakValueDictionary

from cachetools import LRUCache
from msgspec.structs import replace

from livehist.catalog.catalog import Catalog
from livehist.catalog.manifests import MAX_REPORTED_PROBLEMS
from livehist.catalog.names import ADMIN_USER
from livehist.errors import AuthenticationError, DiskFullError, InvalidRequestError, NotFoundError, UnavailableError
from livehist.master.derived.inputs import InputResolver
from livehist.master.queries.archive import QueryArchive
from livehist.master.queries.code_versions import check_repetition
from livehist.master.queries.plans import PlanCache
from livehist.master.queries.records import (
    ARCHIVE_PREFIX,
    DEFINITION_PREFIX,
    QUERY_ID_LENGTH,
    RECORD_FORMAT_VERSION,
    STATE_PREFIX,
    QueryDefinition,
    QueryState,
    StorageUsage,
)
from livehist.master.queries.shares import is_within_share
from livehist.master.queries.stored_query import QueryStorage, StoredQuery
from livehist.master.queries.uploads import MIN_UPLOAD_BYTES, Uploads, check_digests
from livehist.master.queries.user_queries import UserQueries
from livehist.master.reuse.keys import compute_reuse_key, get_reuse_key
from livehist.model.chunks import ChunkPlan
from livehist.model.client_messages import DeletedQueries, Queries, Submit, UserUsage
from livehist.model.codec import Buffer, encode
from livehist.model.files import DatasetInfo
from livehist.model.plans import PlanKey, suggest_joining
from livehist.model.queries import QueryInfo, Status
from livehist.storage.blobs.replication import MAX_WRITES_PER_OWNER
from livehist.storage.metadata.request_log import Commit
from livehist.tasks import map_bounded

MAX_SUBMISSION_BYTES = 4 * 1024**2
MAX_SKIPPED_FILE_LENGTH = 300  # Every commit stores these messages again.
MAX_DEFINITION_BYTES = 5 * 1024**2  # It shares one commit with the query's state.
MAX_CHECKED_BLOBS = 100_000
VOLUME_BYTES = 2 * 1024**2  # Of records, before compression.
MAX_RETAINED_QUERIES = 1_000_000  # The leader holds the names of their blobs in memory.
MAX_RETAINED_QUERIES_PER_USER = 250_000
MAX_CONCURRENT_DELETIONS = 500  # They share one transaction.


class Submission(NamedTuple):
    """A valid query that is not saved yet, and those of its artifacts that no saved query has, by digest."""

    query: StoredQuery
    artifacts: dict[str, bytes]


class QueryTable:
    def __init__(self, storage: QueryStorage, catalog: Catalog, plans: PlanCache, user_quota_bytes: int) -> None:
        self.queries: dict[str, StoredQuery] = {}  # Those that are not archived.
        self._queries_by_user: defaultdict[str, UserQueries] = defaultdict(UserQueries)
        self.archive = QueryArchive(storage, self._queries_by_user)
        self.plans = plans
        self.inputs = InputResolver(catalog, storage.blobs)
        self._archive_lock = asyncio.Lock()
        self._storage = storage
        self._store = storage.store
        self.blobs = storage.blobs
        self._user_quota_bytes = user_quota_bytes
        self._catalog = catalog
        self._queries_by_digest: dict[str, dict[str, StoredQuery]] = {}
        self._is_readable_by_blob: LRUCache[str, bool] = LRUCache(MAX_CHECKED_BLOBS)  # Of artifacts, in this term.
        self._submissions: dict[str, Submission] = {}  # By query ID.
        self._uploads = Uploads()
        self._artifact_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def load(self) -> None:
        entries = await self._store.get_prefix("queries/")
        queries = []
        for key, value in entries.items():
            if key.startswith(ARCHIVE_PREFIX):
                self.archive.add_volume(key, value)
            elif key.startswith(STATE_PREFIX):
                definition = entries[DEFINITION_PREFIX + key.removeprefix(STATE_PREFIX)]
                queries.append(StoredQuery.decode_records(definition, value, self._storage))
        for query in sorted(queries, key=lambda query: query.state.info.submitted_at):
            self._add_query(query)

    async def get_query(self, query_id: str, user: str, *, is_change: bool = False) -> StoredQuery:
        """The owner and the administrator may change a query. The users that it is shared with may read it."""
        if query_id not in self.queries:
            async with self._archive_lock:
                if key := self.archive.find_volume_key(query_id):
                    self._add_query(await self.archive.restore_query(query_id, key))
        if query_id not in self.queries:
            raise NotFoundError(f"no query has the ID {query_id[:100]!r}; it may have been deleted or have expired")
        query = self.queries[query_id]
        if user not in (query.user, ADMIN_USER):
            if user not in query.state.info.shared_with:
                raise AuthenticationError(f"query {query_id} belongs to another user")
            if is_change:
                raise AuthenticationError(f"query {query_id} is shared with user {user!r} for reading only")
        return query

    def list_reusable_ids(self, user: str, key: bytes) -> list[str]:
        """Return the queries of `user` that may have the reuse key `key`, the newest first and archived ones last."""
        queries = [query for query in self._queries_by_user[user].queries if query.definition.reuse_key == key]
        infos = sorted((query.state.info.sort_key for query in filter(get_reuse_key, queries)), reverse=True)
        return [query_id for _, query_id in infos] + self.archive.list_reusable_ids(user, key) if key else []

    def is_running(self, query_id: str) -> bool:
        """Return whether a job of the query may still commit."""
        query = self.queries.get(query_id)
        return query_id in self._submissions or (query is not None and not query.status.is_final)

    def find_quota_violation(self, user: str, added_query_count: int = 0) -> str | None:
        """Return the reason why `user` may store no more outputs, or not `added_query_count` more queries."""
        usage = self._measure_storage(user)
        if usage.byte_count >= self._user_quota_bytes:
            excess = f"stores {usage.byte_count:,} bytes; the quota (user_quota_bytes) is {self._user_quota_bytes:,}"
        elif added_query_count and usage.query_count + added_query_count > MAX_RETAINED_QUERIES_PER_USER:
            excess = f"has reached the quota of {MAX_RETAINED_QUERIES_PER_USER:,} stored queries"
        else:
            return None
        has_datasets = any(info.owner == user for info, _ in self._catalog.list_derived_datasets())
        advice = ", and derived data with `livehist dataset delete`" if has_datasets else ""
        return f"user {user!r} {excess}; delete results with query.delete() or `livehist query delete`{advice}"

    def _measure_storage(self, user: str) -> StorageUsage:
        owned = self._queries_by_user[user]
        usage = StorageUsage(
            len(owned.queries), owned.stored_byte_count + owned.borrowed_byte_count + self._count_dataset_bytes(user)
        )
        return functools.reduce(StorageUsage.add, self.archive.list_usages(user), usage)

    def list_users(self) -> set[str]:
        return self.archive.list_users().union(self._queries_by_user)

    def measure_usage(self, user: str) -> UserUsage:
        queries = self._queries_by_user[user].queries
        slot_seconds = self.archive.sum_slot_seconds(user) + sum(query.usage.slot_seconds for query in queries)
        counts = Counter(query.status for query in queries)
        byte_count = self._measure_storage(user).byte_count
        return UserUsage(user, slot_seconds, counts[Status.RUNNING], counts[Status.QUEUED], byte_count)

    def check_disk_share(self, user: str, added_bytes: int) -> None:
        """Raise `DiskFullError` unless `user` may store `added_bytes` more on the masters."""
        used_bytes = self._queries_by_user[user].blob_byte_count + self._queries_by_user[user].borrowed_byte_count
        used_bytes += sum(usage.byte_count for usage in self.archive.list_usages(user))
        used_bytes += self._catalog.count_blob_bytes(user)
        available_bytes = self.blobs.available_bytes
        if not is_within_share(used_bytes + added_bytes, available_bytes - added_bytes):
            raise DiskFullError(
                f"the masters' disks have no space for {added_bytes:,} more bytes of user {user!r}, who stores "
                f"{used_bytes:,} while {available_bytes:,.0f} are available; delete results with query.delete() or "
                "`livehist query delete`, and data sets with `livehist dataset delete`"
            )

    def _count_dataset_bytes(self, user: str) -> int:
        """Count the derived data sets of `user`, and the deleted or replaced ones that the user's queries pin."""
        pinned_byte_counts: dict[str, int] = {}
        for query in self._queries_by_user[user].derived_file_holders:
            for info in query.definition.datasets:
                pinned_byte_counts |= info.friend_byte_counts
                if info.origin:
                    pinned_byte_counts[info.origin.key] = info.byte_count
        byte_count = 0
        for info, origin in self._catalog.list_derived_datasets():
            pinned_byte_counts.pop(origin.key, None)
            if info.owner == user and not self.is_running(origin.query_id):
                byte_count += info.byte_count
        return byte_count + sum(pinned_byte_counts.values())

    async def list_queries(self, user: str, limit: int, search: str, before: tuple[float, str] | None) -> Queries:
        return await self.archive.list_queries(user, limit, search, self.queries.values(), before)

    def list_blobs(self) -> set[str]:
        queries = [*(submission.query for submission in self._submissions.values()), *self.queries.values()]
        inputs = [info for query in queries if query.holds_derived_files for info in query.definition.datasets]
        inputs += self.inputs.list_open_inputs() + [info for info, _ in self._catalog.list_derived_datasets()]
        lineage_blobs = (info.origin.list_blobs() for info in inputs if info.origin)
        query_blobs = (query.list_blobs() for query in queries)
        return set[str]().union(
            *query_blobs, *lineage_blobs, self.archive.list_volume_blobs(), self._uploads.list_unexpired_blobs()
        )

    async def list_missing_artifacts(self, request: Submit, artifacts: dict[str, bytes], user: str) -> list[str]:
        """If any are missing, store large `artifacts` for the next request.

        A stored artifact counts only once its blob has been read or written in this term.
        """
        digests = request.code.digests
        blobs = filter(None, map(self._find_artifact_blob, digests))
        unchecked = [blob for blob in blobs if blob not in self._is_readable_by_blob]
        await map_bounded(self._check_blob, unchecked, MAX_WRITES_PER_OWNER)
        missing = [digest for digest in digests if digest not in artifacts and not self._has_artifact(digest)]
        if missing and sum(map(len, artifacts.values())) >= MIN_UPLOAD_BYTES:
            await self._store_upload(request, {key: artifacts[key] for key in artifacts.keys() & digests}, user)
        return missing

    def _has_artifact(self, digest: str) -> bool:
        is_stored = digest in self._queries_by_digest or any(self._uploads.iter_blobs(digest))
        return is_stored and self._find_artifact_blob(digest) is not None

    async def _store_upload(self, request: Submit, artifacts: dict[str, bytes], user: str) -> None:
        _check_submission(request)
        await check_digests(artifacts)
        byte_count = sum(map(len, artifacts.values()))
        self.check_disk_share(user, self._uploads.count_bytes(user) + byte_count)
        upload = self._uploads.open_upload(user, request.query_id)
        upload.byte_count += byte_count
        await self._store_artifacts(request.query_id, artifacts, upload.blobs_by_digest)

    async def _check_blob(self, blob: str) -> None:
        try:
            await self.blobs.get(blob)
            self._is_readable_by_blob[blob] = True
        except UnavailableError:
            self._is_readable_by_blob[blob] = False

    async def get_artifact(self, digest: str) -> Buffer:
        for submission in self._submissions.values():
            if digest in submission.artifacts:
                return submission.artifacts[digest]
        if (blob := self._find_artifact_blob(digest) or next(self._iter_artifact_blobs(digest), None)) is None:
            raise NotFoundError(f"no recent query has artifact {digest}")
        try:
            return await self.blobs.get(blob)
        except UnavailableError:
            self._is_readable_by_blob[blob] = False
            raise

    async def load_plan(self, key: PlanKey) -> ChunkPlan:
        return await self.plans.load_plan(key, self._catalog.manifests.load_table)

    @contextlib.asynccontextmanager
    async def open_submission(
        self, request: Submit, artifacts: dict[str, bytes], user: str
    ) -> AsyncIterator[Submission]:
        """Validate `request`. Inside the context, its artifacts are served and its blobs are not collected."""
        _check_submission(request)
        await check_digests(artifacts)
        inputs: contextlib.AbstractAsyncContextManager[list[DatasetInfo]]
        if request.repetition is None:
            inputs = self.inputs.open_inputs(request, artifacts, user)
        else:
            repeated = await self.get_query(request.repetition.query_id, user, is_change=True)
            check_repetition(request, user, repeated, await self.load_plan(repeated.plan_key))
            inputs = contextlib.nullcontext(repeated.definition.datasets)
            if not request.requirements:
                request = replace(
                    request, code=replace(request.code, requirements=repeated.definition.code.requirements)
                )
        async with inputs as datasets:
            query = await self._build_query(request, datasets, user)
            self._check_limits(query.id, user)
            self.check_disk_share(user, sum(map(len, artifacts.values())))
            submission = self._submissions[query.id] = Submission(query, {})
            try:
                for digest in request.code.digests:
                    if blob := self._find_artifact_blob(digest):
                        query.definition.blobs_by_digest[digest] = blob
                    elif digest in artifacts:
                        submission.artifacts[digest] = artifacts[digest]
                    else:
                        raise UnavailableError(f"artifact {digest[:100]!r} was deleted during the submission")
                yield submission
            finally:
                del self._submissions[query.id]

    async def save_submission(self, submission: Submission, commit: Commit) -> None:
        query = submission.query
        await self._store_artifacts(query.id, submission.artifacts, query.definition.blobs_by_digest)
        await commit(query.encode_entries())
        self._add_query(query)
        self._uploads.remove_upload(query.user, query.id)
        query.record_event("submission saved")

    def _check_limits(self, query_id: str, user: str) -> None:
        if query_id in self.queries or query_id in self._submissions or self.archive.find_volume_key(query_id):
            raise InvalidRequestError(f"a query with the ID {query_id} already exists")
        if len(self.queries) + self.archive.query_count >= MAX_RETAINED_QUERIES:
            raise InvalidRequestError(
                f"the cluster retains {MAX_RETAINED_QUERIES} queries, its limit; see `livehist query delete`"
            )
        if violation := self.find_quota_violation(user, added_query_count=1):
            raise InvalidRequestError(violation)

    async def delete_query(self, query: StoredQuery, commit: Commit) -> None:
        async with query.lock:
            query.check_valid()
            if not query.status.is_final:
                raise InvalidRequestError(f"query {query.id} is {query.status}; stop or cancel it before deleting it")
            await commit(dict.fromkeys(query.record_keys))
            self._remove_query(query)

    async def delete_old_queries(self, user: str, cutoff: float) -> DeletedQueries:
        """Delete the queries of `user` that ended before the Unix time `cutoff`."""

        def is_deleted(query: StoredQuery) -> bool:
            return query.user == user and _has_ended_before(query, cutoff)

        async with self._archive_lock:
            result = await self.archive.delete_queries(user, is_deleted)
            result.deleted_count += await self._delete_unarchived_queries(is_deleted)
        return result

    async def expire_queries(self, cutoff: float) -> None:
        async with self._archive_lock:
            await self._delete_unarchived_queries(lambda query: _has_ended_before(query, cutoff))
            await self.archive.expire_volumes(cutoff)

    async def _delete_unarchived_queries(self, is_deleted: Callable[[StoredQuery], bool]) -> int:
        async def delete_query(query: StoredQuery) -> bool:
            async with query.lock:
                if not (self._is_finished(query) and is_deleted(query)):
                    return False
                await self._store.commit(dict.fromkeys(query.record_keys))
                self._remove_query(query)
                return True

        return sum(await map_bounded(delete_query, filter(is_deleted, self.queries.values()), MAX_CONCURRENT_DELETIONS))

    async def compact_archive(self) -> None:
        for key in self.archive.list_uncompacted_keys():
            with contextlib.suppress(UnavailableError):  # An unreadable volume must not hold up the others.
                async with self._archive_lock:
                    await self.archive.compact_volume(key)

    async def archive_queries(self) -> None:
        """Move the finished queries beyond the newest `VOLUME_BYTES` of records to volumes of that size."""
        for queries in itertools.islice(self._group_finished_queries(), 1, None):
            async with self._archive_lock, contextlib.AsyncExitStack() as locks:
                # A locked query is being read or resumed.
                idle_queries = [
                    query
                    for query in queries
                    if self._is_finished(query) and not query.lock.locked() and not query.holds_derived_files
                ]
                for query in idle_queries:
                    await locks.enter_async_context(query.lock)
                if idle_queries and all(map(self._is_finished, idle_queries)):
                    await self.archive.add_queries(idle_queries)
                    for query in idle_queries:
                        self._remove_query(query)

    def _is_finished(self, query: StoredQuery) -> bool:
        """Return False if `query` has been resumed, deleted or archived since it was selected."""
        return self.queries.get(query.id) is query and query.status.is_final

    def _group_finished_queries(self) -> Iterator[list[StoredQuery]]:
        """Yield full groups, the newest first. The collector of derived files does not search the archive."""
        finished = [query for query in self.queries.values() if query.status.is_final and not query.holds_derived_files]
        queries, byte_count = [], 0
        for query in reversed(finished):
            queries.append(query)
            byte_count += sum(map(len, query.encode_entries().values()))
            if byte_count >= VOLUME_BYTES:
                yield queries
                queries, byte_count = [], 0

    def set_definition(self, query: StoredQuery, definition: QueryDefinition) -> None:
        """Give `query` a `definition` with further artifacts, which has been committed."""
        self._queries_by_user[query.user].remove_query(query)
        query.definition = definition
        vars(query).pop("blob_byte_count", None)
        self._add_query(query)

    def _remove_query(self, query: StoredQuery) -> None:
        del self.queries[query.id]
        self._queries_by_user[query.user].remove_query(query)
        query.invalidate()
        for digest in query.definition.blobs_by_digest:
            del self._queries_by_digest[digest][query.id]
            if not self._queries_by_digest[digest]:
                del self._queries_by_digest[digest]

    def _add_query(self, query: StoredQuery) -> None:
        self.queries[query.id] = query
        query.on_change = self._queries_by_user[query.user].update_query
        query.on_change(query)
        for digest in query.definition.blobs_by_digest:
            self._queries_by_digest.setdefault(digest, {})[query.id] = query

    def _find_artifact_blob(self, digest: str) -> str | None:
        """Return the newest blob of the artifact whose last read has not failed."""
        return next(
            (blob for blob in self._iter_artifact_blobs(digest) if self._is_readable_by_blob.get(blob, True)), None
        )

    def _iter_artifact_blobs(self, digest: str) -> Iterator[str]:
        saved = reversed(self._queries_by_digest.get(digest, {}).values())
        queries = itertools.chain(saved, (submission.query for submission in self._submissions.values()))
        blobs = filter(None, (query.definition.blobs_by_digest.get(digest) for query in queries))
        return itertools.chain(blobs, self._uploads.iter_blobs(digest))

    async def _build_query(self, request: Submit, datasets: list[DatasetInfo], user: str) -> StoredQuery:
        now = time.time()
        plan = await self.load_plan(PlanKey.from_query(datasets, request.options))
        metadata = {item.name: item.metadata | request.metadata_by_dataset[item.name] for item in datasets}
        datasets = [replace(item, metadata={}) for item in datasets]
        selected = request.repetition.chunks if request.repetition else None
        key = compute_reuse_key(user, request.code_key, request.code, request.options, request.profile)
        definition = QueryDefinition(
            RECORD_FORMAT_VERSION, datasets, metadata, request.code, {}, request.profile, selected, key
        )
        if (byte_count := len(encode(definition))) > MAX_DEFINITION_BYTES:
            raise InvalidRequestError(
                f"the query's {len(datasets)} data sets take {byte_count:,} bytes with their metadata; "
                f"the limit is {MAX_DEFINITION_BYTES:,}, so divide them among several queries"
            )
        info = QueryInfo(
            request.query_id,
            user,
            request.name,
            [],
            request.options,
            now,
            now,
            plan.total_event_count,
            Status.QUEUED,
            source=request.source,
            submitter=request.submitter,
            skipped_files=[
                text[:MAX_SKIPPED_FILE_LENGTH] for text in request.skipped_files[: MAX_REPORTED_PROBLEMS + 1]
            ],
        )
        # Sites may hold outputs of an earlier submission of this query that was never saved, with another plan.
        attempt = int(secrets.token_hex(6), 16)
        query = StoredQuery(definition, QueryState(RECORD_FORMAT_VERSION, info, attempt), self._storage)
        if hint := suggest_joining(datasets, request.options):
            query.record_event(hint)
        return query

    async def _store_artifacts(self, owner: str, artifacts: dict[str, bytes], blobs_by_digest: dict[str, str]) -> None:
        """`list_blobs` must include `blobs_by_digest`, which gets their blobs."""

        async def store_artifact(digest: str) -> None:
            # Concurrent submissions often have modules in common.
            async with self._artifact_locks.setdefault(digest, asyncio.Lock()):
                if (blob := self._find_artifact_blob(digest)) is None:
                    blob = await self.blobs.put(owner, [artifacts[digest]])
                    self.blobs.release(blob)
                    self._is_readable_by_blob[blob] = True
                blobs_by_digest[digest] = blob

        await map_bounded(store_artifact, artifacts, MAX_WRITES_PER_OWNER)


def _has_ended_before(query: StoredQuery, cutoff: float) -> bool:
    return query.status.is_final and query.state.info.committed_at < cutoff


def _check_submission(request: Submit) -> None:
    if not re.fullmatch(f"[0-9a-f]{{{QUERY_ID_LENGTH}}}", request.query_id):
        raise InvalidRequestError(
            f"query_id must be {QUERY_ID_LENGTH} hexadecimal digits, not {request.query_id[:100]!r}"
        )
    if not request.metadata_by_dataset:
        raise InvalidRequestError("a query needs at least one data set")
    if (byte_count := len(encode(request))) > MAX_SUBMISSION_BYTES:
        raise InvalidRequestError(f"names and metadata take {byte_count} bytes; the limit is {MAX_SUBMISSION_BYTES}")
