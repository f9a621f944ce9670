"""Files on a local or shared file system."""

import contextlib
import os
import stat
import time
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from livehist.errors import ReadError
from livehist.events.backends.interface import ByteRange, DirectoryEntry, StaleHandleError
from livehist.model.codec import Buffer

MIN_DENSE_RANGE_BYTES = 128 << 10  # On average. Smaller ranges need the deep queue of `start_readahead`.
# Beyond a quarter of its core's share of the memory, a scan would only evict what it and others have read.
# A repeated one may take half. What is cached already does not count.
MAX_NEWLY_CACHED_BYTES = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // (4 * (os.cpu_count() or 1))
DIRECT_ALIGNMENT = 4096


def allocate_aligned_buffer(size: int) -> NDArray[np.uint8]:
    """Return a buffer for direct I/O, with `size` rounded up."""
    buffer = np.empty(size + 2 * DIRECT_ALIGNMENT, np.uint8)
    return buffer[-buffer.ctypes.data % DIRECT_ALIGNMENT :][: size + -size % DIRECT_ALIGNMENT]


def _encode_stamp(status: os.stat_result) -> bytes:
    # utime() can restore mtime but not ctime. st_dev is omitted: it differs between clients of a shared file system.
    return b"%d %d %d %d" % (status.st_size, status.st_ino, status.st_mtime_ns, status.st_ctime_ns)


def read_stamps(directory: str, names: Sequence[str]) -> list[bytes]:
    """Return the stamp of each of the files `names`, or no bytes."""
    stamps = [b""] * len(names)
    for index, name in enumerate(names):
        with contextlib.suppress(OSError):
            stamps[index] = _encode_stamp(os.stat(f"{directory}/{name}"))
    return stamps


def _open_nonblocking(path: str, flags: int) -> int:
    return os.open(path, flags | os.O_NONBLOCK)  # Opening a FIFO would block.


