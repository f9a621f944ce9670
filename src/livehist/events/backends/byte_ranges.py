"""Turns a caller's byte ranges into those of requests, and the responses back."""

import bisect
from collections.abc import Iterable, Sequence

from livehist.events.backends.interface import ByteRange
from livehist.model.codec import Buffer

Part = tuple[int, Buffer]  # (offset, content)


def coalesce_ranges(ranges: Iterable[ByteRange], max_gap: int, max_size: int) -> list[ByteRange]:
    """Return disjoint ascending ranges of at most `max_size` that cover `ranges`, and their gaps of up to `max_gap`."""
    coalesced: list[ByteRange] = []
    start = stop = 0
    for offset, size in sorted(ranges):
        if size and (end := offset + size) > stop:
            if start == stop or offset > stop + max_gap or (offset >= stop and end - start > max_size):
                if start < stop:
                    coalesced.append((start, stop - start))
                start = offset
            while end - start > max_size:
                coalesced.append((start, max_size))
                start += max_size
            stop = end
    return [*coalesced, (start, stop - start)] if start < stop else coalesced


def extract_ranges(parts: Sequence[Part], ranges: Iterable[ByteRange]) -> list[Buffer] | None:
    """Return the content of each range, or None unless the ascending `parts` have all of it."""
    offsets, buffers = [offset for offset, _ in parts], list[Buffer]()
    for offset, size in ranges:
        index, pieces = bisect.bisect_right(offsets, offset) - 1, list[Buffer]()
        while size:
            if not (0 <= index < len(parts) and 0 <= (start := offset - offsets[index]) < len(parts[index][1])):
                return None
            pieces.append(piece := memoryview(parts[index][1])[start : start + size])
            offset, size, index = offset + len(piece), size - len(piece), index + 1
        buffers.append(pieces[0] if len(pieces) == 1 else b"".join(pieces))
    return buffers


def assemble_ranges(requests: list[ByteRange], parts: list[Part], ranges: Sequence[ByteRange]) -> list[Buffer]:
    """Return the content of `ranges` from the `parts` that have answered `requests`, which cover them."""
    if (
        len(parts) == len(ranges)
        and requests == ranges
        and [len(part[1]) for part in parts] == [item[1] for item in ranges]
    ):
        return [content for _, content in parts]
    buffers = extract_ranges(parts, ranges)
    assert buffers is not None
    return buffers


def batch_ranges(ranges: Iterable[ByteRange], max_count: int, max_bytes: int) -> list[list[ByteRange]]:
    batches: list[list[ByteRange]] = []
    batch: list[ByteRange] = []
    free_bytes = 0
    for byte_range in ranges:
        if byte_range[1] > free_bytes or len(batch) == max_count:
            batches.append(batch := [])
            free_bytes = max_bytes
        batch.append(byte_range)
        free_bytes -= byte_range[1]
    return batches
