"""One megabyte of a large exact array: the unit of checksums, merging and spilling."""

import functools
import itertools
import threading
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from livehist.errors import LivehistError
from livehist.model.codec import Buffer, count_bytes
from livehist.outputs.arrays.exact import MIN_PACKED_LENGTH, ExactArray
from livehist.outputs.encoding.array_codec import (
    ArrayRecord,
    EncodedArray,
    decode_arrays,
    encode_arrays,
    validate_arrays,
)
from livehist.outputs.encoding.sections import SectionReader, pad_sections
from livehist.outputs.kernels.calls import TILE_LENGTH, Rows, find_filled_rows, join_buffers
from livehist.outputs.nodes.base import check_format
from livehist.system.checksum import compute_checksum, verify_spilled_buffers
from livehist.system.spool import allocate_heap_buffer, has_memory, release_pages, store_buffers, track_memory

SEGMENT_TILE_COUNT = 1024
SEGMENT_LENGTH = SEGMENT_TILE_COUNT * TILE_LENGTH
_TILE_OFFSETS = np.arange(0, SEGMENT_LENGTH, TILE_LENGTH)
MAX_BATCH_LENGTH = 8  # Segments that are decoded or packed together, with one hand-over of the GIL per step.
_MAX_GATHERED_FRACTION = 0.75  # With more filled tiles, omitting the others saves less than the copy costs.

TileMask = NDArray[np.bool_]  # Of `SEGMENT_TILE_COUNT` items.


class MissingSegmentError(LivehistError):
    """An operation needs the values of an `ArrivingSegment`. It can be repeated once they have arrived."""


