"""A fast parser for the metadata of trees like NanoAOD's, whose branches all hold numbers or counted lists of numbers.

It knows the layout that ROOT has written since 6.12: version 20 of TTree and version 13 of TBranch. uproot parses
every other tree, and reports corrupt ones.
"""

import re
import struct
from typing import Any, NamedTuple

_WORD = struct.Struct(">I")
_HEADER = struct.Struct(">IH")  # byte count, class version
_POINTER = struct.Struct(">II")  # byte count, class tag
_NAMED_START = struct.Struct(">IHH4xI")  # A header, then TObject's class version and fBits.
_ARRAY_START = struct.Struct(">IHH4xIBi4x")  # The same, the length of fName and the item count.
_TREE_FIELDS = struct.Struct(">q56xI48x")  # fEntries, fNClusterRange
_BRANCH_START = struct.Struct(">12xi8x")  # fWriteBasket
_BRANCH_END = struct.Struct(">4xI4xq24x")  # fMaxBaskets, fEntries
_LEAF_FIELDS = struct.Struct(">i9x?I")  # fLen, fIsUnsigned, the tag of fLeafCount

_BYTE_COUNT_FLAG = 0x40000000
_CLASS_FLAG = 0x80000000
_NEW_CLASS_TAG = 0xFFFFFFFF
_TAG_OFFSET = 2
_IS_REFERENCED_BIT = 1 << 4
_LONG_STRING_MARKER = 255

_DTYPE_BY_LEAF_CLASS = {
    b"TLeafO": "bool",
    b"TLeafB": "int8",
    b"TLeafS": "int16",
    b"TLeafI": "int32",
    b"TLeafL": "int64",
    b"TLeafF": "float32",
    b"TLeafD": "float64",
}
_LIST_TITLE = re.compile(r"[^\[\]]+\[[A-Za-z_]\w*\]")


class FlatBranch(NamedTuple):
    """`counter` is set for lists. `baskets` has the (offset, size, stop entry) of each basket."""

    name: str
    dtype: str
    counter: str | None
    baskets: list[tuple[int, int, int]]


class FlatTree(NamedTuple):
    entry_count: int
    branches: list[FlatBranch]


class _LayoutError(ValueError):
    """The tree record has an unexpected layout."""


def _require(condition: object) -> None:
    if not condition:
        raise _LayoutError


class _RecordReader:
    """Reads ROOT's serialization. A pointer refers to an earlier class or object by a tag, which is its position.

    Function calls dominate the time per branch, so the methods avoid calling each other.
    """

    def __init__(self, record: bytes, key_size: int) -> None:
        self.position = 0
        self._record = record
        self._tag_offset = key_size + _TAG_OFFSET
        self._class_by_tag: dict[int, bytes] = {}

    def read_fields(self, layout: struct.Struct) -> tuple[Any, ...]:
        self.position += layout.size
        return layout.unpack_from(self._record, self.position - layout.size)

    def read_string(self) -> str:
        size = self._record[self.position]
        self.position += 1
        if size == _LONG_STRING_MARKER:
            (size,) = self.read_fields(_WORD)
        self.position += size
        return self._record[self.position - size : self.position].decode()

    def read_numbers(self, type_code: str, used_count: int, capacity: int) -> tuple[int, ...]:
        """Read an array that follows a one-byte marker, and return its first `used_count` items."""
        start = self.position + 1
        self.position = start + capacity * struct.calcsize(type_code)
        return struct.unpack_from(f">{used_count}{type_code}", self._record, start)

    def enter_object(self, expected_version: int) -> int:
        """Read an object's header, and return the position of its end."""
        start = self.position
        byte_count, version = _HEADER.unpack_from(self._record, start)
        if not byte_count & _BYTE_COUNT_FLAG or version != expected_version:
            raise _LayoutError
        self.position = start + _HEADER.size
        return int(start + _WORD.size + (byte_count ^ _BYTE_COUNT_FLAG))

    def skip_object(self) -> None:
        (byte_count,) = _WORD.unpack_from(self._record, self.position)
        if not byte_count & _BYTE_COUNT_FLAG:
            raise _LayoutError
        self.position += _WORD.size + (byte_count ^ _BYTE_COUNT_FLAG)

    def _enter_tobject(self, layout: struct.Struct, expected_version: int) -> tuple[Any, ...]:
        """Read the start of an object whose first base class is TObject, and return the fields after that."""
        fields = layout.unpack_from(self._record, self.position)
        byte_count, version, tobject_version, bits = fields[:4]
        if (
            not byte_count & _BYTE_COUNT_FLAG
            or version != expected_version
            or tobject_version != 1
            or bits & _IS_REFERENCED_BIT
        ):
            raise _LayoutError
        self.position += layout.size
        return fields[4:]

    def read_name_and_title(self) -> tuple[str, str]:
        self._enter_tobject(_NAMED_START, 1)
        return self.read_string(), self.read_string()

    def enter_array(self) -> int:
        """Read an unnamed TObjArray up to its first pointer, and return its length."""
        name_length, item_count = self._enter_tobject(_ARRAY_START, 3)
        if name_length:
            raise _LayoutError
        return int(item_count)

    def enter_pointer(self) -> tuple[int, bytes]:
        """Read a pointer that is followed by its object. Return that object's tag and class name."""
        object_tag = self.position + self._tag_offset
        byte_count, class_tag = self.read_fields(_POINTER)
        _require(byte_count & _BYTE_COUNT_FLAG)
        if class_tag == _NEW_CLASS_TAG:
            class_tag, end = (object_tag + _WORD.size) | _CLASS_FLAG, self._record.index(0, self.position)
            self._class_by_tag[class_tag], self.position = self._record[self.position : end], end + 1
        return object_tag, self._class_by_tag[class_tag]


