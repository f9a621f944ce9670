"""A fast parser for the metadata of trees like NanoAOD's, whose branches all hold numbers or counted lists of numbers.

It knows the layout that ROOT has written since 6.12: version 20 of TTree and version 13 of TBranch. uproot parses
every other tree, including those with aliases or friends, and reports corrupt ones.
"""

import operator
import re
import struct
from typing import Any, NamedTuple

import numpy as np

from livehist.events.decoding.root_framing import BYTE_COUNT_FLAG, NEW_CLASS_TAG, WORD

_POINTER = struct.Struct(">II")  # byte count, class tag

_CLASS_FLAG = 0x80000000
_TAG_OFFSET = 2
_LONG_STRING_MARKER = 255
_LAYOUT_ERRORS = (ValueError, LookupError, struct.error)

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
    "",
    rb"\x40\x00\x00\x06.{6}",  # TAttFill
    rb".{24}",  # fCompress to fEntryNumber
    rb"\x40\x00\x00\x07.{7}",  # fIOFeatures
    rb".{44}",  # fOffset to fZipBytes
    _ARRAY_START + rb"\x00\x00\x00\x00.{4}",  # fBranches
    _ARRAY_START + rb"\x00\x00\x00\x01.{4}",  # fLeaves
)
_LEAF_START = _compile_layout(">I", _HEADER % 1, _HEADER % 2, _NAMED_START)  # byte count
_LEAF_FIELDS = _compile_layout(">i9x?I", rb".{18}")  # fLen, fIsUnsigned, the tag of fLeafCount
_select_constants = operator.itemgetter(1, 3, 5, 8, 10)  # Of the fields of `_BranchHeader.layout`.


class FlatBranch(NamedTuple):
    """`counter` is set for lists. The other buffers are the big-endian offset, size and stop entry of each basket."""

    name: str
    dtype: str
    counter: str | None
    title: str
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


class _BranchHeader(NamedTuple):
    """What a branch has before its baskets, and shares with that branch of other files. Offsets are from its start.

    `layout` unpacks those bytes into the numbers that differ between files, and the runs of `constants` between them.
    """

    name: str
    dtype: str
    counter: str | None
    title: str
    leaf_class: bytes
    leaf_offset: int
    size: int
    layout: struct.Struct
    constants: tuple[bytes, ...]


# The files of a data set mostly have the same branches. Matching a header takes a fifth of the time of parsing it.
_previous_headers: list[_BranchHeader] = []


def _check_layout(condition: object) -> None:
    if not condition:
        raise ValueError("the tree record has an unexpected layout")


def _build_block_table(branches: list[FlatBranch]) -> memoryview:
    table = np.empty((sum(branch.basket_count for branch in branches), 3), "<i8")
    table[:, 0] = np.frombuffer(b"".join(branch.offsets for branch in branches), ">i8")
    table[:, 1] = np.frombuffer(b"".join(branch.sizes for branch in branches), ">i4")
    table[:, 2] = np.frombuffer(b"".join(branch.stops for branch in branches), ">i8")
    _check_layout(table[:, 0].all())  # No basket is embedded.
    return table.ravel().view(np.uint8).data


