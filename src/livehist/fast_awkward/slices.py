"""`array[where]`, for a field name, a mask, lists of masks or indexes, and an index or a range within lists."""

from typing import Any

import numpy as np
from awkward.contents import IndexedOptionArray, ListArray, ListOffsetArray, NumpyArray, RegularArray
from awkward.index import Index

from livehist.environment.library_patches import check_supported
from livehist.fast_awkward import arrays, fields, indexes, kernels, layouts
from livehist.fast_awkward.indexes import create_index, get_buffer, get_indexes
from livehist.fast_awkward.kernels import Indexes
from livehist.fast_awkward.missing_values import OPTION_TYPES, index_valid_items, select_valid_items


def slice_array(self: Any, where: Any) -> Any:
    layout = arrays.get_layout(self)
    if type(where) is str:
        result = fields.select_field(layout, where)
    else:
        check_supported(layout.length)
        if type(where) is tuple:
            result = _slice_axis(layout, _find_sliced_axis(layout, where), where[-1])
        else:
            result = _apply_selection(layout, arrays.get_layout(where))
    check_supported(not result.is_numpy or layouts.is_plain(result))  # awkward converts characters to `str`.
    return arrays.wrap_result(result, (self,))


def _find_sliced_axis(layout: Any, where: tuple[Any, ...]) -> int:
    """Return the axis of the last item of `where`, if the other items select everything."""
    if len(where) == 2 and where[0] is ...:
        min_depth, max_depth = layout.minmax_depth
        check_supported(min_depth == max_depth > 1)
        return int(max_depth) - 1
    check_supported(len(where) > 1)
    check_supported(all(type(item) is slice and item.start is item.stop is item.step is None for item in where[:-1]))
    return len(where) - 1


def _slice_axis(layout: Any, axis: int, item: Any) -> Any:
    layout = layouts.remove_index(layout)
    if type(layout) is IndexedOptionArray:
        index = index_valid_items([layout])
        content = _slice_axis(select_valid_items(layout, index), axis, item)
        return layouts.create_indexed(IndexedOptionArray, index, content, layout._parameters)
    if axis > 1:
        offsets, content = layouts.pack_lists(layout)
        return layouts.create_lists(offsets, _slice_axis(content, axis - 1, item), layout._parameters)
    starts, stops = layouts.get_bounds(layout)
    if type(item) is not slice:
        positions = _locate_item(starts, stops, item)
        check_supported((positions < stops if item >= 0 else positions >= starts).all())
        return layouts.select_items(layout._content, create_index(positions))
    check_supported(item.step is None)
    new_starts, new_stops = starts, stops
    if item.start is not None:
        new_starts = np.minimum(np.maximum(_locate_item(starts, stops, item.start), starts), stops)
    if item.stop is not None:
        new_stops = np.minimum(np.maximum(_locate_item(starts, stops, item.stop), new_starts), stops)
    new_offsets = indexes.compute_offsets(new_starts, new_stops)
    content = layouts.select_items(layout._content, indexes.expand_ranges(new_starts, new_offsets, step=1))
    return layouts.create_lists(create_index(new_offsets), content, layout._parameters)


def _locate_item(starts: Indexes, stops: Indexes, local_index: int) -> Indexes:
    check_supported(type(local_index) is int and abs(local_index) < 2**62)
    return (starts if local_index >= 0 else stops) + local_index


def _apply_selection(layout: Any, selection: Any) -> Any:
    check_supported(layout.length == selection.length)
    selection = layouts.remove_index(selection)
    if selection.is_list:
        return _select_within_lists(layout, selection)
    if type(selection) in OPTION_TYPES and type(selection._content) in layouts.LIST_TYPES:
        index = index_valid_items([selection])
        valid_lists = layouts.select_items(layout, index.valid_positions)
        content = _select_within_lists(valid_lists, select_valid_items(selection, index))
        return layouts.create_indexed(IndexedOptionArray, index, content)
    return _apply_mask(layout, selection, None)[0]


def _apply_mask(layout: Any, mask: Any, option_parameters: Any) -> tuple[Any, Any]:
    """Return the selected items, with a missing value for each of the flat `mask`, and the flags of those kept."""
    if type(mask) is NumpyArray:
        flags = get_buffer(mask, np.bool_)
        return layouts.select_items(layout, create_index(flags.nonzero()[0])), flags
    check_supported(type(mask) in OPTION_TYPES and type(mask._content) is NumpyArray)
    index = index_valid_items([mask])
    is_valid, flags = index.data >= 0, np.ones(mask.length, np.bool_)
    flags[index.valid_positions.data] = get_buffer(select_valid_items(mask, index), np.bool_)
    content = layouts.select_items(layout, create_index((flags & is_valid).nonzero()[0]))
    index = indexes.enumerate_valid(is_valid.compress(flags))
    return layouts.create_indexed(IndexedOptionArray, index, content, option_parameters), flags


