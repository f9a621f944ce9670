"""Block ranges: the unit in which columns are requested, cached and decoded."""

import itertools
import struct
from collections.abc import Iterable, Iterator, Sequence
from typing import TYPE_CHECKING

import msgspec
import xxhash

from livehist.errors import InvalidRequestError, ReadError
from livehist.events.backends.interface import ByteRange
from livehist.events.index.schema import Stream
from livehist.model.codec import Buffer

# The limits of one request to a daemon or a file service.
MAX_REQUEST_BYTES = 32 << 20
MAX_RANGE_COUNT = 1 << 20

RangeKey = tuple[int, int, int]  # (stream ID, start, block count). It identifies a block range within its file.

_ROW_SIZE = 24
_MIN_SHARED_FRACTION = 1 / 8


class BlockRange(msgspec.Struct, frozen=True, array_like=True, cache_hash=True, dict=True):
    """Consecutive baskets, pages or Parquet column chunks of `stream`, from the entry or page element `start` on.

    `rows` and `checksums` are slices of the `FileIndex` tables, so a range can be read and verified without the index.
    """

    stream: Stream
    start: int
    rows: bytes
    checksums: bytes

    def __post_init__(self) -> None:
        if not self.rows or len(self.rows) % _ROW_SIZE or len(self.checksums) not in (0, len(self.rows) // 3):
            raise ValueError(
                f"a block range has {len(self.rows)} bytes of rows and {len(self.checksums)} bytes of checksums"
            )
        vars(self)["byte_count"] = sum(memoryview(self.rows).cast("q")[1::3])

    if TYPE_CHECKING:

        @property
        def byte_count(self) -> int: ...

    @property
    def stop(self) -> int:
        return memoryview(self.rows).cast("q")[-1]

    @property
    def boundaries(self) -> list[int]:
        """Block i holds the entries, or page elements, [boundaries[i], boundaries[i + 1])."""
        return [self.start, *self._list_column(2)]

    @property
    def offsets(self) -> list[int]:
        return self._list_column(0)

    @property
    def sizes(self) -> list[int]:
        return self._list_column(1)

    @property
    def ranges(self) -> list[ByteRange]:
        return list(struct.iter_unpack("qq8x", self.rows))

    @property
    def block_count(self) -> int:
        return len(self.rows) // _ROW_SIZE

    @property
    def key(self) -> RangeKey:
        return self.stream.id, self.start, len(self.rows) // _ROW_SIZE

    def _list_column(self, index: int) -> list[int]:
        return memoryview(self.rows).cast("q")[index::3].tolist()

    def add_checksums(self, stored: Buffer) -> "BlockRange":
        """Return this block range with checksums: its own, or else those of the concatenated blocks `stored`."""
        if self.checksums:
            return self
        checksums = map(xxhash.xxh3_64_intdigest, split_content(stored, self.sizes))
        return msgspec.structs.replace(self, checksums=struct.pack(f"<{len(self.sizes)}Q", *checksums))

    def verify_blocks(self, blocks: Sequence[Buffer]) -> None:
        self.verify_checksums(map(xxhash.xxh3_64_intdigest, blocks))

    def verify_checksums(self, checksums: Iterable[int]) -> None:
        for index, (expected, actual) in enumerate(zip(memoryview(self.checksums).cast("Q"), checksums, strict=False)):
            if expected and actual != expected:
                raise ValueError(f"the block at offset {self.offsets[index]} differs from its checksum at registration")


class BlockRequest(msgspec.Struct, frozen=True, array_like=True):
    """An executor's request to the column cache. `predicted_names` has the branches that its next chunks may read.

    The entry of an uncached block range is empty, and the executor reads it directly, if the daemon would not cache it
    or with `omits_misses`.
    """

    block_ranges: list[BlockRange]
    is_lzma: bool
    predicted_names: frozenset[str]
    omits_misses: bool = False


def is_shared(span_start: int, span_stop: int, start: int, stop: int) -> bool:
    """Return whether so much of a span lies outside the range [start, stop) that it is worth keeping for others."""
    return max(start - span_start, 0) + max(span_stop - stop, 0) > _MIN_SHARED_FRACTION * (stop - start)


def list_byte_ranges(block_ranges: Iterable[BlockRange]) -> list[ByteRange]:
    return list(itertools.chain.from_iterable(block_range.ranges for block_range in block_ranges))


def check_request_size(ranges: Sequence[ByteRange]) -> int:
    """Return the total size of `ranges`, unless they exceed the limits of one request."""
    byte_count = sum(abs(size) for _, size in ranges)
    if len(ranges) > MAX_RANGE_COUNT or byte_count > MAX_REQUEST_BYTES:
        raise InvalidRequestError(f"one read is limited to {MAX_RANGE_COUNT} ranges and {MAX_REQUEST_BYTES} bytes")
    return byte_count


def split_ranges(ranges: Sequence[ByteRange], max_bytes: int = 0) -> Iterator[list[ByteRange]]:
    """Yield groups within the limits of one request that hold the bytes of `ranges` in order.

    With `max_bytes`, each group but the last has that size instead.
    """
    group: list[ByteRange] = []
    free_bytes = max_bytes = max_bytes or MAX_REQUEST_BYTES
    for offset, size in ranges:
        while size > 0:
            if free_bytes == 0 or len(group) == MAX_RANGE_COUNT:
                yield group
                group, free_bytes = [], max_bytes
            part_size = min(size, free_bytes)
            group.append((int(offset), int(part_size)))
            offset, size, free_bytes = offset + part_size, size - part_size, free_bytes - part_size
    yield group


def unpack_ranges(extents: bytes) -> list[ByteRange]:
    """Return the (offset, size) that `extents` has as 64-bit integers."""
    return list(struct.iter_unpack("qq", extents))


def count_extent_bytes(extents: Buffer) -> int:
    """Return the total size of the ranges of `unpack_ranges`."""
    if len(extents) % 16 or min(values := memoryview(extents).cast("q"), default=0) < 0:
        raise InvalidRequestError(f"{len(extents)} bytes of extents are not pairs of an offset and a size")
    return sum(values[1::2])


def split_content(content: Buffer, sizes: Iterable[int]) -> list[Buffer]:
    """Return the buffers whose concatenation is `content`, without copying."""
    view, boundaries = memoryview(content), list(itertools.accumulate(sizes, initial=0))
    if len(view) != boundaries[-1]:
        raise ReadError(f"a read returned {len(view)} bytes, expected {boundaries[-1]}")
    return [view[start:stop] for start, stop in itertools.pairwise(boundaries)]


def pack_buffers(buffers: Sequence[Buffer]) -> list[Buffer]:
    """Return the parts of a payload from which `unpack_buffers` recovers `buffers`."""
    return [struct.pack(f"<{len(buffers) + 1}Q", len(buffers), *map(len, buffers)), *buffers]


def unpack_buffers(payload: Buffer) -> list[Buffer]:
    (count,) = struct.unpack_from("<Q", payload)
    return split_content(memoryview(payload)[8 * (count + 1) :], struct.unpack_from(f"<{count}Q", payload, 8))
