"""The leader's catalog of data sets. Entries live in the metadata store; manifests are blobs, loaded on demand."""

import asyncio
import contextlib
import functools
import itertools
import math
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from typing import Any
from weakref import WeakValueDictionary

from cachetools import TTLCache
from msgspec.structs import replace

from livehist.catalog.cluster_scan import ClusterScan, GetSites, SiteLocation
from livehist.catalog.friends import find_files_with_friends
from livehist.catalog.manifest_store import ManifestStore
from livehist.catalog.manifests import (
    MAX_FILE_COUNT,
    assign_public_names,
    find_missing_directories,
    index_matches,
    inherit_revisions,
    raise_problems,
    truncate_problems,
)
from livehist.catalog.names import (
    ADMIN_USER,
    DATASET_PREFIX,
    ENTRY_FORMAT_VERSION,
    MAX_NAME_LENGTH,
    CatalogEntry,
    EntryTable,
)
from livehist.catalog.repetitions import have_equal_patterns, omit_files_of_other_paths
from livehist.catalog.root_history import POPULATED_ROOT_PREFIX, ROOTS_PER_COMMIT, RootHistory
from livehist.catalog.scan_table import RunScan, ScanTable
from livehist.catalog.sibling_skims import StoredDataset
from livehist.catalog.skim_patterns import match_skim
from livehist.catalog.url_indexes import RETENTION_SECONDS, UrlCache, UrlIndexes
from livehist.errors import (
    AuthenticationError,
    InvalidRequestError,
    NotFoundError,
    OutputError,
    RegistrationError,
    UnavailableError,
)
from livehist.events.index.file_index import INTERPRETATION_VERSION
from livehist.file_service.patterns import normalize_pattern
from livehist.model.catalog_messages import AwaitScan, ScanDepth
from livehist.model.client_messages import (
    CheckedFiles,
    CheckFiles,
    Datasets,
    DeleteDataset,
    FileLists,
    ForgetStorageRoot,
    GetManifest,
    ListDatasets,
    RefreshDataset,
    RegisterDataset,
    Resolution,
    ResolveFiles,
    Verification,
    VerifyDataset,
)
from livehist.model.codec import Buffer, check_format_version, decode, encode
from livehist.model.derived import is_derived_root
from livehist.model.derived_messages import ShareDataset
from livehist.model.files import DatasetInfo, FileListVersion, FilePattern, FileRecord, Manifest, Origin
from livehist.model.urls import strip_credentials
from livehist.storage.blobs.names import FILE_LIST_OWNER, sum_blob_bytes
from livehist.storage.blobs.replication import ReplicatedBlobStore
from livehist.storage.metadata.fenced import FencedStore
from livehist.storage.metadata.request_log import Commit, RequestLog
from livehist.tasks import get_time, run_all, run_gil_bound
from livehist.transport.interface import Network, Reply, Request

__all__ = ["ADMIN_USER", "REQUEST_TYPES", "Catalog", "CatalogEntry", "SiteLocation"]

REQUEST_TYPES = (
    RegisterDataset,
    ResolveFiles,
    RefreshDataset,
    VerifyDataset,
    DeleteDataset,
    ShareDataset,
    CheckFiles,
    AwaitScan,
    ListDatasets,
    GetManifest,
    ForgetStorageRoot,
)

ROOT_PREFIX = "storage_roots/"
MAX_METADATA_BYTES = 64 << 10
MAX_VERIFICATION_PROBLEMS = 1000
MAX_UNREGISTERED_COUNT = 10_000
USAGE_CACHE_SECONDS = 5.0  # Every commit of a query needs its user's usage.
# A submission that has looked up a manifest gets this long to pin it before a replacement lets it be collected.
SUPERSEDED_RETENTION_SECONDS = 120.0


