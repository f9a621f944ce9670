"""Large sets and dicts of numbers as sorted arrays, which merge without Python work per key.

See journal/key-tables.md.
"""

import itertools
from collections.abc import Iterator
from typing import Annotated, Any, Self, TypeGuard

import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from livehist.errors import OutputError
from livehist.outputs.arrays.exact import ExactArray
from livehist.outputs.arrays.keys import (
    FLOAT_TYPES,
    INTEGER_TYPES,
    INTEGER_WIDTH,
    Keys,
    get_key_dtype,
    is_int64,
    pack_keys,
    unpack_keys,
)
from livehist.outputs.kernels.calls import Offsets, Rows
from livehist.outputs.nodes.base import NODE_HEADER_BYTES, ORDERS_PER_RANK, Fragment, Node, NumberNode, check_format

MIN_TABLE_LENGTH = 1024
DUPLICATE_KEY_MESSAGE = "another key of the same dict converts to the same plain value"
_NUMBER_BYTES = 17
_HASH_MULTIPLIER = 0x9E3779B1


def fits_table(node: Node) -> TypeGuard[NumberNode]:
    """Return whether `node` is a number within the range of int64, or well within that of float64."""
    if not isinstance(node, NumberNode):
        return False
    return node.total.numerator.bit_length() - node.total.shift < (64 if node.is_integer else 1000)


def _wrap_array(values: NDArray[Any]) -> Fragment:
    return Fragment(0, values.view(np.uint8).data)


class Numbers(Struct, array_like=True):
    """For each key of a dict: its sum, the sort key of its first appearance, and whether any addend was a float."""

    total: ExactArray
    order_data: Fragment
    is_float_data: Fragment

    @classmethod
    def from_arrays(cls, total: ExactArray, orders: Offsets, is_float: NDArray[np.bool_]) -> "Numbers":
        return cls(total, _wrap_array(orders), _wrap_array(is_float))

    @classmethod
    def from_nodes(cls, nodes: list[NumberNode], orders: list[int]) -> "Numbers":
        total = ExactArray.from_scalars([node.total for node in nodes])
        return cls.from_arrays(
            total, np.array(orders, np.int64), np.array([not node.is_integer for node in nodes], np.bool_)
        )

    @classmethod
    def from_values(cls, values: list[Any], rank: int) -> tuple["Numbers", NDArray[np.bool_]]:
        """Return those of a chunk's `values` that are floats or fit int64, and their mask."""
        orders = np.arange(len(values)) + rank * ORDERS_PER_RANK
        is_integer, is_float = np.zeros((2, len(values)), np.bool_)
        if (value_types := set(map(type, values))) <= FLOAT_TYPES:
            return cls.from_arrays(ExactArray.from_numpy(np.array(values, np.float64)), orders, ~is_float), ~is_float
        if value_types <= INTEGER_TYPES and (integers := np.array(values)).dtype.kind == "i":
            return cls.from_arrays(ExactArray.from_numpy(integers), orders, is_float), ~is_float
        is_integer[:] = [type(value) is bool or is_int64(value) for value in values]
        is_float[:] = [type(value) in FLOAT_TYPES for value in values]
        objects = np.fromiter(values, object)
        total = ExactArray.from_numpy(np.where(is_integer, objects, 0).astype(np.int64))
        total.add(ExactArray.from_numpy(np.where(is_float, objects, 0).astype(np.float64)))
        is_number = is_integer | is_float
        return cls.from_arrays(total, orders, is_float).take_items(np.flatnonzero(is_number)), is_number

    @property
    def orders(self) -> Offsets:
        return np.frombuffer(self.order_data.data, np.int64)

    @property
    def is_float(self) -> NDArray[np.bool_]:
        return np.frombuffer(self.is_float_data.data, np.bool_)

    def take_items(self, indexes: Offsets) -> "Numbers":
        total = self.total.map_components(len(indexes), lambda term: term[indexes])
        return Numbers.from_arrays(total, self.orders[indexes], self.is_float[indexes])

    def concatenate_items(self, other: "Numbers") -> "Numbers":
        total = ExactArray.concatenate_arrays([self.total, other.total])
        return Numbers.from_arrays(
            total, np.append(self.orders, other.orders), np.append(self.is_float, other.is_float)
        )

    def add_items(self, targets: Offsets, other: "Numbers", sources: Offsets) -> None:
        self.total = self.total.to_dense()
        self.total.add_rows(targets, other.total.to_dense(), Rows(sources, 1))
        self.order_data = _combine_items(np.minimum, self.orders, targets, other.orders[sources])
        self.is_float_data = _combine_items(np.maximum, self.is_float, targets, other.is_float[sources])

    def round_values(self) -> NDArray[Any]:
        """Return an array whose `tolist` has the type of each sum."""
        if not self.is_float.any():
            return self.total.to_integers()
        values = self.total.to_floats().astype(object)
        values[~self.is_float] = self.take_items(np.flatnonzero(~self.is_float)).total.to_integers()
        return values


