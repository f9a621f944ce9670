"""The part of an array's type that a compiled function can refer to.

A schema has only the fields whose names occur in the function, so files that differ in other branches share one
compilation. Compiled code finds the buffer of a node at index `slot` of a table of addresses.
"""

import dataclasses
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass
from typing import Any

from awkward.contents import NumpyArray

from livehist.events.lazy_record import LazyRecord

LENGTH_SLOT = 0
POLAR_NAMES = ("pt", "eta", "phi", "mass")  # Four-vector operations use these fields without naming them.
_PRIMITIVES = frozenset(
    ("bool", "int8", "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64", "float32", "float64")
)


@dataclass(frozen=True)
class NumberNode:
    label: str
    slot: int
    primitive: str


@dataclass(frozen=True)
class ListNode:
    """The buffer holds offsets into `content`."""

    label: str
    slot: int
    content: "Node"


@dataclass(frozen=True)
class OptionNode:
    """The buffer holds indexes into `content`, which are negative for None."""

    label: str
    slot: int
    content: "Node"


@dataclass(frozen=True)
class RecordNode:
    """With a `prefix`, field `name` is the column `prefix + name` of the enclosing record."""

    label: str
    fields: tuple[tuple[str, "Node"], ...]
    prefix: str = ""


@dataclass(frozen=True)
class CollectionNode(ListNode):
    """List columns with a common prefix, as a list of records. `length_column` is read if no field is used."""

    content: RecordNode
    length_column: str


Node = NumberNode | ListNode | OptionNode | RecordNode


class Schema:
    """Built from layouts or forms, which share the attributes used here. `names` are those that the code mentions."""

    root: Node

    def __init__(self, names: frozenset[str]) -> None:
        self.slot_count = LENGTH_SLOT + 1
        self.field_names_by_label: dict[str, Sequence[str]] = {}
        self._names = sorted(names)
        self._implicit_names = [name for name in POLAR_NAMES if name not in names]

    def describe_items(self, layout: Any, label: str) -> Node | None:
        """Return the node of the items of `layout`, or None if compiled code does not support their type."""
        if isinstance(layout, LazyRecord):  # Its `content` method would read the column.
            return self.describe_record(layout.fields, layout.lazy_fields.forms.__getitem__, label)
        if layout.is_record:
            return self.describe_record(layout.fields, layout.content, label)
        if layout.is_numpy:
            if layout.inner_shape:
                regular = layout.to_RegularArray() if isinstance(layout, NumpyArray) else layout.to_RegularForm()
                return self.describe_items(regular, label)
            primitive = layout.dtype.name if isinstance(layout, NumpyArray) else layout.primitive
            return NumberNode(label, self._allocate_slot(), primitive) if primitive in _PRIMITIVES else None
        if layout.is_option or (layout.is_list and layout.parameter("__array__") is None):
            content = self.describe_items(layout.content, label)
            node_type = OptionNode if layout.is_option else ListNode
            return content and node_type(label, self._allocate_slot(), content)
        return self.describe_items(layout.content, label) if layout.is_indexed else None

    def describe_record(self, field_names: Sequence[str], get_field: Callable[[str], Any], label: str) -> RecordNode:
        self.field_names_by_label[label] = field_names
        name_lines = "\n" + "\n".join(field_names) + "\n"  # One substring search replaces a loop over 1,000 names.
        fields = {}
        for name in self._names + self._implicit_names:
            if f"\n{name}\n" in name_lines and name in field_names:
                fields[name] = self.describe_items(get_field(name), f"{label}.{name}")
            elif f"\n{name}_" in name_lines and name in self._names:
                fields[name] = self._describe_prefix(f"{name}_", field_names, get_field, f"{label}.{name}")
        return RecordNode(label, _drop_none(fields.items()))

    def _describe_prefix(
        self, prefix: str, column_names: Sequence[str], get_column: Callable[[str], Any], label: str
    ) -> Node:
        suffixes = [name.removeprefix(prefix) for name in column_names if name.startswith(prefix)]
        self.field_names_by_label[label] = suffixes

        def describe_fields(names: Sequence[str]) -> tuple[tuple[str, Node], ...]:
            return _drop_none(
                (name, _unwrap_nullable_list(self.describe_items(get_column(prefix + name), f"{label}.{name}")))
                for name in names
            )

        mentioned = [name for name in self._names if name in suffixes]
        implicit = [name for name in self._implicit_names if name in suffixes]
        fields = describe_fields(mentioned or implicit or suffixes[:1])
        is_collection = any(isinstance(node, ListNode) for _, node in fields)
        fields += describe_fields(implicit if mentioned else ())
        if is_collection:
            items = tuple((name, node.content) for name, node in fields if isinstance(node, ListNode))
            return CollectionNode(label, self._allocate_slot(), RecordNode(label, items, prefix), prefix + items[0][0])
        return RecordNode(label, fields, prefix)

    def _allocate_slot(self) -> int:
        self.slot_count += 1
        return self.slot_count - 1


def _unwrap_nullable_list(node: Node | None) -> Node | None:
    """pyarrow declares lists and their items nullable by default. `BufferTable` checks that they have no None."""
    if not (isinstance(node, OptionNode) and isinstance(lists := node.content, ListNode)):
        return node
    return dataclasses.replace(lists, content=lists.content.content) if isinstance(lists.content, OptionNode) else lists


def _drop_none(fields: Iterable[tuple[str, Node | None]]) -> tuple[tuple[str, Node], ...]:
    return tuple((name, node) for name, node in fields if node is not None)


def get_marker_name(node: NumberNode | ListNode | OptionNode) -> str:
    """Return the symbol that machine code defines if it reads the buffer of `node`."""
    return f"livehist.buffer.{node.label.encode().hex()}.{node.slot}"


def prune_node(node: Node, symbols: Collection[str]) -> Node | None:
    """Return the part of `node` that is read by machine code that defines `symbols`."""
    if isinstance(node, RecordNode):
        fields = _drop_none((name, prune_node(field, symbols)) for name, field in node.fields)
        return dataclasses.replace(node, fields=fields) if fields else None
    if get_marker_name(node) not in symbols:
        return None
    if isinstance(node, NumberNode):
        return node
    return dataclasses.replace(node, content=prune_node(node.content, symbols) or RecordNode(node.label, ()))
