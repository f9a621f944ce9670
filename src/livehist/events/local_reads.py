"""An executor's reads of many ranges of a path, in the background and without the GIL."""

import _thread
import functools
import os
import queue
import weakref
from concurrent.futures import Future
from contextlib import suppress
from typing import Any

import numba
import numpy as np
from numpy.typing import NDArray

from livehist.errors import ReadError
from livehist.events.backends.local import (
    DIRECT_ALIGNMENT,
    MIN_DENSE_RANGE_BYTES,
    LocalFile,
    PageCacheShare,
    allocate_aligned_buffer,
)
from livehist.events.decoding.kernels import can_cache_kernels, merge_ranges
from livehist.events.sources import FileSource, ReadResult
from livehist.system.linux import get_fork_count, libc
from livehist.system.native_calls import call_address, get_function_address

THREAD_COUNT = 2  # The disk has a request while the other thread waits for the GIL.
MAX_GAP_BYTES = 4 << 10

_PREAD, _ADVISE = (get_function_address(libc, name) for name in ("pread", "posix_fadvise"))
_WILL_NEED = os.POSIX_FADV_WILLNEED
_page_cache_share = PageCacheShare()


@numba.njit(
    "boolean(int64, int64, int64, int64, int64[:, ::1], uint8[::1], boolean)", cache=can_cache_kernels(), nogil=True
)
def _read_extents(
    pread: int, advise: int, descriptor: int, file_size: int, extents: Any, buffer: Any, starts_readahead: bool
) -> bool:
    """Concatenate `extents` in `buffer`, and return whether that has succeeded. An extent may pass the file's end."""
    for index in range(len(extents) if starts_readahead else 0):
        call_address(advise, (descriptor, extents[index, 0], extents[index, 1], np.int64(_WILL_NEED)))
    address = np.int64(buffer.ctypes.data)
    for index in range(len(extents)):
        offset, size, read_size = extents[index, 0], extents[index, 1], np.int64(0)
        while read_size < min(size, file_size - offset):
            count = call_address(pread, (descriptor, address + read_size, size - read_size, offset + read_size))
            if count <= 0:
                return False
            read_size += count
        address += size
    return True


def _serve_reads(reads: "queue.SimpleQueue[weakref.ref[LocalRead]]") -> None:
    while True:
        if read := reads.get()():
            read.run_in_background()
            del read


@functools.lru_cache(maxsize=1)
def _get_queue(process_id: int) -> "queue.SimpleQueue[weakref.ref[LocalRead]]":
    """`threading` does not list these threads, so an analysis that counts or joins its own is unaffected."""
    reads: queue.SimpleQueue[weakref.ref[LocalRead]] = queue.SimpleQueue()
    with suppress(RuntimeError):  # Without a thread, each read runs when it is needed.
        for _ in range(THREAD_COUNT):
            _thread.start_new_thread(_serve_reads, (reads,))
    return reads


class LocalRead:
    """Implements `PendingRead`. It is not carried out if it is dropped before a thread is free."""

    def __init__(self, source: FileSource, ranges: NDArray[np.int64], is_needed_now: bool) -> None:
        assert isinstance(source.handle, LocalFile)
        self._handle, self._track_read = source.handle, source.track_read
        self._extents, self._positions, size = merge_ranges(ranges, MAX_GAP_BYTES)
        self._is_sparse = size < len(self._extents) * MIN_DENSE_RANGE_BYTES
        self._is_direct = not self._is_sparse and self._exceeds_page_cache(size, source.is_reused)
        if self._is_direct:
            self._extents, self._positions, size = merge_ranges(ranges, MAX_GAP_BYTES, DIRECT_ALIGNMENT)
        self._buffer = allocate_aligned_buffer(size) if self._is_direct else np.empty(size, np.uint8)
        self._fork_count = get_fork_count()
        self._future: Future[bool] | None = None
        if not is_needed_now:
            self._future = Future()
            _get_queue(os.getpid()).put(weakref.ref(self))

    def run_in_background(self) -> None:
        if self._future is not None and self._future.set_running_or_notify_cancel():
            is_read = False
            try:
                is_read = self._read_buffer()
            finally:
                self._future.set_result(is_read)

    def wait_for_result(self) -> ReadResult | None:
        # A child lacks the threads, and before Linux 5.9 a direct read can arrive only in the child's copy of a page.
        if self._fork_count != get_fork_count():
            return None
        is_read = self._read_buffer() if self._future is None or self._future.cancel() else self._future.result()
        return (self._buffer, self._positions) if is_read else None

    def _exceeds_page_cache(self, byte_count: int, is_reused: bool) -> bool:
        offset, size = self._extents[len(self._extents) // 2].tolist()
        with self._track_read:
            return not _page_cache_share.admit_read(self._handle, (offset, size), byte_count, is_reused)

    def _read_buffer(self) -> bool:
        size, starts_readahead = self._handle.size, self._is_sparse and len(self._extents) > 1
        for is_direct in (True, False) if self._is_direct else (False,):  # Some file systems refuse direct I/O.
            with suppress(ReadError), self._handle.open_descriptor(is_direct) as descriptor:
                if _read_extents(_PREAD, _ADVISE, descriptor, size, self._extents, self._buffer, starts_readahead):
                    return True
        return False
