"""Compiled loops of the decoders. Their signatures are explicit, so they are loaded when this module is imported."""

from typing import Any

import numba
import numpy as np
from numba.core import cgutils, types
from numba.core.extending import intrinsic
from numpy.typing import NDArray

from livehist.events.decoding.root_framing import BYTE_COUNT_FLAG

# `extract_lists` copies in units of this many bytes, so both of its buffers need this much padding.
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


_load_big_endian: Any = intrinsic(_define_big_endian_load)  # An unaligned uint32.


@numba.njit("int64(uint8[::1], int64[::1], int64, uint8[::1], uint32[::1])", cache=can_cache_kernels(), nogil=True)
def extract_lists(
    content: NDArray[Any], ends: NDArray[Any], header_size: int, destination: NDArray[Any], sizes: NDArray[Any]
) -> int:
    """Concatenate the entries of `content`, each without its header, and store their `sizes` in bytes.

    `ends` has the end of each entry, or is empty if each header starts with ROOT's byte count. Return the total size,
    or -1 if the entries are out of order or do not end where the padding of `content` starts.
    """
    source_address, destination_address = np.int64(content.ctypes.data), np.int64(destination.ctypes.data)
    data_size, total, stop = len(content) - COPY_SIZE, 0, 0
    for index in range(len(sizes)):
        start = stop + header_size
        stop = ends[index] if len(ends) else stop + 4 + (_load_big_endian(source_address + stop) ^ BYTE_COUNT_FLAG)
        size = stop - start
        if size < 0 or stop > data_size or total + size + COPY_SIZE > len(destination):
            return -1
        # Most lists fit in one unit. Copying it unconditionally avoids a mispredicted branch per list.
        _copy_unit(destination_address + total, source_address + start)
        for offset in range(COPY_SIZE, size, COPY_SIZE):
            _copy_unit(destination_address + total + offset, source_address + start + offset)
        sizes[index] = size
        total += size
    return total if stop == data_size else -1


@numba.njit([f"void(uint8[:, ::1], uint{bits}[::1])" for bits in (16, 32, 64)], cache=can_cache_kernels(), nogil=True)
def join_byte_planes(planes: NDArray[Any], values: NDArray[Any]) -> None:
    """Set byte k of each value from `planes[k]`."""
    for index in range(len(values)):
        value = np.uint64(0)
        for byte_index in range(np.iinfo(values.dtype).bits // 8):  # A constant, so the outer loop is vectorized.
            value |= np.uint64(planes[byte_index, index]) << np.uint64(8 * byte_index)
        values[index] = value
