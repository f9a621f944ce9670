"""An optional node-local cache of decompressed LZMA and zlib frames, shared by executors through a directory."""

import contextlib
import os
from collections.abc import Iterator

import xxhash

from livehist.errors import InvalidRequestError
from livehist.events.cache import write_cache_file
from livehist.model.codec import Buffer

SHARD_COUNT = 64

_CHECKSUM_SIZE = 8
_DISK_BLOCK_SIZE = 512


def _list_frames(shard_directory: str) -> Iterator[tuple[int, int, str]]:
    """Yield (last use, allocated bytes, path)."""
    with os.scandir(shard_directory) as entries:
        for entry in entries:
            with contextlib.suppress(FileNotFoundError):
                status = entry.stat()
                yield status.st_mtime_ns, max(status.st_size, status.st_blocks * _DISK_BLOCK_SIZE), entry.path


class FrameCache:
    """Keys are hashes of the compressed bytes, so no entry can be stale. Each shard evicts its least recently used."""

    def __init__(self, directory: str, capacity_bytes: int) -> None:
        self._directory = directory
        self._shard_capacity = capacity_bytes // SHARD_COUNT

    def _get_path(self, frame: memoryview) -> str:
        digest = xxhash.xxh3_128_intdigest(frame)
        return f"{self._directory}/frames-v1/{digest % SHARD_COUNT}/{digest:032x}"

    def load_content(self, frame: memoryview) -> memoryview | None:
        path = self._get_path(frame)
        try:
            with open(path, "rb", buffering=0) as file:
                data = memoryview(file.read())
            os.utime(path)
        except OSError:
            return None
        checksum, content = data[:_CHECKSUM_SIZE], data[_CHECKSUM_SIZE:]
        return content if checksum == xxhash.xxh3_64_digest(content) else None

    def save_content(self, frame: memoryview, content: Buffer) -> None:
        if len(content) > self._shard_capacity:
            return
        path = self._get_path(frame)
        with contextlib.suppress(OSError):
            write_cache_file(path, xxhash.xxh3_64_digest(content) + content)
            total_bytes = 0
            for _, byte_count, frame_path in sorted(_list_frames(os.path.dirname(path)), reverse=True):
                total_bytes += byte_count
                if total_bytes > self._shard_capacity:
                    os.unlink(frame_path)


# Off by default (journal/column-cache.md). It makes a repeated read of LZMA files about 70 times faster, but takes disk
# space on every worker and trusts whoever can write to the directory. Turn it on to edit and rerun over LZMA files.
_active_cache: FrameCache | None = None


def set_decompression_cache(directory: str | os.PathLike[str] | None, capacity_bytes: int = 4 << 30) -> None:
    """Keep this process's decompressed LZMA and zlib baskets in `directory`; None turns the cache off.

    Call it in the analysis function, before the first column is read.
    """
    global _active_cache
    if directory is not None and (not os.path.isabs(directory) or capacity_bytes <= 0):
        raise InvalidRequestError(f"{directory=} must be an absolute path and {capacity_bytes=} must be positive")
    _active_cache = None if directory is None else FrameCache(os.fspath(directory), capacity_bytes)


def get_active_cache() -> FrameCache | None:
    return _active_cache
