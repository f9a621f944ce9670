"""The directory in which a node keeps derived files. The file service serves it as a storage root."""

import asyncio
import contextlib
import errno
import glob
import os
import shutil
import tempfile
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import IO, Protocol

from msgspec.structs import replace

from livehist.errors import ReadError, VersionMismatchError
from livehist.events.files import describe_file
from livehist.events.formats.parser import translate_errors
from livehist.events.index.file_index import FileIndex
from livehist.events.index.store import IndexStore
from livehist.events.listing import join_location, resolve_location
from livehist.file_service.checksums import compute_content_revision
from livehist.file_service.derived_usage import DiskUsage
from livehist.model.codec import Buffer
from livehist.model.derived import DERIVED_ROOT_PREFIX, STORE_VERSION_FILE, parse_tree_name
from livehist.model.files import FileRecord, StorageRoot
from livehist.system.durable_files import create_directory, sync_path, write_private_file

_STORE_VERSION = b"1\n"

EvictCache = Callable[[], Awaitable[bool]]  # Deletes one cached item from the disk. It returns False if none is left.


class Upload(Protocol):
    """A file that is being written. It is deleted with this object unless it has been sealed."""

    async def append_block(self, block: Buffer) -> None: ...

    async def has_content(self, file: FileRecord) -> bool:
        """Return whether the blocks have the checksum of `file`."""

    async def seal_file(self, name: str, index: FileIndex) -> FileRecord:
        """Make the file durable under the logical name `name`. It replaces one with other content."""


class DerivedStore(Protocol):
    """Immutable files on one disk. The methods raise `OSError`."""

    root: StorageRoot

    def create_upload(self, user: str) -> Upload: ...

    async def list_files(self, query_id: str | None = None) -> list[str]: ...

    async def list_corrupt_files(self, files: list[FileRecord]) -> list[str]:
        """Return the names of those that are absent, are unreadable or have another checksum."""

    async def delete_files(self, names: list[str]) -> None: ...


def _has_content(path: str, file: FileRecord) -> bool:
    """Every byte is read, since a media error leaves the timestamps, and so the stored index, unchanged."""
    try:
        return compute_content_revision(path) in file.revisions
    except ReadError:
        return False


def _have_equal_content(path: Path, other_path: str) -> bool:
    try:
        return compute_content_revision(path) == compute_content_revision(other_path)
    except ReadError:
        return False


def _delete_file(root: StorageRoot, usage: DiskUsage, name: str) -> None:
    path = Path(join_location(root.location, name))
    IndexStore(resolve_location(root.location, name), parse_tree_name(name), root.index_directory).delete()
    usage.unlink_file(path)


def _discard_file(file: IO[bytes]) -> None:
    with contextlib.suppress(OSError):
        file.close()


def _discard_file_in_thread(file: IO[bytes]) -> None:
    with contextlib.suppress(RuntimeError):  # The event loop is shutting down, so the file's own finalizer deletes it.
        asyncio.get_running_loop().run_in_executor(None, _discard_file, file)


