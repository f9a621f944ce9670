"""One value per list: `ak.num` and `ak.firsts`."""

from typing import Any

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
