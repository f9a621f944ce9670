"""Derives the plots of a query, with their default slices, from the description of its outputs."""

import functools
import hashlib
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any, Literal, NamedTuple

import numpy as np
from msgspec import Struct

from livehist.model.files import DatasetInfo
from livehist.model.scaling import find_dataset_axis
from livehist.model.variations import ShownCategory, choose_default_bin, find_nominal_category
from livehist.web.measured_data import DataClassifier
from livehist.web.normalization import Normalizer
from livehist.web.processes import Processes
from livehist.web.protocol import MAX_DRAWN_BIN_COUNTS, MAX_PLOT_COUNT, AxisRole, Category

MAX_NOTE_NAME_COUNT = 20
MAX_SERIES_COUNT = 200
MAX_DEFAULT_SERIES_COUNT = 12
SAMPLE_AXIS_NAMES = ("dataset", "process", "sample")


class Member(NamedTuple):
    """One output of a plot. `dataset` and `process` are the keys of its path that name those; `keys` has the others.

    The metadata of `dataset` may name the `process` instead.
    """

    description: Mapping[str, Any]
    path: tuple[str | int, ...]
    dataset: str | None
    keys: tuple[str | int, ...]
    dataset_index: int | None = None  # The position of `sample` in `path`.
    process: str | None = None

    @property
    def sample(self) -> str | None:
        return self.dataset or self.process

    @property
    def is_number(self) -> bool:
        return bool(self.description["kind"] == "number")

    @property
    def is_histogram(self) -> bool:
        return bool(self.description.get("axes"))


class PlotAxis(Struct, omit_defaults=True):
    """A numeric axis has no `categories`; its `edges` are absent too if it has too many bins to be described."""

    name: str
    label: str
    size: int
    edges: list[float] | None = None
    categories: list[str] | None = None
    is_log: bool = False
    is_integer: bool = False  # Its `categories` are ascending integers.
    group_size: int = 1  # Each bin is the sum of this many of the histogram's.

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
    max_bin_counts: tuple[int, int] = MAX_DRAWN_BIN_COUNTS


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


def _describe_binnings(member: Member) -> str:
    axes = member.description["axes"]
    return repr([(axis["name"], axis["kind"], _describe_binning(axis) or member.sample) for axis in axes])


def _hash_text(text: str) -> str:
    return hashlib.blake2s(text.encode(), digest_size=8).hexdigest()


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


def _format_plot_title(members: Sequence[Member]) -> str:
    if members[0].is_number:
        return _format_title(members[0].keys[:-1]) or "Numbers"
    only_process = members[0].process if len(members) == 1 else None
    return _format_title(members[0].keys) or only_process or "Histogram"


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


def _find_data_datasets(metadata_by_dataset: Mapping[str, Mapping[str, Any]]) -> set[str]:
    """A data set that does not state `is_data` also counts if its process has the name of measured data."""
    classifier = DataClassifier(metadata_by_dataset, (), ())
    processes = {name: str(item.get("process")) for name, item in metadata_by_dataset.items() if "is_data" not in item}
    labels = classifier.select_data_labels(processes.values())
    return classifier.select_data_labels(metadata_by_dataset) | {
        name for name in processes if processes[name] in labels
    }


