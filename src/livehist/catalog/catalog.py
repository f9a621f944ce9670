"""The leader's catalog of data sets. Entries live in the metadata store; manifests are blobs, loaded on demand."""

import asyncio
import contextlib
import functools
import hashlib
import itertools
import math
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from typing import Any
from weakref import WeakValueDictionary

from cachetools import LRUCache, TTLCache
from msgspec.structs import replace

from livehist.catalog.cluster_scan import ClusterScan
from livehist.catalog.manifest_store import ManifestStore
from livehist.catalog.names import (
    ADMIN_USER,
    DATASET_PREFIX,
    ENTRY_FORMAT_VERSION,
    MAX_NAME_LENGTH,
    CatalogEntry,
    EntryTable,
)
from livehist.catalog.root_history import POPULATED_ROOT_PREFIX, ROOTS_PER_COMMIT, RootHistory
from livehist.catalog.scan_sites import GetSites
from livehist.catalog.sibling_skims import StoredDataset
from livehist.catalog.url_indexes import RETENTION_SECONDS, UrlCache, UrlIndexes
from livehist.errors import AuthenticationError, InvalidRequestError, NotFoundError, OutputError, UnavailableError
from livehist.events.index.file_index import INTERPRETATION_VERSION
from livehist.migrations.catalog.entries import migrate_entry_files
from livehist.model.client_messages import Datasets
from livehist.model.codec import check_format_version, decode, encode
from livehist.model.derived import is_derived_root
from livehist.model.derived_messages import ShareDataset
from livehist.model.files import DatasetInfo, FileListVersion, FilePattern, FileRecord, Manifest, Origin
from livehist.storage.blobs.names import FILE_LIST_OWNER, sum_blob_bytes
from livehist.storage.blobs.replication import ReplicatedBlobStore
from livehist.storage.metadata.fenced import FencedStore
from livehist.storage.metadata.request_log import Commit
from livehist.tasks import get_time, run_all, run_gil_bound
from livehist.transport.interface import Network

ROOT_PREFIX = "storage_roots/"
MAX_UNREGISTERED_COUNT = 10_000
USAGE_CACHE_SECONDS = 5.0  # Every commit of a query needs its user's usage.
# A submission that has looked up a manifest gets this long to pin it before a replacement lets it be collected.
SUPERSEDED_RETENTION_SECONDS = 120.0


def authorize_change(info: DatasetInfo, user: str) -> None:
    if user not in (info.owner, ADMIN_USER):
        raise AuthenticationError(
            f"only its owner {info.owner!r} or the administrator may change data set {info.name!r}"
        )


