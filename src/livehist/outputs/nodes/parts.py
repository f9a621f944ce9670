"""The sequential order among the parts of a split chunk, which share its rank.

Where only ranks are compared, merging the parts from first to last keeps their order.
"""

from msgspec.structs import replace

from livehist.outputs.encoding.plain import decode_plain, encode_plain
from livehist.outputs.nodes.base import ORDERS_PER_RANK
from livehist.outputs.nodes.histogram import HistogramNode
from livehist.outputs.nodes.mapping import AnyNode, DictNode
from livehist.outputs.nodes.ranking import TopKNode

MAX_PART_COUNT = 1 << 10
_ORDERS_PER_PART = ORDERS_PER_RANK // MAX_PART_COUNT


def assign_part_index(node: AnyNode | None, part_index: int) -> None:
    """Make the keys, categories, ties and concatenated items in `node` follow those of the chunk's earlier parts.

    `node` must not have been encoded, which may create histogram tables.
    """
    offset = part_index * _ORDERS_PER_PART
    if isinstance(node, HistogramNode):
        node.category_orders = node.list_shifted_orders(offset)
    elif isinstance(node, TopKNode):
        node.blocks = [replace(block, start=block.start + offset) for block in node.blocks]
    elif isinstance(node, DictNode):
        if node.table:
            node.table.shift_orders(offset)
        for entry in node.entries.values():
            entry.order += offset
            assign_part_index(entry.node, part_index)
        if not node.has_selectable_items:  # Each key ends with an integer that only keeps it apart from the others.
            for entry in node.entries.values():
                *prefix, number = decode_plain(entry.key)
                entry.key = encode_plain((*prefix, number + (part_index << 32)))
            node.entries = {entry.key: entry for entry in node.entries.values()}
