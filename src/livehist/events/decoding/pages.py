"""Decoding of RNTuple pages that hold numbers or list offsets."""

from typing import Any

import numba
import numpy as np
from numpy.typing import NDArray

from livehist.events.cache.transcoding import TranscodedRange
from livehist.events.decoding.kernels import can_cache_kernels
from livehist.events.decoding.stored_blocks import StoredBlocks
from livehist.events.index.block_ranges import BlockRange


@numba.njit("void(uint8[::1], int64[::1], uint8[::1])", cache=can_cache_kernels(), nogil=True)
def _unpack_bits(content: NDArray[Any], counts: NDArray[Any], values: NDArray[Any]) -> None:
    for count in counts:
        for index in range(count):
            values[index] = content[index >> 3] >> (index & 7) & 1
        content, values = content[(count + 7) // 8 :], values[count:]


@numba.njit(
    [f"void(uint8[::1], int64[::1], uint{bits}[::1], boolean, boolean, boolean)" for bits in (8, 16, 32, 64)],
    cache=can_cache_kernels(),
    nogil=True,
)
def _decode_numbers(
    content: NDArray[Any], counts: NDArray[Any], values: NDArray[Any], is_split: bool, is_zigzag: bool, is_delta: bool
) -> None:
    """Decode pages of `counts` elements. Unless `is_split`, `values` must be a view of `content`."""
    for count in counts:
        page = values[:count]
        if is_split:
            for index in range(count):
                value = np.uint64(0)
                for byte_index in range(np.iinfo(page.dtype).bits // 8):  # A constant, so the outer loop is vectorized.
                    value |= np.uint64(content[np.uint64(byte_index * count + index)]) << np.uint64(8 * byte_index)
                page[index] = value
        if is_zigzag:
            for index in range(count):
                value = np.uint64(page[index])
                page[index] = value >> np.uint64(1) ^ np.uint64(0) - (value & np.uint64(1))
        if is_delta:
            for index in range(1, count):
                page[index] += page[index - 1]
        content, values = content[count * values.itemsize :], values[count:]


def decode_pages(block_range: BlockRange, content: StoredBlocks | TranscodedRange) -> NDArray[Any]:
    """Return all elements of consecutive pages."""
    stream, boundaries = block_range.stream, np.array(block_range.boundaries)
    counts, dtype = boundaries[1:] - boundaries[:-1], np.dtype(stream.dtype)
    sizes = (counts + 7) // 8 if dtype == np.bool_ else counts * dtype.itemsize
    if isinstance(content, TranscodedRange):
        data = content.decompress_data()
    else:
        data = content.decompress_data(content.build_page_table(sizes))
    if counts.min() < 0 or len(data) != sizes.sum():
        raise ValueError(f"its pages have {len(data)} bytes, expected {sizes.sum()}")
    is_in_place = not stream.is_split and dtype != np.bool_
    values = data.view(dtype) if is_in_place else np.empty(boundaries[-1] - boundaries[0], dtype)
    unsigned = values.view(f"u{dtype.itemsize}")
    if dtype == np.bool_:
        _unpack_bits(data, counts, unsigned)
    else:
        _decode_numbers(data, counts, unsigned, stream.is_split, stream.is_zigzag, stream.is_delta)
    return values
