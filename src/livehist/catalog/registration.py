"""The requests that scan storage: registration, refresh, verification and the resolution of unregistered files."""

import functools
import hashlib
import itertools
from collections import defaultdict
from collections.abc import Sequence

from livehist.catalog.catalog import Catalog, authorize_change
from livehist.catalog.cluster_scan import ClusterScan
from livehist.catalog.friends import find_files_with_friends
from livehist.catalog.manifests import (
    MAX_FILE_COUNT,
    find_missing_directories,
    index_matches,
    inherit_revisions,
    raise_problems,
    truncate_problems,
)
from livehist.catalog.names import MAX_NAME_LENGTH, CatalogEntry
from livehist.catalog.recent_resolutions import RecentResolution, create_resolution_cache
from livehist.catalog.repetitions import have_equal_patterns, omit_files_of_other_paths
from livehist.catalog.scan_table import RunScan
from livehist.catalog.skim_patterns import match_skim
from livehist.errors import InvalidRequestError, RegistrationError, UnavailableError
from livehist.file_service.patterns import normalize_pattern
from livehist.model.catalog_messages import ScanDepth
from livehist.model.client_messages import (
    CheckedFiles,
    CheckFiles,
    Datasets,
    RefreshDataset,
    RegisterDataset,
    Resolution,
    ResolveFiles,
    Verification,
    VerifyDataset,
)
from livehist.model.codec import Buffer, decode, encode
from livehist.model.files import DatasetInfo, FileListVersion, FilePattern, FileRecord
from livehist.storage.blobs.replication import ReplicatedBlobStore
from livehist.storage.metadata.request_log import Commit
from livehist.tasks import run_gil_bound
from livehist.transport.interface import Reply, Request

MAX_METADATA_BYTES = 64 << 10
MAX_VERIFICATION_PROBLEMS = 1000


def _check_registration(message: RegisterDataset) -> None:
    if not 0 < len(message.name) <= MAX_NAME_LENGTH or not message.name.isprintable():
        raise InvalidRequestError(f"name {message.name[:100]!r} must have 1 to {MAX_NAME_LENGTH} printable characters")
    if (byte_count := len(encode(message.metadata))) > MAX_METADATA_BYTES:
        raise InvalidRequestError(f"metadata takes {byte_count} bytes; the limit is {MAX_METADATA_BYTES}")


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


