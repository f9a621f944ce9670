"""The stored and transmitted form of a partial.

In order: a fixed prefix; a MessagePack header, with the coverage and the nodes; a body, with the sections of the
header's lists, columns and short arrays; the checksum of all that; and the segments of the long arrays, whose checksums
are in the header. Each part is padded to 8 bytes. Numbers are little-endian. Version 1 ends after the body.
"""

import struct
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
from msgspec import Meta, Struct
from pyroaring import BitMap

from livehist.errors import OutputError, ProtocolError
from livehist.migrations.outputs.trees import migrate_trees
from livehist.model.codec import Buffer, check_format_version
from livehist.model.derived import PartsByTarget
from livehist.model.subchunks import INDEX_LIMIT
from livehist.outputs.arrays.exact import ExactArray, ExactScalar
from livehist.outputs.arrays.segment import SEGMENT_LENGTH, SEGMENT_TILE_COUNT, ArraySegment, count_tiles
from livehist.outputs.arrays.segmented import (
    MIN_SEGMENTED_LENGTH,
    SegmentedArray,
    pack_addends,
    release_sparse_payloads,
)
from livehist.outputs.encoding.array_codec import ArrayRecord, EncodedArray, Size, decode_arrays, encode_arrays
from livehist.outputs.encoding.plain import decode_integer, encode_integer
from livehist.outputs.encoding.sections import SectionReader, compute_padded_size, pad_sections
from livehist.outputs.kernels.calls import join_buffers
from livehist.outputs.limits import MAX_DECODED_BYTES, MAX_INTEGER_BITS, MAX_OUTPUT_BYTES
from livehist.outputs.nodes.base import Fragment, check_format
from livehist.outputs.nodes.mapping import AnyNode
from livehist.outputs.nodes.tabulation import tabulate_histograms
from livehist.system.checksum import compute_checksum
from livehist.system.spool import MIN_SPILLED_BYTES, allocate_buffer, release_pages, store_buffers

FORMAT_VERSION = 5
_MAGIC = b"LHPT"
_PREFIX = struct.Struct("<4sIQQ")  # Magic, version, header size, body size.
_CHECKSUM_BYTES = 8

Splits = dict[int, tuple[int, ...]]


class PartialFields(NamedTuple):
    coverage: BitMap
    root: AnyNode | None
    splits: Splits
    moments_root: AnyNode | None
    derived: PartsByTarget


class _Header(Struct, array_like=True):
    coverage: bytes
    root: AnyNode | None
    splits: Splits = {}
    moments_root: AnyNode | None = None
    derived: PartsByTarget = {}


