"""One value per list: `ak.num`, `ak.firsts`, and the kernels of `ak.sum`, `ak.any` and `ak.all` for booleans."""

from typing import Any

import numpy as np
from awkward._nplikes.array_like import maybe_materialize
from awkward.contents import IndexedOptionArray, NumpyArray

from livehist.environment.library_patches import check_supported
from livehist.fast_awkward import arrays, indexes, layouts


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


def _count_true(flags: Any, offsets: Any, list_count: int) -> Any:
    flags, offsets = maybe_materialize(flags, offsets)
    counts = indexes.count_true_before(flags, np.require(offsets[: list_count + 1], requirements="A"))
    return counts[1:] - counts[:-1]


def reduce_sum(result: Any, flags: Any, offsets: Any, list_count: int) -> None:
    result[:] = _count_true(flags, offsets, list_count)


def reduce_any(result: Any, flags: Any, offsets: Any, list_count: int) -> None:
    np.greater(_count_true(flags, offsets, list_count), 0, out=result)


def reduce_all(result: Any, flags: Any, offsets: Any, list_count: int) -> None:
    np.equal(_count_true(np.logical_not(*maybe_materialize(flags)), offsets, list_count), 0, out=result)
