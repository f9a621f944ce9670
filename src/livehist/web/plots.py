"""Derives the plots of a query, with their default slices, from the description of its outputs."""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from typing import Any, Literal, NamedTuple

import numpy as np
from msgspec import Struct

from livehist.model.files import DatasetInfo
from livehist.model.scaling import find_dataset_axis
from livehist.model.variations import ShownCategory, choose_default_bin, find_nominal_category
from livehist.web.measured_data import DataClassifier
from livehist.web.protocol import MAX_PLOT_COUNT, AxisRole, Category

MAX_NOTE_NAME_COUNT = 20
MAX_SERIES_COUNT = 200
MAX_DEFAULT_SERIES_COUNT = 12
SAMPLE_AXIS_NAMES = ("dataset", "process", "sample")


class Member(NamedTuple):
    """One output of a plot. `dataset` is the key of its path that names a data set; `keys` has the other keys."""

    description: Mapping[str, Any]
    path: tuple[str | int, ...]
    dataset: str | None
    keys: tuple[str | int, ...]
    dataset_index: int | None = None  # The position of `dataset` in `path`.


class PlotAxis(Struct, omit_defaults=True):
    """A numeric axis has no `categories`; its `edges` are absent too if it has too many bins to be described."""

    name: str
    label: str
    size: int
    edges: list[float] | None = None
    categories: list[str] | None = None
    is_log: bool = False
    is_integer: bool = False  # Its `categories` are ascending integers.

    @property
    def nominal_category(self) -> str | None:
        return find_nominal_category(self.name, self.categories or ())


class Plot(Struct):
    """One card: a histogram or the numbers of one dict, combined across the data sets that occur as dict keys.

    The bins of `sample_axis` are physics samples. It is also the `dataset_axis` if they are named as the data sets.
    """

    id: str
    title: str
    kind: Literal["histogram", "number"]
    datasets: list[str]
    axes: list[PlotAxis] = []
    default_roles: tuple[AxisRole, ...] = ()
    is_additive: bool = True
    is_stacked: bool = False
    is_top_level: bool = False
    sample_axis: int | None = None
    dataset_axis: int | None = None
    default_map_dataset: str | None = None


def list_categories(axis: Mapping[str, Any]) -> list[str] | None:
    """Return the bin labels of a described axis whose bins are matched by label between data sets and views."""
    if "categories" in axis:
        return [str(category) for category in axis["categories"]]
    return [str(edge) for edge in axis["edges"][:-1]] if axis["growth"] and "edges" in axis else None


def _is_geometric(edges: Sequence[float] | None) -> bool:
    """Return whether the bins have equal widths on a log scale, but not on a linear one."""
    if edges is None or len(edges) < 3 or min(edges) <= 0:
        return False
    widths, log_widths = np.diff(edges), np.diff(np.log(edges))
    return bool(np.ptp(log_widths) < 1e-6 * log_widths[0] and np.ptp(widths) > 1e-6 * widths[0])


def _describe_binning(axis: Mapping[str, Any]) -> Any:
    """Return what the axes of one plot have in common, or None for a growing axis that is too long to describe."""
    return list_categories(axis) is not None or axis.get("edges") or axis.get("edges_digest")


def _build_group_key(member: Member, is_repeated: bool) -> str:
    """Histograms with a data set key at different positions, or none, may share events, so they are not combined.

    Numbers are never added, so they are apart only if `is_repeated`: if another output has the same cell of the table.
    """
    if member.description["kind"] == "number":
        return repr((member.keys[:-1], member.dataset_index) if is_repeated else member.keys[:-1])
    binnings = [
        (axis["name"], axis["kind"], _describe_binning(axis) or member.dataset) for axis in member.description["axes"]
    ]
    return repr((member.keys, member.dataset_index, _is_additive(member), binnings))


def _is_additive(member: Member) -> bool:
    return member.description["storage"] not in ("Mean", "WeightedMean")


