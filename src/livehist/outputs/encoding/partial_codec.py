"""The stored and transmitted form of a partial.

In order: a fixed prefix; a MessagePack header, with the coverage and the nodes; a body, with the sections of the
header's lists, columns and short arrays; and the checksum of all that. This is the head. The segments of the long
arrays follow in groups, so that the head can be sent and merged before they exist. Everything is padded to 8 bytes.
Numbers are little-endian. Version 1 ends after the body.
"""

import contextlib
import itertools
import math
import struct
from collections.abc import Iterator
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
from msgspec import Meta, Struct
from pyroaring import BitMap

from livehist.errors import OutputError, ProtocolError
from livehist.migrations.outputs.segments import InlineRecord, build_segment_table
from livehist.migrations.outputs.trees import migrate_trees
from livehist.model.codec import Buffer, check_format_version
from livehist.model.derived import PartsByTarget
from livehist.model.subchunks import INDEX_LIMIT
from livehist.outputs.arrays.exact import ExactArray, ExactScalar
from livehist.outputs.arrays.segment import (
    SEGMENT_LENGTH,
    SEGMENT_TILE_COUNT,
    ArrivingSegment,
    Segment,
    count_tiles,
    list_missing_segments,
)
from livehist.outputs.arrays.segmented import (
    MIN_SEGMENTED_LENGTH,
    SegmentedArray,
    release_sparse_payloads,
    resolve_segments,
)
from livehist.outputs.encoding.array_codec import ArrayRecord, EncodedArray, Size, decode_arrays, encode_arrays
from livehist.outputs.encoding.plain import decode_integer, encode_integer
from livehist.outputs.encoding.sections import SectionReader, compute_padded_size, pad_sections
from livehist.outputs.encoding.segment_groups import SegmentReader, encode_group
from livehist.outputs.kernels.calls import join_buffers
from livehist.outputs.limits import MAX_DECODED_BYTES, MAX_INTEGER_BITS, MAX_OUTPUT_BYTES
from livehist.outputs.nodes.base import Fragment, FragmentRun, check_format
from livehist.outputs.nodes.mapping import AnyNode
from livehist.outputs.nodes.tabulation import tabulate_histograms
from livehist.system.checksum import compute_checksum
from livehist.system.spool import MIN_SPILLED_BYTES, allocate_buffer, release_pages, store_buffers

FORMAT_VERSION = 7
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
    is_run: bool = False  # From version 7 on.


class _SegmentedArrayRecord(Struct):
    """A MessagePack map, whereas `ArrayRecord` is an array. Segments with equal indexes are addends."""

    length: Size
    segments: list[Any]  # The index and the tile mask of each.


class _FieldWriter:
    """`add_field` collects the fields while the header is encoded. `encode_arrays` then completes their `records`."""

    def __init__(self) -> None:
        self.records: list[Struct | None] = []
        self.arrays_by_position: dict[int, ExactArray] = {}
        self.segments: list[Segment] = []
        self.decoded_size = 0  # Of the short arrays.
        self._sections_by_position: dict[int, list[Buffer]] = {}

    def add_field(self, field: ExactScalar | Fragment | ExactArray) -> Struct | None:
        position = len(self.records)
        if isinstance(field, ExactScalar):
            self.records.append(_ScalarRecord(encode_integer(field.numerator), field.shift, field.non_finite))
        elif isinstance(field, Fragment):
            self._sections_by_position[position] = [field.data]
            self.records.append(_FragmentRecord(field.rank, field.size, isinstance(field, FragmentRun)))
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
        self.decoded_size = sum(encoded.record.decoded_size for encoded in short_arrays)
        convert_array = SegmentedArray.wrap_array if dense else SegmentedArray.pack_on_use
        long_arrays = [convert_array(self.arrays_by_position[position]) for position in long_positions]
        if not dense:
            release_sparse_payloads(long_arrays)
        for position, array in zip(long_positions, long_arrays, strict=True):
            segments = array.list_segments()
            entries = [(index, np.packbits(segment.mask).tobytes()) for index, segment in segments]
            self.records[position] = _SegmentedArrayRecord(array.length, entries)
            self.segments += [segment for _, segment in segments]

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


