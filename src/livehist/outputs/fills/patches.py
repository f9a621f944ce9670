"""Routes `Histogram.fill` through `Filler`, and delays the allocation of large storages.

All Python code reaches a histogram's bins through its private `_hist` attribute, so boost-histogram's version is
pinned. A property of that name materializes a `SparseStorage`, which no other code can therefore observe.
"""

import copy
import functools
import math
from contextlib import ExitStack, suppress
from typing import Any

import boost_histogram as bh
import numpy as np
from boost_histogram._utils import cast
from boost_histogram.histogram import _fill_cast

from livehist.environment.library_patches import UnsupportedInputError, is_patching_enabled
from livehist.outputs.conversion.histograms import WEIGHTED_MEAN_FLAG
from livehist.outputs.fills.filler import Filler, broadcast_scalars, collapse_constant_strings, is_array
from livehist.outputs.fills.sparse_storage import (
    CORE_SLOT,
    FIELD_COUNT_BY_CORE_TYPE,
    SHARED_CORE_BY_ID,
    SparseStorage,
    materialize_storage,
)

# Below these, boost-histogram's lower cost per call wins.
MIN_ENTRY_COUNT = 8192
MIN_DELAYED_BIN_COUNT = 2**14
MIN_GROWING_BIN_COUNT = 512

_initialize_stock: Any = bh.Histogram.__init__
_fill_stock: Any = bh.Histogram.fill
_compute_stock: Any = bh.Histogram._compute_inplace_op


@functools.wraps(_initialize_stock)
def _initialize_histogram(self: Any, *axes: Any, storage: Any = None, **options: Any) -> None:
    bin_count = math.prod(axis.extent if isinstance(axis, bh.axis.Axis) else 0 for axis in axes)
    if bin_count >= MIN_DELAYED_BIN_COUNT and len(axes) <= bh._core.hist._axes_limit:
        for core_type in FIELD_COUNT_BY_CORE_TYPE:
            if isinstance(bh.storage.Double() if storage is None else storage, core_type._storage_type):
                _initialize_stock(self, storage=storage, **options)
                self._hist = SparseStorage(core_type, [copy.copy(axis._ax) for axis in axes])
                self.axes = self._generate_axes_()
                return
    _initialize_stock(self, *axes, storage=storage, **options)
    if axes and isinstance(axes[0], bh.Histogram):
        SHARED_CORE_BY_ID[id(self._hist)] = self._hist


def _is_filler_faster(storage: Any, coordinates: Any) -> bool:
    if any(is_array(item) and len(item) >= MIN_ENTRY_COUNT for item in coordinates):
        return True
    if type(storage) is not SparseStorage and 0 < storage.size() < MIN_GROWING_BIN_COUNT:
        return False
    axes = [storage.axis(index) for index in range(storage.rank())]
    bin_count = math.prod(axis.extent for axis in axes if not axis.traits_growth)
    if any(axis.traits_growth for axis in axes):
        return type(storage) is SparseStorage or bool(bin_count >= MIN_GROWING_BIN_COUNT)
    if type(storage) is not SparseStorage:
        return False
    storage.small_fill_count += 1  # Stay sparse until these calls have cost as much as the dense bins would.
    return bool(storage.small_fill_count * MIN_ENTRY_COUNT < bin_count)


@functools.wraps(_fill_stock)
def _fill_histogram(self: Any, *values: Any, weight: Any = None, sample: Any = None, threads: Any = None) -> Any:
    storage, weight = CORE_SLOT.__get__(self), _fill_cast(weight)
    coordinates = collapse_constant_strings(_fill_cast(values))
    if sample is None and threads is None and _is_filler_faster(storage, coordinates):
        with suppress(UnsupportedInputError):
            filler = Filler(storage, is_single_fill=True)
            filler.add_entries(coordinates, weight)
            filler.update_histogram(self, is_weighted=weight is not None)
            return self
    _fill_stock(self, *broadcast_scalars(storage, coordinates), weight=weight, sample=sample, threads=threads)
    if type(storage) is bh._core.hist.any_mean and weight is not None and np.any(np.asarray(weight) != 1):
        vars(self)[WEIGHTED_MEAN_FLAG] = True
    return self


@functools.wraps(_compute_stock)
def _compute_in_place(self: Any, name: str, other: Any) -> Any:
    result = _compute_stock(self, name, other)
    if isinstance(other, bh.Histogram) and WEIGHTED_MEAN_FLAG in vars(other):
        vars(self)[WEIGHTED_MEAN_FLAG] = True
    return result


def _get_storage_type(self: Any) -> Any:
    """`cast` searches all storage classes, which takes as long as a fill of 10,000 entries."""
    core_type = CORE_SLOT.__get__(self)._storage_type
    for storage_type in (bh.storage.Double, bh.storage.Weight):
        if core_type in storage_type.__bases__ and not storage_type.__subclasses__():
            return storage_type
    return cast(self, core_type, bh.storage.Storage)


_REPLACEMENT_BY_NAME = {
    "__init__": _initialize_histogram,
    "fill": _fill_histogram,
    "_compute_inplace_op": _compute_in_place,
    "_hist": property(materialize_storage, CORE_SLOT.__set__),
    # Constructors and fills use these three, which need no bins.
    "ndim": property(lambda self: CORE_SLOT.__get__(self).rank()),
    "storage_type": property(_get_storage_type),
    "_axis": lambda self, i=0: cast(self, CORE_SLOT.__get__(self).axis(i), bh.axis.Axis),
}


def install_fast_fills() -> ExitStack:
    """Patch boost-histogram in this process. Closing the result restores it, but not the histograms created since."""
    restorations = ExitStack()
    for name, replacement in _REPLACEMENT_BY_NAME.items() if is_patching_enabled("boost-histogram", "hist") else ():
        restorations.callback(setattr, bh.Histogram, name, vars(bh.Histogram)[name])
        setattr(bh.Histogram, name, replacement)
    return restorations
