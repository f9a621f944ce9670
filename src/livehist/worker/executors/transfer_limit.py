"""Flow control between a worker's executors and its daemon. See journal/executor-transfer.md."""

import asyncio
import math
import weakref
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass

MIN_LIMITED_BYTES = 4 << 20
MAX_UNMERGED_BYTES = 64 << 20  # Per `_SLOT_GROUP_SIZE` slots. The transfer that crosses it still starts.
RESERVATION_TIMEOUT_SECONDS = 0.25
_MIN_RESERVATION_COUNT = 2  # However large the partials are, one arrives while another is merged.
_SLOT_GROUP_SIZE = 16


@dataclass(eq=False)
class _Reservation:
    byte_count: int


class TransferLimit:
    """Large partials enter the daemon no faster than it merges and frees them.

    A reservation also ends if its transfer stalls, or if its buffer stays in use as the total of a job.
    """

    def __init__(self, slot_count: int) -> None:
        self._group_count = math.ceil(slot_count / _SLOT_GROUP_SIZE)
        self._reservations: set[_Reservation] = set()
        self._queue_lock = asyncio.Lock()
        self._released = asyncio.Event()

    async def run_transfer(self, byte_count: int, transfer: Callable[[], Awaitable[memoryview]]) -> memoryview:
        """`transfer` must return a view of an object that supports weak references."""
        loop, reservation = asyncio.get_running_loop(), await self._reserve_bytes(byte_count)

        def release_bytes() -> None:
            self._reservations.discard(reservation)
            self._released.set()

        def schedule_release() -> None:
            with suppress(RuntimeError):  # The loop is closed.
                loop.call_soon_threadsafe(release_bytes)

        stall_timer = loop.call_later(RESERVATION_TIMEOUT_SECONDS, release_bytes)
        payload = await transfer()
        stall_timer.cancel()
        loop.call_later(RESERVATION_TIMEOUT_SECONDS, release_bytes)
        weakref.finalize(payload.obj, schedule_release)
        return payload

    def _is_full(self) -> bool:
        return (
            len(self._reservations) >= _MIN_RESERVATION_COUNT * self._group_count
            and sum(item.byte_count for item in self._reservations) >= MAX_UNMERGED_BYTES * self._group_count
        )

    async def _reserve_bytes(self, byte_count: int) -> _Reservation:
        async with self._queue_lock:
            while self._is_full():
                self._released.clear()
                await self._released.wait()
            self._reservations.add(reservation := _Reservation(byte_count))
            return reservation