def _combine_axes(index: int, axes: Sequence[Mapping[str, Any]]) -> PlotAxis:
    first = axes[0]
    name = first["name"] or first["label"] or f"axis {index}"
    if list_categories(first) is None:
        return PlotAxis(
            name, first["label"], first["size"], first.get("edges"), is_log=_is_geometric(first.get("edges"))
        )
    categories = list(dict.fromkeys(category for axis in axes for category in list_categories(axis) or ()))
    if is_integer := first["kind"] == "integer":
        categories.sort(key=int)
    return PlotAxis(name, first["label"], len(categories), categories=categories, is_integer=is_integer)


def _format_title(keys: Sequence[str | int]) -> str:
    return " / ".join(map(str, keys))


def _choose_default_category(axis_index: int, axis: PlotAxis, previous_plot: Plot | None) -> AxisRole:
    if not axis.categories:
        return "sum"
    previous = None
    if previous_plot and isinstance(role := previous_plot.default_roles[axis_index], Category):
        previous = ShownCategory(role.category, previous_plot.axes[axis_index].categories or ())
    return Category(axis.categories[choose_default_bin(axis.name, axis.categories, previous)])


def _choose_default_roles(plot: Plot, members: Sequence[Member], previous_plot: Plot | None) -> tuple[AxisRole, ...]:
    """Plot a numeric axis and split it by sample. Variations and regions can share events, so they are not summed."""
    axes, sample_axis, is_grouped = plot.axes, plot.sample_axis, len(members) > 1
    roles = [_choose_default_category(index, axis, previous_plot) for index, axis in enumerate(axes)]
    numeric_indexes = [index for index, axis in enumerate(axes) if axis.categories is None]
    roles[numeric_indexes[0] if numeric_indexes else -1] = "x"
    previous_roles = previous_plot.default_roles if previous_plot else ()
    shown_indexes = [index for index, role in enumerate(previous_roles) if role == "series"]
    short_indexes = [
        index
        for index in (*shown_indexes, *range(len(axes)))
        if axes[index].categories
        and axes[index].size <= (MAX_SERIES_COUNT if index in shown_indexes else MAX_DEFAULT_SERIES_COUNT)
        and axes[index].nominal_category is None
    ]
    series_indexes = [index for index in (sample_axis, *short_indexes) if index is not None and roles[index] != "x"]
    if len(numeric_indexes) == 2:
        roles[numeric_indexes[1]] = "y"
    elif series_indexes and not is_grouped:
        roles[series_indexes[0]] = "series"
    if is_grouped and sample_axis is not None and roles[sample_axis] != "x":
        if "y" not in roles:
            roles[sample_axis] = "series"
        elif all(
            set(list_categories(item.description["axes"][sample_axis]) or ()) <= {item.dataset} for item in members
        ):
            roles[sample_axis] = "sum"  # The axis repeats the keys, of which a map shows one.
    return tuple(roles)