class _DirectoryUpload:
    """Only threads touch the disk: if it hangs, the event loop must go on serving the node's other storage roots."""

    def __init__(
        self, root: StorageRoot, directory: Path, usage: DiskUsage, user: str, evict_cache: EvictCache | None
    ) -> None:
        self._evict_cache = evict_cache
        self._file: IO[bytes] | None = None
        self._root = root
        self._directory = directory
        self._usage = usage
        self._user = user
        self._loop = asyncio.get_running_loop()

    def __del__(self) -> None:
        if self._file is not None and not self._file.closed:
            try:  # A finalizer may interrupt code that holds the lock of a thread pool, so it submits nothing itself.
                self._loop.call_soon_threadsafe(_discard_file_in_thread, self._file)
            except RuntimeError:
                _discard_file(self._file)

    async def append_block(self, block: Buffer) -> None:
        while error := await asyncio.to_thread(self._append_block, block):
            if not (self._evict_cache and await self._evict_cache()):
                raise error

    async def has_content(self, file: FileRecord) -> bool:
        return await asyncio.to_thread(self._has_content, file)

    async def seal_file(self, name: str, index: FileIndex) -> FileRecord:
        return await asyncio.to_thread(self._seal_file, name, index)

    def _open_file(self) -> IO[bytes]:
        if self._file is None:
            self._file = tempfile.NamedTemporaryFile(dir=self._directory)  # noqa: SIM115
        return self._file

    def _append_block(self, block: Buffer) -> OSError | None:
        """Return the error, and write nothing, if the block exceeds the user's share of the disk."""
        temporary_file = self._open_file()
        try:
            self._usage.check_space(self._user, temporary_file.tell(), len(block))
        except OSError as error:
            if error.errno != errno.EDQUOT:
                raise
            return error
        temporary_file.write(block)
        return None

    def _has_content(self, file: FileRecord) -> bool:
        (temporary_file := self._open_file()).flush()
        return _has_content(temporary_file.name, file)

    def _seal_file(self, name: str, index: FileIndex) -> FileRecord:
        path = Path(join_location(self._root.location, name))
        with self._open_file() as temporary_file:
            temporary_file.flush()
            os.fsync(temporary_file.fileno())
            if path.exists() and not _have_equal_content(path, temporary_file.name):
                _delete_file(self._root, self._usage, name)
            self._usage.link_file(path, temporary_file.name, self._user)
        for directory in path.parents[:2]:
            sync_path(directory)

        def adopt_index(_read_ranges: object, _size: int, fingerprint: bytes) -> FileIndex:
            """The index comes from an executor, so it must not name other files."""
            return replace(index, fingerprint=fingerprint, external_files=())

        with translate_errors(name):
            file = describe_file(
                resolve_location(self._root.location, name),
                name,
                parse_tree_name(name),
                self._root.index_directory,
                indexer=adopt_index,
            )
        return replace(file, replicas=(self._root.name,))


class DirectoryStore:
    """Implements `DerivedStore`. Nodes may share `directory`: none sees, and so none deletes, the files of another."""

    def __init__(self, node_name: str, directory: Path) -> None:
        directory = directory.resolve() / node_name
        self._files_directory, self._upload_directory = directory / "files", directory / "uploads"
        self.root = StorageRoot(DERIVED_ROOT_PREFIX + node_name, str(self._files_directory), str(directory / "indexes"))
        if not (version_path := directory / STORE_VERSION_FILE).exists():
            with contextlib.suppress(OSError):  # A node with a full disk must still start.
                write_private_file(version_path, _STORE_VERSION)
        elif (version := version_path.read_bytes()) != _STORE_VERSION:
            raise VersionMismatchError(f"{version_path} has the unknown version {version!r:.50}")
        shutil.rmtree(self._upload_directory, ignore_errors=True)
        for path in (self._files_directory, self._upload_directory, directory / "owners"):
            create_directory(path)
        self._usage = DiskUsage(self._files_directory, directory / "owners")
        self._evict_cache: EvictCache | None = None

    def add_cache(self, cache_directory: Path, evict_cache: EvictCache) -> None:
        """Let uploads take the space of the cache in `cache_directory`, if that is on the same file system."""
        if cache_directory.stat().st_dev == self._files_directory.stat().st_dev:
            self._evict_cache = evict_cache

    def create_upload(self, user: str) -> Upload:
        return _DirectoryUpload(self.root, self._upload_directory, self._usage, user, self._evict_cache)

    async def list_files(self, query_id: str | None = None) -> list[str]:
        return await asyncio.to_thread(glob.glob, f"{query_id or '*'}/*", root_dir=self._files_directory)

    async def list_corrupt_files(self, files: list[FileRecord]) -> list[str]:
        names = (file.name for file in files if not _has_content(join_location(self.root.location, file.name), file))
        return await asyncio.to_thread(list, names)

    async def delete_files(self, names: list[str]) -> None:
        await asyncio.to_thread(self._delete_files, names)

    def _delete_files(self, names: list[str]) -> None:
        for name in names:
            _delete_file(self.root, self._usage, name)
