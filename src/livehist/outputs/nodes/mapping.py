"""The dict node, and the operations on nodes of any type."""

from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any, Literal, Self

from msgspec import Struct
from msgspec.structs import replace

from livehist.errors import OutputError
from livehist.migrations.outputs.bundle import Bundle
from livehist.outputs.encoding.plain import decode_plain, encode_plain
from livehist.outputs.limits import MAX_NESTING_DEPTH
from livehist.outputs.nodes.base import (
    NODE_HEADER_BYTES,
    ArrayNode,
    Node,
    NoneNode,
    NumberNode,
    SequenceNode,
    check_equal,
    check_format,
)
from livehist.outputs.nodes.histogram import HistogramNode
from livehist.outputs.nodes.histogram_table import HistogramTable, Path
from livehist.outputs.nodes.key_table import MIN_TABLE_LENGTH, KeyTable, Numbers, fits_table
from livehist.outputs.nodes.keys import encode_lookup_key
from livehist.outputs.nodes.ranking import ExtremumNode, TopKNode
from livehist.outputs.nodes.sets import SetNode

if TYPE_CHECKING:
    StoredTable = HistogramTable
else:
    StoredTable = HistogramTable | Bundle  # Decoding replaces a bundle at once.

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
    until `extract_entries`. A dict that was encoded with many small histograms, at any depth, has those in
    `histograms`. Its value is the sum of that table and `entries`, which may share keys.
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
    histograms: StoredTable | None = None

    @property
    def kind(self) -> str:
        return _KIND_BY_CONTAINER.get(self.container, "dict")

    @property
    def has_selectable_items(self) -> bool:
        return self.container not in ("list_accumulator", "instances")

    @property
    def _parts(self) -> list[Node]:
        return [part for part in (self.table, self.histograms) if part]

    def list_entries(self) -> list[Entry]:
        """Return the items other than those of `table`, in sequential order."""
        return sorted(self.expand_histograms().entries.values(), key=lambda entry: (entry.order, entry.key))

    def list_items(self) -> list[tuple[Any, "AnyNode"]]:
        return [(decode_plain(entry.key), entry.node) for entry in self.list_entries()]

    def extract_entries(self, keys: list[Any]) -> "DictNode":
        """Return a read-only dict of only `entries`. Of the items of `table`, it has those with `keys`."""
        entries = self.expand_histograms().entries.copy()
        for key, order, number in self.table.find_numbers(keys) if self.table else ():
            added = Entry(encode_plain(key), order, number)
            if known := entries.get(lookup_key := encode_lookup_key(key)):
                check_nodes(added.node, known.node)
                added.merge(known)
            entries[lookup_key] = added
        return replace(self, entries=entries, table=None, histograms=None)

    def expand_histograms(self) -> Self:
        """Return a read-only dict that has the items of `histograms` as entries."""
        if not self.histograms:
            return self
        entries = _build_entries(self.histograms)
        for key, entry in self.entries.items():
            if known := entries.get(key):
                known.node = known.node.copy()
                known.merge(entry)
            else:
                entries[key] = entry
        return replace(self, entries=entries, histograms=None)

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

    def _match_table(self, other: Self) -> Self:
        """Return this dict, sharing its memory, with a table if `other` has one."""
        return self._add_table() if other.table else self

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
        target, source = self._match_table(other), other._match_table(self)
        added_size = 0 if target is self else target.get_size() - self.get_size()
        if target.table and source.table:
            added_size += target.table.check_merge(source.table)
            for left, right in ((target, source), (source, target)):  # An entry may conflict with the other's number.
                keys = [decode_plain(entry.key) for key, entry in right.entries.items() if key not in left.entries]
                replace(left, entries={}, histograms=None).extract_entries(keys)._check_entries(right)
        if target.histograms or source.histograms:
            added_size += target._check_histograms(source)
        return added_size + target._check_entries(source)

    def _check_histograms(self, other: Self) -> int:
        """Only items whose types may conflict become nodes, which `check_nodes` compares."""
        own_table, other_table = (node.histograms or HistogramTable({}, {}, {}) for node in (self, other))
        added_size, differing_paths = own_table.compare_records(other_table)
        own_items, other_items = (
            _extract_items(table, [*differing_paths, *_iter_shared_paths(table, opposite, b"")])
            for table, opposite in ((own_table, other), (other_table, self))
        )
        check_nodes(own_items, other_items)
        if own_items.entries:
            check_nodes(own_items, replace(other, histograms=None))
        if other_items.entries:
            check_nodes(replace(self, histograms=None), other_items)
        return added_size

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
        target, source = self._match_table(other), other._match_table(self)
        if target.table and source.table:
            target.table.merge(source.table)
        if self.histograms and other.histograms:
            self.histograms.merge(other.histograms)
        elif other.histograms:
            self.histograms = other.histograms.copy()
        has_new_number = False
        for key, added in source.entries.items():
            if (entry := target.entries.get(key)) is None:
                target.entries[key] = Entry(added.key, added.order, added.node.copy())
                has_new_number |= isinstance(added.node, NumberNode)
            else:
                entry.merge(added)
        if has_new_number and self.kind == "dict" and target._has_many_numbers():
            target = target._add_table()
        self.entries, self.table = target.entries, target.table

    def _has_many_numbers(self) -> bool:
        is_number = (isinstance(entry.node, NumberNode) for entry in self.entries.values())
        return len(self.entries) >= MIN_TABLE_LENGTH and sum(is_number) >= MIN_TABLE_LENGTH

    def _map_children(self, function: Callable[[Any], Any]) -> Self:
        entries = {key: replace(entry, node=function(entry.node)) for key, entry in self.entries.items()}
        table, histograms = (part and function(part) for part in (self.table, self.histograms))
        return replace(self, entries=entries, table=table, histograms=histograms)

    def copy(self) -> Self:
        return self._map_children(lambda node: node.copy())

    def round(self) -> Self:
        """A histogram that is in both `histograms` and `entries` would be rounded twice, so such a dict stays exact."""
        if (table := self.histograms) and any(
            table.records[path].schema_index is not None for path in _iter_shared_paths(table, self, b"")
        ):
            return self.copy()
        return self._map_children(lambda node: node.round())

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
        if self.histograms:
            check_format(isinstance(self.histograms, HistogramTable), "histogram table")
            self.histograms.validate(depth)


