"""Sums that are stored as rows of one array, and matched by key when they merge."""

from collections.abc import Iterable
from typing import Any, Protocol

import numpy as np

from livehist.outputs.arrays.exact import ExactArray
from livehist.outputs.arrays.segmented import SegmentedArray
from livehist.outputs.kernels.calls import Offsets, Rows
from livehist.system.spool import has_memory

MAX_DENSE_LENGTH = 1 << 22


class KeyedRows(Protocol):
    """`total` has one row of `row_length` numbers per key, in the order of `row_by_key`."""

    row_length: int
    row_by_key: dict[Any, int]
    total: ExactArray


def locate_rows(rows: KeyedRows) -> Rows:
    return Rows(np.arange(0, rows.total.length, rows.row_length or 1), rows.row_length)


def reserve_rows(rows: KeyedRows, keys: Iterable[Any]) -> Offsets:
    """Return the offset in `rows.total` of the row of each key, appending the rows that do not exist."""
    row_by_key = rows.row_by_key
    indexes = [row_by_key.setdefault(key, len(row_by_key)) for key in keys]
    rows.total.grow(len(row_by_key) * rows.row_length)
    return np.array(indexes, np.int64) * rows.row_length


def prepare_merge(target: KeyedRows, source: KeyedRows) -> Offsets:
    """Return the offsets in `target.total` at which the rows of `source` are to be added.

    Segments merge unread if no row moves. Otherwise a sum that fits in memory is dense, and is updated in place.
    """
    targets = reserve_rows(target, source.row_by_key)
    if isinstance(source.total, SegmentedArray):
        has_moved_rows = not np.array_equal(targets, locate_rows(source).offsets)
        is_dense = has_moved_rows and target.total.length <= MAX_DENSE_LENGTH and has_memory(12 * target.total.length)
        target.total = target.total.to_dense() if is_dense else SegmentedArray.wrap_array(target.total)
    return targets
