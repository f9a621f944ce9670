"""The records of older finished queries, in blobs, so that a new leader's start does not grow with their number."""

import asyncio
import heapq
import logging
from collections.abc import Callable, Iterable

import zstandard

from livehist.catalog.catalog import ADMIN_USER
from livehist.errors import UnavailableError
from livehist.master.queries.archived_blobs import ArchivedBlobNames
from livehist.master.queries.records import (
    ARCHIVE_PREFIX,
    ArchiveSegment,
    EncodedQuery,
    StorageUsage,
    check_record_version,
)
from livehist.master.queries.stored_query import QueryStorage, StoredQuery
from livehist.model.client_messages import DeletedQueries, Queries
from livehist.model.codec import decode, encode
from livehist.model.queries import QueryInfo
from livehist.storage.blobs.names import ARCHIVE_OWNER
from livehist.storage.metadata.fenced import Entries
from livehist.tasks import get_time

logger = logging.getLogger(__name__)

_LOAD_RETRY_SECONDS = 10.0
_LOSS_TIMEOUT_SECONDS = 15.0


class QueryArchive:
    """A query is either in the metadata store or in one segment. Callers serialize the methods that commit."""

    def __init__(self, storage: QueryStorage) -> None:
        self.blob_names = ArchivedBlobNames()
        self._storage = storage
        self._store = storage.store
        self._blobs = storage.blobs
        self._segments: dict[str, ArchiveSegment] = {}  # By key.
        self._unreadable_since: dict[str, float] = {}  # By blob name.

    @property
    def query_count(self) -> int:
        return sum(segment.query_count for segment in self._segments.values())

    def list_usages(self, user: str) -> list[StorageUsage]:
        return [segment.usage_by_user.get(user, StorageUsage()) for segment in self._segments.values()]

    def list_users(self) -> set[str]:
        return {user for segment in self._segments.values() for user in segment.users}

    def sum_slot_seconds(self, user: str) -> float:
        return sum(segment.slot_seconds_by_user.get(user, 0.0) for segment in self._segments.values())

    def add_segment(self, key: str, value: bytes) -> None:
        self._segments[key] = decode(value, ArchiveSegment)
        check_record_version(key, self._segments[key].format_version)
        self.blob_names.add_unloaded_segment(key, self._segments[key].names_blob)

    def find_segment_key(self, query_id: str) -> str | None:
        return next((key for key, segment in self._segments.items() if segment.has_query(query_id)), None)

    async def load_blob_names(self) -> None:
        """Return once `blob_names` is exact."""
        while self.blob_names.unloaded_terms_by_key:
            for key in list(self.blob_names.unloaded_terms_by_key):
                try:
                    if segment := self._segments.get(key):
                        self._add_references(key, decode(await self._read_blob(segment.names_blob), list[str]))
                except UnavailableError as error:
                    logger.warning("older blobs are not collected until %s is readable or expires: %s", key, error)
            if self.blob_names.unloaded_terms_by_key:
                await asyncio.sleep(_LOAD_RETRY_SECONDS)

    def list_segment_blobs(self) -> list[str]:
        return [name for segment in self._segments.values() for name in (segment.records_blob, segment.names_blob)]

    async def add_queries(self, queries: list[StoredQuery]) -> None:
        """Move `queries`, which are finished and locked, from the metadata store to a new segment."""
        await self._commit_segment(queries, dict.fromkeys(key for query in queries for key in query.record_keys))

    async def _commit_segment(self, queries: list[StoredQuery], deletions: Entries) -> None:
        names = sorted({name for query in queries for name in query.list_blobs()})
        segment_blobs = []
        try:
            for value in ({query.id: query.encode_records() for query in queries}, names):
                content = await asyncio.to_thread(zstandard.compress, encode(value))
                segment_blobs.append(await self._blobs.put(ARCHIVE_OWNER, [content]))
            records_blob, names_blob = segment_blobs
            segment = ArchiveSegment.from_infos([query.info for query in queries], records_blob, names_blob)
            key = ARCHIVE_PREFIX + records_blob
            await self._store.commit({key: encode(segment), **deletions})
            self._segments[key] = segment
            self._add_references(key, names)
        finally:
            for name in segment_blobs:
                self._blobs.release(name)

    async def restore_query(self, query_id: str, key: str) -> StoredQuery:
        """Move a query back to the metadata store from the segment at `key`."""
        query = self._decode_query((await self._read_records(self._segments[key]))[query_id])
        segment = self._segments[key].exclude_query(query.info)
        await self._store.commit(query.encode_entries() | {key: encode(segment)})
        self._segments[key] = segment
        return query

    async def list_queries(self, user: str, limit: int, search: str, others: Iterable[StoredQuery]) -> Queries:
        """Return the newest among `others` and the archived queries that `user` may read and `search` matches."""

        def select_infos(queries: Iterable[StoredQuery]) -> list[QueryInfo]:
            readable = (item.info for item in queries if user in (item.user, ADMIN_USER, *item.state.info.shared_with))
            return [info for info in readable if info.matches_search(search)]

        infos, unreadable_count = _select_newest(select_infos(others), limit), 0
        for segment in sorted(self._segments.values(), key=lambda segment: -segment.last_submitted_at):
            if len(infos) >= limit and all(info.submitted_at >= segment.last_submitted_at for info in infos):
                break
            if user not in (ADMIN_USER, *segment.users, *segment.readers):
                continue
            if (records := await self._read_records_unless_lost(segment)) is None:
                unreadable_count += segment.get_max_query_count(user)
                continue
            query_ids = [key for key, record in records.items() if user in (record.user, ADMIN_USER, *segment.readers)]
            infos += select_infos(self._decode_query(records[key]) for key in query_ids if segment.has_query(key))
            infos = _select_newest(infos, limit)
        return Queries(infos, unreadable_count)

    def list_uncompacted_keys(self) -> list[str]:
        return [key for key, segment in self._segments.items() if not segment.is_compact]

    async def compact_segment(self, key: str) -> None:
        """Release the blobs of the queries that have left the segment at `key`, if it still exists."""
        if key in self._segments:
            await self._rewrite_segment(key, await self._read_records(self._segments[key]), lambda _: False)

    async def delete_queries(self, user: str, is_deleted: Callable[[StoredQuery], bool]) -> DeletedQueries:
        """Delete the queries that satisfy `is_deleted`, all of which belong to `user`."""
        result = DeletedQueries(0)
        for key, segment in [item for item in self._segments.items() if user in item[1].users]:
            if (records := await self._read_records_unless_lost(segment)) is None:
                result.unreadable_count += segment.get_max_query_count(user)
            else:
                result.deleted_count += await self._rewrite_segment(key, records, is_deleted)
        return result

    async def expire_segments(self, cutoff: float) -> None:
        for key in [key for key, segment in self._segments.items() if segment.last_committed_at < cutoff]:
            await self._replace_segment(key, [])

    async def _rewrite_segment(
        self, key: str, records: dict[str, EncodedQuery], is_deleted: Callable[[StoredQuery], bool]
    ) -> int:
        """Return the number of deleted queries."""
        segment = self._segments[key]
        queries = (self._decode_query(records[query_id]) for query_id in segment.query_ids.split())
        retained = [query for query in queries if not is_deleted(query)]
        if len(retained) < segment.query_count or not segment.is_compact:
            await self._replace_segment(key, retained)
        return segment.query_count - len(retained)

    async def _replace_segment(self, key: str, queries: list[StoredQuery]) -> None:
        await (self._commit_segment(queries, {key: None}) if queries else self._store.commit({key: None}))
        del self._segments[key]
        for name in self.blob_names.remove_segment(key):
            self._blobs.release(name)

    def _add_references(self, key: str, names: list[str]) -> None:
        if key in self._segments:  # It may have been removed during the read of `names`.
            self.blob_names.add_segment(key, names)

    def _decode_query(self, record: EncodedQuery) -> StoredQuery:
        return StoredQuery.decode_records(record.definition, record.state, self._storage)

    async def _read_records(self, segment: ArchiveSegment) -> dict[str, EncodedQuery]:
        return decode(await self._read_blob(segment.records_blob), dict[str, EncodedQuery])

    async def _read_records_unless_lost(self, segment: ArchiveSegment) -> dict[str, EncodedQuery] | None:
        """The client repeats its request after a brief outage. A lost segment must not hide all other queries."""
        try:
            records = await self._read_records(segment)
        except UnavailableError as error:
            if get_time() - self._unreadable_since.setdefault(segment.records_blob, get_time()) < _LOSS_TIMEOUT_SECONDS:
                raise
            logger.warning("%d archived queries are unreadable: %s", segment.query_count, error)
            return None
        self._unreadable_since.pop(segment.records_blob, None)
        return records

    async def _read_blob(self, name: str) -> bytes:
        return await asyncio.to_thread(zstandard.decompress, await self._blobs.get(name))


def _select_newest(infos: list[QueryInfo], limit: int) -> list[QueryInfo]:
    return heapq.nlargest(limit, infos, key=lambda info: info.submitted_at)
