"""The nodes of `Min`, `Max` and `TopK`. Each selects by a total order, so the merge order cannot change its result."""

import heapq
import itertools
import math
from collections.abc import Iterator
from typing import Annotated, Any, Literal, Self

from msgspec import Meta, Struct

from livehist.outputs.arrays.number_types import FlagsByField, merge_flags
from livehist.outputs.limits import MAX_TOP_COUNT
from livehist.outputs.nodes.base import NODE_HEADER_BYTES, Count, Fragment, Node, check_equal, check_format

_SortKey = tuple[bool, float, int, int]


class ExtremumNode(Node):
    container: Literal["Min", "Max"]
    value: int | float | None

    def get_size(self) -> int:
        return 8

    def check_merge(self, other: Self) -> int:
        check_equal("type", self.container, other.container)
        return 0

    def _build_sort_key(self, value: float) -> tuple[bool, float, bool]:
        return math.isnan(value), value if self.container == "Max" else -value, isinstance(value, float)

    def merge(self, other: Self) -> None:
        values = [value for value in (self.value, other.value) if value is not None]
        self.value = max(values, key=self._build_sort_key, default=None)

    def describe(self) -> dict[str, Any]:
        return {"kind": self.container.lower()}


class RankedBlock(Struct, frozen=True, array_like=True):
    """The sorted records of one chunk from index `start` on. `fragment` has their contents and their array of keys.

    In a part of a split chunk, `start` includes the offset from `assign_part_index`.
    """

    start: Count
    keys: list[int | float]
    fragment: Fragment


class TopKNode(Node):
    """The blocks that hold any of the first `count` records, in sequential order. Daemons cannot split a block."""

    count: Annotated[int, Meta(ge=1, le=MAX_TOP_COUNT)]
    largest: bool
    item_type: str
    number_flags: FlagsByField
    blocks: list[RankedBlock]

    def _iter_sort_keys(self, block: RankedBlock) -> Iterator[_SortKey]:
        for key in block.keys:
            is_nan = math.isnan(key)
            yield is_nan, 0 if is_nan else -key if self.largest else key, block.fragment.rank, block.start

    def _select_blocks(self, other: Self) -> list[RankedBlock]:
        blocks = sorted(self.blocks + other.blocks, key=_get_position)
        sort_keys = itertools.islice(heapq.merge(*map(self._iter_sort_keys, blocks)), self.count)
        positions = {sort_key[2:] for sort_key in sort_keys}
        return [block for block in blocks if _get_position(block) in positions] or blocks[:1]  # It gives the type.

    def get_size(self) -> int:
        return _count_bytes(self.blocks)

    def estimate_encoded_size(self) -> int:
        return NODE_HEADER_BYTES + self.get_size()

    def check_merge(self, other: Self) -> int:
        check_equal("count of TopK", self.count, other.count)
        check_equal("argument `largest` of TopK", self.largest, other.largest)
        check_equal("item type", self.item_type, other.item_type)
        merge_flags(self.number_flags, other.number_flags)
        return _count_bytes(self._select_blocks(other)) - self.get_size()

    def merge(self, other: Self) -> None:
        self.number_flags = merge_flags(self.number_flags, other.number_flags)
        self.blocks = self._select_blocks(other)

    def describe(self) -> dict[str, Any]:
        return {"kind": "top_k", "length": min(self.count, sum(len(block.keys) for block in self.blocks))}

    def validate(self, depth: int) -> None:
        check_format(bool(self.blocks), "block count")


def _get_position(block: RankedBlock) -> tuple[int, int]:
    return block.fragment.rank, block.start


def _count_bytes(blocks: list[RankedBlock]) -> int:
    return sum(8 * len(block.keys) + block.fragment.size for block in blocks)
