"""Manifests as blobs, and the leader's cache of them."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Sequence
from typing import NamedTuple
from weakref import WeakValueDictionary

from cachetools import LRUCache
from msgspec import Raw, Struct

from livehist.catalog.friends import list_with_friends
from livehist.events.identity import awaits_hashing
from livehist.model.codec import Buffer, check_format_version, decode, encode
from livehist.model.files import MANIFEST_FORMAT_VERSION, DatasetInfo, FileRecord, Manifest
from livehist.storage.blobs.replication import ReplicatedBlobStore
from livehist.tasks import run_gil_bound

# Counts encoded bytes; a decoded manifest takes about five times as many.
MANIFEST_CACHE_BYTES = 96 << 20


class LoadedManifest(NamedTuple):
    manifest: Manifest
    content: Buffer  # As clients receive it: without credentials.


class _EncodedManifest(Struct):
    files: list[Raw]
    format_version: int


def _build_loaded_manifest(manifest: Manifest, content: Buffer) -> LoadedManifest:
    public_files = list(map(FileRecord.remove_credentials, manifest.files))
    return LoadedManifest(manifest, content if public_files == manifest.files else encode(Manifest(public_files)))


def decode_manifest(blob: str, content: Buffer) -> LoadedManifest:
    """Decode record by record: one call for a million files would hold the GIL for nearly the leader's lease."""
    manifest = decode(content, _EncodedManifest)
    check_format_version(f"manifest {blob}", manifest.format_version, MANIFEST_FORMAT_VERSION)
    return _build_loaded_manifest(Manifest([decode(record, FileRecord) for record in manifest.files]), content)


class ManifestStore:
    def __init__(self, blobs: ReplicatedBlobStore) -> None:
        self._blobs = blobs
        self._cache = LRUCache[str, LoadedManifest](MANIFEST_CACHE_BYTES, lambda loaded: len(loaded.content))
        self._locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    @contextlib.asynccontextmanager
    async def store_manifest(
        self, name: str, owner: str, files: Sequence[FileRecord], blob_owner: str = "catalog"
    ) -> AsyncIterator[DatasetInfo]:
        """The manifest's blob is not collected inside the context."""
        manifest = await run_gil_bound(lambda: Manifest(sorted(files, key=lambda file: file.name)))
        content = await run_gil_bound(encode, manifest)
        loaded = await run_gil_bound(_build_loaded_manifest, manifest, content)
        counts = len(files), sum(file.entry_count for file in files), sum(file.size for file in files)
        unhashed_count = await run_gil_bound(
            lambda: sum(awaits_hashing(file.revisions) for file in list_with_friends(files))
        )
        blob = await self._blobs.put(blob_owner, [content])
        try:
            self._cache_manifest(blob, loaded)
            yield DatasetInfo(name, owner, blob, *counts, time.time(), unhashed_file_count=unhashed_count)
        finally:
            self._blobs.release(blob)

    async def load_manifest(self, blob: str) -> LoadedManifest:
        async with self._locks.setdefault(blob, asyncio.Lock()):
            if (loaded := self._cache.get(blob)) is None:
                content = await self._blobs.get(blob)
                loaded = await run_gil_bound(decode_manifest, blob, content)
                self._cache_manifest(blob, loaded)
            return loaded

    def _cache_manifest(self, blob: str, loaded: LoadedManifest) -> None:
        if len(loaded.content) <= self._cache.maxsize:
            self._cache[blob] = loaded
