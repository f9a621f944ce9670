"""The dict node, and the operations on nodes of any type."""

from collections.abc import Iterator, Sequence
from typing import Any, Literal, Self

from msgspec import Struct
from msgspec.structs import replace

from livehist.errors import InvalidRequestError, OutputError
from livehist.model.client_messages import OutputSelection
from livehist.outputs.histogram import HistogramNode
from livehist.outputs.limits import MAX_NESTING_DEPTH
from livehist.outputs.nodes import (
    NODE_HEADER_BYTES,
    ArrayNode,
    Node,
    NoneNode,
    NumberNode,
    SequenceNode,
    SetNode,
    check_equal,
    check_format,
)
from livehist.outputs.plain import decode_plain, encode_plain
from livehist.outputs.ranking import ExtremumNode, TopKNode

KeyPath = tuple[Any, ...]
_ROOT_NAME = "output"
_ENTRY_HEADER_BYTES = 16
_KIND_BY_CONTAINER = {
    "list": "histogram_list",
    "tuple": "histogram_list",
    "list_accumulator": "concatenated_histograms",
    "instances": "instance",
}


def format_path(path: KeyPath) -> str:
    return _ROOT_NAME + "".join(f"[{key!r}]" for key in path)


def prefix_error(error: OutputError, path: KeyPath) -> OutputError:
    """Return `error` with `path` in front of the keys that its message already names."""
    message = str(error)
    suffix = message.removeprefix(_ROOT_NAME) if message.startswith(f"{_ROOT_NAME}[") else f": {message}"
    return OutputError(format_path(path) + suffix)


def _normalize_key(key: Any) -> Any:
    if isinstance(key, tuple | frozenset):
        return type(key)(map(_normalize_key, key))
    if not isinstance(key, str | int | float | bytes | None) or key != key:
        raise OutputError(f"{key!r} is not supported as a dict key")
    return int(key) if isinstance(key, bool) or (isinstance(key, float) and key.is_integer()) else key


def encode_lookup_key(key: Any) -> bytes:
    """Return the same bytes for keys that a dict treats as one, such as 1, 1.0 and True."""
    return encode_plain(key if type(key) in (str, int) else _normalize_key(decode_plain(encode_plain(key))))


class Entry(Struct, array_like=True):
    """`key` is the encoded key as it first appeared in sequential order; `order` is the sort key of that appearance."""

    key: bytes
    order: int
    node: "AnyNode"


class DictNode(Node):
    """A dict, indexed by `encode_lookup_key`. `container` and `factory` are those of the chunk with `first_rank`.

    Other containers are stored as dicts too. A list or tuple of histograms is keyed by index, so its items merge.
    Concatenated histograms, and instances with their own addition, have the rank in their keys, so they stay apart.
    """

    container: Literal[
        "dict",
        "defaultdict",
        "OrderedDict",
        "Counter",
        "dict_accumulator",
        "defaultdict_accumulator",
        "value_accumulator",
        "list",
        "tuple",
        "list_accumulator",
        "instances",
    ]
    factory: str
    first_rank: int
    entries: dict[bytes, Entry]

    @property
    def kind(self) -> str:
        return _KIND_BY_CONTAINER.get(self.container, "dict")

    @property
    def has_selectable_items(self) -> bool:
        return self.container not in ("list_accumulator", "instances")

    def list_items(self) -> list[tuple[Any, "AnyNode"]]:
        entries = sorted(self.entries.values(), key=lambda entry: (entry.order, entry.key))
        return [(decode_plain(entry.key), entry.node) for entry in entries]

    def get_size(self) -> int:
        return sum(len(key) + entry.node.get_size() for key, entry in self.entries.items())

    def estimate_encoded_size(self) -> int:
        return NODE_HEADER_BYTES + sum(
            _ENTRY_HEADER_BYTES + len(key) + len(entry.key) + entry.node.estimate_encoded_size()
            for key, entry in self.entries.items()
        )

    def check_merge(self, other: Self) -> int:
        check_equal("type", self.kind, other.kind)
        if self.kind == "histogram_list":
            check_equal("length of a list of histograms", len(self.entries), len(other.entries))
        added_size = 0
        for key, added in other.entries.items():
            if (entry := self.entries.get(key)) is None:
                added_size += len(key) + added.node.get_size()
                continue
            try:
                added_size += check_nodes(entry.node, added.node)
            except OutputError as error:
                raise prefix_error(error, (decode_plain(entry.key),)) from None
        return added_size

    def merge(self, other: Self) -> None:
        if other.first_rank < self.first_rank:
            self.container, self.factory, self.first_rank = other.container, other.factory, other.first_rank
        for key, added in other.entries.items():
            if (entry := self.entries.get(key)) is None:
                self.entries[key] = Entry(added.key, added.order, added.node.copy())
                continue
            if added.order < entry.order:
                entry.key, entry.order = added.key, added.order
            entry.node = merge_nodes(entry.node, added.node)

    def copy(self) -> Self:
        entries = {key: replace(entry, node=entry.node.copy()) for key, entry in self.entries.items()}
        return replace(self, entries=entries)

    def round(self) -> Self:
        entries = {key: replace(entry, node=entry.node.round()) for key, entry in self.entries.items()}
        return replace(self, entries=entries)

    def describe(self) -> dict[str, Any]:
        return {"kind": self.kind}

    def validate(self, depth: int) -> None:
        check_format(depth < MAX_NESTING_DEPTH, "nesting depth")
        for key, entry in self.entries.items():
            check_format(key == encode_lookup_key(decode_plain(entry.key)), "dict key")
            entry.node.validate(depth + 1)


AnyNode = (
    NoneNode | NumberNode | ArrayNode | SetNode | SequenceNode | HistogramNode | ExtremumNode | TopKNode | DictNode
)


def _is_identity(node: Node, other: Node) -> bool:
    """Return whether `node` is None, or an empty list that `other` shows to be one of concatenated histograms."""
    if isinstance(node, SequenceNode) and isinstance(other, DictNode):
        return other.container == "list_accumulator" and not node.length and not node.is_column
    return isinstance(node, NoneNode)


def check_nodes(target: Node, source: Node) -> int:
    """Apply `Node.check_merge` to nodes of any two types."""
    if isinstance(source, type(target)):
        return target.check_merge(source)
    if _is_identity(target, source):
        return source.get_size() - target.get_size()
    if not _is_identity(source, target):
        check_equal("type", target.describe()["kind"], source.describe()["kind"])
    return 0


def merge_nodes(target: AnyNode, source: Any) -> AnyNode:
    """Merge nodes that have passed `check_nodes`, and return the node that replaces `target`."""
    if _is_identity(target, source):
        target = source.copy()
    elif not _is_identity(source, target):
        target.merge(source)
    return target


def iter_leaves(node: AnyNode, path: KeyPath = ()) -> Iterator[tuple[KeyPath, AnyNode]]:
    if isinstance(node, DictNode) and node.has_selectable_items:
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
    entries = {}
    aliases = {} if selections_by_key.keys() <= node.entries.keys() else _map_key_aliases(node)
    for path_key, child_selections in selections_by_key.items():
        key = path_key if path_key in node.entries else aliases.get(path_key)
        if key and (child := select_nodes(node.entries[key].node, child_selections, depth + 1)) is not None:
            entries[key] = replace(node.entries[key], node=child)
    return replace(node, entries=entries) if entries else None


def to_path_key(key: Any) -> str | int:
    """Return the form of a dict key in descriptions and selections, which have only strings and 64-bit integers."""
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
