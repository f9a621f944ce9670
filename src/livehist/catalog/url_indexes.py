"""The basket indexes of URLs that are under no storage root, and so have no index directory.

The masters store each as a blob, and workers fetch it by its digest like a code artifact. As everywhere, an index is a
cache: an executor that lacks it parses the file and, if its record has a content revision, hashes it.
"""

import asyncio
import contextlib
import functools
from collections.abc import Callable, Coroutine, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from cachetools import TTLCache

from livehist.catalog.friends import list_with_friends
from livehist.errors import UnavailableError
from livehist.model.codec import Buffer, decode, encode
from livehist.model.files import FileRecord
from livehist.storage.blobs.replication import ReplicatedBlobStore

MAX_CONCURRENT_WRITES = 32  # Each needs a connection to every other master.
RETENTION_SECONDS = 3600.0  # Of a table that no catalog entry has, for the queries that still read its files.
MAX_RECENT_SCANS = 100_000

IndexTable = dict[str, str]  # The name of the blob for each digest.


class UrlCache(NamedTuple):
    """The records, by (URL, tree), whose indexes are stored, and the function that adds an index to `table`."""

    known_files: Mapping[tuple[str, str], FileRecord]
    add_index: Callable[[str, bytes], Coroutine[None, None, None]]
    table: IndexTable


class UrlIndexes:
    """Has the table of each data set with such URLs, by the name of the table's blob, and one per running scan."""

    def __init__(self, blobs: ReplicatedBlobStore) -> None:
        self._blobs = blobs
        self._stored_tables: dict[str, IndexTable] = {}
        self._open_tables: dict[int, IndexTable] = {}
        # The last scan of each unregistered (URL, tree), and the blob of its index, which a stored table retains.
        self._recent_scans = TTLCache[tuple[str, str], tuple[FileRecord, str]](MAX_RECENT_SCANS, RETENTION_SECONDS / 2)
        self._write_permits = asyncio.Semaphore(MAX_CONCURRENT_WRITES)

    async def load_table(self, table_blob: str) -> None:
        self._stored_tables[table_blob] = {}
        with contextlib.suppress(UnavailableError):
            self._stored_tables[table_blob] = decode(await self._blobs.get(table_blob), IndexTable)

    def expire_table(self, table_blob: str) -> None:
        if table_blob:
            asyncio.get_running_loop().call_later(RETENTION_SECONDS, self._stored_tables.pop, table_blob, None)

    @contextlib.contextmanager
    def open_cache(self, table_blob: str = "", files: Sequence[FileRecord] = ()) -> Iterator[UrlCache]:
        """Start from a copy of the stored table of `files`, if any. No blob is collected until the context exits."""
        table = dict(self._stored_tables.get(table_blob, {}))
        known_files = {(file.replicas[0], file.tree): file for file in files if file.index_digest in table}
        self._open_tables[id(table)] = table
        try:
            yield UrlCache(known_files, functools.partial(self._add_index, table), table)
        finally:
            del self._open_tables[id(table)]

    @contextlib.contextmanager
    def open_recent_cache(self, urls: Iterable[tuple[str, str]]) -> Iterator[UrlCache]:
        """Like `open_cache`, but start from the recent scans of these (URL, tree)."""
        scans = {key: scan for key in urls if (scan := self._recent_scans.get(key))}
        with self.open_cache() as cache:
            cache.table.update((file.index_digest, blob) for file, blob in scans.values())
            yield cache._replace(known_files={key: file for key, (file, _) in scans.items()})

    async def retain_scans(self, cache: UrlCache, files: Sequence[FileRecord]) -> None:
        """Keep the indexes of unregistered `files` for their query, and for further ones."""
        self.expire_table(await self.store_table(cache, files))
        for file in files:
            if file.index_digest in cache.table:
                self._recent_scans[file.replicas[0], file.tree] = file, cache.table[file.index_digest]

    async def _add_index(self, table: IndexTable, digest: str, content: bytes) -> None:
        async with self._write_permits:
            blob = table[digest] = await self._blobs.put("catalog", [content])
        self._blobs.release(blob)

    async def store_table(self, cache: UrlCache, files: Sequence[FileRecord]) -> str:
        """Store the items of `cache` that `files` name. Return the name of the blob, or "" if there are none."""
        digests = (file.index_digest for file in list_with_friends(files))
        if not (used_table := {digest: cache.table[digest] for digest in digests if digest in cache.table}):
            return ""
        table_blob = await self._blobs.put("catalog", [encode(used_table)])
        self._stored_tables[table_blob] = used_table
        self._blobs.release(table_blob)
        return table_blob

    async def find_index(self, digest: str) -> Buffer | None:
        blob = next((table[digest] for table in self._stored_tables.values() if digest in table), None)
        return None if blob is None else await self._blobs.get(blob)

    def list_blobs(self) -> set[str]:
        tables = [*self._stored_tables.values(), *self._open_tables.values()]
        return set(self._stored_tables).union(*(table.values() for table in tables))

    def list_table_blobs(self, table_blob: str) -> list[str]:
        return [table_blob, *self._stored_tables.get(table_blob, {}).values()]
