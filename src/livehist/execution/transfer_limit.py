"""Flow control between a worker's executors and its daemon. See journal/executor-transfer.md."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import ExitStack
from typing import TypeVar

T = TypeVar("T")

MIN_LIMITED_BYTES = 4 << 20
MAX_EXCLUSIVE_SECONDS = 0.25
_SLOTS_PER_TRANSFER = 16


class TransferLimit:
    """Large partials enter the daemon one after another, so that each is merged before the next needs memory."""

    def __init__(self, slot_count: int) -> None:
        self._permits = asyncio.Semaphore(math.ceil(slot_count / _SLOTS_PER_TRANSFER))

    async def run_transfer(self, transfer: Callable[[], Awaitable[T]]) -> T:
        """An executor that stalls in its `transfer` delays the others by at most `MAX_EXCLUSIVE_SECONDS`."""
        await self._permits.acquire()
        permit = ExitStack()
        permit.callback(self._permits.release)
        permit.callback(asyncio.get_running_loop().call_later(MAX_EXCLUSIVE_SECONDS, permit.close).cancel)
        with permit:
            return await transfer()
