"""Splits a partial into shards whose sum it is, so that different nodes can merge different bins.

The shard of a bin depends only on its output's key path, its categories and its position, so the shards with one index
have the same bins in all partials of a job. That keeps their sum small; exactness does not depend on it.
"""

import itertools
from collections.abc import Sequence

import numpy as np
import xxhash
from msgspec.structs import replace

from livehist.errors import ProtocolError
from livehist.model.codec import encode
from livehist.outputs.arrays.exact import ExactArray
from livehist.outputs.arrays.segment import SEGMENT_LENGTH
from livehist.outputs.arrays.segmented import MIN_SEGMENTED_LENGTH, WINDOW_LENGTH, SegmentedArray
from livehist.outputs.kernels.calls import Rows
from livehist.outputs.nodes.base import ArrayNode, NoneNode
from livehist.outputs.nodes.histogram import HistogramNode
from livehist.outputs.nodes.histogram_table import BinBlock, HistogramTable, Path
from livehist.outputs.nodes.mapping import AnyNode, DictNode
from livehist.outputs.nodes.rows import KeyedRows, reserve_rows
from livehist.outputs.nodes.sets import SetNode
from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs


def split_partial(partial: Partial, shard_count: int) -> list[Partial]:
    """Each shard has the whole coverage, and shares no mutable memory with `partial` or another shard."""
    root = partial.outputs.root
    roots = [None] * shard_count if root is None else _split_node(root, shard_count, 0)
    shards = [Partial(partial.coverage.copy(), Outputs(root), partial.splits.copy()) for root in roots]
    shards[0].moments, shards[0].derived = partial.moments.copy(), partial.derived
    return shards


def join_shards(shards: Sequence[Partial]) -> Partial:
    """Return the sum of `shards`, which are consumed. The caller must supply each shard index exactly once."""
    total, *others = shards
    if any(shard.coverage != total.coverage for shard in others):
        raise ProtocolError("the shards of one partial differ in their coverage")
    for shard in others:
        total.merge_contents(shard)
    return total


def _split_node(node: AnyNode, shard_count: int, path_hash: int) -> Sequence[AnyNode]:
    if isinstance(node, DictNode) and node.has_selectable_items:
        return _split_dict(node, shard_count, path_hash)
    if isinstance(node, SetNode) and node.table:
        sets = [replace(node, items={}, size=0, table=table) for table in node.table.split_keys(shard_count)]
        sets[0].items, sets[0].size = node.items.copy(), node.size
        return sets
    if isinstance(node, HistogramNode | ArrayNode) and node.total.length >= MIN_SEGMENTED_LENGTH:
        if isinstance(node, HistogramNode) and () not in node.row_by_key:
            split_rows = _split_short_rows if node.row_length < SEGMENT_LENGTH else _split_long_rows
            shards = [replace(node, row_by_key={}, total=SegmentedArray(0, {})).copy() for _ in range(shard_count)]
            split_rows(node, shards, [xxhash.xxh32_intdigest(encode(key), path_hash) for key in node.row_by_key])
            return shards
        return _split_segments(node, shard_count, path_hash)
    return [node.copy() if index == path_hash % shard_count else NoneNode() for index in range(shard_count)]


def _split_dict(node: DictNode, shard_count: int, path_hash: int) -> list[DictNode]:
    tables = node.table.split_keys(shard_count) if node.table else [None] * shard_count
    shards = [replace(node, entries={}, table=table, histograms=None) for table in tables]
    if node.histograms:
        for shard, histograms in zip(shards, _split_histograms(node.histograms, shard_count), strict=True):
            shard.histograms = histograms if histograms.records else None
    for key, entry in node.entries.items():
        is_required = node.kind == "histogram_list" or isinstance(entry.node, NoneNode)
        for shard, child in zip(
            shards, _split_node(entry.node, shard_count, xxhash.xxh32_intdigest(key, path_hash)), strict=True
        ):
            if is_required or not isinstance(child, NoneNode):
                shard.entries[key] = replace(entry, node=child)
    return shards


def _split_histograms(table: HistogramTable, shard_count: int) -> list[HistogramTable]:
    """Give each histogram to one shard."""
    paths_by_shard: list[list[Path]] = [[] for _ in range(shard_count)]
    for path, record in table.records.items():
        if record.schema_index is not None:
            paths_by_shard[xxhash.xxh32_intdigest(path) % shard_count].append(path)
    shards = list(map(table.take_records, paths_by_shard))
    for length, block in table.block_by_row_length.items():
        is_large = block.total.length >= shard_count * MIN_SEGMENTED_LENGTH
        blocks = [BinBlock(length, {}, SegmentedArray(0, {}) if is_large else ExactArray(0)) for _ in shards]
        _split_short_rows(block, blocks, [xxhash.xxh32_intdigest(path) for path, _ in block.row_by_key])
        for shard, shard_block in zip(shards, blocks, strict=True):
            if shard_block.row_by_key:
                shard.block_by_row_length[length] = shard_block
    return shards


def _split_segments(node: HistogramNode | ArrayNode, shard_count: int, path_hash: int) -> list[AnyNode]:
    totals = [SegmentedArray(node.total.length, {}) for _ in range(shard_count)]
    source = node.total if isinstance(node.total, SegmentedArray) else SegmentedArray.pack_array(node.total)
    for index, segments in source.addends_by_index.items():
        totals[(path_hash + index) % shard_count].append_addends(index, segments)
    return [replace(node, total=total).copy() for total in totals]


def _split_short_rows(node: KeyedRows, shards: Sequence[KeyedRows], row_hashes: list[int]) -> None:
    """Give each row to one shard. Rows pass through a dense window, so that each segment is decoded once."""
    keys, length = list(node.row_by_key), node.row_length
    window_row_count = WINDOW_LENGTH // length
    for start in range(0, len(keys), window_row_count):
        window_rows = slice(start, start + window_row_count)
        shard_indexes = np.array(row_hashes[window_rows]) % len(shards)
        offsets = np.arange(len(shard_indexes)) * length
        (window := ExactArray(len(offsets) * length)).add_rows(
            offsets, node.total, Rows(offsets + start * length, length)
        )
        for index in np.unique(shard_indexes):
            is_selected = shard_indexes == index
            targets = reserve_rows(shards[index], itertools.compress(keys[window_rows], is_selected))
            shards[index].total.add_rows(targets, window, Rows(offsets[is_selected], length))


def _split_long_rows(node: HistogramNode, shards: list[HistogramNode], row_hashes: list[int]) -> None:
    """Give each shard one range of each row."""
    part_count = min(len(shards), 2 * node.row_length // SEGMENT_LENGTH)
    limits = [node.row_length * index // part_count for index in range(part_count + 1)]
    for (key, row), row_hash in zip(node.row_by_key.items(), row_hashes, strict=True):
        for index, (start, stop) in enumerate(itertools.pairwise(limits), row_hash):
            shard, rows = shards[index % len(shards)], Rows(np.array([row * node.row_length + start]), stop - start)
            shard.total.add_rows(reserve_rows(shard, [key]) + start, node.total, rows)
