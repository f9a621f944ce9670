"""Selection by index and by a mask of lists, and reductions of such masks."""

from typing import Any

import awkward as ak
import numpy as np
from awkward.contents import IndexedArray, ListOffsetArray, NumpyArray
from awkward.index import Index64

from livehist.fast_awkward import layouts
from livehist.fast_awkward.layouts import check_supported


def carry_numbers(self: Any, carry: Any, allow_lazy: bool) -> Any:
    return NumpyArray(layouts.gather_values(self._data, carry.data), parameters=self._parameters, backend=self._backend)


def carry_indexes(self: Any, carry: Any, allow_lazy: bool) -> Any:
    check_supported(self.index.dtype == np.int64 and not self.index._metadata)
    indexes = layouts.gather_values(self.index.data, carry.data)
    return IndexedArray(Index64(indexes), self.content, parameters=self._parameters)


def project_numbers(self: Any, mask: Any = None) -> Any:
    """Unlike awkward, this does not copy the index."""
    content = self.content
    check_supported(mask is None and type(content) is NumpyArray and not self._parameters and not content._parameters)
    return carry_numbers(content, self.index, allow_lazy=False)


def apply_list_mask(self: Any, where: Any) -> ak.Array:
    """Return `self[where]`, where `where` has one boolean for each item of each list."""
    mask = layouts.get_layout(where)
    check_supported(mask.is_list and type(mask.content) is NumpyArray and mask.content.dtype == np.bool_)
    mask_offsets, flags = layouts.pack_lists(mask)
    offsets, content = layouts.pack_lists(layouts.get_layout(self))
    layouts.check_equal_offsets(offsets, mask_offsets)
    flags = layouts.get_buffer(flags.data)
    selected_offsets = Index64(layouts.count_true_before(flags, offsets))
    selected = ListOffsetArray(selected_offsets, layouts.select_items(content, np.flatnonzero(flags)))
    return ak.Array(selected, behavior=self._behavior, attrs=self._attrs)


def _count_true(flags: Any, offsets: Any, list_count: int) -> Any:
    return np.diff(layouts.count_true_before(flags, offsets[: list_count + 1]))


def reduce_sum(result: Any, flags: Any, offsets: Any, list_count: int) -> None:
    result[:] = _count_true(flags, offsets, list_count)


def reduce_any(result: Any, flags: Any, offsets: Any, list_count: int) -> None:
    np.greater(_count_true(flags, offsets, list_count), 0, out=result)


def reduce_all(result: Any, flags: Any, offsets: Any, list_count: int) -> None:
    np.equal(_count_true(~layouts.get_buffer(flags), offsets, list_count), 0, out=result)
