"""The progress bar and live histogram of a running query."""

import math
import time
from collections import deque
from typing import Any, NamedTuple

from rich.console import Group, RenderableType
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.text import Text

from livehist.cli.plot import Scale, draw_histogram
from livehist.cli.terminal import console, format_duration, format_percentage, format_quantity, print_line
from livehist.client.query import Query
from livehist.model.client_messages import OutputSelection
from livehist.model.queries import QueryInfo, Status
from livehist.model.variations import ShownCategory, choose_default_bin
from livehist.model.view import View

MAX_WIDTH = 114
MAX_PLOT_HEIGHT = 16
RESERVED_ROW_COUNT = 12
RATE_WINDOW_VIEWS = 20
STALL_SECONDS = 10.0
LOG_LINE_INTERVAL = 2.0


def format_key(path: Any) -> str:
    return "/".join(map(str, path))


class Projection(NamedTuple):
    selection: OutputSelection
    title: str
    category_by_axis: dict[int, ShownCategory]


def _project_histogram(output: dict[str, Any], previous: Projection | None) -> Projection:
    """Keep the first numeric axis, sum the other numeric ones, and select one bin of each category axis."""
    kept_index = min(("categories" in axis, index) for index, axis in enumerate(output["axes"]))[1]
    choices: list[Any] = []
    path, category_by_axis = tuple(output["path"]), {}
    previous_by_axis = previous.category_by_axis if previous and previous.selection.path == path else {}
    title_parts = [format_key(output["path"])]
    for index, axis in enumerate(output["axes"]):
        name = axis["name"] or axis["label"] or f"axis {index}"
        if index == kept_index:
            choices.append("keep")
        elif labels := list(map(str, axis.get("categories", ()))):
            choices.append(choose_default_bin(name, labels, previous_by_axis.get(index)))
            category_by_axis[index] = ShownCategory(labels[choices[-1]], labels)
            title_parts.append(f"{name} = {labels[choices[-1]]}")
        else:
            choices.append("sum")
            title_parts.append(f"summed over {name}")
    return Projection(OutputSelection(path, tuple(choices)), ", ".join(filter(None, title_parts)), category_by_axis)


def choose_projection(
    description: list[dict[str, Any]], key: str | None, previous: Projection | None = None
) -> Projection | None:
    """Project the histogram `key`, or else the first. Prefer one with a numeric axis, and then one with no other.

    The histogram and the categories of `previous` stay, although their order changes between views.
    """
    outputs = [output for output in description if output.get("axes") and key in (None, format_key(output["path"]))]
    outputs.sort(key=lambda output: (all("categories" in axis for axis in output["axes"]), len(output["axes"]) > 1))
    outputs = [output for output in outputs if previous and tuple(output["path"]) == previous.selection.path] or outputs
    return _project_histogram(outputs[0], previous) if outputs else None


class LiveDisplay:
    """Shows a query until it ends. It fetches only the projection that it draws."""

    def __init__(self, query: Query, plot_key: str | None, log_scale: bool) -> None:
        self._query = query
        self._plot_key = plot_key
        self._log_scale = log_scale
        self._projection: Projection | None = None
        self._histogram: Any = None
        self._history: deque[QueryInfo] = deque(maxlen=RATE_WINDOW_VIEWS)
        self._updated_at = time.monotonic()
        self._logged_at = 0.0

    def show_until_final(self) -> View:
        """Return the final view, which has at most the drawn output. Without a terminal, print progress lines."""
        with Live(console=console, get_renderable=self._render, refresh_per_second=8, transient=True):
            view = self._fetch_view(-1)
            while not view.status.is_final:
                if not console.is_interactive and time.monotonic() >= self._logged_at + LOG_LINE_INTERVAL:
                    print_line(self._format_progress())
                    self._logged_at = time.monotonic()
                view = self._fetch_view(view.sequence)
        if view.status not in (Status.FAILED, Status.CANCELLED):
            console.print(Group(*self._render_plot()))
            if self._plot_key is not None and self._projection is None and view.event_count:
                print_line(f"--plot {self._plot_key} names no histogram of this query", "yellow")
        return view

    def _fetch_view(self, after_sequence: int) -> View:
        selections = [self._projection.selection] if self._projection else []
        described = self._query.get_described_view(after_sequence, math.inf, selections)
        assert described is not None
        view, description = described
        if view.event_count and view.status not in (Status.FAILED, Status.CANCELLED):
            previous, self._projection = (
                self._projection,
                choose_projection(description, self._plot_key, self._projection),
            )
            if self._projection != previous:  # A growing axis can also change the index of a category.
                return self._fetch_view(after_sequence)
        if self._projection is not None:
            histogram = view.outputs
            while isinstance(histogram, dict | list | tuple):  # The selected item is the last of each.
                histogram = next(reversed(histogram.values() if isinstance(histogram, dict) else histogram), None)
            self._histogram = histogram
        self._history.append(view.info)
        self._updated_at = time.monotonic()
        return view

    def _format_progress(self) -> str:
        oldest, info = self._history[0], self._history[-1]
        count, total_count = info.event_count, info.total_event_count
        parts = [
            f"{info.status} {format_percentage(count, total_count)}",
            f"{format_quantity(count)} of {format_quantity(total_count)} events",
        ]
        if (silent_seconds := time.monotonic() - self._updated_at) > STALL_SECONDS:
            parts.append(f"no update for {silent_seconds:.0f} s")
        elif count > oldest.event_count and info.committed_at > oldest.committed_at:
            rate = (count - oldest.event_count) / (info.committed_at - oldest.committed_at)
            parts += [f"{format_quantity(rate)} events/s", f"{format_duration((total_count - count) / rate)} left"]
        return ", ".join(parts)

    def _render_plot(self) -> list[RenderableType]:
        if self._projection is None or self._histogram is None or console.options.ascii_only:
            return []
        width, height = min(console.width, MAX_WIDTH), max(4, min(console.height - RESERVED_ROW_COUNT, MAX_PLOT_HEIGHT))
        title = self._projection.title
        info = self._history[-1]
        covered_fraction = 1.0 if info.status.is_final else info.event_count / max(info.total_event_count, 1)
        return [draw_histogram(title, self._histogram, width, height, Scale(self._log_scale, covered_fraction))]

    def _render(self) -> RenderableType:
        if not self._history:
            return Text("waiting for the first view")
        info = self._history[-1]
        bar = ProgressBar(max(info.total_event_count, 1), info.event_count, min(console.width, MAX_WIDTH))
        return Group(*self._render_plot(), bar, Text(), Text(self._format_progress()))
