"""Stored basket indexes. The store is a cache: no failure to read or write it is an error."""

import contextlib
import functools
import logging
import os
import struct
import uuid
from typing import TypeVar

import msgspec
import xxhash

from livehist.events.cache.lru_cache import LruCache
from livehist.events.index.file_index import FileIndex
from livehist.model.codec import Buffer

INDEX_FORMAT_VERSION = 1
MAX_UNSTORED_BYTES = 64 << 20
MAX_LOADED_BYTES = 32 << 20
MIN_LOADED_BYTES = 128 << 10  # A smaller index is read again in about the time that opening its file takes.

_MAGIC = b"LHIX"
_HEADER = struct.Struct("<4sIQ")  # magic, format version, checksum of the MessagePack body

T = TypeVar("T")
logger = logging.getLogger(__name__)


class StoredIndex(msgspec.Struct, frozen=True, array_like=True, dict=True):
    """What is known about one location as of `stamp`. `index` is an encoded `FileIndex`, or empty.

    `revision` is a content revision once the file has been hashed, and only then does `index` have checksums.
    `first_stamp` is the stamp that this content had before it was touched or restored, if that has happened.
    `cluster_boundaries` stand in for an index that is left for its first use.
    """

    stamp: bytes
    fingerprint: bytes
    revision: bytes
    index: memoryview
    first_stamp: bytes = b""
    cluster_boundaries: tuple[int, ...] = ()
    attributes: tuple[int, ...] = ()  # See `LocalFile`.

    @functools.cached_property
    def file_index(self) -> FileIndex | None:
        return decode_record(self.index, FileIndex)


# Indexes that have no index directory, or an unwritable one.
_unstored_indexes: LruCache[StoredIndex] = LruCache(MAX_UNSTORED_BYTES)
_loaded_indexes: LruCache[StoredIndex] = LruCache(MAX_LOADED_BYTES)  # By the path and stamp of their file.


def keep_more_indexes(capacity_bytes: int) -> None:
    """For a process that alternates between the files of many readers."""
    global _loaded_indexes
    _loaded_indexes = LruCache(capacity_bytes)


def _build_header(body: Buffer) -> bytes:
    return _HEADER.pack(_MAGIC, INDEX_FORMAT_VERSION, xxhash.xxh3_64_intdigest(body))


def encode_record(record: msgspec.Struct) -> bytes:
    body = msgspec.msgpack.encode(record)
    return _build_header(body) + body


def decode_record(data: Buffer, record_type: type[T]) -> T | None:
    """Return None if `data` is corrupt or has another format version. `memoryview` fields are not copied."""
    body = memoryview(data)[_HEADER.size :]
    if data[: _HEADER.size] != _build_header(body):
        return None
    try:
        return msgspec.msgpack.decode(body, type=record_type)
    except msgspec.DecodeError:
        return None


def _write_file(path: str, content: bytes) -> None:
    """Replace `path` atomically. There is no fsync: readers' checksums reject a file that a power loss has damaged."""
    os.makedirs(os.path.dirname(path), exist_ok=True)
    temporary_path = f"{path}.{uuid.uuid4().hex}.tmp"
    try:
        with open(temporary_path, "wb") as file:
            file.write(content)
        os.replace(temporary_path, path)
    finally:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(temporary_path)


class IndexStore:
    """The stored index of one tree of one file."""

    def __init__(self, location: str, tree: str, index_directory: str | None) -> None:
        digest = xxhash.xxh3_128_hexdigest(os.fsencode(f"{location}\0{tree}"))
        self._path = None if index_directory is None else f"{index_directory}/{digest[:2]}/{digest[2:]}.index"
        self._key = self._path or digest

    def load(self) -> StoredIndex | None:
        stored = _unstored_indexes.get(self._key)
        if stored is None and self._path is not None:
            with contextlib.suppress(OSError), open(self._path, "rb", buffering=0) as file:
                status = os.fstat(file.fileno())
                key = self._path, status.st_ino, status.st_size, status.st_ctime_ns
                stored = _loaded_indexes.get(key) or decode_record(file.read(), StoredIndex)
                if stored is not None and status.st_size >= MIN_LOADED_BYTES:
                    _loaded_indexes.put(key, stored, status.st_size)
        return stored

    def delete(self) -> None:
        if self._path is not None:
            with contextlib.suppress(OSError):
                os.unlink(self._path)

    def save(self, stored: StoredIndex) -> None:
        if self._path is not None and _unstored_indexes.get(self._key) is None:
            try:
                _write_file(self._path, encode_record(stored))
                return
            except OSError as error:
                logger.warning("cannot store the basket index %s: %s", self._path, error.strerror)
        _unstored_indexes.put(self._key, stored, len(stored.index) + 1024)