def _check_registration(message: RegisterDataset) -> None:
    if not 0 < len(message.name) <= MAX_NAME_LENGTH or not message.name.isprintable():
        raise InvalidRequestError(f"name {message.name[:100]!r} must have 1 to {MAX_NAME_LENGTH} printable characters")
    if (byte_count := len(encode(message.metadata))) > MAX_METADATA_BYTES:
        raise InvalidRequestError(f"metadata takes {byte_count} bytes; the limit is {MAX_METADATA_BYTES}")


def _authorize_change(info: DatasetInfo, user: str) -> None:
    if user not in (info.owner, ADMIN_USER):
        raise AuthenticationError(
            f"only its owner {info.owner!r} or the administrator may change data set {info.name!r}"
        )


def _normalize_item(item: FilePattern) -> FilePattern:
    local_path = item.local_path and normalize_pattern(item.local_path)
    return FilePattern(normalize_pattern(item.pattern), item.tree, local_path, item.friend)


def _decode_all_patterns(content: Buffer) -> list[FilePattern]:
    patterns = decode(content, list[FilePattern])
    if not 0 < len(patterns) <= MAX_FILE_COUNT:
        raise InvalidRequestError(f"a data set needs 1 to {MAX_FILE_COUNT} patterns, not {len(patterns)}")
    return list(map(_normalize_item, patterns))


def _decode_patterns(content: Buffer) -> list[FilePattern]:
    return list(dict.fromkeys(_decode_all_patterns(content)))


