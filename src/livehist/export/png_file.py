"""Export to a PNG image with one panel per histogram."""

import math
from pathlib import Path
from typing import Any

import boost_histogram as bh
import numpy as np
from matplotlib.figure import Figure
from matplotlib.mathtext import MathTextParser

from livehist.export.contents import (
    format_status,
    get_axis_label,
    is_complete,
    is_histogram,
    iter_named_outputs,
    lacks_variances,
    list_bin_labels,
)
from livehist.model.variations import choose_default_bin
from livehist.model.view import View
from livehist.outputs.conversion.histograms import get_edges

MAX_PANEL_COUNT = 36
_MAX_LEGEND_LENGTH = 10
_MAX_TICK_COUNT = 20


def escape_text(text: str) -> str:
    """Keep valid math such as `$p_T$`, and make any other dollar sign literal."""
    try:
        MathTextParser("path").parse(text)
    except ValueError:
        return text.replace("$", r"\$")
    return text


def _format_axis(plot_axis: Any, axis: Any) -> Any:
    return format_axis(
        plot_axis, get_axis_label(axis), get_edges(axis) if axis.size else np.arange(1.0), list_bin_labels(axis)
    )


def format_axis(plot_axis: Any, label: str, edges: Any, bin_labels: list[str]) -> Any:
    """Label `plot_axis`, and return the edges to draw. An infinite edge is drawn one mean bin width out."""
    plot_axis.set_label_text(escape_text(label))
    if bin_labels:
        step = math.ceil(len(bin_labels) / _MAX_TICK_COUNT)
        plot_axis.set_ticks(edges[:-1:step] + 0.5, list(map(escape_text, bin_labels[::step])), rotation=20)
    finite = edges[np.isfinite(edges)] if np.isfinite(edges).any() else np.zeros(1)
    width = np.ptp(finite) / len(finite) or 1.0
    return np.clip(edges, finite.min() - width, finite.max() + width)


def _draw_steps(panel: Any, histogram: Any) -> Any:
    edges, values = _format_axis(panel.xaxis, histogram.axes[0]), np.ma.masked_invalid(histogram.values())
    steps = panel.stairs(np.ma.filled(values.astype(float), np.nan), edges)
    if not lacks_variances(histogram):
        errors = np.ma.sqrt(np.ma.masked_invalid(histogram.variances()))
        panel.errorbar((edges[:-1] + edges[1:]) / 2, values, errors, fmt="none", color=steps.get_edgecolor(), lw=0.7)
    return steps


def _draw_histogram(panel: Any, histogram: Any) -> None:
    """Draw up to two axes, numeric ones first. Other numeric axes are summed; other category axes show one bin."""
    axes = histogram.axes
    hidden = sorted(range(len(axes)), key=lambda index: bool(list_bin_labels(axes[index])))[2:]
    if hidden:
        labels_by_axis = {index: labels for index in hidden if (labels := list_bin_labels(axes[index]))}
        bins = {
            index: choose_default_bin(get_axis_label(axes[index]), labels) for index, labels in labels_by_axis.items()
        }
        title = ", ".join(labels[bins[index]] for index, labels in labels_by_axis.items())
        panel.set_title(escape_text(title), loc="right", fontsize="small")
        histogram = histogram[{index: bins.get(index, sum) for index in hidden}]
    if histogram.ndim == 1:
        _draw_steps(panel, histogram)
        return
    for index, axis in enumerate(histogram.axes):
        if 0 < len(labels := list_bin_labels(axis)) <= _MAX_LEGEND_LENGTH:
            steps = [_draw_steps(panel, histogram[{index: position}]) for position in range(len(labels))]
            panel.legend(steps, map(escape_text, labels), fontsize="small")
            return
    edges = map(_format_axis, (panel.xaxis, panel.yaxis), histogram.axes)
    panel.figure.colorbar(panel.pcolormesh(*edges, histogram.values().T))


def write_png_file(view: View, path: Path) -> None:
    histograms = [(name, value) for name, value in iter_named_outputs(view.outputs) if is_histogram(value)]
    title = format_status(view)
    if not 0 < len(histograms) <= MAX_PANEL_COUNT:
        title += f"\n{min(len(histograms), MAX_PANEL_COUNT)} of {len(histograms)} histograms are shown"
    histograms = histograms[:MAX_PANEL_COUNT]
    column_count = math.ceil(math.sqrt(len(histograms))) or 1
    row_count = math.ceil(len(histograms) / column_count) or 1
    figure = Figure(figsize=(1 + 5.5 * column_count, 0.5 + 4 * row_count), layout="constrained")
    figure.suptitle(title, color="black" if is_complete(view) and not view.info.is_mixed else "red")
    for number, (name, histogram) in enumerate(histograms, 1):
        panel = figure.add_subplot(row_count, column_count, number, title=escape_text(name))
        if histogram.ndim and all(histogram.shape):
            _draw_histogram(panel, bh.Histogram(histogram))  # A `NamedHist` refuses axis indexes.
    figure.savefig(path, format="png", dpi=110, metadata={"Description": title})
