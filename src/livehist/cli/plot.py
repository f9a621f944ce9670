"""A one-dimensional histogram drawn with block characters."""

import math
from typing import Any, NamedTuple

import numpy as np
from rich.text import Text

from livehist.cli.terminal import escape_text, format_quantity

_BLOCKS = " ▁▂▃▄▅▆▇█"
_MARGIN = 10
_MIN_PEAK_HEIGHT = 0.2
_TICK_SPACING = 12
_MAX_LABEL_WIDTH = 24


class Scale(NamedTuple):
    """With `covered_fraction` of the events seen, the axis reaches the extrapolated final maximum, so bars grow."""

    is_logarithmic: bool = False
    covered_fraction: float = 1.0


def _scale_heights(values: np.ndarray, scale: Scale) -> tuple[np.ndarray, float, float]:
    """Return the heights of `values` between 0 and 1, and the values at heights 0 and 1."""
    is_drawn = np.isfinite(values) & (values > 0)
    heights = np.zeros(len(values))
    if not is_drawn.any():
        return heights, 0.0, 1.0
    drawn = values[is_drawn]
    bottom = drawn.min() / 2 if scale.is_logarithmic else 0.0
    top = drawn.max() / max(scale.covered_fraction, _MIN_PEAK_HEIGHT)
    transform = np.log if scale.is_logarithmic else np.positive
    heights[is_drawn] = (transform(drawn) - transform(bottom)) / (transform(top) - transform(bottom))
    return heights, bottom, top


def _choose_ticks(low: float, high: float, max_count: int) -> np.ndarray:
    magnitude = 10.0 ** math.floor(math.log10((high - low) / max_count))
    step = next(factor * magnitude for factor in (1, 2, 5, 10, 20) if (high - low) / (factor * magnitude) <= max_count)
    return np.arange(math.ceil(low / step), math.floor(high / step) + 1) * step


def _draw_axis(edges: np.ndarray, columns_per_bin: float) -> list[str]:
    columns = np.arange(len(edges)) * columns_per_bin
    rule, labels = ["─"] * math.ceil(columns[-1]), ""
    finite_edges, columns = edges[np.isfinite(edges)], columns[np.isfinite(edges)]
    if len(finite_edges) > 1 and finite_edges[0] < finite_edges[-1]:
        for tick in _choose_ticks(finite_edges[0], finite_edges[-1], max(2, len(rule) // _TICK_SPACING + 1)):
            column = min(int(np.interp(tick, finite_edges, columns)), len(rule) - 1)
            rule[column] = "┬"
            start = _MARGIN + column - len(label := f"{tick:g}") // 2
            if start > len(labels):
                labels = labels.ljust(start) + label
    return ["└".rjust(_MARGIN) + "".join(rule), labels]


def _draw_columns(axis: Any, values: np.ndarray, width: int, height: int, scale: Scale) -> list[Text]:
    # Bins that share a column are averaged, so that the vertical axis keeps its unit and a short last group its height.
    group_size = math.ceil(len(values) / width)
    starts = np.arange(0, len(values), group_size)
    means = np.add.reduceat(values, starts) / np.diff(starts, append=len(values))
    bar_width = width // len(means)
    heights, bottom, top = _scale_heights(means, scale)
    eighths = np.repeat(np.ceil(heights * height * 8).astype(int), bar_width)
    label_by_row = {0: format_quantity(bottom) + " ┤", height - 1: format_quantity(top) + " ┤"}
    lines = []
    for row in reversed(range(height)):
        bars = "".join(_BLOCKS[level] for level in np.clip(eighths - 8 * row, 0, 8))
        lines.append(Text.assemble(label_by_row.get(row, "│").rjust(_MARGIN), (bars, "cyan")))
    title = " " * _MARGIN + escape_text(getattr(axis, "label", "")).center(len(eighths)).rstrip()
    return lines + [Text(line) for line in (*_draw_axis(axis.edges, bar_width / group_size), title)]


def _draw_categories(axis: Any, values: np.ndarray, width: int, height: int, scale: Scale) -> list[Text]:
    lengths = np.ceil(_scale_heights(values, scale)[0] * max(width - _MAX_LABEL_WIDTH, 1)).astype(int)
    labels = [escape_text(axis.value(index))[:_MAX_LABEL_WIDTH] for index in range(min(len(values), height))]
    label_width = max(map(len, labels), default=0)
    lines = [
        Text.assemble(f"{label:>{label_width}} │", ("█" * length, "cyan"), f" {format_quantity(value)}")
        for label, length, value in zip(labels, lengths, values, strict=False)
    ]
    return lines + ([Text(f"and {len(values) - height} more categories")] if len(values) > height else [])


def draw_histogram(title: str, histogram: Any, width: int, height: int, scale: Scale) -> Text:
    """Draw `histogram` within `width` columns, with bars of up to `height` rows. Negative bins appear empty."""
    axis, values = histogram.axes[0], np.asarray(histogram.values(), dtype=np.float64)
    with_flow = histogram.values(flow=True)
    notes = ["log scale"] if scale.is_logarithmic else []
    for name, has_bin, index in (("underflow", axis.traits.underflow, 0), ("overflow", axis.traits.overflow, -1)):
        if has_bin and with_flow[index]:
            notes.append(f"{name} {format_quantity(with_flow[index])}")
    if negative_count := np.count_nonzero(values < 0):
        notes.append(f"{negative_count} negative bins not drawn")
    draw = _draw_columns if axis.traits.ordered else _draw_categories
    lines = draw(axis, values, max(width - _MARGIN - 4, 10), height, scale)
    heading = Text.assemble((escape_text(title), "bold"), (f"  ({', '.join(notes)})" if notes else "", "dim"))
    return Text("\n", no_wrap=True, overflow="crop").join([heading, *lines])
