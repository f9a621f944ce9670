"""Plans the streams whose blocks start and end with a chunk, in one compiled pass and without an object per stream.

That is all streams of most files, since chunks end at cluster boundaries. `planning` handles the others.
"""

import bisect
import functools
from collections import defaultdict
from typing import Any, NamedTuple

import numba
import numpy as np
from numba.core.types import Array, int64
from numpy.typing import NDArray

from livehist.events.decoding.kernels import can_cache_kernels
from livehist.events.index.file_index import FileIndex
from livehist.events.index.schema import MAX_SCHEMA_COUNT, Schema
from livehist.model.files import ColumnPrediction

# The rows of a stream table, which has one column per stream. `START` and `STOP` count entries or page elements.
STREAM_ID, START, BLOCK_COUNT, FIRST_ROW, BYTE_COUNT, STOP = range(6)

_INTEGERS = Array(int64, 1, "C", readonly=True)


class _Selection(NamedTuple):
    """The streams of a set of branches, by ascending ID. A stream of list elements has the ID of their offsets."""

    stream_ids: list[int]
    offsets_ids: list[int | None]
    names_by_stream_id: dict[int, list[str]]
    library_names: frozenset[str]


class AlignedStreams(NamedTuple):
    """`ranges` has the (offset, size) of the blocks of `table`, in order. Branches of `other_names` need more."""

    table: NDArray[np.int64]
    ranges: NDArray[np.int64]
    other_names: frozenset[str]


@functools.lru_cache(MAX_SCHEMA_COUNT)
def _select_streams(schema: Schema, names: frozenset[str]) -> _Selection:
    names_by_stream_id, offsets_ids, library_names = defaultdict[int, list[str]](list), {}, set()
    for name in filter(schema.__contains__, names):
        if (branch := schema[name]).library_streams:
            library_names.add(name)
            continue
        counter = schema[branch.counter].values if branch.counter is not None and branch.values else None
        for stream in filter(None, (branch.values, branch.offsets, counter)):
            names_by_stream_id[stream.id].append(name)
        if branch.values and branch.offsets:
            offsets_ids[branch.values.id] = branch.offsets.id
    stream_ids = sorted(names_by_stream_id)
    return _Selection(stream_ids, list(map(offsets_ids.get, stream_ids)), names_by_stream_id, frozenset(library_names))


@numba.njit(int64[:, ::1](_INTEGERS, _INTEGERS, int64, int64[:, ::1]), cache=can_cache_kernels())
def _find_blocks(rows: Any, first_rows: Any, file_size: int, table: Any) -> Any:
    """Complete `table`, and return the ranges. A stream that is unaligned or outside the file gets no blocks."""
    for index in range(table.shape[1]):
        stream_start, stream_stop = first_rows[table[STREAM_ID, index]], first_rows[table[STREAM_ID, index] + 1]
        first, end = np.int64(stream_start), np.int64(stream_stop)
        while first < end:
            middle = (first + end) // 2
            if rows[3 * middle + 2] > table[START, index]:
                end = middle
            else:
                first = middle + 1
        position, byte_count = rows[3 * first - 1] if first > stream_start else 0, 0
        is_valid = position == table[START, index]
        while is_valid and position < table[STOP, index] and end < stream_stop:
            offset, size, position = rows[3 * end], rows[3 * end + 1], rows[3 * end + 2]
            is_valid = 0 <= offset <= file_size and 0 < size <= file_size - offset
            end, byte_count = end + 1, byte_count + size
        table[FIRST_ROW, index], table[BYTE_COUNT, index] = first, byte_count
        table[BLOCK_COUNT, index] = end - first if is_valid and position == table[STOP, index] else 0
    ranges, count = np.empty((table[BLOCK_COUNT].sum(), 2), np.int64), 0
    for index in range(table.shape[1]):
        for row in range(table[FIRST_ROW, index], table[FIRST_ROW, index] + table[BLOCK_COUNT, index]):
            ranges[count, 0], ranges[count, 1] = rows[3 * row], rows[3 * row + 1]
            count += 1
    return ranges


def plan_aligned_streams(index: FileIndex, prediction: ColumnPrediction, file_size: int) -> AlignedStreams | None:
    """Return None unless `prediction` has whole clusters."""
    boundaries, entries = index.cluster_boundaries, (prediction.start, prediction.stop)
    clusters = [bisect.bisect_right(boundaries, entry) - 1 for entry in entries]
    if tuple(boundaries[cluster] for cluster in clusters) != entries:
        return None
    selection, bases = _select_streams(index.get_schema(), prediction.names), index.cluster_offsets
    table = np.empty((STOP + 1, len(selection.stream_ids)), np.int64)
    table[STREAM_ID] = selection.stream_ids
    for row, entry, cluster in zip((START, STOP), entries, clusters, strict=True):
        table[row] = (
            [entry if key is None else bases[key][cluster] for key in selection.offsets_ids] if bases else entry
        )
    ranges = _find_blocks(index.tables.rows, index.tables.first_rows, file_size, table)
    other_names = selection.library_names
    if not table[BLOCK_COUNT].all():
        other_ids = table[STREAM_ID, table[BLOCK_COUNT] == 0].tolist()
        other_names = other_names.union(*(selection.names_by_stream_id[key] for key in other_ids))
        table = table[:, table[BLOCK_COUNT] > 0]
    return AlignedStreams(table, ranges, other_names)
