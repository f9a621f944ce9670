"""Decoding of TTree baskets.

A basket is a key followed by a payload. The decompressed payload has the entries' big-endian data and then, if entries
vary in size, a trailer: a 32-bit count and the position of each entry, measured from the start of the key.
Under `kGenerateOffsetMap`, the trailer has a zero and the size of each entry instead, and counted lists have none.
"""

import itertools
import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from livehist.events.cache.transcoding import RangeContent, TranscodedRange
from livehist.events.decoding.basket_keys import POSITION_DTYPE, BasketKeys, SerializedEntries, parse_baskets
from livehist.events.decoding.compression import decompress_into
from livehist.events.decoding.kernels import COPY_SIZE, accumulate_counts, extract_lists
from livehist.events.index.block_ranges import BlockRange
from livehist.events.index.schema import VECTOR_HEADER_SIZE

_NO_POSITIONS = np.empty(0, np.int64)


class Baskets(NamedTuple):
    keys: BasketKeys
    payloads: list[memoryview] | TranscodedRange

    def list_payloads(self) -> list[memoryview]:
        """Return one input of `decompress_into` per basket."""
        return self.payloads if isinstance(self.payloads, list) else self.payloads.decompress_blocks()

    def decompress_data(self) -> NDArray[np.uint8]:
        """Return the concatenated payloads without their trailers. Each is decompressed into the result."""
        if isinstance(self.payloads, TranscodedRange):
            return self.payloads.decompress_data()
        _, _, sizes, data_sizes = self.keys
        content = np.empty(sum(data_sizes), np.uint8)
        destination, position = content.data, 0
        for payload, size, data_size in zip(self.payloads, sizes, data_sizes, strict=True):
            decompress_into(payload, size, destination[position : position + data_size])
            position += data_size
        return content


def open_baskets(block_range: BlockRange, content: RangeContent) -> Baskets:
    if isinstance(content, list):
        return Baskets(*parse_baskets(block_range, content))
    keys = BasketKeys(block_range.boundaries, content.key_sizes, content.uncompressed_sizes, content.data_sizes)
    return Baskets(keys, content)


def compute_item_size(dtype: str, item_shape: tuple[int, ...]) -> int:
    return np.dtype(dtype).itemsize * math.prod(item_shape)


def compute_offsets(counts: NDArray[Any]) -> NDArray[np.int64]:
    """Return the cumulative sums of `counts`, from 0. A negative count wraps to a size that no basket has."""
    offsets = np.empty(len(counts) + 1, np.int64)
    accumulate_counts(counts.view(np.uint32) if counts.itemsize == 4 else counts.astype(np.uint32), offsets)
    return offsets


def _convert_values(content: NDArray[np.uint8], dtype: str, item_shape: tuple[int, ...]) -> NDArray[Any]:
    """Convert from big-endian in place. numpy vectorizes this cast, but not `byteswap`."""
    values = content.view(dtype)
    if values.itemsize > 1:
        values[:] = values.view(values.dtype.newbyteorder(">"))
    return values.reshape(-1, *item_shape)


def decode_values(
    baskets: Baskets, dtype: str, item_shape: tuple[int, ...], marker_positions: NDArray[np.int64] | None = None
) -> NDArray[Any]:
    """Return the baskets' data, without the bytes at `marker_positions`."""
    content = baskets.decompress_data()
    if marker_positions is not None:
        content = np.delete(content, marker_positions)
    return _convert_values(content, dtype, item_shape)


def _read_entry_ends(content: memoryview, key_size: int, data_size: int, entry_count: int) -> NDArray[np.int64]:
    """Return the position in `content` of the end of each entry."""
    starts = np.frombuffer(content, POSITION_DTYPE, entry_count, data_size + POSITION_DTYPE.itemsize)
    if starts[0] == 0:  # kGenerateOffsetMap
        return np.append(np.cumsum(starts[1:], dtype=np.int64), data_size)
    if starts[0] != key_size:
        raise ValueError(f"a basket's first entry is at position {starts[0]}, expected {key_size}")
    return np.append(starts[1:].astype(np.int64) - key_size, data_size)


def extract_entries(baskets: Baskets) -> list[tuple[int, SerializedEntries]]:
    """Return the first entry and the bytes of each basket that has entries."""
    keys, payloads, parts = baskets.keys, baskets.list_payloads(), []
    for index, (first, end) in enumerate(itertools.pairwise(keys.boundaries)):
        if first == end:
            continue
        content = np.empty(keys.uncompressed_sizes[index], np.uint8)
        decompress_into(payloads[index], len(content), content.data)
        key_size, data_size = keys.key_sizes[index], keys.data_sizes[index]
        if has_trailer := data_size < len(content):
            offsets = np.append(0, _read_entry_ends(content.data, key_size, data_size, end - first))
        else:
            offsets = np.arange(end - first + 1) * (data_size // (end - first))
        if (offsets[1:] < offsets[:-1]).any():
            raise ValueError("the entry positions of a basket do not ascend")
        entries = SerializedEntries(
            content[: offsets[-1]], offsets.astype(np.int32) if has_trailer else None, end - first, key_size
        )
        parts.append((first, entries))
    return parts


def decode_lists(
    baskets: Baskets, dtype: str, item_shape: tuple[int, ...], header_size: int
) -> tuple[NDArray[np.int64], NDArray[Any]]:
    """Return (offsets, values). The list sizes are in the headers of a `std::vector`, and otherwise in the trailers."""
    if isinstance(baskets.payloads, TranscodedRange) and baskets.payloads.list_sizes:
        counts, data = baskets.payloads.decompress_vectors(baskets.keys.boundaries[-1] - baskets.keys.boundaries[0])
        return compute_offsets(counts), _convert_values(data, dtype, item_shape)
    keys, payloads = baskets.keys, baskets.list_payloads()
    data = np.empty(sum(keys.data_sizes) + COPY_SIZE, np.uint8)
    first_entry, position = keys.boundaries[0], 0
    counts = np.empty(keys.boundaries[-1] - first_entry, np.uint32)
    buffer = np.empty(max(keys.uncompressed_sizes, default=0) + COPY_SIZE, np.uint8)
    for index, (start, stop) in enumerate(itertools.pairwise(keys.boundaries)):
        if start == stop:
            continue
        size, data_size, ends = keys.uncompressed_sizes[index], keys.data_sizes[index], _NO_POSITIONS
        if header_size == VECTOR_HEADER_SIZE:
            decompress_into(payloads[index], size, buffer.data[:data_size])
        else:
            decompress_into(payloads[index], size, content := buffer.data[:size])
            ends = _read_entry_ends(content, keys.key_sizes[index], data_size, stop - start)
        list_sizes = counts[start - first_entry : stop - first_entry]
        total_size = extract_lists(buffer[: data_size + COPY_SIZE], ends, header_size, data[position:], list_sizes)
        if total_size < 0:
            raise ValueError(f"the entry sizes of a basket do not add up to its {data_size} bytes")
        position += total_size
    counts //= compute_item_size(dtype, item_shape)
    offsets, values = compute_offsets(counts), _convert_values(data[:position], dtype, item_shape)
    if offsets[-1] != len(values):
        raise ValueError(f"an entry's size is not a multiple of the size of {dtype}")
    return offsets, values
