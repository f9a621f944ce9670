"""Partials of versions 2 to 5 have no segment groups: their header has each segment's record and checksum."""

from livehist.outputs.encoding.array_codec import ArrayRecord
from livehist.outputs.encoding.segment_groups import SegmentRecord

InlineRecord = tuple[int, bytes, ArrayRecord, int]  # Index, tile mask, record, checksum.


def build_segment_table(records: list[InlineRecord]) -> list[SegmentRecord]:
    return [SegmentRecord(position, array, checksum) for position, (_, _, array, checksum) in enumerate(records)]
