"""Byte sources: files whose identity has been checked. This module imports neither uproot nor awkward."""

import functools
import itertools
import math
import os
import time
import urllib.parse
from collections.abc import Callable, Sequence
from typing import Protocol, TypeGuard

import msgspec

from livehist.errors import InvalidRequestError, ReadError
from livehist.events.backends.interface import ByteRange, FileHandle, StaleHandleError, get_backend
from livehist.events.backends.local import LocalFile
from livehist.events.external_files import read_across_files
from livehist.events.identity import (
    ContentHasher,
    compute_fingerprint,
    compute_stamp_revision,
    has_stamp_revision,
    have_conflict,
    is_content_revision,
)
from livehist.events.index import FILE_ADDRESS_SPAN, FileIndex
from livehist.events.index_store import IndexStore, StoredIndex, decode_record, encode_record
from livehist.events.runs import BlockRun, RunRequest, list_ranges
from livehist.events.schema import Layout
from livehist.model.codec import Buffer
from livehist.model.files import FileRecord, is_url
from livehist.model.urls import is_http_url, split_parameters, strip_credentials

ReadCachedRuns = Callable[[RunRequest], list[Buffer]]  # Returns one entry of the column cache per run.
# Takes a function that reads the file, the file's size and its fingerprint.
BuildIndex = Callable[[Callable[[Sequence[ByteRange]], list[Buffer]], int, bytes], FileIndex]

_URL_READAHEAD_BYTES = 32 << 20
_KERNEL_TICK_SECONDS = 0.02
_MAX_STAMP_DELAY_SECONDS = 2.0


class Source(Protocol):
    """One replica of a registered file. It has `read_cached_runs` if a daemon can serve its runs."""

    read_cached_runs: ReadCachedRuns | None

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        """Return the bytes of each (offset, size), or raise `ReadError`."""

    def read_index(self) -> Buffer | None:
        """Return the encoded basket index, if one is stored."""

    def close(self) -> None: ...


def _wait_until_stamp_is_valid(handle: FileHandle) -> None:
    """Delay the hashing of a file that has just been written. A time further ahead is due to clock skew."""
    delay = handle.stamp_valid_from + _KERNEL_TICK_SECONDS - time.time()
    if 0 < delay <= _MAX_STAMP_DELAY_SECONDS:
        time.sleep(delay)