class LocalFile:
    """`attributes` has the fields whose change alters the stamp but not the content."""

    has_weak_stamp = False
    change_time = 0  # The stamp has it.

    def __init__(self, path: str, allows_replaced: bool = False) -> None:
        self._path = path
        try:
            self._file = open(path, "rb", buffering=0, opener=_open_nonblocking)  # noqa: SIM115
            status = os.fstat(self._file.fileno())
        except OSError as error:
            raise ReadError(f"cannot open {path}: {error.strerror}") from error
        if not stat.S_ISREG(status.st_mode):
            self.close()
            raise ReadError(f"{path} is not a regular file")
        self.size = status.st_size
        self.stamp = self.full_stamp = _encode_stamp(status)
        self.attributes = status.st_mode, status.st_uid, status.st_gid, status.st_nlink
        has_whole_seconds = status.st_ctime_ns % 1_000_000_000 == 0
        self.stamp_valid_from = status.st_ctime + (1.0 if has_whole_seconds else 0.0)

    def has_only_new_attributes(self, stamp: bytes, attributes: tuple[int, ...]) -> bool:
        """Return whether `chmod`, `chown` or `ln` explains the difference from an earlier `stamp` and `attributes`."""
        return attributes not in ((), self.attributes) and stamp.split()[:-1] == self.stamp.split()[:-1]

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        try:
            descriptor = self._file.fileno()
            buffers: list[Buffer] = [os.pread(descriptor, size, offset) for offset, size in ranges]
        except (OSError, ValueError) as error:
            raise ReadError(f"cannot read {self._path}: {error}") from error
        self._check_read(descriptor, sum(map(len, buffers)) == sum(size for _, size in ranges))
        return buffers

    def _check_read(self, descriptor: int, is_complete: bool = True) -> None:
        try:
            stamp = _encode_stamp(os.fstat(descriptor))
        except OSError as error:
            raise ReadError(f"cannot read {self._path}: {error}") from error
        if stamp != self.stamp or not is_complete:
            raise StaleHandleError(f"{self._path} changed while it was being read")

    @contextlib.contextmanager
    def open_descriptor(self, is_direct: bool) -> Iterator[int]:
        """Yield a descriptor that outlasts `close`. Raise `ReadError` at the end unless the file still has `stamp`."""
        try:
            if is_direct or self._file.closed:
                descriptor = _open_nonblocking(self._path, os.O_DIRECT * is_direct)
            else:
                descriptor = os.dup(self._file.fileno())
            try:
                yield descriptor
                self._check_read(descriptor)
            finally:
                os.close(descriptor)
        except (OSError, ValueError) as error:
            raise ReadError(f"cannot read {self._path}: {error}") from error

    def read_concatenation(self, ranges: Sequence[ByteRange]) -> Buffer:
        """Like `read_ranges`, into one buffer."""
        try:
            descriptor, position = self._file.fileno(), 0
            buffer = np.empty(sum([size for _, size in ranges]), np.uint8).data
            for offset, size in ranges:
                position += os.preadv(descriptor, [buffer[position : position + size]], offset)
        except (OSError, ValueError, OverflowError) as error:
            raise ReadError(f"cannot read {self._path}: {error}") from error
        self._check_read(descriptor, position == len(buffer))
        return buffer

    def read_directly(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        """Like `read_ranges`, but past the page cache if the file system allows that."""
        buffers: list[Buffer] = []
        with contextlib.suppress(ReadError):
            with self.open_descriptor(is_direct=True) as descriptor:
                for offset, size in ranges:
                    buffer = allocate_aligned_buffer((skipped := offset % DIRECT_ALIGNMENT) + size).data
                    buffers.append(buffer[: os.preadv(descriptor, [buffer], offset - skipped)][skipped:][:size])
            if list(map(len, buffers)) == [size for _, size in ranges]:
                return buffers
        return self.read_ranges(ranges)

    def is_cached(self, offset: int, size: int) -> bool:
        """Return whether the page cache has a byte of this range; True if the file system does not tell.

        The probe itself caches a few pages, so each is of another byte.
        """
        try:
            os.preadv(self._file.fileno(), [bytearray(1)], offset + time.monotonic_ns() % size, os.RWF_NOWAIT)
        except (OSError, ValueError) as error:
            return not isinstance(error, BlockingIOError)
        return True

    def start_readahead(self, ranges: Sequence[ByteRange]) -> None:
        """Have the kernel read `ranges` in the background. Errors are left for the read that needs them."""
        with contextlib.suppress(OSError, ValueError, OverflowError):
            descriptor = self._file.fileno()
            for offset, size in ranges:
                os.posix_fadvise(descriptor, offset, size, os.POSIX_FADV_WILLNEED)

    def close(self) -> None:
        self._file.close()


open_file = LocalFile


class PageCacheShare:
    """Counts what one job has added to the page cache."""

    def __init__(self) -> None:
        self._byte_count = 0

    def admit_read(self, handle: LocalFile, sample: ByteRange, byte_count: int, is_reused: bool = False) -> bool:
        """Return False if a read of `byte_count` bytes, which include `sample`, is to bypass the page cache."""
        if handle.is_cached(*sample):
            return True
        self._byte_count += byte_count
        return self._byte_count <= MAX_NEWLY_CACHED_BYTES * (2 if is_reused else 1)


def _check_ancestors(missing_path: str) -> None:
    """Raise if `missing_path` is behind a broken symbolic link, whose target may be an unmounted file system."""
    path = os.path.abspath(missing_path)
    while not os.path.lexists(path):
        path = os.path.dirname(path)
    if not os.path.exists(path):
        raise ReadError(f"cannot access {missing_path}: {path} is a broken symbolic link")


def is_file(location: str, data_server_count: int | None = None) -> bool:
    """A broken symbolic link counts as a file, so that its registration fails instead of omitting it."""
    try:
        os.lstat(location)
    except (FileNotFoundError, NotADirectoryError):
        _check_ancestors(location)
        return False
    except OSError as error:
        raise ReadError(f"cannot access {location}: {error.strerror}") from error
    return not os.path.isdir(location)


def _links_to_ancestor(entry: os.DirEntry[str]) -> bool:
    if not (entry.is_symlink() and os.path.isdir(entry.path)):
        return False
    target = os.path.realpath(entry.path)
    return os.path.commonpath([target, os.path.realpath(os.path.dirname(entry.path))]) == target


def _build_entry(entry: os.DirEntry[str]) -> DirectoryEntry:
    is_broken_link = entry.is_symlink() and not os.path.exists(entry.path)
    return DirectoryEntry(entry.name, None if is_broken_link else entry.is_dir(), _links_to_ancestor(entry))


def list_directory(location: str, data_server_count: int | None) -> list[DirectoryEntry]:
    try:
        with os.scandir(location) as entries:
            return list(map(_build_entry, entries))
    except (FileNotFoundError, NotADirectoryError):
        _check_ancestors(location)
        return []
    except OSError as error:
        raise ReadError(f"cannot list {location}: {error.strerror}") from error


def read_checksum(location: str) -> tuple[str, str]:
    raise ReadError(f"{location} was registered by a checksum of its storage, which only a server can report")
