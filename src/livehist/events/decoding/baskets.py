"""Decoding of TTree baskets.

A basket is a key followed by a payload. The decompressed payload has the entries' big-endian data and then, if entries
vary in size, a trailer: a 32-bit count and the position of each entry, measured from the start of the key.
Under `kGenerateOffsetMap`, the trailer has a zero and the size of each entry instead, and counted lists have none.
"""

import functools
import itertools
import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from livehist.events.cache.transcoding import TranscodedRange
from livehist.events.decoding.basket_keys import POSITION_DTYPE, BasketKeys, SerializedEntries
from livehist.events.decoding.kernels import COPY_SIZE, accumulate_counts, extract_lists
from livehist.events.decoding.stored_blocks import CONTENT_SIZE, DATA_SIZE, StoredBlocks, swap_items
from livehist.events.index.block_ranges import BlockRange
from livehist.events.index.schema import VECTOR_HEADER_SIZE

_NO_POSITIONS = np.empty(0, np.int64)


class Baskets(NamedTuple):
    keys: BasketKeys
    content: StoredBlocks | TranscodedRange
    payload_table: NDArray[np.int64] = _NO_POSITIONS

    def decompress_contents(self) -> NDArray[np.uint8]:
        """Return the concatenated payloads."""
        if isinstance(self.content, TranscodedRange):
            return np.frombuffer(bytearray().join(self.content.decompress_blocks()), np.uint8)
        table = self.payload_table.copy()
        table[DATA_SIZE] = table[CONTENT_SIZE]
        return self.content.decompress_data(table)

    def decompress_data(self, item_size: int = 1) -> NDArray[np.uint8]:
        """Return the concatenated payloads without their trailers, and with the bytes of each item reversed."""
        if isinstance(self.content, StoredBlocks):
            return self.content.decompress_data(self.payload_table, item_size)
        swap_items(data := self.content.decompress_data(), item_size)
        return data


def open_baskets(block_range: BlockRange, content: StoredBlocks | TranscodedRange) -> Baskets:
    if isinstance(content, TranscodedRange):
        keys = BasketKeys(block_range.boundaries, content.key_sizes, content.uncompressed_sizes, content.data_sizes)
        return Baskets(keys, content)
    sizes, data_sizes, key_sizes = (table := content.parse_basket_keys())[CONTENT_SIZE:].tolist()
    return Baskets(BasketKeys(block_range.boundaries, key_sizes, sizes, data_sizes), content, table)


def compute_item_size(dtype: str, item_shape: tuple[int, ...]) -> int:
    return np.dtype(dtype).itemsize * math.prod(item_shape)


def compute_offsets(counts: NDArray[Any]) -> NDArray[np.int64]:
    """Return the cumulative sums of `counts`, from 0. A negative count wraps to a size that no basket has."""
    offsets = np.empty(len(counts) + 1, np.int64)
    accumulate_counts(counts.view(np.uint32) if counts.itemsize == 4 else counts.astype(np.uint32), offsets)
    return offsets


def _get_swap_size(dtype: str) -> int:
    """The bytes of a packed number, whose dtype is void, keep their order."""
    return 1 if (item_type := np.dtype(dtype)).kind == "V" else item_type.itemsize


@functools.cache
def describe_items(dtype: str, item_shape: tuple[int, ...]) -> tuple[np.dtype[Any], int, int]:
    """Return the parsed `dtype`, the size of an item, and the size of the units whose bytes are reversed."""
    return np.dtype(dtype), compute_item_size(dtype, item_shape), _get_swap_size(dtype)


def _convert_values(content: NDArray[np.uint8], dtype: str, item_shape: tuple[int, ...]) -> NDArray[Any]:
    """Convert from big-endian in place."""
    swap_items(content, _get_swap_size(dtype))
    return content.view(dtype).reshape(-1, *item_shape)


def decode_values(
    baskets: Baskets, dtype: str, item_shape: tuple[int, ...], marker_positions: NDArray[np.int64] | None = None
) -> NDArray[Any]:
    """Return the baskets' data, without the bytes at `marker_positions`. Each basket must have whole values."""
    if marker_positions is not None:
        return _convert_values(np.delete(baskets.decompress_data(), marker_positions), dtype, item_shape)
    values = baskets.decompress_data(_get_swap_size(dtype)).view(dtype)
    return values.reshape(-1, *item_shape) if item_shape else values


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
    keys, remaining, parts = baskets.keys, baskets.decompress_contents(), []
    for index, (first, end) in enumerate(itertools.pairwise(keys.boundaries)):
        content, remaining = remaining[: (size := keys.uncompressed_sizes[index])], remaining[size:]
        if first == end:
            continue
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
    keys, first_entry = baskets.keys, baskets.keys.boundaries[0]
    if isinstance(baskets.content, TranscodedRange) and baskets.content.list_sizes:
        counts, data = baskets.content.decompress_vectors(keys.boundaries[-1] - first_entry)
        return compute_offsets(counts), _convert_values(data, dtype, item_shape)
    data, position = np.empty(sum(keys.data_sizes) + COPY_SIZE, np.uint8), 0
    counts = np.empty(keys.boundaries[-1] - first_entry, np.uint32)

    def extract_basket(content: NDArray[np.uint8], size: int, ends: NDArray[np.int64], start: int, stop: int) -> int:
        list_sizes = counts[start - first_entry : stop - first_entry]
        if (total_size := extract_lists(content, size, ends, header_size, data[position:], list_sizes)) < 0:
            raise ValueError(f"the entry sizes of a basket do not add up to its {size} bytes")
        return int(total_size)

    if header_size == VECTOR_HEADER_SIZE:  # The headers delimit the entries, so all baskets are one.
        content = baskets.decompress_data()
        position = extract_basket(content, len(content), _NO_POSITIONS, first_entry, keys.boundaries[-1])
    else:
        content = baskets.decompress_contents()
        for index, (start, stop) in enumerate(itertools.pairwise(keys.boundaries)):
            size, data_size = keys.uncompressed_sizes[index], keys.data_sizes[index]
            if start < stop:
                ends = _read_entry_ends(content.data[:size], keys.key_sizes[index], data_size, stop - start)
                position += extract_basket(content, data_size, ends, start, stop)
            content = content[size:]
    counts //= compute_item_size(dtype, item_shape)
    offsets, values = compute_offsets(counts), _convert_values(data[:position], dtype, item_shape)
    if offsets[-1] != len(values):
        raise ValueError(f"an entry's size is not a multiple of the size of {dtype}")
    return offsets, values
