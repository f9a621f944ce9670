"""Compiled loops over indexes. They avoid a branch per list, which is mispredicted when list lengths are random.

Their signatures are explicit, so they are loaded when this module is imported.
"""

from typing import Any

import numba
import numpy as np
from numpy.typing import NDArray

Indexes = NDArray[np.int64]

# The `expand` kernels write whole blocks of this many items, so their arrays need this much padding.
BLOCK_LENGTH = 8
MAX_SORTED_LENGTH = 128  # Sorting by counting takes quadratic time.
_WINDOW_LENGTH = 1024  # Prefix sums of this length stay in the first-level cache.


def _describe_input(item_type: str) -> str:
    return f"Array({item_type}, 1, 'C', readonly=True)"


_INDEXES = _describe_input("int64")

try:
    numba.njit(cache=True)(_describe_input)
    _CAN_CACHE = True
except RuntimeError:  # Neither the installation nor the home directory is writable.
    _CAN_CACHE = False


@numba.njit(
    [f"boolean({_describe_input(f'uint{bits}')}, {_INDEXES}, uint{bits}[::1])" for bits in (8, 16, 32, 64)],
    cache=_CAN_CACHE,
)
def gather_values(values: NDArray[Any], indexes: Indexes, result: NDArray[Any]) -> bool:
    """Set `result` to `values[indexes]`. Return False if an index is negative or out of range."""
    for position in range(len(indexes)):
        index = np.uint64(indexes[position])
        if index >= np.uint64(len(values)):
            return False
        result[position] = values[index]
    return True


@numba.njit(f"boolean({_describe_input('uint8')}, {_INDEXES}, int64[::1])", cache=_CAN_CACHE)
def count_preceding(flags: NDArray[Any], positions: Indexes, counts: Indexes) -> bool:
    """Set `counts[i]` to the number of non-zero `flags[: positions[i]]`. Return False for an invalid position."""
    prefix_sums, total, index = np.empty(_WINDOW_LENGTH + 1, np.int64), 0, 0
    for start in range(0, len(flags) + 1, _WINDOW_LENGTH):
        window = flags[start : start + _WINDOW_LENGTH]
        prefix_sums[0] = total
        for position in range(len(window)):
            total += window[position] != 0
            prefix_sums[position + 1] = total
        while index < len(positions) and np.uint64(positions[index] - start) <= np.uint64(len(window)):
            counts[index] = prefix_sums[np.uint64(positions[index] - start)]
            index += 1
    return index == len(positions)


@numba.njit(f"boolean({_INDEXES}, {_INDEXES}, int64[::1])", cache=_CAN_CACHE)
def accumulate_lengths(starts: Indexes, stops: Indexes, offsets: Indexes) -> bool:
    """Set the `offsets` of the lists once they are contiguous. Return False if a start or length is negative."""
    total, is_valid = 0, True
    for index in range(len(starts)):
        start, stop = starts[index], stops[index]
        is_valid &= (start >= 0) & (start <= stop)
        offsets[index] = total
        total += stop - start
    offsets[len(starts)] = total
    return is_valid


@numba.njit(f"void({_INDEXES}, {_INDEXES}, int64, int64[::1])", cache=_CAN_CACHE)
def expand_ranges(first_values: Indexes, offsets: Indexes, step: int, result: Indexes) -> None:
    """Fill list i of `result` with `first_values[i]`, `first_values[i] + step` and so on."""
    stops = offsets[1:]
    for index in range(len(first_values)):
        value, position, stop = first_values[index], offsets[index], stops[index]
        if position < 0 or stop < position or stop + BLOCK_LENGTH > len(result):
            raise ValueError("the offsets of a list array do not ascend")
        while True:
            for lane in range(BLOCK_LENGTH):
                result[np.uint64(position + lane)] = value + lane * step
            position += BLOCK_LENGTH
            value += BLOCK_LENGTH * step
            if position >= stop:
                break


