"""The records of the paths that this node has scanned, so that a repeated query needs only a `stat` of each."""

import asyncio
import os
from collections.abc import Iterable

import xxhash
from cachetools import LRUCache

from livehist.events.backends.local import read_stamps
from livehist.file_service.read_queue import ReadQueue
from livehist.model.catalog_messages import Descriptions, FileRequest
from livehist.model.codec import decode, encode
from livehist.model.files import FileRecord, StorageRoot

MAX_CACHED_BYTES = 32 << 20
STAT_TIMEOUT = 5.0  # After that, scanner processes find and report the files that hang.
_ENTRY_OVERHEAD_BYTES = 400


def sum_stamps(items: Iterable[tuple[str, bytes]]) -> int:
    """Return a hash of (name, stamp) pairs that ignores their order and their division among requests."""
    return sum(xxhash.xxh3_64_intdigest(stamp + b" " + os.fsencode(name)) for name, stamp in items) % 2**64


async def read_root_stamps(root: StorageRoot, names: list[str], queue: ReadQueue) -> list[bytes]:
    """Return no bytes for an absent file, and for all files if the root hangs."""
    try:
        async with asyncio.timeout(STAT_TIMEOUT):
            return await queue.run_call(lambda: read_stamps(root.location, names))
    except TimeoutError:
        return [b""] * len(names)


class RecentScans:
    def __init__(self) -> None:
        self._records = LRUCache[tuple[str, str, str], tuple[bytes, bytes]](
            MAX_CACHED_BYTES, lambda item: _ENTRY_OVERHEAD_BYTES + len(item[1])
        )

    def record_scan(self, root: StorageRoot, name: str, tree: str, stamp: bytes, file: FileRecord | None) -> None:
        """Without a `stamp` or a `file`, an earlier scan is forgotten."""
        self._records.pop(key := (root.name, name, tree), None)
        if stamp and file and len(content := encode(file)) < MAX_CACHED_BYTES // 2:
            self._records[key] = stamp, content

    async def split_files(
        self, root: StorageRoot, files: list[FileRequest], queue: ReadQueue
    ) -> tuple[Descriptions, list[FileRequest]]:
        """Return the records of those `files` that still have their stamps, and the other files."""
        known = {file[:2]: item for file in files if (item := self._records.get((root.name, *file[:2])))}
        if known:
            stamps = await read_root_stamps(root, [name for name, _ in known], queue)
            known = {key: item for (key, item), stamp in zip(known.items(), stamps, strict=True) if stamp == item[0]}
        stamp_sum = sum_stamps((name, stamp) for (name, _), (stamp, _) in known.items())
        descriptions = Descriptions([decode(item[1], FileRecord) for item in known.values()], stamp_sum=stamp_sum)
        return descriptions, [file for file in files if file[:2] not in known]
