"""Earlier versions of a manifest."""

from msgspec import Raw, Struct

from livehist.model.codec import Buffer, decode
from livehist.model.file_table import FileTable
from livehist.model.files import FileRecord


class _RecordList(Struct):
    files: list[Raw]


def read_manifest_version_1(content: Buffer) -> FileTable:
    """Decode record by record: one call for a million files would hold the GIL for nearly the leader's lease."""
    return FileTable.from_files(decode(record, FileRecord) for record in decode(content, _RecordList).files)
