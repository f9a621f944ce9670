"""The set node."""

from typing import Any, Literal, Self

from msgspec.structs import replace

from livehist.outputs.encoding.plain import decode_plain, encode_plain
from livehist.outputs.nodes.base import NODE_HEADER_BYTES, Node, check_format
from livehist.outputs.nodes.key_table import MIN_TABLE_LENGTH, KeyTable

_ITEM_HEADER_BYTES = 3


class SetNode(Node):
    """A union of items, each encoded by `encode_plain`. `size` is their total length.

    A large set has a `table`, and keeps in `items` only what that cannot hold.
    """

    container: Literal["set", "frozenset", "set_accumulator"]
    items: dict[bytes, None]  # Unlike a set, a dict encodes in an order that is independent of the hash seed.
    size: int
    table: KeyTable | None = None

    @classmethod
    def from_values(cls, container: Any, values: list[Any], has_table: bool = False) -> Self:
        table = None
        if has_table or len(values) >= MIN_TABLE_LENGTH:
            table, omitted_indexes = KeyTable.from_keys(values)
            values = [values[index] for index in omitted_indexes]
        items = dict.fromkeys(sorted(map(encode_plain, values)))
        return cls(container, items, sum(map(len, items)), table)

    def list_values(self) -> list[Any]:
        values = self.table.list_set_items() if self.table else []
        values += map(decode_plain, sorted(self.items))
        return values

    def _add_table(self, is_needed: object) -> Self:
        return self.from_values(self.container, self.list_values(), True) if is_needed and not self.table else self

    def get_size(self) -> int:
        return self.size + (self.table.get_size() if self.table else 0)

    def estimate_encoded_size(self) -> int:
        return NODE_HEADER_BYTES + _ITEM_HEADER_BYTES * len(self.items) + self.get_size()

    def _measure_new_items(self, other: Self) -> int:
        return sum(len(item) for item in other.items if item not in self.items)

    def check_merge(self, other: Self) -> int:
        target, source = self._add_table(other.table), other._add_table(self.table)
        table_size = target.table.check_merge(source.table) if target.table and source.table else 0
        return target.get_size() - self.get_size() + target._measure_new_items(source) + table_size

    def merge(self, other: Self) -> None:
        target, source = self._add_table(other.table), other._add_table(self.table)
        target.size += target._measure_new_items(source)
        target.items.update(source.items)
        if target.table and source.table:
            target.table.merge(source.table)
        target = target._add_table(len(target.items) >= MIN_TABLE_LENGTH)
        self.container = max(self.container, other.container)
        self.items, self.size, self.table = target.items, target.size, target.table

    def copy(self) -> Self:
        return replace(self, items=self.items.copy(), table=self.table and self.table.copy())

    def describe(self) -> dict[str, Any]:
        return {"kind": "set", "length": len(self.items) + (self.table.length if self.table else 0)}

    def validate(self, depth: int) -> None:
        check_format(self.size == sum(map(len, self.items)), "set size")
        if self.table:
            self.table.validate_blocks(has_numbers=False)
