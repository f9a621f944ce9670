"""Calls of the compiled kernels, on flat contiguous arrays. They trust the offsets of rows.

Each hand-over of the GIL delays a busy event loop. So brief calls keep it, and the calls for all arrays of a partial
release it once.
"""

import ctypes
import functools
import itertools
import threading
from collections.abc import Sequence
from typing import Any, NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from livehist.model.codec import Buffer
from livehist.outputs.kernels import uncompiled
from livehist.outputs.kernels.arithmetic import RAW_PAIR_BYTES
from livehist.outputs.kernels.object_code import KernelGroup, create_engine, is_compilation_pending

Floats = NDArray[np.float64]
LowTerm = NDArray[Any]  # float64 or float32
Offsets = NDArray[np.int64]
Bytes = NDArray[np.uint8]

ABSENT_TERM: Floats = np.empty(0)
CONTIGUOUS: Offsets = np.empty(0, np.int64)
TILE_LENGTH = 128
MAX_RESIDUAL_COUNT = 2048
UFUNC_NAMES = ("sinh", "cosh", "arcsinh", "arctan", "arctan2")
# "n" is an integer; the others are the numpy type codes of arrays. Every kernel returns an integer.
PARAMETER_TYPES = {
    "add_rows": "ddnqddnqnnqnddnn",
    "mark_filled_rows": "dnqnnqnB",
    "pack_pairs": "ddnnBBqq",
    "unpack_pairs": "ddnnBBqn",
    "measure_packed_size": "Bn",
    "run_calls": "qn",
    "add_regular_offsets": "qdndnnnn",
    "add_variable_offsets": "qdndnnnn",
    "add_weights": "dnqdn",
    "add_scattered": "ddndnqqnqqnqqd",
    **{f"run_{name}": "qqqq" for name in UFUNC_NAMES},
}
MAX_BATCHED_PARAMETERS = 8
_READING_KERNELS = ("add_rows", "unpack_pairs", "measure_packed_size", "run_calls")
_MAX_BRIEF_ADDITION_LENGTH = 8192
_MAX_BRIEF_SCAN_LENGTH = 2**18
_MAX_BRIEF_COPY_BYTES = 1024
_EmptyBuffer = ctypes.c_char * 0
_LOAD_LOCKS = {group: threading.Lock() for group in KernelGroup}


class Rows(NamedTuple):
    """Rows of `length` elements within a flat array: element (i, j) is at `offsets[i] + columns[j]`."""

    offsets: Offsets
    length: int
    columns: Offsets = CONTIGUOUS


class _Kernel(NamedTuple):
    engine: Any  # Owns the code.
    with_gil: Any
    without_gil: Any


def get_kernel_group(name: str) -> KernelGroup:
    return KernelGroup.READING if name in _READING_KERNELS else KernelGroup.WRITING


@functools.cache
def load_kernel(name: str) -> _Kernel:
    group = get_kernel_group(name)
    with _LOAD_LOCKS[group]:  # `functools.cache` alone would create one engine per concurrent first call.
        engine = create_engine(group)
        address = engine.get_function_address(name)
    parameters = [ctypes.c_int64 if code == "n" else ctypes.c_void_p for code in PARAMETER_TYPES[name]]
    prototypes = (ctypes.PYFUNCTYPE, ctypes.CFUNCTYPE)
    return _Kernel(engine, *(prototype(ctypes.c_int64, *parameters)(address) for prototype in prototypes))


def call_kernel(name: str, *arguments: Any) -> int:
    """Call a kernel with integers and arrays. It keeps the GIL, so daemons should not use this for long calls."""
    converted = [_get_pointer(argument) if type(argument) is np.ndarray else argument for argument in arguments]
    return cast(int, load_kernel(name).with_gil(*converted))


def _select_kernel(name: str, rows: Rows, max_brief_length: int) -> Any:
    kernel = load_kernel(name)
    return kernel.with_gil if len(rows.offsets) * rows.length <= max_brief_length else kernel.without_gil


def _run_batch(function: Any, calls: Sequence[Sequence[Any]]) -> list[int]:
    """Call a C `function` with each of `calls`, whose items are integers and arrays, and return the results."""
    if not calls:
        return []
    address = ctypes.cast(function, ctypes.c_void_p).value
    padding = [0] * (MAX_BATCHED_PARAMETERS - len(calls[0]))
    table = np.array([[address, *map(_to_integer, call), *padding] for call in calls], np.int64)
    load_kernel("run_calls").without_gil(_get_pointer(table), len(table))
    return cast(list[int], table[:, 0].tolist())


def _to_integer(argument: Any) -> int:
    return argument if isinstance(argument, int) else cast(int, argument.ctypes.data)


def _get_pointer(array: Any) -> Any:
    # from_buffer takes a quarter of the time of `array.ctypes.data`, but needs a writable array.
    return _EmptyBuffer.from_buffer(array) if array.flags.writeable else array.ctypes.data


def _get_row_arguments(rows: Rows) -> tuple[Any, ...]:
    return _get_pointer(rows.offsets), len(rows.offsets), rows.length, _get_pointer(rows.columns), len(rows.columns)


def _get_item_size(term: LowTerm) -> int:
    return term.itemsize if len(term) else 0


