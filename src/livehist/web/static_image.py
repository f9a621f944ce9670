"""An image of a page's plots that needs no browser, for notebooks that are read without their kernel."""

import io
import math
from typing import Any

import numpy as np
from matplotlib.figure import Figure

from livehist.export.png_file import escape_text, format_axis
from livehist.model.queries import MIXED_CODE_NOTE

MAX_PANEL_COUNT = 24
COLUMN_COUNT = 2
MAX_LEGEND_LENGTH = 12
MAX_TABLE_ROW_COUNT = 15
UNFINISHED_WARNING = '\nNot the final result. To update this image, run livehist.show(client.get_query("{id}"))'

Message = dict[str, Any]


def _format_axis(plot_axis: Any, axis: Message) -> Any:
    if axis.get("is_log"):
        plot_axis.axes.set(**{f"{plot_axis.axis_name}scale": "log"})
    edges = np.array(axis.get("edges", range(axis["size"] + 1)), float)
    edges[np.abs(edges) == np.finfo(float).max] *= np.inf
    return format_axis(plot_axis, axis["label"], edges, axis.get("categories", []))


def _decode_values(values: list[float | str | None]) -> Any:
    """Return NaN, which is not drawn, for each value that is absent or not finite."""
    numbers = np.array(values, float)
    return np.where(np.isfinite(numbers), numbers, np.nan)


def _sum_data_series(all_series: list[Message]) -> list[Message]:
    """Replace the measured data by their sum, as `stackLayers` of the page does."""
    if len(data := [series for series in all_series if series["is_data"]]) < 2:
        return all_series
    values = np.sum([_decode_values(series["values"]) for series in data], axis=0).tolist()
    errors = None
    if all(series["errors"] for series in data):
        errors = np.hypot.reduce([_decode_values(series["errors"]) for series in data]).tolist()
    total = {"label": "data", "is_data": True, "values": values, "errors": errors}
    return [*(series for series in all_series if not series["is_data"]), total]


def _draw_series(panel: Any, edges: Any, all_series: list[Message], plot: Message) -> None:
    all_series = _sum_data_series(all_series) if plot["is_stacked"] else all_series
    top, bottom = np.zeros((2, len(edges) - 1))  # Negative contents are stacked below zero.
    for series in all_series:
        values, label = _decode_values(series["values"]), escape_text(series["label"])
        errors = series["errors"] and _decode_values(series["errors"])
        if series["is_data"] or not plot["is_additive"]:
            panel.errorbar(
                (edges[:-1] + edges[1:]) / 2, values, errors, fmt=".k" if series["is_data"] else ".", label=label
            )
        elif plot["is_stacked"]:
            baseline = np.where(values < 0, bottom, top)
            panel.stairs(baseline + values, edges, baseline=baseline, fill=True, label=label)
            top, bottom = top + np.fmax(values, 0), bottom + np.fmin(values, 0)
        else:
            color = panel.stairs(values, edges, label=label).get_edgecolor()
            panel.errorbar((edges[:-1] + edges[1:]) / 2, values, errors, fmt="none", color=color, linewidth=0.7)
    if bottom.any():
        panel.stairs(top + bottom, edges, baseline=None, color="black", label="total")
    if all_series[0]["label"] and len(all_series) <= MAX_LEGEND_LENGTH:
        panel.legend(fontsize="small")


def _draw_earlier_series(panel: Any, edges: Any, axis: Message, earlier: Message) -> None:
    names = earlier["x"].get("categories")
    for series in earlier["series"]:
        values = series.get("scaled", series)["values"]
        if names:
            values = list(map(dict(zip(names, values, strict=True)).get, axis["categories"]))
        label = escape_text(f"{series['label']} earlier query{_describe_scaling(earlier)}".strip())
        panel.stairs(_decode_values(values), edges, baseline=None, linestyle="dashed", label=label)
    if len(earlier["series"]) <= MAX_LEGEND_LENGTH:
        panel.legend(fontsize="small")


def _describe_scaling(contents: Message) -> str:
    is_scaled = "scaled" in (contents.get("series") or contents["columns"])[0]
    return (" (scaled estimate)" if is_scaled else " (unscaled)") if contents["is_partial"] else ""


