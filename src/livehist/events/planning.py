"""Which bytes of a file hold a chunk's columns. Executors and the file service both use this."""

import itertools
from collections.abc import Iterable

from livehist.events.backends.interface import ByteRange
from livehist.events.index import EMBEDDED_OFFSET, Blocks, FileIndex
from livehist.events.schema import Branch, Stream
from livehist.model.files import ColumnPrediction

StreamRange = tuple[int, int, int]  # (stream ID, start, stop)


def plan_ranges(
    index: FileIndex, branches: Iterable[Branch], start: int, stop: int, planned: set[StreamRange]
) -> list[ByteRange]:
    """Return the file's blocks of entries [start, stop) that can be located without decoding, in decoding order.

    Stream ranges in `planned` are omitted, and the others are added to it.
    """
    schema = index.get_schema()
    ranges: list[ByteRange] = []

    def find_new_blocks(stream: Stream | None, first: int, end: int) -> Blocks | None:
        if stream is None or (stream.id, first, end) in planned:
            return None
        planned.add((stream.id, first, end))
        return index.find_blocks(stream.id, first, end)

    def add_blocks(stream: Stream | None, first: int, end: int) -> None:
        if blocks := find_new_blocks(stream, first, end):
            ranges.extend(blocks.ranges)

    for branch in branches:
        if branch.offsets is None:
            if blocks := find_new_blocks(branch.values, start, stop):
                if branch.counter is not None:
                    add_blocks(schema[branch.counter].values, blocks.boundaries[0], blocks.boundaries[-1])
                ranges.extend(blocks.ranges)
            continue
        add_blocks(branch.offsets, max(start - 1, 0), stop)
        boundaries = zip(index.cluster_boundaries, index.cluster_offsets[branch.offsets.id], strict=True)
        if elements := [element for entry, element in boundaries if start <= entry <= stop]:
            add_blocks(branch.values, elements[0], elements[-1])  # Only whole clusters have known element ranges.
    return [byte_range for byte_range in ranges if byte_range[0] < EMBEDDED_OFFSET]


def plan_prefetch(
    index: FileIndex | None, prediction: ColumnPrediction, max_bytes: int, planned: set[StreamRange]
) -> list[ByteRange]:
    """Return the first `max_bytes` of the distinct ranges of `prediction`, in file order."""
    if index is None:
        return []
    schema = index.get_schema()
    branches = (schema[name] for name in prediction.names if name in schema)
    try:
        ranges = sorted(set(plan_ranges(index, branches, prediction.start, prediction.stop, planned)))
    except ValueError:  # A branch is too short, which matters only if this chunk reads it.
        return []
    totals = itertools.accumulate(size for _, size in ranges)
    return [byte_range for byte_range, total in zip(ranges, totals, strict=True) if total <= max_bytes]
