"""The dict node, and the operations on nodes of any type."""

import enum
from collections.abc import Callable
from typing import Any, Literal, Self

from msgspec import Struct
from msgspec.structs import replace

from livehist.errors import OutputError
from livehist.outputs.arrays.segmented import MIN_SEGMENTED_LENGTH
from livehist.outputs.encoding.plain import decode_plain, encode_plain
from livehist.outputs.encoding.plain_classes import strip_class
from livehist.outputs.limits import MAX_NESTING_DEPTH
from livehist.outputs.nodes.base import (
    NODE_HEADER_BYTES,
    ORDERS_PER_RANK,
    ArrayNode,
    Node,
    NoneNode,
    NumberNode,
    SequenceNode,
    check_equal,
    check_format,
)
from livehist.outputs.nodes.bundle import MIN_BUNDLE_LENGTH, Bundle
from livehist.outputs.nodes.histogram import STORAGE_BY_NAME, HistogramNode
from livehist.outputs.nodes.key_table import MIN_TABLE_LENGTH, KeyTable, Numbers, fits_table
from livehist.outputs.nodes.ranking import ExtremumNode, TopKNode
from livehist.outputs.nodes.sets import SetNode

KeyPath = tuple[Any, ...]
_ROOT_NAME = "output"
_ENTRY_HEADER_BYTES = 16
_MAX_PRINTED_KEY_LENGTH = 300
_KIND_BY_CONTAINER = {
    "list": "histogram_list",
    "tuple": "histogram_list",
    "list_accumulator": "concatenated_histograms",
    "instances": "instance",
}


def format_path(path: KeyPath) -> str:
    return _ROOT_NAME + "".join(f"[{key!r:.{_MAX_PRINTED_KEY_LENGTH}}]" for key in path)


def prefix_error(error: OutputError, path: KeyPath) -> OutputError:
    """Return `error` with `path` in front of the keys that its message already names."""
    message = str(error)
    suffix = message.removeprefix(_ROOT_NAME) if message.startswith(f"{_ROOT_NAME}[") else f": {message}"
    return OutputError(format_path(path) + suffix)


def _normalize_key(key: Any) -> Any:
    if isinstance(key := strip_class(key), tuple | frozenset):
        return type(key)(map(_normalize_key, key))
    if not isinstance(key, str | int | float | bytes | enum.Enum | None) or key != key:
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

    def merge(self, other: "Entry") -> None:
        if other.order < self.order:
            self.key, self.order = other.key, other.order
        self.node = merge_nodes(self.node, other.node)