AnyNode = (
    NoneNode | NumberNode | ArrayNode | SetNode | SequenceNode | HistogramNode | ExtremumNode | TopKNode | DictNode
)


def _build_entries(table: HistogramTable) -> dict[bytes, Entry]:
    entries_by_path: dict[Path, dict[bytes, Entry]] = {b"": {}}
    for path, record, histogram in table.iter_nodes():
        container: Any = record.container
        node = histogram or DictNode(
            container, record.attributes.decode(), record.first_rank, entries_by_path.setdefault(path, {})
        )
        siblings = entries_by_path[path[: record.parent_length]]
        siblings[path[record.parent_length :]] = Entry(record.key, record.order, node)
    return entries_by_path[b""]


def _extract_items(table: HistogramTable, paths: list[Path]) -> DictNode:
    """Return a dict of the items at `paths`, whose histograms lack their bins."""
    return DictNode("dict", "", 0, _build_entries(table.take_records(paths)) if paths else {})


def _iter_shared_paths(table: HistogramTable, node: DictNode, prefix: Path) -> Iterator[Path]:
    """Yield the paths in `table` at which the entries of `node`, the dict at `prefix`, may have an item too."""
    if node.table or (prefix and node.histograms):
        yield from table.list_descendants([prefix])
        return
    for key, entry in node.entries.items():
        if (path := prefix + key) in table.records:
            yield path
            if isinstance(entry.node, DictNode):
                yield from _iter_shared_paths(table, entry.node, path)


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


def check_nodes(target: Node, source: Node) -> int:
    """Apply `Node.check_merge` to nodes of any two types."""
    if _is_identity(target, source):
        return source.get_size() - target.get_size()
    if _is_identity(source, target):
        return 0
    if not isinstance(source, type(target)):
        check_equal("type", target.describe()["kind"], source.describe()["kind"])
        return 0
    return target.check_merge(source)


def merge_nodes(target: AnyNode, source: Any) -> AnyNode:
    """Merge nodes that have passed `check_nodes`, and return the node that replaces `target`."""
    if _is_identity(target, source):
        target = source.copy()
    elif not _is_identity(source, target):
        target.merge(source)
    return target