class PlotCatalog:
    """The plots of one view. A plot keeps its ID from view to view, while its growing axes gain bins.

    With `groups_datasets`, outputs whose keys differ only in the name of a data set share a plot. A plot keeps the
    default categories, series axis and data set that it has in `previous_plots`, although its axes grow.
    """

    def __init__(
        self,
        descriptions: Sequence[Mapping[str, Any]] = (),
        datasets: Sequence[DatasetInfo] = (),
        groups_datasets: bool = True,
        previous_plots: Mapping[str, Plot] | None = None,
    ) -> None:
        self._groups_datasets = groups_datasets
        self._metadata_by_dataset = {dataset.name: dataset.metadata for dataset in datasets}
        self._unplotted_names: list[str] = []
        self.members_by_id: defaultdict[str, list[Member]] = defaultdict(list)
        self._keys_by_prefix: defaultdict[tuple[str | int, ...], set[str | int]] = defaultdict(set)
        for path in (tuple(description["path"]) for description in descriptions):
            for index, key in enumerate(path):
                self._keys_by_prefix[path[:index]].add(key)
        cell_counts = Counter((member.dataset, member.keys) for member in map(self._create_member, descriptions))
        for description in descriptions:
            if description["kind"] == "number" or description.get("axes"):
                member = self._create_member(description)
                group_key = _build_group_key(member, cell_counts[member.dataset, member.keys] > 1)
                plot_id = hashlib.blake2s(group_key.encode(), digest_size=8).hexdigest()
                if plot_id in self.members_by_id or len(self.members_by_id) < MAX_PLOT_COUNT:
                    self.members_by_id[plot_id].append(member)
                    continue
            self._unplotted_names.append(f"{_format_title(description['path']) or 'output'} ({description['kind']})")
        self.plots_by_id = {
            plot_id: self._create_plot(plot_id, (previous_plots or {}).get(plot_id)) for plot_id in self.members_by_id
        }
        ungrouped_titles = {plot.title for plot in self.plots_by_id.values() if not plot.datasets}
        for plot in self.plots_by_id.values():
            if plot.datasets and plot.title in ungrouped_titles:
                plot.title += " by data set"

    def create_classifier(self, plot: Plot) -> DataClassifier:
        sample_labels = [] if plot.sample_axis is None else plot.axes[plot.sample_axis].categories or []
        return DataClassifier(self._metadata_by_dataset, plot.datasets, sample_labels)

    def build_message(self) -> dict[str, Any]:
        names = self._unplotted_names[:MAX_NOTE_NAME_COUNT]
        if omitted_count := len(self._unplotted_names) - len(names):
            names.append(f"and {omitted_count} more")
        return {"plots": list(self.plots_by_id.values()), "note": f"Not plotted: {', '.join(names)}." if names else ""}

    def _rank_dataset_level(self, prefix: tuple[str | int, ...]) -> tuple[int, bool]:
        """A region can have the name of a data set, so the dict with the most such keys is the one by data set."""
        keys = self._keys_by_prefix[prefix]
        dataset_count = sum(name in keys for name in self._metadata_by_dataset)
        return dataset_count, dataset_count == len(keys)

    def _create_member(self, description: Mapping[str, Any]) -> Member:
        path = tuple(description["path"])
        indexes = [index for index, key in enumerate(path) if key in self._metadata_by_dataset]
        if not (indexes and self._groups_datasets):
            return Member(description, path, None, path)
        if len(indexes) > 1:
            indexes.sort(key=lambda index: self._rank_dataset_level(path[:index]), reverse=True)
        index = indexes[0]
        return Member(description, path, path[index], path[:index] + path[index + 1 :], index)

    def _create_plot(self, plot_id: str, previous_plot: Plot | None) -> Plot:
        members = self.members_by_id[plot_id]
        keys = members[0].keys
        datasets = list(dict.fromkeys(member.dataset for member in members if member.dataset is not None))
        if members[0].description["kind"] == "number":
            return Plot(plot_id, _format_title(keys[:-1]) or "Numbers", "number", datasets, is_top_level=len(keys) < 2)
        axes_by_index = zip(*(member.description["axes"] for member in members), strict=True)
        axes = [_combine_axes(index, axes) for index, axes in enumerate(axes_by_index)]
        dataset_axis = find_dataset_axis([axis.categories for axis in axes], self._metadata_by_dataset)
        named_axes = (index for index, axis in enumerate(axes) if axis.categories and axis.name in SAMPLE_AXIS_NAMES)
        sample_axis = next(named_axes, None) if dataset_axis is None else dataset_axis
        plot = Plot(plot_id, _format_title(keys) or "Histogram", "histogram", datasets, axes)
        plot.is_additive, plot.sample_axis, plot.dataset_axis = _is_additive(members[0]), sample_axis, dataset_axis
        roles = plot.default_roles = _choose_default_roles(plot, members, previous_plot)
        labels = (axes[roles.index("series")].categories or []) if "series" in roles else []
        labels = [*labels, *datasets] if len(members) > 1 or not labels else labels
        plot.is_stacked = plot.is_additive and bool(self.create_classifier(plot).select_data_labels(labels))
        if len(datasets) > 1:
            shown_datasets = [previous_plot.default_map_dataset, *previous_plot.datasets] if previous_plot else []
            plot.default_map_dataset = next(name for name in (*shown_datasets, *datasets) if name in datasets)
        return plot
