"""The part of one histogram that a plot shows: what the master slices, and what is left to do on the client."""

import functools
import itertools
import operator
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import boost_histogram as bh
import numpy as np
from numpy.typing import NDArray

from livehist.export.contents import OVERFLOW_LABEL, lacks_variances
from livehist.model.client_messages import OutputSelection
from livehist.model.scaling import scale_histogram
from livehist.model.variations import list_unshifted_categories
from livehist.web.measured_data import DataClassifier
from livehist.web.plots import Member, Plot, list_categories
from livehist.web.protocol import AxisRole, Category
from livehist.web.rebinning import BinGroups

KEPT_ROLES = ("series", "x", "y")  # In the order of the dimensions of `Contents`.


class Contents(NamedTuple):
    """The first dimension of every array is the member's own series. `flow` has the underflow and the overflow.

    `weights` is None unless the values are means. With `has_overflow_series`, the last series is that of the overflow.
    """

    values: NDArray[Any]
    errors: NDArray[Any] | None
    flow: NDArray[Any]
    is_nominal: NDArray[Any]
    weights: NDArray[Any] | None

    @property
    def is_absent(self) -> NDArray[Any]:
        """Marks the means without entries."""
        return np.zeros(self.values.shape, bool) if self.weights is None else self.weights == 0

    @np.errstate(all="ignore")
    def merge_bins(self, groups: BinGroups, dimension: int) -> "Contents":
        """Means that are merged lose their errors."""
        sum_bins = functools.partial(groups.sum_bins, dimension=dimension)
        if groups.size == 1:
            errors, weights = (None if item is None else sum_bins(item) for item in (self.errors, self.weights))
            return self._replace(values=sum_bins(self.values), errors=errors, weights=weights)
        if self.weights is None:
            errors = None if self.errors is None else np.sqrt(sum_bins(np.square(self.errors)))
            return self._replace(values=sum_bins(self.values), errors=errors)
        weights = sum_bins(self.weights)
        return self._replace(values=sum_bins(self.values * self.weights) / weights, errors=None, weights=weights)

    @np.errstate(all="ignore")
    def add_sums(self, other: "Contents") -> "Contents":
        errors = None if self.errors is None or other.errors is None else np.hypot(self.errors, other.errors)
        return Contents(
            self.values + other.values, errors, self.flow + other.flow, self.is_nominal | other.is_nominal, None
        )

    def select_series(self, index: int) -> "Contents":
        return Contents(*(None if item is None else item[index] for item in self))  # type: ignore[arg-type]

    def reverse_bins(self, dimension: int) -> "Contents":
        errors, weights = (None if item is None else np.flip(item, dimension) for item in (self.errors, self.weights))
        return self._replace(values=np.flip(self.values, dimension), errors=errors, weights=weights)


class Totals(NamedTuple):
    """The result of a `totals_selection`, from the same or a later view, in which the output has `description`."""

    histogram: Any
    description: Mapping[str, Any]

    def map_filled_variations(
        self, selection: OutputSelection, sample_axis: int | None, variation_axis: int
    ) -> defaultdict[str, set[str]]:
        """Return the filled categories of `variation_axis` by sample, which is "" without a `sample_axis`."""
        indexes = [index for index, item in enumerate(selection.axes or ()) if item == "keep"]
        categories = [[*(list_categories(self.description["axes"][index]) or ()), OVERFLOW_LABEL] for index in indexes]
        cells, variations_by_sample = np.asarray(self.histogram.view(flow=True)), defaultdict(set)
        for positions in np.argwhere(cells != np.zeros((), cells.dtype)):
            labels: dict[int | None, str] = dict(
                zip(indexes, map(operator.getitem, categories, positions), strict=True)
            )
            variations_by_sample[labels.get(sample_axis, "")].add(labels[variation_axis])
        return variations_by_sample


def _find_only_category(cells: NDArray[Any], categories: list[str], filled_labels: set[str]) -> int | None:
    """Return the only bin that is filled in `cells` or among `filled_labels`, unless it is a shift."""
    categories = [*categories, OVERFLOW_LABEL][: len(cells)]
    is_filled = (cells != np.zeros((), cells.dtype)).reshape(len(cells), -1).any(axis=1)
    labels = list(filled_labels.union(itertools.compress(categories, is_filled)))
    is_single = len(labels) == 1 and labels[0] in categories
    return categories.index(labels[0]) if is_single and list_unshifted_categories(labels) else None


