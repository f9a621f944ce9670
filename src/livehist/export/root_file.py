"""Export to a ROOT file."""

import warnings
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import awkward as ak
import boost_histogram as bh
import hist
import numpy as np
import uproot

from livehist.errors import OutputError
from livehist.export.contents import (
    METADATA_DIRECTORY,
    OVERFLOW_LABEL,
    build_category_histogram,
    create_names,
    deduplicate_names,
    format_json,
    format_status,
    get_axis_label,
    is_complete,
    is_histogram,
    iter_named_outputs,
    lacks_variances,
    list_bin_labels,
    summarize_view,
)
from livehist.export.root_statistics import compute_statistics, list_coordinates
from livehist.export.root_tables import TableWriter
from livehist.model.view import EventRange, MissingRange, View
from livehist.outputs.conversion.histograms import get_edges

_MAX_EDGE_BESIDE_LABELS = (
    1e300  # When hadd merges by label or extends an axis, it finds each numeric bin from its center.
)
_EMPTY_LABEL = "(empty)"
_NO_ERRORS = uproot.writing.identify.to_TString("HIST")  # ROOT cannot draw NaN errors.
_LABELLED_AXIS_BITS = 3  # kAlphanumeric and kCanExtend. Without them, hadd adds bins by position.


def _has_labels(axis: Any) -> bool:
    return not axis.traits.ordered or isinstance(axis, bh.axis.Boolean)


def _needs_third_labels(axes: Sequence[Any]) -> bool:
    """Return whether hadd would have to match the labels of a third axis, which it mistakes for those of the second."""
    if len(axes) != 3 or not _has_labels(axes[2]):
        return False
    return not isinstance(axes[2], bh.axis.Boolean) or any(map(_has_labels, axes[:2]))


def _rank_split_axis(axis: Any) -> tuple[bool, int]:
    """The number of categories, or of a growing axis's bins, varies between exports, which must be split alike."""
    if _has_labels(axis):
        return False, int(not axis.traits.growth)
    return True, 0 if axis.traits.growth else axis.size


def _label_overflow_bins(axes: Sequence[Any], bins: Any) -> list[Any]:
    """Turn each filled overflow bin of a category axis into a category. hadd would drop it, or add it to another."""
    labelled_axes = list(axes)
    for index, axis in enumerate(axes[:2]):
        if (
            not axis.traits.ordered
            and axis.traits.overflow
            and np.frombuffer(bins.take(-1, index).tobytes(), "B").any()
        ):
            labels = deduplicate_names([*list_bin_labels(axis), OVERFLOW_LABEL])
            labelled_axes[index] = hist.axis.StrCategory(labels, label=get_axis_label(axis), overflow=False)
    return labelled_axes


def _split_histogram(name: str, axes: Sequence[Any], bins: Any, max_axis_count: int) -> Iterator[tuple[str, Any, Any]]:
    """Yield slices that ROOT can hold, with one directory level per removed axis. Category axes are removed first."""
    if len(axes) <= max_axis_count and not _needs_third_labels(axes):
        yield name, axes, bins
        return
    index = min(range(len(axes)), key=lambda index: _rank_split_axis(axes[index]))
    index = 2 if len(axes) == max_axis_count else index
    axis, other_axes = axes[index], [*axes[:index], *axes[index + 1 :]]
    labels = list_bin_labels(axis) or [f"bin_{number}" for number in (axis if axis.traits.growth else range(axis.size))]
    labels = ["underflow"] * axis.traits.underflow + labels + ["overflow"] * axis.traits.overflow
    for label, slice_bins in zip(create_names(labels), np.moveaxis(bins, index, 0), strict=True):
        yield from _split_histogram(f"{name}/{label}", other_axes, slice_bins, max_axis_count)


def _get_direction(axis: Any) -> int:
    """Return -1 for a descending axis, which ROOT can neither draw nor merge, and otherwise 1."""
    return -1 if isinstance(axis, bh.axis.Regular) and axis.value(0) > axis.value(axis.size) else 1


def _build_numeric_axis(axis: Any, max_edge: float) -> Any:
    edges = get_edges(axis)[:: _get_direction(axis)] if axis.size else [0, 1]
    if isinstance(axis, bh.axis.Variable) or getattr(axis, "transform", None) is not None:
        return hist.axis.Variable(np.nan_to_num(edges, posinf=max_edge, neginf=-max_edge), label=get_axis_label(axis))
    return hist.axis.Regular(len(edges) - 1, edges[0], edges[-1], label=get_axis_label(axis))


def _set_members(model: Any, members: dict[str, Any]) -> None:
    """Set each of `members` in the base class of `model` that declares it."""
    model.members.update({name: value for name, value in members.items() if name in model.members})
    for base in model.bases:
        _set_members(base, members)


