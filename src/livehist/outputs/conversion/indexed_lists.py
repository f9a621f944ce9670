"""Converts the plain lists that another chunk shows to be lists of histograms, such as `({}, 0)` for no events."""

from typing import cast

from msgspec.structs import replace

from livehist.outputs.conversion.values import convert_by_index
from livehist.outputs.nodes.base import NoneNode, SequenceNode
from livehist.outputs.nodes.mapping import AnyNode, DictNode, check_nodes, merge_nodes


def _sum_by_index(node: SequenceNode) -> AnyNode:
    total: AnyNode = NoneNode()
    for fragment in node.iter_fragments():
        check_nodes(total, added := convert_by_index(node.container, fragment))
        total = merge_nodes(total, added)
    return total


def match_lists(node: AnyNode, other: AnyNode) -> AnyNode:
    """Return `node`, sharing its memory, with a sum by index wherever `other` has a list of histograms."""
    if not isinstance(other, DictNode):
        return node
    is_plain_list = isinstance(node, SequenceNode) and node.container in ("list", "tuple") and node.length
    if is_plain_list and other.kind == "histogram_list":
        node = _sum_by_index(cast(SequenceNode, node))
    if not isinstance(node, DictNode):
        return node
    other_entries = other.expand_histograms().entries
    matched_entries = {
        key: replace(entry, node=match_lists(entry.node, other_entries[key].node))
        for key, entry in node.entries.items()
        if key in other_entries
    }
    return replace(node, entries=node.entries | matched_entries)
