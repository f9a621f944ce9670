"""Decoding of TTree baskets that hold numbers or lists of numbers.

A basket is a key followed by a payload. The decompressed payload has the entries' big-endian data and then, if entries
vary in size, a trailer: a 32-bit count and the position of each entry, measured from the start of the key.
"""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from livehist.events.basket_keys import POSITION_DTYPE, Basket
from livehist.events.compression import decompress_into
from livehist.events.kernels import COPY_SIZE, accumulate_counts, extract_lists


def compute_item_size(dtype: str, item_shape: tuple[int, ...]) -> int:
    return np.dtype(dtype).itemsize * math.prod(item_shape)


def compute_offsets(counts: NDArray[Any]) -> NDArray[np.int64]:
    """Return the cumulative sums of `counts`, from 0. A negative count wraps to a size that no basket has."""
    offsets = np.empty(len(counts) + 1, np.int64)
    accumulate_counts(counts.view(np.uint32) if counts.itemsize == 4 else counts.astype(np.uint32), offsets)
    return offsets


def _swap_bytes(values: NDArray[Any]) -> None:
    """Convert from big-endian in place. numpy vectorizes this cast, but not `byteswap`."""
    if values.itemsize > 1:
        values[:] = values.view(values.dtype.newbyteorder(">"))


def decode_values(baskets: Sequence[Basket], dtype: str, item_shape: tuple[int, ...]) -> NDArray[Any]:
    """Return the baskets' data. Each is decompressed into the result and swapped while it is in the CPU cache."""
    content = np.empty(sum(basket.data_size for basket in baskets), np.uint8)
    position = 0
    for basket in baskets:
        destination = content[position : position + basket.data_size]
        decompress_into(basket.payload, basket.uncompressed_size, destination.data)
        _swap_bytes(destination.view(dtype))
        position += basket.data_size
    return content.view(dtype).reshape(-1, *item_shape)


def _read_entry_positions(basket: Basket, content: memoryview) -> NDArray[np.int64]:
    """Return the boundaries of the entries in `content`."""
    positions = np.empty(basket.entry_count + 1, np.int64)
    positions[:-1] = np.frombuffer(
        content, POSITION_DTYPE, basket.entry_count, basket.data_size + POSITION_DTYPE.itemsize
    )
    positions[-1] = basket.key_size + basket.data_size
    if positions[0] != basket.key_size:
        raise ValueError(f"a basket's first entry is at position {positions[0]}, expected {basket.key_size}")
    return positions - basket.key_size


def decode_lists(
    baskets: Sequence[Basket], dtype: str, item_shape: tuple[int, ...], header_size: int
) -> tuple[NDArray[np.int64], NDArray[Any]]:
    """Return (offsets, values), taking the list sizes from the baskets' trailers."""
    data = np.empty(sum(basket.data_size for basket in baskets) + COPY_SIZE, np.uint8)
    counts = np.empty(sum(basket.entry_count for basket in baskets), np.uint32)
    position = entry = 0
    for basket in baskets:
        if basket.entry_count == 0:
            continue
        padded_content = np.empty(basket.uncompressed_size + COPY_SIZE, np.uint8)
        content = padded_content.data[:-COPY_SIZE]
        decompress_into(basket.payload, basket.uncompressed_size, content)
        positions, sizes = _read_entry_positions(basket, content), counts[entry : entry + basket.entry_count]
        if (size := extract_lists(padded_content, positions, header_size, data[position:], sizes)) < 0:
            raise ValueError("a basket's entry positions do not ascend")
        position += size
        entry += basket.entry_count
    counts //= compute_item_size(dtype, item_shape)
    values = data[:position].view(dtype)
    _swap_bytes(values)
    offsets, values = compute_offsets(counts), values.reshape(-1, *item_shape)
    if offsets[-1] != len(values):
        raise ValueError(f"an entry's size is not a multiple of the size of {dtype}")
    return offsets, values
