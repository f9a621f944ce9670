"""Builds a basket index at its first use, in a scanner, so that it is stored and no executor has to build it."""

import asyncio

from cachetools import TTLCache
from msgspec.structs import replace

from livehist.events.identity import get_checksum_scope
from livehist.file_service.scanner_pool import DescribeTask, ScannerPool, TaskResult
from livehist.file_service.user_processes import UserSession
from livehist.model.catalog_messages import ScanDepth
from livehist.model.derived import is_derived_root
from livehist.model.files import FileRecord, StorageRoot

# Well below the timeout of a read. A lost index takes longer if its checksums need a pass over a large file.
MAX_WAIT_SECONDS = 8.0
RETRY_DELAY = 60.0
MAX_REQUEST_COUNT = 4096


class IndexRequests:
    def __init__(self, scanners: ScannerPool) -> None:
        self._scanners = scanners
        self._tasks = TTLCache[tuple[str, str, bytes], asyncio.Task[TaskResult]](MAX_REQUEST_COUNT, RETRY_DELAY)

    async def request_index(self, root: StorageRoot, file: FileRecord, session: UserSession | None = None) -> None:
        """Wait for one scan of `file`. If that fails or is too slow, the executor parses the file itself."""
        if root.index_directory is None or is_derived_root(root.name):  # User code has written derived files.
            return
        key = root.name, file.name, file.content_key
        if (task := self._tasks.get(key)) is None:
            root = replace(root, verifies_checksums=bool(get_checksum_scope(file.revisions)))  # As it was registered.
            scan = (session or self._scanners).run_task(DescribeTask(root, file.name, file.tree, ScanDepth.INDEX))
            task = self._tasks[key] = asyncio.create_task(scan)
        await asyncio.wait([task], timeout=MAX_WAIT_SECONDS)

    def close(self) -> None:
        for task in self._tasks.values():
            task.cancel()
