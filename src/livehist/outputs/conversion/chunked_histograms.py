"""Conversion between `ChunkedHist` and `HistogramNode`, in memory that is proportional to the filled categories."""

import copy
import dataclasses
import itertools
from typing import Any

import boost_histogram as bh
import numpy as np
from hist.chunked import ChunkedHist
from msgspec.structs import replace

from livehist.errors import OutputError
from livehist.outputs.arrays.exact import ExactArray
from livehist.outputs.conversion.histograms import build_hist_axis, convert_histogram, round_bins
from livehist.outputs.encoding.plain import decode_plain
from livehist.outputs.nodes.base import check_size, iter_orders
from livehist.outputs.nodes.histogram import STORAGE_BY_NAME, HistogramNode, RowKey


def is_filled(block: Any) -> bool:
    return bool(np.frombuffer(block.tobytes(), np.int64).any())


def _view_rows(node: HistogramNode, bins: Any) -> Any:
    """Return the flat `bins` with the dimensions: row, each fixed category axis, and each other axis."""
    fixed_axes = [axis for axis in node.axes if not axis.growth]
    rows = bins.reshape(len(node.row_by_key), *(axis.extent for axis in reversed(fixed_axes)))
    indexes = sorted(range(len(fixed_axes)), key=lambda index: not fixed_axes[index].is_category)
    return rows.transpose(0, *(len(fixed_axes) - index for index in indexes))


def convert_chunked_histogram(histogram: Any, rank: int) -> HistogramNode:
    specs, empty = histogram.chunk_axes, copy.copy(histogram)
    empty._chunks = {}
    empty.chunk_axes = [dataclasses.replace(spec, known_keys=[]) if spec.growth else spec for spec in specs]
    node = convert_histogram(empty.to_hist(), rank)
    blocks = {key: block for key, block in histogram.chunks.items() if is_filled(block)}
    orders = list(node.category_orders)
    for position, spec in enumerate(specs):
        if spec.growth:
            categories = dict.fromkeys([*spec.known_keys, *(key[position] for key in blocks)])
            orders[spec.index] = dict(zip(categories, iter_orders(rank), strict=False))
    is_growing = [spec.growth for spec in specs]
    row_by_key: dict[RowKey, int] = {} if any(is_growing) or not node.row_length else {(): 0}
    rows = [row_by_key.setdefault(tuple(itertools.compress(key, is_growing)), len(row_by_key)) for key in blocks]
    check_size(8 * node.row_length * len(row_by_key))
    dtype: Any = np.int64 if STORAGE_BY_NAME[node.storage].contents == "integers" else np.float64
    values = np.zeros(node.row_length * len(row_by_key), dtype)
    header = (node.attributes, rank, node.is_variance_known, node.storage, node.axes)
    node = HistogramNode("ChunkedHist", *header, orders, node.row_length, row_by_key, ExactArray(0))
    bins = _view_rows(node, values.view(histogram.dense_view_dtype))
    for row, (key, block) in zip(rows, blocks.items(), strict=True):
        indexes = (spec.known_keys.index(part) for spec, part in zip(specs, key, strict=True) if not spec.growth)
        bins[row, *indexes] = block
    return replace(node, total=ExactArray.from_numpy(values))


def build_chunked_histogram(node: HistogramNode) -> Any:
    categories = [node.list_categories(index) for index in range(len(node.axes))]
    attributes = decode_plain(node.attributes)
    names: dict[str, Any] = {name: attributes.get(name) or "" for name in ("name", "label")}
    storage = getattr(bh.storage, node.storage)()
    histogram = ChunkedHist(*map(build_hist_axis, node.axes, categories), storage=storage, **names)
    specs = histogram.chunk_axes
    bins = _view_rows(node, round_bins(node, 0, node.total.length).view(histogram.dense_view_dtype))
    index_tables = [dict(zip(spec.known_keys, itertools.count())) for spec in specs]
    fixed_extents = [node.axes[spec.index].extent for spec in specs if not spec.growth]
    block_by_indexes = {}
    for (key, row), fixed_indexes in itertools.product(node.row_by_key.items(), np.ndindex(*fixed_extents)):
        if is_filled(block := bins[row, *fixed_indexes, ...]):
            grown, fixed = iter(key), iter(fixed_indexes)
            tables = zip(specs, index_tables, strict=True)
            block_by_indexes[tuple(table[next(grown)] if spec.growth else next(fixed) for spec, table in tables)] = (
                block
            )
    for indexes, block in sorted(block_by_indexes.items()):
        if any(index == len(spec.known_keys) for spec, index in zip(specs, indexes, strict=True)):
            raise OutputError("a ChunkedHist cannot hold the overflow bin of a category axis that a chunk has filled")
        key = tuple(spec.known_keys[index] for spec, index in zip(specs, indexes, strict=True))
        histogram.chunks[key] = np.array(block, order="C")
    return histogram
