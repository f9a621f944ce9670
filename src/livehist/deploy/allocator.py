"""glibc's allocator in a daemon, which receives, merges and frees partials of tens of megabytes in many threads.

By default each large buffer is mapped and faulted in anew, and each thread's arena retains its own freed arrays.
journal/executor-transfer.md has the measurements.
"""

import asyncio

from livehist.system.linux import libc

TRIM_INTERVAL_SECONDS = 60.0
_M_TRIM_THRESHOLD, _M_MMAP_MAX, _M_ARENA_MAX = -1, -4, -8


def configure_allocator() -> None:
    """Serve every thread and size from one heap, so that freed memory is reused. Call this before threads start."""
    for option, value in ((_M_ARENA_MAX, 1), (_M_MMAP_MAX, 0), (_M_TRIM_THRESHOLD, 1 << 30)):
        libc.mallopt(option, value)


async def trim_heap_periodically() -> None:
    """Return the heap's free pages to the kernel."""
    while True:
        await asyncio.sleep(TRIM_INTERVAL_SECONDS)
        await asyncio.to_thread(libc.malloc_trim, 0)
