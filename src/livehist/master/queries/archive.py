"""The records of older finished queries, in blobs, so that a new leader's start does not grow with their number."""

import asyncio
import heapq
import logging
from collections import defaultdict
from collections.abc import Callable, Iterable

import zstandard
from msgspec.structs import replace

from livehist.catalog.names import ADMIN_USER
from livehist.errors import UnavailableError
from livehist.master.queries.archived_blobs import ArchivedBlobNames
from livehist.master.queries.records import (
    ARCHIVE_PREFIX,
    QUERY_ID_LENGTH,
    VOLUME_FORMAT_VERSION,
    ArchiveVolume,
    EncodedQuery,
    StorageUsage,
)
from livehist.master.queries.stored_query import QueryStorage, StoredQuery
from livehist.master.queries.user_queries import UserQueries
from livehist.master.reuse.keys import encode_reuse_index, search_reuse_index
from livehist.model.client_messages import DeletedQueries, Queries
from livehist.model.codec import check_format_version, decode, encode
from livehist.model.queries import QueryInfo
from livehist.storage.blobs.names import ARCHIVE_OWNER
from livehist.storage.metadata.fenced import Entries
from livehist.tasks import get_time

logger = logging.getLogger(__name__)

_LOAD_RETRY_SECONDS = 10.0
_LOSS_TIMEOUT_SECONDS = 15.0


