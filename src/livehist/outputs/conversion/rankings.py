"""Conversion between `TopK` and `TopKNode`."""

from livehist.outputs.arrays.number_types import classify_numbers, merge_flags
from livehist.outputs.conversion.columns import build_column, concatenate_arrays, convert_column
from livehist.outputs.encoding.plain import decode_plain, encode_plain
from livehist.outputs.extrema import TopK
from livehist.outputs.nodes.base import Fragment
from livehist.outputs.nodes.ranking import RankedBlock, TopKNode

# The records of a chunk that reach the result are a prefix of its own. With block boundaries at the powers of this
# factor, a node therefore holds at most this multiple of `count` records, whatever the number of chunks.
_BLOCK_GROWTH_FACTOR = 4


def convert_top_k(top: TopK, rank: int) -> TopKNode:
    blocks: list[RankedBlock] = []
    start, flags = 0, {"key": classify_numbers(top.keys)}
    while start < len(top.keys) or not blocks:
        stop = max(start, 1) * _BLOCK_GROWTH_FACTOR
        column, keys = convert_column(top.value[start:stop]), top.keys[start:stop]
        fragment = Fragment(rank, encode_plain((column.contents, keys)))
        blocks.append(RankedBlock(start, (keys + 0).tolist(), fragment))  # The addition turns bool into int.
        start, flags = stop, merge_flags(flags, column.number_flags)
    return TopKNode(top.count, top.largest, column.item_type, flags, blocks)


def build_top_k(node: TopKNode) -> TopK:
    contents, keys = zip(*(decode_plain(block.fragment.data) for block in node.blocks), strict=True)
    records = build_column(node.item_type, list(contents))
    return TopK(records, concatenate_arrays(list(keys)), node.count, largest=node.largest)
