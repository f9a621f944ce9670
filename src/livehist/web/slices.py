"""Translates a card's request into selections for the master, and the selected outputs into the card's contents."""

import functools
import itertools
import math
import sys
from collections.abc import Iterable, Mapping, Sequence
from decimal import Decimal
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import ArrayLike

from livehist.export.contents import OVERFLOW_LABEL
from livehist.model.client_messages import OutputSelection
from livehist.outputs.nodes.selection import to_path_key
from livehist.web.plots import MAX_SERIES_COUNT, Member, PlotAxis, PlotCatalog
from livehist.web.protocol import SliceRequest
from livehist.web.rebinning import choose_groups
from livehist.web.sample_scaling import OutputsByPath, Scaling
from livehist.web.selection import KEPT_ROLES, Contents, MemberSelection, Totals

MAX_SLICE_BIN_COUNT = 20_000_000  # That the web server fetches.
MAX_SENT_BIN_COUNT = 1_000_000
MAX_TABLE_NUMBER_COUNT = 10_000
_NO_ENTRIES_MESSAGE = "This slice has no entries yet."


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


def index_totals(outputs: Any, descriptions: Sequence[Mapping[str, Any]]) -> OutputsByPath:
    """Return the `Totals` of `outputs`, which were fetched with `Slice.totals_selections`."""
    histograms = flatten_outputs(outputs)
    items = ((tuple(description["path"]), description) for description in descriptions)
    return {path: Totals(histograms[path], description) for path, description in items if path in histograms}


