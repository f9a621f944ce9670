"""The interface of a node in the output tree, and the leaves other than histograms.

The fields of the nodes are part of the stored format: changing them needs a new `partial_codec.FORMAT_VERSION`.
"""

import itertools
import math
import struct
from collections.abc import Iterable, Iterator
from typing import Annotated, Any, Literal, Self

from msgspec import Meta, Struct, field
from msgspec.structs import replace

from livehist.errors import OutputError, ProtocolError
from livehist.model.codec import Buffer
from livehist.outputs.arrays.exact import ExactArray, ExactScalar
from livehist.outputs.arrays.number_types import FlagsByField, merge_flags
from livehist.outputs.limits import MAX_OUTPUT_BYTES
from livehist.system.checksum import compute_checksum, verify_spilled_buffers
from livehist.system.spool import is_spilled

ORDERS_PER_RANK = 1 << 32  # See `iter_orders`.
NODE_HEADER_BYTES = 48  # Typical encoded sizes, without the contents.
_FRAGMENT_HEADER_BYTES = 12
_RUN_PREFIX = struct.Struct("<qB")  # A fragment's rank and size.
_MAX_JOINED_BYTES = 255  # A view sends so short a fragment again in any case.
_MAX_RUN_BYTES = 16 << 10

Count = Annotated[int, Meta(ge=0, le=MAX_OUTPUT_BYTES)]
# The last five each hold one attribute of an instance, and are never merged.
SequenceContainer = Literal[
    "list",
    "tuple",
    "list_accumulator",
    "Column",
    "column_accumulator",
    "SelectedEntries",
    "constant",
    "class",
    "numpy_scalar",
    "axis",
    "awkward_array",
]


def iter_orders(rank: int) -> Iterator[int]:
    """Yield sort keys for the dict keys or categories of one chunk, by `rank` and then by position."""
    return itertools.count(rank * ORDERS_PER_RANK)


def check_equal(property_name: str, left: object, right: object) -> None:
    if left != right:
        raise OutputError(f"the {property_name} differs between chunks: {left!s:.300} and {right!s:.300}")


def check_size(byte_count: int) -> None:
    if byte_count > MAX_OUTPUT_BYTES:
        raise OutputError(f"the value has {byte_count:,} bytes; the limit is {MAX_OUTPUT_BYTES:,} bytes")


def check_format(is_valid: bool, subject: str) -> None:
    if not is_valid:
        raise ProtocolError(f"malformed partial: invalid {subject}")


class Node(Struct, array_like=True, tag=True):
    """One output. The default methods are those of a node without contents."""

    def get_size(self) -> int:
        """Return the bytes that count toward `MAX_OUTPUT_BYTES`."""
        return 0

    def estimate_encoded_size(self) -> int:
        return NODE_HEADER_BYTES

    def count_entries(self) -> int:
        """Return about how many dict entries a merge or a split may have to process one by one, in Python."""
        return 0

    def check_merge(self, other: Self) -> int:
        """Return how much merging `other` would add to `get_size`, or raise `OutputError`. Changes nothing."""
        return 0

    def merge(self, other: Self) -> None:
        """Add `other`, which has passed `check_merge`, without sharing mutable memory with it."""

    def copy(self) -> Self:
        return replace(self)

    def round(self) -> Self:
        """Return a copy that converts to the same user value, with as few terms as possible."""
        return self.copy()

    def describe(self) -> dict[str, Any]:
        return {"kind": "none"}

    def validate(self, depth: int) -> None:
        """Raise `ProtocolError` unless the decoded fields are consistent."""


class NoneNode(Node):
    """`None`: the identity, which merges with a node of any type."""


class NumberNode(Node):
    total: ExactScalar
    is_integer: bool

    def get_size(self) -> int:
        return 8

    def estimate_encoded_size(self) -> int:
        return NODE_HEADER_BYTES + self.total.numerator.bit_length() // 8

    def merge(self, other: Self) -> None:
        self.total += other.total
        self.is_integer &= other.is_integer

    def describe(self) -> dict[str, Any]:
        return {"kind": "number"}


