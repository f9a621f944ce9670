"""Many small histograms as one array, which merges without Python work per histogram. See journal/key-tables.md."""

import hashlib
import threading
from typing import Any, TypeVar

import cachetools
import msgspec
from msgspec.structs import replace

from livehist.outputs.arrays.exact import ExactArray
from livehist.outputs.nodes.base import NODE_HEADER_BYTES, ArrayNode, Count, Node, check_format

MIN_BUNDLE_LENGTH = 32
_LAYOUT_BYTES_PER_HISTOGRAM = 120  # With one regular axis.
NodeT = TypeVar("NodeT", bound=Node)


class Bundle(Node):
    """`layout` is an encoded node in which each array is replaced by its length; `bins` concatenates the arrays.

    The node's ranks are relative to `rank`, so that all chunks that return the same histograms give the same layout.
    Only bundles with equal layouts merge. `size` is the node's `get_size`.
    """

    layout: bytes
    rank: int
    size: Count
    bins: ArrayNode

    @classmethod
    def from_node(cls, node: Node, rank: int) -> "Bundle":
        arrays: list[ExactArray] = []

        def collect_array(array: ExactArray) -> int:
            arrays.append(array)
            return array.length

        layout = msgspec.msgpack.encode(node.shift_ranks(-rank), enc_hook=collect_array)
        total = ExactArray.concatenate_arrays(arrays)
        return cls(layout, rank, node.get_size(), ArrayNode((total.length,), total, is_integer=False))

    def to_node(self, node_class: type[NodeT]) -> NodeT:
        """The result may share memory with this bundle."""
        node, arrays = _decode_layout(self.layout, node_class)
        total, start = self.bins.total.to_dense(), 0
        for array in arrays:
            part = total.get_slice(start, start := start + array.length)
            array.buffers, array.carries = part.buffers, part.carries
        return node.shift_ranks(self.rank)

    def shift_ranks(self, offset: int) -> "Bundle":
        return replace(self, rank=self.rank + offset)

    def get_size(self) -> int:
        return self.size

    def estimate_encoded_size(self) -> int:
        return NODE_HEADER_BYTES + len(self.layout) + self.bins.estimate_encoded_size()

    def count_entries(self) -> int:
        """A merge with another layout turns each histogram into an entry."""
        return len(self.layout) // _LAYOUT_BYTES_PER_HISTOGRAM

    def merge(self, other: "Bundle") -> None:
        self.rank = min(self.rank, other.rank)
        self.bins.merge(other.bins)

    def copy(self) -> "Bundle":
        return replace(self, bins=self.bins.copy())

    def round(self) -> "Bundle":
        return replace(self, bins=self.bins.round())

    def validate_layout(self, node_class: Any, depth: int) -> None:
        self.bins.validate(depth)
        check_format(_measure_layout(self.layout, node_class, depth) == (self.size, self.bins.total.length), "bundle")


def _decode_layout(layout: bytes, node_class: type[NodeT]) -> tuple[NodeT, list[ExactArray]]:
    """Return the node, and its arrays, which are empty."""
    arrays: list[ExactArray] = []

    def create_array(field_class: type, length: Any) -> ExactArray:
        check_format(field_class is ExactArray and type(length) is int and length >= 0, "bundled array")
        arrays.append(ExactArray(length))
        return arrays[-1]

    return msgspec.msgpack.decode(layout, type=node_class, dec_hook=create_array), arrays


@cachetools.cached(
    cachetools.LRUCache(4096), lambda layout, *others: (hashlib.sha256(layout).digest(), *others), threading.Lock()
)
def _measure_layout(layout: bytes, node_class: type[Node], depth: int) -> tuple[int, int]:
    """Validate the node, and return its size and the total length of its arrays."""
    node, arrays = _decode_layout(layout, node_class)
    check_format(getattr(node, "bundle", None) is None, "nested bundle")
    node.shift_ranks(0).validate(depth)
    return node.get_size(), sum(array.length for array in arrays)
