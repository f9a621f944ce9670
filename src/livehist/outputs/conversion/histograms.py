"""Conversion between the histograms of hist or boost-histogram and `HistogramNode`."""

import functools
import itertools
import math
from collections.abc import Sequence
from typing import Any

import boost_histogram as bh
import hist
import numpy as np
from msgspec.structs import astuple, replace

from livehist.errors import OutputError
from livehist.outputs.arrays.exact import ExactArray
from livehist.outputs.arrays.moments import convert_from_moments, convert_to_moments
from livehist.outputs.arrays.segment import SEGMENT_LENGTH
from livehist.outputs.encoding.plain import decode_attributes, decode_plain, encode_plain
from livehist.outputs.fills.scatter import add_row_group
from livehist.outputs.fills.sparse_storage import CORE_SLOT, SparseStorage
from livehist.outputs.kernels.calls import CONTIGUOUS, Offsets, Rows, find_filled_rows
from livehist.outputs.nodes.axes import Axis, Category, combine_offsets, list_axis_offsets, list_strides
from livehist.outputs.nodes.base import check_size, iter_orders
from livehist.outputs.nodes.histogram import STORAGE_BY_NAME, HistogramNode, RowKey, UserHistogramNode

_AXIS_CLASS_BY_KIND: dict[Any, Any] = {
    "regular": bh.axis.Regular,
    "variable": bh.axis.Variable,
    "integer": bh.axis.Integer,
    "boolean": bh.axis.Boolean,
    "category_int": bh.axis.IntCategory,
    "category_str": bh.axis.StrCategory,
}
_CLASS_BY_CONTAINER: dict[Any, Any] = {
    "NamedHist": hist.NamedHist,
    "Hist": hist.Hist,
    "Histogram": bh.Histogram,
}
HISTOGRAM_CLASSES = tuple(_CLASS_BY_CONTAINER.values())
_STORAGE_BY_ACCUMULATOR: dict[Any, Any] = {
    bh.accumulators.Sum: bh.storage.Double,
    bh.accumulators.WeightedSum: bh.storage.Weight,
    bh.accumulators.Mean: bh.storage.Mean,
    bh.accumulators.WeightedMean: bh.storage.WeightedMean,
}
ACCUMULATOR_CLASSES = tuple(_STORAGE_BY_ACCUMULATOR)
_TRANSFORM_BY_NAME = {"log": bh.axis.transform.log, "sqrt": bh.axis.transform.sqrt}
# `Histogram.storage_type` takes longer than merging a small histogram, so the wrapped C++ type is looked up instead.
_STORAGE_NAME_BY_TYPE = {
    type(bh.Histogram(storage=getattr(bh.storage, name)())._hist): name for name in STORAGE_BY_NAME
}
_VARIANCE_FLAG = "_variance_known"
# The attribute of a `Mean` histogram that was filled with weights, whose squares it lacks. boost-histogram's own flag
# does not tell: it is kept by such a fill, and cleared by every addition.
WEIGHTED_MEAN_FLAG = "_has_weights"
_ROW_WINDOW_LENGTH = 4 * SEGMENT_LENGTH


def _find_name(class_by_name: dict[Any, Any], value: Any) -> Any:
    return next(name for name, value_class in class_by_name.items() if isinstance(value, value_class))


def get_edges(axis: Any) -> Any:
    """The property `edges` of a circular `Variable` axis has other values than the axis bins with."""
    return axis._ax.__getstate__()[1] if isinstance(axis, bh.axis.Variable) else axis.edges


def _get_binning(axis: Any) -> dict[str, Any]:
    """Return the fields of `Axis` that depend on its kind."""
    kind = _find_name(_AXIS_CLASS_BY_KIND, axis)
    if axis._ax.traits_growth:
        if kind in ("regular", "variable"):
            raise OutputError(f"a {kind} axis with growth=True gets different edges in each chunk; use a fixed range")
        return {"kind": kind}
    binning = {"kind": kind, "size": axis.size}
    if kind in ("category_int", "category_str"):
        return binning | {"categories": tuple(axis)}
    if kind == "boolean" and axis.size == 2:
        return binning
    if kind in ("integer", "boolean"):
        return binning | {"kind": "integer", "start": float(axis.value(0))}
    if kind == "regular":
        # Only the pickled state has the exact start and span: an axis rebuilt from its edges can compare unequal.
        binning["start"], binning["span"] = axis._ax.__getstate__()[-2:]
        if (transform := axis.transform) is None:
            return binning
        if isinstance(transform, bh.axis.transform.Pow):
            return binning | {"transform": transform.power}
        for name, known_transform in _TRANSFORM_BY_NAME.items():
            if transform == known_transform:
                return binning | {"transform": name}
    return {"kind": "variable", "size": axis.size, "edges": get_edges(axis).tobytes()}


