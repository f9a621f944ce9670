"""A fast parser for the metadata of trees like NanoAOD's, whose branches all hold numbers or counted lists of numbers.

It knows the layout that ROOT has written since 6.12: version 20 of TTree and version 13 of TBranch. uproot parses
every other tree, including those with aliases or friends, and reports corrupt ones.
"""

import re
import struct
from typing import Any, NamedTuple

import numpy as np

_WORD = struct.Struct(">I")
_POINTER = struct.Struct(">II")  # byte count, class tag

_BYTE_COUNT_FLAG = 0x40000000
_CLASS_FLAG = 0x80000000
_NEW_CLASS_TAG = 0xFFFFFFFF
_TAG_OFFSET = 2
_LONG_STRING_MARKER = 255

DTYPE_BY_LEAF_CLASS = {
    b"TLeafO": "bool",
    b"TLeafB": "int8",
    b"TLeafS": "int16",
    b"TLeafI": "int32",
    b"TLeafL": "int64",
    b"TLeafG": "int64",
    b"TLeafF": "float32",
    b"TLeafD": "float64",
}
_LIST_TITLE = re.compile(r"[^\[\]]+\[[A-Za-z_]\w*\]")


class _Layout(NamedTuple):
    """A run of bytes that must match `pattern`. One match and one unpack cost far less than a call per member."""

    pattern: re.Pattern[bytes]
    fields: struct.Struct


def _compile_layout(field_format: str, *patterns: bytes) -> _Layout:
    return _Layout(re.compile(b"".join(patterns), re.DOTALL), struct.Struct(field_format))


_HEADER = rb"[\x40-\x7f]...\x00\x%02x"  # A byte count with its flag, and the class version.
_TOBJECT = rb"\x00\x01.{7}[%b]" % re.escape(bytes(bits for bits in range(256) if not bits & 0x10))  # Not kIsReferenced.
_NAMED_START = _HEADER % 1 + _TOBJECT
_ARRAY_START = _HEADER % 3 + _TOBJECT + rb"\x00"  # An unnamed TObjArray, up to its length.

_TREE_START = _compile_layout("", _HEADER % 20)
_TREE_FIELDS = _compile_layout(">q56xI", rb".{116}")  # fEntries, fNClusterRange
_NO_RELATIONS = _compile_layout("", rb"\x00{20}")  # fAliases, fIndexValues, fIndex, fTreeIndex, fFriends
_BRANCH_ARRAY = _compile_layout(">17xi", _ARRAY_START, rb".{8}")  # length
_BRANCH_START = _compile_layout(">I", _HEADER % 13, _NAMED_START)  # byte count
_BRANCH_FIELDS = _compile_layout(
    ">22xi23xI4xq",  # fWriteBasket, fMaxBaskets, fEntries
    rb"\x40\x00\x00\x06.{6}",  # TAttFill
    rb".{24}",  # fCompress to fEntryNumber
    rb"\x40\x00\x00\x07.{7}",  # fIOFeatures
    rb".{44}",  # fOffset to fZipBytes
    _ARRAY_START + rb"\x00\x00\x00\x00.{4}",  # fBranches
    _ARRAY_START + rb"\x00\x00\x00\x01.{4}",  # fLeaves
)
_LEAF_START = _compile_layout(">I", _HEADER % 1, _HEADER % 2, _NAMED_START)  # byte count
_LEAF_FIELDS = _compile_layout(">i9x?I", rb".{18}")  # fLen, fIsUnsigned, the tag of fLeafCount


class FlatBranch(NamedTuple):
    """`counter` is set for lists. The other buffers are the big-endian offset, size and stop entry of each basket."""

    name: str
    dtype: str
    counter: str | None
    offsets: bytes
    sizes: bytes
    stops: bytes

    @property
    def basket_count(self) -> int:
        return len(self.sizes) // 4


class FlatTree(NamedTuple):
    """`block_table` has the baskets of all `branches`, in the format of `FileIndex.block_table`."""

    entry_count: int
    branches: list[FlatBranch]
    block_table: memoryview

    def list_distinct_stops(self) -> list[list[int]]:
        return [np.frombuffer(stops, ">i8").tolist() for stops in {branch.stops for branch in self.branches}]


def _require(condition: object) -> None:
    if not condition:
        raise ValueError("the tree record has an unexpected layout")


def _build_block_table(branches: list[FlatBranch]) -> memoryview:
    table = np.empty((sum(branch.basket_count for branch in branches), 3), "<i8")
    table[:, 0] = np.frombuffer(b"".join(branch.offsets for branch in branches), ">i8")
    table[:, 1] = np.frombuffer(b"".join(branch.sizes for branch in branches), ">i4")
    table[:, 2] = np.frombuffer(b"".join(branch.stops for branch in branches), ">i8")
    _require(table[:, 0].all())  # No basket is embedded.
    return table.ravel().view(np.uint8).data


