"""Calls of the compiled kernels, on flat contiguous arrays. They release the GIL and trust the offsets of rows."""

import ctypes
import functools
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Offsets = NDArray[np.int64]
Bytes = NDArray[np.uint8]

ABSENT_TERM: Floats = np.empty(0)
CONTIGUOUS: Offsets = np.empty(0, np.int64)
TILE_LENGTH = 128
RAW_PAIR_BYTES = 16
# "n" is an integer; the others are the numpy type codes of arrays. Every kernel returns an integer.
PARAMETER_TYPES = {
    "add_rows": "ddqddnqnnqnddn",
    "mark_filled_rows": "dqnnqnB",
    "pack_pairs": "ddnnBBq",
    "unpack_pairs": "ddnnBBqn",
}
_EmptyBuffer = ctypes.c_char * 0


class Rows(NamedTuple):
    """Rows of `length` elements within a flat array: element (i, j) is at `offsets[i] + columns[j]`."""

    offsets: Offsets
    length: int
    columns: Offsets = CONTIGUOUS


def two_sum(left: Any, right: Any) -> Any:
    """Return the rounded sum and its exact rounding error (Knuth), for scalars in a kernel or for numpy arrays."""
    total = left + right
    rounded_right = total - left
    return total, (left - (total - rounded_right)) + (right - rounded_right)


@functools.cache
def load_kernels() -> dict[str, Any]:
    from livehist.outputs.object_code import create_engine  # A client that gets only small outputs needs no LLVM.

    engine = create_engine()
    kernels: dict[str, Any] = {}
    for name, codes in PARAMETER_TYPES.items():
        parameters = [ctypes.c_int64 if code == "n" else ctypes.c_void_p for code in codes]
        kernels[name] = ctypes.CFUNCTYPE(ctypes.c_int64, *parameters)(engine.get_function_address(name))
        kernels[name].engine = engine
    return kernels


def _get_pointer(array: Any) -> Any:
    # from_buffer takes a quarter of the time of `array.ctypes.data`, but needs a writable array.
    return _EmptyBuffer.from_buffer(array) if array.flags.writeable else array.ctypes.data


def _get_row_arguments(rows: Rows) -> tuple[Any, ...]:
    return _get_pointer(rows.offsets), len(rows.offsets), rows.length, _get_pointer(rows.columns), len(rows.columns)


def add_rows(high: Floats, low: Floats, targets: Offsets, first: Floats, second: Floats, rows: Rows) -> Floats | None:
    """Add the `rows` of `first` and `second` to the contiguous rows of `high` and `low` at the offsets `targets`.

    Returns what two terms cannot hold, in the shape (2, row count, row length), or None if that is zero throughout.
    """
    kernel = load_kernels()["add_rows"]
    arrays = map(_get_pointer, (high, low, targets, first, second))
    arguments = (*arrays, 2 if len(second) else 1, *_get_row_arguments(rows), _get_pointer(np.empty(TILE_LENGTH)))
    if (step := kernel(*arguments, None, -1)) < 0:
        return None
    residuals = np.zeros((2, len(rows.offsets), rows.length))
    kernel(*arguments, _get_pointer(residuals), step)
    return residuals


def find_filled_rows(terms: list[Floats], rows: Rows) -> NDArray[np.bool_]:
    """Return a mask of the rows that are non-zero in any of `terms`."""
    is_filled = np.zeros(len(rows.offsets), np.bool_)
    for term in terms:
        load_kernels()["mark_filled_rows"](_get_pointer(term), *_get_row_arguments(rows), _get_pointer(is_filled))
    return is_filled


def _get_packing_arguments(high: Floats, low: Floats, tags: Bytes, data: Bytes) -> tuple[Any, ...]:
    words = np.empty(2 * TILE_LENGTH, np.int64)
    return _get_pointer(high), _get_pointer(low), len(low), len(high), *map(_get_pointer, (tags, data, words))


def pack_pairs(high: Floats, low: Floats) -> tuple[Bytes, Bytes]:
    """Return one tag per element of `high + low`, and the significant bytes with `RAW_PAIR_BYTES` of padding."""
    tags, data = np.empty(len(high), np.uint8), np.empty(compute_max_packed_size(len(high)), np.uint8)
    data = data[: load_kernels()["pack_pairs"](*_get_packing_arguments(high, low, tags, data)) + RAW_PAIR_BYTES]
    data[-RAW_PAIR_BYTES:] = 0
    return tags, data


def unpack_pairs(tags: Bytes, data: Bytes, term_count: int) -> list[Floats]:
    """Invert `pack_pairs`. Raises `ValueError`, without reading out of bounds, if `tags` and `data` disagree."""
    high, low = np.empty(len(tags)), np.empty(len(tags)) if term_count == 2 else ABSENT_TERM
    size = len(data) - RAW_PAIR_BYTES
    if size < 0 or load_kernels()["unpack_pairs"](*_get_packing_arguments(high, low, tags, data), size) != size:
        raise ValueError(f"the tags of a packed array do not describe its {size} bytes of data")
    return [high, low][:term_count]


def compute_max_packed_size(length: int) -> int:
    return RAW_PAIR_BYTES * (length + 1)