def _convert_axis(axis: Any) -> Axis:
    traits = axis.traits
    return Axis(
        attributes=encode_plain(dict(sorted(vars(axis).items()))),
        underflow=traits.underflow,
        overflow=traits.overflow,
        circular=traits.circular,
        growth=traits.growth,
        **_get_binning(axis),
    )


def _build_axis(axis: Axis, grown_categories: Any) -> Any:
    axis_class = _AXIS_CLASS_BY_KIND[axis.kind]
    options: dict[str, Any] = {"__dict__": decode_plain(axis.attributes)}
    if axis.kind == "boolean":
        return axis_class(**options)
    options |= {"growth": axis.growth, "overflow": axis.overflow}
    if axis.is_category:
        return axis_class(grown_categories or axis.categories, **options)
    options |= {"underflow": axis.underflow, "circular": axis.circular}
    if axis.kind == "variable":
        return axis_class(np.frombuffer(axis.edges), **options)
    if axis.kind == "integer":
        values = grown_categories or range(int(axis.start), int(axis.start) + axis.size)
        return axis_class(values.start, values.stop, **options)
    if isinstance(axis.transform, str):
        options["transform"] = _TRANSFORM_BY_NAME[axis.transform]
    elif axis.transform is not None:
        options["transform"] = bh.axis.transform.Pow(axis.transform)
    regular_axis = axis_class(axis.size, 1, 2, **options)
    core_class: Any = type(regular_axis._ax)
    core_axis = core_class.__new__(core_class)
    core_axis.__setstate__((*regular_axis._ax.__getstate__()[:-2], axis.start, axis.span))
    regular_axis.__setstate__({"_ax": core_axis})
    return regular_axis


def get_axis_state(axis: Any) -> list[Any]:
    """Return an axis outside a histogram as plain data, the arguments of `restore_axis`."""
    is_hist_axis = isinstance(axis, hist.axis.AxesMixin)
    return [astuple(_convert_axis(axis)), list(axis) if axis.traits.growth else [], is_hist_axis]


def restore_axis(fields: tuple[Any, ...], categories: Any, is_hist_axis: bool) -> Any:
    if (axis := Axis(*fields)).kind == "integer" and categories:
        categories = range(categories[0], categories[-1] + 1)
    return build_hist_axis(axis, categories) if is_hist_axis else _build_axis(axis, categories)


def build_hist_axis(axis: Axis, grown_categories: Any) -> Any:
    user_axis = _build_axis(axis, grown_categories)
    user_axis.__class__ = getattr(hist.axis, type(user_axis).__name__)
    return user_axis


def _locate_rows(axes: tuple[Axis, ...], categories: list[dict[Any, int]], field_count: int) -> Rows:
    """Return the location in a histogram of each combination of `categories`."""
    extents = [len(grown) if axis.growth else axis.extent for axis, grown in zip(axes, categories, strict=True)]
    offsets = list_axis_offsets([field_count, *extents])
    is_growing = [False, *(axis.growth for axis in axes)]
    columns = combine_offsets(itertools.compress(offsets, np.logical_not(is_growing)))
    return Rows(combine_offsets(itertools.compress(offsets, is_growing)), len(columns), columns)


def _number_row_keys(categories: list[dict[Any, int]], row_indexes: Offsets) -> dict[RowKey, int]:
    labels = [np.array(list(grown), object) for grown in categories if grown]
    indexes = np.unravel_index(row_indexes, [len(axis_labels) for axis_labels in labels], order="F")
    return dict(zip(zip(*map(np.take, labels, indexes), strict=True), itertools.count()))


def _locate_filled_rows(
    axes: tuple[Axis, ...], categories: list[dict[Any, int]], field_count: int, values: ExactArray
) -> tuple[dict[RowKey, int], Rows]:
    """Return the keys and the locations in `values` of the category combinations that have a non-zero bin."""
    rows = _locate_rows(axes, categories, field_count)
    if not values.length:
        return {}, rows._replace(offsets=rows.offsets[:0])
    if rows.columns[-1] == rows.length - 1:
        rows = rows._replace(columns=CONTIGUOUS)
    filled = np.flatnonzero(find_filled_rows(values.list_components(), rows))
    return _number_row_keys(categories, filled), rows._replace(offsets=rows.offsets[filled])


