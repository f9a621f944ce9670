"""Fills of `Double` and `Weight` histograms. Each bin gets the additions of boost-histogram, in the same order."""

import ctypes
from collections.abc import Sequence
from typing import Any

import boost_histogram as bh
import numpy as np

from livehist.environment.library_patches import UnsupportedInputError
from livehist.outputs.fills.binning import EntryBins, convert_to_floats, find_indexes, locate_entries
from livehist.outputs.fills.sparse_storage import CORE_SLOT, FIELD_COUNT_BY_CORE_TYPE, SHARED_CORE_BY_ID, SparseStorage
from livehist.outputs.kernels.calls import Floats, call_kernel
from livehist.outputs.nodes.axes import list_strides
from livehist.system.linux import libc

_NUMBER_TYPES = (int, float, np.integer, np.floating, np.bool_)


def is_array(value: Any) -> bool:
    return type(value) is np.ndarray and value.ndim > 0


def broadcast_scalars(storage: Any, coordinates: Any) -> Any:
    """Expand the scalars that follow an array on an axis without both flow bins.

    With such a scalar, boost-histogram drops each block of 16,384 entries whose first entry has no bin.
    """
    for index, values in enumerate(coordinates[: storage.rank() - 1]):
        if is_array(values) and not all(map(is_array, later := coordinates[index + 1 :])):
            axis = storage.axis(index)
            if not (axis.traits_underflow and axis.traits_overflow):
                expanded = (np.full(len(values), item) if np.ndim(item) == 0 else item for item in later)
                return *coordinates[: index + 1], *expanded
    return coordinates


def collapse_constant_strings(coordinates: Any) -> Any:
    """Replace each array that repeats one string by that string, if a numeric array has the same shape."""
    arrays = list(filter(is_array, coordinates))
    shapes = {values.shape for values in arrays if values.dtype.kind in "biuf" and values.ndim == 1 and len(values)}
    return tuple(
        str(values[0]) if is_array(values) and values.shape in shapes and _is_constant_string(values) else values
        for values in coordinates
    )


def _is_constant_string(values: Any) -> bool:
    if values.dtype.kind != "U" or not values[0].isascii() or "\0" in values[0]:
        return False  # The library converts these specially.
    values = np.ascontiguousarray(values)
    return not libc.memcmp(values.ctypes, values[1:].ctypes, ctypes.c_size_t(values.nbytes - values.itemsize))


def _convert_scalar(value: Any) -> Any:
    if not isinstance(value, (str, np.ndarray, *_NUMBER_TYPES)) or (isinstance(value, str) and "\0" in value):
        raise UnsupportedInputError
    return np.asarray(value)


class Filler:
    """Fills `storage`, a C++ histogram or a `SparseStorage`. A new category replaces the former by the latter.

    Every call of `add_entries` must have the same, unmodified coordinate arrays; scalars and weights may differ.
    """

    def __init__(self, storage: Any, is_single_fill: bool = False) -> None:
        self._is_single_fill = is_single_fill
        self.storage = storage
        self._has_grown = False
        self._bins_by_strides: dict[tuple[int, ...], EntryBins] = {}
        core_type = storage.core_type if type(storage) is SparseStorage else type(storage)
        self.field_count = FIELD_COUNT_BY_CORE_TYPE.get(core_type, 0)

    def add_entries(self, coordinates: Sequence[Any], weight: Any) -> None:
        """Raise `UnsupportedInputError` for any arguments that are invalid or that boost-histogram treats specially."""
        axes = [self.storage.axis(index) for index in range(self.storage.rank())]
        array_axes = [index for index, values in enumerate(coordinates) if is_array(values)]
        if not self.field_count or not array_axes or len(coordinates) != len(axes):
            raise UnsupportedInputError
        arrays = [coordinates[index] for index in array_axes]
        weights = _convert_weights(weight, arrays)
        scalars = {index: _convert_scalar(value) for index, value in enumerate(coordinates) if index not in array_axes}
        key = {index: find_indexes(axes[index], value) for index, value in scalars.items()}
        growing_axes = [index for index in key if not 0 <= key[index] < axes[index].extent]
        if any(axes[index].traits_ordered or not axes[index].traits_growth for index in growing_axes):
            raise UnsupportedInputError
        if id(self.storage) in SHARED_CORE_BY_ID and any(axis.traits_growth for axis in axes):
            raise UnsupportedInputError

        sparse = self.storage if type(self.storage) is SparseStorage else None
        if sparse and sparse.rows and sparse.key_axes != list(key):
            raise UnsupportedInputError
        core = sparse.core if sparse else self.storage
        core_extents = [0 if core is None else core.axis(index).extent for index in range(len(axes))]
        is_in_core = core is not None and all(key[index] < core_extents[index] for index in key)
        row_extents = [1 if index in key else axis.extent for index, axis in enumerate(axes)]
        strides = list_strides(core_extents if is_in_core else row_extents)
        if (array_strides := tuple(strides[index] for index in array_axes)) not in self._bins_by_strides:
            is_optional = self._is_single_fill and is_in_core and not sparse
            self._bins_by_strides[array_strides] = locate_entries(
                [axes[index] for index in array_axes], arrays, array_strides, is_optional
            )
        bins = self._bins_by_strides[array_strides]
        if not len(weights):
            return

        if is_in_core:
            start = self.field_count * sum(key[index] * strides[index] for index in key)
            sums, positions = core.view(True).ravel("F").view(np.float64)[start:], bins.offsets
        else:
            self.storage = sparse or SparseStorage(type(core), axes, core if core.size() else None)
            self.storage.key_axes = list(key)
            for index in growing_axes:
                self.storage.add_category(index, scalars[index].item())
                self._has_grown = True
            sums, positions = self.storage.reserve_row(tuple(key.values()), bins)
        call_kernel("add_weights", sums, self.field_count, positions, weights, len(weights))

    def update_histogram(self, histogram: Any, is_weighted: bool) -> None:
        """Give `storage` back to its owner, which can hold a `SparseStorage` only if `patches` are installed."""
        if is_weighted and self.field_count == 1:
            histogram._variance_known = False
        if self._has_grown:
            histogram._hist = self.storage.build_core() if vars(bh.Histogram)["_hist"] is CORE_SLOT else self.storage
            histogram.axes = histogram._generate_axes_()


def _convert_weights(weight: Any, arrays: list[Any]) -> Floats:
    """Return one weight per entry, after checking that it and `arrays` are numeric and have the same length."""
    shape = (len(arrays[0]),)
    weights = weight if is_array(weight) else np.full(shape, _convert_scalar(1.0 if weight is None else weight))
    if any(values.shape != shape or values.dtype.kind not in "biuf" for values in (weights, *arrays)):
        raise UnsupportedInputError
    return convert_to_floats(weights)
