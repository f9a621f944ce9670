"""Which block ranges of a file hold a chunk's columns. Executors, their daemon and the file service all use this."""

import bisect
from collections.abc import Iterable, Iterator

from livehist.events.cache.spans import SharedSpans
from livehist.events.index.block_ranges import MAX_REQUEST_BYTES, BlockRange, is_shared
from livehist.events.index.file_index import EMBEDDED_OFFSET, FileIndex
from livehist.events.index.schema import Branch, Stream
from livehist.model.files import ColumnPrediction

PREFETCH_BYTES_PER_CHUNK = 16 << 20
MAX_PREFETCH_BYTES = MAX_REQUEST_BYTES  # With the bytes of later chunks that share its blocks.


def is_cacheable(block_range: BlockRange) -> bool:
    return block_range.byte_count <= MAX_REQUEST_BYTES and max(block_range.offsets) < EMBEDDED_OFFSET


def find_list_offset(index: FileIndex, offsets: Stream, entry: int) -> int | None:
    """Return the number of RNTuple list elements before `entry`, which the index has only for cluster boundaries."""
    cluster = bisect.bisect_right(index.cluster_boundaries, entry) - 1
    return index.cluster_offsets[offsets.id][cluster] if index.cluster_boundaries[cluster] == entry else None


def plan_block_ranges(
    index: FileIndex, branches: Iterable[Branch], start: int, stop: int, spans: SharedSpans
) -> Iterator[BlockRange]:
    """Yield the block ranges of entries [start, stop) that can be located without decoding, except those in `spans`."""
    schema, planned = index.get_schema(), set[tuple[int, int, int]]()

    def find_new_ranges(stream: Stream | None, first: int | None, end: int | None) -> list[BlockRange]:
        if stream is None or first is None or end is None or (stream.id, first, end) in planned:
            return []
        planned.add((stream.id, first, end))
        return spans.omit_decoded(index.find_block_ranges(stream, first, end))

    for branch in branches:
        if branch.library_streams:
            if not spans.has_span(branch.name, *(span := index.find_cluster_span(start, stop))):
                for stream in branch.library_streams:
                    yield from find_new_ranges(stream, *span)
        elif branch.offsets is not None:
            first, end = (find_list_offset(index, branch.offsets, entry) for entry in (start, stop))
            yield from find_new_ranges(branch.offsets, start - (first is None), stop)
            yield from find_new_ranges(branch.values, first, end)
        else:
            for block_range in find_new_ranges(branch.values, start, stop):
                if branch.counter is not None:
                    yield from find_new_ranges(schema[branch.counter].values, block_range.start, block_range.stop)
                yield block_range


def list_predicted_branches(index: FileIndex, prediction: ColumnPrediction) -> list[Branch]:
    schema = index.get_schema()
    return [schema[name] for name in sorted(prediction.names) if name in schema]


def plan_prediction(index: FileIndex, prediction: ColumnPrediction, spans: SharedSpans) -> list[BlockRange]:
    branches = list_predicted_branches(index, prediction)
    try:
        return list(dict.fromkeys(plan_block_ranges(index, branches, prediction.start, prediction.stop, spans)))
    except ValueError:  # A branch is too short, which matters only if this chunk reads it.
        return []


def limit_ranges(block_ranges: Iterable[BlockRange], max_bytes: int) -> Iterator[BlockRange]:
    for block_range in block_ranges:
        if (byte_count := block_range.byte_count) <= max_bytes:
            max_bytes -= byte_count
            yield block_range


def batch_cacheable_ranges(block_ranges: Iterable[BlockRange]) -> Iterator[list[BlockRange]]:
    """Yield the cacheable ones of `block_ranges` in groups that fit into one request."""
    remaining = dict.fromkeys(filter(is_cacheable, block_ranges))
    while batch := list(limit_ranges(remaining, MAX_REQUEST_BYTES)):
        yield batch
        for block_range in batch:
            del remaining[block_range]


def plan_prefetch(index: FileIndex | None, prediction: ColumnPrediction) -> list[BlockRange]:
    """Return the block ranges that a daemon fetches ahead of a chunk. A shared one is fetched for its first chunk."""
    if index is None:
        return []
    start, stop = prediction.start, prediction.stop
    block_ranges = [
        block_range
        for block_range in plan_prediction(index, prediction, SharedSpans())
        if block_range.stream.is_paged or not is_shared(block_range.start, start, start, stop)
    ]
    later_bytes = sum(
        block_range.byte_count * (block_range.stop - stop) // (block_range.stop - block_range.start)
        for block_range in block_ranges
        if block_range.start < stop < block_range.stop and not block_range.stream.is_paged
    )
    max_bytes = min(PREFETCH_BYTES_PER_CHUNK + later_bytes, MAX_PREFETCH_BYTES)
    return list(limit_ranges(filter(is_cacheable, index.find_metadata_ranges() + block_ranges), max_bytes))
