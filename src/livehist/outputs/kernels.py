"""Calls of the compiled kernels, on flat contiguous arrays. They trust the offsets of rows.

Each hand-over of the GIL delays a busy event loop. So brief calls keep it, and the calls for all arrays of a partial
release it once.
"""

import ctypes
import functools
import itertools
from collections.abc import Sequence
from typing import Any, NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from livehist.model.codec import Buffer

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
    "copy_bytes": "BnBn",
    "run_calls": "qn",
}
MAX_BATCHED_PARAMETERS = 8
_MAX_BRIEF_ADDITION_LENGTH = 8192
_MAX_BRIEF_SCAN_LENGTH = 2**18
_EmptyBuffer = ctypes.c_char * 0


class Rows(NamedTuple):
    """Rows of `length` elements within a flat array: element (i, j) is at `offsets[i] + columns[j]`."""

    offsets: Offsets
    length: int
    columns: Offsets = CONTIGUOUS


class _Kernel(NamedTuple):
    engine: Any  # Owns the code.
    address: int
    with_gil: Any
    without_gil: Any


def two_sum(left: Any, right: Any) -> Any:
    """Return the rounded sum and its exact rounding error (Knuth), for scalars in a kernel or for numpy arrays."""
    total = left + right
    rounded_right = total - left
    return total, (left - (total - rounded_right)) + (right - rounded_right)


@functools.cache
def load_kernels() -> dict[str, _Kernel]:
    from livehist.outputs.object_code import create_engine  # A client that gets only small outputs needs no LLVM.

    engine = create_engine()
    kernels = {}
    for name, codes in PARAMETER_TYPES.items():
        signature = [ctypes.c_int64, *(ctypes.c_int64 if code == "n" else ctypes.c_void_p for code in codes)]
        address = engine.get_function_address(name)
        functions = (prototype(*signature)(address) for prototype in (ctypes.PYFUNCTYPE, ctypes.CFUNCTYPE))
        kernels[name] = _Kernel(engine, address, *functions)
    return kernels


def _select_kernel(name: str, rows: Rows, max_brief_length: int) -> Any:
    kernel = load_kernels()[name]
    return kernel.with_gil if len(rows.offsets) * rows.length <= max_brief_length else kernel.without_gil


def _run_batch(name: str, calls: Sequence[Sequence[Any]]) -> list[int]:
    """Call a kernel with each of `calls`, whose items are integers and arrays, and return the results."""
    if not calls:
        return []
    kernels = load_kernels()
    padding = [0] * (MAX_BATCHED_PARAMETERS - len(calls[0]))
    table = np.array([[kernels[name].address, *map(_to_integer, call), *padding] for call in calls], np.int64)
    kernels["run_calls"].without_gil(_get_pointer(table), len(table))
    return cast(list[int], table[:, 0].tolist())


def _to_integer(argument: Any) -> int:
    return argument if isinstance(argument, int) else cast(int, argument.ctypes.data)


def _get_pointer(array: Any) -> Any:
    # from_buffer takes a quarter of the time of `array.ctypes.data`, but needs a writable array.
    return _EmptyBuffer.from_buffer(array) if array.flags.writeable else array.ctypes.data


def _get_row_arguments(rows: Rows) -> tuple[Any, ...]:
    return _get_pointer(rows.offsets), len(rows.offsets), rows.length, _get_pointer(rows.columns), len(rows.columns)


def add_rows(high: Floats, low: Floats, targets: Offsets, first: Floats, second: Floats, rows: Rows) -> Floats | None:
    """Add the `rows` of `first` and `second` to the contiguous rows of `high` and `low` at the offsets `targets`.

    Returns what two terms cannot hold, in the shape (2, row count, row length), or None if that is zero throughout.
    """
    kernel = _select_kernel("add_rows", rows, _MAX_BRIEF_ADDITION_LENGTH)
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
    kernel = _select_kernel("mark_filled_rows", rows, _MAX_BRIEF_SCAN_LENGTH)
    for term in terms:
        kernel(_get_pointer(term), *_get_row_arguments(rows), _get_pointer(is_filled))
    return is_filled


def pack_pairs(pairs: Sequence[tuple[Floats, Floats]]) -> list[tuple[Bytes, Bytes]]:
    """For each (high, low), return one tag per element, and the significant bytes with `RAW_PAIR_BYTES` of padding."""
    words = np.empty(2 * TILE_LENGTH, np.int64)
    calls = [
        (high, low, len(low), len(high), _allocate(len(high)), _allocate(compute_max_packed_size(len(high))), words)
        for high, low in pairs
    ]
    packed = []
    for (*_, tags, data, _), size in zip(calls, _run_batch("pack_pairs", calls), strict=True):
        data[size : size + RAW_PAIR_BYTES] = 0
        packed.append((tags, data[: size + RAW_PAIR_BYTES]))
    return packed


def unpack_pairs(packed: Sequence[tuple[Bytes, Bytes, int]]) -> list[list[Floats]]:
    """Return the terms of each (tags, data, term count), which inverts `pack_pairs`.

    Raises `ValueError`, without reading out of bounds, if tags and data disagree.
    """
    words = np.empty(2 * TILE_LENGTH, np.int64)
    calls, terms = [], []
    for tags, data, term_count in packed:
        high, low = np.empty(len(tags)), np.empty(len(tags)) if term_count == 2 else ABSENT_TERM
        calls.append((high, low, len(low), len(high), tags, data, words, len(data) - RAW_PAIR_BYTES))
        terms.append([high, low][:term_count])
    sizes = [call[-1] for call in calls]
    if min(sizes, default=0) < 0 or _run_batch("unpack_pairs", calls) != sizes:
        raise ValueError("the tags of a packed array do not describe its data")
    return terms


def join_buffers(buffers: Sequence[Buffer]) -> Bytes:
    *offsets, size = itertools.accumulate(map(len, buffers), initial=0)
    joined = _allocate(size)
    sources = (np.frombuffer(buffer, np.uint8) for buffer in buffers)
    _run_batch("copy_bytes", [(joined, at, source, len(source)) for at, source in zip(offsets, sources, strict=True)])
    return joined


def _allocate(size: int) -> Bytes:
    return np.empty(size, np.uint8)


def compute_max_packed_size(length: int) -> int:
    return RAW_PAIR_BYTES * (length + 1)
