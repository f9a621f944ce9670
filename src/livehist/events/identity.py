"""The hashes that identify a file.

A fingerprint hashes the size, both ends (where ROOT and Parquet keep their metadata) and samples of the baskets.
It is equal for all copies, whatever the protocol, and computing it does not download the file.

A revision changes with every modification. It is a scope followed by a digest. All local files share one scope, and
the digest is of the whole content. Each URL is its own scope, and the digest is of the server's stamp.
"""

from collections.abc import Iterable, Sequence

import xxhash

from livehist.events.backends.interface import ByteRange, FileHandle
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


def _compute_scope(location: str) -> bytes:
    return xxhash.xxh3_64_digest(location.encode()) if is_url(location) else bytes(_SCOPE_BYTES)


def compute_revision(location: str, handle: FileHandle) -> bytes:
    digest = xxhash.xxh3_128()
    if is_url(location):
        digest.update(handle.stamp)
    else:
        for offset in range(0, handle.size, _HASH_BLOCK_BYTES):
            digest.update(handle.read_ranges([(offset, min(_HASH_BLOCK_BYTES, handle.size - offset))])[0])
    return _compute_scope(location) + digest.digest()


def have_conflict(revisions: Iterable[bytes], other_revisions: Sequence[bytes]) -> bool:
    """Return whether the two sides have different revisions in one scope."""
    return any(
        revision != other and revision[:_SCOPE_BYTES] == other[:_SCOPE_BYTES]
        for revision in revisions
        for other in other_revisions
    )
