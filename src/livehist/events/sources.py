"""Byte sources: files whose identity has been checked. This module imports neither uproot nor awkward."""

import functools
import math
import os
import time
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from typing import Protocol, TypeGuard

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from livehist.errors import ReadError
from livehist.events.backends.interface import ByteRange, FileHandle, ReadRanges, StaleHandleError, get_backend
from livehist.events.backends.local import LocalFile
from livehist.events.backends.preloaded import PreloadedFile
from livehist.events.external_files import read_across_files
from livehist.events.identity import (
    ContentHasher,
    awaits_hashing,
    compute_baskets_revision,
    compute_checksum_revision,
    compute_fingerprint,
    compute_stamp_revision,
    compute_url_revision,
    get_checksum_scope,
    has_content_revision,
    have_conflict,
    is_content_revision,
    list_sampled_ranges,
)
from livehist.events.index.block_ranges import BlockRange, BlockRequest, list_byte_ranges, split_content
from livehist.events.index.file_index import FILE_ADDRESS_SPAN, FileIndex
from livehist.events.index.store import IndexStore, StoredIndex, decode_record, encode_record
from livehist.model.catalog_messages import ScanDepth
from livehist.model.codec import Buffer
from livehist.model.files import FileRecord, is_url
from livehist.model.urls import strip_credentials

ReadCachedBlocks = Callable[[BlockRequest], list[Buffer]]  # Returns one entry of the column cache per block range.
# Takes a function that reads the file, the file's size and its fingerprint.
BuildIndex = Callable[[ReadRanges, int, bytes], FileIndex]
# Takes the first two of those. Returns the cluster boundaries, unless that saves little over building the index.
ReadBoundaries = Callable[[ReadRanges, int], tuple[int, ...]]

# Reading this much takes about as long as the seeks or round trips for a file's metadata, so it is hashed at once.
SMALL_FILE_BYTES = 16 << 20

# A scan for a registration or refresh reads a file again wherever its stamp may hide a modification.
REGISTRATION_DEPTHS = (ScanDepth.REFRESH, ScanDepth.CONTENT, ScanDepth.COMPARED_CONTENT)

_MIRROR_OPEN_COUNT = 16
_URL_READAHEAD_COUNT = 8
_KERNEL_TICK_SECONDS = 0.02
_MAX_STAMP_DELAY_SECONDS = 2.0


ReadResult = tuple[NDArray[np.uint8], NDArray[np.int64]]  # A buffer, and the position of each range in it.


class PendingRead(Protocol):
    def wait_for_result(self) -> ReadResult | None:
        """Return None if the ranges have to be read again with `read_ranges`, or raise `ReadError`."""


StartRangesRead = Callable[[NDArray[np.int64]], PendingRead | None]  # Takes rows of (offset, size) within the file.


class Source(Protocol):
    """One replica of a registered file.

    It has `read_cached_blocks` if a daemon can serve its block ranges, and `start_read` if it can have them read.
    """

    read_cached_blocks: ReadCachedBlocks | None
    start_read: StartRangesRead | None

    @property
    def track_read(self) -> AbstractContextManager[None]:
        """Entered while the caller waits for the storage."""

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        """Return the bytes of each (offset, size), or raise `ReadError`."""

    def read_index(self) -> Buffer | None:
        """Return the encoded basket index, if a valid one is stored."""

    def close(self) -> None: ...


def _wait_until_stamp_is_valid(handle: FileHandle) -> None:
    """Delay the hashing of a file that has just been written. A time further ahead is due to clock skew."""
    delay = handle.stamp_valid_from + _KERNEL_TICK_SECONDS - time.time()
    if 0 < delay <= _MAX_STAMP_DELAY_SECONDS:
        time.sleep(delay)


def _has_only_new_attributes(handle: FileHandle, stored: StoredIndex) -> bool:
    return isinstance(handle, LocalFile) and handle.has_only_new_attributes(stored.stamp, stored.attributes)


