"""Python's garbage collector in a daemon. A full collection holds the GIL for about a second per 5 million objects."""

import asyncio
import gc
import sys

from livehist.tasks import get_time

# Small young generations keep each pause to a few milliseconds. Full collections never start by themselves.
_THRESHOLDS = (2000, 3, 2**31 - 1)
YOUNG_COLLECTIONS_PER_FULL = 333
MAX_SMALL_HEAP_BLOCKS = 3_000_000
MAX_DEFERRAL_SECONDS = 600.0
CHECK_INTERVAL_SECONDS = 1.0


def configure_collector() -> None:
    gc.freeze()
    gc.set_threshold(*_THRESHOLDS)
    gc.enable()


async def collect_periodically() -> None:
    """Defer full collections while outputs with millions of objects are in memory: peers would take it for a crash."""
    deadline = get_time() + MAX_DEFERRAL_SECONDS
    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        if gc.get_count()[2] >= YOUNG_COLLECTIONS_PER_FULL:
            if get_time() < deadline and sys.getallocatedblocks() > MAX_SMALL_HEAP_BLOCKS:
                continue
            gc.collect()
        deadline = get_time() + MAX_DEFERRAL_SECONDS