class MemberSelection:
    """`selection` is None if the member lacks a selected category, so that it contributes nothing.

    The master also keeps the axis of samples, whose bins are scaled differently. For measured data, which have no
    variations, it keeps the axis of a selected variation too. Only all regions together show whether the data are
    varied, so `totals_selection` sums every axis but those of samples and variations. Simulation always shows the
    selected category.
    """

    def __init__(self, plot: Plot, member: Member, roles: Sequence[AxisRole], classifier: DataClassifier) -> None:
        self.member = member
        self._plot = plot
        self._roles = roles
        self._shown_indexes = [roles.index(role) for role in KEPT_ROLES if role in roles]
        self._series_index = roles.index("series") if "series" in roles else None
        series_axis = {} if self._series_index is None else member.description["axes"][self._series_index]
        self.has_overflow_series: bool = "categories" in series_axis and series_axis["overflow"]
        samples = self._samples = [""] if plot.sample_axis is None else self._list_categories(plot.sample_axis)
        self._classifier = classifier
        self._data_bins = [index for index, label in enumerate(samples) if classifier.is_data(member.sample, label)]
        self._variation_indexes: list[int] = []
        self._reductions: list[Any] = [self._resolve_role(index, role) for index, role in enumerate(roles)]
        fetched_indexes = {*self._shown_indexes, *self._variation_indexes, plot.sample_axis}
        self._fetched_indexes = [index for index in range(len(roles)) if index in fetched_indexes]
        axes: Any = tuple(
            "keep" if index in self._fetched_indexes else item for index, item in enumerate(self._reductions)
        )
        self.selection = None if None in self._reductions else OutputSelection(member.path, axes)
        self.totals_selection = None
        if self.selection and self._variation_indexes and any(isinstance(item, int) for item in axes):
            kept_indexes = {*self._variation_indexes, plot.sample_axis}
            axes = tuple("keep" if index in kept_indexes else "sum" for index in range(len(roles)))
            self.totals_selection = OutputSelection(member.path, axes)

    def get_edges(self, histogram: Any, axis_index: int) -> list[float]:
        return list(map(float, np.nan_to_num(histogram.axes[self._fetched_indexes.index(axis_index)].edges)))

    def list_samples(self) -> list[str]:
        """Return the categories of the axis of samples, or "" if there is none."""
        return self._samples

    def has_sample_entries(self, histogram: Any, sample_bin: int) -> bool:
        if self._plot.sample_axis is None:
            return True
        return bool(histogram.values().take(sample_bin, self._fetched_indexes.index(self._plot.sample_axis)).any())

    def scale_samples(self, histogram: Any, factors: Sequence[float]) -> Any:
        """Multiply each of `list_samples` by its factor."""
        scale = np.array(factors[0]) if factors else np.array(1.0)
        if self._plot.sample_axis is not None:
            position = self._fetched_indexes.index(self._plot.sample_axis)
            axis, scale = histogram.axes[position], np.ones(histogram.axes[position].extent)
            scale[axis.traits.underflow :][: axis.size] = factors
            scale = scale.reshape(-1, *[1] * (histogram.ndim - 1 - position))
        with np.errstate(all="ignore"):
            variances = None if lacks_variances(histogram) else histogram.variances(flow=True) * scale**2
            return scale_histogram(histogram, scale, variances)

    def is_data_series(self, label: str) -> bool:
        """Return whether the series of the category `label`, or the only one, is measured data."""
        sample_axis, dataset = self._plot.sample_axis, self.member.sample
        if sample_axis is not None and sample_axis == self._series_index:
            return self._classifier.is_data(dataset, label)
        if dataset and sample_axis is not None and isinstance(role := self._roles[sample_axis], Category):
            return self._classifier.is_data(dataset, role.category)
        labels = [] if self._series_index is None else self._plot.axes[self._series_index].categories or []
        return self._classifier.is_data(dataset) or label in self._classifier.select_data_labels(labels)

    def map_bins(self, axis_index: int) -> list[int]:
        """Return the index of each of the member's bins on the plot's axis, which has the categories of all members."""
        axis = self._plot.axes[axis_index]
        if axis.categories is None:
            return list(range(axis.size))
        index_by_label = {label: index for index, label in enumerate(axis.categories)}
        return [index_by_label[label] for label in self._list_categories(axis_index)]

    def compute_contents(self, histogram: Any, totals: Totals | None) -> Contents:
        """Finish the selection of `histogram`, which the master sent."""
        shape = [self._plot.axes[index].size for index in self._shown_indexes]
        bins = list(map(self.map_bins, self._shown_indexes))
        if self._series_index is None:
            shape, bins = [1, *shape], [[0], *bins]
        category_bins = bins[0] = list(range(len(bins[0])))
        shape[0] = max(1, len(category_bins))
        if self.has_overflow_series:
            bins[0], shape[0] = [*category_bins, shape[0]], shape[0] + 1
        values, errors, weights = np.zeros(shape), np.zeros(shape), None if self._plot.is_additive else np.zeros(shape)
        contents = Contents(values, errors, np.zeros((shape[0], 2)), np.zeros(shape[0], bool), weights)
        if self.selection is None:
            return contents
        has_errors = not lacks_variances(histogram)
        histogram = bh.Histogram(histogram)  # A `NamedHist` refuses axis indexes.
        histogram, contents.is_nominal[category_bins] = self._substitute_nominal(histogram, totals)
        reductions = enumerate(self._reductions[index] for index in self._fetched_indexes)
        histogram = histogram[
            {position: sum if item == "sum" else item for position, item in reductions if item != "keep"}
        ]
        with np.errstate(all="ignore"):
            if has_errors:
                errors[np.ix_(*bins)] = np.sqrt(self._select_shown_bins(histogram, histogram.variances(flow=True)))
            values[np.ix_(*bins)] = self._select_shown_bins(histogram, histogram.values(flow=True))
            contents.flow[bins[0]] = self._compute_flow(histogram)
            if weights is not None:
                cells: Any = np.asarray(
                    histogram.view(flow=True)
                )  # The first field is the count or the sum of weights.
                weights[np.ix_(*bins)] = self._select_shown_bins(histogram, cells[cells.dtype.names[0]])
        return contents if has_errors else contents._replace(errors=None)

    def _list_categories(self, axis_index: int) -> list[str]:
        return list_categories(self.member.description["axes"][axis_index]) or []

    def _resolve_role(self, axis_index: int, role: AxisRole) -> str | int | None:
        if not isinstance(role, Category):
            return "keep" if role in KEPT_ROLES else role
        categories = self._list_categories(axis_index)
        selected_bin = categories.index(role.category) if role.category in categories else None
        nominal = self._plot.axes[axis_index].nominal_category
        if not self._data_bins or nominal is None or axis_index == self._plot.sample_axis:
            return selected_bin
        may_have_data_category = list_unshifted_categories(categories) != [nominal]
        if categories and (selected_bin is None or role.category != nominal or may_have_data_category):
            self._variation_indexes.append(axis_index)
            return selected_bin or 0  # `_substitute_nominal` overwrites bin 0 if the category is absent.
        return selected_bin

    def _substitute_nominal(self, histogram: Any, totals: Totals | None) -> tuple[Any, Any]:
        """Copy the only category that measured data fill to the selected variation. Also return a flag per series."""
        sample_axis = self._plot.sample_axis
        is_nominal = np.zeros(len(self._samples), bool)
        for axis_index in self._variation_indexes:
            histogram, selected_bin = histogram.copy(), self._reductions[axis_index]
            has_category = Category(self._list_categories(axis_index)[selected_bin]) == self._roles[axis_index]
            categories = self._list_categories(axis_index)
            variations_by_sample = defaultdict[str, set[str]](set)
            if totals and self.totals_selection:
                variations_by_sample = totals.map_filled_variations(self.totals_selection, sample_axis, axis_index)
            positions = [
                -1 if index is None else self._fetched_indexes.index(index) for index in (sample_axis, axis_index)
            ]
            cells_by_sample = np.moveaxis(np.asarray(histogram.view(flow=True))[..., None], positions, (0, 1))
            for sample_bin, cells in enumerate(cells_by_sample):
                source_bin = None
                if sample_bin in self._data_bins:
                    source_bin = _find_only_category(cells, categories, variations_by_sample[self._samples[sample_bin]])
                if source_bin is not None:
                    cells[selected_bin] = cells[source_bin]
                    is_nominal[sample_bin] |= source_bin != selected_bin or not has_category
                elif not has_category:
                    cells[selected_bin] = 0
        return histogram, is_nominal if self._series_index == sample_axis else is_nominal.all()

    def _order_dimensions(self, array: NDArray[Any]) -> NDArray[Any]:
        array = array.transpose([sorted(self._shown_indexes).index(index) for index in self._shown_indexes])
        return array[None] if self._series_index is None else array

    def _get_shown_range(self, histogram: Any, axis_index: int) -> tuple[int, int]:
        """Return the start and stop of the drawn bins, as indexes that count the flow bins."""
        axis = histogram.axes[sorted(self._shown_indexes).index(axis_index)]
        start = int(axis.traits.underflow)
        return start, start + axis.size + (axis_index == self._series_index and self.has_overflow_series)

    def _select_shown_bins(self, histogram: Any, array: NDArray[Any]) -> NDArray[Any]:
        ranges = (slice(*self._get_shown_range(histogram, index)) for index in sorted(self._shown_indexes))
        return self._order_dimensions(array[*ranges])

    def _compute_flow(self, histogram: Any) -> NDArray[Any]:
        """A bin that is outside two axes counts for the first. For means, the flow is the number of entries."""
        get_sums = histogram.values if self._plot.is_additive else histogram.counts
        values = self._order_dimensions(get_sums(flow=True))
        flow = np.zeros((len(values), 2))
        for dimension, index in enumerate(self._shown_indexes, start=self._series_index is None):
            lower, values, upper = np.split(values, self._get_shown_range(histogram, index), axis=dimension)
            if dimension:
                edges = histogram.axes[sorted(self._shown_indexes).index(index)].edges
                parts = (upper, lower) if edges[0] > edges[-1] else (lower, upper)  # It is drawn ascending.
                flow += np.stack([part.sum(axis=tuple(range(1, part.ndim))) for part in parts], axis=1)
            else:
                flow = flow[: len(values)]
        return flow
