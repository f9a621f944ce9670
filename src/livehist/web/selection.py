"""The part of one histogram that a plot shows: what the master slices, and what is left to do on the client."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from livehist.model.client_messages import OutputSelection
from livehist.web.plots import Member, Plot, find_nominal_category, list_categories
from livehist.web.protocol import AxisRole, Category

KEPT_ROLES = ("series", "x", "y")  # In the order of the dimensions of `Contents`.


class Contents(NamedTuple):
    """Every array has the series as its first dimension. `flow` has the underflow and the overflow."""

    values: NDArray[Any]
    errors: NDArray[Any] | None
    flow: NDArray[Any]
    is_nominal: NDArray[Any]


class MemberSelection:
    """`selection` is None if the member lacks a selected category, so that it contributes nothing.

    The master also keeps the data set axis, whose bins are scaled differently, and the axis of a selected variation,
    because a sample without that variation shows its nominal contents.
    """

    def __init__(self, plot: Plot, member: Member, roles: Sequence[AxisRole]) -> None:
        self.member = member
        self._plot = plot
        self._shown_indexes = [roles.index(role) for role in KEPT_ROLES if role in roles]
        self._series_index = roles.index("series") if "series" in roles else None
        self._nominal_bins: dict[int, int] = {}  # By axis index.
        self._reductions: list[Any] = [self._resolve_role(index, role) for index, role in enumerate(roles)]
        self._fetched_indexes = [
            index
            for index in range(len(roles))
            if index in (*self._shown_indexes, *self._nominal_bins, plot.dataset_axis)
        ]
        axes: Any = tuple(
            "keep" if index in self._fetched_indexes else item for index, item in enumerate(self._reductions)
        )
        self.selection = None if None in self._reductions else OutputSelection(member.path, axes)

    def get_edges(self, histogram: Any, axis_index: int) -> list[float]:
        return list(map(float, np.nan_to_num(histogram.axes[self._fetched_indexes.index(axis_index)].edges)))

    def map_bins(self, axis_index: int) -> list[int]:
        """Return the index of each of the member's bins on the plot's axis, which has the categories of all members."""
        axis = self._plot.axes[axis_index]
        if axis.categories is None:
            return list(range(axis.size))
        index_by_label = {label: index for index, label in enumerate(axis.categories)}
        return [index_by_label[label] for label in self._list_categories(axis_index)]

    def compute_contents(self, histogram: Any) -> Contents:
        """Finish the selection of `histogram`, which the master sent. A mean without entries is NaN."""
        shape = [self._plot.axes[index].size for index in self._shown_indexes]
        bins = list(map(self.map_bins, self._shown_indexes))
        if self._series_index is None:
            shape, bins = [1, *shape], [[0], *bins]
        values, errors = np.full(shape, 0.0 if self._plot.is_additive else np.nan), np.zeros(shape)
        contents = Contents(values, errors, np.zeros((shape[0], 2)), np.zeros(shape[0], bool))
        if self.selection is None:
            return contents
        histogram, contents.is_nominal[bins[0]] = self._substitute_nominal(histogram)
        reductions = enumerate(self._reductions[index] for index in self._fetched_indexes)
        histogram = histogram[
            {position: sum if item == "sum" else item for position, item in reductions if item != "keep"}
        ]
        with np.errstate(all="ignore"):
            if (variances := histogram.variances()) is not None:
                errors[np.ix_(*bins)] = self._order_dimensions(np.sqrt(variances))
            if self._plot.is_additive:
                values[np.ix_(*bins)] = self._order_dimensions(histogram.values())
                contents.flow[bins[0]] = self._compute_flow(histogram)
            else:
                values[np.ix_(*bins)] = self._order_dimensions(np.where(histogram.counts(), histogram.values(), np.nan))
        return contents._replace(errors=None) if variances is None else contents

    def _list_categories(self, axis_index: int) -> list[str]:
        return list_categories(self.member.description["axes"][axis_index]) or []

    def _resolve_role(self, axis_index: int, role: AxisRole) -> str | int | None:
        if not isinstance(role, Category):
            return "keep" if role in KEPT_ROLES else role
        categories = self._list_categories(axis_index)
        if (nominal := find_nominal_category(categories)) and nominal != role.category:
            self._nominal_bins[axis_index] = categories.index(nominal)
        return categories.index(role.category) if role.category in categories else self._nominal_bins.get(axis_index)

    def _substitute_nominal(self, histogram: Any) -> tuple[Any, Any]:
        """Return `histogram` with nominal contents for each sample whose variation is empty, and a flag per series."""
        is_nominal = np.False_
        for axis_index, nominal_bin in self._nominal_bins.items():
            histogram, variation_bin = histogram.copy(), self._reductions[axis_index]
            cells = np.moveaxis(np.asarray(histogram.view(flow=True)), self._fetched_indexes.index(axis_index), 0)
            indexes = [index for index in self._fetched_indexes if index != axis_index]
            bin_positions = tuple(position for position, index in enumerate(indexes) if index != self._plot.sample_axis)
            is_empty = (cells[variation_bin] == np.zeros((), cells.dtype)).all(bin_positions, keepdims=True)
            cells[variation_bin] = np.where(is_empty, cells[nominal_bin], cells[variation_bin])
            if self._series_index is not None and self._series_index == self._plot.sample_axis:
                is_empty = is_empty.ravel()[: len(self.map_bins(self._series_index))]
            else:
                is_empty = is_empty.all()
            is_nominal = is_nominal | is_empty | (variation_bin == nominal_bin)
        return histogram, is_nominal

    def _order_dimensions(self, array: NDArray[Any]) -> NDArray[Any]:
        array = array.transpose([sorted(self._shown_indexes).index(index) for index in self._shown_indexes])
        return array[None] if self._series_index is None else array

    def _compute_flow(self, histogram: Any) -> NDArray[Any]:
        """A bin that is outside two axes counts for the first."""
        values = self._order_dimensions(histogram.values(flow=True))
        flow = np.zeros((len(values), 2))
        for dimension, index in enumerate(self._shown_indexes, start=self._series_index is None):
            axis = histogram.axes[sorted(self._shown_indexes).index(index)]
            start = int(axis.traits.underflow)
            lower, values, upper = np.split(values, [start, start + axis.size], axis=dimension)
            if dimension:
                flow += np.stack([part.sum(axis=tuple(range(1, part.ndim))) for part in (lower, upper)], axis=1)
            else:
                flow = flow[: axis.size]
        return flow
