"""Compiled loops of the decoders. Their signatures are explicit, so they are loaded when this module is imported."""

from typing import Any

import numba
import numpy as np
from numba.core import cgutils, types
from numba.core.extending import intrinsic
from numpy.typing import NDArray

from livehist.events.decoding.root_framing import BYTE_COUNT_FLAG

# `extract_lists` copies in units of this many bytes, so its destination needs this much padding.
COPY_SIZE = 32


def can_cache_kernels() -> bool:
    """numba refuses `cache=True` if neither the installation nor the home directory is writable."""
    try:
        numba.njit(cache=True)(can_cache_kernels)
    except RuntimeError:
        return False
    return True


@numba.njit("void(uint32[::1], int64[::1])", cache=can_cache_kernels(), nogil=True)
def accumulate_counts(counts: NDArray[Any], offsets: NDArray[Any]) -> None:
    total = offsets[0] = 0
    stops = offsets[1:]
    for index in range(len(counts)):
        total += counts[index]
        stops[index] = total


def _define_copy_unit(typing_context: Any, destination_address: Any, source_address: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, addresses: Any) -> None:
        destination, source = (builder.inttoptr(address, cgutils.voidptr_t) for address in addresses)
        cgutils.raw_memcpy(builder, destination, source, cgutils.intp_t(COPY_SIZE), 1)

    return types.void(types.int64, types.int64), generate_code


_copy_unit: Any = intrinsic(_define_copy_unit)  # memcpy of a constant size: one vector load and store


def _define_big_endian_load(typing_context: Any, address: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, addresses: Any) -> Any:
        word = builder.load(builder.inttoptr(addresses[0], cgutils.int32_t.as_pointer()), align=1)
        return builder.zext(builder.bswap(word), addresses[0].type)

    return types.int64(types.int64), generate_code


load_big_endian: Any = intrinsic(_define_big_endian_load)  # An unaligned uint32.


def _define_byte_swap(typing_context: Any, value: Any) -> Any:
    return value(value), lambda context, builder, signature, values: builder.bswap(values[0])


swap_bytes: Any = intrinsic(_define_byte_swap)


@numba.njit(
    "int64(uint8[::1], int64, int64[::1], int64, uint8[::1], uint32[::1])", cache=can_cache_kernels(), nogil=True
)
def extract_lists(
    content: NDArray[Any],
    data_size: int,
    ends: NDArray[Any],
    header_size: int,
    destination: NDArray[Any],
    sizes: NDArray[Any],
) -> int:
    """Concatenate the entries of `content`, each without its header, and store their `sizes` in bytes.

    `ends` has the end of each entry, or is empty if each header starts with ROOT's byte count. Return the total size,
    or -1 if the entries are out of order or do not end at `data_size`.
    """
    source_address, destination_address = np.int64(content.ctypes.data), np.int64(destination.ctypes.data)
    total, stop = 0, np.int64(0)
    for index in range(len(sizes)):
        start = stop + header_size
        if start > data_size:
            return -1
        stop = ends[index] if len(ends) else stop + 4 + (load_big_endian(source_address + stop) ^ BYTE_COUNT_FLAG)
        size = stop - start
        if size < 0 or stop > data_size or total + size + COPY_SIZE > len(destination):
            return -1
        if stop + COPY_SIZE > len(content):
            for offset in range(size):
                destination[total + offset] = content[start + offset]
        else:
            # Most lists fit in one unit. Copying it unconditionally avoids a mispredicted branch per list.
            _copy_unit(destination_address + total, source_address + start)
            for offset in range(COPY_SIZE, size, COPY_SIZE):
                _copy_unit(destination_address + total + offset, source_address + start + offset)
        sizes[index] = size
        total += size
    return total if stop == data_size else -1


@numba.njit("boolean(int64[:, ::1], int64)", cache=can_cache_kernels(), nogil=True)
def are_within_file(ranges: NDArray[Any], file_size: int) -> bool:
    is_within = True
    for index in range(len(ranges)):
        is_within &= 0 <= ranges[index, 0] <= file_size and 0 < ranges[index, 1] <= file_size - ranges[index, 0]
    return is_within


@numba.njit(
    "UniTuple(int64, 2)(int64[:, ::1], int64[::1], int64, int64, int64[:, ::1], int64[::1])", cache=can_cache_kernels()
)
def _merge_ordered_ranges(
    ranges: NDArray[Any],
    order: NDArray[Any],
    max_gap: int,
    alignment: int,
    extents: NDArray[Any],
    positions: NDArray[Any],
) -> tuple[int, int]:
    count = start = stop = base = 0
    for index in order:
        offset, end = ranges[index, 0], ranges[index, 0] + ranges[index, 1]
        if not count or offset - offset % alignment > stop + max_gap:
            base, count = base + stop - start, count + 1
            start = stop = offset - offset % alignment
        stop = max(stop, end + -end % alignment)
        extents[count - 1, 0], extents[count - 1, 1], positions[index] = start, stop - start, base + offset - start
    return count, base + stop - start


def merge_ranges(
    ranges: NDArray[np.int64], max_gap: int, alignment: int = 1
) -> tuple[NDArray[np.int64], NDArray[np.int64], int]:
    """Return ascending extents that contain `ranges`, each range's position in their concatenation, and its size.

    Ranges and extents are rows of (offset, size). The extents start and end at multiples of `alignment`.
    """
    extents, positions = np.empty_like(ranges), np.empty(len(ranges), np.int64)
    count, size = _merge_ordered_ranges(ranges, ranges[:, 0].argsort(), max_gap, alignment, extents, positions)
    return extents[:count], positions, size
