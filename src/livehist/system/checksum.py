"""The checksum of stored and transmitted buffers."""

from collections.abc import Iterable

import xxhash

from livehist.model.codec import Buffer
from livehist.system.spool import iter_slices


def compute_checksum(content: Iterable[Buffer], seed: int = 0) -> int:
    """Return the XXH3-64 hash of the concatenation of `content`. Releases the GIL."""
    hasher = xxhash.xxh3_64(seed=seed)
    for buffer in iter_slices(content):
        hasher.update(buffer)
    return hasher.intdigest()
