"""Lists the leaves of an output tree, and copies those that a view selects."""

import enum
from collections.abc import Iterator, Sequence
from typing import Any

from msgspec.structs import replace

from livehist.errors import InvalidRequestError
from livehist.model.client_messages import OutputSelection
from livehist.outputs.encoding.plain import decode_plain
from livehist.outputs.encoding.plain_classes import strip_class
from livehist.outputs.nodes.base import Node
from livehist.outputs.nodes.histogram import HistogramNode
from livehist.outputs.nodes.mapping import AnyNode, DictNode, KeyPath, encode_lookup_key, format_path


def iter_leaves(node: AnyNode, path: KeyPath = ()) -> Iterator[tuple[KeyPath, Node]]:
    if isinstance(node, DictNode) and node.has_selectable_items:
        if node.table and node.table.blocks:
            yield path, node.table
        for key, child in node.list_items():
            yield from iter_leaves(child, (*path, key))
    else:
        yield path, node


def select_nodes(node: AnyNode, selections: Sequence[OutputSelection], depth: int = 0) -> AnyNode | None:
    """Return a copy of the selected parts of `node`, to which the first `depth` keys of each selection lead."""
    if not isinstance(node, DictNode) or not node.has_selectable_items:
        return _select_leaf(node, [selection for selection in selections if len(selection.path) == depth])
    if any(len(selection.path) == depth for selection in selections):
        return node.copy()
    selections_by_key: dict[bytes, list[OutputSelection]] = {}
    for selection in selections:
        selections_by_key.setdefault(encode_lookup_key(selection.path[depth]), []).append(selection)
    node, entries = node.extract_entries([selection.path[depth] for selection in selections]), {}
    aliases = {} if selections_by_key.keys() <= node.entries.keys() else _map_key_aliases(node)
    for path_key, child_selections in selections_by_key.items():
        key = path_key if path_key in node.entries else aliases.get(path_key)
        if key and (child := select_nodes(node.entries[key].node, child_selections, depth + 1)) is not None:
            entries[key] = replace(node.entries[key], node=child)
    return replace(node, entries=entries) if entries else None


def _name_enum_members(key: Any) -> Any:
    """Daemons lack the `__repr__` of a user's class."""
    if isinstance(key, tuple):
        return tuple(map(_name_enum_members, key))
    return f"{type(key).__name__}.{key.name or ''}" if isinstance(key, enum.Enum) else key


def to_path_key(key: Any) -> str | int:
    """Return the form of a dict key in descriptions and selections, which have only strings and 64-bit integers."""
    key = key if type(key) is str else _name_enum_members(strip_class(key))
    return key if type(key) is str or (type(key) is int and key.bit_length() < 64) else repr(key)


def _map_key_aliases(node: DictNode) -> dict[bytes, bytes]:
    return {encode_lookup_key(to_path_key(decode_plain(entry.key))): key for key, entry in node.entries.items()}


def _select_leaf(node: AnyNode, selections: Sequence[OutputSelection]) -> AnyNode | None:
    if not selections:
        return None
    path, axes = selections[0].path, selections[0].axes
    if any(selection.axes != axes for selection in selections):
        raise InvalidRequestError(f"{format_path(path)} is selected more than once, with different axes")
    return node.project(axes) if isinstance(node, HistogramNode) and axes is not None else node.copy()