class Slice:
    """A request, resolved against the catalog of one view. `selections` are valid only for that view."""

    def __init__(self, catalog: PlotCatalog, request: SliceRequest) -> None:
        self.request = request
        self._plot = catalog.get_plot(request.plot_id)
        members = catalog.members_by_id[request.plot_id]
        self._members = [member for member in members if request.dataset in (None, member.sample)]
        self._index_by_role: dict[str, int] = {
            role: request.roles.index(role) for role in KEPT_ROLES if role in request.roles
        }
        self._error = self._find_error()
        self._parts: list[MemberSelection] = []
        self._kept_keys: list[tuple[str, bool, int]] = []  # Of the series with entries, if there are too many others.
        self.selections = [] if self._error else [OutputSelection(member.path) for member in self._members]
        if self.selections and self._plot.kind == "histogram":
            classifier = catalog.create_classifier(self._plot)
            self._parts = [MemberSelection(self._plot, member, request.roles, classifier) for member in self._members]
            self.selections = [part.selection for part in self._parts if part.selection is not None]
        self.totals_selections = [part.totals_selection for part in self._parts if part.totals_selection is not None]

    def count_bins(self) -> int:
        """Each member has only its own series."""
        roles = self.request.roles
        sizes = (axis.size for axis, role in zip(self._plot.axes, roles, strict=False) if role in ("x", "y"))
        return math.prod(sizes) * sum(
            math.prod(axis["size"] for axis, role in zip(axes, roles, strict=False) if role == "series")
            for axes in (member.description.get("axes", ()) for member in self._members)
        )

    def build_message(
        self,
        outputs: OutputsByPath,
        scaled_outputs: OutputsByPath,
        totals: OutputsByPath,
        scaling: Scaling | None = None,
    ) -> dict[str, Any]:
        """`scaled_outputs` has only the outputs that are scaled. A series or column of one also gets `scaled`."""
        if self._error:
            return {"request": self.request, "error": self._error}
        notes: dict[str, list[str]] = {}
        if scaling and self._plot.kind == "histogram" and self._plot.is_additive:
            parts = [part for part in self._parts if part.selection is not None]
            outputs, scaled_outputs, notes = scaling.scale_parts(self._plot, parts, outputs, scaled_outputs)
        build_chart = functools.partial(self._build_chart, totals=totals)
        build_contents = self._build_table if self._plot.kind == "number" else build_chart
        message, key = build_contents(outputs), "columns" if self._plot.kind == "number" else "series"
        if key == "series" and "error" not in message:
            count = len(message[key])
            if error := _describe_excess(key, count, MAX_SERIES_COUNT) if count else _NO_ENTRIES_MESSAGE:
                message = {"error": error}
        if all(selection.path in scaled_outputs for selection in self.selections) and "error" not in message:
            for item, scaled in zip(message[key], build_contents(scaled_outputs)[key], strict=True):
                item["scaled"] = scaled
        return {"request": self.request, **message, **notes}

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
        labels = (self._label_series(member, "") for member in self._members)
        series_count = 1 if "y" in sizes else len(set(labels))
        if (index := self._index_by_role.get("series")) is not None:
            series_count = max(series_count, *(member.description["axes"][index]["size"] for member in self._members))
        series_error = _describe_excess("series", series_count, MAX_SERIES_COUNT)
        drawn_axes = (axes[index] for role, index in self._index_by_role.items() if role != "series")
        category_count = math.prod(axis.size for axis in drawn_axes if axis.categories) * series_count
        bins_error = _describe_excess("bins", self.count_bins(), MAX_SLICE_BIN_COUNT)
        return series_error or bins_error or _describe_excess("categories", category_count, MAX_SENT_BIN_COUNT)

    def _build_table(self, outputs: OutputsByPath) -> dict[str, Any]:
        numbers_by_dataset: dict[str, OutputsByPath] = {}
        for member in self._members:
            number = outputs[member.path]
            numbers_by_dataset.setdefault(member.sample or "", {})[member.keys] = number
        rows = list(dict.fromkeys(member.keys for member in self._members))
        columns = [
            {
                "label": dataset,
                "values": _encode_values([_convert_to_float(numbers.get(row, 0)) for row in rows]),
                "texts": [_format_number(numbers[row]) if row in numbers else "" for row in rows],
            }
            for dataset, numbers in numbers_by_dataset.items()
        ]
        return {"rows": [str(row[-1]) if row else "output" for row in rows], "columns": columns}

    def _build_chart(self, outputs: OutputsByPath, totals: OutputsByPath) -> dict[str, Any]:
        if not self.selections:
            return {"error": _NO_ENTRIES_MESSAGE}
        axes = {role: self._plot.axes[index] for role, index in self._index_by_role.items()}
        first = next(part for part in self._parts if part.selection is not None)
        for role, index in self._index_by_role.items():
            if axes[role].categories is None:
                axes[role] = replace(axes[role], edges=first.get_edges(outputs[first.member.path], index))
        series_axis = axes.pop("series", None)
        contents: Iterable[Contents] = (
            part.compute_contents(outputs.get(part.member.path), totals.get(part.member.path)) for part in self._parts
        )
        for dimension, role in enumerate(axes, start=1):
            if (edges := axes[role].edges) and edges[0] > edges[-1]:  # Charts need ascending edges.
                axes[role] = replace(axes[role], edges=edges[::-1])
                contents = map(functools.partial(Contents.reverse_bins, dimension=dimension), contents)
        for role, groups in choose_groups(axes, {"x": self.request.x_range, "y": self.request.y_range}).items():
            axes[role], dimension = groups.reduce_axis(axes[role]), KEPT_ROLES.index(role)
            contents = map(functools.partial(Contents.merge_bins, groups=groups, dimension=dimension), contents)
        if "y" in axes:
            total = functools.reduce(Contents.add_sums, contents)
            values = _encode_values(total.values, total.is_absent)
            return {**axes, "series": [{"values": values, "flow": _encode_values(total.flow)}]}
        return {**axes, "series": self._build_series(series_axis, list(contents))}

    def _build_series(self, axis: PlotAxis | None, contents: list[Contents]) -> list[dict[str, Any]]:
        """The data sets of one process are summed. The overflow of `axis` comes last, and only if it has entries."""
        items, overflows = list[tuple[MemberSelection, str, Contents]](), []
        categories = [""] if axis is None else axis.categories or _label_bins(axis.edges or [])
        for part, item in zip(self._parts, contents, strict=True):
            bins = [0] if axis is None else part.map_bins(self._index_by_role["series"])
            items += ((part, categories[plot_bin], item.select_series(index)) for index, plot_bin in enumerate(bins))
            if not bins and part.member.sample:  # A data set without any category stays in the legend.
                items.append((part, "", item.select_series(0)))
            if part.has_overflow_series:
                overflows.append((part, OVERFLOW_LABEL, item.select_series(-1)))
        sums: dict[tuple[str, bool, int], Contents] = {}
        for index, (part, category, item) in enumerate(items + [item for item in overflows if _has_entries(item[2])]):
            key = (
                self._label_series(part.member, category),
                part.is_data_series(category),
                index * (not self._plot.is_additive),
            )
            sums[key] = sums[key].add_sums(item) if key in sums else item
        if len(sums) > MAX_SERIES_COUNT:  # Each of many data sets usually fills only one category of a fixed axis.
            self._kept_keys = self._kept_keys or [key for key, item in sums.items() if _has_entries(item)]
            sums = {key: sums[key] for key in self._kept_keys if key in sums}
        return [_encode_series(label, is_data, item) for (label, is_data, _), item in sums.items()]

    def _label_series(self, member: Member, category: str) -> str:
        is_summed = self._plot.is_additive and self.request.dataset is None
        name = (member.process if is_summed else None) or member.sample
        has_process_axis = self._index_by_role.get("series", -1) == self._plot.sample_axis != self._plot.dataset_axis
        if is_summed and has_process_axis and category not in ("", OVERFLOW_LABEL):
            return category
        return " / ".join(filter(None, dict.fromkeys([name, category])))