class ArrayNode(Node):
    """A numpy or regular awkward array that is summed element by element. With `is_union`, users get sum != 0."""

    shape: Annotated[tuple[Count, ...], Meta(max_length=64)]
    total: ExactArray
    is_integer: bool
    is_awkward: bool = False
    is_union: bool = False

    def get_size(self) -> int:
        return 8 * self.total.length

    def estimate_encoded_size(self) -> int:
        return NODE_HEADER_BYTES + len(self.shape) + self.total.estimate_encoded_size()

    def check_merge(self, other: Self) -> int:
        check_equal("shape of a summed array (livehist.Column concatenates instead)", self.shape, other.shape)
        return 0

    def merge(self, other: Self) -> None:
        self.total.add(other.total)
        self.is_awkward |= other.is_awkward
        self.is_union &= other.is_union
        self.is_integer &= other.is_integer

    def copy(self) -> Self:
        return replace(self, total=self.total.copy())

    def round(self) -> Self:
        return self.copy() if self.is_integer else replace(self, total=self.total.round())

    def describe(self) -> dict[str, Any]:
        return {"kind": "array", "shape": list(self.shape)}

    def validate(self, depth: int) -> None:
        check_format(math.prod(self.shape) == self.total.length, "array shape")


class Fragment:
    """The immutable part of a list or column that the chunk with `rank` returned, encoded by `encode_plain`."""

    __slots__ = ("_checksum", "_data", "rank")

    def __init__(self, rank: int, data: Buffer) -> None:
        self.rank = rank
        self.data = data

    @property
    def data(self) -> Buffer:
        if self._checksum is not None:
            verify_spilled_buffers([self._data], self._checksum)
        return self._data

    @data.setter
    def data(self, data: Buffer) -> None:
        self._data, self._checksum = data, compute_checksum([data]) if is_spilled(data) else None

    @property
    def size(self) -> int:
        return len(self._data)


class FragmentRun(Fragment):
    """Consecutive short fragments in one buffer, each behind its rank and size. Its own `rank` is unused."""

    __slots__ = ()

    def iter_fragments(self) -> Iterator[Fragment]:
        data, stop = self.data, 0
        while stop < len(data):
            check_format((start := stop + _RUN_PREFIX.size) <= len(data), "run of fragments")
            rank, size = _RUN_PREFIX.unpack_from(data, stop)
            check_format((stop := start + size) <= len(data), "run of fragments")
            yield Fragment(rank, data[start:stop])


def _encode_as_run(fragment: Fragment) -> Buffer | None:
    """Return None if `fragment` is too long to be joined with another."""
    if isinstance(fragment, FragmentRun):
        return fragment.data if fragment.size < _MAX_RUN_BYTES else None
    return (
        _RUN_PREFIX.pack(fragment.rank, size) + fragment.data if (size := fragment.size) <= _MAX_JOINED_BYTES else None
    )


def append_fragments(fragments: list[Fragment], added: Iterable[Fragment]) -> None:
    """Join short neighbors, since each fragment costs every encoding and decoding several microseconds."""
    for fragment in added:
        if fragments and (right := _encode_as_run(fragment)) and (left := _encode_as_run(fragments[-1])):
            fragments[-1] = FragmentRun(0, b"".join((left, right)))
        else:
            fragments.append(fragment)


class SequenceNode(Node):
    """A list or column of `length` items. Its fragments are sorted only for the user.

    They have `size` bytes in all, without the prefixes within runs.
    """

    container: SequenceContainer
    item_type: str
    fragments: list[Fragment]
    length: int
    size: int
    number_flags: FlagsByField = field(default_factory=dict)

    @property
    def is_column(self) -> bool:
        return self.container in ("Column", "column_accumulator")

    def iter_fragments(self) -> Iterator[Fragment]:
        """Yield the fragment of each chunk, in the order of the merges."""
        for fragment in self.fragments:
            yield from fragment.iter_fragments() if isinstance(fragment, FragmentRun) else (fragment,)

    def get_size(self) -> int:
        return self.size

    def estimate_encoded_size(self) -> int:
        size = NODE_HEADER_BYTES + len(self.item_type)
        for fragment in self.fragments:
            size += _FRAGMENT_HEADER_BYTES + fragment.size
        return size

    def check_merge(self, other: Self) -> int:
        check_equal("item type", self.item_type, other.item_type)
        merge_flags(self.number_flags, other.number_flags)
        return other.size

    def merge(self, other: Self) -> None:
        self.container = max(self.container, other.container)
        self.number_flags = merge_flags(self.number_flags, other.number_flags)
        append_fragments(self.fragments, other.fragments)
        self.length += other.length
        self.size += other.size

    def copy(self) -> Self:
        return replace(self, fragments=self.fragments.copy())

    def describe(self) -> dict[str, Any]:
        return {"kind": "column" if self.is_column else "list", "length": self.length}

    def validate(self, depth: int) -> None:
        prefix_bytes = sum(fragment.size for fragment in self.fragments) - self.size
        run_bytes = sum(fragment.size for fragment in self.fragments if isinstance(fragment, FragmentRun))
        check_format(self.size > 0 and 0 <= prefix_bytes <= run_bytes, "sequence size")
