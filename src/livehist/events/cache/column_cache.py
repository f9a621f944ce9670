"""A worker daemon's cache of block ranges and indexes, in memory and in a directory that executors cannot access."""

import hashlib
import logging
import os
import shutil
import threading
from collections import OrderedDict
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import xxhash
from msgspec.structs import replace

from livehist.events.cache.lru_cache import LruCache
from livehist.events.cache.transcoding import TRANSCODING_VERSION, is_intact
from livehist.events.identity import awaits_hashing
from livehist.events.index.block_ranges import BlockRange
from livehist.events.index.file_index import INTERPRETATION_VERSION
from livehist.model.chunks import Chunk
from livehist.model.codec import Buffer, encode
from livehist.model.files import FileRecord, is_url

MEMORY_BYTES_PER_SLOT = 32 << 20
MAX_UNWRITTEN_BYTES = 64 << 20
MIN_CHARGED_BYTES = 64 << 10  # Per entry, which bounds the number of files and the size of their table.
MAX_DISK_FRACTION = 0.25  # Of the space that would be free without the cache.

_CHECKSUM_SIZE = 8
_MEMORY_OVERHEAD_BYTES = 512  # Per entry.

logger = logging.getLogger(__name__)


def _hash_key(file: FileRecord, revisions: tuple[bytes, ...], replica: str, part: object) -> str:
    identity = file.name, file.tree, file.size, file.fingerprint, revisions, replica
    return hashlib.sha256(encode((INTERPRETATION_VERSION, TRANSCODING_VERSION, identity, part))).hexdigest()


def _get_initial_revisions(file: FileRecord) -> tuple[bytes, ...]:
    """Return the revisions without the one that background hashing appends."""
    return file.revisions[:-1] if awaits_hashing(file.revisions[:-1]) else file.revisions


def compute_key(file: FileRecord, block_range: BlockRange | None) -> str:
    """Return the key of a block range, or of the index if None, as read from `file.replicas[0]`.

    The key has every input of its entry, so a query cannot affect the entries of another. Only blocks with checksums
    are shared between replicas, and never between URLs, whose credentials may differ. A range keeps its key when its
    file is hashed; `load_range` compares the checksums instead.
    """
    replica, revisions = file.replicas[0], _get_initial_revisions(file)
    if block_range is None or not block_range.checksums:
        return _hash_key(file, file.revisions, replica, block_range)
    is_shared = not awaits_hashing(revisions) and not is_url(replica)
    return _hash_key(file, revisions, "" if is_shared else replica, replace(block_range, checksums=b""))


def compute_marker_key(chunk: Chunk) -> str:
    """Return the key of an empty entry, which indicates that blocks of `chunk` were transcoded in the background."""
    return _hash_key(chunk.file, _get_initial_revisions(chunk.file), chunk.file.replicas[0], (chunk.start, chunk.stop))


def _compute_checksum(key: str, entry: Buffer) -> bytes:
    return xxhash.xxh3_64_digest(entry, seed=xxhash.xxh3_64_intdigest(key.encode()))