class FileSource:
    """A `Source` for a path or URL. Every read returns bytes of the revision that was opened, or raises.

    With `build_index`, a new file is hashed and indexed in one pass. `stored_index` is an encoded `StoredIndex` for a
    location that has no `index_directory`.
    """

    read_cached_runs: ReadCachedRuns | None = None

    def __init__(
        self,
        location: str,
        tree: str,
        index_directory: str | None,
        *,
        expected: FileRecord | None = None,
        refresh: bool = False,
        build_index: BuildIndex | None = None,
        stored_index: Buffer = b"",
    ) -> None:
        self.location = location if is_url(location) else os.path.abspath(location)
        self._public_location = strip_credentials(self.location)
        self._uses_stamp_revision = expected is not None and has_stamp_revision(expected.revisions, self.location)
        self._store = IndexStore(self.location, tree, index_directory)
        self.handle = get_backend(location).open_file(self.location)
        try:
            if expected is not None and expected.size != self.handle.size:
                raise self._build_change_error(f"its size is {self.handle.size} bytes, expected {expected.size}")
            stored = None if refresh else self._load_identity(stored_index)
            self.identity = self._identify_file(stored, build_index)
            if expected is not None and (
                expected.fingerprint != self.identity.fingerprint
                or have_conflict([self.identity.revision], expected.revisions)
            ):
                difference = "modification time or content" if self._uses_stamp_revision else "content"
                raise self._build_change_error(f"its {difference} differs")
        except BaseException:
            self.close()
            raise

    def _build_change_error(self, reason: str) -> ReadError:
        return ReadError(
            f"{self._public_location} changed after registration ({reason}); restore it or refresh the data set"
        )

    def _load_identity(self, stored_index: Buffer) -> StoredIndex | None:
        """Return a stored identity with the required kind of revision, preferably one with the current stamp."""
        candidates = [
            stored
            for stored in (decode_record(stored_index, StoredIndex), self._store.load())
            if stored is not None and is_content_revision(stored.revision) != self._uses_stamp_revision
        ]
        return max(candidates, key=lambda stored: stored.stamp == self.handle.stamp, default=None)

    def _create_hasher(self, handle: FileHandle, hashes_segments: bool = False) -> ContentHasher:
        return ContentHasher(handle, _URL_READAHEAD_BYTES if is_url(self.location) else 0, hashes_segments)

    def _compute_revision(self, handle: FileHandle) -> bytes:
        if self._uses_stamp_revision:
            return compute_stamp_revision(self.location, handle)
        return self._create_hasher(handle).finish_revision()

    def _is_current(self, stored: StoredIndex) -> bool:
        if stored.stamp != self.handle.stamp:
            return False
        return self.handle.stamp_valid_from < math.inf or stored.fingerprint == compute_fingerprint(self.handle)

    def _identify_file(self, stored: StoredIndex | None, build_index: BuildIndex | None) -> StoredIndex:
        """Return `stored` if it is current. Otherwise hash the file, and keep the index if it still applies."""
        can_trust_stamp = build_index is None or self.handle.stamp_valid_from < math.inf
        if stored is not None and can_trust_stamp and self._is_current(stored):
            return stored
        _wait_until_stamp_is_valid(self.handle)
        fingerprint, index = compute_fingerprint(self.handle), memoryview(b"")
        if stored is not None and (stored.fingerprint != fingerprint or not stored.index):
            stored = None
        if stored is None and build_index is not None:
            new_index = build_index(
                lambda ranges: self.handle.read_ranges(self._check_ranges(ranges)), self.handle.size, fingerprint
            )
            revision, new_index = self._hash_content(new_index)
            index = memoryview(encode_record(new_index))
        else:
            revision = self._compute_revision(self.handle)
            if stored is not None and stored.revision == revision:
                index = stored.index
        identity = StoredIndex(self.handle.stamp, fingerprint, revision, index)
        self._store.save(identity)
        return identity

    def _hash_content(self, index: FileIndex) -> tuple[bytes, FileIndex]:
        """Return the revision, and `index` with checksums. Every read checks the stamp, so both are of one content."""
        schema = index.get_schema()
        layouts = {schema[name].layout for name in schema.names if not schema[name].refusal}
        hasher = self._create_hasher(self.handle, hashes_segments=Layout.UNINDEXED in layouts)
        read_blocks = functools.partial(
            read_across_files, self.location, index, lambda ranges: hasher.read_ranges(self._check_ranges(ranges))
        )
        index, revision = index.add_checksums(read_blocks), hasher.finish_revision()
        return revision, msgspec.structs.replace(index, segment_checksums=memoryview(hasher.segment_checksums))

    def _reopen_file(self) -> None:
        """Replace a stale handle, unless the content has changed. `touch` and `chmod` change only the stamp."""
        handle = get_backend(self.location).open_file(self.location)
        try:
            _wait_until_stamp_is_valid(handle)
            if self._compute_revision(handle) != self.identity.revision:
                raise self._build_change_error("it was modified while open")
            self.handle, handle = handle, self.handle
        finally:
            handle.close()

    def _check_ranges(self, ranges: Sequence[ByteRange]) -> Sequence[ByteRange]:
        file_size = self.handle.size
        for offset, size in ranges:
            if not 0 <= offset <= offset + size <= file_size:
                raise ReadError(
                    f"{self._public_location}: {size} bytes at offset {offset} exceed its size of {file_size}"
                )
        return ranges

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        if any(offset >= FILE_ADDRESS_SPAN for offset, _ in ranges):
            index = decode_record(self.identity.index, FileIndex)
            return read_across_files(self.location, index, self._read_own_ranges, ranges)
        return self._read_own_ranges(ranges)

    def _read_own_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        try:
            return self.handle.read_ranges(self._check_ranges(ranges))
        except StaleHandleError:
            self._reopen_file()
        return self.handle.read_ranges(ranges)

    def start_readahead(self, ranges: Sequence[ByteRange]) -> None:
        assert isinstance(self.handle, LocalFile)
        self.handle.start_readahead(ranges)

    def read_index(self) -> Buffer | None:
        return self.identity.index or None

    def read_runs(self, runs: Sequence[BlockRun]) -> list[Buffer]:
        """Return the concatenated blocks of each run."""
        blocks = iter(self.read_ranges(list_ranges(runs)))
        return [b"".join(itertools.islice(blocks, len(run.sizes))) for run in runs]

    def write_index(self, index: FileIndex) -> FileIndex:
        """Store and return `index`; with checksums, unless its registration did not hash the content."""
        if not self._uses_stamp_revision:
            _, index = self._hash_content(index)
        self.identity = msgspec.structs.replace(self.identity, index=memoryview(encode_record(index)))
        self._store.save(self.identity)
        return index

    def close(self) -> None:
        self.handle.close()


def is_local(source: Source) -> TypeGuard[FileSource]:
    return isinstance(source, FileSource) and isinstance(source.handle, LocalFile)


def open_source(location: str, file: FileRecord, index_directory: str | None, stored_index: Buffer = b"") -> FileSource:
    """Open a path or URL. Raise `ReadError` if it is unreadable or is not the file that `file` describes."""
    return FileSource(location, file.tree, index_directory, expected=file, stored_index=stored_index)


def join_location(root_location: str, name: str) -> str:
    """Return the path or URL of a logical name under a storage root. Symbolic links inside the root are followed."""
    parts = name.split("/")
    if name.startswith("/") or ".." in parts or "\0" in name or is_url(name):
        raise InvalidRequestError(
            f"the name {strip_credentials(name)!r} is not a relative path inside the storage root"
        )
    if not is_url(root_location):
        return os.path.join(root_location, name)
    if is_http_url(root_location):
        name = urllib.parse.quote(name)
    elif "?" in name:
        raise InvalidRequestError(f"the name {name!r} contains '?', which starts the parameters of a root:// URL")
    path, parameters = split_parameters(root_location)
    return f"{path.removesuffix('/')}/{name}{parameters}"
