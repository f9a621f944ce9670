"""Translates a card's request into selections for the master, and the selected outputs into the card's contents."""

import itertools
import math
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from livehist.model.client_messages import OutputSelection
from livehist.outputs.histogram import AxisSelection
from livehist.outputs.mapping import to_path_key
from livehist.web.plots import Member, PlotCatalog, list_categories
from livehist.web.protocol import Category, SliceRequest

MAX_SLICE_BIN_COUNT = 1_000_000
MAX_SERIES_COUNT = 200
MAX_TABLE_NUMBER_COUNT = 10_000
KEPT_ROLES = ("series", "x", "y")  # In the order of the dimensions of a slice.

OutputsByPath = dict[tuple[str | int, ...], Any]


def flatten_outputs(outputs: Any, path: tuple[str | int, ...] = ()) -> OutputsByPath:
    """Index the leaves of nested dicts by the paths that descriptions use."""
    if type(outputs).__name__ == "value_accumulator":  # coffea's class is described as a dict with one entry.
        outputs = {"value": outputs.value}
    if isinstance(outputs, list | tuple):  # Only lists of histograms are selected.
        outputs = dict(enumerate(outputs))
    if not isinstance(outputs, dict):
        return {path: outputs}
    leaves: OutputsByPath = {}
    for key, value in outputs.items():
        leaves |= flatten_outputs(value, (*path, to_path_key(key)))
    return leaves