class Registrar:
    """Changes of one registered data set take effect in the order of their requests, however long their scans take."""

    def __init__(self, catalog: Catalog, blobs: ReplicatedBlobStore) -> None:
        self._catalog = catalog
        self._blobs = blobs
        self._resolutions = create_resolution_cache()
        self._request_numbers = itertools.count()
        self._last_change_by_name: dict[str, int] = {}  # The number of the request, in their order of arrival.

    async def delete_dataset(self, name: str, user: str, commit: Commit) -> None:
        info = await self._catalog.delete_dataset(name, user, commit)
        if info.origin is None:
            self._last_change_by_name[info.name] = next(self._request_numbers)

    def prepare_scan(self, request: Request, user: str) -> RunScan:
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
                return functools.partial(self._verify_dataset, self._catalog.get_dataset(name, user))
        raise InvalidRequestError(f"unexpected request {type(request.message).__name__}")

    def _authorize_registration(self, name: str, user: str) -> str:
        """Return the owner that data set `name` has after `user` registers it."""
        entry = self._catalog.entries.find_public_entry(name) or self._catalog.entries.find_own_entry(name, user)
        if entry is None:
            return user
        authorize_change(entry.info, user)
        if entry.info.origin is not None:
            raise InvalidRequestError(f"data set {name!r} was written by a query; delete it, or choose another name")
        return entry.info.owner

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
        previous = self._catalog.entries.find_public_entry(name)
        previous_files = [] if previous is None else await self._load_previous_files(previous, patterns)
        depth = ScanDepth.CONTENT if message.wait_for_hashes else ScanDepth.REFRESH
        with self._catalog.url_indexes.open_cache(
            previous.index_table_blob if previous else "", previous_files
        ) as url_cache:
            files = await find_files_with_friends(
                patterns,
                lambda items: scan.find_files(
                    items,
                    self._catalog.known_roots,
                    allow_duplicates or bool(items[0].friend),
                    url_cache,
                    depth,
                    allow_missing=allow_missing,
                ),
            )
            files = await run_gil_bound(inherit_revisions, previous_files, files)
            if not allow_missing:
                raise_problems(
                    await run_gil_bound(find_missing_directories, previous_files, files, scan.sites.list_roots())
                )
            async with self._catalog.lock_names([name]):
                is_superseded = self._last_change_by_name.get(name, -1) > request_number
                if is_superseded or (expected is not None and not self._catalog.is_current(expected)):
                    current = await self._find_equal_registration(message, patterns)
                    if current is None:
                        raise RegistrationError(
                            f"data set {name!r} was deleted or changed by another call during the scan"
                        )
                    if is_superseded:
                        return Datasets([current.info], sorted(scan.matcher.unlisted_roots))
                owner = self._authorize_registration(name, user)
                table_blob = await self._catalog.url_indexes.store_table(url_cache, files)
                info = await self._catalog.add_dataset(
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
        return Datasets([info], sorted(scan.matcher.unlisted_roots))

    async def _find_equal_registration(
        self, message: RegisterDataset, patterns: list[FilePattern]
    ) -> CatalogEntry | None:
        entry = self._catalog.entries.find_public_entry(message.name)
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
            files = (await self._catalog.get_manifest(entry.info.manifest_blob)).files
            return await run_gil_bound(omit_files_of_other_paths, files, previous, patterns)
        except UnavailableError:  # Registering again is the only way to replace a lost blob.
            return []

    async def _refresh_dataset(
        self, request: RefreshDataset, user: str, request_number: int, scan: ClusterScan, commit: Commit
    ) -> Datasets:
        entry = self._catalog.entries.resolve_name(request.name, user)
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
        known = self._resolutions.get(key := (user, encode(request), hashlib.sha256(payload).digest()))
        if (
            known
            and await scan.has_stamps(known.stamps)
            and (info := self._catalog.retain_file_list(known.manifest_blob))
        ):
            return Reply(Datasets([info]), [known.encoded_resolution])
        patterns = await run_gil_bound(_decode_all_patterns, payload)
        datasets = self._catalog.entries.list_datasets(user)
        skim_files, origin = await match_skim(patterns, datasets, self._catalog.get_manifest)
        files: Sequence[FileRecord] = sorted(skim_files, key=lambda file: file.name)
        if origin is not None:
            matches = enumerate(item.pattern for item in patterns)
            resolution = Resolution(await run_gil_bound(index_matches, len(patterns), matches, files), [])
        else:
            urls = ((item.pattern, item.tree) for item in patterns)
            with self._catalog.url_indexes.open_recent_cache(urls) as url_cache:
                files, resolution = await scan.resolve_files(patterns, self._catalog.known_roots, url_cache, request)
                await self._catalog.url_indexes.retain_scans(url_cache, files)
        info = await self._catalog.add_unregistered_dataset(name, user, files, origin, resolution.unopened_file_count)
        content = await run_gil_bound(encode, resolution)
        if scan.stamps:
            self._resolutions[key] = RecentResolution(scan.stamps, info.manifest_blob, content)
        return Reply(Datasets([info]), [content])

    async def _check_files(self, payload: Buffer, user: str, scan: ClusterScan) -> CheckedFiles:
        patterns = await run_gil_bound(_decode_patterns, payload)
        _, origin = await match_skim(patterns, self._catalog.entries.list_datasets(user), self._catalog.get_manifest)
        return CheckedFiles(patterns, []) if origin else await scan.check_files(patterns, self._catalog.known_roots)

    async def _verify_dataset(self, info: DatasetInfo, scan: ClusterScan) -> Verification:
        manifest = await self._catalog.get_manifest(info.manifest_blob)
        files_by_friend = defaultdict(list, {"": manifest.files})  # A friend may be another tree of its main file.
        for part in (part for file in manifest.files for part in file.friends):
            files_by_friend[part.name].append(part.file)
        problems = [problem for files in files_by_friend.values() for problem in await scan.verify_files(files)]
        return Verification(truncate_problems(problems, MAX_VERIFICATION_PROBLEMS))
