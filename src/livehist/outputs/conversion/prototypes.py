"""Converts a small histogram of floats by copying a prototype with the same axes, which takes a fifth of the time."""

import functools
import pickle
import threading
from typing import Any

import boost_histogram as bh
import cachetools
import hist
from msgspec.structs import replace

from livehist.outputs.arrays.exact import ExactArray
from livehist.outputs.conversion.histograms import (
    build_histogram,
    convert_histogram,
    restore_attributes,
    split_attributes,
)
from livehist.outputs.encoding.plain import decode_plain, encode_plain
from livehist.outputs.fills.sparse_storage import CORE_SLOT, FIELD_COUNT_BY_CORE_TYPE
from livehist.outputs.kernels.calls import Floats
from livehist.outputs.nodes.axes import Axis
from livehist.outputs.nodes.histogram import HistogramNode

_MAX_BIN_COUNT = 4096
_MAX_PROTOTYPE_COUNT = 1024
_CLASSES = (hist.Hist, hist.NamedHist, bh.Histogram)  # A subclass may compute its bins.


def split_state(histogram: Any) -> tuple[object, Floats]:
    """Return a signature of the classes and axes of a histogram of floats, and a flat copy of its bins."""
    *axis_state, bins = histogram._hist.__getstate__()
    try:
        metadata = [vars(axis) for axis in histogram.axes]
        return (type(histogram), type(histogram._hist), pickle.dumps((axis_state, metadata))), bins
    except Exception:  # It has a user's transform.
        return object(), bins


@cachetools.cached(cachetools.LRUCache(_MAX_PROTOTYPE_COUNT), lambda signature, _: signature, threading.Lock())
def _convert_prototype(signature: object, histogram: Any) -> HistogramNode:
    return replace(convert_histogram(histogram, 0), total=ExactArray(0))


def convert_with_prototype(histogram: Any, rank: int) -> HistogramNode:
    """Return the same node as `convert_histogram`."""
    core = CORE_SLOT.__get__(histogram) if type(histogram) in _CLASSES else None
    is_small = core is not None and type(core) in FIELD_COUNT_BY_CORE_TYPE and 0 < core.size() <= _MAX_BIN_COUNT
    if not is_small or any(axis._ax.traits_growth for axis in histogram.axes):
        return convert_histogram(histogram, rank)
    signature, bins = split_state(histogram)
    node = _convert_prototype(signature, histogram)
    attributes, is_variance_known = split_attributes(histogram, node.storage)
    header = (node.container, attributes, rank, is_variance_known, node.storage, node.axes)
    return HistogramNode(*header, [{} for _ in node.axes], len(bins), {(): 0}, ExactArray(len(bins), [bins]))


@functools.lru_cache(_MAX_PROTOTYPE_COUNT)
def _build_prototype(container: Any, storage: str, axes: tuple[Axis, ...]) -> tuple[Any, Any]:
    """Return an empty histogram, and the pickled state of its C++ object without the bins."""
    attributes = encode_plain({})
    node = HistogramNode(container, attributes, 0, True, storage, axes, [{} for _ in axes], 0, {}, ExactArray(0))
    histogram = build_histogram(node)
    return histogram, histogram._hist.__getstate__()[:-1]


def _allocate_like(instance: Any) -> Any:
    instance_class: Any = type(instance)
    return instance_class.__new__(instance_class)


def build_from_prototype(node: HistogramNode) -> Any:
    """Return the same histogram as `build_histogram`."""
    is_small = () in node.row_by_key and node.row_length <= _MAX_BIN_COUNT
    if not is_small or node.storage not in ("Double", "Weight"):
        return build_histogram(node)
    prototype, state = _build_prototype(node.container, node.storage, node.axes)
    histogram, core = _allocate_like(prototype), _allocate_like(prototype._hist)
    core.__setstate__((*state, node.total.to_floats()))
    axes = list(map(_allocate_like, prototype.axes))
    for index, axis in enumerate(axes):
        axis._ax = core.axis(index)
        axis.__dict__ = decode_plain(node.axes[index].attributes)
    histogram._hist, histogram.axes = core, tuple.__new__(type(prototype.axes), axes)
    restore_attributes(histogram, node)
    return histogram
