"""The segments that follow the head of an encoded partial, in groups that can be sent and stored apart.

A group has a fixed prefix, a MessagePack table and the segments' sections. The checksum of the table is seeded with
that of the head, and the table has those of the segments, so a group fits no other partial.
"""

import struct
from collections.abc import Sequence

import msgspec
from msgspec import Struct

from livehist.errors import ProtocolError
from livehist.model.codec import Buffer
from livehist.outputs.arrays.segment import (
    MAX_BATCH_LENGTH,
    ArraySegment,
    ArrivingSegment,
    count_tiles,
    validate_segments,
)
from livehist.outputs.encoding.array_codec import ArrayRecord, Size
from livehist.outputs.encoding.sections import SectionReader, compute_padded_size, pad_sections
from livehist.outputs.limits import MAX_DECODED_BYTES
from livehist.outputs.nodes.base import check_format
from livehist.system.checksum import compute_checksum

_MAGIC = b"LHSG"
_PREFIX = struct.Struct("<4sIQ")  # Magic, table size, table checksum.


class SegmentRecord(Struct, array_like=True):
    """`position` counts the segments of all arrays, in the order of the head."""

    position: Size
    array: ArrayRecord
    checksum: int


def is_segment_group(content: Buffer) -> bool:
    """Return whether `content` continues an encoded partial."""
    return content[: len(_MAGIC)] == _MAGIC


def encode_group(segments: Sequence[ArraySegment], first_position: int, head_checksum: int) -> list[Buffer]:
    if not segments:
        return []
    records = [
        SegmentRecord(position, segment.content.record, segment.get_checksum())
        for position, segment in enumerate(segments, first_position)
    ]
    table = msgspec.msgpack.encode(records)
    prefix = _PREFIX.pack(_MAGIC, len(table), compute_checksum([table], head_checksum))
    return [b"".join([prefix, *pad_sections([table])]), *(item for part in segments for item in part.read_buffers())]


class SegmentReader:
    """Supplies `segments` in order. They stay encoded, and each is validated first, so that no merge fails halfway."""

    def __init__(self, segments: list[ArrivingSegment], head_checksum: int, decoded_size: int) -> None:
        self.read_count = 0
        self._missing = segments[::-1]  # A sum frees its addends, so the others are not kept here.
        self._head_checksum = head_checksum
        self._decoded_size = decoded_size

    def check_complete(self) -> None:
        check_format(not self._missing, "size")

    def read_groups(self, reader: SectionReader) -> None:
        while reader.remaining:
            magic, table_size, checksum = _PREFIX.unpack(reader.read_section(_PREFIX.size))
            table = reader.read_section(table_size)
            check_format(magic == _MAGIC and checksum == compute_checksum([table], self._head_checksum), "checksum")
            self.read_segments(msgspec.msgpack.decode(table, type=list[SegmentRecord]), reader)

    def read_segments(self, records: Sequence[SegmentRecord], reader: SectionReader) -> None:
        self._decoded_size += sum(record.array.decoded_size for record in records)
        if self._decoded_size > MAX_DECODED_BYTES:
            raise ProtocolError(
                f"the partial expands to {self._decoded_size:,} bytes; the limit is {MAX_DECODED_BYTES:,} bytes"
            )
        for start in range(0, len(records), MAX_BATCH_LENGTH):
            batch = enumerate(records[start : start + MAX_BATCH_LENGTH])
            validate_segments(segments := [self._read_segment(offset, record, reader) for offset, record in batch])
            for segment in segments:
                self._missing.pop().segment = segment
                self.read_count += 1

    def _read_segment(self, offset: int, record: SegmentRecord, reader: SectionReader) -> ArraySegment:
        """`offset` counts from the first missing segment."""
        check_format(record.position == self.read_count + offset and offset < len(self._missing), "segment position")
        arriving, size = self._missing[-1 - offset], compute_padded_size(record.array.list_section_sizes())
        check_format(0 < arriving.tile_count == count_tiles(record.array.length), "tile count")
        check_format(size <= len(reader.remaining), "size")
        return ArraySegment.from_buffer(arriving.mask, record.array, reader.read_section(size), record.checksum)
