"""`array[where]`, for a field name, a mask, lists of masks or indexes, and an index or a range within lists."""

from typing import Any

import numpy as np
from awkward.contents import ByteMaskedArray, IndexedOptionArray, NumpyArray, RegularArray
from awkward.index import Index

from livehist.environment.library_patches import check_supported
from livehist.fast_awkward import arrays, fields, indexes, kernels, layouts
from livehist.fast_awkward.indexes import create_index, get_buffer, get_indexes
from livehist.fast_awkward.kernels import Indexes


def slice_array(self: Any, where: Any) -> Any:
    layout = arrays.get_layout(self)
    if type(where) is str:
        result = fields.select_field(layout, where)
    else:
        check_supported(layout.length)
        if type(where) is tuple:
            result = _slice_axis(layout, _find_sliced_axis(layout, where), where[-1])
        elif (selection := layouts.remove_index(arrays.get_layout(where))).is_list:
            result = _select_within_lists(layout, selection)
        else:
            check_supported(type(selection) is NumpyArray and selection.length == layout.length)
            result = layouts.select_items(layout, create_index(get_buffer(selection, np.bool_).nonzero()[0]))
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


def _select_within_lists(layout: Any, selection: Any) -> Any:
    layout = layouts.remove_index(layout)
    check_supported(layout.length == selection.length)
    if type(selection) is RegularArray and selection.content.is_option:  # as from `ak.argmax` with `keepdims`
        selection = selection.to_ListOffsetArray64(True)
    offsets, items = layouts.pack_lists(selection)
    items = layouts.remove_index(items)
    if type(items) in (ByteMaskedArray, IndexedOptionArray):
        index = indexes.enumerate_valid(items.mask_as_bool(True))
        parents = indexes.compose_indexes(index.valid_positions, indexes.compute_parents(offsets))
        content = _select_local_indexes(layout, parents, items.project())
        content = layouts.create_indexed(IndexedOptionArray, index, content, layout._parameters)
        return layouts.create_lists(offsets, content, layout._parameters)
    if type(items) is NumpyArray and items.dtype != np.bool_:
        return layouts.create_lists(offsets, _select_local_indexes(layout, indexes.compute_parents(offsets), items))
    layout_offsets, content = layouts.pack_lists(layout)
    layouts.check_equal_offsets(offsets, layout_offsets)
    if items.is_list:
        return layouts.create_lists(offsets, _select_within_lists(content, items), layout._parameters)
    check_supported(type(items) is NumpyArray)
    flags = get_buffer(items)
    selected_offsets = create_index(indexes.count_true_before(flags, get_indexes(offsets)))
    return layouts.create_lists(selected_offsets, layouts.select_items(content, create_index(flags.nonzero()[0])))


def _select_local_indexes(layout: Any, parents: Index, items: Any) -> Any:
    """Return, for each i, the item `items[i]` of the list `parents[i]`."""
    check_supported(type(items) is NumpyArray and items.dtype.kind == "i")
    local_indexes = get_buffer(items).astype(np.int64, copy=False)
    starts, stops = layouts.get_bounds(layout)
    positions = np.empty(len(local_indexes), np.int64)
    check_supported(kernels.resolve_local_indexes(starts, stops, get_indexes(parents), local_indexes, positions))
    return layouts.select_items(layout._content, create_index(positions))
