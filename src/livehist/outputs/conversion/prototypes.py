"""Converts a small histogram of floats by copying a prototype with the same axes, which takes a fifth of the time."""

import functools
import itertools
import math
import pickle
import threading
from typing import Any, NamedTuple

import boost_histogram as bh
import cachetools
import hist
import numpy as np

from livehist.outputs.arrays.exact import ExactArray
from livehist.outputs.conversion.histograms import (
    build_histogram,
    convert_histogram,
    map_growing_bins,
    restore_attributes,
    split_attributes,
)
from livehist.outputs.encoding.plain import decode_attributes, encode_plain
from livehist.outputs.fills.sparse_storage import CORE_SLOT, FIELD_COUNT_BY_CORE_TYPE
from livehist.outputs.kernels.calls import Floats, Offsets
from livehist.outputs.nodes.axes import Axis, Category
from livehist.outputs.nodes.base import iter_orders
from livehist.outputs.nodes.histogram import HistogramNode, RowKey

_MAX_BIN_COUNT = 4096
_MAX_PROTOTYPE_COUNT = 1024
_CLASSES = (hist.Hist, hist.NamedHist, bh.Histogram)  # A subclass may compute its bins.


class _Layout(NamedTuple):
    """The result of `map_growing_bins`."""

    row_by_key: dict[RowKey, int]
    offsets: Offsets


def _map_bins(node: HistogramNode) -> _Layout | None:
    return _Layout(*map_growing_bins(node)) if any(node.category_orders) else None


def split_state(histogram: Any) -> tuple[object, Floats]:
    """Return a signature of the classes and axes of a histogram of floats, and a flat copy of its bins."""
    *axis_state, bins = histogram._hist.__getstate__()
    try:
        metadata = [vars(axis) for axis in histogram.axes]
        return (type(histogram), type(histogram._hist), pickle.dumps((axis_state, metadata))), bins
    except Exception:  # It has a user's transform.
        return object(), bins


@cachetools.cached(cachetools.LRUCache(_MAX_PROTOTYPE_COUNT), lambda signature, _: signature, threading.Lock())
def _convert_prototype(signature: object, histogram: Any) -> tuple[HistogramNode, _Layout | None]:
    """The signature includes the categories of growing axes, which the histograms of one chunk mostly share."""
    node = convert_histogram(histogram, 0)
    header = (node.container, b"", 0, True, node.storage, node.axes, node.category_orders, node.row_length)
    return HistogramNode(*header, {}, ExactArray(0)), _map_bins(node)


def convert_with_prototype(histogram: Any, rank: int) -> HistogramNode:
    """Return the same node as `convert_histogram`."""
    core = CORE_SLOT.__get__(histogram) if type(histogram) in _CLASSES else None
    is_small = core is not None and type(core) in FIELD_COUNT_BY_CORE_TYPE and 0 < core.size() <= _MAX_BIN_COUNT
    if not is_small:
        return convert_histogram(histogram, rank)
    signature, bins = split_state(histogram)
    node, layout = _convert_prototype(signature, histogram)
    attributes, is_variance_known = split_attributes(histogram, node.storage)
    header = (node.container, attributes, rank, is_variance_known, node.storage, node.axes)
    if layout is None:
        return HistogramNode(*header, [{} for _ in node.axes], len(bins), {(): 0}, ExactArray(len(bins), [bins]))
    orders = [dict(zip(grown, iter_orders(rank), strict=False)) for grown in node.category_orders]
    is_filled = np.count_nonzero(rows := bins[layout.offsets], axis=1) > 0
    row_by_key = dict(zip(itertools.compress(layout.row_by_key, is_filled.tolist()), itertools.count()))
    bins = rows[is_filled].ravel()
    return HistogramNode(*header, orders, node.row_length, row_by_key, ExactArray(len(bins), [bins]))


@functools.lru_cache(_MAX_PROTOTYPE_COUNT)
def _build_prototype(
    container: Any, storage: str, axes: tuple[Axis, ...], row_length: int, categories: tuple[tuple[Category, ...], ...]
) -> tuple[Any, Any, _Layout | None]:
    """Return an empty histogram, the pickled state of its C++ object without the bins, and its layout."""
    orders = [dict(zip(grown, itertools.count())) for grown in categories] or [{} for _ in axes]
    node = HistogramNode(container, encode_plain({}), 0, True, storage, axes, orders, row_length, {}, ExactArray(0))
    histogram = build_histogram(node)
    return histogram, histogram._hist.__getstate__()[:-1], _map_bins(node)


def _allocate_like(instance: Any) -> Any:
    instance_class: Any = type(instance)
    return instance_class.__new__(instance_class)


def build_from_prototype(node: HistogramNode) -> Any:
    """Return the same histogram as `build_histogram`."""
    categories = () if () in node.row_by_key else tuple(map(node.list_categories, range(len(node.axes))))
    length = node.row_length * math.prod(filter(None, map(len, categories)))
    if not node.total.length or length > _MAX_BIN_COUNT or node.storage not in ("Double", "Weight"):
        return build_histogram(node)
    prototype, state, layout = _build_prototype(
        node.container, node.storage, node.axes, node.row_length, tuple(map(tuple, categories))
    )
    histogram, core, bins = _allocate_like(prototype), _allocate_like(prototype._hist), node.total.to_floats()
    if layout is not None:
        rows, bins = bins.reshape(-1, node.row_length), np.zeros(length)
        bins[layout.offsets[[layout.row_by_key[key] for key in node.row_by_key]]] = rows
    core.__setstate__((*state, bins))
    axes = list(map(_allocate_like, prototype.axes))
    for index, axis in enumerate(axes):
        axis._ax = core.axis(index)
        axis.__dict__ = decode_attributes(node.axes[index].attributes)
    histogram._hist, histogram.axes = core, tuple.__new__(type(prototype.axes), axes)
    restore_attributes(histogram, node)
    return histogram