def map_growing_bins(node: HistogramNode) -> tuple[dict[RowKey, int], Offsets]:
    """Return the row of each combination of categories, and the offsets of each row's numbers in a histogram."""
    rows = _locate_rows(node.axes, node.category_orders, STORAGE_BY_NAME[node.storage].field_count)
    return _number_row_keys(node.category_orders, np.arange(len(rows.offsets))), rows.offsets[:, None] + rows.columns


def _get_sparse_storage(histogram: Any) -> SparseStorage | None:
    """Return the storage of `histogram` if all its bins are in sparse rows, each within one row of a node."""
    storage = CORE_SLOT.__get__(histogram)
    if type(storage) is not SparseStorage or storage.core is not None:
        return None
    growing_axes = {index for index, axis in enumerate(storage.axes) if axis.traits_growth}
    return storage if growing_axes.issubset(storage.key_axes) else None


def _map_sparse_rows(storage: SparseStorage) -> tuple[dict[RowKey, int], list[int]]:
    """Return the rows of a node, and the index among them of each row of `storage`."""
    key_axes = [storage.axes[index] for index in storage.key_axes]
    labels = {position: list(axis) for position, axis in enumerate(key_axes) if axis.traits_growth}
    row_by_key: dict[RowKey, int] = {} if labels else {(): 0}
    keys = (tuple(labels[position][key[position]] for position in labels) for key in storage.rows)
    return row_by_key, [row_by_key.setdefault(key, len(row_by_key)) for key in keys]


