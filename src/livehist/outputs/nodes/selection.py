"""Lists the leaves of an output tree, and copies those that a view selects."""

import enum
import functools
from collections.abc import Iterator, Sequence
from typing import Any

from msgspec.structs import replace

from livehist.errors import InvalidRequestError
from livehist.model.client_messages import OutputSelection
from livehist.outputs.encoding.plain import decode_plain
from livehist.outputs.encoding.plain_classes import strip_class
from livehist.outputs.nodes.base import Node
from livehist.outputs.nodes.histogram import HistogramNode
from livehist.outputs.nodes.histogram_table import HistogramTable, Path
from livehist.outputs.nodes.keys import encode_lookup_key
from livehist.outputs.nodes.mapping import AnyNode, DictNode, KeyPath, format_path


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
    if node.histograms:
        key_paths = [selection.path[depth:] for selection in selections]
        node = replace(node, histograms=node.histograms.take_items(_find_paths(node.histograms, key_paths)))
    node, entries = node.extract_entries([selection.path[depth] for selection in selections]), {}
    aliases = {} if selections_by_key.keys() <= node.entries.keys() else _map_key_aliases(node)
    for path_key, child_selections in selections_by_key.items():
        key = path_key if path_key in node.entries else aliases.get(path_key)
        if key and (child := select_nodes(node.entries[key].node, child_selections, depth + 1)) is not None:
            entries[key] = replace(node.entries[key], node=child)
    return replace(node, entries=entries) if entries else None


def _find_paths(table: HistogramTable, key_paths: Sequence[KeyPath]) -> list[Path]:
    """Return the paths of the items that `key_paths` select, and of the dicts that they pass through."""
    get_aliases = functools.cache(functools.partial(_map_path_aliases, table))
    passed_paths, selected_paths = [], []
    for keys in key_paths:
        path = b""
        for key in keys:
            path += encode_lookup_key(key)
            if path not in table.records and not (path := get_aliases().get(path, b"")):
                break
            passed_paths.append(path)
        else:
            selected_paths.append(path)
    return passed_paths + table.list_descendants(selected_paths)


def _map_path_aliases(table: HistogramTable) -> dict[Path, Path]:
    encode_alias = functools.cache(_encode_alias)
    return {path[: record.parent_length] + encode_alias(record.key): path for path, record in table.records.items()}


def _name_enum_members(key: Any) -> Any:
    """Daemons lack the `__repr__` of a user's class."""
    if isinstance(key, tuple):
        return tuple(map(_name_enum_members, key))
    return f"{type(key).__name__}.{key.name or ''}" if isinstance(key, enum.Enum) else key


def to_path_key(key: Any) -> str | int:
    """Return the form of a dict key in descriptions and selections, which have only strings and 64-bit integers."""
    key = key if type(key) is str else _name_enum_members(strip_class(key))
    return key if type(key) is str or (type(key) is int and key.bit_length() < 64) else repr(key)


def _encode_alias(encoded_key: bytes) -> bytes:
    return encode_lookup_key(to_path_key(decode_plain(encoded_key)))


def _map_key_aliases(node: DictNode) -> dict[bytes, bytes]:
    return {_encode_alias(entry.key): key for key, entry in node.entries.items()}


def _select_leaf(node: AnyNode, selections: Sequence[OutputSelection]) -> AnyNode | None:
    if not selections:
        return None
    path, axes = selections[0].path, selections[0].axes
    if any(selection.axes != axes for selection in selections):
        raise InvalidRequestError(f"{format_path(path)} is selected more than once, with different axes")
    return node.project(axes) if isinstance(node, HistogramNode) and axes is not None else node.copy()
