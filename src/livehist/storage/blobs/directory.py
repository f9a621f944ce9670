"""A blob store with one checksummed file per blob."""

import asyncio
import contextlib
import errno
import logging
import os
import random
import re
import struct
import threading
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from livehist.errors import InvalidRequestError, NotFoundError, ProtocolError
from livehist.model.codec import Buffer, check_format_version, count_bytes
from livehist.system.checksum import compute_checksum
from livehist.system.disk_reserve import measure_available_bytes
from livehist.system.durable_files import create_directory, delete_temporary_files, write_file
from livehist.system.pinned_directory import check_pinned_directories
from livehist.system.spool import allocate_buffer, iter_slices
from livehist.tasks import MIN_BULK_BYTES

logger = logging.getLogger(__name__)

FORMAT_VERSION = 1
_MAGIC = b"LHBL"
_HEADER = struct.Struct("<4sIQQ")  # magic, version, content size, checksum
_NAME_PATTERN = re.compile(r"\w[\w.:@+=-]{0,199}", re.ASCII)
_THREAD_COUNT = 8
# A directory scan finds files that another program removed. It takes about 1 microsecond per name.
_SCAN_INTERVAL_SECONDS_PER_NAME = 0.002
SCRUB_BYTES_PER_SECOND = 10e6
SCRUB_BLOBS_PER_SECOND = 20
SCRUB_PAUSE_SECONDS = 3600.0


