"""Large exact arrays as immutable segments, so that no operation needs a whole array in memory.

See journal/segmented-partials.md.
"""

import contextlib
import functools
import itertools
import os
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from typing import TypeVar

import numpy as np

from livehist.model.codec import count_bytes
from livehist.outputs.arrays.exact import ZERO_OFFSET, ExactArray
from livehist.outputs.arrays.segment import (
    MAX_BATCH_LENGTH,
    SEGMENT_LENGTH,
    Addends,
    ArraySegment,
    ComputedSegment,
    Conversion,
    Segment,
    Tiles,
    build_full_mask,
    iter_sums,
    list_missing_segments,
    merge_sums,
    pack_sums,
    release_addends,
)
from livehist.outputs.kernels.calls import Floats, Offsets, Rows
from livehist.system.spool import count_retained_bytes, has_memory

MIN_SEGMENTED_LENGTH = 2**15
WINDOW_LENGTH = 16 * SEGMENT_LENGTH  # Rows that change their position are added through a dense array of this length.
_MAX_WINDOW_COUNT = 8  # Longer arrays have longer windows, since each window may decode every source segment.
_MAX_DEFERRED_SIZE_RATIO = 4  # Of all addends to the dense array.
_MAX_DEFERRED_COUNT = 32
_THREAD_COUNT = min(4, os.cpu_count() or 1)
_MIN_PARALLEL_ADDENDS = 2  # With fewer per batch, handing over the GIL costs more than threads gain.
_MIN_PARALLEL_SOURCE_COUNT = 64  # Of the segments that an operation reads.
_BATCH_MEMORY_BYTES = 128 << 20  # The temporary arrays of all threads, if each has a batch of segments.
_MIN_UNROUNDED_COUNT = 64  # Of segments.
_MAX_UNROUNDED_SIZE_RATIO = 1.2  # Rounding runs at five times the speed of a 1 Gbit/s link, so it must save a fifth.

S = TypeVar("S")
T = TypeVar("T")

_are_sums_deferred = ContextVar("are_sums_deferred", default=False)


@contextlib.contextmanager
def defer_sums() -> Iterator[None]:
    """Leave the additions of this thread's merges to the encoding that follows, which streams its parts."""
    token = _are_sums_deferred.set(True)
    try:
        yield
    finally:
        _are_sums_deferred.reset(token)


