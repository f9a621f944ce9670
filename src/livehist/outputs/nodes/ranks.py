"""Moves outputs to another plan, in which their chunks have the same order but other ranks."""

from typing import Any, NamedTuple, assert_never

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from livehist.outputs.conversion.instance_groups import RANKS_KEY
from livehist.outputs.encoding.plain import decode_plain, encode_plain
from livehist.outputs.nodes.base import (
    ORDERS_PER_RANK,
    ArrayNode,
    Fragment,
    NoneNode,
    NumberNode,
    SequenceNode,
    append_fragments,
)
from livehist.outputs.nodes.histogram import HistogramNode
from livehist.outputs.nodes.key_table import KeyTable, Numbers
from livehist.outputs.nodes.keys import encode_lookup_key
from livehist.outputs.nodes.mapping import AnyNode, DictNode, Entry
from livehist.outputs.nodes.ranking import ExtremumNode, TopKNode
from livehist.outputs.nodes.sets import SetNode


class RankMap(NamedTuple):
    """`offsets[i]` is added to the ranks from `first_ranks[i]` up to the next item of `first_ranks`, which ascends."""

    first_ranks: NDArray[np.int64]
    offsets: NDArray[np.int64]

    def find_offsets(self, ranks: Any) -> Any:
        return self.offsets[self.first_ranks.searchsorted(ranks, "right") - 1]

    def map_rank(self, rank: int) -> int:
        return rank + int(self.find_offsets(rank))

    def map_order(self, order: int) -> int:
        return order + int(self.find_offsets(order // ORDERS_PER_RANK)) * ORDERS_PER_RANK

    def map_fragment(self, fragment: Fragment) -> Fragment:
        return Fragment(self.map_rank(fragment.rank), fragment.data)


def map_ranks(node: AnyNode, ranks: RankMap) -> AnyNode:
    """Return a node that shares the sums of `node`. It must be copied before anything is merged into it."""
    match node:
        case NoneNode() | NumberNode() | ArrayNode() | SetNode() | ExtremumNode():
            return node
        case SequenceNode():
            fragments: list[Fragment] = []
            append_fragments(fragments, map(ranks.map_fragment, node.iter_fragments()))
            return replace(node, fragments=fragments)
        case TopKNode():
            return replace(
                node, blocks=[replace(item, fragment=ranks.map_fragment(item.fragment)) for item in node.blocks]
            )
        case HistogramNode():
            orders = [{key: ranks.map_order(order) for key, order in axis.items()} for axis in node.category_orders]
            return replace(node, first_rank=ranks.map_rank(node.first_rank), category_orders=orders)
        case DictNode():
            entries = (_map_entry(node.container, entry, ranks) for entry in node.list_entries())
            entry_by_key = {encode_lookup_key(decode_plain(entry.key)): entry for entry in entries}
            table = node.table and _map_table(node.table, ranks)
            return DictNode(node.container, node.factory, ranks.map_rank(node.first_rank), entry_by_key, table)
        case _:
            assert_never(node)


def _map_entry(container: str, entry: Entry, ranks: RankMap) -> Entry:
    """Concatenated histograms and instances have ranks in their keys or values; see `conversion.values`."""
    result = Entry(entry.key, ranks.map_order(entry.order), map_ranks(entry.node, ranks))
    if container == "list_accumulator":
        rank, index = decode_plain(entry.key)
        result.key = encode_plain((ranks.map_rank(rank), index))
    elif container == "instances" and isinstance(number := (key := decode_plain(entry.key))[2], int):
        result.key = encode_plain((*key[:2], number + int(ranks.find_offsets(number % (1 << 32)))))
    elif container == "instances":
        assert isinstance(result.node, DictNode)
        members = result.node.entries[encode_lookup_key(RANKS_KEY)]
        assert isinstance(members.node, SetNode)
        members.node = SetNode.from_values("set", list(map(ranks.map_rank, members.node.list_values())))
    return result


def _map_table(table: KeyTable, ranks: RankMap) -> KeyTable:
    def map_numbers(numbers: Numbers) -> Numbers:
        orders = numbers.orders + ranks.find_offsets(numbers.orders // ORDERS_PER_RANK) * ORDERS_PER_RANK
        return Numbers.from_arrays(numbers.total, orders, numbers.is_float)

    return KeyTable([replace(block, numbers=block.numbers and map_numbers(block.numbers)) for block in table.blocks])