class _ScalarRecord(Struct, array_like=True):
    numerator: Annotated[bytes, Meta(max_length=MAX_INTEGER_BITS // 4)]
    shift: Annotated[int, Meta(ge=0, le=1074)]
    non_finite: float


class _FragmentRecord(Struct, array_like=True):
    rank: int
    size: Size


class _ArraySegmentRecord(Struct, array_like=True):
    index: Size
    tile_mask: Annotated[bytes, Meta(min_length=SEGMENT_TILE_COUNT // 8, max_length=SEGMENT_TILE_COUNT // 8)]
    array: ArrayRecord
    checksum: int


class _SegmentedArrayRecord(Struct):
    """A MessagePack map, whereas `ArrayRecord` is an array. Segments with equal indexes are addends."""

    length: Size
    segments: list[_ArraySegmentRecord]


class _FieldWriter:
    """`add_field` collects the fields while the header is encoded. `encode_arrays` then completes their `records`."""

    def __init__(self) -> None:
        self.records: list[Struct | None] = []
        self.arrays_by_position: dict[int, ExactArray] = {}
        self.long_arrays: list[SegmentedArray] = []
        self._sections_by_position: dict[int, list[Buffer]] = {}

    def add_field(self, field: ExactScalar | Fragment | ExactArray) -> Struct | None:
        position = len(self.records)
        if isinstance(field, ExactScalar):
            self.records.append(_ScalarRecord(encode_integer(field.numerator), field.shift, field.non_finite))
        elif isinstance(field, Fragment):
            self._sections_by_position[position] = [field.data]
            self.records.append(_FragmentRecord(field.rank, field.size))
        else:
            self.arrays_by_position[position] = field
            self.records.append(None)
        return self.records[-1]

    def encode_arrays(self, dense: bool) -> None:
        short_positions: list[int] = []
        long_positions: list[int] = []
        for position, array in self.arrays_by_position.items():
            (short_positions if array.length < MIN_SEGMENTED_LENGTH else long_positions).append(position)
        short_arrays = encode_arrays([self.arrays_by_position[position] for position in short_positions], dense)
        for position, encoded in zip(short_positions, short_arrays, strict=True):
            self.records[position], self._sections_by_position[position] = encoded
        convert_array = SegmentedArray.wrap_array if dense else SegmentedArray.pack_array
        if not dense:
            pack_addends([array for array in self.arrays_by_position.values() if isinstance(array, SegmentedArray)])
        for position in long_positions:
            self.long_arrays.append(array := convert_array(self.arrays_by_position[position]))
            self.records[position] = _build_segmented_record(array)
        decoded_size = sum(encoded.record.decoded_size for encoded in short_arrays)
        decoded_size += sum(segment.content.record.decoded_size for segment in self._list_segments())
        if decoded_size > MAX_DECODED_BYTES:
            raise OutputError(f"the exact sums need {decoded_size:,} bytes; the limit is {MAX_DECODED_BYTES:,}")

    def list_body_parts(self) -> list[Buffer]:
        return pad_sections(
            section for _, sections in sorted(self._sections_by_position.items()) for section in sections
        )

    def join_body(self) -> Buffer:
        """Return one buffer, since hashing, writing and sending each hand over the GIL once per buffer."""
        parts = self.list_body_parts()
        if (size := sum(map(len, parts))) < MIN_SPILLED_BYTES:
            return b"".join(parts)
        join_buffers(parts, np.asarray(body := allocate_buffer(size)))
        for part in parts:
            release_pages(part)
        return body

    def list_segment_buffers(self) -> list[Buffer]:
        return [buffer for segment in self._list_segments() for buffer in segment.read_buffers()]

    def _list_segments(self) -> list[ArraySegment]:
        return [segment for array in self.long_arrays for _, segment in array.list_segments()]


def _build_segmented_record(array: SegmentedArray) -> _SegmentedArrayRecord:
    records = [
        _ArraySegmentRecord(index, np.packbits(segment.mask).tobytes(), segment.content.record, segment.get_checksum())
        for index, segment in array.list_segments()
    ]
    return _SegmentedArrayRecord(array.length, records)


class _FieldReader:
    """Creates empty fields while the header is decoded, and fills them once their total size has been checked."""

    def __init__(self) -> None:
        self._body_fields: list[tuple[Any, _FragmentRecord | ArrayRecord, list[int]]] = []
        self._segment_records: list[tuple[SegmentedArray, _ArraySegmentRecord]] = []
        self.output_size = 0
        self.decoded_size = 0
        self.body_size = 0
        self.segments_size = 0

    def create_field(self, field_class: type, raw_record: Any) -> Any:
        if field_class is ExactScalar:
            scalar = msgspec.convert(raw_record, _ScalarRecord)
            return ExactScalar(decode_integer(scalar.numerator), scalar.shift, scalar.non_finite)
        if field_class is Fragment:
            fragment = msgspec.convert(raw_record, _FragmentRecord)
            self._body_fields.append((Fragment(fragment.rank, b""), fragment, [fragment.size]))
            self.output_size += fragment.size
        elif isinstance(raw_record, dict):
            return self._create_segmented_array(msgspec.convert(raw_record, _SegmentedArrayRecord))
        else:
            array = msgspec.convert(raw_record, ArrayRecord)
            self._body_fields.append((ExactArray(array.length), array, array.list_section_sizes()))
            self.output_size += 8 * array.length
            self.decoded_size += array.decoded_size
        field, _, section_sizes = self._body_fields[-1]
        self.body_size += compute_padded_size(section_sizes)
        return field

    def read_body(self, body: SectionReader) -> None:
        arrays, encoded_arrays = [], []
        for field, record, section_sizes in self._body_fields:
            sections = body.read_sections(section_sizes)
            if isinstance(record, ArrayRecord):
                arrays.append(field)
                encoded_arrays.append(EncodedArray(record, sections))
            else:
                field.data = (
                    b"".join(sections) if record.size < MIN_SPILLED_BYTES else store_buffers(sections, self.body_size)
                )
        for array, decoded in zip(arrays, decode_arrays(encoded_arrays), strict=True):
            array.buffers, array.carries = decoded.buffers, decoded.carries

    def read_segments(self, reader: SectionReader) -> None:
        """The segments stay encoded. All are validated here, so that no merge can fail halfway."""
        for array, record in self._segment_records:
            mask = np.unpackbits(np.frombuffer(record.tile_mask, np.uint8)).view(np.bool_)
            tile_limit = count_tiles(array.length - record.index * SEGMENT_LENGTH)
            check_format(tile_limit > 0 and not mask[tile_limit:].any(), "segment position")
            check_format(0 < int(np.count_nonzero(mask)) == count_tiles(record.array.length), "tile count")
            data = reader.read_section(compute_padded_size(record.array.list_section_sizes()))
            segment = ArraySegment.from_buffer(mask, record.array, data, record.checksum)
            segment.validate()
            array.append_addends(record.index, (segment,))

    def _create_segmented_array(self, record: _SegmentedArrayRecord) -> SegmentedArray:
        array = SegmentedArray(record.length, {})
        self.output_size += 8 * record.length
        for segment in record.segments:
            self._segment_records.append((array, segment))
            self.decoded_size += segment.array.decoded_size
            self.segments_size += compute_padded_size(segment.array.list_section_sizes())
        return array


def encode_partial(fields: PartialFields, dense: bool, joins_body: bool = True) -> list[Buffer]:
    root, moments_root = (node and tabulate_histograms(node) for node in (fields.root, fields.moments_root))
    header_fields = _Header(fields.coverage.serialize(), root, fields.splits, moments_root, fields.derived)
    writer = _FieldWriter()
    header = msgspec.msgpack.encode(header_fields, enc_hook=writer.add_field)
    if writer.arrays_by_position:
        writer.encode_arrays(dense)
        records = iter(writer.records)
        header = msgspec.msgpack.encode(header_fields, enc_hook=lambda _: next(records))
    if writer.long_arrays and not dense:
        release_sparse_payloads(writer.long_arrays)
    body = [writer.join_body()] if joins_body else writer.list_body_parts()
    head = b"".join([_PREFIX.pack(_MAGIC, FORMAT_VERSION, len(header), sum(map(len, body))), *pad_sections([header])])
    return [head, *body, _encode_checksum([head, *body]), *writer.list_segment_buffers()]


def _encode_checksum(content: list[Buffer]) -> bytes:
    return compute_checksum(content).to_bytes(_CHECKSUM_BYTES, "little")


def decode_partial(buffer: Buffer) -> PartialFields:
    try:
        return _decode_partial(memoryview(buffer).cast("B"))
    except (msgspec.DecodeError, ValueError, TypeError, IndexError, RecursionError, struct.error) as error:
        raise ProtocolError(f"malformed partial: {error}") from error
    finally:
        release_pages(buffer)


def _decode_partial(data: memoryview) -> PartialFields:
    magic, version, header_size, body_size = _PREFIX.unpack_from(data)
    check_format(magic == _MAGIC, "magic number")
    parts = SectionReader(data[_PREFIX.size :])
    header_data, body = parts.read_section(header_size), parts.read_section(body_size)
    if version not in (1, 2, 3, 4):
        check_format_version("the partial", version, FORMAT_VERSION)
    if version != 1:
        checksum = _encode_checksum([data[: len(data) - len(parts.remaining)]])
        check_format(parts.read_section(_CHECKSUM_BYTES) == checksum, "checksum")
    reader = _FieldReader()
    header = msgspec.msgpack.decode(header_data, type=_Header, dec_hook=reader.create_field)
    for size, limit in ((reader.output_size, MAX_OUTPUT_BYTES), (reader.decoded_size, MAX_DECODED_BYTES)):
        if size > limit:
            raise ProtocolError(f"the partial expands to {size:,} bytes; the limit is {limit:,} bytes")
    check_format(len(body) == body_size == reader.body_size and len(parts.remaining) == reader.segments_size, "size")
    reader.read_body(SectionReader(body))
    reader.read_segments(parts)
    coverage = BitMap.deserialize(header.coverage)
    check_format(not coverage or coverage.max() < INDEX_LIMIT, "chunk index")
    check_format(all(0 <= index < INDEX_LIMIT and index in coverage for index in header.splits), "split chunk")
    if version < FORMAT_VERSION:
        header.root, header.moments_root = migrate_trees(version, header.root, header.moments_root)
    if header.root is not None:
        header.root.validate(0)
        check_format(header.root.get_size() <= MAX_OUTPUT_BYTES, f"output size, above {MAX_OUTPUT_BYTES:,} bytes")
    if header.moments_root is not None:
        header.moments_root.validate(-1)  # Its root has the tree of the outputs as an item.
    return PartialFields(coverage, header.root, header.splits, header.moments_root, header.derived)
