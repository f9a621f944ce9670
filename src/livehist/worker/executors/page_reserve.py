"""Holds the memory that executors have freed until the next one grows. See journal/page-reserve.md.

A virtual machine with free page reporting returns free memory to its host every 2 s. Touching such a page again takes
over 20 times as long as clearing one that the host still backs.
"""

import asyncio
import ctypes
import mmap
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from livehist.system.linux import HUGE_PAGE_BYTES

MAX_BYTES_PER_SLOT = 256 << 20
HEADROOM_BYTES = 32 << 20  # Left free for each growing executor. It is also the reserve of an idle worker.
MAX_IDLE_SECONDS = 60.0
GROWTH_TIMEOUT_SECONDS = 0.05
MIN_POLL_SECONDS, MAX_POLL_SECONDS = 0.01, 0.25
_BALLOON_REPORTING_BIT = 5  # VIRTIO_BALLOON_F_REPORTING


def is_free_memory_reported() -> bool:
    paths = Path("/sys/bus/virtio/drivers/virtio_balloon").glob("virtio*/features")
    return any(path.read_text()[_BALLOON_REPORTING_BIT] == "1" for path in paths)


class PageReserve:
    """Keeps the sum of `byte_count` and the executors' memory at its recent maximum, up to `max_bytes`.

    `measure_executors` returns the executors' bytes and the number of those that run.
    """

    def __init__(self, max_bytes: int, measure_executors: Callable[[], tuple[int, int]]) -> None:
        self.byte_count = 0
        self._max_bytes = max_bytes
        self._measure_executors = measure_executors
        self._mapping = mmap.mmap(-1, max_bytes + HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
        with suppress(OSError):  # A kernel without huge pages.
            self._mapping.madvise(mmap.MADV_HUGEPAGE)
        self._offset = -ctypes.addressof(ctypes.c_char.from_buffer(self._mapping)) % HUGE_PAGE_BYTES
        self._peak_bytes = self._used_bytes = 0
        self._changed_at = 0.0
        self._change_expected = asyncio.Event()

    def expect_change(self) -> None:
        """Call this when an executor is about to grow or to end."""
        self._changed_at = time.monotonic()
        self._change_expected.set()

    def release_pages(self) -> bool:
        """Give up the reserve until executors have used that memory again. Return False if it is empty."""
        was_filled, self._peak_bytes = self.byte_count > 0, 0
        self._shrink_reserve(0)
        return was_filled

    async def adjust_continuously(self) -> None:
        while self._max_bytes:
            self._change_expected.clear()
            target_bytes, is_changing = self._compute_target()
            if target_bytes >= self.byte_count + HUGE_PAGE_BYTES:
                self._grow_reserve()
                await asyncio.sleep(0)
                continue
            self._shrink_reserve(target_bytes)
            with suppress(TimeoutError):
                async with asyncio.timeout(MIN_POLL_SECONDS if is_changing else MAX_POLL_SECONDS):
                    await self._change_expected.wait()

    def _compute_target(self) -> tuple[int, bool]:
        (used_bytes, run_count), now = self._measure_executors(), time.monotonic()
        if abs(used_bytes - self._used_bytes) >= HUGE_PAGE_BYTES:
            self._used_bytes, self._changed_at = used_bytes, now
        if not run_count and now > self._changed_at + MAX_IDLE_SECONDS:
            self._peak_bytes = min(self._peak_bytes, HEADROOM_BYTES)
        self._peak_bytes = min(max(self._peak_bytes, used_bytes), self._max_bytes)
        is_changing = now < self._changed_at + GROWTH_TIMEOUT_SECONDS
        return max(0, self._peak_bytes - used_bytes - is_changing * run_count * HEADROOM_BYTES), is_changing

    def _grow_reserve(self) -> None:
        """Add one huge page, which takes 0.3 ms, or 7 ms if the host has reclaimed it already."""
        start = self._offset + self.byte_count
        self._mapping[start : start + HUGE_PAGE_BYTES : mmap.PAGESIZE] = bytes(HUGE_PAGE_BYTES // mmap.PAGESIZE)
        self.byte_count += HUGE_PAGE_BYTES

    def _shrink_reserve(self, target_bytes: int) -> None:
        if (kept_bytes := target_bytes // HUGE_PAGE_BYTES * HUGE_PAGE_BYTES) < self.byte_count:
            self._mapping.madvise(mmap.MADV_DONTNEED, self._offset + kept_bytes, self.byte_count - kept_bytes)
            self.byte_count = kept_bytes