class _FieldReader:
    """Creates empty fields while the header is decoded, and fills them once their total size has been checked."""

    def __init__(self, version: int, source_id: int) -> None:
        self._version = version
        self._source_id = source_id
        self._body_fields: list[tuple[Any, _FragmentRecord | ArrayRecord, list[int]]] = []
        self.segments: list[ArrivingSegment] = []
        self.inline_records: list[InlineRecord] = []
        self.output_size = 0
        self.decoded_size = 0
        self.body_size = 0

    def create_field(self, field_class: type, raw_record: Any) -> Any:
        if field_class is ExactScalar:
            scalar = msgspec.convert(raw_record, _ScalarRecord)
            return ExactScalar(decode_integer(scalar.numerator), scalar.shift, scalar.non_finite)
        if field_class is Fragment:
            fragment = msgspec.convert(raw_record, _FragmentRecord)
            fragment_class = FragmentRun if fragment.is_run else Fragment
            self._body_fields.append((fragment_class(fragment.rank, b""), fragment, [fragment.size]))
            self.output_size += 0 if fragment.is_run else fragment.size  # A run has prefixes, and does not expand.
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

    def _create_segmented_array(self, record: _SegmentedArrayRecord) -> SegmentedArray:
        array = SegmentedArray(record.length, {})
        self.output_size += 8 * record.length
        if self._version <= 5:
            self.inline_records += msgspec.convert(record.segments, list[InlineRecord])
            record.segments = [item[:2] for item in record.segments]
        for index, tile_mask in msgspec.convert(record.segments, list[tuple[Size, bytes]]):
            mask = np.unpackbits(np.frombuffer(tile_mask, np.uint8)).view(np.bool_)
            tile_limit = count_tiles(array.length - index * SEGMENT_LENGTH)
            is_inside = len(mask) == SEGMENT_TILE_COUNT and tile_limit > 0 and not mask[tile_limit:].any()
            check_format(is_inside, "segment position")
            self.segments.append(ArrivingSegment(mask, self._source_id, len(self.segments)))
            array.append_addends(index, (self.segments[-1],))
        return array


class PartEncoder:
    """Encodes `fields` in parts, whose concatenation is the encoded partial. Several threads may encode parts.

    With segments of more than twice `part_bytes`, part 0 is the head, and each other one is a group of that size.
    The fields must not change until the last part has been encoded. Unless `joins_body`, each section has a buffer.
    """

    def __init__(
        self, fields: PartialFields, part_bytes: float = math.inf, dense: bool = False, joins_body: bool = True
    ) -> None:
        root, moments_root = (node and tabulate_histograms(node) for node in (fields.root, fields.moments_root))
        header_fields = _Header(fields.coverage.serialize(), root, fields.splits, moments_root, fields.derived)
        writer = _FieldWriter()
        header = msgspec.msgpack.encode(header_fields, enc_hook=writer.add_field)
        if writer.arrays_by_position:
            writer.encode_arrays(dense)
            records = iter(writer.records)
            header = msgspec.msgpack.encode(header_fields, enc_hook=lambda _: next(records))
        body = [writer.join_body()] if joins_body else writer.list_body_parts()
        prefix = _PREFIX.pack(_MAGIC, FORMAT_VERSION, len(header), sum(map(len, body)))
        head = [b"".join([prefix, *pad_sections([header])]), *body]
        self._checksum = compute_checksum(head)
        self._head = [*head, self._checksum.to_bytes(_CHECKSUM_BYTES, "little")]
        self._segments = writer.segments
        self._groups = _divide_segments(writer.segments, part_bytes)
        self._decoded_sizes = {-1: writer.decoded_size}  # By part, after that of the body.

    def list_requirements(self) -> list[dict[int, int]]:
        """Return for each part how many segments of each source must have arrived."""
        requirements: list[dict[int, int]] = [{} for _ in self._groups]
        for counts, group in zip(requirements, self._groups, strict=True):
            for segment in list_missing_segments(self._segments[group]):
                counts[segment.source_id] = max(counts.get(segment.source_id, 0), segment.position + 1)
        return requirements

    def encode_part(self, index: int) -> list[Buffer]:
        segments = resolve_segments(self._segments[group := self._groups[index]])
        self._decoded_sizes[index] = sum(segment.content.record.decoded_size for segment in segments)
        if (decoded_size := sum(self._decoded_sizes.copy().values())) > MAX_DECODED_BYTES:
            raise OutputError(f"the exact sums need {decoded_size:,} bytes; the limit is {MAX_DECODED_BYTES:,}")
        return [*(() if index else self._head), *encode_group(segments, group.start, self._checksum)]


