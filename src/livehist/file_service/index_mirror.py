"""Copies basket indexes from the sub-master to a worker that lacks the site's index directory.

Without its stored index, a file can be identified only by reading all of it.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterable, Mapping

from cachetools import LRUCache

from livehist.errors import LivehistError, ReadError
from livehist.events.index.store import IndexStore, StoredIndex, decode_record, encode_record
from livehist.events.listing import resolve_location
from livehist.model.catalog_messages import GetStoredIndex
from livehist.model.chunks import Chunk
from livehist.model.files import FileRecord, StorageRoot
from livehist.transport.interface import Network

CALL_TIMEOUT_SECONDS = 5.0
MAX_CONCURRENT_CALLS = 4
_MAX_CACHED_FILE_COUNT = 100_000


def _open_store(root: StorageRoot, name: str, tree: str) -> IndexStore:
    return IndexStore(resolve_location(root.location, name), tree, root.index_directory)


def load_stored_index(root: StorageRoot, request: GetStoredIndex) -> bytes:
    if (stored := _open_store(root, request.name, request.tree).load()) is None:
        raise ReadError(f"{request.name} has no stored index")
    return encode_record(stored)


class IndexMirror:
    """`roots`, by name, are those whose `index_directory` is the worker's own."""

    def __init__(
        self, roots: Mapping[str, StorageRoot], network: Network, get_parent_address: Callable[[], str]
    ) -> None:
        self._roots = roots
        self._network = network
        self._get_parent_address = get_parent_address
        self._permits = asyncio.Semaphore(MAX_CONCURRENT_CALLS)
        self._fetches = LRUCache[tuple[str, str, bytes], asyncio.Task[None]](_MAX_CACHED_FILE_COUNT)

    async def fetch_indexes(self, chunks: Iterable[Chunk]) -> None:
        """Ask for each file's index once. After a failure, the worker builds its own."""
        main_files = {chunk.file.name: chunk.file for chunk in chunks}.values()
        files = [*main_files, *(part.file for file in main_files for part in file.friends)]
        tasks = [self._start_fetch(root, file) for file in files for root in file.replicas if root in self._roots]
        if pending_tasks := [task for task in tasks if not task.done()]:
            await asyncio.wait(pending_tasks)

    def _start_fetch(self, root_name: str, file: FileRecord) -> asyncio.Task[None]:
        if (key := (root_name, file.name, file.content_key)) not in self._fetches:
            self._fetches[key] = asyncio.create_task(self._fetch_index(self._roots[root_name], file))
        return self._fetches[key]

    async def _fetch_index(self, root: StorageRoot, file: FileRecord) -> None:
        request = GetStoredIndex(root.name, file.name, file.tree)
        with contextlib.suppress(LivehistError):
            async with self._permits:
                response = await self._network.call(self._get_parent_address(), request, timeout=CALL_TIMEOUT_SECONDS)
            if stored := decode_record(response.payload, StoredIndex):
                await asyncio.to_thread(lambda: _open_store(root, file.name, file.tree).save(stored))
