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

import itertools
import os
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import xxhash
from msgspec.structs import replace

from livehist.events.backends.byte_ranges import Part, extract_ranges
from livehist.events.backends.interface import ByteRange, FileHandle
from livehist.events.backends.local import MAX_NEWLY_CACHED_BYTES, LocalFile
from livehist.events.index.extents import compute_extent_checksums
from livehist.events.index.file_index import CHECKSUM_BATCH_BYTES
from livehist.model.codec import Buffer
from livehist.model.files import FileRecord

END_BYTES = 512 << 10
SAMPLE_COUNT = 32
SAMPLE_BYTES = 8 << 10

_REQUEST_BYTES = 4 << 20
_DIRECT_READAHEAD_COUNT = 3
_CACHE_PROBE_COUNT = 8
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


def _is_cached(handle: LocalFile) -> bool:
    """Reading a file of which only a part is cached would evict the cached parts of the next ones."""
    part_size = handle.size // _CACHE_PROBE_COUNT
    return all(handle.is_cached(index * part_size, part_size or 1) for index in range(_CACHE_PROBE_COUNT))


def _iter_blocks(handle: FileHandle, readahead_count: int) -> Iterator[Buffer]:
    """A small or cached path has the kernel's readahead, and blocks that fit in the CPU's cache."""
    size, read_ranges = handle.size, handle.read_ranges
    if isinstance(handle, LocalFile) and size > MAX_NEWLY_CACHED_BYTES and not _is_cached(handle):
        read_ranges, readahead_count = handle.read_directly, _DIRECT_READAHEAD_COUNT
    block_size = _REQUEST_BYTES if readahead_count else CHECKSUM_BATCH_BYTES
    requests = ([(offset, min(block_size, size - offset))] for offset in range(0, size, block_size))
    if not readahead_count or size <= block_size:
        yield from itertools.chain.from_iterable(map(read_ranges, requests))
        return
    threads = ThreadPoolExecutor(readahead_count)  # New ones, which inherit the priority of a background scan.
    try:
        futures = deque(threads.submit(read_ranges, item) for item in itertools.islice(requests, readahead_count))
        while futures:
            blocks = futures.popleft().result()
            futures.extend(threads.submit(read_ranges, item) for item in itertools.islice(requests, 1))
            yield from blocks
    finally:
        threads.shutdown(wait=False, cancel_futures=True)


class ContentHasher:
    """Computes the content revision from the bytes that are read through it, and those in between.

    With `readahead_count`, that many blocks are read at once, while earlier ones are hashed.
    """

    def __init__(self, handle: FileHandle, readahead_count: int = 0, hashes_extents: bool = False) -> None:
        self.extent_checksums = bytearray()
        self._hashes_extents = hashes_extents
        self._handle = handle
        self._blocks = _iter_blocks(handle, readahead_count)
        self._digest = xxhash.xxh3_128()
        self._hashed_size = 0
        self._window: list[Part] = []  # The blocks that end at `_hashed_size`.

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        """Read the span of `ranges`. The spans of successive calls should ascend."""
        if ranges:
            self._hash_until(max([offset + size for offset, size in ranges]), min(ranges)[0])
        return extract_ranges(self._window, ranges) or self._handle.read_ranges(ranges)

    def finish_revision(self) -> bytes:
        self._hash_until(self._handle.size, self._handle.size)
        return _CONTENT_SCOPE + self._digest.digest()

    def _hash_until(self, stop: int, window_start: int) -> None:
        while self._hashed_size < stop:
            self._window = [part for part in self._window if part[0] + len(part[1]) > window_start]
            self._window.append((self._hashed_size, block := next(self._blocks)))
            self._digest.update(block)
            if self._hashes_extents:
                self.extent_checksums += compute_extent_checksums(block)
            self._hashed_size += len(block)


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