class PlotCatalog:
    """The plots of one view. A plot keeps its ID from view to view, while its growing axes gain bins.

    With `groups_datasets`, outputs whose keys differ only in the name of a data set or a process share a plot. A plot
    keeps the default categories, series axis and data set that it has in `previous_plots`, although its axes grow.
    `sources` are the paths of the view's yields, each with its data set.
    """

    def __init__(
        self,
        descriptions: Sequence[Mapping[str, Any]] = (),
        datasets: Sequence[DatasetInfo] = (),
        groups_datasets: bool = True,
        previous_plots: Mapping[str, Plot] | None = None,
        sources: Iterable[tuple[tuple[Any, ...], str]] = (),
    ) -> None:
        self.plots_by_id: dict[str, Plot] = {}  # Those that `get_plot` has built.
        self.members_by_id: defaultdict[str, list[Member]] = defaultdict(list)
        self._previous_plots = previous_plots or {}
        self._metadata_by_dataset = {dataset.name: dataset.metadata for dataset in datasets}
        self.dataset_names = self._metadata_by_dataset.keys()
        self._keys_by_prefix: defaultdict[tuple[str | int, ...], set[str | int]] = defaultdict(set)
        for path in (tuple(description["path"]) for description in descriptions):
            for index, key in enumerate(path):
                self._keys_by_prefix[path[:index]].add(key)
        members = [self._create_member(item, groups_datasets) for item in descriptions]
        data_datasets = _find_data_datasets(self._metadata_by_dataset)
        prefixes = {
            (item.path[: (item.dataset_index or 0) + 1], item.dataset)
            for item in members
            if item.dataset and item.is_histogram
        }
        self.processes = Processes([*sources, *prefixes], self._metadata_by_dataset, data_datasets)
        self._data_labels = {*data_datasets, *self.processes.list_data_labels(data_datasets)}
        self.normalizer = Normalizer(self._metadata_by_dataset, data_datasets, self._index_numbers(members))
        self._unplotted = [item.description for item in members if not item.is_histogram and not item.is_number]
        self._group_members([self._assign_process(item) for item in members] if groups_datasets else members)

    def get_plot(self, plot_id: str) -> Plot:
        if plot_id not in self.plots_by_id:
            self.plots_by_id[plot_id] = self._create_plot(plot_id, self._previous_plots.get(plot_id))
        return self.plots_by_id[plot_id]

    def find_plot_ids(self, search: str) -> list[str]:
        """Return the plots that have each word of `search` in their title or the label of an axis."""
        words = search.lower().split()
        texts = self._text_by_id.items() if words else dict.fromkeys(self.members_by_id, "").items()
        return [plot_id for plot_id, text in texts if all(word in text for word in words)]

    def create_classifier(self, plot: Plot) -> DataClassifier:
        sample_labels = [] if plot.sample_axis is None else plot.axes[plot.sample_axis].categories or []
        metadata = self._metadata_by_dataset | {label: {"is_data": True} for label in self._data_labels}
        return DataClassifier(metadata, plot.datasets, sample_labels)

    def build_message(self, search: str = "", kept_ids: Collection[str | None] = ()) -> dict[str, Any]:
        """List the first plots that match `search`, and `kept_ids`."""
        matching_ids = self.find_plot_ids(search)
        listed_ids = {*matching_ids[:MAX_PLOT_COUNT], *kept_ids}
        note = f"Showing {MAX_PLOT_COUNT:,} of {len(matching_ids):,} plots. Search to find the others."
        names = [
            f"{_format_title(item['path']) or 'output'} ({item['kind']})"
            for item in self._unplotted[:MAX_NOTE_NAME_COUNT]
        ]
        if omitted_count := len(self._unplotted) - len(names):
            names.append(f"and {omitted_count} more")
        return {
            "plots": [self.get_plot(plot_id) for plot_id in self.members_by_id if plot_id in listed_ids],
            "plot_count": len(self.members_by_id),
            "listing_note": note * (len(matching_ids) > MAX_PLOT_COUNT),
            "note": f"Not plotted: {', '.join(names)}." if names else "",
            "normalization": self.normalizer.describe_inputs(),
        }

    @functools.cached_property
    def _text_by_id(self) -> dict[str, str]:
        def build_text(plot_id: str, member: Member) -> str:
            labels = (axis["label"] for axis in member.description.get("axes", ()))
            return "\n".join([self._build_title(plot_id), *labels]).lower()

        return {plot_id: build_text(plot_id, members[0]) for plot_id, members in self.members_by_id.items()}

    @functools.cached_property
    def _ungrouped_titles(self) -> set[str]:
        return {_format_plot_title(members) for members in self.members_by_id.values() if not members[0].sample}

    def _build_title(self, plot_id: str) -> str:
        title, member = _format_plot_title(members := self.members_by_id[plot_id]), members[0]
        if member.sample and title in self._ungrouped_titles:
            return f"{title} by {'data set' if member.dataset else 'process'}"
        return title

    def _rank_dataset_level(self, prefix: tuple[str | int, ...]) -> tuple[int, bool]:
        """A region can have the name of a data set, so the dict with the most such keys is the one by data set."""
        keys = self._keys_by_prefix[prefix]
        dataset_count = sum(name in keys for name in self._metadata_by_dataset)
        return dataset_count, dataset_count == len(keys)

    def _create_member(self, description: Mapping[str, Any], groups_datasets: bool) -> Member:
        path = tuple(description["path"])
        indexes = [index for index, key in enumerate(path) if key in self._metadata_by_dataset]
        if not (indexes and groups_datasets):
            return Member(description, path, None, path)
        if len(indexes) > 1:
            indexes.sort(key=lambda index: self._rank_dataset_level(path[:index]), reverse=True)
        index = indexes[0]
        return Member(description, path, path[index], path[:index] + path[index + 1 :], index)

    def _assign_process(self, member: Member) -> Member:
        """The key of a process precedes that of its data set, if any."""
        keys, labels = member.keys, self.processes.key_labels
        indexes = [index for index, key in enumerate(keys[: member.dataset_index]) if key in labels] if labels else []
        if not indexes or (member.is_number and indexes[-1] == len(keys) - 1):
            label = member.dataset and self.processes.get_label(member.dataset)
            return member._replace(process=label) if label else member
        index = indexes[-1]
        position = index if member.dataset_index is None else member.dataset_index
        return member._replace(keys=keys[:index] + keys[index + 1 :], dataset_index=position, process=str(keys[index]))

    def _index_numbers(self, members: Sequence[Member]) -> dict[str, dict[str, tuple[str | int, ...]]]:
        only_dataset = min(self.dataset_names) if len(self.dataset_names) == 1 else None
        paths = defaultdict[str, dict[str, tuple[str | int, ...]]](dict)
        for member in members:
            if member.is_number and (dataset := member.dataset or only_dataset):
                keys = [key for key in member.keys if key != dataset and key not in self.processes.key_labels]
                paths[_format_title(keys) or "output"][dataset] = member.path
        return paths

    def _group_members(self, members: Sequence[Member]) -> None:
        """Histograms with a sample's key at different positions, or none, may share events, so they are not combined.

        Numbers are never added, so they are apart only if another output has the same cell of the table.
        """
        cell_counts = Counter((member.sample, member.keys) for member in members if member.is_number)
        binnings: dict[tuple[int, str | None], str] = {}  # Equal descriptions share their lists of axes.
        for member in members:
            if member.is_number:
                is_repeated = cell_counts[member.sample, member.keys] > 1
                key = repr((member.keys[:-1], member.dataset_index) if is_repeated else member.keys[:-1])
            elif member.is_histogram:
                if (binning := binnings.get(axes_key := (id(member.description["axes"]), member.sample))) is None:
                    binning = binnings[axes_key] = _hash_text(_describe_binnings(member))
                key = repr((member.keys, member.dataset_index, _is_additive(member), binning))
            else:
                continue
            self.members_by_id[_hash_text(key)].append(member)

    def _create_plot(self, plot_id: str, previous_plot: Plot | None) -> Plot:
        members, title = self.members_by_id[plot_id], self._build_title(plot_id)
        datasets = list(dict.fromkeys(member.sample for member in members if member.sample is not None))
        if members[0].is_number:
            return Plot(plot_id, title, "number", datasets, is_top_level=len(members[0].keys) < 2)
        axes_by_index = zip(*(member.description["axes"] for member in members), strict=True)
        axes = [_combine_axes(index, axes) for index, axes in enumerate(axes_by_index)]
        dataset_axis = find_dataset_axis([axis.categories for axis in axes], self._metadata_by_dataset)
        category_axes = [(index, axis) for index, axis in enumerate(axes) if axis.categories]
        named_axes = [index for index, axis in category_axes if axis.name in SAMPLE_AXIS_NAMES]
        named_axes += (index for index, axis in category_axes if self.processes.is_axis(axis.categories or ()))
        sample_axis = next(iter(named_axes), None) if dataset_axis is None else dataset_axis
        plot = Plot(plot_id, title, "histogram", datasets, axes)
        plot.is_additive, plot.sample_axis, plot.dataset_axis = _is_additive(members[0]), sample_axis, dataset_axis
        roles = plot.default_roles = _choose_default_roles(plot, members, previous_plot)
        labels = (axes[roles.index("series")].categories or []) if "series" in roles else []
        labels = [*labels, *datasets] if len(members) > 1 or not labels else labels
        has_processes = any(member.process for member in members) or self.processes.is_axis(labels)
        plot.is_stacked = plot.is_additive and (
            has_processes or bool(self.create_classifier(plot).select_data_labels(labels))
        )
        if len(datasets) > 1:
            shown_datasets = [previous_plot.default_map_dataset, *previous_plot.datasets] if previous_plot else []
            plot.default_map_dataset = next(name for name in (*shown_datasets, *datasets) if name in datasets)
        return plot