def _draw_slice(panel: Any, plot: Message, contents: Message, earlier: Message | None, is_log: bool) -> None:
    parts, note = contents.get("series") or contents["columns"], _describe_scaling(contents)
    request = contents["request"]
    if any(isinstance(value, str) for series in contents.get("series", ()) for value in series["values"]):
        note += "\nNaN and infinite bins are not drawn"
    if (group_count := math.prod(contents[role].get("group_size", 1) for role in "xy" if role in contents)) > 1:
        note += f"\nEach bin merges {group_count}"
    if contents.get("is_normalized") and contents.get("unnormalized") == []:
        note += "\nNormalized to the luminosity"
    if (row_count := len(contents.get("rows", ()))) > MAX_TABLE_ROW_COUNT:
        note += f"\nThe first {MAX_TABLE_ROW_COUNT} of {row_count} rows"
    selected = [request["dataset"], *(role["category"] for role in request["roles"] if isinstance(role, dict))]
    panel.set_title(escape_text(", ".join(filter(None, [plot["title"], *selected])) + note), fontsize="medium")
    parts = [part.get("scaled", part) for part in parts]
    if "rows" in contents:
        columns = [["", *contents["rows"]], *([part["label"], *part["texts"]] for part in parts)]
        rows = [list(map(escape_text, row)) for row in zip(*columns, strict=True)]
        panel.table(rows[: 1 + MAX_TABLE_ROW_COUNT], loc="upper center", edges="horizontal")
        panel.set_axis_off()
    elif "y" in contents:
        edges = [_format_axis(panel.xaxis, contents["x"]), _format_axis(panel.yaxis, contents["y"])]
        values = _decode_values(parts[0]["values"]).reshape(len(edges[0]) - 1, -1)
        panel.figure.colorbar(panel.pcolormesh(*edges, values.T, norm="log" if is_log and (values > 0).any() else None))
    else:
        has_default_series = [role == "series" for role in request["roles"]] == [
            role == "series" for role in plot["default_roles"]
        ]
        style = plot | {"is_stacked": plot["is_stacked"] and has_default_series and not earlier}
        _draw_series(panel, edges := _format_axis(panel.xaxis, contents["x"]), parts, style)
        if earlier and earlier["x"].get("edges") == contents["x"].get("edges"):
            _draw_earlier_series(panel, edges, contents["x"], earlier)
        if is_log and panel.dataLim.ymax > 0:
            panel.set_yscale("log")


def _index_slices(view: Message) -> dict[str, Message]:
    """Return the drawable slices by plot ID, each with `is_partial`."""
    flag = {"is_partial": any(count < size for _, count, size in view["summary"]["datasets"])}
    flag["is_normalized"] = bool(view["summary"]["normalization"])
    return {item["request"]["plot_id"]: item | flag for item in view["slices"] if "error" not in item}


def describe_view(view: Message) -> str:
    text = "{name} ({id}), {status}: {event_count:,} of {total_event_count:,} events".format(**view["summary"])
    return f"{text} ({MIXED_CODE_NOTE})" if view["summary"]["is_mixed"] else text


def encode_image(catalog: Message, view: Message, overlay: Message | None, settings: Message) -> bytes:
    """Return a PNG image of the first plots of a page that has these messages and `settings`."""
    slices = _index_slices(view)
    earlier_slices = _index_slices(overlay) if overlay and overlay["summary"]["id"] == settings.get("compare") else {}
    plots = [plot for plot in catalog["plots"] if plot["id"] in slices][:MAX_PANEL_COUNT]
    row_count, plot_count = math.ceil(len(plots) / COLUMN_COUNT), catalog.get("plot_count", 0)
    figure = Figure(figsize=(5.5 * COLUMN_COUNT, 0.5 + 3.5 * row_count), layout="constrained")
    omission = f"; {len(plots)} of {plot_count:,} plots" * (len(plots) < plot_count)
    warning = "" if view["summary"]["is_final"] else UNFINISHED_WARNING.format(**view["summary"])
    figure.suptitle(escape_text(describe_view(view) + omission) + warning, color="red" if warning else "black")
    for number, plot in enumerate(plots, start=1):
        contents, earlier = slices[plot["id"]], earlier_slices.get(plot["id"])
        earlier = earlier if earlier and earlier["request"] == contents["request"] else None
        is_log = settings.get(plot["id"], {}).get("isLog", False)
        _draw_slice(figure.add_subplot(row_count, COLUMN_COUNT, number), plot, contents, earlier, is_log)
    figure.savefig(file := io.BytesIO(), format="png", dpi=90)
    return file.getvalue()
