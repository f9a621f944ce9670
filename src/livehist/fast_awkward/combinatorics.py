"""`ak.combinations` and `ak.cartesian` within each event."""

import functools
import itertools
import math
from typing import Any

import numpy as np
from awkward._layout import HighLevelContext
from awkward.contents import ListOffsetArray, RecordArray
from awkward.index import Index64

from livehist.fast_awkward import kernels, layouts
from livehist.fast_awkward.kernels import BLOCK_LENGTH, Indexes
from livehist.fast_awkward.layouts import check_supported

MAX_MEMBER_COUNT = 4
MAX_PATTERN_ITEM_COUNT = 1 << 16  # Permits pairs from lists of 73 items, and triplets from lists of 35.


@functools.cache  # The two limits above bound this cache to 5 MB.
def _build_pattern(list_length: int, member_count: int) -> Indexes:
    """Return the combinations of one list, with one row per member."""
    members = itertools.chain.from_iterable(itertools.combinations(range(list_length), member_count))
    return np.fromiter(members, np.int64).reshape(-1, member_count).T.copy()


def build_combinations(
    self: Any, n: int, replacement: bool, recordlookup: Any, parameters: Any, axis: int, depth: int
) -> Any:
    """Copy a precomputed pattern for each list, which replaces nested loops of unpredictable lengths."""
    check_supported(type(n) is int and 2 <= n <= MAX_MEMBER_COUNT and not replacement and axis == depth)
    starts, stops = layouts.get_bounds(self)
    lengths = np.diff(layouts.compute_offsets(starts, stops, self.content.length))
    pattern_count = int(lengths.max(initial=0)) + 1
    check_supported(math.comb(pattern_count, n + 1) <= MAX_PATTERN_ITEM_COUNT)
    patterns = [_build_pattern(length, n) for length in range(pattern_count)]
    pattern_lengths = np.array([pattern.shape[1] for pattern in patterns])
    offsets = np.cumulative_sum(layouts.gather_values(pattern_lengths, lengths), include_initial=True)
    indexes = np.empty((n, offsets[-1] + BLOCK_LENGTH), np.int64)
    padded_patterns = np.ascontiguousarray(np.hstack([*patterns, np.zeros((n, BLOCK_LENGTH), np.int64)]))
    pattern_offsets = np.cumulative_sum(pattern_lengths, include_initial=True)
    kernels.expand_patterns(starts, lengths, pattern_offsets, padded_patterns, indexes)
    members = [layouts.select_items(self.content, row[:-BLOCK_LENGTH]) for row in indexes]
    return ListOffsetArray(Index64(offsets), RecordArray(members, recordlookup, parameters=parameters))


def build_cartesian_product(
    arrays: Any, axis: Any, nested: Any, parameters: Any, with_name: Any, highlevel: bool, behavior: Any, attrs: Any
) -> Any:
    check_supported(type(arrays) in (list, tuple, dict) and len(arrays) == 2 and type(axis) is int and axis == 1)
    check_supported((nested is None or type(nested) is bool) and parameters is None and with_name is None)
    fields, operands = (list(arrays), arrays.values()) if type(arrays) is dict else (None, arrays)
    (first_offsets, first), (second_offsets, second) = map(layouts.pack_lists, map(layouts.get_layout, operands))
    check_supported(len(first_offsets) == len(second_offsets) and not first.is_union and not second.is_union)
    parents = layouts.compute_parents(first_offsets)
    starts, stops = (layouts.gather_values(bounds, parents) for bounds in (second_offsets[:-1], second_offsets[1:]))
    offsets = layouts.compute_offsets(starts, stops, second.length)
    first_members = layouts.select_items(first, layouts.compute_parents(offsets))
    second_members = layouts.select_items(second, layouts.expand_ranges(starts, offsets, step=1))
    pairs = RecordArray([first_members, second_members], fields)
    if nested:
        product = ListOffsetArray(Index64(first_offsets), ListOffsetArray(Index64(offsets), pairs))
    else:
        product = ListOffsetArray(Index64(layouts.gather_values(offsets, first_offsets)), pairs)
    with HighLevelContext(behavior=behavior, attrs=attrs) as context:
        for operand in operands:
            context.update(operand)
    return context.wrap(product, highlevel=highlevel)
