"""One value per list: `ak.num`, `ak.firsts`, and the kernels of `ak.sum`, `ak.any` and `ak.all` for booleans."""

from typing import Any

import numpy as np
from awkward._nplikes.array_like import maybe_materialize
from awkward.contents import IndexedOptionArray, NumpyArray

from livehist.environment.library_patches import check_supported
from livehist.fast_awkward import arrays, indexes, layouts

_BOOLEAN_KERNELS = {
    ("awkward_reduce_sum_int64_bool_64", np.int64, np.bool_, np.int64): "sum",
    ("awkward_reduce_sum_bool", np.bool_, np.bool_, np.int64): "any",
    ("awkward_reduce_prod_bool", np.bool_, np.bool_, np.int64): "all",
}


def _get_outer_lists(array: Any, axis: Any, highlevel: bool, behavior: Any, attrs: Any) -> Any:
    check_supported(type(axis) is int and axis == 1)
    arrays.check_default_options(array, highlevel, behavior, attrs)
    return arrays.get_layout(array)


def count_items(array: Any, axis: Any, highlevel: bool, behavior: Any, attrs: Any) -> Any:
    starts, stops = layouts.get_bounds(_get_outer_lists(array, axis, highlevel, behavior, attrs))
    return arrays.wrap_result(layouts.create_layout(NumpyArray, None, _data=stops - starts), (array,))


def select_first_items(array: Any, axis: Any, highlevel: bool, behavior: Any, attrs: Any) -> Any:
    lists = _get_outer_lists(array, axis, highlevel, behavior, attrs)
    starts, stops = layouts.get_bounds(lists)
    index = indexes.create_index((starts + 1) * (starts != stops) - 1)
    return arrays.wrap_result(layouts.create_indexed(IndexedOptionArray, index, lists._content), (array,))


def reduce_booleans(self: Any, *arguments: Any) -> None:
    """Replace a call of one of `_BOOLEAN_KERNELS` with differences of one prefix sum."""
    check_supported(reducer := _BOOLEAN_KERNELS.get(self._key))
    result, flags, offsets, list_count = maybe_materialize(*arguments)
    offsets = np.require(offsets[: list_count + 1], requirements="A")
    counts = np.diff(indexes.count_true_before(~flags if reducer == "all" else flags, offsets))
    result[:] = counts == 0 if reducer == "all" else counts
