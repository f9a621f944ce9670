"""Manifests as blobs, and the leader's cache of them."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Sequence
from typing import NamedTuple
from weakref import WeakValueDictionary

from cachetools import LRUCache

from livehist.catalog.friends import list_with_friends
from livehist.catalog.manifest_codec import decode_manifest, encode_manifest
from livehist.events.identity import awaits_hashing
from livehist.model.codec import Buffer
from livehist.model.file_table import FileTable
from livehist.model.files import DatasetInfo, FileRecord, Manifest
from livehist.storage.blobs.replication import ReplicatedBlobStore
from livehist.tasks import run_gil_bound

MANIFEST_CACHE_BYTES = 512 << 20  # About 2 million files.
MAX_DECODED_FILES = 100_000  # Each takes about 1 kB.


class LoadedManifest(NamedTuple):
    table: FileTable
    content: Buffer  # As clients receive it: without credentials.


def _build_loaded_manifest(blob: str, content: Buffer) -> LoadedManifest:
    table = decode_manifest(blob, content)
    if table.stored.has_credentials:
        return LoadedManifest(table, encode_manifest(map(FileRecord.remove_credentials, table)))
    return LoadedManifest(table, content)


class ManifestStore:
    def __init__(self, blobs: ReplicatedBlobStore) -> None:
        self._blobs = blobs
        self._cache = LRUCache[str, LoadedManifest](MANIFEST_CACHE_BYTES, lambda loaded: len(loaded.content))
        self._decoded = LRUCache[str, Manifest](MAX_DECODED_FILES, lambda manifest: 1 + len(manifest.files))
        self._locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    @contextlib.asynccontextmanager
    async def store_manifest(
        self, name: str, owner: str, files: Sequence[FileRecord], blob_owner: str = "catalog"
    ) -> AsyncIterator[DatasetInfo]:
        """The manifest's blob is not collected inside the context."""
        content = await run_gil_bound(encode_manifest, files)
        loaded = await run_gil_bound(_build_loaded_manifest, name, content)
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
                loaded = await run_gil_bound(_build_loaded_manifest, blob, content)
                self._cache_manifest(blob, loaded)
            return loaded

    async def load_table(self, blob: str) -> FileTable:
        return (await self.load_manifest(blob)).table

    async def decode_files(self, blob: str) -> Manifest:
        if (manifest := self._decoded.get(blob)) is None:
            table = await self.load_table(blob)
            manifest = await run_gil_bound(lambda: Manifest(list(table)))
            if len(manifest.files) < MAX_DECODED_FILES:
                self._decoded[blob] = manifest
        return manifest

    def _cache_manifest(self, blob: str, loaded: LoadedManifest) -> None:
        if len(loaded.content) <= self._cache.maxsize:
            self._cache[blob] = loaded