def _encode_series(label: str, is_data: bool, contents: Contents) -> dict[str, Any]:
    return {
        "label": label,
        "is_data": is_data,
        "is_nominal": bool(contents.is_nominal),
        "values": _encode_values(contents.values, contents.is_absent),
        "errors": None if contents.errors is None else _encode_values(contents.errors, contents.is_absent),
        "flow": _encode_values(contents.flow),
    }


def _has_entries(contents: Contents) -> bool:
    sums = (contents.values, contents.errors) if contents.weights is None else (contents.weights,)
    return any(item is not None and item.any() for item in (*sums, contents.flow))


def _encode_values(values: ArrayLike, is_absent: ArrayLike = False) -> list[float | str | None]:
    """Return a flat list, in which an absent value is None. JSON has no NaN or infinity, so they become strings."""
    numbers = np.ravel(values)
    items = numbers.astype(object)
    for text, mask in [("NaN", np.isnan(numbers)), ("Infinity", numbers == np.inf), ("-Infinity", numbers == -np.inf)]:
        items[mask] = text
    return list(np.where(np.ravel(is_absent), np.array(None), items))


def _convert_to_float(number: float) -> float:
    """An integer beyond the range of a float becomes infinite."""
    if abs(number) > sys.float_info.max:
        return math.inf if number > 0 else -math.inf
    return float(number)


def _describe_excess(noun: str, count: int, limit: int) -> str | None:
    return f"This slice has {count:,} {noun}; a live plot shows at most {limit:,}." if count > limit else None


def _format_number(number: float) -> str:
    """Format in Python, because JavaScript would round an integer above 2**53."""
    if not isinstance(number, int):
        return f"{number:,.8g}"
    return f"{number:,}" if abs(number) <= sys.float_info.max else f"{Decimal(number):.7e}"


def _label_bins(edges: list[float]) -> list[str]:
    return [f"[{lower:g}, {upper:g})" for lower, upper in itertools.pairwise(edges)]