class DictNode(Node):
    """A dict, indexed by `encode_lookup_key`. `container` and `factory` are those of the chunk with `first_rank`.

    Other containers are stored as dicts too. A list or tuple of histograms is keyed by index, so its items merge.
    Concatenated histograms, and instances with their own addition, have the rank in their keys, so they stay apart.
    Instances that can merge here have their skeleton instead; see `instance_groups`.

    A dict of many numbers has them in a `table`, which keeps equal keys of different types, such as 1 and 1.0, apart
    until `extract_entries`. An encoded dict of many small histograms has them in a `bundle`.
    """

    container: Literal[
        "dict",
        "defaultdict",
        "OrderedDict",
        "Counter",
        "StoredRows",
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
    table: KeyTable | None = None
    bundle: Bundle | None = None

    @property
    def kind(self) -> str:
        return _KIND_BY_CONTAINER.get(self.container, "dict")

    @property
    def has_selectable_items(self) -> bool:
        return self.container not in ("list_accumulator", "instances")

    @property
    def _parts(self) -> list[Node]:
        return [part for part in (self.table, self.bundle) if part]

    def list_entries(self) -> list[Entry]:
        """Return the items other than those of `table`, in sequential order."""
        return sorted(self._remove_bundle().entries.values(), key=lambda entry: (entry.order, entry.key))

    def list_items(self) -> list[tuple[Any, "AnyNode"]]:
        return [(decode_plain(entry.key), entry.node) for entry in self.list_entries()]

    def extract_entries(self, keys: list[Any]) -> "DictNode":
        """Return a read-only dict of only `entries`. Of the items of `table`, it has those with `keys`."""
        entries = self._remove_bundle().entries.copy()
        for key, order, number in self.table.find_numbers(keys) if self.table else ():
            added = Entry(encode_plain(key), order, number)
            if known := entries.get(lookup_key := encode_lookup_key(key)):
                check_nodes(added.node, known.node)
                added.merge(known)
            entries[lookup_key] = added
        return replace(self, entries=entries, table=None, bundle=None)

    def _remove_bundle(self) -> Self:
        if not self.bundle:
            return self
        return replace(self, entries=self.entries | self.bundle.to_node(DictNode).entries, bundle=None)

    def _add_table(self) -> Self:
        if self.table:
            return self
        nodes = {key: entry.node for key, entry in self.entries.items() if fits_table(entry.node)}
        entries = self.entries.copy()
        moved = [entries.pop(key) for key in nodes]
        numbers = Numbers.from_nodes(list(nodes.values()), [entry.order for entry in moved])
        keys = [decode_plain(entry.key) for entry in moved]
        table, omitted_indexes = KeyTable.from_keys(keys, numbers)
        entries |= {encode_lookup_key(keys[index]): moved[index] for index in omitted_indexes}
        return replace(self, entries=entries, table=table)

    def _match_parts(self, other: Self) -> Self:
        """Return this dict, sharing its memory, in a form whose table and bundle merge with those of `other`."""
        node = self._add_table() if other.table else self
        has_same_layout = self.bundle and other.bundle and self.bundle.layout == other.bundle.layout
        return node if has_same_layout else node._remove_bundle()

    def get_size(self) -> int:
        size = sum(len(key) + entry.node.get_size() for key, entry in self.entries.items())
        return size + sum(part.get_size() for part in self._parts)

    def estimate_encoded_size(self) -> int:
        size = sum(
            _ENTRY_HEADER_BYTES + len(key) + len(entry.key) + entry.node.estimate_encoded_size()
            for key, entry in self.entries.items()
        )
        return NODE_HEADER_BYTES + size + sum(part.estimate_encoded_size() for part in self._parts)

    def count_entries(self) -> int:
        nested_count = sum(entry.node.count_entries() for entry in self.entries.values())
        return len(self.entries) + nested_count + sum(part.count_entries() for part in self._parts)

    def check_merge(self, other: Self) -> int:
        check_equal("type", self.kind, other.kind)
        if self.kind == "histogram_list":
            check_equal("length of a list of histograms", len(self.entries), len(other.entries))
        target, source = self._match_parts(other), other._match_parts(self)
        added_size = 0 if target is self else target.get_size() - self.get_size()
        if target.table and source.table:
            added_size += target.table.check_merge(source.table)
            for left, right in ((target, source), (source, target)):  # An entry may conflict with the other's number.
                keys = [decode_plain(entry.key) for key, entry in right.entries.items() if key not in left.entries]
                replace(left, entries={}, bundle=None).extract_entries(keys)._check_entries(right)
        return added_size + target._check_entries(source)

    def _check_entries(self, other: "DictNode") -> int:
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
        target, source = self._match_parts(other), other._match_parts(self)
        for part, added_part in zip(target._parts, source._parts, strict=True):
            part.merge(added_part)
        has_new_number = False
        for key, added in source.entries.items():
            if (entry := target.entries.get(key)) is None:
                target.entries[key] = Entry(added.key, added.order, added.node.copy())
                has_new_number |= isinstance(added.node, NumberNode)
            else:
                entry.merge(added)
        if has_new_number and self.kind == "dict" and target._has_many_numbers():
            target = target._add_table()
        self.entries, self.table, self.bundle = target.entries, target.table, target.bundle

    def _has_many_numbers(self) -> bool:
        is_number = (isinstance(entry.node, NumberNode) for entry in self.entries.values())
        return len(self.entries) >= MIN_TABLE_LENGTH and sum(is_number) >= MIN_TABLE_LENGTH

    def _map_children(self, function: Callable[[Any], Any]) -> Self:
        entries = {key: replace(entry, node=function(entry.node)) for key, entry in self.entries.items()}
        table, bundle = (part and function(part) for part in (self.table, self.bundle))
        return replace(self, entries=entries, table=table, bundle=bundle)

    def copy(self) -> Self:
        return self._map_children(lambda node: node.copy())

    def round(self) -> Self:
        return self._map_children(lambda node: node.round())

    def shift_ranks(self, offset: int) -> Self:
        result = self._map_children(lambda node: node.shift_ranks(offset))
        result.first_rank += offset
        for entry in result.entries.values():
            entry.order += offset * ORDERS_PER_RANK
        return result

    def describe(self) -> dict[str, Any]:
        return {"kind": self.kind}

    def validate(self, depth: int) -> None:
        check_format(depth < MAX_NESTING_DEPTH, "nesting depth")
        for key, entry in self.entries.items():
            check_format(key == encode_lookup_key(decode_plain(entry.key)), "dict key")
            entry.node.validate(depth + 1)
        check_format(self.kind == "dict" or not self._parts, "container")
        if self.table:
            self.table.validate_blocks(has_numbers=True)
        if self.bundle:
            self.bundle.validate_layout(DictNode, depth)


AnyNode = (
    NoneNode | NumberNode | ArrayNode | SetNode | SequenceNode | HistogramNode | ExtremumNode | TopKNode | DictNode
)


def _is_identity(node: Node, other: Node) -> bool:
    """Return whether `node` is None, or is empty and lacks the type of `other`, as for a chunk without selected events.

    An array of one row is more likely the values of one selected event than a sum, so an empty one does not fit it.
    """
    if isinstance(node, ArrayNode) and isinstance(other, ArrayNode):
        return set(node.shape) == {0} and other.shape[:1] > (1,) and other.total.length > 0
    if isinstance(node, SequenceNode) and not node.length:
        if not node.is_column:
            return isinstance(other, DictNode) and other.container == "list_accumulator"
        if isinstance(other, SequenceNode) and other.is_column:
            return node.item_type != other.item_type if other.length else node.item_type < other.item_type
    return isinstance(node, NoneNode)


def _match_container(node: Any, other: Node) -> Any:
    """Return plain lists that `other` shows to be lists of histograms, such as `({}, 0)`, as their sum by index."""
    is_plain_list = isinstance(node, SequenceNode) and node.container in ("list", "tuple") and node.length
    if not (is_plain_list and isinstance(other, DictNode) and other.kind == "histogram_list"):
        return node
    from livehist.outputs.conversion.values import convert_by_index  # That module imports this one.

    total: AnyNode = NoneNode()
    for fragment in node.fragments:
        check_nodes(total, added := convert_by_index(node.container, fragment))
        total = merge_nodes(total, added)
    return total


def check_nodes(target: Node, source: Node) -> int:
    """Apply `Node.check_merge` to nodes of any two types."""
    if _is_identity(target, source):
        return source.get_size() - target.get_size()
    if _is_identity(source, target):
        return 0
    if isinstance(source, type(target)):
        return target.check_merge(source)
    matched_target, source = _match_container(target, source), _match_container(source, target)
    if not isinstance(source, type(matched_target)):
        check_equal("type", target.describe()["kind"], source.describe()["kind"])
        return 0
    return int(matched_target.get_size() - target.get_size() + matched_target.check_merge(source))


def merge_nodes(target: AnyNode, source: Any) -> AnyNode:
    """Merge nodes that have passed `check_nodes`, and return the node that replaces `target`."""
    if _is_identity(target, source):
        target = source.copy()
    elif not _is_identity(source, target):
        target = _match_container(target, source)
        target.merge(_match_container(source, target))
    return target


def bundle_histograms(node: AnyNode) -> AnyNode:
    """Return a node that shares the memory of `node`, with a bundle in each dict that has many small histograms."""
    return _bundle_children(node)[0]


def _bundle_children(node: AnyNode) -> tuple[AnyNode, int]:
    """Also return the number of arrays in the result, or 0 if a bundle cannot hold it."""
    if isinstance(node, HistogramNode):
        return node, node.total.length < MIN_SEGMENTED_LENGTH and STORAGE_BY_NAME[node.storage].contents == "floats"
    if not isinstance(node, DictNode) or node.kind != "dict":
        return node, 0
    eligible: dict[bytes, Entry] = {}
    others: dict[bytes, Entry] = {}
    bundle, array_count = node.bundle, 0
    for key, entry in node.entries.items():
        child, count = _bundle_children(entry.node)
        (eligible if count else others)[key] = Entry(entry.key, entry.order, child)
        array_count += count
    if array_count >= MIN_BUNDLE_LENGTH and not bundle:
        bundle = Bundle.from_node(DictNode("dict", "", node.first_rank, eligible), node.first_rank)
        eligible, array_count = {}, 0
    result = replace(node, entries=eligible | others, bundle=bundle)
    return result, 0 if others or node.table else array_count + bool(bundle)
