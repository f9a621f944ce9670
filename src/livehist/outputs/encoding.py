"""The stored and transmitted form of a partial.

A fixed prefix is followed by a MessagePack header, with the coverage and the nodes, and by a body, with the sections
that the header's arrays and segments describe, in the same order. The header and each section are padded to 8 bytes.
Numbers are little-endian. A compressed body is one zstd frame.
"""

import struct
from typing import Annotated, Any

import msgspec
import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import astuple
from pyroaring import BitMap

from livehist.errors import OutputError, ProtocolError
from livehist.model.chunks import MAX_CHUNK_COUNT
from livehist.model.codec import Buffer, check_format_version, count_bytes
from livehist.outputs.compression import (
    compress_buffers,
    compress_tags,
    compute_max_frame_size,
    decompress_frame,
    decompress_tags,
)
from livehist.outputs.exact import MIN_PACKED_LENGTH, ExactArray, ExactScalar, drop_zero_terms, iter_pairs, widen_term
from livehist.outputs.kernels import Bytes, Floats, compute_max_packed_size, join_buffers, pack_pairs, unpack_pairs
from livehist.outputs.limits import MAX_DECODED_BYTES, MAX_INTEGER_BITS, MAX_OUTPUT_BYTES
from livehist.outputs.mapping import AnyNode
from livehist.outputs.migration import migrate_version_1
from livehist.outputs.nodes import Segment, check_format
from livehist.outputs.plain import decode_integer, encode_integer

FORMAT_VERSION = 2
_MAGIC = b"LHPT"
_PREFIX = struct.Struct("<4sHHQQ")  # Magic, version, is_compressed, header size, uncompressed body size.
_MAX_JOINED_BYTES = 2**16  # Smaller sections are copied into one buffer, to save system calls.
_MAX_TERM_COUNT = 256

Size = Annotated[int, Meta(ge=0, le=MAX_DECODED_BYTES)]


class _Header(Struct, array_like=True):
    coverage: bytes
    root: AnyNode | None


