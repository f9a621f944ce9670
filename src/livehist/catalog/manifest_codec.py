"""The stored form of a manifest, and the form that clients receive."""

from typing import NamedTuple

from msgspec import Raw, Struct

from livehist.model.codec import Buffer, check_format_version, decode, encode
from livehist.model.files import MANIFEST_FORMAT_VERSION, FileRecord, Manifest


class LoadedManifest(NamedTuple):
    manifest: Manifest
    content: Buffer  # As clients receive it: without credentials.


class _EncodedManifest(Struct):
    files: list[Raw]
    format_version: int


def build_loaded_manifest(manifest: Manifest, content: Buffer) -> LoadedManifest:
    public_files = list(map(FileRecord.remove_credentials, manifest.files))
    return LoadedManifest(manifest, content if public_files == manifest.files else encode(Manifest(public_files)))


def decode_manifest(blob: str, content: Buffer) -> LoadedManifest:
    """Decode record by record: one call for a million files would hold the GIL for nearly the leader's lease."""
    manifest = decode(content, _EncodedManifest)
    check_format_version(f"manifest {blob}", manifest.format_version, MANIFEST_FORMAT_VERSION)
    return build_loaded_manifest(Manifest([decode(record, FileRecord) for record in manifest.files]), content)
