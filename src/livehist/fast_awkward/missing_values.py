"""Layouts with missing values, as an index from `indexes.enumerate_valid` and a layout of the valid items."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from awkward._parameters import parameters_union
from awkward.contents import ByteMaskedArray, IndexedOptionArray, ListOffsetArray, NumpyArray

from livehist.environment.library_patches import check_supported
from livehist.fast_awkward import arrays, indexes, layouts

OPTION_TYPES = (IndexedOptionArray, ByteMaskedArray)


def index_valid_items(options: Sequence[Any]) -> Any:
    """Enumerate the positions that are valid in all `options`, which are layouts of `OPTION_TYPES`."""
    check_supported(all(map(layouts.is_plain, options)))
    if ByteMaskedArray in map(type, options):
        return indexes.enumerate_valid(np.logical_and.reduce([option.mask_as_bool(True) for option in options]))
    first, *others = dict.fromkeys(option._index for option in options)
    if not others and hasattr(first, "valid_positions"):
        return first
    return indexes.intersect_optional_indexes(first, *others)


def select_valid_items(layout: Any, index: Any) -> Any:
    """Return the items that `index` enumerates, without their option type if they have one."""
    positions = index.valid_positions
    if type(layout) is IndexedOptionArray:
        content = layout._content
        if layout._index is index and type(content) is NumpyArray and content.length == positions.length:
            return content
        return layouts.select_items(content, indexes.compose_indexes(positions, layout._index))
    return layouts.select_items(layout._content if type(layout) is ByteMaskedArray else layout, positions)


def fill_missing_numbers(array: Any, value: Any, axis: Any, highlevel: bool, behavior: Any, attrs: Any) -> Any:
    arrays.check_default_options(array, highlevel, behavior, attrs)
    check_supported(type(axis) is int and axis == -1)
    check_supported(type(value) in (bool, float) or (type(value) is int and abs(value) < 2**63))
    return arrays.wrap_result(_fill_layout(arrays.get_layout(array), value), (array,))


def _fill_layout(layout: Any, value: float) -> Any:
    if type(layout) is NumpyArray and layout._data.ndim == 1:
        return layout
    if type(layout) is ListOffsetArray:
        offsets, content = layouts.pack_lists(layout)
        return layouts.create_lists(offsets, _fill_layout(content, value), layout._parameters)
    check_supported(type(layout) in OPTION_TYPES and type(layout._content) is NumpyArray)
    check_supported(layouts.is_plain(layout._content) and layout._content.dtype.kind in "biuf")
    index = index_valid_items([layout])
    numbers = indexes.get_buffer(select_valid_items(layout, index))
    result = np.full(index.length, value, np.promote_types(numbers.dtype, type(value)))
    result[index.valid_positions.data] = numbers
    return layouts.create_layout(NumpyArray, parameters_union(None, layout._parameters), _data=result)


def flag_missing_items(array: Any, axis: Any, highlevel: bool, behavior: Any, attrs: Any) -> Any:
    arrays.check_default_options(array, highlevel, behavior, attrs)
    layout = arrays.get_layout(array)
    check_supported(type(axis) is int and axis == 0 and type(layout) in OPTION_TYPES)
    return arrays.wrap_result(NumpyArray(layout.mask_as_bool(valid_when=False)), (array,))
