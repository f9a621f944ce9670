"""Operations that remove lists: `ak.num`, `ak.firsts` and `ak.flatten`."""

from typing import Any

from awkward.contents import IndexedOptionArray, ListArray, ListOffsetArray, NumpyArray

from livehist.environment.library_patches import check_supported
from livehist.fast_awkward import arrays, indexes, layouts
from livehist.fast_awkward.missing_values import OPTION_TYPES, index_valid_items, select_valid_items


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


def flatten_numbers(array: Any, axis: Any, highlevel: bool, behavior: Any, attrs: Any) -> Any:
    if axis is not None:
        lists = _get_outer_lists(array, axis, highlevel, behavior, attrs)
        lists = layouts.pack_scattered_lists(lists) if type(lists) is ListArray else lists
        check_supported(type(lists) is ListOffsetArray and type(lists._content) is NumpyArray)
        return arrays.wrap_result(layouts.pack_lists(lists)[1], (array,))
    arrays.check_default_options(array, highlevel, behavior, attrs)
    layout = inner = arrays.get_layout(array)
    while type(layout := layouts.remove_index(layout)) is not NumpyArray:
        layout = layouts.pack_scattered_lists(layout) if type(layout) is ListArray else layout
        is_option = type(layout) in OPTION_TYPES
        layout = select_valid_items(layout, index_valid_items([layout])) if is_option else layouts.pack_lists(layout)[1]
    check_supported(layout._data.ndim == 1 and layouts.is_plain(layout))
    while type(inner) is ListOffsetArray:
        inner = inner._content
    # As in awkward, only adjacent lists give a view, through which numpy could modify the source.
    data = indexes.get_buffer(layout) if type(inner) is NumpyArray else indexes.get_buffer(layout).copy()
    return arrays.wrap_result(layouts.create_layout(NumpyArray, None, _data=data), (array,))