def add_rows(
    high: Floats, low: LowTerm, targets: Offsets, first: Floats, second: LowTerm, rows: Rows
) -> tuple[LowTerm, Floats | None]:
    """Add the `rows` of `first` and `second` to the contiguous rows of `high` and `low` at the offsets `targets`.

    Returns `low`, or its float64 replacement if float32 is not exact; and what two terms cannot hold, in the shape
    (2, row count, row length), or None if that is zero throughout.
    """
    if is_compilation_pending():
        sources = rows.offsets[:, None] + (rows.columns if len(rows.columns) else np.arange(rows.length))
        return uncompiled.add_rows(high, low, targets, [first[sources], *([second[sources]] if len(second) else [])])
    kernel = _select_kernel("add_rows", rows, _MAX_BRIEF_ADDITION_LENGTH)
    arrays = map(_get_pointer, (targets, first, second))
    arguments = (*arrays, _get_item_size(second), *_get_row_arguments(rows), _get_pointer(np.empty(TILE_LENGTH)))
    step = -1
    while (step := kernel(_get_pointer(high), _get_pointer(low), low.itemsize, *arguments, None, False, step)) >= 0:
        if low.itemsize == 8:
            residuals = np.zeros((2, len(rows.offsets), rows.length))
            kernel(_get_pointer(high), _get_pointer(low), low.itemsize, *arguments, _get_pointer(residuals), True, step)
            return low, residuals
        low = low.astype(np.float64)
    return low, None


def find_filled_rows(terms: list[Floats], rows: Rows) -> NDArray[np.bool_]:
    """Return a mask of the rows that are non-zero in any of `terms`."""
    is_filled = np.zeros(len(rows.offsets), np.bool_)
    kernel = _select_kernel("mark_filled_rows", rows, _MAX_BRIEF_SCAN_LENGTH)
    for term in terms:
        kernel(_get_pointer(term), term.itemsize, *_get_row_arguments(rows), _get_pointer(is_filled))
    return is_filled


def pack_pairs(pairs: Sequence[tuple[Floats, LowTerm]], destination: Bytes) -> list[tuple[Bytes, Bytes]]:
    """For each (high, low), return one tag per element, and the significant bytes with `RAW_PAIR_BYTES` of padding.

    The latter are consecutive slices of `destination`, which must have the `compute_max_packed_size` of every pair.
    """
    words, end = np.empty(2 * TILE_LENGTH, np.int64), np.zeros(1, np.int64)
    calls = [
        (high, low, _get_item_size(low), len(high), np.empty(len(high), np.uint8), destination, end, words)
        for high, low in pairs
    ]
    data = np.split(destination, _run_batch(load_kernel("pack_pairs").without_gil, calls))
    return [(tags, data[index]) for index, (*_, tags, _, _, _) in enumerate(calls)]


def unpack_pairs(packed: Sequence[tuple[Bytes, Bytes, int]], low_dtype: type = np.float32) -> list[list[Floats]]:
    """Return the terms of each (tags, data, term count), which inverts `pack_pairs`.

    A low term is float64 if `low_dtype` is not exact. Raises `ValueError`, without reading out of bounds, if tags and
    data disagree.
    """
    if is_compilation_pending():
        return list(itertools.starmap(uncompiled.unpack_pair, packed))
    words = np.empty(2 * TILE_LENGTH, np.int64)
    calls, terms = [], []
    for tags, data, term_count in packed:
        high, low = np.empty(len(tags)), np.empty(len(tags), low_dtype) if term_count == 2 else ABSENT_TERM
        calls.append((high, low, _get_item_size(low), len(high), tags, data, words, len(data) - RAW_PAIR_BYTES))
        terms.append([high, low][:term_count])
    sizes = _run_batch(load_kernel("unpack_pairs").without_gil, calls)
    if failed := [index for index, size in enumerate(sizes) if size < 0 or size != calls[index][-1]]:
        if low_dtype is np.float64:
            raise ValueError("the tags of a packed array do not describe its data")
        calls.clear()
        for index in failed:
            terms[index].clear()  # The second attempt reuses the memory.
        for index, wide_terms in zip(failed, unpack_pairs([packed[i] for i in failed], np.float64), strict=True):
            terms[index] = wide_terms
    return terms


def measure_packed_sizes(tags_by_pair: Sequence[Bytes]) -> list[int]:
    """Return the size of the data, padding included, that each array of tags describes."""
    if is_compilation_pending():
        return list(map(uncompiled.measure_packed_size, tags_by_pair))
    return _run_batch(load_kernel("measure_packed_size").without_gil, [(tags, len(tags)) for tags in tags_by_pair])


def join_buffers(buffers: Sequence[Buffer], destination: Bytes) -> None:
    groups = itertools.groupby(buffers, lambda buffer: len(buffer) <= _MAX_BRIEF_COPY_BYTES)
    buffers = [buffer for is_brief, group in groups for buffer in ([b"".join(group)] if is_brief else group)]
    *offsets, _ = itertools.accumulate(map(len, buffers), initial=0)
    calls = [
        (destination[offset:], np.frombuffer(buffer, np.uint8), len(buffer))
        for offset, buffer in zip(offsets, buffers, strict=True)
    ]
    _run_batch(ctypes.memmove, calls)


def compute_max_packed_size(length: int) -> int:
    return RAW_PAIR_BYTES * (length + 1)