class Slice:
    """A request, resolved against the catalog of one view. `selections` are valid only for that view."""

    def __init__(self, catalog: PlotCatalog, request: SliceRequest) -> None:
        self.request = request
        self._catalog = catalog
        self._plot = catalog.plots_by_id[request.plot_id]
        members = catalog.members_by_id[request.plot_id]
        self._members = [member for member in members if request.dataset in (None, member.dataset)]
        self._index_by_role: dict[str, int] = {
            role: request.roles.index(role) for role in KEPT_ROLES if role in request.roles
        }
        self._error = self._find_error()
        selections = [] if self._error else map(self._build_selection, self._members)
        self.selections = [selection for selection in selections if selection is not None]

    def build_message(self, outputs: OutputsByPath) -> dict[str, Any]:
        if self._error:
            return {"request": self.request, "error": self._error}
        build_contents = self._build_table if self._plot.kind == "number" else self._build_chart
        return {"request": self.request, **build_contents(outputs)}

    def _find_error(self) -> str | None:
        roles, axes = self.request.roles, self._plot.axes
        if self._plot.kind == "number":
            return _describe_excess("numbers", len(self._members), MAX_TABLE_NUMBER_COUNT)
        if (
            len(roles) != len(axes)
            or sorted(str(role) for role in roles if role in KEPT_ROLES) not in (["x"], ["x", "y"], ["series", "x"])
            or any(isinstance(role, int) and not 0 <= role < axis.size for role, axis in zip(roles, axes, strict=True))
        ):
            return f"roles={roles} do not match the {len(axes)} axes of this histogram."
        sizes = {role: axes[index].size for role, index in self._index_by_role.items()}
        if not self._members or not all(sizes.values()):
            return "This slice has no bins yet."
        if "y" in sizes and len(self._members) > 1 and not self._plot.is_additive:
            return "Select one data set: means cannot be added."
        series_count = 1 if "y" in sizes else len(self._members) * sizes.get("series", 1)
        bin_count = len(self._members) * math.prod(sizes.values())
        series_error = _describe_excess("series", series_count, MAX_SERIES_COUNT)
        return series_error or _describe_excess("bins", bin_count, MAX_SLICE_BIN_COUNT)

    def _build_selection(self, member: Member) -> OutputSelection | None:
        """Return None if `member` lacks a selected category, so that it contributes nothing."""
        if self._plot.kind == "number":
            return OutputSelection(member.path)
        axes: list[AxisSelection] = []
        for role, axis in zip(self.request.roles, member.description["axes"], strict=True):
            if not isinstance(role, Category):
                axes.append(role if isinstance(role, int) or role == "sum" else "keep")
            elif role.category in (categories := list_categories(axis) or []):
                axes.append(categories.index(role.category))
            else:
                return None
        return OutputSelection(member.path, tuple(axes))

    def _build_table(self, outputs: OutputsByPath) -> dict[str, Any]:
        numbers_by_dataset: dict[str, OutputsByPath] = {}
        for member in self._members:
            number = outputs[member.path]
            numbers_by_dataset.setdefault(member.dataset or "", {})[member.keys] = number
        rows = list(dict.fromkeys(member.keys for member in self._members))
        columns = [
            {
                "label": dataset,
                "values": [numbers.get(row, 0) for row in rows],
                "texts": [_format_number(numbers[row]) if row in numbers else "" for row in rows],
            }
            for dataset, numbers in numbers_by_dataset.items()
        ]
        return {"rows": [str(row[-1]) if row else "output" for row in rows], "columns": columns}

    def _build_chart(self, outputs: OutputsByPath) -> dict[str, Any]:
        if not self.selections:
            return {"error": "This slice has no entries yet."}
        axes = {role: self._plot.axes[index] for role, index in self._index_by_role.items()}
        for (role, axis), position in zip(axes.items(), self._list_axis_positions(), strict=True):
            if axis.categories is None:
                edges = outputs[self.selections[0].path].axes[position].edges
                axes[role] = replace(axis, edges=np.nan_to_num(edges).tolist())
        contents = [self._align_contents(member, outputs) for member in self._members]
        if "y" in axes:
            return {**axes, "series": [{"values": np.sum([values for values, _ in contents], axis=0).ravel().tolist()}]}
        categories = axes["series"].categories or _label_bins(axes["series"].edges or []) if "series" in axes else [""]
        series = [
            {
                "label": " / ".join(filter(None, [member.dataset, categories[index]])),
                "is_data": any(map(self._catalog.is_measured_data, [member.dataset or "", categories[index]])),
                "values": np.atleast_2d(values)[index].tolist(),
                "errors": None if errors is None else np.atleast_2d(errors)[index].tolist(),
            }
            for member, (values, errors) in zip(self._members, contents, strict=True)
            for index in (self._map_bins(member, self._index_by_role["series"]) if "series" in axes else [0])
        ]
        return {"x": axes["x"], "series": series}

    def _list_axis_positions(self) -> list[int]:
        """Return the position of each kept role among the axes of a selected histogram."""
        indexes = list(self._index_by_role.values())
        return [sorted(indexes).index(index) for index in indexes]

    def _align_contents(self, member: Member, outputs: OutputsByPath) -> tuple[NDArray[Any], NDArray[Any] | None]:
        """Return the values and errors of `member` on the plot's axes, which have the categories of all members."""
        shape = [self._plot.axes[index].size for index in self._index_by_role.values()]
        values, errors = np.zeros(shape), np.zeros(shape)
        if (histogram := outputs.get(member.path)) is None:
            return values, errors
        bins = np.ix_(*(self._map_bins(member, index) for index in self._index_by_role.values()))
        values[bins] = histogram.values().transpose(self._list_axis_positions())
        with np.errstate(all="ignore"):
            if (variances := histogram.variances()) is None:
                return values, None
            errors[bins] = np.sqrt(variances).transpose(self._list_axis_positions())
        return values, errors

    def _map_bins(self, member: Member, axis_index: int) -> list[int]:
        axis = self._plot.axes[axis_index]
        if axis.categories is None:
            return list(range(axis.size))
        index_by_label = {label: index for index, label in enumerate(axis.categories)}
        return [index_by_label[label] for label in list_categories(member.description["axes"][axis_index]) or ()]


def _describe_excess(noun: str, count: int, limit: int) -> str | None:
    return f"This slice has {count:,} {noun}; a live plot shows at most {limit:,}." if count > limit else None


def _format_number(number: float) -> str:
    """Format in Python, because JavaScript would round an integer above 2**53."""
    return f"{number:,}" if isinstance(number, int) else f"{number:,.8g}"


def _label_bins(edges: list[float]) -> list[str]:
    return [f"[{lower:g}, {upper:g})" for lower, upper in itertools.pairwise(edges)]
