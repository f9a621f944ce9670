"""The sums from which a scaled view estimates how much a histogram's bins vary between chunks.

They mirror the outputs' keys. For bin contents x of a chunk with n events, a `Weight` histogram holds x as its value
and x**2 / n as its variance. The paths of `mixed_outputs` are stored beside them.
"""

import itertools
import math
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import boost_histogram as bh
import numpy as np

from livehist.model.chunks import Chunk
from livehist.model.client_messages import OutputSelection
from livehist.model.view import MIXED_PATHS_KEY, MOMENT_SUMS_KEY
from livehist.outputs.conversion.values import index_histogram_list
from livehist.outputs.mixed_outputs import iter_mixed_paths
from livehist.outputs.tree import Outputs

MAX_HISTOGRAM_BIN_COUNT = 20_000
MAX_TOTAL_BIN_COUNT = 100_000
MIN_COUNTED_BIN_COUNT = 1_000  # The fixed cost of a histogram, in bins.


class _MomentBuilder:
    """Builds the moments of one chunk, for as many of its first histograms as the limits allow."""

    def __init__(self, event_count: int) -> None:
        self._event_count = event_count
        self._remaining_bin_count = MAX_TOTAL_BIN_COUNT

    def build_moments(self, value: Any) -> Any:
        """Return None if `value` has no histogram with moments."""
        if isinstance(value, bh.Histogram):
            return self._build_histogram(value)
        moments = {}
        if isinstance(value := index_histogram_list(value), Mapping):
            for key, item in itertools.islice(value.items(), MAX_TOTAL_BIN_COUNT // MIN_COUNTED_BIN_COUNT):
                if self._remaining_bin_count > 0 and (child := self.build_moments(item)) is not None:
                    moments[key] = child
        return moments or None

    def _build_histogram(self, histogram: Any) -> Any:
        bin_count = math.prod(axis.extent for axis in histogram.axes)
        if bin_count > MAX_HISTOGRAM_BIN_COUNT or histogram.kind != bh.Kind.COUNT:  # `kind` makes sparse bins dense.
            return None
        self._remaining_bin_count -= max(bin_count, MIN_COUNTED_BIN_COUNT)
        moments = bh.Histogram(*histogram.axes, storage=bh.storage.Weight())
        cells = np.asarray(moments.view(flow=True))
        cells["value"] = histogram.values(flow=True)
        with np.errstate(all="ignore"):
            cells["variance"] = np.square(cells["value"]) / self._event_count
        return moments


def build_chunk_moments(value: Any, chunk: Chunk, datasets: Collection[str]) -> dict[str, Any]:
    """Return what `chunk`, which returned `value` in a query of `datasets`, adds to the moments. Usually nothing."""
    moments: dict[str, Any] = {}
    if paths := set(iter_mixed_paths(value, chunk.dataset, set(datasets) - {chunk.dataset})):
        moments[MIXED_PATHS_KEY] = paths
    if chunk.has_moments and (sums := _MomentBuilder(len(chunk.list_entries()) or 1).build_moments(value)) is not None:
        moments[MOMENT_SUMS_KEY] = sums
    return moments


def select_moments(moments: Outputs, outputs: Outputs, selections: Sequence[OutputSelection]) -> Outputs:
    """Apply `selections`, whose bin indexes are those of `outputs`. A growing axis of `moments` can have fewer bins."""
    sliced = [
        OutputSelection((MOMENT_SUMS_KEY, *selection.path)) for selection in selections if selection.axes is not None
    ]
    own_axes = {path[1:]: axes for path, axes in _describe_axes(moments.select(sliced)).items()}
    output_axes = _describe_axes(outputs.select(list(map(OutputSelection, own_axes))))
    translated = [selection for selection in selections if selection.axes is None]
    for selection in selections:
        if selection.axes is not None and selection.path in output_axes:
            axes = tuple(map(_translate_bin, selection.axes, output_axes[selection.path], own_axes[selection.path]))
            translated += [OutputSelection(selection.path, axes)] * (None not in axes)
    sums = [OutputSelection((MOMENT_SUMS_KEY, *selection.path), selection.axes) for selection in translated]
    return moments.select([OutputSelection((MIXED_PATHS_KEY,)), *sums])


def _describe_axes(outputs: Outputs) -> dict[tuple[str | int, ...], list[dict[str, Any]]]:
    return {tuple(item["path"]): item["axes"] for item in outputs.describe() if "axes" in item}


def _translate_bin(item: str | int, output_axis: dict[str, Any], own_axis: dict[str, Any]) -> Any:
    if isinstance(item, str) or output_axis == own_axis:
        return item
    categories, label = own_axis.get("categories", []), dict(enumerate(output_axis.get("categories", []))).get(item)
    return categories.index(label) if label in categories else None
