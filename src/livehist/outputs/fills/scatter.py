"""Exact addition of bins that are scattered over a large array."""

from typing import NamedTuple

import numpy as np

from livehist.outputs.arrays.exact import ExactArray
from livehist.outputs.kernels.calls import MAX_RESIDUAL_COUNT, Floats, Offsets, Rows, call_kernel


class RowGroup(NamedTuple):
    """Rows with the same filled bins: bin `j` of `sums[i]` belongs at the bin `row_offsets[i] + bin_offsets[j]`."""

    sums: list[Floats]
    row_offsets: Offsets
    bin_offsets: Offsets


def add_row_group(total: ExactArray, group: RowGroup, field_count: int) -> None:
    """Add `group`, whose bins must be distinct, to `total`. A bin has `field_count` numbers, which is 1 or 2."""
    if type(total) is not ExactArray:
        add_row_group(dense := ExactArray(total.length), group, field_count)
        total.add(dense)
        return
    total.buffers += [np.zeros(total.length, dtype) for dtype in (np.float64, np.float32)[len(total.buffers) :]]
    addresses = np.array([sums.ctypes.data for sums in group.sums], np.int64)
    bin_count = len(group.bin_offsets)
    rows = group.row_offsets * field_count, (addresses - addresses[0]) // 8, len(addresses)
    bins = group.bin_offsets * field_count, np.arange(bin_count) * field_count, bin_count
    are_rows_adjacent = len(addresses) > 1 and group.row_offsets[-1] - group.row_offsets[0] < 4 * len(addresses)
    loops = (*bins, *rows) if are_rows_adjacent else (*rows, *bins)
    targets, residuals = np.empty(MAX_RESIDUAL_COUNT, np.int64), np.empty(2 * MAX_RESIDUAL_COUNT)
    position = np.zeros(2, np.int64)
    while bin_count and position[0] < loops[2]:
        high, low = total.buffers[:2]
        arguments = high, low, low.itemsize, group.sums[0], field_count, *loops, position, targets, residuals
        if count := call_kernel("add_scattered", *arguments):
            total.add_rows(targets[:count], ExactArray.from_numpy(residuals), Rows(2 * np.arange(count), field_count))
