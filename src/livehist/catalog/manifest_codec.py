"""Manifests as bytes, which masters store and clients receive."""

from collections.abc import Iterable

from msgspec import Struct

from livehist.migrations.catalog.manifests import read_manifest_version_1
from livehist.model.codec import Buffer, check_format_version, decode
from livehist.model.file_table import MANIFEST_FORMAT_VERSION, UNCOMPRESSED_FORMAT_VERSION, FileTable, StoredManifest
from livehist.model.files import FileRecord


class _Header(Struct):
    format_version: int


def encode_manifest(files: Iterable[FileRecord]) -> bytes:
    return FileTable.from_files(files).encode()


def decode_manifest(blob: str, content: Buffer) -> FileTable:
    """The table refers to `content`."""
    if (version := decode(content, _Header).format_version) == 1:
        return read_manifest_version_1(content)
    check_format_version(f"manifest {blob}", version, MANIFEST_FORMAT_VERSION, oldest=UNCOMPRESSED_FORMAT_VERSION)
    return FileTable(decode(content, StoredManifest))
