"""Checksums of fixed-size extents. They cover the reads of uproot and pyarrow, whose ranges are not in the index."""

from collections.abc import Sequence

import xxhash

from livehist.errors import ReadError
from livehist.events.backends.interface import ByteRange, ReadRanges
from livehist.model.codec import Buffer
from livehist.model.files import FileRecord

EXTENT_BYTES = 32 << 10

_CHECKSUM_BYTES = 4


def compute_extent_checksums(content: Buffer) -> bytes:
    """`content` starts at an extent boundary, and ends at one or at the end of its file."""
    view, offsets = memoryview(content), range(0, len(content), EXTENT_BYTES)
    return b"".join(xxhash.xxh3_64_digest(view[offset : offset + EXTENT_BYTES])[:_CHECKSUM_BYTES] for offset in offsets)


def align_range(byte_range: ByteRange, file_size: int) -> ByteRange:
    """Return the smallest range of whole extents that contains `byte_range`."""
    offset, size = byte_range
    start, stop = offset - offset % EXTENT_BYTES, offset + size
    return start, max(stop, min(stop + -stop % EXTENT_BYTES, file_size)) - start


def read_verified_ranges(
    read_ranges: ReadRanges, file: FileRecord, checksums: Buffer, ranges: Sequence[ByteRange]
) -> list[Buffer]:
    """Return the bytes of `ranges`. Raise `ReadError` if an extent differs from `checksums`, which may be empty."""
    if not checksums:
        return read_ranges(ranges)
    aligned_ranges = [align_range(byte_range, file.size) for byte_range in ranges]
    requests = list(dict.fromkeys(aligned_ranges))
    contents = dict(zip(requests, read_ranges(requests), strict=True))
    for (start, size), content in contents.items():
        actual = compute_extent_checksums(content)
        if actual != checksums[start // EXTENT_BYTES * _CHECKSUM_BYTES :][: len(actual)]:
            raise ReadError(
                f"{file.name} is corrupt: {size} bytes at offset {start} differ from their checksums at registration"
            )
    return [
        contents[aligned][offset - aligned[0] : offset - aligned[0] + size]
        for (offset, size), aligned in zip(ranges, aligned_ranges, strict=True)
    ]
