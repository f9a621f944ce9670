"""`ak.combinations` and `ak.cartesian` within each event."""

import itertools
import math
import threading
from typing import Any

import numpy as np
from awkward._layout import HighLevelContext
from awkward.contents import ListOffsetArray, RecordArray
from cachetools import LRUCache, cached

from livehist.environment.library_patches import check_supported
from livehist.fast_awkward import kernels, layouts
from livehist.fast_awkward.arrays import get_layout
from livehist.fast_awkward.indexes import (
    compute_offsets,
    compute_parents,
    create_index,
    expand_ranges,
    gather_values,
    get_indexes,
)
from livehist.fast_awkward.kernels import BLOCK_LENGTH, Indexes

MAX_MEMBER_COUNT = 4
MAX_PATTERN_ITEM_COUNT = 1 << 18  # Of all list lengths that occur. Permits triplets from every length up to 50.


@cached(LRUCache(8 * MAX_MEMBER_COUNT * MAX_PATTERN_ITEM_COUNT, lambda pattern: pattern.nbytes), lock=threading.Lock())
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
    lengths = np.diff(compute_offsets(starts, stops))
    check_supported(math.comb(int(lengths.max(initial=0)), n) <= MAX_PATTERN_ITEM_COUNT)
    used_lengths = [length if count else 0 for length, count in enumerate(np.bincount(lengths, minlength=1).tolist())]
    check_supported(sum(math.comb(length, n) for length in used_lengths) <= MAX_PATTERN_ITEM_COUNT)
    patterns = [_build_pattern(length, n) for length in used_lengths]
    pattern_lengths = np.array([pattern.shape[1] for pattern in patterns])
    offsets = np.cumulative_sum(gather_values(pattern_lengths, lengths), include_initial=True)
    indexes = np.empty((n, offsets[-1] + BLOCK_LENGTH), np.int64)
    padded_patterns = np.ascontiguousarray(np.hstack([*patterns, np.zeros((n, BLOCK_LENGTH), np.int64)]))
    pattern_offsets = np.cumulative_sum(pattern_lengths, include_initial=True)
    kernels.expand_patterns(starts, lengths, pattern_offsets, padded_patterns, indexes)
    members = [layouts.select_items(self.content, create_index(row[:-BLOCK_LENGTH])) for row in indexes]
    combinations = RecordArray(members, recordlookup, parameters=parameters)
    return ListOffsetArray(create_index(offsets), combinations, parameters=self._parameters)


def build_cartesian_product(
    arrays: Any, axis: Any, nested: Any, parameters: Any, with_name: Any, highlevel: bool, behavior: Any, attrs: Any
) -> Any:
    check_supported(type(arrays) in (list, tuple, dict) and len(arrays) == 2 and type(axis) is int and axis == 1)
    check_supported((nested is None or type(nested) is bool) and parameters is None and with_name is None)
    fields, operands = (list(arrays), arrays.values()) if type(arrays) is dict else (None, arrays)
    (first_offsets, first), (second_offsets, second) = (
        layouts.pack_lists(layouts.remove_index(get_layout(operand))) for operand in operands
    )
    check_supported(len(first_offsets) == len(second_offsets))
    parents, bounds = get_indexes(compute_parents(first_offsets)), get_indexes(second_offsets)
    starts, stops = gather_values(bounds[:-1], parents), gather_values(bounds[1:], parents)
    offsets = compute_offsets(starts, stops)
    first_members = layouts.select_items(first, compute_parents(create_index(offsets)))
    second_members = layouts.select_items(second, expand_ranges(starts, offsets, step=1))
    pairs = RecordArray([first_members, second_members], fields)
    if nested:
        product = ListOffsetArray(first_offsets, ListOffsetArray(create_index(offsets), pairs))
    else:
        product = ListOffsetArray(create_index(gather_values(offsets, get_indexes(first_offsets))), pairs)
    with HighLevelContext(behavior=behavior, attrs=attrs) as context:
        for operand in operands:
            context.update(operand)
    return context.wrap(product, highlevel=highlevel)
