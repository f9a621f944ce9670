"""Moves the small histograms of an output tree into tables, which is how they are encoded."""

from collections import defaultdict
from typing import Any, TypeGuard, cast

import msgspec
from msgspec.structs import replace

from livehist.outputs.arrays.segmented import MIN_SEGMENTED_LENGTH
from livehist.outputs.nodes.base import Node
from livehist.outputs.nodes.histogram import HistogramNode
from livehist.outputs.nodes.histogram_table import (
    DICT_CONTAINERS,
    BinBlock,
    HistogramTable,
    Path,
    Record,
    Schema,
    is_supported,
)
from livehist.outputs.nodes.mapping import AnyNode, DictNode, Entry

MIN_HISTOGRAM_COUNT = 32


def tabulate_histograms(node: AnyNode) -> AnyNode:
    """Return an equal node, which may share memory, with a table in each outermost dict of many histograms."""
    if not isinstance(node, DictNode):
        return node
    if node.container in DICT_CONTAINERS and _count_histograms(node) >= MIN_HISTOGRAM_COUNT:
        builder = _TableBuilder()
        entries = builder.move_items(node, b"")
        table = builder.build_table()
        if node.histograms:
            table, added = node.histograms.copy(), table
            table.merge(added)
        return replace(node, entries=entries, histograms=table)
    entries = {key: replace(entry, node=tabulate_histograms(entry.node)) for key, entry in node.entries.items()}
    return replace(node, entries=entries)


def _is_plain_dict(node: Node) -> TypeGuard[DictNode]:
    return isinstance(node, DictNode) and node.container in DICT_CONTAINERS


def _is_small_histogram(node: Node) -> TypeGuard[HistogramNode]:
    if not isinstance(node, HistogramNode) or node.container == "ChunkedHist":
        return False
    return node.total.length < MIN_SEGMENTED_LENGTH and is_supported(node.storage, node.axes, node.row_length)


def _count_histograms(node: DictNode) -> int:
    """Stop counting at `MIN_HISTOGRAM_COUNT`."""
    count = 0
    for entry in node.entries.values():
        count += _count_histograms(entry.node) if _is_plain_dict(entry.node) else _is_small_histogram(entry.node)
        if count >= MIN_HISTOGRAM_COUNT:
            break
    return count


class _TableBuilder:
    def __init__(self) -> None:
        self._table = HistogramTable({}, {}, {})
        self._histograms_by_row_length = defaultdict[int, list[tuple[Path, HistogramNode]]](list)

    def move_items(self, node: DictNode, prefix: Path) -> dict[bytes, Entry]:
        """Add the dicts and small histograms below `node`, and return its other entries."""
        remaining = {}
        for key, entry in node.entries.items():
            path, child = prefix + key, entry.node
            position = (len(prefix), entry.key, entry.order)
            if _is_small_histogram(child):
                self._add_histogram(path, position, child)
            elif _is_plain_dict(child) and _count_histograms(child):
                header = (child.first_rank, cast(Any, child.container), child.factory.encode())
                self._table.records[path] = Record(*position, *header)
                if (entries := self.move_items(child, path)) or child.table or child.histograms:
                    remaining[key] = replace(entry, node=replace(child, entries=entries))
            else:
                remaining[key] = replace(entry, node=tabulate_histograms(child))
        return remaining

    def _add_histogram(self, path: Path, position: tuple[int, bytes, int], node: HistogramNode) -> None:
        index = self._table.add_schema(msgspec.msgpack.encode(Schema(node.storage, node.axes, node.row_length)))
        is_growing = any(axis.growth for axis in node.axes)
        category_orders = [orders.copy() for orders in node.category_orders] if is_growing else ()
        header = (node.first_rank, cast(Any, node.container), node.attributes)
        self._table.records[path] = Record(*position, *header, index, node.is_variance_known, category_orders)
        self._histograms_by_row_length[node.row_length].append((path, node))

    def build_table(self) -> HistogramTable:
        for length, histograms in self._histograms_by_row_length.items():
            self._table.block_by_row_length[length] = BinBlock.from_histograms(length, histograms)
        return self._table