@numba.njit(f"void({_INDEXES}, {_INDEXES}, {_INDEXES}, int64[:, ::1], int64[:, ::1])", cache=_CAN_CACHE)
def expand_patterns(
    starts: Indexes, lengths: Indexes, pattern_offsets: Indexes, patterns: Indexes, result: Indexes
) -> None:
    """Concatenate, in each row, the pattern number `lengths[i]` plus `starts[i]` for every i."""
    position = 0
    for index in range(len(starts)):
        start, source = starts[index], pattern_offsets[lengths[index]]
        stop = position + pattern_offsets[lengths[index] + 1] - source
        while True:
            for row in range(len(patterns)):
                for lane in range(BLOCK_LENGTH):
                    result[row, np.uint64(position + lane)] = patterns[row, np.uint64(source + lane)] + start
            position += BLOCK_LENGTH
            source += BLOCK_LENGTH
            if position >= stop:
                break
        position = stop


@numba.njit(f"boolean({_INDEXES}, {_INDEXES}, int64[::1])", cache=_CAN_CACHE)
def gather_optional_indexes(values: Indexes, indexes: Indexes, result: Indexes) -> bool:
    """Like `gather_values`, but a negative index gives -1. `values` is not empty."""
    for position in range(len(indexes)):
        index = indexes[position]
        if index >= len(values):
            return False
        result[position] = values[np.uint64(max(index, 0))] | (index >> 63)
    return True


@numba.njit(f"boolean({_INDEXES}, {_INDEXES}, {_INDEXES}, {_INDEXES}, int64[::1])", cache=_CAN_CACHE)
def resolve_local_indexes(starts: Indexes, stops: Indexes, parents: Indexes, indexes: Indexes, result: Indexes) -> bool:
    """Set `result[i]` to the position of item `indexes[i]` of list `parents[i]`. Return False if there is none."""
    is_valid = True
    for position in range(len(indexes)):
        index, parent = indexes[position], np.uint64(parents[position])
        start, stop = starts[parent], stops[parent]
        index += stop if index < 0 else start
        is_valid &= (start <= index) & (index < stop)
        result[position] = index
    return is_valid


@numba.njit(f"int64({_INDEXES}, int32[::1], int64[::1], int64[::1])", cache=_CAN_CACHE)
def find_distinct(indexes: Indexes, ranks: NDArray[np.int32], distinct: Indexes, inverse: Indexes) -> int:
    """Make `distinct[inverse]` equal `indexes`. Return the distinct count, or -1 if an index is outside `ranks`.

    `ranks` is zeroed scratch space.
    """
    count = 0
    for position in range(len(indexes)):
        index = np.uint64(indexes[position])
        if index >= np.uint64(len(ranks)):
            return -1
        is_new = ranks[index] == 0
        distinct[np.uint64(count)] = index
        count += is_new
        ranks[index] += is_new * count
        inverse[position] = ranks[index] - 1
    return count


@numba.njit(
    [f"boolean({_describe_input(f'float{bits}')}, {_INDEXES}, int64[::1])" for bits in (32, 64)], cache=_CAN_CACHE
)
def argsort_short_lists(keys: NDArray[Any], offsets: Indexes, result: Indexes) -> bool:
    """Sort stably by counting each key's predecessors. Return False for a NaN, a long list or invalid `offsets`."""
    if len(offsets) == 0 or offsets[0] != 0 or offsets[-1] != len(keys):
        return False
    for index in range(len(offsets) - 1):
        start, stop = offsets[index], offsets[index + 1]
        if not start <= stop <= min(start + MAX_SORTED_LENGTH, len(keys)):
            return False
        for position in range(start, stop):
            key, destination = keys[np.uint64(position)], start
            if np.isnan(key):
                return False
            for other_position in range(start, stop):
                other_key = keys[np.uint64(other_position)]
                destination += (other_key < key) | ((other_key == key) & (other_position < position))
            result[np.uint64(destination)] = position - start
    return True