def count_tiles(length: int) -> int:
    return -(-length // TILE_LENGTH)


def build_full_mask(length: int) -> TileMask:
    return length > _TILE_OFFSETS


class Tiles(NamedTuple):
    """`values` is the concatenation of the tiles in `mask`, of which the last may be short. Other tiles are zero."""

    mask: TileMask
    values: ExactArray

    @classmethod
    def gather_filled(cls, array: ExactArray) -> "Tiles | None":
        """Return the tiles of `array`, which may share its memory, or None if it is zero throughout."""
        components, mask = array.list_components(), np.zeros(SEGMENT_TILE_COUNT, np.bool_)
        whole_count, last_length = divmod(array.length, TILE_LENGTH)
        mask[:whole_count] = find_filled_rows(components, Rows(_TILE_OFFSETS[:whole_count], TILE_LENGTH))
        if last_length:
            [mask[whole_count]] = find_filled_rows(components, Rows(_TILE_OFFSETS[whole_count:][:1], last_length))
        if not len(indexes := np.flatnonzero(mask)):
            return None
        if len(indexes) > _MAX_GATHERED_FRACTION * whole_count:
            return cls(build_full_mask(array.length), array)

        def take_tiles(component: NDArray[Any]) -> NDArray[Any]:
            return component.reshape(-1, TILE_LENGTH).take(indexes, axis=0).ravel()

        return cls(mask, _pad_last_tile(array).map_components(len(indexes) * TILE_LENGTH, take_tiles))

    def encode(self, dense: bool) -> "ArraySegment":
        """A dense segment shares the memory of `values`."""
        [content] = encode_arrays([self.values], dense)
        return ArraySegment(self.mask, content, pad_sections(content.sections))


@dataclass(eq=False)
class ArraySegment:
    """Immutable, encoded `Tiles`. `buffers` have the sections of `content` with their padding."""

    mask: TileMask
    content: EncodedArray
    buffers: list[Buffer]
    known_checksum: int | None = None

    @classmethod
    def from_buffer(cls, mask: TileMask, record: ArrayRecord, data: memoryview, checksum: int) -> "ArraySegment":
        sections = SectionReader(data).read_sections(record.list_section_sizes())
        return cls(mask, EncodedArray(record, sections), [data], checksum)

    @property
    def is_packed(self) -> bool:
        return bool(self.content.record.packed_sizes) or self.content.record.length < MIN_PACKED_LENGTH

    def resolve(self) -> "ArraySegment":
        return self

    def list_missing(self) -> "list[ArrivingSegment]":
        return []

    def estimate_size(self) -> int:
        record = self.content.record
        return record.length * (9 if record.term_count > 1 else 8)

    def get_checksum(self) -> int:
        if self.known_checksum is None:
            self.known_checksum = compute_checksum(self.buffers)
        return self.known_checksum

    def read_buffers(self) -> list[Buffer]:
        verify_spilled_buffers(self.buffers, self.known_checksum)
        return self.buffers

    def read_content(self) -> EncodedArray:
        verify_spilled_buffers(self.buffers, self.known_checksum)
        return self.content

    def store(self, array_bytes: int) -> "ArraySegment":
        """Return a copy in a buffer of its own, which spills unless all `array_bytes` of its array fit in memory."""
        data = store_buffers(self.read_buffers(), array_bytes)
        return self.from_buffer(self.mask, self.content.record, data, self.get_checksum())

    def release_pages(self) -> None:
        for buffer in self.buffers:
            release_pages(buffer)


class _DeferredSegment:
    """A packed segment of which only `mask` is known until `segment` is set."""

    def __init__(self, mask: TileMask) -> None:
        self.mask = mask
        self.segment: ArraySegment | None = None

    @property
    def tile_count(self) -> int:
        return int(np.count_nonzero(self.mask))

    @property
    def is_packed(self) -> bool:
        return self.segment is None or self.segment.is_packed

    def estimate_size(self) -> int:
        return 9 * TILE_LENGTH * self.tile_count if self.segment is None else self.segment.estimate_size()


class ArrivingSegment(_DeferredSegment):
    """The segment at `position` of the partial that is being received as `source_id`."""

    def __init__(self, mask: TileMask, source_id: int, position: int) -> None:
        super().__init__(mask)
        self.source_id = source_id
        self.position = position

    def resolve(self) -> ArraySegment:
        if self.segment is None:
            raise MissingSegmentError(f"segment {self.position} of a partial has not arrived")
        return self.segment

    def list_missing(self) -> "list[ArrivingSegment]":
        return [self] if self.segment is None else []


class ComputedSegment(_DeferredSegment):
    """`convert([addends])[0]`, which the first thread that needs it computes. The addends are then freed."""

    def __init__(self, addends: "Addends", convert: "Conversion") -> None:
        super().__init__(_unite_masks(addends))
        self.addends = addends
        self.convert = convert
        self._lock = threading.Lock()

    def resolve(self) -> ArraySegment:
        with self._lock:
            if self.segment is None:
                [self.segment], self.addends = self.convert([self.addends]), ()
        return self.segment

    @staticmethod
    def resolve_batch(batch: "Sequence[ComputedSegment]") -> None:
        """Skip those that another thread is computing. All must have the same `convert`."""
        locked = [item for item in batch if item._lock.acquire(blocking=False)]
        try:
            if pending := [item for item in locked if item.segment is None]:
                for item, segment in zip(pending, batch[0].convert([item.addends for item in pending]), strict=True):
                    item.segment, item.addends = segment, ()
        finally:
            for item in locked:
                item._lock.release()

    def list_missing(self) -> list[ArrivingSegment]:
        return list_missing_segments(self.addends)


Segment = ArraySegment | ArrivingSegment | ComputedSegment
Addends = tuple[Segment, ...]
Conversion = Callable[[Sequence[Addends]], list[ArraySegment]]


def validate_segments(segments: Sequence[ArraySegment]) -> None:
    for segment in segments:
        check_format(compute_checksum(segment.buffers) == segment.known_checksum, "segment checksum")
    validate_arrays([segment.content for segment in segments])
    for segment in segments:
        segment.release_pages()


def list_missing_segments(segments: Sequence[Segment]) -> list[ArrivingSegment]:
    return [missing for segment in segments for missing in segment.list_missing()]


def _unite_masks(segments: Sequence[Segment]) -> TileMask:
    return functools.reduce(np.logical_or, {segment.mask.tobytes(): segment.mask for segment in segments}.values())


def iter_sums(sums: Sequence[Addends], masks: Sequence[TileMask], is_borrowed: bool = False) -> Iterator[ExactArray]:
    """Yield the tiles `masks[i]` of the sum of `sums[i]`. They must include the tiles of all its addends.

    The memory is new unless `is_borrowed`. The caller then only reads it, and calls `release_addends` afterwards.
    """
    resolved = [
        sorted((addend.resolve() for addend in addends), key=lambda item: -item.content.record.decoded_size)
        for addends in sums
    ]
    decoded = _iter_decoded([segment for segments in resolved for segment in segments])
    for segments, mask in zip(resolved, masks, strict=True):
        total = ExactArray(TILE_LENGTH * mask.tobytes().count(True))
        for segment, values in zip(segments, decoded, strict=False):
            if values.length < total.length:
                rows = Rows(_TILE_OFFSETS[: values.length // TILE_LENGTH], TILE_LENGTH)
                total.add_rows(TILE_LENGTH * np.flatnonzero(segment.mask[mask]), values, rows)
            elif total.buffers or total.carries is not None or values.carries is not None:
                total.add(values)
            else:
                needs_copy = not (segment.content.record.packed_sizes or (is_borrowed and len(segments) == 1))
                total = values.copy() if needs_copy else values
            segment.release_pages()
        yield total


def _iter_decoded(segments: Sequence[ArraySegment]) -> Iterator[ExactArray]:
    for start in range(0, len(segments), MAX_BATCH_LENGTH):
        batch = segments[start : start + MAX_BATCH_LENGTH]
        yield from map(_pad_last_tile, decode_arrays([segment.read_content() for segment in batch]))


def release_addends(sums: Sequence[Addends]) -> None:
    for addends in sums:
        addends[0].resolve().release_pages()


def pack_sums(sums: Sequence[Addends], array_bytes: int, is_rounded: bool = False) -> list[ArraySegment]:
    """The segments spill unless all `array_bytes` of their array fit in memory."""
    masks = list(map(_unite_masks, sums))
    arrays = [values.round() if is_rounded else values for values in iter_sums(sums, masks, is_borrowed=True)]
    contents = zip(masks, encode_arrays(arrays, dense=False), strict=True)
    segments = [ArraySegment(mask, content, pad_sections(content.sections)) for mask, content in contents]
    release_addends(sums)
    sizes = [count_bytes(segment.buffers) for segment in segments]
    if len(segments) == 1 or not has_memory(max(sum(sizes), array_bytes)):
        return [segment.store(array_bytes) for segment in segments]
    data = allocate_heap_buffer(sum(sizes))
    join_buffers([buffer for segment in segments for buffer in segment.buffers], np.asarray(data))
    slices = (data[start:stop] for start, stop in itertools.pairwise(itertools.accumulate(sizes, initial=0)))
    return [
        ArraySegment.from_buffer(segment.mask, segment.content.record, item, compute_checksum([item]))
        for segment, item in zip(segments, slices, strict=True)
    ]


def merge_sums(sums: Sequence[Addends]) -> list[ArraySegment]:
    """Return dense segments in memory."""
    masks, segments = list(map(_unite_masks, sums)), []
    for mask, values in zip(masks, iter_sums(sums, masks), strict=True):
        for buffer in values.buffers:
            track_memory(buffer)
        segments.append(Tiles(mask, values).encode(dense=True))
    return segments


def _pad_last_tile(array: ExactArray) -> ExactArray:
    if not (padding := -array.length % TILE_LENGTH):
        return array
    return array.map_components(
        array.length + padding, lambda values: np.append(values, np.zeros(padding, values.dtype))
    )