def _encode_index(index: FileIndex | None) -> memoryview:
    return memoryview(b"" if index is None else encode_record(index))


def _list_hash_revisions(stored: StoredIndex) -> tuple[bytes, ...]:
    if not is_content_revision(stored.revision):
        return ()
    if (index := stored.file_index) is None or not index.external_files:
        return (stored.revision,)
    return stored.revision, compute_baskets_revision(stored.revision, index.checksums)


class FileSource:
    """A `Source` for a path or URL. Every read returns bytes of the revision that was opened, or raises.

    With `build_index`, a file without a valid index is indexed, unless `read_boundaries` suffices. It is hashed as
    `depth` or `expected` requires.
    `stored_index` is an encoded `StoredIndex` for a location that has no `index_directory`.
    With `uses_checksum`, or if `expected` was registered so, the storage's checksum identifies the file. It is then
    hashed only if it has been before, or if `depth` is beyond `CONTENT`.
    """

    read_cached_blocks: ReadCachedBlocks | None = None
    start_read: StartRangesRead | None = None
    has_cached_blocks = is_reused = transcodes_lzma = False  # See `ReadHints`.
    track_read: AbstractContextManager[None] = nullcontext()

    def __init__(
        self,
        location: str,
        tree: str,
        index_directory: str | None,
        *,
        expected: FileRecord | None = None,
        depth: ScanDepth = ScanDepth.HEADER,
        build_index: BuildIndex | None = None,
        read_boundaries: ReadBoundaries | None = None,
        stored_index: Buffer = b"",
        uses_checksum: bool = False,
    ) -> None:
        self.location = location if is_url(location) else os.path.abspath(location)
        self._public_location = strip_credentials(self.location)
        self._store = IndexStore(self.location, tree, index_directory)
        self._expected = expected
        self._has_new_checksums = False
        revisions = expected.revisions if expected else ()
        candidates = list(filter(None, (decode_record(stored_index, StoredIndex), self._store.load())))
        self.handle = self._open_handle(revisions, candidates)
        self._checksum_revision, self._relies_on_checksum = b"", False
        try:
            if expected is not None and expected.size != self.handle.size:
                raise self._build_change_error(f"its size is {self.handle.size} bytes, expected {expected.size}")
            stored = max(candidates, key=lambda item: item.stamp == self.handle.stamp, default=None)
            needs_hash = has_content_revision(revisions) if expected else not self._can_defer_hashing()
            if uses_checksum or get_checksum_scope(revisions):
                self._checksum_revision = compute_checksum_revision(*get_backend(location).read_checksum(location))
                is_hashed = stored and stored.stamp == self.handle.stamp and is_content_revision(stored.revision)
                if expected or (depth <= ScanDepth.CONTENT and not is_hashed):
                    self._store = IndexStore(f"{self.location} {self._checksum_revision.hex()}", tree, index_directory)
                    self._relies_on_checksum, stored, needs_hash, depth = (
                        True,
                        self._store.load(),
                        False,
                        ScanDepth.HEADER,
                    )
            self.identity = self._identify_file(
                stored, build_index, read_boundaries, needs_hash or depth >= ScanDepth.CONTENT
            )
            if build_index and stored and not self._has_new_checksums and self._needs_comparison(depth):
                self.identity = self._compare_content(build_index, depth)
            if expected is not None:
                self._check_identity(expected)
        except BaseException:
            self.close()
            raise

    def _build_change_error(self, reason: str) -> ReadError:
        return ReadError(
            f"{self._public_location} changed after registration ({reason}); restore it or refresh the data set"
        )

    def _open_handle(self, revisions: Sequence[bytes], identities: Sequence[StoredIndex]) -> FileHandle:
        """The mirrors behind a URL may differ in their stamps. Prefer one that needs no hashing to be identified."""
        stamps = revisions if awaits_hashing(revisions) else [compute_stamp_revision(item.stamp) for item in identities]
        for _ in range(_MIRROR_OPEN_COUNT if is_url(self.location) and stamps else 0):
            if compute_stamp_revision((handle := self._open_location()).stamp) in stamps:
                return handle
            handle.close()
        return self._open_location()

    def _open_location(self) -> FileHandle:
        """A scan needs the present file. A query needs the registered content, which a replaced file may still have."""
        return get_backend(self.location).open_file(self.location, allows_replaced=self._expected is not None)

    def _can_defer_hashing(self) -> bool:
        return self.handle.size > SMALL_FILE_BYTES and self.handle.stamp_valid_from < math.inf

    def _compute_stamp_revision(self) -> bytes:
        return compute_stamp_revision(self.identity.first_stamp or self.identity.stamp)

    def list_revisions(self) -> tuple[bytes, ...]:
        """Return the revisions for a `FileRecord`. The stamp revision links it to the records from before hashing."""
        hash_revisions = _list_hash_revisions(self.identity)
        has_stamp_revision = self._can_defer_hashing() and not self._relies_on_checksum
        stamp_revisions = (self._compute_stamp_revision(),) if has_stamp_revision else ()
        return (*filter(None, [self._checksum_revision]), *stamp_revisions, *hash_revisions)

    def _check_identity(self, expected: FileRecord) -> None:
        if has_content_revision(expected.revisions):
            revisions, difference = [self.identity.revision, *_list_hash_revisions(self.identity)], "content"
        elif self._relies_on_checksum:
            if (self._checksum_revision,) != expected.revisions:
                raise self._build_change_error("its storage has another checksum")
            revisions, difference = [], "content"
        else:
            revisions = [self._compute_stamp_revision(), compute_url_revision(self.location, self.handle)]
            difference = "timestamp or content"
        if expected.fingerprint != self.identity.fingerprint or have_conflict(revisions, expected.revisions):
            raise self._build_change_error(f"its {difference} differs")

    def _needs_comparison(self, depth: ScanDepth) -> bool:
        """Return whether a scan must read the file again, although `identity` has its stamp."""
        handle, index = self.handle, self.identity.file_index
        if self._relies_on_checksum:
            return bool(index and index.external_files)
        if depth is ScanDepth.REPEATED_CONTENT:
            return True
        lacks_extents = bool(index and index.checksums and not index.extent_checksums)
        if depth in REGISTRATION_DEPTHS and index and (index.external_files or lacks_extents):
            return True
        if handle.change_time and self.identity.attributes:
            return handle.change_time not in self.identity.attributes
        return handle.has_weak_stamp and (
            depth in REGISTRATION_DEPTHS
            or handle.size <= SMALL_FILE_BYTES
            or compute_fingerprint(handle) != self.identity.fingerprint
        )

    def _compare_content(self, build_index: BuildIndex, depth: ScanDepth) -> StoredIndex:
        """Return the identity of the present content. A verification never replaces a stored one that differs."""
        stored, identity = self.identity, self._read_identity(None, False, build_index, None, needs_hash=True)
        if _list_hash_revisions(identity) == _list_hash_revisions(stored):
            change_times = (*identity.attributes, *stored.attributes) if self.handle.change_time else ()
            attributes = tuple(dict.fromkeys(change_times))[:_MIRROR_OPEN_COUNT] or identity.attributes
            identity = replace(identity, first_stamp=stored.first_stamp, attributes=attributes)
        elif depth is ScanDepth.REPEATED_CONTENT:
            return identity
        self._replace_identity(stored, identity)
        return identity

    def _replace_identity(self, stored: StoredIndex | None, identity: StoredIndex) -> None:
        """Store `identity`, unless it would replace the hash of a file that nothing has modified."""
        handle = self.handle
        if stored and stored.stamp == identity.stamp and is_content_revision(stored.revision):
            has_known_change_time = handle.change_time and stored.attributes
            is_unmodified = (
                handle.change_time in stored.attributes if has_known_change_time else not handle.has_weak_stamp
            )
            if is_unmodified and identity.revision != stored.revision:
                raise ReadError(
                    f"{self._public_location} is corrupt: its content has changed, but its stamp has not; "
                    "restore it, or touch it to accept that content"
                )
        self._store.save(identity)

    def _create_hasher(self, handle: FileHandle, hashes_extents: bool = False) -> ContentHasher:
        if is_url(self.location):
            return ContentHasher(handle, _URL_READAHEAD_COUNT, hashes_extents)
        return ContentHasher(self.handle if isinstance(handle, PreloadedFile) else handle, 0, hashes_extents)

    def _is_current(self, stored: StoredIndex, is_registration: bool) -> bool:
        if stored.stamp != self.handle.stamp:
            return False
        if self.handle.stamp_valid_from < math.inf:
            return True
        return not is_registration and stored.fingerprint == compute_fingerprint(self.handle)

    def _identify_file(
        self,
        stored: StoredIndex | None,
        build_index: BuildIndex | None,
        read_boundaries: ReadBoundaries | None,
        needs_hash: bool,
    ) -> StoredIndex:
        """Return `stored` if it is current and sufficient. Otherwise read what is needed, and store the result."""
        is_current = stored is not None and self._is_current(stored, build_index is not None)
        if stored and is_current and (is_content_revision(stored.revision) or not needs_hash):
            has_boundaries = read_boundaries and stored.cluster_boundaries
            if build_index is None or has_boundaries or stored.file_index:
                return stored
        needs_hash |= bool(stored and is_current and is_content_revision(stored.revision))
        identity = self._read_identity(stored, is_current, build_index, read_boundaries, needs_hash)
        self._replace_identity(stored, identity)
        return identity

    def _read_identity(
        self,
        stored: StoredIndex | None,
        is_current: bool,
        build_index: BuildIndex | None,
        read_boundaries: ReadBoundaries | None,
        needs_hash: bool,
    ) -> StoredIndex:
        _wait_until_stamp_is_valid(self.handle)
        size = self.handle.size
        is_downloaded = needs_hash and is_url(self.location) and size <= SMALL_FILE_BYTES
        handle = PreloadedFile(self.handle, [(0, size)] if is_downloaded else list_sampled_ranges(size))

        def read_ranges(ranges: Sequence[ByteRange]) -> list[Buffer]:
            return handle.read_ranges(self._check_ranges(ranges))

        identity = self._revalidate_identity(handle, stored, is_current)
        is_hashed, index = is_content_revision(identity.revision), identity.file_index
        needs_hash |= is_hashed
        if index is None and read_boundaries and not needs_hash and (boundaries := read_boundaries(read_ranges, size)):
            identity = replace(identity, cluster_boundaries=boundaries)
        elif index is None and build_index:
            index, is_hashed = build_index(read_ranges, size, identity.fingerprint), False  # It lacks checksums.
            needs_hash |= bool(index.external_files)  # The stamp does not cover those.
        revision = identity.revision
        if needs_hash and not is_hashed:
            revision, index = self._hash_content(handle, index)
        first_stamp = identity.first_stamp if identity.revision in (revision, b"") else b""
        return replace(identity, revision=revision, index=_encode_index(index), first_stamp=first_stamp)

    def _revalidate_identity(self, handle: FileHandle, stored: StoredIndex | None, is_current: bool) -> StoredIndex:
        """Return the part of `stored` that holds at the stamp of `handle`. A hashed file may only have been touched."""
        identity = StoredIndex(handle.stamp, compute_fingerprint(handle), b"", memoryview(b""))
        if isinstance(self.handle, LocalFile):
            identity = replace(identity, attributes=self.handle.attributes)
        elif handle.change_time:
            identity = replace(identity, attributes=(handle.change_time,))
        if stored is None or stored.fingerprint != identity.fingerprint:
            return identity
        if is_current:
            return stored
        if is_content_revision(stored.revision):
            if (revision := self._create_hasher(handle).finish_revision()) != stored.revision:
                return replace(identity, revision=revision)
        elif not _has_only_new_attributes(self.handle, stored):
            return identity
        first_stamp = stored.first_stamp or stored.stamp
        return replace(stored, stamp=handle.stamp, first_stamp=first_stamp, attributes=identity.attributes)

    def _hash_content(self, handle: FileHandle, index: FileIndex | None) -> tuple[bytes, FileIndex | None]:
        """Return the revision, and `index` with checksums. Every read checks the stamp, so both are of one content."""
        if index is None:
            return self._create_hasher(handle).finish_revision(), None
        hasher = self._create_hasher(
            handle, hashes_extents=True
        )  # An analysis can read any object, as `sum_runs` does.
        self._has_new_checksums = True
        read_blocks = functools.partial(
            read_across_files, self.location, index, lambda ranges: hasher.read_ranges(self._check_ranges(ranges))
        )
        index, revision = index.add_checksums(read_blocks), hasher.finish_revision()
        return revision, replace(index, extent_checksums=memoryview(hasher.extent_checksums))

    def _reopen_file(self) -> None:
        """Replace a stale handle if the content is provably unchanged. `touch` and `chmod` change only the stamp."""
        handle = self._open_location()
        try:
            _wait_until_stamp_is_valid(handle)
            if not is_content_revision(self.identity.revision):
                is_explained = _has_only_new_attributes(handle, self.identity)
                if not is_explained or compute_fingerprint(handle) != self.identity.fingerprint:
                    raise self._build_change_error("its timestamp changed while it was open")
            elif self._create_hasher(handle).finish_revision() != self.identity.revision:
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
            return read_across_files(self.location, self.identity.file_index, self._read_own_ranges, ranges)
        return self._read_own_ranges(ranges)

    def _read_own_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        try:
            return self.handle.read_ranges(self._check_ranges(ranges))
        except StaleHandleError:
            self._reopen_file()
        return self.handle.read_ranges(ranges)

    def read_index(self) -> Buffer | None:
        return self.identity.index if self.identity.file_index else None

    def read_concatenation(self, ranges: Sequence[ByteRange]) -> Buffer:
        if isinstance(self.handle, LocalFile):
            with suppress(ReadError):  # `read_ranges` reopens the file, or names the fault.
                return self.handle.read_concatenation(ranges)
        return b"".join(self.read_ranges(ranges))

    def read_blocks(self, block_ranges: Sequence[BlockRange]) -> list[Buffer]:
        """Return the concatenated blocks of each block range."""
        content = self.read_concatenation(list_byte_ranges(block_ranges))
        return split_content(content, (block_range.byte_count for block_range in block_ranges))

    def write_index(self, index: FileIndex) -> FileIndex:
        """Store and return `index`; with checksums if the file has been hashed."""
        if is_content_revision(self.identity.revision):
            revision, hashed_index = self._hash_content(self.handle, index)
            if revision != self.identity.revision:
                raise self._build_change_error("its content differs")
            index = hashed_index or index
        self.identity = replace(self.identity, index=_encode_index(index))
        if self._expected is not None:
            self._check_identity(self._expected)
        self._store.save(self.identity)
        return index

    def close(self) -> None:
        self.handle.close()


def is_local(source: Source) -> TypeGuard[FileSource]:
    return isinstance(source, FileSource) and isinstance(source.handle, LocalFile)


def open_source(location: str, file: FileRecord, index_directory: str | None, stored_index: Buffer = b"") -> FileSource:
    """Open a path or URL. Raise `ReadError` if it is unreadable or is not the file that `file` describes."""
    return FileSource(location, file.tree, index_directory, expected=file, stored_index=stored_index)
