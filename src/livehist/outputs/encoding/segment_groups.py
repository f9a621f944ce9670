"""The segments that follow the head of an encoded partial, in groups that can be sent and stored apart.

A group has a fixed prefix, a MessagePack table and the segments' sections. The checksum of the table is seeded with
that of the head, and the table has those of the segments, so a group fits no other partial.
"""

import struct
import threading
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
    """Supplies `segments`. They stay encoded, and each is validated first, so that no merge fails halfway.

    Several threads may read groups at once.
    """

    def __init__(self, segments: list[ArrivingSegment], head_checksum: int, decoded_size: int) -> None:
        self._missing = dict(enumerate(segments))  # A sum frees its addends, so the others are not kept here.
        self._head_checksum = head_checksum
        self._decoded_size = decoded_size
        self._lock = threading.Lock()

    def check_complete(self) -> None:
        """Every read must have returned."""
        check_format(not self._missing, "size")

    def read_groups(self, reader: SectionReader) -> int:
        """Return the position after that of the last segment."""
        end_position = 0
        while reader.remaining:
            magic, table_size, checksum = _PREFIX.unpack(reader.read_section(_PREFIX.size))
            table = reader.read_section(table_size)
            check_format(magic == _MAGIC and checksum == compute_checksum([table], self._head_checksum), "checksum")
            self.read_segments(records := msgspec.msgpack.decode(table, type=list[SegmentRecord]), reader)
            end_position = records[-1].position + 1 if records else end_position
        return end_position

    def read_segments(self, records: Sequence[SegmentRecord], reader: SectionReader) -> None:
        with self._lock:
            self._decoded_size += sum(record.array.decoded_size for record in records)
        if self._decoded_size > MAX_DECODED_BYTES:
            raise ProtocolError(
                f"the partial expands to {self._decoded_size:,} bytes; the limit is {MAX_DECODED_BYTES:,} bytes"
            )
        for start in range(0, len(records), MAX_BATCH_LENGTH):
            batch = [self._read_segment(record, reader) for record in records[start : start + MAX_BATCH_LENGTH]]
            validate_segments([segment for _, segment in batch])
            for arriving, segment in batch:
                arriving.segment = segment

    def _read_segment(self, record: SegmentRecord, reader: SectionReader) -> tuple[ArrivingSegment, ArraySegment]:
        if (arriving := self._missing.pop(record.position, None)) is None:
            raise ProtocolError(f"malformed partial: segment position {record.position} is unknown or repeated")
        size = compute_padded_size(record.array.list_section_sizes())
        check_format(0 < arriving.tile_count == count_tiles(record.array.length), "tile count")
        check_format(size <= len(reader.remaining), "size")
        data = reader.read_section(size)
        return arriving, ArraySegment.from_buffer(arriving.mask, record.array, data, record.checksum)