class Catalog:
    """The catalog during one leader term. `get_sites` gives each site's location, or None if it is unreachable."""

    def __init__(
        self,
        store: FencedStore,
        blobs: ReplicatedBlobStore,
        network: Network,
        get_sites: GetSites,
    ) -> None:
        self._store = store
        self._blobs = blobs
        self.manifests = ManifestStore(blobs)
        self._history = RootHistory(store, self.manifests, self.list_entries)
        self.create_scan = functools.partial(ClusterScan, network, get_sites, self._history)
        self.url_indexes = UrlIndexes(blobs)
        self.entries = EntryTable()
        self._unregistered_by_blob = TTLCache[str, DatasetInfo](MAX_UNREGISTERED_COUNT, RETENTION_SECONDS)
        self._unregistered_blobs = LRUCache[tuple[str, str, bytes], str](MAX_UNREGISTERED_COUNT)
        self._blob_bytes_by_user = TTLCache[str, int](math.inf, USAGE_CACHE_SECONDS, get_time)
        self._new_bytes_by_user = Counter[str]()  # Of the file lists since that count.
        self.known_roots: set[str] = set()
        self._superseded_blobs: set[str] = set()
        self._locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def load(self) -> None:
        datasets, roots, _ = await asyncio.gather(
            self._store.get_prefix(DATASET_PREFIX), self._store.get_prefix(ROOT_PREFIX), self._history.load()
        )
        for key, value in datasets.items():
            entry = decode(value, CatalogEntry)
            self.entries[entry.key] = entry
            check_format_version(f"catalog entry {key}", entry.format_version, ENTRY_FORMAT_VERSION, oldest=1)
            with contextlib.suppress(UnavailableError):  # A lost blob must not prevent every leader from starting.
                if (files := await migrate_entry_files(entry, self._blobs, self.manifests)) is not None:
                    migrated = replace(entry, format_version=ENTRY_FORMAT_VERSION)
                    with self.url_indexes.open_cache() as url_cache:
                        await self.update_dataset(migrated, files, url_cache, entry.index_version)
            if entry.index_table_blob:
                await self.url_indexes.load_table(entry.index_table_blob)
        self.known_roots = {key.removeprefix(ROOT_PREFIX) for key in roots}

    def get_dataset(self, name: str, user: str) -> DatasetInfo:
        return self.entries.describe_entry(self.entries.resolve_name(name, user), user)

    def get_stored_dataset(self, name: str, user: str) -> DatasetInfo:
        """Like `get_dataset`, with the name that its owner has given to it."""
        return self.entries.resolve_name(name, user).info

    async def add_unregistered_dataset(
        self, name: str, user: str, files: Sequence[FileRecord], origin: Origin | None, unopened_file_count: int = 0
    ) -> DatasetInfo:
        """An unchanged file list keeps its manifest, and with it its plans and the clients' copies."""
        key = name, user, hashlib.sha256(await run_gil_bound(encode, (files, origin, unopened_file_count))).digest()
        if known := self.retain_file_list(self._unregistered_blobs.get(key, "")):
            return known
        async with self.manifests.store_manifest(name, user, files, FILE_LIST_OWNER) as stored:
            info = replace(stored, unopened_file_count=unopened_file_count)
            self._unregistered_blobs[key] = info.manifest_blob
            self._unregistered_by_blob[info.manifest_blob] = replace(info, origin=origin)  # It pins a skim's files.
        self._new_bytes_by_user[user] += sum_blob_bytes([info.manifest_blob])
        return info

    def retain_file_list(self, manifest_blob: str) -> DatasetInfo | None:
        """Return a result of `add_unregistered_dataset` unless it has expired, and restart its retention."""
        if (info := self._unregistered_by_blob.get(manifest_blob)) is None:
            return None
        self._unregistered_by_blob[manifest_blob] = info
        return replace(info, origin=None)

    def get_unregistered_dataset(self, name: str, manifest_blob: str, user: str) -> DatasetInfo:
        """Return a result of `user`'s `ResolveFiles`."""
        info = self._unregistered_by_blob.get(manifest_blob)
        if info is None or (info.name, info.owner) != (name, user):
            raise NotFoundError(
                f"the file list of data set {name[:MAX_NAME_LENGTH]!r} has expired; submit the query again"
            )
        return info

    def list_entries(self) -> list[CatalogEntry]:
        return list(self.entries.values())

    def is_current(self, entry: CatalogEntry) -> bool:
        """Return whether the registration of `entry` has been neither deleted nor replaced."""
        current = self.entries.get(entry.key)
        return current is not None and current.patterns_blob == entry.patterns_blob

    async def get_manifest(self, blob: str) -> Manifest:
        return await self.manifests.decode_files(blob)

    async def add_dataset(
        self,
        name: str,
        owner: str,
        files: Sequence[FileRecord],
        metadata: Mapping[str, Any] | None = None,
        patterns: Sequence[FilePattern] = (),
        allow_duplicates: bool = False,
        commit: Commit | None = None,
        index_table_blob: str = "",
        file_lists: Sequence[FileListVersion] = (),
    ) -> DatasetInfo:
        """Store a public data set durably, replacing any other called `name`."""
        async with self.prepare_entry(name, owner, files, metadata or {}, patterns) as entry:
            entry = replace(entry, allow_duplicates=allow_duplicates, index_table_blob=index_table_blob)
            with contextlib.ExitStack() as releases:
                if file_lists:
                    entry = replace(entry, file_lists_blob=await self._blobs.put("catalog", [encode(file_lists)]))
                    releases.callback(self._blobs.release, entry.file_lists_blob)
                await self._commit_entry(entry, commit)
        return entry.info

    @contextlib.asynccontextmanager
    async def prepare_entry(
        self,
        name: str,
        owner: str,
        files: Sequence[FileRecord],
        metadata: Mapping[str, Any],
        patterns: Sequence[FilePattern] = (),
    ) -> AsyncIterator[CatalogEntry]:
        """Store the blobs of a new entry. They are not collected inside the context."""
        patterns_blob = await self._blobs.put("catalog", [encode(patterns)])
        try:
            async with self.manifests.store_manifest(name, owner, files) as info:
                info = replace(info, metadata=dict(metadata))
                yield CatalogEntry(info, patterns_blob, allow_duplicates=False, index_version=INTERPRETATION_VERSION)
        finally:
            self._blobs.release(patterns_blob)

    @contextlib.asynccontextmanager
    async def lock_names(self, names: Iterable[str]) -> AsyncIterator[None]:
        """Inside the context, no other task changes an entry that has one of `names`."""
        async with contextlib.AsyncExitStack() as locks:
            for name in sorted(names):
                await locks.enter_async_context(self._locks.setdefault(name, asyncio.Lock()))
            yield

    async def update_dataset(
        self, entry: CatalogEntry, files: Sequence[FileRecord], url_cache: UrlCache, index_version: int
    ) -> None:
        """Give `entry`, if it is current, other records of the same files."""
        async with self.lock_names([entry.info.name]):
            if self.is_current(entry):
                previous = self.entries[entry.key].info
                table_blob = await self.url_indexes.store_table(url_cache, files)
                async with self.manifests.store_manifest(previous.name, previous.owner, files) as info:
                    info = replace(
                        previous, manifest_blob=info.manifest_blob, unhashed_file_count=info.unhashed_file_count
                    )
                    await self._commit_entry(
                        replace(entry, info=info, index_table_blob=table_blob, index_version=index_version)
                    )

    async def _commit_entry(self, entry: CatalogEntry, commit: Commit | None = None) -> None:
        writes = {entry.key: encode(entry)}
        await (commit(writes, Datasets([entry.info])) if commit else self._store.commit(writes))
        self._remove_entry(entry.key)
        self.entries[entry.key] = entry
        self._blob_bytes_by_user.pop(entry.info.owner, None)

    def list_derived_datasets(self) -> list[tuple[DatasetInfo, Origin]]:
        return [(entry.info, entry.info.origin) for entry in self.entries.values() if entry.info.origin]

    def list_stored_datasets(self, user: str) -> list[StoredDataset]:
        """Return the derived data sets of `user`."""
        return [
            StoredDataset(
                entry.info.name,
                frozenset((origin.query_id, *entry.earlier_query_ids)),
                origin.sources,
                origin.kind == "snapshot",
            )
            for entry in self.entries.values()
            if (origin := entry.info.origin) and entry.info.owner == user
        ]

    def find_replaced_dataset(self, name: str, user: str) -> DatasetInfo | None:
        """Return the derived data set `name` of `user`, if any. Raises `OutputError` if `name` is registered."""
        if (own := self.entries.find_own_entry(name, user)) and own.info.origin:
            return own.info
        if (public := self.entries.find_public_entry(name)) and not public.info.origin:
            raise OutputError(
                f"an output would replace the data set {name!r}, which user {public.info.owner!r} has registered; "
                "choose another name"
            )
        return None

    async def commit_derived_entries(self, entries: Iterable[CatalogEntry]) -> None:
        """A new entry is private, and a replacement keeps its predecessor's readers. The caller locks their names."""

        async def commit_entry(entry: CatalogEntry) -> None:
            previous = self.find_replaced_dataset(entry.info.name, entry.info.owner)
            shared_with = previous.shared_with if previous else ()
            info = replace(entry.info, shared_with=shared_with, registered_at=self._choose_commit_time(entry.info))
            await self._commit_entry(replace(entry, info=info))

        await run_all(map(commit_entry, entries))  # The store groups them into a few transactions.

    def _choose_commit_time(self, info: DatasetInfo) -> float:
        """This time orders the versions of a friend, so it ascends even if an earlier leader's clock was ahead."""
        if info.origin is None or info.origin.kind != "friend":
            return info.registered_at
        earlier_times = (
            other.registered_at
            for other, origin in self.list_derived_datasets()
            if (other.owner, origin.kind, origin.name) == (info.owner, "friend", info.origin.name)
        )
        return max(time.time(), math.nextafter(max(earlier_times, default=0.0), math.inf))

    async def save_roots(self, names: Iterable[str]) -> None:
        """Persist the new items of `names`. A registration fails while a remembered storage root is unreachable."""
        new_names = sorted(set(itertools.filterfalse(is_derived_root, names)) - self.known_roots)
        self.known_roots.update(new_names)
        for start in range(0, len(new_names), ROOTS_PER_COMMIT):
            keys = [ROOT_PREFIX + name for name in new_names[start : start + ROOTS_PER_COMMIT]]
            await self._store.commit(dict.fromkeys(keys, encode(ENTRY_FORMAT_VERSION)))

    def list_blobs(self) -> set[str]:
        entry_blobs = (entry.list_blobs() for entry in self.entries.values())
        source_blobs = (origin.sources.values() for _, origin in self.list_derived_datasets())
        return self._superseded_blobs.union(
            self.url_indexes.list_blobs(), self._unregistered_by_blob, *entry_blobs, *source_blobs
        )

    def count_blob_bytes(self, user: str) -> int:
        """Count the blobs of the data sets and recent file lists of `user`."""
        if (byte_count := self._blob_bytes_by_user.get(user)) is None:
            names = [blob for blob, info in self._unregistered_by_blob.items() if info.owner == user]
            for entry in (entry for entry in self.entries.values() if entry.info.owner == user):
                names += entry.list_blobs()
                names += self.url_indexes.list_table_blobs(entry.index_table_blob)
            byte_count = self._blob_bytes_by_user[user] = sum_blob_bytes(names)
            del self._new_bytes_by_user[user]
        return byte_count + self._new_bytes_by_user[user]

    def _remove_entry(self, key: str) -> None:
        if previous := self.entries.pop(key, None):
            self._blob_bytes_by_user.pop(previous.info.owner, None)
            self.url_indexes.expire_table(previous.index_table_blob)
            blob = previous.info.manifest_blob
            self._superseded_blobs.add(blob)
            asyncio.get_running_loop().call_later(SUPERSEDED_RETENTION_SECONDS, self._superseded_blobs.discard, blob)

    @contextlib.asynccontextmanager
    async def _lock_own_entry(self, name: str, user: str) -> AsyncIterator[CatalogEntry]:
        async with self.lock_names([self.entries.resolve_name(name, user).info.name]):
            entry = self.entries.resolve_name(name, user)
            authorize_change(entry.info, user)
            yield entry

    async def delete_dataset(self, name: str, user: str, commit: Commit) -> DatasetInfo:
        async with self._lock_own_entry(name, user) as entry:
            await commit({entry.key: None})
            self._remove_entry(entry.key)
        return entry.info

    async def share_dataset(self, request: ShareDataset, user: str, commit: Commit) -> None:
        async with self._lock_own_entry(request.name, user) as entry:
            if entry.info.shared_with is None:
                if not request.may_read:
                    raise InvalidRequestError(f"data set {request.name!r} is public, so every user can read it")
                return
            readers = set(entry.info.shared_with)
            readers = readers | {request.user} if request.may_read else readers - {request.user}
            entry = replace(entry, info=replace(entry.info, shared_with=tuple(sorted(readers))))
            await commit({entry.key: encode(entry)})
            self.entries[entry.key] = entry

    async def forget_root(self, root: str, user: str, commit: Commit) -> None:
        if user != ADMIN_USER:
            raise AuthenticationError("only the administrator may forget a storage root")
        await commit({prefix + root[:MAX_NAME_LENGTH]: None for prefix in (ROOT_PREFIX, POPULATED_ROOT_PREFIX)})
        self._history.forget_root(root)
        self.known_roots.discard(root)
