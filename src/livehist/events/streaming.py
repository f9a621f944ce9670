"""Reads of many ranges of a file in parts of one size, for a process that sends them to another node."""

import contextlib
import threading
from collections.abc import Iterable, Iterator

from cachetools import LRUCache, cached

from livehist.errors import ReadError
from livehist.events.backends.interface import ByteRange
from livehist.events.backends.local import MIN_DENSE_RANGE_BYTES, LocalFile, PageCacheShare
from livehist.events.index.block_ranges import split_ranges
from livehist.events.sources import FileSource
from livehist.model.codec import Buffer

MAX_JOB_COUNT = 1024


@cached(LRUCache(MAX_JOB_COUNT), lock=threading.Lock())
def _get_page_cache_share(job_id: str) -> PageCacheShare:
    return PageCacheShare()


def _read_ranges(source: FileSource, ranges: list[ByteRange], is_direct: bool) -> list[Buffer]:
    if not isinstance(source.handle, LocalFile):
        return source.read_ranges(ranges)
    with contextlib.suppress(ReadError):  # `source` reopens the file, or names the fault.
        if is_direct:
            return source.handle.read_directly(ranges)
    return [source.read_concatenation(ranges)]


def _resize_buffers(buffers: Iterable[Buffer], size: int) -> Iterator[Buffer]:
    """Yield their concatenation in parts of `size` bytes, and then the rest. Only parts across buffers are copied."""
    views, free_bytes = list[memoryview](), size
    for view in (memoryview(buffer) for buffer in buffers):
        while len(view) >= free_bytes:
            yield b"".join([*views, view[:free_bytes]]) if views else view[:free_bytes]
            views, view, free_bytes = [], view[free_bytes:], size
        if view:
            views.append(view)
            free_bytes -= len(view)
    yield views[0] if len(views) == 1 else b"".join(views)


def stream_ranges(source: FileSource, ranges: list[ByteRange], part_bytes: int, job_id: str) -> Iterator[Buffer]:
    """Yield the bytes of `ranges` in parts of `part_bytes`, and then the rest.

    The page cache is read one part at a time. A disk gets all ranges at once, and direct I/O as from an executor.
    """
    is_direct, read_bytes = False, 0
    if isinstance(handle := source.handle, LocalFile) and (sample := ranges[len(ranges) // 2])[1]:
        is_dense = (byte_count := sum(size for _, size in ranges)) >= len(ranges) * MIN_DENSE_RANGE_BYTES
        is_direct = is_dense and not _get_page_cache_share(job_id).admit_read(handle, sample, byte_count)
        if not is_dense:  # For large ranges, the kernel's own readahead has cheaper pages.
            handle.start_readahead(ranges)
        read_bytes = 0 if is_direct else part_bytes
    groups = split_ranges(ranges, read_bytes)
    return _resize_buffers((item for group in groups for item in _read_ranges(source, group, is_direct)), part_bytes)
