"""Threads for the large loads and view builds that a client waits for.

Unlike bulk threads, they have the event loop's priority: at a lower one, a build of 0.1 s took up to 3.4 s on busy
cores. See journal/loaded-failover.md.
"""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

from livehist.tasks import MIN_BULK_BYTES, run_in_thread_if_large

MAX_VIEW_THREADS = 4

T = TypeVar("T")
Ts = TypeVarTuple("Ts")

_EXECUTOR = ThreadPoolExecutor(MAX_VIEW_THREADS, "views")


async def run_in_view_thread(byte_count: int, function: Callable[[*Ts], T], *arguments: *Ts) -> T:
    """Like `run_in_thread_if_large`."""
    if byte_count < MIN_BULK_BYTES:
        return await run_in_thread_if_large(byte_count, function, *arguments)
    return await asyncio.get_running_loop().run_in_executor(_EXECUTOR, function, *arguments)
