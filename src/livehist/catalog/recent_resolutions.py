"""The leader's answers to `ResolveFiles`, which stay valid while the same roots serve files with the same stamps."""

import glob
from collections.abc import Hashable, Mapping, Sequence
from typing import NamedTuple

from cachetools import LRUCache

from livehist.model.catalog_messages import Descriptions, FileRequest
from livehist.model.codec import encode
from livehist.model.files import FilePattern

MAX_CACHED_BYTES = 64 << 20
_ENTRY_OVERHEAD_BYTES = 1000


class FileStamps(NamedTuple):
    """`files_by_root` has each scanned root with an encoded `list[FileRequest]`."""

    files_by_root: dict[str, bytes]
    stamp_sum: int


def collect_stamps(patterns: Sequence[FilePattern], descriptions: Mapping[str, Descriptions]) -> FileStamps | None:
    """Return None if a pattern may come to match another file, or if a stamp does not identify a file."""
    total = Descriptions()
    for item in descriptions.values():
        total.extend(item)
    if total.stamp_sum is None or any(item.local_path or glob.has_magic(item.pattern) for item in patterns):
        return None
    files = {root: [FileRequest(file.name, file.tree) for file in item.files] for root, item in descriptions.items()}
    return FileStamps({root: encode(requests) for root, requests in files.items()}, total.stamp_sum)


class RecentResolution(NamedTuple):
    stamps: FileStamps
    manifest_blob: str
    encoded_resolution: bytes

    def count_bytes(self) -> int:
        contents = [self.encoded_resolution, *self.stamps.files_by_root.values()]
        return min(MAX_CACHED_BYTES, _ENTRY_OVERHEAD_BYTES + sum(map(len, contents)))


def create_resolution_cache() -> LRUCache[Hashable, RecentResolution]:
    return LRUCache(MAX_CACHED_BYTES, RecentResolution.count_bytes)
