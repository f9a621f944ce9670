"""Sends a watcher only the pieces of an encoded view that its previous view lacks. See journal/view-differences.md.

A piece is a segment, a short array, or one chunk's part of a list or column. Equal contents give equal bytes.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np
import xxhash
from numpy.typing import NDArray

from livehist.model.client_messages import ContentCopy
from livehist.model.codec import Buffer

MIN_PIECE_BYTES = 256  # A smaller one is always sent.
_ALIGNMENT = 8  # A buffer below this size is the padding of its predecessor.


@dataclass(frozen=True, eq=False)
class PieceIndex:
    """The pieces of a content of `size` bytes, in order. `content_id` identifies the whole content."""

    content_id: str
    size: int
    digests: NDArray[np.uint64]
    offsets: NDArray[np.int64]
    sizes: NDArray[np.int64]

    @classmethod
    def from_buffers(cls, buffers: Sequence[Buffer]) -> Self:
        """Each of `buffers` is a piece, or padding."""
        sizes = np.array([len(buffer) for buffer in buffers], np.int64)
        digests = np.array([xxhash.xxh3_64_intdigest(buffer) for buffer in buffers], np.uint64)
        content_id, offsets = xxhash.xxh3_128_hexdigest(digests.tobytes()), np.cumsum(sizes) - sizes
        size, is_piece = int(sizes.sum()), sizes >= MIN_PIECE_BYTES
        following_sizes = np.append(sizes[1:], 0)
        sizes += np.where(following_sizes == -sizes % _ALIGNMENT, following_sizes, 0)
        return cls(content_id, size, digests[is_piece], offsets[is_piece], sizes[is_piece])

    @classmethod
    def concatenate_parts(cls, parts: Sequence[Self]) -> Self:
        starts = np.cumsum([0, *(part.size for part in parts)])
        return cls(
            xxhash.xxh3_128_hexdigest("".join(part.content_id for part in parts).encode()),
            int(starts[-1]),
            np.concatenate([part.digests for part in parts]),
            np.concatenate([part.offsets + start for part, start in zip(parts, starts[:-1], strict=True)]),
            np.concatenate([part.sizes for part in parts]),
        )

    @property
    def byte_count(self) -> int:
        return self.digests.nbytes + self.offsets.nbytes + self.sizes.nbytes

    def list_copies(self, base: "PieceIndex") -> list[ContentCopy]:
        """Return the ranges of this content that the content of `base` has too. Adjacent ones are joined."""
        if not len(base.digests):
            return []
        order = np.argsort(base.digests)
        matches = order[np.searchsorted(base.digests, self.digests, sorter=order).clip(max=len(order) - 1)]
        is_shared = (base.digests[matches] == self.digests) & (base.sizes[matches] == self.sizes)
        offsets, sources, sizes = self.offsets[is_shared], base.offsets[matches[is_shared]], self.sizes[is_shared]
        if not len(sizes):
            return []
        is_continued = (np.diff(offsets) == sizes[:-1]) & (np.diff(sources) == sizes[:-1])
        starts = np.flatnonzero(np.append(True, ~is_continued))
        columns = offsets[starts], sources[starts], np.add.reduceat(sizes, starts)
        return list(map(ContentCopy, *(column.tolist() for column in columns)))


def list_other_ranges(content: memoryview, copies: Sequence[ContentCopy]) -> list[Buffer]:
    """Return the slices of `content` around `copies`."""
    starts = [0, *(copy.offset + copy.size for copy in copies)]
    stops = [*(copy.offset for copy in copies), len(content)]
    return [content[start:stop] for start, stop in zip(starts, stops, strict=True) if start < stop]
