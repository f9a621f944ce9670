"""Arithmetic on the offsets and indexes of layouts. Any invalid index raises `UnsupportedInputError`.

The fields of a selected collection share its `Index` objects, so the indexes that derive from them are computed once.
Values are never cached, because numpy views can modify them.
"""

import functools
import weakref
from collections.abc import Callable
from typing import Any, TypeVar

import numpy as np
from awkward._backends.numpy import NumpyBackend
from awkward._nplikes.virtual import VirtualNDArray
from awkward.index import Index, Index64
from numpy.typing import NDArray

from livehist.environment.library_patches import check_supported
from livehist.fast_awkward import kernels
from livehist.fast_awkward.kernels import BLOCK_LENGTH, Indexes

BACKEND = NumpyBackend.instance()

Result = TypeVar("Result")

_UNSIGNED_TYPES = {size: np.dtype(f"u{size}") for size in (1, 2, 4, 8)}


class _DerivedIndexes(dict[Any, Any]):
    def __reduce__(self) -> tuple[Any, ...]:
        return _DerivedIndexes, ()


def get_buffer(owner: Any, dtype: Any = None) -> NDArray[Any]:
    """Return the data of an `Index` or a `NumpyArray` as an array that the kernels accept."""
    buffer: NDArray[Any] = owner._data.materialize() if type(owner._data) is VirtualNDArray else owner._data
    check_supported(type(buffer) is np.ndarray and buffer.ndim == 1 and (dtype is None or buffer.dtype == dtype))
    check_supported((flags := buffer.flags).c_contiguous and flags.aligned)
    return buffer


def get_indexes(index: Any) -> Indexes:
    return index._data if "_derived" in index.__dict__ else get_buffer(index, np.int64)


def create_index(data: Indexes) -> Index:
    """Wrap a new contiguous array that nothing else refers to."""
    index = object.__new__(Index64)
    index.__dict__ = {"_data": data, "_nplike": BACKEND.nplike, "_metadata": None, "_derived": _DerivedIndexes()}
    return index


def make_cacheable(index: Index) -> Index:
    return index if "_derived" in index.__dict__ else create_index(get_indexes(index).copy())


def _cache_in_first_index(function: Callable[..., Result]) -> Callable[..., Result]:
    """Cache a function of indexes for the lifetime of the first, unless one may wrap an array of the user's."""

    @functools.wraps(function)
    def get_result(first: Any, *others: Any) -> Result:
        cache: dict[Any, Result] | None = first.__dict__.get("_derived")
        key = (function.__name__, *map(weakref.ref, others))  # Strong references would form cycles.
        if cache is not None and key in cache:
            return cache[key]
        result = function(first, *others)
        if cache is not None and all("_derived" in vars(item) or type(item._data) is VirtualNDArray for item in others):
            cache[key] = result
        return result

    return get_result


def gather_values(values: NDArray[Any], indexes: Indexes) -> NDArray[Any]:
    """Return `values[indexes]`, for indexes that are not negative."""
    check_supported(values.itemsize in _UNSIGNED_TYPES)
    result, bits = np.empty(len(indexes), values.dtype), _UNSIGNED_TYPES[values.itemsize]
    check_supported(kernels.gather_values(values.view(bits), indexes, result.view(bits)))
    return result


def count_true_before(flags: NDArray[np.bool_], positions: Indexes) -> Indexes:
    """Return the number of true `flags` before each of the ascending `positions`."""
    counts = np.empty(len(positions), np.int64)
    check_supported(kernels.count_preceding(flags.view(np.uint8), positions, counts))
    return counts


def compute_offsets(starts: Indexes, stops: Indexes) -> Indexes:
    offsets = np.empty(len(starts) + 1, np.int64)
    check_supported(len(starts) == len(stops) and kernels.accumulate_lengths(starts, stops, offsets))
    return offsets


def expand_ranges(first_values: Indexes, offsets: Indexes, step: int) -> Index:
    result = np.empty(offsets[-1] + BLOCK_LENGTH, np.int64)
    kernels.expand_ranges(first_values, offsets, step, result)
    return create_index(result[:-BLOCK_LENGTH])


@_cache_in_first_index
def compute_parents(offsets: Index) -> Index:
    """Return, for each item, the index of its list. `offsets` start at 0."""
    return expand_ranges(np.arange(offsets.length - 1), get_indexes(offsets), step=0)


@_cache_in_first_index
def pack_ranges(starts: Index, stops: Index) -> tuple[Index, Index | None]:
    """Return the offsets of the lists once they are contiguous, and the positions of their items if those move."""
    offsets = compute_offsets(get_indexes(starts), get_indexes(stops))
    is_packed = (offsets[:-1] == get_indexes(starts)).all()
    return create_index(offsets), None if is_packed else expand_ranges(get_indexes(starts), offsets, step=1)


@_cache_in_first_index
def select_ranges(selection: Index, offsets: Index) -> tuple[Index, Index]:
    """Return the starts and stops of the selected lists."""
    bounds, positions = get_indexes(offsets), get_indexes(selection)
    return create_index(gather_values(bounds[:-1], positions)), create_index(gather_values(bounds[1:], positions))


@_cache_in_first_index
def compose_indexes(outer: Index, inner: Index) -> Index:
    """Return `inner[outer]`."""
    check_supported(not inner._metadata)
    return create_index(gather_values(get_indexes(inner), get_indexes(outer)))


@_cache_in_first_index
def compose_optional_indexes(outer: Index, inner: Index) -> Index:
    """Return `inner[outer]`, with -1 where `outer` is negative."""
    result = np.empty(len(get_indexes(outer)), np.int64)
    check_supported(inner.length and kernels.gather_optional_indexes(get_indexes(inner), get_indexes(outer), result))
    return create_index(result)


def enumerate_valid(is_valid: NDArray[np.bool_]) -> Any:
    """Return an index that numbers the valid items and is -1 elsewhere. Its `valid_positions` is its inverse."""
    positions, numbers = is_valid.nonzero()[0], np.full(len(is_valid), -1)
    numbers[positions] = np.arange(len(positions))
    index: Any = create_index(numbers)
    index.valid_positions = create_index(positions)
    return index


@_cache_in_first_index
def intersect_optional_indexes(*indexes: Index) -> Any:
    """Apply `enumerate_valid` to the positions at which no index is negative."""
    return enumerate_valid(functools.reduce(np.logical_and, [get_indexes(index) >= 0 for index in indexes]))


@_cache_in_first_index
def find_distinct(index: Index) -> tuple[Index, Index]:
    """Return (distinct, inverse) such that `distinct[inverse]` equals `index`."""
    values = get_indexes(index)
    distinct, inverse = np.empty_like(values), np.empty_like(values)
    check_supported((limit := values.max(initial=0) + 1) < 2**31)
    count = kernels.find_distinct(values, np.zeros(limit, np.int32), distinct, inverse)
    check_supported(count >= 0)
    return create_index(distinct[:count].copy()), create_index(inverse)