def _read_leaf(reader: _RecordReader, branch_by_leaf_tag: dict[int, FlatBranch]) -> tuple[int, str, str | None]:
    """Return the leaf's tag, its type and the name of its counter branch."""
    tag, class_name = reader.enter_pointer()
    dtype, end = _DTYPE_BY_LEAF_CLASS[class_name], reader.enter_object(1)
    reader.enter_object(2)
    _, title = reader.read_name_and_title()
    length, is_unsigned, counter_tag = reader.read_fields(_LEAF_FIELDS)
    reader.position = end
    counter = branch_by_leaf_tag[counter_tag] if counter_tag else None
    _require(length == 1 and (_LIST_TITLE.fullmatch(title) if counter else "[" not in title))
    _require(counter is None or ("int" in counter.dtype and counter.counter is None))
    return tag, f"u{dtype}" if is_unsigned and "int" in dtype else dtype, counter.name if counter else None


def _read_branch(reader: _RecordReader, branch_by_leaf_tag: dict[int, FlatBranch]) -> None:
    _require(reader.enter_pointer()[1] == b"TBranch")
    end = reader.enter_object(13)
    name, _ = reader.read_name_and_title()
    reader.skip_object()  # TAttFill
    (basket_count,) = reader.read_fields(_BRANCH_START)
    reader.skip_object()  # fIOFeatures
    capacity, entry_count = reader.read_fields(_BRANCH_END)
    _require(0 <= basket_count < capacity)
    _require(reader.enter_array() == 0 and reader.enter_array() == 1)  # fBranches, fLeaves
    leaf_tag, dtype, counter = _read_leaf(reader, branch_by_leaf_tag)
    reader.skip_object()  # fBaskets
    sizes = reader.read_numbers("i", basket_count, capacity)
    boundaries = reader.read_numbers("q", basket_count + 1, capacity)
    offsets = reader.read_numbers("q", basket_count, capacity)
    _require(boundaries[0] == 0 and boundaries[-1] == entry_count and all(offsets))  # No basket is embedded.
    _require(reader.read_string() == "" and reader.position == end)  # fFileName
    baskets = list(zip(offsets, sizes, boundaries[1:], strict=True))
    branch_by_leaf_tag[leaf_tag] = FlatBranch(name, dtype, counter, baskets)


def parse_flat_tree(record: bytes, key_size: int) -> FlatTree | None:
    """Parse the decompressed `record` of a TTree. Return None if it has any other kind of branch or is corrupt."""
    reader = _RecordReader(record, key_size)
    branch_by_leaf_tag: dict[int, FlatBranch] = {}
    try:
        reader.enter_object(20)
        for _ in ("TNamed", "TAttLine", "TAttFill", "TAttMarker"):
            reader.skip_object()
        entry_count, cluster_range_count = reader.read_fields(_TREE_FIELDS)
        for _ in ("fClusterRangeEnd", "fClusterSize"):
            reader.read_numbers("q", 0, cluster_range_count)
        reader.skip_object()  # fIOFeatures
        for _branch_index in range(reader.enter_array()):
            _read_branch(reader, branch_by_leaf_tag)
    except (ValueError, LookupError, struct.error):
        return None
    branches = list(branch_by_leaf_tag.values())
    return FlatTree(entry_count, branches) if len({branch.name for branch in branches}) == len(branches) else None