class _RecordReader:
    """Reads ROOT's serialization. A pointer refers to an earlier class or object by a tag, which is its position."""

    def __init__(self, record: bytes, key_size: int) -> None:
        self.position = 0
        self.record = record
        self.tag_offset = key_size + _TAG_OFFSET
        self.class_by_tag: dict[int, bytes] = {}

    def read_fields(self, layout: _Layout) -> tuple[Any, ...]:
        start = self.position
        if (match := layout.pattern.match(self.record, start)) is None:
            raise ValueError(f"the tree record has an unexpected layout at position {start}")
        self.position = match.end()
        return layout.fields.unpack_from(self.record, start)

    def read_string(self) -> str:
        start, size = self.position + 1, self.record[self.position]
        if size == _LONG_STRING_MARKER:
            start, (size,) = start + WORD.size, WORD.unpack_from(self.record, start)
        self.position = start + size
        return self.record[start : self.position].decode()

    def read_basket_arrays(self, count: int, capacity: int) -> tuple[bytes, bytes, bytes]:
        """Return the used items of fBasketBytes, fBasketEntry and fBasketSeek. Each array follows a one-byte marker."""
        record, sizes = self.record, self.position + 1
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
        return int(self.position + WORD.size + (self.read_fields(layout)[0] ^ BYTE_COUNT_FLAG))

    def skip_object(self) -> None:
        (byte_count,) = WORD.unpack_from(self.record, self.position)
        _check_layout(byte_count & BYTE_COUNT_FLAG)
        self.position += WORD.size + (byte_count ^ BYTE_COUNT_FLAG)

    def read_class(self, position: int) -> bytes:
        """Return the class name of the pointer at `position`, which must be followed by its object."""
        byte_count, class_tag = _POINTER.unpack_from(self.record, position)
        _check_layout(byte_count & BYTE_COUNT_FLAG)
        if class_tag == NEW_CLASS_TAG:
            class_tag, start = (position + self.tag_offset + WORD.size) | _CLASS_FLAG, position + _POINTER.size
            self.class_by_tag[class_tag] = self.record[start : self.record.index(0, start)]
        return self.class_by_tag[class_tag]

    def enter_pointer(self) -> bytes:
        """Advance to the object that follows a pointer, and return its class name."""
        class_name = self.read_class(self.position)
        is_new_class = _POINTER.unpack_from(self.record, self.position)[1] == NEW_CLASS_TAG
        self.position += _POINTER.size + is_new_class * (len(class_name) + 1)
        return class_name


def _read_leaf(
    reader: _RecordReader, class_name: bytes, branch_by_leaf_tag: dict[int, FlatBranch]
) -> tuple[str, str | None]:
    """Read the members of TLeaf from its name on. Return the leaf's type and the name of its counter branch."""
    dtype, _, title = DTYPE_BY_LEAF_CLASS[class_name], reader.read_string(), reader.read_string()
    length, is_unsigned, counter_tag = reader.read_fields(_LEAF_FIELDS)
    counter = branch_by_leaf_tag[counter_tag] if counter_tag else None
    _check_layout(length == 1 and (_LIST_TITLE.fullmatch(title) if counter else "[" not in title))
    return f"u{dtype}" if is_unsigned and "int" in dtype else dtype, counter.name if counter else None


def _parse_header(reader: _RecordReader, branch_by_leaf_tag: dict[int, FlatBranch]) -> _BranchHeader:
    """Parse the header at the position of `reader`, and restore that position."""
    start = reader.position
    _check_layout(reader.enter_pointer() == b"TBranch")
    object_start = reader.position
    reader.enter_object(_BRANCH_START)
    name, title = reader.read_string(), reader.read_string()
    fields_start = reader.position
    reader.read_fields(_BRANCH_FIELDS)
    leaf_start, leaf_class = reader.position, reader.enter_pointer()
    end = reader.enter_object(_LEAF_START)
    dtype, counter = _read_leaf(reader, leaf_class, branch_by_leaf_tag)
    layout = struct.Struct(
        f">4xI {object_start - start - _POINTER.size}s"  # The class tag, and the name of a new class
        f"I {fields_start - object_start + 6}s"  # The byte count, and the rest up to the end of TAttFill
        "12xi8x 11s"  # fWriteBasket, fIOFeatures
        f"4xI4xq24x {leaf_start - fields_start - 85}s"  # fMaxBaskets, fEntries, and from fBranches to the leaf's tag
        f"I {reader.position - leaf_start - _POINTER.size - WORD.size}s I"  # That tag, the leaf, fLeafCount
    )
    reader.position = start
    constants = _select_constants(layout.unpack_from(reader.record, start))
    return _BranchHeader(name, dtype, counter, title, leaf_class, leaf_start - start, end - start, layout, constants)