class SegmentedArray(ExactArray):
    """The elements from `index * SEGMENT_LENGTH` on are the sum of `addends_by_index[index]`, or zero without it.

    Packed or spilled addends are summed late, in one parallel pass, which costs a third of summing them in pairs.
    Merging arrays of equal layout reads no values, so it can precede the arrival of their segments.
    It has no `buffers` or `carries`; `to_dense` returns an array that has.
    """

    __slots__ = ("addends_by_index",)

    def __init__(self, length: int, addends_by_index: dict[int, Addends]) -> None:
        self.length = length
        self.addends_by_index = addends_by_index

    @classmethod
    def wrap_array(cls, array: ExactArray) -> "SegmentedArray":
        """Return `array` as segments that may share its memory."""
        if isinstance(array, SegmentedArray):
            return array
        return cls(array.length, {index: (tiles.encode(dense=True),) for index, tiles in _iter_tiles(array)})

    @classmethod
    def pack_array(cls, array: ExactArray) -> "SegmentedArray":
        """Return `array` with one packed addend per segment. A segmented `array` changes to that form itself."""
        (result := cls.pack_on_use(array))._resolve_available()
        return result

    @classmethod
    def pack_on_use(cls, array: ExactArray) -> "SegmentedArray":
        """Like `pack_array`, but each segment is packed on its first use. Until then, `array` must not change."""
        result = cls.wrap_array(array)
        predicate = _needs_packing if result is array else bool
        result._defer_conversion(predicate, functools.partial(pack_sums, array_bytes=8 * array.length))
        return result

    def to_dense(self) -> ExactArray:
        return self.get_slice(0, self.length)

    def get_slice(self, start: int, stop: int) -> ExactArray:
        index, offset = divmod(start, SEGMENT_LENGTH)
        if index in self.addends_by_index and offset + stop - start <= SEGMENT_LENGTH:
            return self._read_segment(index).get_slice(offset, offset + stop - start)
        (result := ExactArray(stop - start)).add_rows(ZERO_OFFSET, self, Rows(ZERO_OFFSET + start, stop - start))
        return result

    @property
    def terms(self) -> list[Floats]:
        return self.to_dense().terms

    def list_components(self) -> list[Floats]:
        return self.to_dense().list_components()

    def estimate_encoded_size(self) -> int:
        sizes = (min(9 * SEGMENT_LENGTH, _estimate_size(addends)) for addends in self.addends_by_index.values())
        return min(9 * self.length, sum(sizes))

    def copy(self) -> "SegmentedArray":
        return SegmentedArray(self.length, self.addends_by_index.copy())

    def grow(self, length: int) -> None:
        self.length = length

    def add_rows(self, targets: Offsets, other: ExactArray, rows: Rows) -> None:
        if isinstance(other, SegmentedArray) and _is_identity(targets, rows, other.length):
            self._append_array(other, 0)
        else:
            self._append_moved_rows(targets, other, rows)
        addends = self.addends_by_index.values()
        if not _are_sums_deferred.get() and has_memory(self.estimate_encoded_size()):
            self._defer_conversion(_is_sum_due, merge_sums)
            self._resolve_available()
        elif (
            sum(map(_estimate_size, addends)) > _MAX_DEFERRED_SIZE_RATIO * 9 * self.length
            or max(map(len, addends)) > _MAX_DEFERRED_COUNT
        ):
            self.pack_array(self)

    def add_rows_to(self, total: ExactArray, targets: Offsets, rows: Rows) -> None:
        if (np.diff(rows.columns) < 0).any():
            total.add_rows(targets, self.to_dense(), rows)
            return
        locator, lock = _RowLocator(rows), threading.Lock()
        blocks_by_index = {
            index: list(locator.iter_blocks(index * SEGMENT_LENGTH, (index + 1) * SEGMENT_LENGTH))
            for index in self.addends_by_index.keys() & locator.list_segment_indexes()
        }

        def add_segment(start: int, values: ExactArray) -> None:
            with lock:
                for row_indexes, columns in blocks_by_index[start // SEGMENT_LENGTH]:
                    block_rows = _slice_rows(rows, row_indexes, columns, start)
                    total.add_rows(targets[row_indexes] + columns.start, values, block_rows)

        self._visit_segments([index for index, blocks in blocks_by_index.items() if blocks], add_segment)

    def round(self) -> "SegmentedArray":
        """A very long array keeps its packed sums exact unless rounding shrinks a sample of the available ones."""
        round_sums = functools.partial(pack_sums, array_bytes=8 * self.length, is_rounded=True)
        result, keeps_terms = self.copy(), False
        packed = [segments for segments in result.addends_by_index.values() if not _needs_packing(segments)]
        if len(packed) >= _MIN_UNROUNDED_COUNT:
            sample = [segments for segments in packed[:: len(packed) // 4] if not list_missing_segments(segments)]
            exact_bytes = sum(count_bytes(segment.resolve().buffers) for (segment,) in sample)
            rounded_bytes = sum(count_bytes(round_sums([segments])[0].buffers) for segments in sample)
            keeps_terms = exact_bytes <= _MAX_UNROUNDED_SIZE_RATIO * rounded_bytes
        result._defer_conversion(_needs_packing if keeps_terms else _needs_rounding, round_sums)
        return result

    def to_floats(self) -> Floats:
        return self.to_canonical_terms(1)[0]

    def to_canonical_terms(self, term_count: int) -> list[Floats]:
        terms = [np.zeros(self.length) for _ in range(term_count)]

        def copy_segment(start: int, values: ExactArray) -> None:
            for term, part in zip(terms, values.to_canonical_terms(term_count), strict=True):
                term[start : start + values.length] = part

        self._visit_segments(list(self.addends_by_index), copy_segment)
        return terms

    def list_segments(self) -> list[tuple[int, Segment]]:
        return [(index, segment) for index in sorted(self.addends_by_index) for segment in self.addends_by_index[index]]

    def append_addends(self, index: int, segments: Addends) -> None:
        self.addends_by_index[index] = self.addends_by_index.get(index, ()) + segments

    def _defer_conversion(self, predicate: Callable[[Addends], bool], convert: Conversion) -> None:
        """Each replacement is atomic for other threads that read this array."""
        for index, segments in self.addends_by_index.items():
            if predicate(segments):
                self.addends_by_index[index] = (ComputedSegment(segments, convert),)

    def _resolve_available(self) -> None:
        deferred = [segment for _, segment in self.list_segments() if not isinstance(segment, ArraySegment)]
        resolve_segments([segment for segment in deferred if not segment.list_missing()])

    def _visit_segments(self, indexes: list[int], visit: Callable[[int, ExactArray], None]) -> None:
        """Call `visit` with the offset and the read-only values of each segment. Many segments use several threads."""

        def visit_batch(batch: Sequence[int]) -> None:
            sums, starts = [self.addends_by_index[index] for index in batch], [i * SEGMENT_LENGTH for i in batch]
            masks = [build_full_mask(self.length - start) for start in starts]
            for start, values in zip(starts, iter_sums(sums, masks, is_borrowed=True), strict=True):
                visit(start, values.get_slice(0, min(SEGMENT_LENGTH, self.length - start)))
            release_addends(sums)

        map_in_threads(visit_batch, _divide_into_batches(indexes), len(indexes) >= _MIN_PARALLEL_SOURCE_COUNT)

    def _read_segment(self, index: int) -> ExactArray:
        length = min(SEGMENT_LENGTH, self.length - index * SEGMENT_LENGTH)
        return next(iter_sums([self.addends_by_index[index]], [build_full_mask(length)])).get_slice(0, length)

    def _append_array(self, other: "SegmentedArray", first_index: int) -> None:
        for index, segments in list(other.addends_by_index.items()):
            self.append_addends(first_index + index, segments)

    def _append_moved_rows(self, targets: Offsets, other: ExactArray, rows: Rows) -> None:
        locator = _RowLocator(Rows(targets, rows.length))
        if has_memory(8 * self.length):
            convert_window, window_count = self.wrap_array, 1
        else:
            convert_window, window_count = self.pack_array, _MAX_WINDOW_COUNT
        window_length = WINDOW_LENGTH * (1 + self.length // (window_count * WINDOW_LENGTH))
        indexes = locator.list_segment_indexes()
        stop = min(self.length, indexes.stop * SEGMENT_LENGTH)
        for start in range(indexes.start * SEGMENT_LENGTH, stop, window_length):
            window = ExactArray(min(window_length, stop - start))
            for row_indexes, columns in locator.iter_blocks(start, start + window.length):
                window_targets = targets[row_indexes] + (columns.start - start)
                window.add_rows(window_targets, other, _slice_rows(rows, row_indexes, columns, 0))
            self._append_array(convert_window(window), start // SEGMENT_LENGTH)


def map_in_threads(function: Callable[[S], T], items: Sequence[S], is_parallel: bool) -> list[T]:
    if not is_parallel or min(_THREAD_COUNT, len(items)) < 2:
        return list(map(function, items))
    with ThreadPoolExecutor(_THREAD_COUNT, "segments") as pool:  # In a shared pool, small sums would wait.
        return list(pool.map(function, items))


def _divide_into_batches(items: Sequence[S]) -> list[Sequence[S]]:
    """Threads scale only with long steps between the hand-overs of the GIL. See journal/huge-results.md."""
    length = min(MAX_BATCH_LENGTH, len(items) // _THREAD_COUNT)
    length = length if length > 1 and has_memory(_BATCH_MEMORY_BYTES) else 1
    return [items[start : start + length] for start in range(0, len(items), length)]


def resolve_segments(segments: Sequence[Segment]) -> list[ArraySegment]:
    pending = (item for item in segments if isinstance(item, ComputedSegment) and item.segment is None)
    groups = itertools.groupby(pending, lambda item: item.convert)
    batches = [batch for _, group in groups for batch in _divide_into_batches(list(group))]
    batches = [batch for batch in batches if sum(len(item.addends) for item in batch) >= _MIN_PARALLEL_ADDENDS]
    map_in_threads(ComputedSegment.resolve_batch, batches, is_parallel=True)
    return [segment.resolve() for segment in segments]


def release_sparse_payloads(arrays: Sequence[SegmentedArray]) -> None:
    """Copy the segments of the packed `arrays` out of received partials, if merges have replaced most of those."""

    def retains_unused_memory(segments: Sequence[Segment]) -> bool:
        buffers = [buffer for item in segments if (segment := _find_resolved(item)) for buffer in segment.buffers]
        return count_retained_bytes(buffers) > 2 * count_bytes(buffers)

    if retains_unused_memory([segment for array in arrays for _, segment in array.list_segments()]):
        byte_count = sum(array.estimate_encoded_size() for array in arrays)
        for array in arrays:
            array._defer_conversion(
                retains_unused_memory, lambda sums: [addends[0].resolve().store(byte_count) for addends in sums]
            )


def _find_resolved(segment: Segment) -> ArraySegment | None:
    return segment if isinstance(segment, ArraySegment) else segment.segment


class _RowLocator:
    """Finds the elements of `rows`, whose columns must ascend, within a range of their array."""

    def __init__(self, rows: Rows) -> None:
        self._order = np.argsort(rows.offsets, kind="stable")
        self._offsets = rows.offsets[self._order]
        self._rows = rows
        self._span = int(rows.columns[-1]) + 1 if len(rows.columns) else rows.length

    def list_segment_indexes(self) -> range:
        if not len(self._offsets) or not self._span:
            return range(0)
        return range(self._offsets[0] // SEGMENT_LENGTH, (self._offsets[-1] + self._span - 1) // SEGMENT_LENGTH + 1)

    def iter_blocks(self, start: int, stop: int) -> Iterator[tuple[Offsets, slice]]:
        """Yield row indexes, with the columns at which those rows are between the offsets `start` and `stop`."""
        candidates = slice(*np.searchsorted(self._offsets, [start - self._span + 1, stop]))
        limits = np.subtract.outer([start, stop], self._offsets[candidates])
        columns = self._rows.columns
        limits = np.searchsorted(columns, limits) if len(columns) else limits.clip(0, self._span)
        boundaries = np.flatnonzero(np.diff(limits, prepend=-1).any(axis=0))
        for first, last in itertools.pairwise([*boundaries, limits.shape[1]]):
            if limits[0, first] < limits[1, first]:
                yield self._order[candidates][first:last], slice(*limits[:, first].tolist())


def _slice_rows(rows: Rows, row_indexes: Offsets, columns: slice, origin: int) -> Rows:
    offsets = rows.offsets[row_indexes] + ((0 if len(rows.columns) else columns.start) - origin)
    return Rows(offsets, columns.stop - columns.start, rows.columns[columns])


def _is_identity(targets: Offsets, rows: Rows, length: int) -> bool:
    """Return whether `rows` cover an array of `length` elements, each of which keeps its position."""
    if len(rows.columns) or len(targets) * rows.length != length:
        return False
    offsets = np.arange(len(targets)) * rows.length
    return np.array_equal(targets, offsets) and np.array_equal(rows.offsets, offsets)


def _iter_tiles(array: ExactArray) -> Iterator[tuple[int, Tiles]]:
    """Yield the index and the tiles of each segment that is not zero."""
    for index, start in enumerate(range(0, array.length, SEGMENT_LENGTH)):
        if tiles := Tiles.gather_filled(array.get_slice(start, min(start + SEGMENT_LENGTH, array.length))):
            yield index, tiles


def _needs_packing(segments: Addends) -> bool:
    return len(segments) > 1 or not segments[0].is_packed


def _needs_rounding(segments: Addends) -> bool:
    if _needs_packing(segments) or (segment := _find_resolved(segments[0])) is None:
        return True
    return segment.content.record.term_count > 1 or segment.content.record.has_carries


def _is_sum_due(segments: Addends) -> bool:
    is_due = len(segments) >= MAX_BATCH_LENGTH or sum(not segment.is_packed for segment in segments) > 1
    return is_due and not list_missing_segments(segments)


def _estimate_size(segments: Addends) -> int:
    return sum(segment.estimate_size() for segment in segments)