def _add_sparse_bins(storage: SparseStorage, row_indexes: list[int], total: ExactArray, targets: Offsets) -> None:
    strides = list_strides([1 if axis.traits_growth else axis.extent for axis in storage.axes])
    strides = [0 if axis.traits_growth else stride for axis, stride in zip(storage.axes, strides, strict=True)]
    for group in storage.group_rows(strides, targets[row_indexes] // storage.field_count):
        add_row_group(total, group, storage.field_count)


def split_attributes(histogram: Any, storage_name: str) -> tuple[bytes, bool]:
    """Return the `attributes` and `is_variance_known` of its node."""
    attributes = vars(histogram).copy()
    is_variance_known = bool(attributes.pop(_VARIANCE_FLAG, True))
    if storage_name == "Mean":
        is_variance_known = not attributes.pop(WEIGHTED_MEAN_FLAG, False)
    return encode_plain(attributes), is_variance_known


def restore_attributes(histogram: Any, node: HistogramNode) -> None:
    histogram.__dict__ = decode_attributes(node.attributes) | {_VARIANCE_FLAG: node.is_variance_known}
    if node.storage == "Mean" and not node.is_variance_known:
        vars(histogram)[WEIGHTED_MEAN_FLAG] = True


def convert_histogram(histogram: Any, rank: int) -> HistogramNode:
    """Return a node that may share the storage of `histogram`."""
    container = _find_name(_CLASS_BY_CONTAINER, histogram)
    sparse = _get_sparse_storage(histogram)
    if (storage_name := _STORAGE_NAME_BY_TYPE.get(sparse.core_type if sparse else type(histogram._hist))) is None:
        raise OutputError(f"the storage {histogram.storage_type.__name__} is not one of {', '.join(STORAGE_BY_NAME)}")
    field_count, contents = STORAGE_BY_NAME[storage_name]
    axes = tuple(map(_convert_axis, histogram.axes))
    if any(axis.growth for axis in axes):  # `axes` is outdated if a histogram that shares the bins has been filled.
        histogram.axes = histogram._generate_axes_()
    row_length = field_count * math.prod([axis.extent for axis in axes if not axis.growth])
    check_size(8 * max(field_count * math.prod([axis.extent for axis in histogram.axes]), row_length))
    attributes, is_variance_known = split_attributes(histogram, storage_name)
    orders = [
        dict(zip(user_axis, iter_orders(rank), strict=False)) if axis.growth else {}
        for axis, user_axis in zip(axes, histogram.axes, strict=True)
    ]
    header = (container, attributes, rank, is_variance_known, storage_name, axes, orders, row_length)
    if sparse:
        row_by_key, row_indexes = _map_sparse_rows(sparse)
        return UserHistogramNode(
            *header, row_by_key, ExactArray(0), functools.partial(_add_sparse_bins, sparse, row_indexes)
        )
    dtype: Any = np.int64 if contents == "integers" else np.float64
    values = np.asarray(histogram.view(flow=True)).ravel("F").view(dtype)
    if contents == "moments":
        total = convert_to_moments(values.reshape(-1, field_count))
    else:
        total = ExactArray.from_numpy(values)
    if row_length and not any(axis.growth for axis in axes):
        return HistogramNode(*header, {(): 0}, total)
    row_by_key, rows = _locate_filled_rows(axes, orders, field_count, total)
    return UserHistogramNode(*header, row_by_key, total, lambda sums, targets: sums.add_rows(targets, total, rows))


def convert_accumulator(accumulator: Any, rank: int) -> HistogramNode:
    histogram: Any = bh.Histogram(storage=_STORAGE_BY_ACCUMULATOR[type(accumulator)]())
    _version, *fields = accumulator.__getstate__()
    is_sum = isinstance(accumulator, bh.accumulators.Sum)
    if not is_sum:
        np.asarray(histogram.view())[()] = tuple(fields)
    node = convert_histogram(histogram, rank)
    node.container = "accumulator"
    if is_sum:  # Its fields are a value and its rounding error.
        node.total.add(ExactArray(1, [np.array([field]) for field in fields]))
    return node


def build_accumulator(node: HistogramNode) -> Any:
    accumulator = build_histogram(replace(node, container="Histogram"))._hist.at()
    return bh.accumulators.Sum(accumulator) if node.storage == "Double" else accumulator


def round_bins(node: HistogramNode, start: int, stop: int) -> Any:
    """Return the bins between two offsets of `node.total` as opaque items, which numpy copies faster than records."""
    field_count, contents = STORAGE_BY_NAME[node.storage]
    total = node.total.get_slice(start, min(stop, node.total.length))
    if contents == "moments":
        values = convert_from_moments(total, field_count)
    else:
        values = total.to_integers() if contents == "integers" else total.to_floats()
    if values.dtype.hasobject:
        raise OutputError(f"a bin count exceeds the range of the storage {node.storage}")
    return values.ravel().view(f"V{8 * field_count}")


def _write_fixed_bins(node: HistogramNode, bins: Any) -> None:
    assert bins.flags.f_contiguous  # Otherwise `ravel` would copy.
    field_count, flat_bins = STORAGE_BY_NAME[node.storage].field_count, bins.ravel("F")
    bin_count = SEGMENT_LENGTH // field_count
    for start in range(0, len(flat_bins), bin_count):
        flat_bins[start : start + bin_count] = round_bins(node, start * field_count, (start + bin_count) * field_count)


def _write_rows(node: HistogramNode, bins: Any, categories: list[Sequence[Category]]) -> None:
    growing_indexes = [index for index, axis in enumerate(node.axes) if axis.growth]
    dense_indexes = [index for index, axis in enumerate(node.axes) if not axis.growth]
    bins = bins.transpose(growing_indexes + dense_indexes[::-1])
    bin_indexes = []
    for position, axis_index in enumerate(growing_indexes):
        index_by_category = dict(zip(categories[axis_index], itertools.count()))
        bin_indexes.append([index_by_category[key[position]] for key in node.row_by_key])
    row_count = max(1, _ROW_WINDOW_LENGTH // node.row_length)
    for start in range(0, len(node.row_by_key), row_count):
        rows = round_bins(node, start * node.row_length, (start + row_count) * node.row_length)
        window_indexes = [indexes[start : start + row_count] for indexes in bin_indexes]
        bins[*window_indexes, ...] = rows.reshape(-1, *bins.shape[len(bin_indexes) :])


def build_histogram(node: HistogramNode) -> Any:
    categories = [node.list_categories(index) for index in range(len(node.axes))]
    check_size(node.get_size())  # A selection of a `ChunkedHist` may be too large as a dense histogram.
    storage = getattr(bh.storage, node.storage)()
    histogram = _CLASS_BY_CONTAINER[node.container](*map(_build_axis, node.axes, categories), storage=storage)
    restore_attributes(histogram, node)
    for axis, user_axis in zip(node.axes, histogram.axes, strict=True):
        vars(user_axis).clear()  # The constructor of hist.Hist adds default labels.
        vars(user_axis).update(decode_plain(axis.attributes))
    if node.total.length:  # It is rounded in windows, so that a large result is not in memory twice.
        view = np.asarray(histogram.view(flow=True))
        bins = view.view(f"V{view.itemsize}")
        if () in node.row_by_key:
            _write_fixed_bins(node, bins)
        else:
            _write_rows(node, bins, categories)
    return histogram
