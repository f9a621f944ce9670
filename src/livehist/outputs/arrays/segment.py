"""One megabyte of a large exact array: the unit of checksums, merging and spilling."""

import contextlib
import functools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from livehist.model.codec import Buffer
from livehist.outputs.arrays.exact import MIN_PACKED_LENGTH, ExactArray
from livehist.outputs.encoding.array_codec import (
    ArrayRecord,
    EncodedArray,
    decode_arrays,
    encode_arrays,
    validate_arrays,
)
from livehist.outputs.encoding.sections import SectionReader, pad_sections
from livehist.outputs.kernels.calls import TILE_LENGTH, Rows, find_filled_rows
from livehist.outputs.nodes.base import check_format
from livehist.system.checksum import compute_checksum, verify_spilled_buffers
from livehist.system.spool import release_pages, store_buffers, track_memory

SEGMENT_TILE_COUNT = 1024
SEGMENT_LENGTH = SEGMENT_TILE_COUNT * TILE_LENGTH
_TILE_OFFSETS = np.arange(0, SEGMENT_LENGTH, TILE_LENGTH)
MAX_BATCH_LENGTH = 8  # Addends that are decoded together, with one hand-over of the GIL per step.
_MAX_GATHERED_FRACTION = 0.75  # With more filled tiles, omitting the others saves less than the copy costs.

TileMask = NDArray[np.bool_]  # Of `SEGMENT_TILE_COUNT` items.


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

    def pack(self, array_bytes: int) -> "ArraySegment":
        return self.encode(dense=False).store(array_bytes)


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

    def validate(self) -> None:
        check_format(compute_checksum(self.buffers) == self.known_checksum, "segment checksum")
        validate_arrays([self.content])
        self.release_pages()

    def store(self, array_bytes: int) -> "ArraySegment":
        """Return a copy in a buffer of its own, which spills unless all `array_bytes` of its array fit in memory."""
        data = store_buffers(self.read_buffers(), array_bytes)
        return self.from_buffer(self.mask, self.content.record, data, self.get_checksum())

    def release_pages(self) -> None:
        for buffer in self.buffers:
            release_pages(buffer)


def sum_segments(segments: Sequence[ArraySegment], mask: TileMask | None = None) -> Tiles:
    """Return the sum in new memory. `mask` must include the tiles of all `segments`, and is their union by default."""
    if mask is None:
        mask = functools.reduce(np.logical_or, {segment.mask.tobytes(): segment.mask for segment in segments}.values())
    total = ExactArray(TILE_LENGTH * mask.tobytes().count(True))
    segments = sorted(segments, key=lambda segment: segment.content.record.decoded_size, reverse=True)
    for start in range(0, len(segments), MAX_BATCH_LENGTH):
        batch = segments[start : start + MAX_BATCH_LENGTH]
        arrays = map(_pad_last_tile, decode_arrays([segment.read_content() for segment in batch]))
        for segment, values in zip(batch, arrays, strict=True):
            if values.length < total.length:
                rows = Rows(_TILE_OFFSETS[: values.length // TILE_LENGTH], TILE_LENGTH)
                total.add_rows(TILE_LENGTH * np.flatnonzero(segment.mask[mask]), values, rows)
            elif total.buffers or total.carries is not None or values.carries is not None:
                total.add(values)
            else:
                total = values if segment.content.record.packed_sizes else values.copy()
            segment.release_pages()
    return Tiles(mask, total)


@contextlib.contextmanager
def borrow_sum(segments: Sequence[ArraySegment], mask: TileMask) -> Iterator[ExactArray]:
    """Like `sum_segments`, for a caller that only reads the values, so that a single segment needs no copy."""
    if len(segments) > 1 or not np.array_equal(segments[0].mask, mask):
        yield sum_segments(segments, mask).values
    else:
        yield _pad_last_tile(decode_arrays([segments[0].read_content()])[0])
        segments[0].release_pages()


def merge_segments(segments: Sequence[ArraySegment]) -> ArraySegment:
    """Return the sum as a dense segment in memory."""
    tiles = sum_segments(segments)
    for buffer in tiles.values.buffers:
        track_memory(buffer)
    return tiles.encode(dense=True)


def _pad_last_tile(array: ExactArray) -> ExactArray:
    if not (padding := -array.length % TILE_LENGTH):
        return array
    return array.map_components(
        array.length + padding, lambda values: np.append(values, np.zeros(padding, values.dtype))
    )
