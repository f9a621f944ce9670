"""The hashes that identify a file.

A fingerprint hashes the size, both ends (where ROOT and Parquet keep their metadata) and samples of the baskets.
It is equal for all copies, whatever the protocol, and computing it does not download the file.

A revision changes with every modification. It is a scope followed by a digest, and is comparable only within its scope.

| Revision | Digest of                     | Recorded for                                                  |
| content  | every byte                    | every file, once it has been hashed                           |
| baskets  | that, and the block checksums | a tree with baskets in other files, after its content revision |
| stamp    | the stamp of a replica        | each replica of a large file, which may have been unhashed    |
| checksum | the storage's own checksum    | a file under a root with `verifies_checksums`, first          |
| URL      | the server's full stamp       | each URL in the oldest manifests, with that URL as scope      |
"""

import os
from collections.abc import Iterable, Sequence

import xxhash
from msgspec.structs import replace

from livehist.events.backends.interface import ByteRange, FileHandle
from livehist.events.index.extents import align_range, compute_extent_checksums
from livehist.model.codec import Buffer
from livehist.model.files import FileRecord

END_BYTES = 512 << 10
SAMPLE_COUNT = 32
SAMPLE_BYTES = 8 << 10

_HASH_BLOCK_BYTES = 1 << 20
_READ_BLOCK_BYTES = 8 << 20
_SCOPE_BYTES = 8
_CONTENT_SCOPE = bytes(_SCOPE_BYTES)
_BASKETS_SCOPE = b"baskets".ljust(_SCOPE_BYTES)
_STAMP_SCOPE = b"stamp".ljust(_SCOPE_BYTES)
_CHECKSUM_PREFIX = b"sum:"  # A hash of the algorithm completes the scope.


def list_sampled_ranges(size: int) -> list[ByteRange]:
    stride = (size - 2 * END_BYTES) // SAMPLE_COUNT
    if stride <= SAMPLE_BYTES:
        return [(0, size)]
    samples = [(END_BYTES + index * stride, SAMPLE_BYTES) for index in range(SAMPLE_COUNT)]
    return [(0, END_BYTES), *samples, (size - END_BYTES, END_BYTES)]


def compute_fingerprint(handle: FileHandle) -> bytes:
    return xxhash.xxh3_128_digest(b"".join(handle.read_ranges(list_sampled_ranges(handle.size))), seed=handle.size)


class ContentHasher:
    """Computes the content revision from the bytes that are read through it, and those in between.

    Each read of `handle` has at least `readahead_bytes`, in blocks that a backend can request in parallel.
    """

    def __init__(self, handle: FileHandle, readahead_bytes: int = 0, hashes_extents: bool = False) -> None:
        self.extent_checksums = bytearray()
        self._hashes_extents = hashes_extents
        self._handle = handle
        self._readahead_bytes = readahead_bytes
        self._digest = xxhash.xxh3_128()
        self._hashed_size = 0
        self._window = memoryview(b"")  # The bytes that end at `_hashed_size`.

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        """Read the span of `ranges`. The spans of successive calls should ascend."""
        start = min((offset for offset, _ in ranges), default=0)
        stop = max((offset + size for offset, size in ranges), default=0)
        self._hash_until(start)
        if stop > self._hashed_size:
            self._advance_window(start, stop)
        if start < (window_start := self._hashed_size - len(self._window)):
            return self._handle.read_ranges(ranges)
        return [self._window[offset - window_start :][:size] for offset, size in ranges]

    def finish_revision(self) -> bytes:
        self._hash_until(self._handle.size)
        return _CONTENT_SCOPE + self._digest.digest()

    def _hash_until(self, stop: int) -> None:
        while self._hashed_size < stop:
            self._advance_window(self._hashed_size, min(stop, self._hashed_size + _HASH_BLOCK_BYTES))

    def _advance_window(self, start: int, stop: int) -> None:
        stop = min(max(stop, start + self._readahead_bytes), self._handle.size)
        if self._hashes_extents:
            stop = sum(align_range((0, stop), self._handle.size))
        offsets = range(start, stop, _READ_BLOCK_BYTES)
        blocks = self._handle.read_ranges([(offset, min(_READ_BLOCK_BYTES, stop - offset)) for offset in offsets])
        self._window = memoryview(blocks[0] if len(blocks) == 1 else b"".join(blocks))
        new_content = self._window[self._hashed_size - start :]
        self._digest.update(new_content)
        if self._hashes_extents:
            self.extent_checksums += compute_extent_checksums(new_content)
        self._hashed_size = stop


def is_content_revision(revision: bytes) -> bool:
    return revision.startswith(_CONTENT_SCOPE)


def has_content_revision(revisions: Iterable[bytes]) -> bool:
    return any(map(is_content_revision, revisions))


def awaits_hashing(revisions: Sequence[bytes]) -> bool:
    """Return whether only a stamp revision identifies the file."""
    return len(revisions) == 1 and revisions[0].startswith(_STAMP_SCOPE)


def is_hash_revision(revision: bytes) -> bool:
    return revision.startswith((_CONTENT_SCOPE, _BASKETS_SCOPE))


def compute_baskets_revision(content_revision: bytes, block_checksums: Buffer) -> bytes:
    return _BASKETS_SCOPE + xxhash.xxh3_128_digest(content_revision + bytes(block_checksums))


def compute_stamp_revision(stamp: bytes) -> bytes:
    return _STAMP_SCOPE + xxhash.xxh3_128_digest(stamp)


def compute_checksum_revision(algorithm: str, value: str) -> bytes:
    return _CHECKSUM_PREFIX + xxhash.xxh32_digest(algorithm.encode()) + xxhash.xxh3_128_digest(value.encode())


def get_checksum_scope(revisions: Sequence[bytes]) -> bytes:
    """Return the scope of the storage's checksum if only that identifies the file, and otherwise no bytes."""
    return revisions[0][:_SCOPE_BYTES] if len(revisions) == 1 and revisions[0].startswith(_CHECKSUM_PREFIX) else b""


def drop_stamp_revision(file: FileRecord) -> FileRecord:
    assert has_content_revision(file.revisions)
    return replace(file, revisions=tuple(filter(is_hash_revision, file.revisions)))


def compute_url_revision(url: str, handle: FileHandle) -> bytes:
    return xxhash.xxh3_64_digest(os.fsencode(url)) + xxhash.xxh3_128_digest(handle.full_stamp)


def have_conflict(revisions: Sequence[bytes], other_revisions: Sequence[bytes]) -> bool:
    """Return whether the hashes of the content differ or, if a side has none, the revisions of another scope."""
    if has_content_revision(revisions) and has_content_revision(other_revisions):
        revisions = list(filter(is_hash_revision, revisions))
    return any(
        revision != other and revision[:_SCOPE_BYTES] == other[:_SCOPE_BYTES]
        for revision in revisions
        for other in other_revisions
    )
