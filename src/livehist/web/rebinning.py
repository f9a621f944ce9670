"""Reduces a slice to the visible range, and to as many bins as a browser can draw at once."""

import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from livehist.web.plots import PlotAxis
from livehist.web.protocol import MAX_DRAWN_BIN_COUNTS, Range


class BinGroups(NamedTuple):
    """Bins [start, stop) of an axis, of which each `size` are merged. The last group may be smaller."""

    start: int
    stop: int
    size: int

    @property
    def group_count(self) -> int:
        return math.ceil((self.stop - self.start) / self.size)

    def reduce_axis(self, axis: PlotAxis) -> PlotAxis:
        edges = axis.edges and [*axis.edges[self.start : self.stop : self.size], axis.edges[self.stop]]
        return replace(axis, size=self.group_count, edges=edges, group_size=self.size)

    def sum_bins(self, array: NDArray[np.float64], dimension: int) -> NDArray[np.float64]:
        visible = array[(slice(None),) * dimension + (slice(self.start, self.stop),)]
        return np.add.reduceat(visible, range(0, self.stop - self.start, self.size), axis=dimension)


def _find_visible_bins(axis: PlotAxis, visible_range: Range | None) -> BinGroups:
    if visible_range is None or axis.edges is None:
        return BinGroups(0, axis.size, 1)
    lower, upper = np.searchsorted(axis.edges, sorted(visible_range)).tolist()
    start = min(max(lower - 1, 0), axis.size - 1)
    return BinGroups(start, max(start + 1, min(upper, axis.size)), 1)


def _align_groups(groups: BinGroups, bin_count: int) -> BinGroups:
    """Prefer a size that divides `bin_count`, since a smaller last group looks like a drop."""
    size = next((size for size in range(groups.size, 2 * groups.size) if bin_count % size == 0), groups.size)
    return BinGroups(groups.start // size * size, min(bin_count, math.ceil(groups.stop / size) * size), size)


def choose_groups(axes: Mapping[str, PlotAxis], ranges: Mapping[str, Range | None]) -> dict[str, BinGroups]:
    """Return the groups of each numeric one of the "x" and "y" `axes`, or nothing if all bins can be drawn."""
    max_count = MAX_DRAWN_BIN_COUNTS[len(axes) - 1]
    if math.prod(axis.size for axis in axes.values()) <= max_count:
        return {}
    groups = {role: _find_visible_bins(axis, ranges.get(role)) for role, axis in axes.items()}
    numeric_roles = [role for role, axis in axes.items() if axis.categories is None]
    while numeric_roles and math.prod(item.group_count for item in groups.values()) > max_count:
        longest = groups[role := max(numeric_roles, key=lambda role: groups[role].group_count)]
        if longest.group_count == 1:
            break
        groups[role] = longest._replace(size=longest.size + 1 + longest.size // 50)
    return {role: _align_groups(groups[role], axes[role].size) for role in numeric_roles}