class _RecordReader:
    """Reads ROOT's serialization. A pointer refers to an earlier class or object by a tag, which is its position."""

    def __init__(self, record: bytes, key_size: int) -> None:
        self.position = 0
        self._record = record
        self._tag_offset = key_size + _TAG_OFFSET
        self._class_by_tag: dict[int, bytes] = {}

    def read_fields(self, layout: _Layout) -> tuple[Any, ...]:
        start = self.position
        if (match := layout.pattern.match(self._record, start)) is None:
            raise ValueError(f"the tree record has an unexpected layout at position {start}")
        self.position = match.end()
        return layout.fields.unpack_from(self._record, start)

    def read_string(self) -> str:
        start, size = self.position + 1, self._record[self.position]
        if size == _LONG_STRING_MARKER:
            start, (size,) = start + _WORD.size, _WORD.unpack_from(self._record, start)
        self.position = start + size
        return self._record[start : self.position].decode()

    def read_numbers(self, layout: struct.Struct) -> tuple[int, ...]:
        self.position += layout.size
        return layout.unpack_from(self._record, self.position - layout.size)

    def read_basket_arrays(self, count: int, capacity: int) -> tuple[bytes, bytes, bytes]:
        """Return the used items of fBasketBytes, fBasketEntry and fBasketSeek. Each array follows a one-byte marker."""
        record, sizes = self._record, self.position + 1
        entries = sizes + 4 * capacity + 1
        seeks = entries + 8 * capacity + 1
        self.position = seeks + 8 * capacity
        return (
            record[sizes : sizes + 4 * count],
            record[entries : entries + 8 * count + 8],
            record[seeks : seeks + 8 * count],
        )

    def enter_object(self, layout: _Layout) -> int:
        """Read the start of an object, whose only field is its byte count, and return the position of its end."""
        return int(self.position + _WORD.size + (self.read_fields(layout)[0] ^ _BYTE_COUNT_FLAG))

    def skip_object(self) -> None:
        (byte_count,) = _WORD.unpack_from(self._record, self.position)
        _require(byte_count & _BYTE_COUNT_FLAG)
        self.position += _WORD.size + (byte_count ^ _BYTE_COUNT_FLAG)

    def enter_pointer(self) -> tuple[int, bytes]:
        """Read a pointer that is followed by its object. Return that object's tag and class name."""
        object_tag = self.position + self._tag_offset
        byte_count, class_tag = self.read_numbers(_POINTER)
        _require(byte_count & _BYTE_COUNT_FLAG)
        if class_tag == _NEW_CLASS_TAG:
            class_tag, end = (object_tag + _WORD.size) | _CLASS_FLAG, self._record.index(0, self.position)
            self._class_by_tag[class_tag], self.position = self._record[self.position : end], end + 1
        return object_tag, self._class_by_tag[class_tag]


def _read_leaf(reader: _RecordReader, branch_by_leaf_tag: dict[int, FlatBranch]) -> tuple[int, str, str | None]:
    """Return the leaf's tag, its type and the name of its counter branch."""
    tag, class_name = reader.enter_pointer()
    dtype, end = DTYPE_BY_LEAF_CLASS[class_name], reader.enter_object(_LEAF_START)
    _, title = reader.read_string(), reader.read_string()
    length, is_unsigned, counter_tag = reader.read_fields(_LEAF_FIELDS)
    reader.position = end
    counter = branch_by_leaf_tag[counter_tag] if counter_tag else None
    _require(length == 1 and (_LIST_TITLE.fullmatch(title) if counter else "[" not in title))
    _require(counter is None or ("int" in counter.dtype and counter.counter is None))
    return tag, f"u{dtype}" if is_unsigned and "int" in dtype else dtype, counter.name if counter else None


def _read_branch(reader: _RecordReader, branch_by_leaf_tag: dict[int, FlatBranch], tree_entry_count: int) -> None:
    _require(reader.enter_pointer()[1] == b"TBranch")
    end = reader.enter_object(_BRANCH_START)
    name, _ = reader.read_string(), reader.read_string()
    count, capacity, entry_count = reader.read_fields(_BRANCH_FIELDS)
    _require(0 <= count < capacity and entry_count >= tree_entry_count)
    leaf_tag, dtype, counter = _read_leaf(reader, branch_by_leaf_tag)
    reader.skip_object()  # fBaskets
    sizes, boundaries, offsets = reader.read_basket_arrays(count, capacity)
    _require(boundaries[:8] == bytes(8) and int.from_bytes(boundaries[-8:], signed=True) == entry_count)
    _require(reader.read_string() == "" and reader.position == end)  # fFileName
    branch_by_leaf_tag[leaf_tag] = FlatBranch(name, dtype, counter, offsets, sizes, boundaries[8:])


def parse_flat_tree(record: bytes, key_size: int) -> FlatTree | None:
    """Parse the decompressed `record` of a TTree. Return None if it is corrupt or needs the general parser."""
    reader = _RecordReader(record, key_size)
    branch_by_leaf_tag: dict[int, FlatBranch] = {}
    try:
        reader.read_fields(_TREE_START)
        for _ in ("TNamed", "TAttLine", "TAttFill", "TAttMarker"):
            reader.skip_object()
        entry_count, cluster_range_count = reader.read_fields(_TREE_FIELDS)
        reader.position += 2 * (1 + 8 * cluster_range_count)  # fClusterRangeEnd, fClusterSize
        reader.skip_object()  # fIOFeatures
        for _branch_index in range(reader.read_fields(_BRANCH_ARRAY)[0]):
            _read_branch(reader, branch_by_leaf_tag, entry_count)
        reader.skip_object()  # fLeaves
        reader.read_fields(_NO_RELATIONS)
        branches = list(branch_by_leaf_tag.values())
        _require(len({branch.name for branch in branches}) == len(branches))
        return FlatTree(entry_count, branches, _build_block_table(branches))
    except (ValueError, LookupError, struct.error):
        return None