class ColumnCache:
    """Thread-safe. It evicts the least recently used entries, and no failure of its directory is an error.

    Files are written in the background and without fsync: a checksum rejects one that a crash has left incomplete.
    """

    def __init__(self, slot_count: int, directory: Path | None = None, capacity_bytes: int = 0) -> None:
        self.is_persistent = directory is not None and capacity_bytes > 0
        self.memory: LruCache[Buffer] = LruCache(slot_count * MEMORY_BYTES_PER_SLOT)
        self._directory = str(directory)
        self.capacity_bytes = capacity_bytes if self.is_persistent else 0
        self._capacity_bytes = capacity_bytes
        self._size_by_key: OrderedDict[str, int] = OrderedDict()  # Least recently used first.
        self._used_bytes = self._unwritten_bytes = 0
        self._has_write_failed = False
        self._lock = threading.Lock()
        self._writer = ThreadPoolExecutor(1, "column-cache")
        if directory is not None:
            with suppress(OSError):  # Executors can hide only a directory that exists when they start.
                os.makedirs(directory, 0o700)
            self._writer.submit(self._scan_directory)

    def __contains__(self, key: str) -> bool:
        return key in self._size_by_key or self.memory.get(key) is not None

    def touch_entry(self, key: str) -> bool:
        """Mark the entry as recently used, and return whether it exists."""
        with self._lock, suppress(KeyError):
            self._size_by_key.move_to_end(key)
        return key in self

    def load_entry(self, key: str) -> Buffer | None:
        """Blocks if the entry is only on disk."""
        if not self.touch_entry(key):
            return None
        if (entry := self.memory.get(key)) is not None or key not in self._size_by_key:
            return entry
        try:
            with open(f"{self._directory}/{key}", "rb", buffering=0) as file:
                content = memoryview(file.read())
        except OSError:
            return None
        entry = content[_CHECKSUM_SIZE:]
        return entry if content[:_CHECKSUM_SIZE] == _compute_checksum(key, entry) else None

    def load_range(self, file: FileRecord, block_range: BlockRange) -> Buffer | None:
        entry = self.load_entry(compute_key(file, block_range))
        return entry if entry is not None and is_intact(block_range, entry) else None

    def save_ranges(
        self, file: FileRecord, block_ranges: Sequence[BlockRange], entries: Sequence[Buffer]
    ) -> dict[BlockRange, Buffer]:
        """Save the intact ones of `entries`, and return all."""
        entry_by_range = dict(zip(block_ranges, entries, strict=True))
        intact_items = (item for item in entry_by_range.items() if is_intact(*item))
        self.save_entries({compute_key(file, block_range): entry for block_range, entry in intact_items})
        return entry_by_range

    def keep_in_memory(self, key: str, entry: Buffer) -> bytes:
        """Return the kept copy. A slice would retain the whole reply that it arrived in."""
        self.memory.put(key, copy := bytes(entry), len(entry) + _MEMORY_OVERHEAD_BYTES)
        return copy

    def save_entries(self, entry_by_key: Mapping[str, Buffer]) -> None:
        """Never blocks. While the disk is `MAX_UNWRITTEN_BYTES` behind, entries stay only in memory."""
        entry_by_key = {key: self.keep_in_memory(key, entry) for key, entry in entry_by_key.items()}
        byte_count = sum(max(len(entry), MIN_CHARGED_BYTES) for entry in entry_by_key.values())
        with self._lock:
            if self.is_persistent and byte_count and self._unwritten_bytes < MAX_UNWRITTEN_BYTES:
                self._unwritten_bytes += byte_count
                self._writer.submit(self._write_entries, entry_by_key, byte_count)

    def close(self) -> None:
        """Wait until the saved entries are written."""
        with self._lock:
            self.is_persistent = False
        self._writer.shutdown()

    def _scan_directory(self) -> None:
        with suppress(OSError), os.scandir(self._directory) as files:
            for _, key, size in sorted((file.stat().st_atime_ns, file.name, file.stat().st_size) for file in files):
                self._record_file(key, size)
            self._evict_files()

    def _write_entries(self, entry_by_key: Mapping[str, Buffer], byte_count: int) -> None:
        try:
            os.makedirs(self._directory, 0o700, exist_ok=True)
            try:
                for key, entry in entry_by_key.items():
                    self._record_file(key, _CHECKSUM_SIZE + len(entry))  # First, so that a partial file is evicted too.
                    with open(f"{self._directory}/{key}", "wb", buffering=0) as file:
                        os.writev(file.fileno(), [_compute_checksum(key, entry), entry])
            finally:
                self._evict_files()
        except OSError as error:
            if not self._has_write_failed:
                logger.warning("cannot write to the column cache %s: %s", self._directory, error)
            self._has_write_failed = True
        finally:
            with self._lock:
                self._unwritten_bytes -= byte_count

    def _record_file(self, key: str, size: int) -> None:
        size = max(size, MIN_CHARGED_BYTES)
        with self._lock:
            self._used_bytes += size - self._size_by_key.pop(key, 0)
            self._size_by_key[key] = size

    def _evict_files(self) -> None:
        available_bytes = self._used_bytes + shutil.disk_usage(self._directory).free
        while self._used_bytes > min(self._capacity_bytes, MAX_DISK_FRACTION * available_bytes):
            with self._lock:
                key, size = self._size_by_key.popitem(last=False)
                self._used_bytes -= size
            with suppress(FileNotFoundError):
                os.unlink(f"{self._directory}/{key}")