def _select_within_lists(layout: Any, selection: Any) -> Any:
    layout = layouts.remove_index(layout)
    if type(layout) is IndexedOptionArray and type(selection) in layouts.LIST_TYPES:
        index = index_valid_items([layout])
        valid_selection = layouts.select_items(selection, index.valid_positions)
        content = _select_within_lists(select_valid_items(layout, index), valid_selection)
        return layouts.create_indexed(IndexedOptionArray, index, content, layout._parameters)
    if type(selection) is RegularArray and selection.content.is_option:  # as from `ak.argmax` with `keepdims`
        selection = selection.to_ListOffsetArray64(True)
    offsets, items = layouts.pack_lists(selection)
    # For deeper selections, awkward's result depends on the items that are outside their lists.
    check_supported(items is selection._content or not (items.is_list or items.is_option))
    items = layouts.remove_index(items)
    if _is_integer(items):
        return layouts.create_lists(offsets, _select_local_indexes(layout, indexes.compute_parents(offsets), items))
    if type(items) in OPTION_TYPES and _is_integer(items._content):
        index = index_valid_items([items])
        parents = indexes.compose_indexes(index.valid_positions, indexes.compute_parents(offsets))
        content = _select_local_indexes(layout, parents, select_valid_items(items, index))
        content = layouts.create_indexed(IndexedOptionArray, index, content, layout._parameters)
        return layouts.create_lists(offsets, content, layout._parameters)
    layout_offsets, content = layouts.pack_lists(layout)
    layouts.check_equal_offsets(offsets, layout_offsets)
    if items.is_list:
        return layouts.create_lists(offsets, _select_within_lists(content, items), layout._parameters)
    parameters = layout._parameters if items.is_option else None
    content, flags = _apply_mask(content, items, parameters)
    new_offsets = create_index(indexes.count_true_before(flags, get_indexes(offsets)))
    return layouts.create_lists(new_offsets, content, parameters)


def _pack_selection(selection: Any) -> Any:
    """Return `selection` without unused items, and with all others in order."""
    if selection.is_list:
        lists = selection.to_ListOffsetArray64(True)
        return ListOffsetArray(lists.offsets, _pack_selection(lists.content[: lists.offsets[-1]]))
    if not selection.is_option:
        return selection
    is_valid = selection.mask_as_bool(valid_when=True)
    index = Index(np.where(is_valid, np.cumsum(is_valid) - 1, -1))
    return IndexedOptionArray(index, _pack_selection(selection.project()))


def select_optional_items(self: Any, slicestarts: Any, slicestops: Any, slicecontent: Any, tail: Any) -> Any:
    """Correct awkward for optional or nested indexes. It applies them to other events unless their lists are adjacent.

    They are not if the array has missing lists, as after `events.mask[cut]`.
    """
    check_supported(type(slicecontent) in (IndexedOptionArray, ListOffsetArray) and self._backend is indexes.BACKEND)
    if slicecontent.is_option and slicecontent.content.is_list and slicestarts.length == self.length:
        # A missing list of the selection arrives as an empty one, and awkward expects its partner to be empty too.
        starts, stops = self._starts.data, self._stops.data[: self.length]
        if (is_skipped := (slicestarts.data == slicestops.data) & (starts != stops)).any():
            new_stops = Index(np.where(is_skipped, starts, stops))
            lists = ListArray(self._starts, new_stops, self._content, parameters=self._parameters)
            return lists._getitem_next_jagged(slicestarts, slicestops, slicecontent, tail)
    check_supported(not np.array_equal(np.append(slicestarts.data, slicecontent.length), np.append(0, slicestops.data)))
    lists = _pack_selection(ListArray(slicestarts, slicestops, slicecontent))
    return self._getitem_next_jagged(lists.starts, lists.stops, lists.content, tail)


def _is_integer(layout: Any) -> bool:
    return type(layout) is NumpyArray and layout.dtype.kind == "i"


def _select_local_indexes(layout: Any, parents: Index, items: Any) -> Any:
    """Return, for each i, the item `items[i]` of the list `parents[i]`."""
    local_indexes = get_buffer(items).astype(np.int64, copy=False)
    starts, stops = layouts.get_bounds(layout)
    positions = np.empty(len(local_indexes), np.int64)
    check_supported(kernels.resolve_local_indexes(starts, stops, get_indexes(parents), local_indexes, positions))
    return layouts.select_items(layout._content, create_index(positions))
