"""A semaphore whose waiters are admitted by priority."""

import asyncio
import contextlib
import heapq
import itertools
from collections.abc import AsyncIterator


class PrioritySemaphore:
    def __init__(self, permit_count: int) -> None:
        self._free_count = permit_count
        self._waiters: list[tuple[float, int, asyncio.Future[None]]] = []
        self._indexes = itertools.count()

    @contextlib.asynccontextmanager
    async def acquire(self, priority: float) -> AsyncIterator[None]:
        """The lowest `priority` goes first, and of equal ones the earliest call."""
        permit: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiters, (priority, next(self._indexes), permit))
        self._admit_waiters()
        try:
            await permit
            yield
        finally:
            self._free_count += not permit.cancelled()
            self._admit_waiters()

    def _admit_waiters(self) -> None:
        while self._free_count and self._waiters:
            if not (permit := heapq.heappop(self._waiters)[2]).cancelled():
                self._free_count -= 1
                permit.set_result(None)