def _read_branch(
    reader: _RecordReader, header: _BranchHeader, branch_by_leaf_tag: dict[int, FlatBranch], tree_entry_count: int
) -> bool:
    """Add the branch at the position of `reader` to `branch_by_leaf_tag`. Return False if it lacks `header`."""
    name, dtype, counter_name, title, leaf_class, leaf_offset, size, layout, constants = header
    start, record, class_by_tag = reader.position, reader.record, reader.class_by_tag
    if start + size > len(record) or _select_constants(fields := layout.unpack_from(record, start)) != constants:
        return False
    class_tag, _, byte_count, _, count, _, capacity, entry_count, _, leaf_class_tag, _, counter_tag = fields
    if NEW_CLASS_TAG in (class_tag, leaf_class_tag):
        classes = reader.read_class(start), reader.read_class(start + leaf_offset)
    else:
        classes = class_by_tag[class_tag], class_by_tag[leaf_class_tag]
    counter = branch_by_leaf_tag[counter_tag] if counter_tag else None
    if classes != (b"TBranch", leaf_class) or (counter.name if counter else None) != counter_name:
        return False
    reader.position = start + size
    reader.skip_object()  # fBaskets
    sizes, boundaries, offsets = reader.read_basket_arrays(count, capacity)
    end = start + _POINTER.size + len(constants[0]) + WORD.size + (byte_count ^ BYTE_COUNT_FLAG)
    _check_layout(
        0 <= count < capacity
        and (counter is None or ("int" in counter.dtype and counter.counter is None))
        and boundaries[:8] == bytes(8)
        and int.from_bytes(boundaries[-8:], signed=True) == entry_count >= tree_entry_count
        and record[reader.position : end] == b"\0"  # An empty fFileName
    )
    reader.position = end
    branch_by_leaf_tag[start + leaf_offset + reader.tag_offset] = FlatBranch(
        name, dtype, counter_name, title, offsets, sizes, boundaries[8:]
    )
    return True


def _read_branches(reader: _RecordReader, branch_count: int, tree_entry_count: int) -> list[FlatBranch]:
    branch_by_leaf_tag: dict[int, FlatBranch] = {}
    headers, expected_headers = [], iter(_previous_headers.copy())
    for _ in range(branch_count):
        header = next(expected_headers, None)
        if header is None or not _read_branch(reader, header, branch_by_leaf_tag, tree_entry_count):
            header = _parse_header(reader, branch_by_leaf_tag)
            _check_layout(_read_branch(reader, header, branch_by_leaf_tag, tree_entry_count))
        headers.append(header)
    _previous_headers[:branch_count] = headers
    return list(branch_by_leaf_tag.values())


def _read_tree_header(reader: _RecordReader) -> tuple[int, int]:
    """Return the numbers of entries and of branches."""
    reader.read_fields(_TREE_START)
    for _ in ("TNamed", "TAttLine", "TAttFill", "TAttMarker"):
        reader.skip_object()
    entry_count, cluster_range_count = reader.read_fields(_TREE_FIELDS)
    reader.position += 2 * (1 + 8 * cluster_range_count)  # fClusterRangeEnd, fClusterSize
    reader.skip_object()  # fIOFeatures
    return entry_count, reader.read_fields(_BRANCH_ARRAY)[0]


def count_branches(record_prefix: bytes) -> int:
    """Return 0 if the start of the record is corrupt or needs the general parser."""
    try:
        return _read_tree_header(_RecordReader(record_prefix, 0))[1]
    except _LAYOUT_ERRORS:
        return 0


def parse_flat_tree(record: bytes, key_size: int, branch_limit: int | None = None) -> FlatTree | None:
    """Parse the decompressed `record` of a TTree. Return None if it is corrupt or needs the general parser.

    With `branch_limit`, `record` may end after that many branches.
    """
    reader = _RecordReader(record, key_size)
    try:
        entry_count, branch_count = _read_tree_header(reader)
        branches = _read_branches(reader, min(branch_count, branch_limit or branch_count), entry_count)
        if branch_limit is None:
            reader.skip_object()  # fLeaves
            reader.read_fields(_NO_RELATIONS)
        _check_layout(len({branch.name for branch in branches}) == len(branches))
        return FlatTree(entry_count, branches, _build_block_table(branches))
    except _LAYOUT_ERRORS:
        return None
