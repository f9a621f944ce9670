"""Operations on layouts in main memory. They raise `UnsupportedInputError` for any other layout."""

from typing import Any

import numpy as np
from awkward._parameters import TYPE_PARAMETERS, parameters_union
from awkward.contents import IndexedArray, IndexedOptionArray, ListArray, ListOffsetArray, NumpyArray, RecordArray
from awkward.index import Index

from livehist.environment.library_patches import check_supported
from livehist.fast_awkward import indexes
from livehist.fast_awkward.indexes import BACKEND, create_index, get_buffer, get_indexes
from livehist.fast_awkward.kernels import Indexes

LIST_TYPES = (ListOffsetArray, ListArray)
INDEXED_TYPES = (IndexedArray, IndexedOptionArray)


def create_layout(layout_type: type, parameters: Any, **attributes: Any) -> Any:
    """Return a layout without validating `attributes`, which are the private ones of `layout_type`."""
    layout: Any = object.__new__(layout_type)
    attributes["_parameters"], attributes["_backend"] = parameters, BACKEND
    layout.__dict__ = attributes
    return layout


def create_lists(offsets: Index, content: Any, parameters: Any = None) -> Any:
    return create_layout(ListOffsetArray, parameters, _offsets=offsets, _content=content)


def create_indexed(layout_type: Any, index: Index, content: Any, parameters: Any = None) -> Any:
    """Return `layout_type.simplified(index, content, parameters=parameters)`."""
    if type(content) in INDEXED_TYPES and content.length and index.dtype == content._index.dtype == np.int64:
        if layout_type is IndexedArray:
            layout_type, index = type(content), indexes.compose_indexes(index, content._index)
        else:
            index = indexes.compose_optional_indexes(index, content._index)
        content, parameters = content._content, parameters_union(content._parameters, parameters)
    elif content.is_option or content.is_union or content.is_indexed:
        return layout_type.simplified(index, content, parameters=parameters)
    return create_layout(layout_type, parameters, _index=index, _content=content)


def is_plain(layout: Any) -> bool:
    """Return whether no parameter of this node changes its behavior, as those of strings do and `__doc__` does not."""
    return not layout._parameters or layout._parameters.keys().isdisjoint(TYPE_PARAMETERS)


def carry_numbers(self: Any, carry: Index, allow_lazy: bool) -> Any:
    values = indexes.gather_values(get_buffer(self), get_indexes(carry))
    return create_layout(NumpyArray, self._parameters, _data=values)


def carry_indexed(self: Any, carry: Index, allow_lazy: bool) -> Any:
    index = indexes.compose_indexes(carry, self._index)
    return create_layout(type(self), self._parameters, _index=index, _content=self._content)


def carry_lists(self: Any, carry: Index, allow_lazy: bool) -> Any:
    if type(self) is ListOffsetArray:
        starts, stops = indexes.select_ranges(carry, self._offsets)
    else:
        starts, stops = indexes.compose_indexes(carry, self._starts), indexes.compose_indexes(carry, self._stops)
    return create_layout(ListArray, self._parameters, _starts=starts, _stops=stops, _content=self._content)


def project_indexed(self: Any, mask: Any = None) -> Any:
    """Unlike awkward, this does not copy the index."""
    content = self._content
    check_supported(mask is None and not self._parameters and None not in (content._parameters or {}).values())
    check_supported(type(content) is NumpyArray or type(content) in LIST_TYPES)
    return (carry_numbers if type(content) is NumpyArray else carry_lists)(content, self._index, False)


def remove_index(layout: Any) -> Any:
    return project_indexed(layout) if type(layout) is IndexedArray else layout


def select_items(layout: Any, index: Index) -> Any:
    """Return the items at a valid `index`. As in awkward, the fields of records are not copied."""
    if type(layout) is RecordArray:
        return create_layout(IndexedArray, None, _index=index, _content=layout)
    return layout._carry(index, True)


def get_bounds(layout: Any) -> tuple[Indexes, Indexes]:
    """Return the starts and stops of plain lists of variable length."""
    check_supported(type(layout) in LIST_TYPES and is_plain(layout))
    if type(layout) is ListOffsetArray:
        offsets = get_indexes(layout._offsets)
        starts, stops = offsets[:-1], offsets[1:]
    else:
        starts, stops = get_indexes(layout._starts), get_indexes(layout._stops)
    check_supported(len(starts) == len(stops))
    return starts, stops


def pack_lists(layout: Any) -> tuple[Index, Any]:
    """Return offsets from 0, and a layout of exactly the items of plain lists of variable length."""
    check_supported(type(layout) in LIST_TYPES and is_plain(layout))
    content = layout._content
    if type(layout) is ListArray:
        index, positions = indexes.pack_ranges(layout._starts, layout._stops)
        if positions is not None:
            return index, select_items(content, positions)
    else:
        index = layout._offsets
    offsets = get_indexes(index)
    start, stop, length = offsets.item(0), offsets.item(-1), content.length
    check_supported(0 <= start <= stop <= length)
    if stop - start < length:
        content = content._getitem_range(start, stop)
    return create_index(offsets - start) if start else index, content


def pack_scattered_lists(self: Any, start_at_zero: bool = False) -> Any:
    """Lists that are adjacent already are left to awkward, which does not copy them."""
    check_supported(not np.array_equal(get_indexes(self._starts)[1:], get_indexes(self._stops)[:-1]))
    return create_lists(*pack_lists(self), self._parameters)


def check_equal_offsets(offsets: Index, other_offsets: Index) -> None:
    first, second = get_indexes(offsets), get_indexes(other_offsets)
    check_supported(first is second or (len(first) == len(second) and (first == second).all()))
