"""Checksums of fixed-size segments. They cover the reads of uproot and pyarrow, whose ranges are not in the index."""

from collections.abc import Callable, Sequence

import xxhash

from livehist.errors import ReadError
from livehist.events.backends.interface import ByteRange
from livehist.model.codec import Buffer
from livehist.model.files import FileRecord

SEGMENT_BYTES = 32 << 10

_CHECKSUM_BYTES = 4


def compute_segment_checksums(content: Buffer) -> bytes:
    """`content` starts at a segment boundary, and ends at one or at the end of its file."""
    view, offsets = memoryview(content), range(0, len(content), SEGMENT_BYTES)
    return b"".join(
        xxhash.xxh3_64_digest(view[offset : offset + SEGMENT_BYTES])[:_CHECKSUM_BYTES] for offset in offsets
    )


def align_range(byte_range: ByteRange, file_size: int) -> ByteRange:
    """Return the smallest run of whole segments that contains `byte_range`."""
    offset, size = byte_range
    start, stop = offset - offset % SEGMENT_BYTES, offset + size
    return start, max(stop, min(stop + -stop % SEGMENT_BYTES, file_size)) - start


def read_verified_ranges(
    read_ranges: Callable[[Sequence[ByteRange]], list[Buffer]],
    file: FileRecord,
    checksums: Buffer,
    ranges: Sequence[ByteRange],
) -> list[Buffer]:
    """Return the bytes of `ranges`. Raise `ReadError` if a segment differs from `checksums`, which may be empty."""
    if not checksums:
        return read_ranges(ranges)
    aligned_ranges = [align_range(byte_range, file.size) for byte_range in ranges]
    requests = list(dict.fromkeys(aligned_ranges))
    contents = dict(zip(requests, read_ranges(requests), strict=True))
    for (start, size), content in contents.items():
        actual = compute_segment_checksums(content)
        if actual != checksums[start // SEGMENT_BYTES * _CHECKSUM_BYTES :][: len(actual)]:
            raise ReadError(
                f"{file.name} is corrupt: {size} bytes at offset {start} differ from their checksums at registration"
            )
    return [
        contents[aligned][offset - aligned[0] : offset - aligned[0] + size]
        for (offset, size), aligned in zip(ranges, aligned_ranges, strict=True)
    ]