class Catalog:
    """The catalog during one leader term. `get_sites` gives each site's location, or None if it is unreachable."""

    def __init__(
        self,
        store: FencedStore,
        requests: RequestLog,
        blobs: ReplicatedBlobStore,
        network: Network,
        get_sites: GetSites,
    ) -> None:
        self._store = store
        self._blobs = blobs
        self._manifests = ManifestStore(blobs)
        self._history = RootHistory(store, self._manifests, self.list_entries)
        self.create_scan = functools.partial(ClusterScan, network, get_sites, self._history)
        self._scans = ScanTable(store.term, requests, self.create_scan)
        self.url_indexes = UrlIndexes(blobs)
        self._entries = EntryTable()
        self._unregistered_by_blob = TTLCache[str, DatasetInfo](MAX_UNREGISTERED_COUNT, RETENTION_SECONDS)
        self._blob_bytes_by_user = TTLCache[str, int](math.inf, USAGE_CACHE_SECONDS, get_time)
        self._requests = requests
        self._known_roots: set[str] = set()
        self._superseded_blobs: set[str] = set()
        self._request_numbers = itertools.count()
        self._last_change_by_name: dict[str, int] = {}  # The number of the request, in their order of arrival.
        self._locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def load(self) -> None:
        datasets, roots, _ = await asyncio.gather(
            self._store.get_prefix(DATASET_PREFIX), self._store.get_prefix(ROOT_PREFIX), self._history.load()
        )
        for key, value in datasets.items():
            entry = decode(value, CatalogEntry)
            self._entries[entry.key] = entry
            if entry.format_version == 1:
                with contextlib.suppress(UnavailableError):  # A lost blob must not prevent every leader from starting.
                    await self._migrate_entry(entry)
            elif entry.format_version not in (2, 3, 4, 5):
                check_format_version(f"catalog entry {key}", entry.format_version, ENTRY_FORMAT_VERSION)
            if entry.index_table_blob:
                await self.url_indexes.load_table(entry.index_table_blob)
        self._known_roots = {key.removeprefix(ROOT_PREFIX) for key in roots}

    def close(self) -> None:
        """Cancel the scans in progress. Their clients repeat them with the next leader."""
        self._scans.close()

    async def handle_request(self, request: Request) -> Reply:
        user = str(request.user)
        match request.message:
            case ListDatasets(None):
                return Reply(Datasets(self._entries.list_datasets(user)))
            case ListDatasets(str(name)):
                return Reply(Datasets([self.get_dataset(name, user)]))
            case GetManifest(blob):
                # Decoding proves that the blob is a manifest, and not another user's code or result.
                return Reply(payload=[(await self._manifests.load_manifest(blob)).content])
            case DeleteDataset() as message:
                handler = functools.partial(self._delete_dataset, message.name, user)
                return Reply(await self._requests.execute_once(user, message, handler))
            case ShareDataset() as message:
                handler = functools.partial(self._share_dataset, message, user)
                return Reply(await self._requests.execute_once(user, message, handler))
            case ForgetStorageRoot() as message:
                handler = functools.partial(self._forget_root, message.name, user)
                return Reply(await self._requests.execute_once(user, message, handler))
            case RefreshDataset(name, requests_file_lists=True) if blob := self._find_file_lists_blob(name, user):
                return Reply(FileLists(decode(await self._blobs.get(blob), list[FileListVersion])))
            case AwaitScan(scan_id):
                return await self._scans.await_scan(scan_id, request.user)
        scan_id = self._scans.start_scan(request, self._prepare_scan(request, user))
        return await self._scans.await_scan(scan_id, request.user)

    def _find_file_lists_blob(self, name: str, user: str) -> str:
        """Only a user who may refresh the data set sees the paths on its owner's machine."""
        with contextlib.suppress(NotFoundError, AuthenticationError):  # The refresh reports these.
            _authorize_change((entry := self._entries.resolve_name(name, user)).info, user)
            return entry.file_lists_blob
        return ""

    def get_dataset(self, name: str, user: str) -> DatasetInfo:
        return self._entries.describe_entry(self._entries.resolve_name(name, user), user)

    def get_stored_dataset(self, name: str, user: str) -> DatasetInfo:
        """Like `get_dataset`, with the name that its owner has given to it."""
        return self._entries.resolve_name(name, user).info

    def get_unregistered_dataset(self, name: str, manifest_blob: str, user: str) -> DatasetInfo:
        """Return a result of `user`'s `ResolveFiles`."""
        info = self._unregistered_by_blob.get(manifest_blob)
        if info is None or (info.name, info.owner) != (name, user):
            raise NotFoundError(
                f"the file list of data set {name[:MAX_NAME_LENGTH]!r} has expired; submit the query again"
            )
        return info

    def list_entries(self) -> list[CatalogEntry]:
        return list(self._entries.values())

    def is_current(self, entry: CatalogEntry) -> bool:
        """Return whether the registration of `entry` has been neither deleted nor replaced."""
        current = self._entries.get(entry.key)
        return current is not None and current.patterns_blob == entry.patterns_blob

    async def get_manifest(self, blob: str) -> Manifest:
        return (await self._manifests.load_manifest(blob)).manifest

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
            async with self._manifests.store_manifest(name, owner, files) as info:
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
                previous = self._entries[entry.key].info
                table_blob = await self.url_indexes.store_table(url_cache, files)
                async with self._manifests.store_manifest(previous.name, previous.owner, files) as info:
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
        self._entries[entry.key] = entry
        self._blob_bytes_by_user.pop(entry.info.owner, None)

    def list_derived_datasets(self) -> list[tuple[DatasetInfo, Origin]]:
        return [(entry.info, entry.info.origin) for entry in self._entries.values() if entry.info.origin]

    def list_stored_datasets(self, user: str) -> list[StoredDataset]:
        """Return the derived data sets of `user`."""
        return [
            StoredDataset(
                entry.info.name,
                frozenset((origin.query_id, *entry.earlier_query_ids)),
                origin.sources,
                origin.kind == "snapshot",
            )
            for entry in self._entries.values()
            if (origin := entry.info.origin) and entry.info.owner == user
        ]

    def find_replaced_dataset(self, name: str, user: str) -> DatasetInfo | None:
        """Return the derived data set `name` of `user`, if any. Raises `OutputError` if `name` is registered."""
        if (own := self._entries.find_own_entry(name, user)) and own.info.origin:
            return own.info
        if (public := self._entries.find_public_entry(name)) and not public.info.origin:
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

    async def remember_roots(self, names: Iterable[str]) -> None:
        """Persist the new items of `names`. A registration fails while a remembered storage root is unreachable."""
        new_names = sorted(set(itertools.filterfalse(is_derived_root, names)) - self._known_roots)
        self._known_roots.update(new_names)
        for start in range(0, len(new_names), ROOTS_PER_COMMIT):
            keys = [ROOT_PREFIX + name for name in new_names[start : start + ROOTS_PER_COMMIT]]
            await self._store.commit(dict.fromkeys(keys, encode(ENTRY_FORMAT_VERSION)))

    def list_blobs(self) -> set[str]:
        entry_blobs = (entry.list_blobs() for entry in self._entries.values())
        source_blobs = (origin.sources.values() for _, origin in self.list_derived_datasets())
        return self._superseded_blobs.union(
            self.url_indexes.list_blobs(), self._unregistered_by_blob, *entry_blobs, *source_blobs
        )

    def count_blob_bytes(self, user: str) -> int:
        """Count the blobs of the data sets and recent file lists of `user`."""
        if (byte_count := self._blob_bytes_by_user.get(user)) is None:
            names = [blob for blob, info in self._unregistered_by_blob.items() if info.owner == user]
            for entry in (entry for entry in self._entries.values() if entry.info.owner == user):
                names += entry.list_blobs()
                names += self.url_indexes.list_table_blobs(entry.index_table_blob)
            byte_count = self._blob_bytes_by_user[user] = sum_blob_bytes(names)
        return byte_count

    async def _migrate_entry(self, entry: CatalogEntry) -> None:
        """Replace an entry of format 1 if its files' names have credentials. Existing queries keep their manifest."""
        if b"://" not in (content := bytes(await self._blobs.get(entry.patterns_blob))):
            return
        info, patterns = entry.info, await run_gil_bound(decode, content, list[FilePattern])
        if any(strip_credentials(item.pattern) != item.pattern for item in patterns):
            files = await run_gil_bound(assign_public_names, (await self.get_manifest(info.manifest_blob)).files)
            with self.url_indexes.open_cache() as url_cache:
                await self.update_dataset(
                    replace(entry, format_version=ENTRY_FORMAT_VERSION), files, url_cache, entry.index_version
                )

    def _remove_entry(self, key: str) -> None:
        if previous := self._entries.pop(key, None):
            self._blob_bytes_by_user.pop(previous.info.owner, None)
            self.url_indexes.expire_table(previous.index_table_blob)
            blob = previous.info.manifest_blob
            self._superseded_blobs.add(blob)
            asyncio.get_running_loop().call_later(SUPERSEDED_RETENTION_SECONDS, self._superseded_blobs.discard, blob)

    @contextlib.asynccontextmanager
    async def _lock_own_entry(self, name: str, user: str) -> AsyncIterator[CatalogEntry]:
        async with self.lock_names([self._entries.resolve_name(name, user).info.name]):
            entry = self._entries.resolve_name(name, user)
            _authorize_change(entry.info, user)
            yield entry

    async def _delete_dataset(self, name: str, user: str, commit: Commit) -> None:
        async with self._lock_own_entry(name, user) as entry:
            await commit({entry.key: None})
            if entry.info.origin is None:
                self._last_change_by_name[entry.info.name] = next(self._request_numbers)
            self._remove_entry(entry.key)

    async def _share_dataset(self, request: ShareDataset, user: str, commit: Commit) -> None:
        async with self._lock_own_entry(request.name, user) as entry:
            if entry.info.shared_with is None:
                if not request.may_read:
                    raise InvalidRequestError(f"data set {request.name!r} is public, so every user can read it")
                return
            readers = set(entry.info.shared_with)
            readers = readers | {request.user} if request.may_read else readers - {request.user}
            entry = replace(entry, info=replace(entry.info, shared_with=tuple(sorted(readers))))
            await commit({entry.key: encode(entry)})
            self._entries[entry.key] = entry

    async def _forget_root(self, root: str, user: str, commit: Commit) -> None:
        if user != ADMIN_USER:
            raise AuthenticationError("only the administrator may forget a storage root")
        await commit({prefix + root[:MAX_NAME_LENGTH]: None for prefix in (ROOT_PREFIX, POPULATED_ROOT_PREFIX)})
        self._history.forget_root(root)
        self._known_roots.discard(root)

    def _authorize_registration(self, name: str, user: str) -> str:
        """Return the owner that data set `name` has after `user` registers it."""
        entry = self._entries.find_public_entry(name) or self._entries.find_own_entry(name, user)
        if entry is None:
            return user
        _authorize_change(entry.info, user)
        if entry.info.origin is not None:
            raise InvalidRequestError(f"data set {name!r} was written by a query; delete it, or choose another name")
        return entry.info.owner

    def _prepare_scan(self, request: Request, user: str) -> RunScan:
        """Return the function that carries out `request`. Mutations are checked there, as they may be repetitions."""
        match request.message:
            case RegisterDataset() as message:
                return functools.partial(
                    self._register_dataset, message, request.payload, user, next(self._request_numbers), None
                )
            case RefreshDataset() as refresh:
                return functools.partial(self._refresh_dataset, refresh, user, next(self._request_numbers))
            case ResolveFiles() as resolution:
                return functools.partial(self._resolve_files, resolution, request.payload, user)
            case CheckFiles():
                return functools.partial(self._check_files, request.payload, user)
            case VerifyDataset(name):
                return functools.partial(self._verify_dataset, self.get_dataset(name, user))
        raise InvalidRequestError(f"unexpected request {type(request.message).__name__}")

    async def _register_dataset(
        self,
        message: RegisterDataset,
        payload: Buffer,
        user: str,
        request_number: int,
        expected: CatalogEntry | None,
        scan: ClusterScan,
        commit: Commit,
        allow_missing: bool = False,
    ) -> Datasets:
        """A scan never undoes a request that arrived later. A refresh has the entry that it repeats as `expected`."""
        name, allow_duplicates = message.name, message.allow_duplicates
        _check_registration(message)
        self._authorize_registration(name, user)
        patterns = await run_gil_bound(_decode_patterns, payload)
        previous = self._entries.find_public_entry(name)
        previous_files = [] if previous is None else await self._load_previous_files(previous, patterns)
        depth = ScanDepth.CONTENT if message.wait_for_hashes else ScanDepth.REFRESH
        with self.url_indexes.open_cache(previous.index_table_blob if previous else "", previous_files) as url_cache:
            files = await find_files_with_friends(
                patterns,
                lambda items: scan.find_files(
                    items,
                    self._known_roots,
                    allow_duplicates or bool(items[0].friend),
                    url_cache,
                    depth,
                    allow_missing=allow_missing,
                ),
            )
            files = await run_gil_bound(inherit_revisions, previous_files, files)
            if not allow_missing:
                raise_problems(await run_gil_bound(find_missing_directories, previous_files, files, scan.list_roots()))
            async with self.lock_names([name]):
                is_superseded = self._last_change_by_name.get(name, -1) > request_number
                if is_superseded or (expected is not None and not self.is_current(expected)):
                    current = await self._find_equal_registration(message, patterns)
                    if current is None:
                        raise RegistrationError(
                            f"data set {name!r} was deleted or changed by another call during the scan"
                        )
                    if is_superseded:
                        return Datasets([current.info], sorted(scan.unlisted_roots))
                owner = self._authorize_registration(name, user)
                table_blob = await self.url_indexes.store_table(url_cache, files)
                info = await self.add_dataset(
                    name,
                    owner,
                    files,
                    message.metadata,
                    patterns,
                    allow_duplicates,
                    commit,
                    table_blob,
                    message.file_lists,
                )
                self._last_change_by_name[name] = request_number
        return Datasets([info], sorted(scan.unlisted_roots))

    async def _find_equal_registration(
        self, message: RegisterDataset, patterns: list[FilePattern]
    ) -> CatalogEntry | None:
        entry = self._entries.find_public_entry(message.name)
        if entry is None or entry.allow_duplicates != message.allow_duplicates:
            return None
        if encode(entry.info.metadata) != encode(message.metadata):  # A NaN differs from itself.
            return None
        if message.wait_for_hashes and entry.info.unhashed_file_count:
            return None
        return entry if await self._blobs.get(entry.patterns_blob) == await run_gil_bound(encode, patterns) else None

    async def _load_previous_files(self, entry: CatalogEntry, patterns: list[FilePattern]) -> list[FileRecord]:
        """Return the files of `entry` if `patterns` repeat its registration, and otherwise none."""
        try:
            previous = await run_gil_bound(decode, await self._blobs.get(entry.patterns_blob), list[FilePattern])
            if not await run_gil_bound(have_equal_patterns, previous, patterns):
                return []
            files = (await self.get_manifest(entry.info.manifest_blob)).files
            return await run_gil_bound(omit_files_of_other_paths, files, previous, patterns)
        except UnavailableError:  # Registering again is the only way to replace a lost blob.
            return []

    async def _refresh_dataset(
        self, request: RefreshDataset, user: str, request_number: int, scan: ClusterScan, commit: Commit
    ) -> Datasets:
        entry = self._entries.resolve_name(request.name, user)
        if entry.info.origin is not None:
            raise InvalidRequestError(
                f"data set {request.name!r} was made by a query, so it has no patterns to refresh"
            )
        message = RegisterDataset(entry.info.name, entry.info.metadata, entry.allow_duplicates, request.wait_for_hashes)
        if entry.file_lists_blob:
            message.file_lists = decode(await self._blobs.get(entry.file_lists_blob), list[FileListVersion])
        patterns = await self._blobs.get(entry.patterns_blob)
        return await self._register_dataset(
            message, patterns, user, request_number, entry, scan, commit, request.allow_missing
        )

    async def _resolve_files(self, request: ResolveFiles, payload: Buffer, user: str, scan: ClusterScan) -> Reply:
        _check_registration(RegisterDataset(name := request.name))
        patterns = await run_gil_bound(_decode_all_patterns, payload)
        datasets = self._entries.list_datasets(user)
        skim_files, origin = await match_skim(patterns, datasets, self.get_manifest)
        files: Sequence[FileRecord] = sorted(skim_files, key=lambda file: file.name)
        if origin is not None:
            matches = enumerate(item.pattern for item in patterns)
            resolution = Resolution(await run_gil_bound(index_matches, len(patterns), matches, files), [])
        else:
            with self.url_indexes.open_cache() as url_cache:
                files, resolution = await scan.resolve_files(
                    patterns, self._known_roots, url_cache, request.skips_unreadable
                )
                self.url_indexes.expire_table(await self.url_indexes.store_table(url_cache, files))
        async with self._manifests.store_manifest(name, user, files, FILE_LIST_OWNER) as info:
            self._unregistered_by_blob[info.manifest_blob] = replace(info, origin=origin)  # It pins a skim's files.
        self._blob_bytes_by_user.pop(user, None)
        return Reply(Datasets([info]), [await run_gil_bound(encode, resolution)])

    async def _check_files(self, payload: Buffer, user: str, scan: ClusterScan) -> CheckedFiles:
        patterns = await run_gil_bound(_decode_patterns, payload)
        _, origin = await match_skim(patterns, self._entries.list_datasets(user), self.get_manifest)
        return CheckedFiles(patterns, []) if origin else await scan.check_files(patterns, self._known_roots)

    async def _verify_dataset(self, info: DatasetInfo, scan: ClusterScan) -> Verification:
        manifest = await self.get_manifest(info.manifest_blob)
        files_by_friend = defaultdict(list, {"": manifest.files})  # A friend may be another tree of its main file.
        for part in (part for file in manifest.files for part in file.friends):
            files_by_friend[part.name].append(part.file)
        problems = [problem for files in files_by_friend.values() for problem in await scan.verify_files(files)]
        return Verification(truncate_problems(problems, MAX_VERIFICATION_PROBLEMS))
