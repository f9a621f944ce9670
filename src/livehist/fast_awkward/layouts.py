"""Operations on layouts in main memory. They raise `UnsupportedInputError` for any other layout."""

from typing import Any

import awkward as ak
import numpy as np
from awkward._namedaxis import NAMED_AXIS_KEY
from awkward._nplikes.array_like import maybe_materialize
from awkward.contents import IndexedArray, ListArray, ListOffsetArray, RecordArray
from awkward.index import Index64
from numpy.typing import NDArray

from livehist.fast_awkward import kernels
from livehist.fast_awkward.kernels import BLOCK_LENGTH, Indexes


class UnsupportedInputError(Exception):
    """The input is left to awkward's own implementation, which also reports invalid input."""


def check_supported(condition: object) -> None:
    if not condition:
        raise UnsupportedInputError


def get_layout(array: Any) -> Any:
    """Return the layout of an `ak.Array` that has no named axes."""
    check_supported(isinstance(array, ak.Array) and not (array._attrs and NAMED_AXIS_KEY in array._attrs))
    return array._layout


def get_buffer(data: Any, dtype: Any = None) -> NDArray[Any]:
    """Return the data of an index or a `NumpyArray` as an array that the kernels accept."""
    (buffer,) = (data,) if type(data) is np.ndarray else maybe_materialize(data)
    check_supported(type(buffer) is np.ndarray and buffer.ndim == 1 and (dtype is None or buffer.dtype == dtype))
    check_supported(buffer.flags.c_contiguous and buffer.flags.aligned)
    return np.asarray(buffer)


def gather_values(data: Any, indexes: Any) -> NDArray[Any]:
    """Return `data[indexes]`."""
    check_supported(type(data) is np.ndarray and data.itemsize in (1, 2, 4, 8))
    indexes = get_buffer(indexes, np.int64)
    result, bits = np.empty(len(indexes), data.dtype), f"u{data.itemsize}"
    check_supported(kernels.gather_values(get_buffer(data).view(bits), indexes, result.view(bits)))
    return result


def select_items(layout: Any, indexes: Indexes) -> Any:
    """Return the items at valid `indexes`. As in awkward, the fields of records are not copied."""
    if type(layout) is RecordArray:
        return IndexedArray(Index64(indexes), layout)
    return layout._carry(Index64(indexes), True)


def count_true_before(flags: Any, positions: Any) -> Indexes:
    """Return the number of true `flags` before each of `positions`."""
    flags = get_buffer(flags, np.bool_)
    counts = np.empty(len(flags) + 1, np.int64)
    kernels.count_preceding(flags.view(np.uint8), counts)
    return gather_values(counts, positions)


def expand_ranges(first_values: Indexes, offsets: Indexes, step: int) -> Indexes:
    result = np.empty(offsets[-1] + BLOCK_LENGTH, np.int64)
    kernels.expand_ranges(first_values, offsets, step, result)
    return result[:-BLOCK_LENGTH]


def compute_parents(offsets: Indexes) -> Indexes:
    """Return, for each item, the index of its list."""
    return expand_ranges(np.arange(len(offsets) - 1), offsets, step=0)


def get_bounds(layout: Any) -> tuple[Indexes, Indexes]:
    """Return the starts and stops of lists of variable length that have no parameters, unlike strings."""
    check_supported(type(layout) in (ListOffsetArray, ListArray) and not layout._parameters)
    if type(layout) is ListOffsetArray:
        offsets = get_buffer(layout.offsets.data, np.int64)
        return offsets[:-1], offsets[1:]
    starts = get_buffer(layout.starts.data, np.int64)
    return starts, get_buffer(layout.stops.data, np.int64)[: len(starts)]


def compute_offsets(starts: Indexes, stops: Indexes, content_length: int) -> Indexes:
    offsets = np.empty(len(starts) + 1, np.int64)
    check_supported(kernels.accumulate_lengths(starts, stops, content_length, offsets))
    return offsets


def pack_lists(layout: Any) -> tuple[Indexes, Any]:
    """Return offsets from 0, and a layout of exactly the lists' items."""
    starts, stops = get_bounds(layout)
    content = layout.content
    if type(layout) is ListArray:
        offsets = compute_offsets(starts, stops, content.length)
        return offsets, select_items(content, expand_ranges(starts, offsets, step=1))
    offsets = get_buffer(layout.offsets.data)
    start, stop = offsets.item(0), offsets.item(-1)
    check_supported(0 <= start <= stop <= content.length)
    if stop - start < content.length:
        content = content._getitem_range(start, stop)
    return offsets - start if start else offsets, content


def check_equal_offsets(offsets: Indexes, other_offsets: Indexes) -> None:
    check_supported(offsets is other_offsets or np.array_equal(offsets, other_offsets))