def _divide_segments(segments: list[Segment], part_bytes: float) -> list[slice]:
    offsets = list(itertools.accumulate((segment.estimate_size() for segment in segments), initial=0))
    if offsets[-1] <= 2 * part_bytes:
        return [slice(0, len(segments))]
    starts = [0]
    for position, offset in enumerate(offsets[:-1]):
        if offset - offsets[starts[-1]] >= part_bytes:
            starts.append(position)
    return list(itertools.starmap(slice, itertools.pairwise([0, *starts, len(segments)])))


@contextlib.contextmanager
def _open_content(buffer: Buffer) -> Iterator[memoryview]:
    try:
        yield memoryview(buffer).cast("B")
    except (msgspec.DecodeError, ValueError, TypeError, IndexError, RecursionError, struct.error) as error:
        raise ProtocolError(f"malformed partial: {error}") from error
    finally:
        release_pages(buffer)


def decode_first_part(buffer: Buffer, source_id: int) -> tuple[PartialFields, SegmentReader]:
    """The segments that `buffer` lacks are `ArrivingSegment`s, until `decode_later_part` has supplied them."""
    with _open_content(buffer) as data:
        return _decode_first_part(data, source_id)


def decode_later_part(segments: SegmentReader, buffer: Buffer) -> int:
    with _open_content(buffer) as data:
        return segments.read_groups(SectionReader(data))


def _decode_first_part(data: memoryview, source_id: int) -> tuple[PartialFields, SegmentReader]:
    magic, version, header_size, body_size = _PREFIX.unpack_from(data)
    check_format(magic == _MAGIC, "magic number")
    parts, checksum = SectionReader(data[_PREFIX.size :]), 0
    header_data, body = parts.read_section(header_size), parts.read_section(body_size)
    check_format_version("the partial", version, FORMAT_VERSION, oldest=1)
    if version != 1:
        checksum = compute_checksum([data[: len(data) - len(parts.remaining)]])
        check_format(parts.read_section(_CHECKSUM_BYTES) == checksum.to_bytes(_CHECKSUM_BYTES, "little"), "checksum")
    reader = _FieldReader(version, source_id)
    header = msgspec.msgpack.decode(header_data, type=_Header, dec_hook=reader.create_field)
    for size, limit in ((reader.output_size, MAX_OUTPUT_BYTES), (reader.decoded_size, MAX_DECODED_BYTES)):
        if size > limit:
            raise ProtocolError(f"the partial expands to {size:,} bytes; the limit is {limit:,} bytes")
    check_format(len(body) == body_size == reader.body_size, "size")
    reader.read_body(SectionReader(body))
    segments = SegmentReader(reader.segments, checksum, reader.decoded_size)
    segments.read_segments(build_segment_table(reader.inline_records), parts)
    segments.read_groups(parts)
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
    return PartialFields(coverage, header.root, header.splits, header.moments_root, header.derived), segments
