"""Converts the nodes of a partial of an earlier format, so that they merge with new ones when a query is resumed.

Version 1 stored the coffea Runner's instances as {_STATES_KEY: {(module, qualified name, chunk): attributes}},
with each plain attribute in a list of one item. Its other nodes only lack fields that have defaults.
"""

from typing import Any

import msgspec
from msgspec.structs import replace

from livehist.migrations.outputs.bundle import Bundle
from livehist.model.view import MIXED_PATHS_KEY, MOMENT_SUMS_KEY, UNMEASURED_PATHS_KEY
from livehist.outputs.arrays.exact import ExactArray
from livehist.outputs.encoding.plain import decode_plain, encode_plain
from livehist.outputs.nodes.base import ORDERS_PER_RANK, NoneNode, SequenceNode, check_format
from livehist.outputs.nodes.histogram import HistogramNode
from livehist.outputs.nodes.mapping import AnyNode, DictNode, Entry, merge_nodes
from livehist.outputs.nodes.selection import iter_leaves
from livehist.outputs.nodes.sets import SetNode

_STATES_KEY = encode_plain("livehist.accumulator_states")


def _build_dict_node(nodes: dict[str, AnyNode]) -> DictNode:
    entries = [Entry(encode_plain(key), order, node) for order, (key, node) in enumerate(nodes.items())]
    return DictNode("dict", "", 0, {entry.key: entry for entry in entries})


def _expand_bundles(node: AnyNode | None) -> None:
    """Turn the histograms of each `Bundle` in `node` into entries."""
    if not isinstance(node, DictNode):
        return
    for entry in node.entries.values():
        _expand_bundles(entry.node)
    bundle: object = node.histograms
    if isinstance(bundle, Bundle):
        node.entries, node.histograms = node.entries | _decode_bundle(bundle).entries, None


def _decode_bundle(bundle: Bundle) -> DictNode:
    total, start = bundle.bins.total.to_dense(), 0

    def take_array(field_class: type, length: Any) -> ExactArray:
        nonlocal start
        check_format(
            field_class is ExactArray and type(length) is int and 0 <= length <= total.length - start, "bundle"
        )
        return total.get_slice(start, start := start + length)

    node = msgspec.msgpack.decode(bundle.layout, type=DictNode, dec_hook=take_array)
    _expand_bundles(node)
    _shift_ranks(node, bundle.rank)
    return node


def _shift_ranks(node: AnyNode, offset: int) -> None:
    if isinstance(node, HistogramNode):
        node.first_rank += offset
        node.category_orders = node.list_shifted_orders(offset * ORDERS_PER_RANK)
    elif isinstance(node, DictNode):
        node.first_rank += offset
        for entry in node.entries.values():
            entry.order += offset * ORDERS_PER_RANK
            _shift_ranks(entry.node, offset)


def _migrate_moments(sums: AnyNode | None) -> AnyNode:
    """Versions 1 and 2 had any sums at the root of the moments, and no mixed paths. So any output may be mixed."""
    nodes: dict[str, AnyNode] = {MIXED_PATHS_KEY: SetNode.from_values("set", [()])}
    if sums is not None:
        nodes[MOMENT_SUMS_KEY] = sums
    return _build_dict_node(nodes)


def _mark_unmeasured_histograms(root: AnyNode, moments: AnyNode | None) -> AnyNode | None:
    """Before version 4, a `ChunkedHist` had no moments and no mixed path. Return `moments` with the path of each."""
    histograms = ((path, node) for path, node in iter_leaves(root) if isinstance(node, HistogramNode))
    if not (paths := [path for path, node in histograms if node.container == "ChunkedHist"]):
        return moments
    return merge_nodes(
        moments or NoneNode(), _build_dict_node({UNMEASURED_PATHS_KEY: SetNode.from_values("set", paths)})
    )


def _migrate_instance(entry: Entry) -> Entry:
    module_name, qualified_name, _ = decode_plain(entry.key)
    rank, parts = entry.order // ORDERS_PER_RANK, [NoneNode(), _migrate_version_1(entry.node, is_attribute=True)]
    entries = [Entry(encode_plain(index), index, part) for index, part in enumerate(parts)]
    state = DictNode("tuple", "", rank, {item.key: item for item in entries})
    return Entry(encode_plain((module_name, str(qualified_name).rpartition(".")[2], rank)), entry.order, state)


def _migrate_version_1(node: AnyNode, is_attribute: bool = False) -> AnyNode:
    if is_attribute and isinstance(node, SequenceNode) and node.container == "list":
        return replace(node, container="constant")
    if not isinstance(node, DictNode):
        return node
    if (states := node.entries.get(_STATES_KEY)) and isinstance(states.node, DictNode):
        entries = map(_migrate_instance, states.node.entries.values())
        return DictNode("instances", "", node.first_rank, {entry.key: entry for entry in entries})
    for entry in node.entries.values():
        entry.node = _migrate_version_1(entry.node, is_attribute)
    return node


def migrate_trees(version: int, root: AnyNode | None, moments: AnyNode | None) -> tuple[AnyNode | None, AnyNode | None]:
    """Return the roots of the outputs and of the moments of a partial of format `version`, in the current format."""
    if version > 4:
        return root, moments
    for node, depth in ((root, 0), (moments, -1)):
        _expand_bundles(node)
        if node is not None:
            node.validate(depth)
    if version == 1 and root is not None:
        root = _migrate_version_1(root)
    if version <= 2:
        moments = _migrate_moments(moments)
    if version <= 3 and root is not None:
        moments = _mark_unmeasured_histograms(root, moments)
    return root, moments
