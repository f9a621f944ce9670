"""Bins that are kept outside a histogram's dense storage until something reads that storage."""

import math
import weakref
from typing import Any, NamedTuple

import boost_histogram as bh
import numpy as np

from livehist.outputs.fills.binning import CoreAxis, EntryBins
from livehist.outputs.fills.scatter import RowGroup
from livehist.outputs.kernels.calls import Floats, Offsets
from livehist.outputs.nodes.axes import list_strides

FIELD_COUNT_BY_CORE_TYPE = {bh._core.hist.any_double: 1, bh._core.hist.any_weight: 2}
# This slot has the C++ histogram, or a `SparseStorage` that `materialize_storage` turns into one.
CORE_SLOT = vars(bh.Histogram)["_hist"]
# `Hist(histogram)` shares the C++ histogram, so growth must not replace it.
SHARED_CORE_BY_ID = weakref.WeakValueDictionary[int, Any]()
_MAX_DENSE_BIN_COUNT = 1024


class _Row(NamedTuple):
    """The bins of one combination of scalar coordinates. `offsets` locates `sums` in the row; None means all bins."""

    offsets: Offsets | None
    sums: Floats


class SparseStorage:
    """The rows that `core` lacks, by their indexes on the axes `key_axes`. Without a `core`, all other bins are zero.

    `axes` are those of `core`, with the categories that have been added since. `rank`, `axis` and `_storage_type`
    have the names and meanings that they have in a C++ histogram.
    """

    def __init__(self, core_type: Any, axes: list[CoreAxis], core: Any = None) -> None:
        self.core_type, self.axes, self.core = core_type, axes, core
        self._storage_type = core_type._storage_type
        self.field_count = FIELD_COUNT_BY_CORE_TYPE[core_type]
        self.small_fill_count = 0
        self.key_axes: list[int] = []
        self.rows: dict[tuple[int, ...], _Row] = {}

    def rank(self) -> int:
        return len(self.axes)

    def axis(self, index: int) -> CoreAxis:
        return self.axes[index]

    def add_category(self, axis_index: int, category: str | int) -> None:
        axis = self.axes[axis_index]
        self.axes[axis_index] = type(axis)([*axis, category])
        self.axes[axis_index].raw_metadata = axis.raw_metadata

    def reserve_row(self, key: tuple[int, ...], bins: EntryBins) -> tuple[Floats, Offsets]:
        """Return the sums of the row `key`, and the position in them of each entry of `bins`."""
        row = self.rows.get(key)
        if row is None and bins.bin_count > _MAX_DENSE_BIN_COUNT:
            row = self.rows[key] = _Row(bins.distinct_offsets, np.zeros(len(bins.distinct_offsets) * self.field_count))
        if row is not None and row.offsets is None:
            return row.sums, bins.offsets
        if row is not None and row.offsets is bins.distinct_offsets:
            return row.sums, bins.positions
        sums = np.zeros(bins.bin_count * self.field_count)
        if row is not None:
            self._view_bins(sums)[row.offsets] = self._view_bins(row.sums)
        self.rows[key] = _Row(None, sums)
        return sums, bins.offsets

    def group_rows(self, strides: list[int], row_offsets: Offsets | int = 0) -> list[RowGroup]:
        """Locate the rows in an array with `strides`. Those and the added `row_offsets` count bins."""
        if not self.rows:
            return []
        starts = np.array(list(self.rows), np.int64) @ np.array(strides)[self.key_axes] + row_offsets
        rows, positions_by_id = list(self.rows.values()), dict[int, list[int]]()
        for position in np.argsort(starts).tolist():
            positions_by_id.setdefault(id(rows[position].offsets), []).append(position)
        return [
            RowGroup(
                [rows[position].sums for position in positions],
                starts[positions],
                self._apply_strides(rows[positions[0]].offsets, strides),
            )
            for positions in positions_by_id.values()
        ]

    def _apply_strides(self, offsets: Offsets | None, strides: list[int]) -> Offsets:
        """Convert offsets within a row. Only an axis that does not continue the previous one needs a division."""
        indexes = [index for index in range(len(self.axes)) if index not in self.key_axes]
        extents = [self.axes[index].extent for index in indexes]
        offsets = np.arange(math.prod(extents)) if offsets is None else offsets
        continued_stride = strides[indexes[0]]
        result = offsets * continued_stride
        for index, extent, row_stride in zip(indexes, extents, list_strides(extents), strict=True):
            if gap := strides[index] - continued_stride:
                result += offsets // row_stride * gap
            continued_stride = strides[index] * extent
        return result

    def _view_bins(self, sums: Any) -> Any:
        return sums.view(f"V{8 * self.field_count}")  # numpy copies opaque items faster than structured ones.

    def build_core(self) -> Any:
        core = self.core_type(self.axes, self._storage_type())
        for index, axis in enumerate(self.axes):
            core._set_axis_metadata(index, axis.raw_metadata)
        bins = self._view_bins(core.view(True))
        if self.core is not None:
            old_bins = self._view_bins(self.core.view(True))
            bins[*map(slice, old_bins.shape)] = old_bins
        flat_bins = bins.ravel("F")
        for group in self.group_rows(list_strides(list(bins.shape))):
            for start, sums in zip(group.row_offsets, group.sums, strict=True):
                flat_bins[start:][group.bin_offsets] = self._view_bins(sums)
        return core


def materialize_storage(histogram: Any) -> Any:
    """Return the C++ histogram of `histogram`, with all its bins."""
    if type(core := CORE_SLOT.__get__(histogram)) is SparseStorage:
        CORE_SLOT.__set__(histogram, core := core.build_core())
    return core