def _combine_items(function: np.ufunc, values: NDArray[Any], targets: Offsets, operands: NDArray[Any]) -> Fragment:
    """Fragments are immutable, so `values` is copied if any item changes."""
    if ((combined := function(values[targets], operands)) != values[targets]).any():
        values = values.copy()
        values[targets] = combined
    return _wrap_array(values)


class _KeyBlock(Struct, array_like=True):
    """Ascending keys of one width. A set has no `numbers`."""

    width: Annotated[int, Meta(ge=INTEGER_WIDTH, le=2**30)]
    key_data: Fragment
    numbers: Numbers | None

    @classmethod
    def select_items(cls, keys: Keys, numbers: Numbers | None, indexes: Offsets) -> "_KeyBlock":
        return cls(keys.itemsize, _wrap_array(keys[indexes]), numbers and numbers.take_items(indexes))

    @classmethod
    def sort_items(cls, keys: Keys, numbers: Numbers | None, has_sorted_parts: bool) -> "_KeyBlock":
        """numpy's stable sort merges sorted parts in linear time, but its default sort is faster otherwise."""
        if numbers is None:
            return cls(keys.itemsize, _wrap_array(np.sort(keys, stable=has_sorted_parts)), None)
        return cls.select_items(keys, numbers, np.argsort(keys, stable=has_sorted_parts))

    @property
    def keys(self) -> Keys:
        return np.frombuffer(self.key_data.data, get_key_dtype(self.width))

    @property
    def key_count(self) -> int:
        return self.key_data.size // np.dtype(get_key_dtype(self.width)).itemsize

    @property
    def item_size(self) -> int:
        return self.width + (_NUMBER_BYTES if self.numbers else 0)