class QueryArchive:
    """A query is either in the metadata store or in one volume. Callers serialize the methods that commit."""

    def __init__(self, storage: QueryStorage, queries_by_user: defaultdict[str, UserQueries]) -> None:
        self.blob_names = ArchivedBlobNames()
        self._storage = storage
        self._queries_by_user = queries_by_user
        self._store = storage.store
        self._blobs = storage.blobs
        self._volumes: dict[str, ArchiveVolume] = {}  # By key.
        self._unreadable_since: dict[str, float] = {}  # By blob name.

    @property
    def query_count(self) -> int:
        return sum(volume.query_count for volume in self._volumes.values())

    def list_usages(self, user: str) -> list[StorageUsage]:
        return [volume.usage_by_user.get(user, StorageUsage()) for volume in self._volumes.values()]

    def list_users(self) -> set[str]:
        return {user for volume in self._volumes.values() for user in volume.users}

    def sum_slot_seconds(self, user: str) -> float:
        return sum(volume.slot_seconds_by_user.get(user, 0.0) for volume in self._volumes.values())

    def add_volume(self, key: str, value: bytes) -> None:
        volume = decode(value, ArchiveVolume)
        check_format_version(key, volume.format_version, VOLUME_FORMAT_VERSION, oldest=1)
        if volume.format_version < VOLUME_FORMAT_VERSION:
            volume = replace(volume, is_compact=False)
        self._volumes[key] = volume
        self._count_borrowed_code(volume, 1)
        self.blob_names.add_unloaded_volume(key, volume.names_blob)

    def _count_borrowed_code(self, volume: ArchiveVolume, change: int) -> None:
        for user, blobs in volume.borrowed_blobs_by_user.items():
            self._queries_by_user[user].count_code_blobs(blobs, change)

    def find_volume_key(self, query_id: str) -> str | None:
        return next((key for key, volume in self._volumes.items() if volume.has_query(query_id)), None)

    def list_reusable_ids(self, user: str, key: bytes) -> list[str]:
        volumes = sorted(self._volumes.values(), key=lambda volume: -volume.last_submitted_at)
        matches = ((item, search_reuse_index(item.reuse_index, key)) for item in volumes if user in item.users)
        return [query_id for volume, query_ids in matches for query_id in filter(volume.has_query, query_ids)]

    async def load_blob_names(self) -> None:
        """Return once `blob_names` is exact."""
        while self.blob_names.unloaded_terms_by_key:
            for key in list(self.blob_names.unloaded_terms_by_key):
                try:
                    if volume := self._volumes.get(key):
                        self._add_references(key, decode(await self._read_blob(volume.names_blob), list[str]))
                except UnavailableError as error:
                    logger.warning("older blobs are not collected until %s is readable or expires: %s", key, error)
            if self.blob_names.unloaded_terms_by_key:
                await asyncio.sleep(_LOAD_RETRY_SECONDS)

    def list_volume_blobs(self) -> list[str]:
        return [name for volume in self._volumes.values() for name in (volume.records_blob, volume.names_blob)]

    async def add_queries(self, queries: list[StoredQuery]) -> None:
        """Move `queries`, which are finished and locked, from the metadata store to a new volume."""
        await self._commit_volume(queries, dict.fromkeys(key for query in queries for key in query.record_keys))

    async def _commit_volume(self, queries: list[StoredQuery], deletions: Entries) -> None:
        names = sorted({name for query in queries for name in query.list_blobs()})
        volume_blobs = []
        try:
            for value in ({query.id: query.encode_records() for query in queries}, names):
                content = await asyncio.to_thread(zstandard.compress, encode(value))
                volume_blobs.append(await self._blobs.put(ARCHIVE_OWNER, [content]))
            records_blob, names_blob = volume_blobs
            volume = ArchiveVolume.from_infos([query.info for query in queries], records_blob, names_blob)
            volume = replace(
                volume, borrowed_blobs_by_user=_list_borrowed_blobs(queries), reuse_index=encode_reuse_index(queries)
            )
            key = ARCHIVE_PREFIX + records_blob
            await self._store.commit({key: encode(volume), **deletions})
            self._volumes[key] = volume
            self._count_borrowed_code(volume, 1)
            self._add_references(key, names)
        finally:
            for name in volume_blobs:
                self._blobs.release(name)

    async def restore_query(self, query_id: str, key: str) -> StoredQuery:
        """Move a query back to the metadata store from the volume at `key`."""
        query = self._decode_query((await self._read_records(self._volumes[key]))[query_id])
        volume = self._volumes[key].exclude_query(query.info)
        await self._store.commit(query.encode_entries() | {key: encode(volume)})
        self._volumes[key] = volume
        return query

    async def list_queries(
        self, user: str, limit: int, search: str, others: Iterable[StoredQuery], before: tuple[float, str] | None = None
    ) -> Queries:
        """Return the newest among `others` and the archived queries that `user` may read and `search` matches."""

        def select_infos(queries: Iterable[StoredQuery]) -> list[QueryInfo]:
            readable = (item.info for item in queries if user in (item.user, ADMIN_USER, *item.state.info.shared_with))
            return [info for info in readable if (not before or info.sort_key < before) and info.matches_search(search)]

        infos, unreadable_count = _select_newest(select_infos(others), limit), 0
        for volume in sorted(self._volumes.values(), key=lambda volume: -volume.last_submitted_at):
            if len(infos) >= limit and all(info.submitted_at >= volume.last_submitted_at for info in infos):
                break
            if user not in (ADMIN_USER, *volume.users, *volume.readers):
                continue
            if (records := await self._read_records_unless_lost(volume)) is None:
                unreadable_count += volume.get_max_query_count(user)
                continue
            query_ids = [key for key, record in records.items() if user in (record.user, ADMIN_USER, *volume.readers)]
            infos += select_infos(self._decode_query(records[key]) for key in query_ids if volume.has_query(key))
            infos = _select_newest(infos, limit)
        return Queries(infos, unreadable_count)

    def list_uncompacted_keys(self) -> list[str]:
        return [key for key, volume in self._volumes.items() if not volume.is_compact]

    async def compact_volume(self, key: str) -> None:
        """Release the blobs of the queries that have left the volume at `key`, if it still exists."""
        if key in self._volumes:
            await self._rewrite_volume(key, await self._read_records(self._volumes[key]), lambda _: False)

    async def delete_queries(self, user: str, is_deleted: Callable[[StoredQuery], bool]) -> DeletedQueries:
        """Delete the queries that satisfy `is_deleted`, all of which belong to `user`."""
        result = DeletedQueries(0)
        for key, volume in [item for item in self._volumes.items() if user in item[1].users]:
            if (records := await self._read_records_unless_lost(volume)) is None:
                result.unreadable_count += volume.get_max_query_count(user)
            else:
                result.deleted_count += await self._rewrite_volume(key, records, is_deleted)
        return result

    async def expire_volumes(self, cutoff: float) -> None:
        for key in [key for key, volume in self._volumes.items() if volume.last_committed_at < cutoff]:
            await self._replace_volume(key, [])

    async def _rewrite_volume(
        self, key: str, records: dict[str, EncodedQuery], is_deleted: Callable[[StoredQuery], bool]
    ) -> int:
        """Return the number of deleted queries."""
        volume = self._volumes[key]
        queries = (self._decode_query(records[query_id]) for query_id in volume.query_ids.split())
        retained = [query for query in queries if not is_deleted(query)]
        if len(retained) < volume.query_count or not volume.is_compact:
            await self._replace_volume(key, retained)
        return volume.query_count - len(retained)

    async def _replace_volume(self, key: str, queries: list[StoredQuery]) -> None:
        await (self._commit_volume(queries, {key: None}) if queries else self._store.commit({key: None}))
        self._count_borrowed_code(self._volumes.pop(key), -1)
        for name in self.blob_names.remove_volume(key):
            self._blobs.release(name)

    def _add_references(self, key: str, names: list[str]) -> None:
        if key in self._volumes:  # It may have been removed during the read of `names`.
            self.blob_names.add_volume(key, names)

    def _decode_query(self, record: EncodedQuery) -> StoredQuery:
        return StoredQuery.decode_records(record.definition, record.state, self._storage)

    async def _read_records(self, volume: ArchiveVolume) -> dict[str, EncodedQuery]:
        return decode(await self._read_blob(volume.records_blob), dict[str, EncodedQuery])

    async def _read_records_unless_lost(self, volume: ArchiveVolume) -> dict[str, EncodedQuery] | None:
        """The client repeats its request after a brief outage. A lost volume must not hide all other queries."""
        try:
            records = await self._read_records(volume)
        except UnavailableError as error:
            if get_time() - self._unreadable_since.setdefault(volume.records_blob, get_time()) < _LOSS_TIMEOUT_SECONDS:
                raise
            logger.warning("%d archived queries are unreadable: %s", volume.query_count, error)
            return None
        self._unreadable_since.pop(volume.records_blob, None)
        return records

    async def _read_blob(self, name: str) -> bytes:
        return await asyncio.to_thread(zstandard.decompress, await self._blobs.get(name))


def _list_borrowed_blobs(queries: list[StoredQuery]) -> dict[str, list[str]]:
    user_by_id, blobs_by_user = {query.id: query.user for query in queries}, defaultdict[str, set[str]](set)
    for query in queries:
        for blob in query.definition.blobs_by_digest.values():
            if user_by_id.get(blob[:QUERY_ID_LENGTH]) != query.user:
                blobs_by_user[query.user].add(blob)
    return {user: sorted(blobs) for user, blobs in blobs_by_user.items()}


def _select_newest(infos: list[QueryInfo], limit: int) -> list[QueryInfo]:
    return heapq.nlargest(limit, infos, key=lambda info: info.sort_key)
