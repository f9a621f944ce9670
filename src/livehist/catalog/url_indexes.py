"""The basket indexes of URLs that are under no storage root, and so have no index directory.

The masters store each as a blob, and workers fetch it by its digest like a code artifact. As everywhere, an index is a
cache: an executor that lacks it hashes the whole file.
"""

import asyncio
import contextlib
from collections.abc import Iterator, Sequence

from livehist.errors import UnavailableError
from livehist.model.codec import Buffer, decode, encode
from livehist.model.files import FileRecord
from livehist.storage.blobs.replication import ReplicatedBlobStore

MAX_CONCURRENT_WRITES = 32  # Each needs a connection to every other master.

IndexTable = dict[str, str]  # The name of the blob for each digest.


class UrlIndexes:
    """Has the table of each data set with such URLs, by the name of the table's blob, and one per running scan."""

    def __init__(self, blobs: ReplicatedBlobStore) -> None:
        self._blobs = blobs
        self._stored_tables: dict[str, IndexTable] = {}
        self._open_tables: dict[int, IndexTable] = {}
        self._write_permits = asyncio.Semaphore(MAX_CONCURRENT_WRITES)

    async def load_table(self, table_blob: str) -> None:
        self._stored_tables[table_blob] = {}
        with contextlib.suppress(UnavailableError):
            self._stored_tables[table_blob] = decode(await self._blobs.get(table_blob), IndexTable)

    def drop_table(self, table_blob: str) -> None:
        self._stored_tables.pop(table_blob, None)

    @contextlib.contextmanager
    def open_table(self, previous_table_blob: str) -> Iterator[IndexTable]:
        """Yield a copy of a stored table, or an empty one. Its blobs are not collected until the context exits."""
        table = dict(self._stored_tables.get(previous_table_blob, {}))
        self._open_tables[id(table)] = table
        try:
            yield table
        finally:
            del self._open_tables[id(table)]

    async def add_index(self, table: IndexTable, digest: str, content: bytes) -> None:
        async with self._write_permits:
            blob = table[digest] = await self._blobs.put("catalog", [content])
        self._blobs.release(blob)

    async def store_table(self, table: IndexTable, files: Sequence[FileRecord]) -> str:
        """Store the items of `table` that `files` name. Return the name of the blob, or "" if there are none."""
        if not (used_table := {file.index_digest: table[file.index_digest] for file in files if file.index_digest}):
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
