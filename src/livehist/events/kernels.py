"""Compiled loops of the decoders. Each has one signature, so it is loaded when this module is imported."""

from typing import Any

import numba
import numpy as np
from numpy.typing import NDArray


@numba.njit("void(uint32[::1], int64[::1])", cache=True, nogil=True)
def accumulate_counts(counts: NDArray[Any], offsets: NDArray[Any]) -> None:
    total = offsets[0] = 0
    stops = offsets[1:]
    for index in range(len(counts)):
        total += counts[index]
        stops[index] = total


@numba.njit("int64(uint8[::1], int64[::1], int64, uint8[::1])", cache=True, nogil=True)
def strip_headers(content: NDArray[Any], sizes: NDArray[Any], header_size: int, destination: NDArray[Any]) -> Any:
    """Copy lists of `sizes` bytes, each preceded by `header_size` bytes, and return the number of bytes copied."""
    read_position = write_position = np.uint64(0)
    for signed_size in sizes:
        size = np.uint64(signed_size)  # Unsigned indexes need no wraparound check, so the copy is vectorized.
        read_position += np.uint64(header_size)
        for index in range(size):
            destination[write_position + index] = content[read_position + index]
        read_position += size
        write_position += size
    return write_position