@np.errstate(invalid="ignore", over="ignore")  # uproot computes moments from bin centers, which may be infinite.
def _build_root_histogram(axes: Sequence[Any], bins: Any, storage: Any, title: str) -> Any:
    """uproot drops all flow bins unless every axis has both, so it is given numeric axes and the labels are added."""
    axes = _label_overflow_bins(axes, bins)
    can_differ = any(map(_has_labels, axes[:2])) or any(axis.traits.growth for axis in axes)
    max_edge = _MAX_EDGE_BESIDE_LABELS if can_differ else np.inf
    histogram: Any = hist.Hist(*(_build_numeric_axis(axis, max_edge) for axis in axes), storage=storage, name=title)
    starts = [int(not axis.traits.underflow) for axis in axes]
    region = tuple(slice(start, start + extent) for start, extent in zip(starts, bins.shape, strict=True))
    root_bins = np.asarray(histogram.view(flow=True))
    directions = tuple(slice(None, None, _get_direction(axis)) for axis in axes)
    root_bins[directions][region] = bins
    model = uproot.to_writable(histogram)
    _set_members(model, compute_statistics(root_bins[directions], list(map(list_coordinates, axes))))
    if len(axes) == 1 and isinstance(storage, bh.storage.Weight) and np.isnan(root_bins["variance"]).any():
        _set_members(model, {"fOption": _NO_ERRORS})
    for axis, member in zip(axes, ("fXaxis", "fYaxis", "fZaxis"), strict=False):
        if labels := list(deduplicate_names(label or _EMPTY_LABEL for label in list_bin_labels(axis))):
            bits = 0 if member == "fZaxis" else _LABELLED_AXIS_BITS
            labelled_axis = uproot.to_writable(build_category_histogram(dict.fromkeys(labels, 0))).member("fXaxis")
            model.member(member).members.update(fLabels=labelled_axis.member("fLabels"), fBits2=bits)
    return model


def _discard_profile_errors(model: Any) -> None:
    """ROOT computes the error of a bin from its sum of squares in fSumw2."""
    squares = np.where(np.asarray(model.member("fBinEntries")), np.nan, 0.0)
    _set_members(
        model, {"fSumw2": uproot.writing.identify.to_TArray(squares), "fTsumw2": np.nan, "fOption": _NO_ERRORS}
    )


def _write_histogram(file: Any, name: str, histogram: Any, title_suffix: str) -> None:
    axes, bins = histogram.axes, np.asarray(histogram.view(flow=True))
    if not axes:
        axes, bins = [bh.axis.Integer(0, 1, underflow=False, overflow=False)], bins.reshape(1)
    storage = histogram.storage_type() if bins.dtype.names else bh.storage.Double()
    is_profile = histogram.kind == "MEAN"
    # Without fSumw2, ROOT would report the square root of each bin as its error.
    if lacks_variances(histogram) and not is_profile:
        storage, values = bh.storage.Weight(), bins
        bins = np.zeros(values.shape, [("value", float), ("variance", float)])
        bins["value"], bins["variance"] = values, np.where(values, np.nan, 0.0)
    title = f"{getattr(histogram, 'label', '') or getattr(histogram, 'name', '') or name}{title_suffix}"
    for slice_name, slice_axes, slice_bins in _split_histogram(name, axes, bins, 1 if is_profile else 3):
        try:
            model = _build_root_histogram(slice_axes, slice_bins, storage, title)
        except OverflowError:
            raise OutputError(f"a TProfile cannot hold the squares of the means of {name}; export to JSON") from None
        if is_profile and lacks_variances(histogram):
            _discard_profile_errors(model)
        file[slice_name] = model


def _write_ranges(file: Any, name: str, fields: Sequence[str], ranges: Sequence[Any]) -> None:
    types = {field: np.int64 if field in ("start", "stop") else "string" for field in fields}
    tree = file.mktree(f"{METADATA_DIRECTORY}/{name}", types)
    if ranges:
        tree.extend(dict(zip(fields, map(ak.Array, map(list, zip(*ranges, strict=True))), strict=True)))


def write_root_file(view: View, path: Path) -> None:
    title_suffix = "" if is_complete(view) and not view.info.is_mixed else f" [{format_status(view)}]"
    outputs = dict(iter_named_outputs(view.outputs, bins_sums=True))
    if names := [name for name, value in outputs.items() if is_histogram(value) and lacks_variances(value)]:
        warnings.warn(
            f"the variances of {', '.join(names):.300} are unknown, so their bin errors in {path.name} are NaN; "
            "to keep sums of squared weights, fill a histogram with the Weight or WeightedMean storage",
            stacklevel=4,
        )
    with path.open("w+b") as stream, uproot.recreate(stream) as file:
        table_writer = TableWriter(file, outputs)
        for name, value in outputs.items():
            if is_histogram(value):
                _write_histogram(file, name, value, title_suffix)
            elif isinstance(value, ak.Array) or (isinstance(value, np.ndarray) and value.dtype.kind in "biufV"):
                table_writer.write_table(name, value)
            else:
                file[name] = format_json(value)
        counts = {
            "event_counts_by_dataset": view.event_counts_by_dataset,
            "dataset_sizes": None if view.info.unopened_file_count else view.dataset_sizes,
        }
        summary: dict[str, Any] = summarize_view(view) | counts | {"skipped_files": view.info.skipped_files}
        summary |= {"coverage_by_version": view.coverage_by_version} if view.info.is_mixed else {}
        file[f"{METADATA_DIRECTORY}/summary"] = format_json(summary)
        _write_ranges(file, "coverage", EventRange._fields, view.coverage)
        _write_ranges(file, "missing", MissingRange._fields, view.missing)
    if copy_names := table_writer.copy_names:
        warnings.warn(
            f"hadd cannot merge an RNTuple in a subdirectory; after hadd, read the copies {', '.join(copy_names):.300}",
            stacklevel=4,
        )
