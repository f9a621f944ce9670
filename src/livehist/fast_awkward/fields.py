"""Access to a field, and assignment of one."""

from typing import Any

import numpy as np
from awkward._layout import HighLevelContext
from awkward.contents import Content, ListArray, ListOffsetArray, NumpyArray

from livehist.environment.library_patches import check_supported
from livehist.fast_awkward import arrays, broadcasting, layouts, records

_ASSIGNMENT_OPTIONS = broadcasting.DEFAULT_OPTIONS | {"right_broadcast": False}


def list_fields(array: Any) -> Any:
    check_supported(arrays.is_array(array))
    return array._layout.fields.copy()


def select_field(layout: Any, name: str) -> Any:
    if layout.is_record:
        check_supported(name in layout.fields)
        return layout.content(name)
    layout_type = type(layout)
    check_supported(layout_type in layouts.LIST_TYPES or layout_type in layouts.INDEXED_TYPES)
    content = select_field(layout._content, name)
    if layout_type is ListOffsetArray:
        return layouts.create_lists(layout._offsets, content)
    if layout_type is ListArray:
        return layouts.create_layout(ListArray, None, _starts=layout._starts, _stops=layout._stops, _content=content)
    return layouts.create_indexed(layout_type, layout._index, content)


def assign_field(base: Any, what: Any, where: Any, highlevel: bool, behavior: Any, attrs: Any) -> Any:
    name = where[0] if type(where) in (tuple, list) and len(where) == 1 else where
    layout = record = base if isinstance(base, Content) else arrays.get_layout(base)
    while record.is_list or record.is_option or record.is_indexed:
        record = record.content
    check_supported(type(name) is str and record.is_record and not record.is_tuple)
    check_supported(len(set(record.fields)) == len(record.fields))

    def set_field(inputs: list[Any], **_: Any) -> tuple[Any] | None:
        target, value = inputs
        if not target.is_record:
            return None
        content = value if isinstance(value, Content) else NumpyArray(np.full(target.length, value))
        return (records.set_field(target, name, content),)

    operand = what if type(what) in (bool, int, float) else arrays.get_layout(what)
    (result,) = broadcasting.broadcast_layouts([layout, operand], set_field, _ASSIGNMENT_OPTIONS)
    with HighLevelContext(behavior=behavior, attrs=attrs) as context:
        context.update(base)
        context.update(what)
    return context.wrap(result, highlevel=highlevel)
