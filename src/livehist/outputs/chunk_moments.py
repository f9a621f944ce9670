"""The sums from which a scaled view estimates how much a histogram's bins vary between chunks.

They mirror the outputs' keys. For bin contents x of a chunk with n events, a `Weight` histogram holds x as its value
and x**2 / n as its variance. The paths of `mixed_outputs` and the `sample_yields` are stored beside them.
"""

import itertools
import math
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any

import boost_histogram as bh
import numpy as np
from hist.chunked import ChunkedHist

from livehist.model.chunks import Chunk
from livehist.model.client_messages import OutputSelection
from livehist.model.scaling import UnsummedBins
from livehist.model.view import MIXED_PATHS_KEY, MOMENT_SUMS_KEY, UNMEASURED_PATHS_KEY, YIELDS_KEY
from livehist.outputs.conversion.values import convert_value, index_histogram_list
from livehist.outputs.encoding.plain import decode_plain, encode_plain
from livehist.outputs.mixed_outputs import iter_mixed_paths
from livehist.outputs.nodes.base import Node, NoneNode
from livehist.outputs.nodes.histogram import AxisSelection, HistogramNode
from livehist.outputs.nodes.mapping import AnyNode, DictNode, Entry, KeyPath
from livehist.outputs.nodes.selection import iter_leaves, to_path_key
from livehist.outputs.sample_yields import measure_yields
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
        if isinstance(value, ChunkedHist):
            counts = [*value.dense_view_shape, *(len(axis.known_keys) for axis in value.chunk_axes)]
            return self._build_histogram(value.to_hist()) if math.prod(counts) <= MAX_HISTOGRAM_BIN_COUNT else None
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
    if chunk.has_moments and len(datasets) > 1:
        moments[YIELDS_KEY] = {chunk.dataset: measure_yields(value, chunk.dataset)}
    return moments


def select_moments(moments: Outputs, outputs: Outputs, selections: Sequence[OutputSelection]) -> Outputs:
    """Apply `selections`, whose bin indexes are those of `outputs`. A growing axis of `moments` can have fewer bins.

    Variances are estimated bin by bin, so summed axes are kept, and the histogram becomes the items of `UnsummedBins`.
    """
    whole_paths = {selection.path for selection in selections if selection.axes is None}
    axes_by_path = {
        item.path: item.axes
        for item in selections
        if item.axes is not None and whole_paths.isdisjoint(item.path[:length] for length in range(len(item.path)))
    }
    sums = [OutputSelection((MOMENT_SUMS_KEY, *selection.path)) for selection in selections]
    selected = moments.select(
        [*(OutputSelection((key,)) for key in (MIXED_PATHS_KEY, UNMEASURED_PATHS_KEY, YIELDS_KEY)), *sums]
    )
    entries = {path[1:]: entry for path, entry in _iter_histogram_entries(selected.root) if path[1:] in axes_by_path}
    leaves = iter_leaves(outputs.select(list(map(OutputSelection, entries))).root or NoneNode())
    output_by_path = {tuple(map(to_path_key, path)): node for path, node in leaves}
    for path, entry in entries.items():
        entry.node = _slice_moments(entry.node, output_by_path.get(path), axes_by_path[path]) or NoneNode()
    return Outputs(selected.root)


def _iter_histogram_entries(node: AnyNode | None, path: KeyPath = ()) -> Iterator[tuple[KeyPath, Entry]]:
    for entry in node.list_entries() if isinstance(node, DictNode) else ():
        child_path = (*path, to_path_key(decode_plain(entry.key)))
        if isinstance(entry.node, HistogramNode):
            yield child_path, entry
        yield from _iter_histogram_entries(entry.node, child_path)


def _slice_moments(moments: AnyNode, output: Node | None, axes: Sequence[AxisSelection]) -> AnyNode | None:
    """Return None if `moments` lacks a selected bin of `output`."""
    if not isinstance(moments, HistogramNode) or not isinstance(output, HistogramNode) or moments.axes != output.axes:
        return None
    unsummed_axes: list[AxisSelection] = ["keep" if item == "sum" else item for item in axes]
    sliced = moments.project([_translate_bin(item, index, output, moments) for index, item in enumerate(unsummed_axes)])
    if sliced is None or "sum" not in axes or (unsummed := output.project(unsummed_axes)) is None:
        return sliced
    remaining_axes = (item for item in axes if isinstance(item, str))
    summed_indexes = [index for index, item in enumerate(remaining_axes) if item == "sum"]
    nodes = UnsummedBins(unsummed, sliced, convert_value(summed_indexes, 0))._asdict()
    entries = [Entry(encode_plain(name), order, node) for order, (name, node) in enumerate(nodes.items())]
    return DictNode("dict", "", 0, {entry.key: entry for entry in entries})


def _translate_bin(
    item: AxisSelection, axis_index: int, output: HistogramNode, moments: HistogramNode
) -> AxisSelection:
    """Return the index in `moments` of the bin `item` of `output`, or -1 if it has none."""
    if isinstance(item, str) or not output.axes[axis_index].growth:
        return item
    output_categories, categories = output.list_categories(axis_index), moments.list_categories(axis_index)
    is_shared = 0 <= item < len(output_categories) and output_categories[item] in categories
    return categories.index(output_categories[item]) if is_shared else -1
