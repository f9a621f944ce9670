"""Measures how much each data set adds to the histograms that several of them share, such as those of one process.

A page finds the processes from these yields, and scales each by its own data sets. See journal/grouped-samples.md.
"""

import itertools
import math
from collections.abc import Iterator
from typing import Any

import boost_histogram as bh
import numpy as np
from hist.chunked import ChunkedHist

from livehist.model.scaling import Path
from livehist.outputs.conversion.values import index_histogram_list

MAX_HISTOGRAM_COUNT = 30
MAX_VISITED_COUNT = 200
MAX_BIN_COUNT = 500_000  # Of all measured histograms of a chunk.
MAX_CATEGORY_COUNT = 4  # The axis of processes has only one filled in most chunks.


def _iter_items(value: Any, path: Path = ()) -> Iterator[tuple[Path, Any]]:
    yield path, value
    for key, item in items.items() if isinstance(items := index_histogram_list(value), dict) else ():
        if type(key) in (str, int):
            yield from _iter_items(item, (*path, key))


def _iter_histograms(value: Any, dataset: str) -> Iterator[tuple[Path, Any]]:
    """Of those that are named after `dataset`, and so need no yield, the first shows where such names stand."""
    has_named_one = False
    for path, item in itertools.islice(_iter_items(value), MAX_VISITED_COUNT):
        if isinstance(item, ChunkedHist):
            counts = [*item.dense_view_shape, *(len(axis.known_keys) for axis in item.chunk_axes)]
            item = item.to_hist() if math.prod(counts) <= MAX_BIN_COUNT // MAX_HISTOGRAM_COUNT else None
        if isinstance(item, bh.Histogram) and type(item).view is bh.Histogram.view:  # Others have their own bins.
            labels = (axis for axis in item.axes if isinstance(axis, bh.axis.StrCategory))
            is_named = dataset in path or any([*axis] == [dataset] for axis in labels)
            yield from () if is_named and has_named_one else [(path, item)]
            has_named_one |= is_named


def measure_yields(value: Any, dataset: str) -> dict[Path, float]:
    """Return the sum of each of the first histograms of a chunk of `dataset`.

    The sum of a category follows the histogram's path as (None, index of the axis, category).
    """
    yields, remaining_bin_count = dict[Path, float](), MAX_BIN_COUNT
    for path, histogram in itertools.islice(_iter_histograms(value, dataset), MAX_HISTOGRAM_COUNT):
        bin_count = math.prod(axis.extent for axis in histogram.axes)
        if bin_count > remaining_bin_count or histogram.kind != bh.Kind.COUNT:
            continue
        remaining_bin_count -= bin_count
        with np.errstate(all="ignore"):
            yields[path] = float((values := np.asarray(histogram.values(flow=True), float)).sum())
            for index, axis in enumerate(histogram.axes):
                if isinstance(axis, bh.axis.StrCategory):
                    sums = values.sum(axis=tuple(other for other in range(values.ndim) if other != index))[: axis.size]
                    if len(bins := np.flatnonzero(sums).tolist()) <= MAX_CATEGORY_COUNT:
                        yields |= {(*path, None, index, axis.value(item)): float(sums[item]) for item in bins}
    return yields