class _ScalarRecord(Struct, array_like=True):
    numerator: Annotated[bytes, Meta(max_length=MAX_INTEGER_BITS // 4)]
    shift: Annotated[int, Meta(ge=0, le=1074)]
    non_finite: float


class _SegmentRecord(Struct, array_like=True):
    rank: int
    size: Size


class _ArrayRecord(Struct, array_like=True):
    """`packed_sizes` has the sizes of the two sections of each pair of terms; if it is empty, each term is dense."""

    length: Size
    term_count: Annotated[int, Meta(ge=0, le=_MAX_TERM_COUNT)]
    has_carries: bool
    packed_sizes: list[tuple[Size, Size]]

    @property
    def decoded_size(self) -> int:
        return 8 * self.length * (self.term_count + self.has_carries)


class _LocalArrayRecord(_ArrayRecord):
    """Only `dense=True`, whose result is never stored, writes the flag for a second term of float32."""

    has_narrow_term: bool = False

    def list_dense_dtypes(self) -> list[type]:
        if self.has_narrow_term:
            check_format(self.term_count == 2 and not self.packed_sizes, "term count")
            return [np.float64, np.float32]
        return [] if self.packed_sizes else [np.float64] * self.term_count

    def compute_body_size(self) -> int:
        sizes = [size for pair in self.packed_sizes for size in pair]
        if sizes:
            check_format(len(self.packed_sizes) == (self.term_count + 1) // 2, "term count")
            check_format(self.length > 0 and max(sizes) <= compute_max_packed_size(self.length), "packed size")
        sizes += [np.dtype(dtype).itemsize * self.length for dtype in self.list_dense_dtypes()]
        return sum(map(_pad_size, sizes)) + 8 * self.length * self.has_carries


class _BodyWriter:
    """`add_field` collects the fields while the header is encoded. `pack_body` then completes their `records`."""

    def __init__(self, dense: bool) -> None:
        self.records: list[Struct] = []
        self.decoded_size = 0
        self.unpacked_pairs: list[tuple[_ArrayRecord, int, tuple[Floats, Floats]]] = []  # With their section's index.
        self._sections: list[Buffer] = []
        self._dense = dense

    def add_field(self, field: ExactScalar | Segment | ExactArray) -> Struct:
        if isinstance(field, ExactScalar):
            self.records.append(_ScalarRecord(encode_integer(field.numerator), field.shift, field.non_finite))
        elif isinstance(field, Segment):
            self._sections.append(field.data)
            self.records.append(_SegmentRecord(field.rank, len(field.data)))
        else:
            self.records.append(self._add_array(field))
        return self.records[-1]

    def pack_body(self) -> Buffer:
        """Return one buffer, since hashing, writing and sending each hand over the GIL once per buffer.

        The pairs are packed into that buffer, after enough space for all other sections, and then moved forward.
        """
        pairs = [pair for *_, pair in self.unpacked_pairs]
        start = count_bytes(self._sections) + 8 * len(self._sections)
        start += sum(compute_max_frame_size(len(high)) for high, _ in pairs)
        body = np.empty(start + sum(compute_max_packed_size(len(high)) for high, _ in pairs), np.uint8)
        tags, data = zip(*pack_pairs(pairs, body[start:]), strict=True)
        for (record, index, _), frame, packed in zip(self.unpacked_pairs, compress_tags(tags), data, strict=True):
            self._sections[index : index + 2] = frame, packed.data
            record.packed_sizes.append((len(frame), len(packed)))
        size = join_buffers(self.list_buffers(), body)
        self._sections.clear()  # Resizing invalidates the slices of `body`.
        body.resize(size, refcheck=False)
        return body.data

    def list_buffers(self) -> list[Buffer]:
        buffers: list[Buffer] = []
        for data in self._sections:
            section = memoryview(data).cast("B")
            for part in (section, bytes(-len(section) % 8)):
                if len(part) > _MAX_JOINED_BYTES:
                    buffers.append(part)
                elif buffers and isinstance(buffers[-1], bytearray):
                    buffers[-1].extend(part)
                elif part:
                    buffers.append(bytearray(part))
        return buffers

    def _add_array(self, array: ExactArray) -> _ArrayRecord:
        terms = drop_zero_terms(array.terms)
        record = _ArrayRecord(array.length, len(terms), array.carries is not None, [])
        self.decoded_size += record.decoded_size
        if self._dense:
            record = _LocalArrayRecord(*astuple(record))
            record.has_narrow_term = any(term.dtype == np.float32 for term in terms)
            self._sections += [term.data for term in terms]
        elif array.length < MIN_PACKED_LENGTH:
            self._sections += [widen_term(term).data for term in terms]
        else:
            for pair in iter_pairs(terms):
                self.unpacked_pairs.append((record, len(self._sections), pair))
                self._sections += [b"", b""]
        if array.carries is not None:
            self._sections.append(array.carries.tobytes())
        return record


class _BodyReader:
    """Creates empty fields while the header is decoded, and fills them once their total size has been checked."""

    def __init__(self) -> None:
        self._fields: list[tuple[Any, _SegmentRecord | _LocalArrayRecord]] = []
        self._remaining = memoryview(b"")
        self.output_size = 0
        self.decoded_size = 0
        self.body_size = 0

    def create_field(self, field_class: type, raw_record: Any) -> Any:
        if field_class is ExactScalar:
            scalar = msgspec.convert(raw_record, _ScalarRecord)
            return ExactScalar(decode_integer(scalar.numerator), scalar.shift, scalar.non_finite)
        if field_class is Segment:
            segment = msgspec.convert(raw_record, _SegmentRecord)
            self._fields.append((Segment(segment.rank, b""), segment))
            self.output_size += segment.size
            self.body_size += _pad_size(segment.size)
        else:
            array = msgspec.convert(raw_record, _LocalArrayRecord)
            self._fields.append((ExactArray(array.length), array))
            self.output_size += 8 * array.length
            self.decoded_size += array.decoded_size
            self.body_size += array.compute_body_size()
        return self._fields[-1][0]

    def fill_fields(self, body: memoryview) -> None:
        self._remaining = body
        pairs = []
        for field, record in self._fields:
            if isinstance(record, _SegmentRecord):
                field.data = bytes(self._read_section(record.size))
                continue
            for index, sizes in enumerate(record.packed_sizes):
                frame, data = map(self._read_section, sizes)
                pairs.append((field, frame, np.frombuffer(data, np.uint8), min(2, record.term_count - 2 * index)))
            field.buffers = [self._read_dense(record.length, dtype) for dtype in record.list_dense_dtypes()]
            if record.has_carries:
                field.carries = self._read_dense(record.length, np.int64)
        if pairs:
            _unpack_fields(pairs)

    def _read_section(self, size: int) -> memoryview:
        section, self._remaining = self._remaining[:size], self._remaining[_pad_size(size) :]
        return section

    def _read_dense(self, length: int, dtype: type) -> Any:
        values: Any = np.frombuffer(self._read_section(np.dtype(dtype).itemsize * length), dtype)
        # A small array is copied, so that it does not keep a large payload alive.
        is_shared = length >= MIN_PACKED_LENGTH and values.flags.writeable and values.flags.aligned
        return values if is_shared else values.copy()


def _unpack_fields(pairs: list[tuple[ExactArray, memoryview, Bytes, int]]) -> None:
    """Append the terms of each (array, compressed tags, data, term count) to its array."""
    arrays, frames, data, term_counts = zip(*pairs, strict=True)
    tags = decompress_tags(frames, [array.length for array in arrays])
    for array, terms in zip(arrays, unpack_pairs(list(zip(tags, data, term_counts, strict=True))), strict=True):
        array.buffers += terms
        if len(array.buffers) > 2:
            array.buffers = list(map(widen_term, array.buffers))


def _pad_size(size: int) -> int:
    return size + -size % 8


def encode_partial(coverage: BitMap, root: AnyNode | None, compress: bool, dense: bool) -> list[Buffer]:
    writer, fields = _BodyWriter(dense), _Header(coverage.serialize(), root)
    header = msgspec.msgpack.encode(fields, enc_hook=writer.add_field)
    if writer.decoded_size > MAX_DECODED_BYTES:
        raise OutputError(f"the exact sums need {writer.decoded_size:,} bytes; the limit is {MAX_DECODED_BYTES:,}")
    body = [writer.pack_body()] if writer.unpacked_pairs else writer.list_buffers()
    if writer.unpacked_pairs:
        records = iter(writer.records)
        header = msgspec.msgpack.encode(fields, enc_hook=lambda _: next(records))
    prefix = _PREFIX.pack(_MAGIC, FORMAT_VERSION, compress, len(header), sum(map(len, body)))
    if compress:
        body = compress_buffers(body)
    return [b"".join([prefix, header, bytes(-len(header) % 8)]), *body]


def decode_partial(buffer: Buffer) -> tuple[BitMap, AnyNode | None]:
    try:
        return _decode_partial(memoryview(buffer).cast("B"))
    except (msgspec.DecodeError, ValueError, TypeError, IndexError, RecursionError, struct.error) as error:
        raise ProtocolError(f"malformed partial: {error}") from error


def _decode_partial(data: memoryview) -> tuple[BitMap, AnyNode | None]:
    magic, version, is_compressed, header_size, body_size = _PREFIX.unpack_from(data)
    check_format(magic == _MAGIC, "magic number")
    if version != 1:
        check_format_version("the partial", version, FORMAT_VERSION)
    body_start = _PREFIX.size + _pad_size(header_size)
    check_format(is_compressed <= 1 and body_start <= len(data), "prefix")
    reader = _BodyReader()
    header_data = data[_PREFIX.size : _PREFIX.size + header_size]
    header = msgspec.msgpack.decode(header_data, type=_Header, dec_hook=reader.create_field)
    for size, limit in ((reader.output_size, MAX_OUTPUT_BYTES), (reader.decoded_size, MAX_DECODED_BYTES)):
        if size > limit:
            raise ProtocolError(f"the partial expands to {size:,} bytes; the limit is {limit:,} bytes")
    check_format(body_size == reader.body_size, "body size")
    body = decompress_frame(data[body_start:], body_size).data if is_compressed else data[body_start:]
    check_format(len(body) == body_size, "body size")
    reader.fill_fields(body)
    coverage = BitMap.deserialize(header.coverage)
    check_format(not coverage or coverage.max() < MAX_CHUNK_COUNT, "chunk index")
    if header.root is not None:
        header.root.validate(0)
        if version == 1:
            header.root = migrate_version_1(header.root)
        check_format(header.root.get_size() <= MAX_OUTPUT_BYTES, f"output size, above {MAX_OUTPUT_BYTES:,} bytes")
    return coverage, header.root
