"""Compiled loops of the decoders. Their signatures are explicit, so they are loaded when this module is imported."""

from typing import Any

import numba
import numpy as np
from numba.core import cgutils, types
from numba.core.extending import intrinsic
from numpy.typing import NDArray

# `extract_lists` copies in units of this many bytes, so both of its buffers need this much padding.
COPY_SIZE = 32


def _can_cache() -> bool:
    """numba refuses `cache=True` if neither the installation nor the home directory is writable."""
    try:
        numba.njit(cache=True)(_can_cache)
    except RuntimeError:
        return False
    return True


@numba.njit("void(uint32[::1], int64[::1])", cache=_can_cache(), nogil=True)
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


@numba.njit("int64(uint8[::1], int64[::1], int64, uint8[::1], uint32[::1])", cache=_can_cache(), nogil=True)
def extract_lists(
    content: NDArray[Any], positions: NDArray[Any], header_size: int, destination: NDArray[Any], sizes: NDArray[Any]
) -> int:
    """Concatenate the entries between `positions`, each without its header, and store their `sizes` in bytes.

    Return the total size, or -1 if the positions are out of order or out of bounds.
    """
    source_address, destination_address = np.int64(content.ctypes.data), np.int64(destination.ctypes.data)
    total = 0
    for index in range(len(sizes)):
        start, stop = positions[index] + header_size, positions[index + 1]
        size = stop - start
        if start < 0 or size < 0 or stop + COPY_SIZE > len(content) or total + size + COPY_SIZE > len(destination):
            return -1
        # Most lists fit in one unit. Copying it unconditionally avoids a mispredicted branch per list.
        _copy_unit(destination_address + total, source_address + start)
        for offset in range(COPY_SIZE, size, COPY_SIZE):
            _copy_unit(destination_address + total + offset, source_address + start + offset)
        sizes[index] = size
        total += size
    return total


@numba.njit([f"void(uint8[:, ::1], uint{bits}[::1])" for bits in (16, 32, 64)], cache=_can_cache(), nogil=True)
def join_byte_planes(planes: NDArray[Any], values: NDArray[Any]) -> None:
    """Set byte k of each value from `planes[k]`."""
    values[:] = 0
    for byte_index in range(len(planes)):
        plane, shift = planes[byte_index], np.uint8(8 * byte_index)
        for index in range(len(values)):
            values[index] |= plane[index] << shift
