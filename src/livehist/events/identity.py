"""The hashes that identify a file.

A fingerprint hashes the size, both ends (where ROOT and Parquet keep their metadata) and samples of the baskets.
It is equal for all copies, whatever the protocol, and computing it does not download the file.

A revision changes with every modification. It is a scope followed by a digest. All local files share one scope, and
the digest is of the whole content. Each URL is its own scope, and the digest is of the server's stamp.
"""

from collections.abc import Iterable, Sequence

import xxhash

from livehist.events.backends.interface import ByteRange, FileHandle
from livehist.model.codec import Buffer
from livehist.model.files import is_url

END_BYTES = 512 << 10
SAMPLE_COUNT = 32
SAMPLE_BYTES = 8 << 10

_HASH_BLOCK_BYTES = 1 << 20
_SCOPE_BYTES = 8


def _list_sampled_ranges(size: int) -> list[ByteRange]:
    stride = (size - 2 * END_BYTES) // SAMPLE_COUNT
    if stride <= SAMPLE_BYTES:
        return [(0, size)]
    samples = [(END_BYTES + index * stride, SAMPLE_BYTES) for index in range(SAMPLE_COUNT)]
    return [(0, END_BYTES), *samples, (size - END_BYTES, END_BYTES)]


def compute_fingerprint(handle: FileHandle) -> bytes:
    return xxhash.xxh3_128_digest(b"".join(handle.read_ranges(_list_sampled_ranges(handle.size))), seed=handle.size)


class ContentHasher:
    """Computes the revision of a local file from the bytes that are read through it, and those in between."""

    def __init__(self, handle: FileHandle) -> None:
        self._handle = handle
        self._digest = xxhash.xxh3_128()
        self._hashed_size = 0

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        """Read the span of `ranges`. If the spans of successive calls ascend, no byte is read twice."""
        start = min((offset for offset, _ in ranges), default=0)
        stop = max((offset + size for offset, size in ranges), default=0)
        self._hash_until(start)
        content = memoryview(self._handle.read_ranges([(start, stop - start)])[0])
        self._add_content(content[self._hashed_size - start :])
        return [content[offset - start : offset - start + size] for offset, size in ranges]

    def finish_revision(self) -> bytes:
        self._hash_until(self._handle.size)
        return bytes(_SCOPE_BYTES) + self._digest.digest()

    def _hash_until(self, stop: int) -> None:
        for offset in range(self._hashed_size, stop, _HASH_BLOCK_BYTES):
            self._add_content(self._handle.read_ranges([(offset, min(_HASH_BLOCK_BYTES, stop - offset))])[0])

    def _add_content(self, content: Buffer) -> None:
        self._digest.update(content)
        self._hashed_size += len(content)


def compute_revision(location: str, handle: FileHandle) -> bytes:
    if is_url(location):
        return xxhash.xxh3_64_digest(location.encode()) + xxhash.xxh3_128_digest(handle.stamp)
    return ContentHasher(handle).finish_revision()


def have_conflict(revisions: Iterable[bytes], other_revisions: Sequence[bytes]) -> bool:
    """Return whether the two sides have different revisions in one scope."""
    return any(
        revision != other and revision[:_SCOPE_BYTES] == other[:_SCOPE_BYTES]
        for revision in revisions
        for other in other_revisions
    )
