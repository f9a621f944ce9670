"""Translates a card's request into selections for the master, and the selected outputs into the card's contents."""

import functools
import itertools
import math
import sys
from collections.abc import Mapping, Sequence
from decimal import Decimal
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import ArrayLike

from livehist.export.contents import OVERFLOW_LABEL
from livehist.model.client_messages import OutputSelection
from livehist.outputs.nodes.selection import to_path_key
from livehist.web.plots import MAX_SERIES_COUNT, PlotCatalog
from livehist.web.protocol import SliceRequest
from livehist.web.selection import KEPT_ROLES, Contents, MemberSelection, Totals

MAX_SLICE_BIN_COUNT = 1_000_000
MAX_TABLE_NUMBER_COUNT = 10_000
_NO_ENTRIES_MESSAGE = "This slice has no entries yet."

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


def index_totals(outputs: Any, descriptions: Sequence[Mapping[str, Any]]) -> OutputsByPath:
    """Return the `Totals` of `outputs`, which were fetched with `Slice.totals_selections`."""
    histograms = flatten_outputs(outputs)
    items = ((tuple(description["path"]), description) for description in descriptions)
    return {path: Totals(histograms[path], description) for path, description in items if path in histograms}


class Slice:
    """A request, resolved against the catalog of one view. `selections` are valid only for that view."""

    def __init__(self, catalog: PlotCatalog, request: SliceRequest) -> None:
        self.request = request
        self._plot = catalog.plots_by_id[request.plot_id]
        members = catalog.members_by_id[request.plot_id]
        self._members = [member for member in members if request.dataset in (None, member.dataset)]
        self._index_by_role: dict[str, int] = {
            role: request.roles.index(role) for role in KEPT_ROLES if role in request.roles
        }
        self._error = self._find_error()
        self._parts: list[MemberSelection] = []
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
        self, outputs: OutputsByPath, scaled_outputs: OutputsByPath, totals: OutputsByPath
    ) -> dict[str, Any]:
        """`scaled_outputs` has only the outputs that are scaled. A series or column of one also gets `scaled`."""
        if self._error:
            return {"request": self.request, "error": self._error}
        build_chart = functools.partial(self._build_chart, totals=totals)
        build_contents = self._build_table if self._plot.kind == "number" else build_chart
        message = build_contents(outputs)
        if all(selection.path in scaled_outputs for selection in self.selections) and "error" not in message:
            key = "columns" if self._plot.kind == "number" else "series"
            for item, scaled in zip(message[key], build_contents(scaled_outputs)[key], strict=True):
                item["scaled"] = scaled
        if len(message.get("series", ())) > MAX_SERIES_COUNT:
            message = _omit_empty_series(message, self._plot.is_additive)
        return {"request": self.request, **message}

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
        series_count = 1 if "y" in sizes else len(self._members)
        if (index := self._index_by_role.get("series")) is not None:
            series_count = max(series_count, *(member.description["axes"][index]["size"] for member in self._members))
        series_error = _describe_excess("series", series_count, MAX_SERIES_COUNT)
        return series_error or _describe_excess("bins", self.count_bins(), MAX_SLICE_BIN_COUNT)

    def _build_table(self, outputs: OutputsByPath) -> dict[str, Any]:
        numbers_by_dataset: dict[str, OutputsByPath] = {}
        for member in self._members:
            number = outputs[member.path]
            numbers_by_dataset.setdefault(member.dataset or "", {})[member.keys] = number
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
        contents = [
            part.compute_contents(outputs.get(part.member.path), totals.get(part.member.path)) for part in self._parts
        ]
        for dimension, role in enumerate(("x", "y"), start=1):
            if role in axes and (edges := axes[role].edges) and edges[0] > edges[-1]:  # Charts need ascending edges.
                axes[role] = replace(axes[role], edges=edges[::-1])
                contents = [item.reverse_bins(dimension) for item in contents]
        if "y" in axes:
            with np.errstate(all="ignore"):
                values, flow = sum(item.values for item in contents), sum(item.flow for item in contents)
            total = {"values": _encode_values(values, contents[0].is_absent), "flow": _encode_values(flow)}
            return {**axes, "series": [total]}
        categories = axes["series"].categories or _label_bins(axes["series"].edges or []) if "series" in axes else [""]
        series = [
            _build_series(part, categories[plot_index], item, index)
            for part, item in zip(self._parts, contents, strict=True)
            for index, plot_index in enumerate(
                part.map_bins(self._index_by_role["series"]) if "series" in axes else [0]
            )
        ]
        series += (  # A data set without any category stays in the legend.
            _build_series(part, "", item, 0)
            for part, item in zip(self._parts, contents, strict=True)
            if "series" in axes and part.member.dataset and not part.map_bins(self._index_by_role["series"])
        )
        overflow_series = (
            _build_series(part, OVERFLOW_LABEL, item, -1)
            for part, item in zip(self._parts, contents, strict=True)
            if part.has_overflow_series
        )
        series += (item for item in overflow_series if _has_entries(item, self._plot.is_additive))
        return {"x": axes["x"], "series": series}


def _build_series(part: MemberSelection, category: str, contents: Contents, index: int) -> dict[str, Any]:
    is_absent = contents.is_absent[index]
    return {
        "label": " / ".join(filter(None, dict.fromkeys([part.member.dataset, category]))),
        "is_data": part.is_data_series(category),
        "is_nominal": bool(contents.is_nominal[index]),
        "values": _encode_values(contents.values[index], is_absent),
        "errors": None if contents.errors is None else _encode_values(contents.errors[index], is_absent),
        "flow": _encode_values(contents.flow[index]),
    }


def _has_entries(series: dict[str, Any], is_additive: bool) -> bool:
    numbers = (*series["values"], *(series["errors"] or ()), *series["flow"])
    return any(numbers) or (not is_additive and any(value is not None for value in series["values"]))


def _omit_empty_series(message: dict[str, Any], is_additive: bool) -> dict[str, Any]:
    """Each of many data sets usually fills only one category of a fixed axis."""
    series = [item for item in message["series"] if _has_entries(item, is_additive)]
    if not series:
        return {"error": _NO_ENTRIES_MESSAGE}
    error = _describe_excess("series", len(series), MAX_SERIES_COUNT)
    return {"error": error} if error else message | {"series": series}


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