class KeyTable(Node):
    """Blocks without common keys. Each is over twice as long as the next of its width, so insertion is O(log n)."""

    blocks: list[_KeyBlock]

    @classmethod
    def from_keys(cls, keys: list[Any], numbers: Numbers | None = None) -> tuple["KeyTable", list[int]]:
        """Return the table, and the indexes of the `keys` that `pack_keys` omits."""
        blocks, is_omitted = [], np.ones(len(keys), np.bool_)
        for indexes, packed in pack_keys(keys):
            is_omitted[indexes] = False
            block = _KeyBlock.sort_items(packed, numbers and numbers.take_items(indexes), has_sorted_parts=False)
            if (block.keys[1:] == block.keys[:-1]).any():
                if numbers:
                    raise OutputError(DUPLICATE_KEY_MESSAGE)
                block.key_data = _wrap_array(np.unique(block.keys))
            blocks.append(block)
        return cls(blocks), np.flatnonzero(is_omitted).tolist()

    @property
    def length(self) -> int:
        return sum(block.key_count for block in self.blocks)

    def _find_keys(self, keys: Keys) -> Iterator[tuple[_KeyBlock, Offsets, Offsets]]:
        """Yield each block that has some of the ascending `keys`, with their indexes in it and in `keys`."""
        for block in self.blocks:
            if block.width == keys.itemsize:
                start, stop = np.searchsorted(keys, block.keys[0]), np.searchsorted(keys, block.keys[-1], "right")
                indexes = np.searchsorted(block.keys, keys[start:stop])
                if len(matches := np.flatnonzero(block.keys[indexes] == keys[start:stop])):
                    yield block, indexes[matches], start + matches

    def find_numbers(self, keys: list[Any]) -> Iterator[tuple[Any, int, NumberNode]]:
        """Yield each of `keys` that is present with the same type, with its order and its sum."""
        for searched in KeyTable.from_keys(keys)[0].blocks:
            for block, indexes, _ in self._find_keys(searched.keys):
                assert block.numbers
                numbers = block.numbers.take_items(indexes)
                for index, key in enumerate(unpack_keys(block.keys[indexes])):
                    node = NumberNode(numbers.total.get_scalar(index), not numbers.is_float[index])
                    yield key, int(numbers.orders[index]), node

    def list_set_items(self) -> list[Any]:
        """The order is independent of the merge order."""
        items = []
        for width in sorted({block.width for block in self.blocks}):
            keys = np.concatenate([block.keys for block in self.blocks if block.width == width])
            keys.sort(stable=True)
            items += unpack_keys(keys)
        return items

    def list_dict_items(self, other_items: list[tuple[int, Any, Any]]) -> tuple[list[Any], list[Any]]:
        """Return the keys and values of this table and of each (order, key, value), sorted by order."""
        key_parts, value_parts, order_parts = [], [], []
        for block in self.blocks:
            assert block.numbers
            key_parts.append(
                block.keys if block.width == INTEGER_WIDTH else np.fromiter(unpack_keys(block.keys), object)
            )
            value_parts.append(block.numbers.round_values())
            order_parts.append(block.numbers.orders)
        for parts, dtype, column in zip(
            (order_parts, key_parts, value_parts), "qOO", zip(*other_items, strict=True), strict=False
        ):
            parts.append(np.fromiter(column, dtype))
        indexes = np.argsort(np.concatenate(order_parts))
        return np.concatenate(key_parts)[indexes].tolist(), np.concatenate(value_parts)[indexes].tolist()

    def split_keys(self, table_count: int) -> list["KeyTable"]:
        """Return tables whose union is this one. The index of a key's table depends only on the key."""
        tables = [KeyTable([]) for _ in range(table_count)]
        for block in self.blocks:
            factors = np.full(block.width, _HASH_MULTIPLIER, np.uint32).cumprod(dtype=np.uint32)
            hashes = np.einsum("ij,j->i", block.keys.view(np.uint8).reshape(-1, block.width), factors)
            table_indexes = (hashes >> 16) % table_count
            numbers = block.numbers and replace(block.numbers, total=block.numbers.total.to_dense())
            for index, table in enumerate(tables):
                if len(indexes := np.flatnonzero(table_indexes == index)):
                    table.blocks.append(_KeyBlock.select_items(block.keys, numbers, indexes))
        return tables

    def shift_orders(self, offset: int) -> None:
        for block in self.blocks:
            if block.numbers:
                block.numbers.order_data = _wrap_array(block.numbers.orders + offset)

    def get_size(self) -> int:
        return sum(block.key_count * block.item_size for block in self.blocks)

    def estimate_encoded_size(self) -> int:
        return NODE_HEADER_BYTES * len(self.blocks) + self.get_size()

    def check_merge(self, other: Self) -> int:
        matches = itertools.chain.from_iterable(self._find_keys(added.keys) for added in other.blocks)
        return other.get_size() - sum(block.item_size * len(indexes) for block, indexes, _ in matches)

    def merge(self, other: Self) -> None:
        for added in other.blocks:
            is_new = np.ones(added.key_count, np.bool_)
            for block, targets, sources in self._find_keys(added.keys):
                is_new[sources] = False
                if block.numbers and added.numbers:
                    block.numbers.add_items(targets, added.numbers, sources)
            if is_new.any():
                self._insert_block(_KeyBlock.select_items(added.keys, added.numbers, np.flatnonzero(is_new)))

    def _insert_block(self, block: _KeyBlock) -> None:
        for index in reversed(range(len(self.blocks))):
            if (known := self.blocks[index]).width == block.width and known.key_count <= 2 * block.key_count:
                del self.blocks[index]
                numbers = known.numbers and block.numbers and known.numbers.concatenate_items(block.numbers)
                block = _KeyBlock.sort_items(np.append(known.keys, block.keys), numbers, has_sorted_parts=True)
        self.blocks.append(block)

    def copy(self) -> Self:
        copies = [block.numbers and replace(block.numbers, total=block.numbers.total.copy()) for block in self.blocks]
        return replace(
            self, blocks=[replace(block, numbers=copy) for block, copy in zip(self.blocks, copies, strict=True)]
        )

    def describe(self) -> dict[str, Any]:
        return {"kind": "counter", "length": self.length}

    def validate_blocks(self, has_numbers: bool) -> None:
        for block in self.blocks:
            keys = block.keys
            check_format(len(keys) > 0 and bool((keys[:-1] < keys[1:]).all()), "key order")
            check_format(has_numbers == (block.numbers is not None), "key table")
            if block.numbers:
                lengths = {block.numbers.total.length, len(block.numbers.orders), len(block.numbers.is_float)}
                check_format(lengths == {len(keys)}, "key count")
