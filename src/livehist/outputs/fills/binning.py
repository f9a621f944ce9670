"""Finds the bins of coordinates as boost-histogram does, and reuses them while the coordinates repeat."""

import functools
import math
import threading
from collections.abc import Hashable, Sequence
from typing import Any

import boost_histogram as bh
import cachetools
import numpy as np
from numpy.typing import NDArray

from livehist.environment.library_patches import UnsupportedInputError, check_supported
from livehist.outputs.kernels.calls import Offsets, call_kernel

CoreAxis = Any  # The C++ object in the `_ax` attribute of an axis.
_core: Any = bh._core.axis
_REGULAR_TYPES = (_core.regular_uoflow, _core.regular_uflow, _core.regular_oflow, _core.regular_none)
_VARIABLE_TYPES = (_core.variable_uoflow, _core.variable_uflow, _core.variable_oflow, _core.variable_none)
_INTEGER_TYPES = (_core.integer_uoflow, _core.integer_uflow, _core.integer_oflow, _core.integer_none)
_COMPILED_TYPES = frozenset(_REGULAR_TYPES + _VARIABLE_TYPES + _INTEGER_TYPES)
_DTYPE_KINDS_BY_PREFIX = {"regular": "biuf", "variable": "biuf", "boolean": "b", "category_str": "U", "": "biu"}
_MAX_CACHE_BYTES = 32 << 20
_MIN_CACHE_ENTRY_BYTES = 32 << 10
_KEY_SAMPLE_COUNT = 16


@functools.cache
def _get_dtype_kinds(axis_type: type) -> str:
    return next(kinds for prefix, kinds in _DTYPE_KINDS_BY_PREFIX.items() if axis_type.__name__.startswith(prefix))


def _check_values(axis: CoreAxis, values: NDArray[Any]) -> None:
    axis_type: type = type(axis)
    if values.dtype.kind not in _get_dtype_kinds(axis_type):
        raise UnsupportedInputError
    if values.dtype.kind in "iu" and not axis.traits_continuous and values.size:
        limits = (int(values.min()), int(values.max())) if values.ndim else (int(values),)
        check_supported(all(abs(limit) < 2**30 for limit in limits))  # The library computes with int32, which can wrap.


def find_indexes(axis: CoreAxis, values: NDArray[Any]) -> Any:
    """Return the index of each value, counted from the underflow bin. One outside `axis.extent` has no bin."""
    _check_values(axis, values)
    check_supported(not (axis.traits_growth and axis.traits_continuous))  # It would grow instead of using a flow bin.
    try:
        return axis.index(values if values.ndim else values.item()) + axis.traits_underflow
    except KeyError:  # An unknown category.
        if values.ndim:
            raise UnsupportedInputError from None
        return axis.size


def _select_kernel(axis: CoreAxis) -> tuple[str, NDArray[np.float64]]:
    if type(axis) in _VARIABLE_TYPES:
        return "add_variable_offsets", axis.__getstate__()[1]
    if type(axis) in _INTEGER_TYPES:  # Each integer is at the center of a regular bin.
        return "add_regular_offsets", np.array([axis.value(0) - 0.5, axis.size])
    return "add_regular_offsets", np.array(axis.__getstate__()[-2:])


class EntryBins:
    """`offsets` has the sum of index times stride over `axes` for each entry of a fill, or -1 if it has no bin."""

    def __init__(self, axes: Sequence[CoreAxis], coordinates: Sequence[NDArray[Any]], strides: Sequence[int]) -> None:
        self.offsets: Offsets = np.zeros(len(coordinates[0]), np.int64)
        self.bin_count = math.prod(axis.extent for axis in axes)
        for axis, values, stride in zip(axes, coordinates, strides, strict=True):
            if type(axis) in _COMPILED_TYPES:
                _check_values(axis, values)
                kernel_name, parameters = _select_kernel(axis)
                binning = parameters, axis.size, axis.traits_underflow, axis.traits_overflow, stride
                call_kernel(kernel_name, self.offsets, convert_to_floats(values), len(values), *binning)
                continue
            indexes = find_indexes(axis, values).astype(np.int64)
            has_bin = (indexes >= 0) & (indexes < axis.extent)
            if axis.traits_growth and not has_bin.all():
                raise UnsupportedInputError
            self.offsets = np.where(has_bin & (self.offsets >= 0), self.offsets + indexes * stride, -1)

    @functools.cached_property
    def distinct_offsets(self) -> Offsets:
        """The sorted offsets that occur. This and `positions` need strides without gaps."""
        is_filled = np.zeros(self.bin_count + 1, np.bool_)
        is_filled[self.offsets] = True
        return np.flatnonzero(is_filled[:-1])

    @functools.cached_property
    def positions(self) -> Offsets:
        """The position of each entry in `distinct_offsets`, or -1."""
        position_by_offset = np.empty(self.bin_count + 1, np.int64)
        position_by_offset[self.distinct_offsets] = np.arange(len(self.distinct_offsets))
        position_by_offset[-1] = -1
        return position_by_offset[self.offsets]


def convert_to_floats(values: Any) -> NDArray[np.float64]:
    floats = np.ascontiguousarray(values, np.float64)
    return floats if floats.flags.aligned else floats.copy()


def _get_binning_key(axis: CoreAxis) -> tuple[Any, ...]:
    state = axis.__getstate__()
    if type(axis) is _core.regular_trans and state[2] not in ("_log_fn", "_sqrt_fn"):
        raise UnsupportedInputError  # A user's transform may depend on mutable state.
    fields = [field.tobytes() if type(field) is np.ndarray else field for field in state if type(field) is not dict]
    return type(axis), *fields


_CacheEntry = tuple[list[bytearray], EntryBins] | None


def _get_entry_size(entry: _CacheEntry) -> int:
    size = 0 if entry is None else sum(map(len, entry[0])) + 3 * entry[1].offsets.nbytes
    return max(size, _MIN_CACHE_ENTRY_BYTES)


_cache: cachetools.LRUCache[Hashable, _CacheEntry] = cachetools.LRUCache(_MAX_CACHE_BYTES, _get_entry_size)
_cache_lock = threading.Lock()


def locate_entries(
    axes: Sequence[CoreAxis], coordinates: Sequence[NDArray[Any]], strides: Sequence[int], is_optional: bool
) -> EntryBins:
    """Return the bins of an earlier call only if every byte of `coordinates` equals a private copy.

    The copy is made when a key occurs for the second time, so that coordinates that are used once cost nothing extra.
    With `is_optional`, such coordinates are declined if boost-histogram's own fill would bin them faster.
    """
    coordinates = [np.ascontiguousarray(values) for values in coordinates]
    entry_count = len(coordinates[0])
    samples = [(values.dtype, values[:: entry_count // _KEY_SAMPLE_COUNT + 1].tobytes()) for values in coordinates]
    key = (entry_count, *map(_get_binning_key, axes), *strides, *samples)
    with _cache_lock:
        is_repeated, entry = key in _cache, _cache.setdefault(key, None)
    if entry is not None and entry[0] == [values.data for values in coordinates]:  # A bytearray compares with memcmp.
        return entry[1]
    if is_optional and not is_repeated and not _COMPILED_TYPES.issuperset(map(type, axes)):
        raise UnsupportedInputError
    bins = EntryBins(axes, coordinates, strides)
    entry = ([bytearray(values.data) for values in coordinates], bins) if is_repeated else None
    with _cache_lock:
        _cache[key] = entry if _get_entry_size(entry) <= _MAX_CACHE_BYTES else None
    return bins
