"""What the storage roots held earlier. Only that tells an unmounted file system from a directory without files."""

import contextlib
import posixpath
from collections.abc import AsyncIterator, Callable, Iterable, Mapping, Sequence

from livehist.catalog.friends import list_with_friends
from livehist.catalog.manifest_store import ManifestStore
from livehist.catalog.names import CatalogEntry
from livehist.errors import UnavailableError
from livehist.model.catalog_messages import Listing
from livehist.model.codec import check_format_version, decode, encode
from livehist.model.files import DatasetInfo, FileRecord, is_url
from livehist.storage.metadata.fenced import FencedStore
from livehist.tasks import run_gil_bound

POPULATED_ROOT_PREFIX = "populated_roots/"
POPULATED_ROOT_FORMAT_VERSION = 1
ROOTS_PER_COMMIT = 50

_Directory = tuple[str, str]  # (storage root, logical name of the directory)


def _index_directories(files: Sequence[FileRecord]) -> dict[_Directory, str]:
    """Return the name of one file for each directory that has any of `files` at any depth."""
    name_by_directory: dict[_Directory, str] = {}
    for file in list_with_friends(files):
        for root in file.replicas if not is_url(file.name) else ():
            directory = posixpath.dirname(file.name)
            while (root, directory) not in name_by_directory:
                name_by_directory[root, directory] = file.name
                directory = posixpath.dirname(directory)
    return name_by_directory


def _select_names(files: Sequence[FileRecord], root: str) -> list[str]:
    return [file.name for file in list_with_friends(files) if root in file.replicas]


class RootHistory:
    """The evidence is the registered data sets, and a stored record of each root that a scan has found non-empty."""

    def __init__(
        self, store: FencedStore, manifests: ManifestStore, list_entries: Callable[[], Iterable[CatalogEntry]]
    ) -> None:
        self._store = store
        self._manifests = manifests
        self._list_entries = list_entries
        self._populated_roots: set[str] = set()
        self._directories_by_blob: dict[str, dict[_Directory, str]] = {}

    async def load(self) -> None:
        for key, value in (await self._store.get_prefix(POPULATED_ROOT_PREFIX)).items():
            check_format_version(key, decode(value, int), POPULATED_ROOT_FORMAT_VERSION)
            self._populated_roots.add(key.removeprefix(POPULATED_ROOT_PREFIX))

    async def record_listings(self, listings: Mapping[str, Listing]) -> None:
        roots = sorted({root for root, listing in listings.items() if listing.is_populated} - self._populated_roots)
        for start in range(0, len(roots), ROOTS_PER_COMMIT):
            batch = roots[start : start + ROOTS_PER_COMMIT]
            await self._store.commit(
                {POPULATED_ROOT_PREFIX + root: encode(POPULATED_ROOT_FORMAT_VERSION) for root in batch}
            )
            self._populated_roots.update(batch)

    def forget_root(self, root: str) -> None:
        """The caller has deleted its record."""
        self._populated_roots.discard(root)

    async def find_emptied_directories(self, listings: Mapping[str, Listing]) -> list[str]:
        """Return a message for each of the empty directories in `listings` that has held files."""
        directories = {(root, name) for root, listing in listings.items() for name in listing.empty_directories}
        if not directories:
            return []
        problems: dict[_Directory, str] = {
            (root, name): f"storage root {root} has held files and is now empty; mount its file system, or create a "
            "file in it if it was emptied on purpose"
            for root, name in directories
            if not name and root in self._populated_roots
        }
        async for info, name_by_directory in self._iter_datasets():
            for root, name in name_by_directory.keys() & directories:
                problems[root, name] = (
                    f"{name_by_directory[root, name]} and all other files of its directory have disappeared from "
                    f"storage root {root}; mount the storage or, if they were deleted on purpose, remove the empty "
                    f"directory or refresh data set {info.name!r} with allow_missing"
                )
        return sorted(problems.values())

    async def list_registered_names(self, root: str) -> set[str]:
        """Return the logical names that have a registered replica under `root`."""
        names: set[str] = set()
        async for info, name_by_directory in self._iter_datasets():
            if (root, "") in name_by_directory:
                names.update(await run_gil_bound(_select_names, await self._load_files(info), root))
        return names

    async def _load_files(self, info: DatasetInfo) -> list[FileRecord]:
        return (await self._manifests.decode_files(info.manifest_blob)).files

    async def _iter_datasets(self) -> AsyncIterator[tuple[DatasetInfo, dict[_Directory, str]]]:
        infos = [entry.info for entry in self._list_entries() if entry.info.origin is None]
        for blob in self._directories_by_blob.keys() - {info.manifest_blob for info in infos}:
            del self._directories_by_blob[blob]
        for info in infos:
            if (name_by_directory := self._directories_by_blob.get(info.manifest_blob)) is None:
                with contextlib.suppress(UnavailableError):  # One lost manifest must not fail every glob.
                    name_by_directory = await run_gil_bound(_index_directories, await self._load_files(info))
                    self._directories_by_blob[info.manifest_blob] = name_by_directory
            yield info, name_by_directory or {}