class DirectoryBlobStore:
    """Implements `BlobStore`. One instance owns `directory`.

    Unless `has_own_quorum`, the leader may be another cluster's, so `delete` has no effect. A leader repeats it.
    """

    def __init__(self, directory: Path | str, has_own_quorum: Callable[[], Awaitable[bool]] | None = None) -> None:
        self._directory = Path(directory)
        self._has_own_quorum = has_own_quorum
        # A stalled disk must not occupy the event loop's default executor.
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, "blob-store")
        self._bulk_executor = ThreadPoolExecutor(_THREAD_COUNT, "bulk-writes")
        create_directory(self._directory)
        delete_temporary_files(self._directory)
        self._names_lock = threading.Lock()
        self._names = dict.fromkeys(sorted(self._scan_directory()))
        self._next_scan_time = 0.0

    async def write(self, name: str, content: Sequence[Buffer]) -> None:
        executor = self._executor if count_bytes(content) < MIN_BULK_BYTES else self._bulk_executor
        await asyncio.wrap_future(executor.submit(self._write_blob, self._get_path(name), content))

    async def read(self, name: str) -> Buffer:
        return await asyncio.wrap_future(self._executor.submit(self._read_blob, self._get_path(name)))

    async def delete(self, names: Sequence[str]) -> None:
        """Delete the blobs that exist. A deleted blob may reappear after a power loss."""
        if self._has_own_quorum is None or await self._has_own_quorum():
            await asyncio.wrap_future(self._executor.submit(self._delete_blobs, list(map(self._get_path, names))))

    async def list_names(self) -> list[str]:
        return await asyncio.wrap_future(self._executor.submit(self._list_names))

    async def measure_available_bytes(self) -> int:
        return await asyncio.wrap_future(self._executor.submit(measure_available_bytes, self._directory))

    async def scrub_blobs(self) -> None:
        """Verify every blob, again and again. A corrupt one leaves the listing, so the leader replaces it."""
        while True:
            names = await self.list_names()
            random.shuffle(names)  # A master that restarts often still reaches all of them.
            for name in names:
                byte_count = await asyncio.wrap_future(self._executor.submit(self._scrub_blob, self._get_path(name)))
                await asyncio.sleep(max(byte_count / SCRUB_BYTES_PER_SECOND, 1 / SCRUB_BLOBS_PER_SECOND))
            await asyncio.sleep(SCRUB_PAUSE_SECONDS)

    def _scrub_blob(self, path: Path) -> int:
        """Return the number of bytes verified."""
        try:
            with path.open("rb") as file:  # The page cache can hold an intact copy of a corrupt file.
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            return len(self._read_blob(path))
        except (FileNotFoundError, NotFoundError):
            return 0
        except (OSError, ProtocolError) as error:
            logger.error("cannot verify blob %s: %s", path.name, error)
            return 0

    def _get_path(self, name: str) -> Path:
        if not _NAME_PATTERN.fullmatch(name):
            raise InvalidRequestError(f"blob name {name[:250]!r} does not match {_NAME_PATTERN.pattern}")
        return self._directory / name

    def _write_blob(self, path: Path, content: Sequence[Buffer]) -> None:
        checksum = compute_checksum(content, seed=FORMAT_VERSION)
        write_file(path, iter_slices([_HEADER.pack(_MAGIC, FORMAT_VERSION, count_bytes(content), checksum), *content]))
        with self._names_lock:
            self._names[path.name] = None

    def _read_blob(self, path: Path) -> Buffer:
        try:
            content = _read_unless_corrupt(path)
        except FileNotFoundError:
            self._remove_name(path.name)
            return self._restore_blob(path)
        if content is None:
            quarantine_path = _get_quarantine_path(path)
            with contextlib.suppress(FileNotFoundError):  # A concurrent read has moved it.
                path.replace(quarantine_path)
            self._remove_name(path.name)
            logger.error("blob %s is corrupt and was moved to %s", path.name, quarantine_path)
            raise NotFoundError(f"blob {path.name} is corrupt")
        return content

    def _restore_blob(self, path: Path) -> Buffer:
        """The error that has quarantined a blob may have been transient, and no other copy may exist."""
        try:
            content = _read_unless_corrupt(quarantine_path := _get_quarantine_path(path))
        except FileNotFoundError:
            raise NotFoundError(f"blob {path.name} does not exist") from None
        if content is None:
            raise NotFoundError(f"blob {path.name} is corrupt")
        with contextlib.suppress(FileNotFoundError):  # A concurrent read has moved it.
            quarantine_path.replace(path)
            with self._names_lock:
                self._names[path.name] = None
            logger.warning("blob %s is intact after all, and was moved back", path.name)
        return content

    def _delete_blobs(self, paths: list[Path]) -> None:
        for path in paths:
            check_pinned_directories()
            path.unlink(missing_ok=True)
            self._remove_name(path.name)

    def _remove_name(self, name: str) -> None:
        with self._names_lock:
            self._names.pop(name, None)

    def _scan_directory(self) -> Iterator[str]:
        return filter(_NAME_PATTERN.fullmatch, os.listdir(self._directory))

    def _list_names(self) -> list[str]:
        if time.monotonic() >= self._next_scan_time:
            scanned_names = set(self._scan_directory())
            with self._names_lock:
                # The scan ran without the lock, so a difference can also be a concurrent write or deletion.
                for name in self._names.keys() ^ scanned_names:
                    if (self._directory / name).exists():
                        self._names[name] = None
                    else:
                        self._names.pop(name, None)
            self._next_scan_time = time.monotonic() + len(scanned_names) * _SCAN_INTERVAL_SECONDS_PER_NAME
        with self._names_lock:
            return list(self._names)


def _get_quarantine_path(path: Path) -> Path:
    return path.with_name(f".corrupt-{path.name}")


def _read_unless_corrupt(path: Path) -> Buffer | None:
    try:
        return _read_verified_content(path)
    except OSError as error:
        if error.errno != errno.EIO:  # A bad sector, or a file system's own checksum.
            raise
        return None


def _read_verified_content(path: Path) -> Buffer | None:
    """Return the content of the blob file at `path`, or None if it is corrupt."""
    with path.open("rb") as file:
        header = file.read(_HEADER.size)
        if len(header) < _HEADER.size:
            return None
        magic, version, byte_count, checksum = _HEADER.unpack(header)
        if magic != _MAGIC or byte_count != os.fstat(file.fileno()).st_size - _HEADER.size:
            return None
        content = allocate_buffer(byte_count)
        read_count = sum(map(file.readinto, iter_slices([content])))
        if read_count != byte_count or compute_checksum([content], seed=version) != checksum:
            return None
    check_format_version(f"blob {path.name}", version, FORMAT_VERSION)
    return content
