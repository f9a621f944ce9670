"""Optional work that a daemon does on the cores of its idle slots."""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress

from livehist.errors import LivehistError
from livehist.tasks import cancel_tasks

MAX_TASK_COUNT = 4096
MAX_CONCURRENT_TASK_COUNT = 4  # Each holds up to two requests' bytes in the daemon.
BUSY_TIME_FRACTION = 0.03
POLL_SECONDS = 0.05
TASK_TIMEOUT_SECONDS = 60.0

logger = logging.getLogger(__name__)


class IdleQueue:
    """While all slots are busy, tasks get `BUSY_TIME_FRACTION` of the slots' time, so that they still progress."""

    def __init__(self, slot_count: int) -> None:
        self._slot_count = slot_count
        self._busy_slot_count = 0
        self._queued: deque[Callable[[], Awaitable[None]]] = deque(maxlen=MAX_TASK_COUNT)
        self._running: set[asyncio.Task[None]] = set()
        self._dispatcher: asyncio.Task[None] | None = None
        self._budget_seconds = 0.0
        self._task_seconds = 0.2  # Of the last task.
        self._peak_slot_count = 0  # Since the last poll. The gap between two runs is not idle time.

    @contextmanager
    def occupy_slot(self) -> Iterator[None]:
        self._busy_slot_count += 1
        self._peak_slot_count = max(self._peak_slot_count, self._busy_slot_count)
        try:
            yield
        finally:
            self._busy_slot_count -= 1

    def add_task(self, task: Callable[[], Awaitable[None]]) -> None:
        """A full queue drops its oldest task."""
        self._queued.append(task)
        if self._dispatcher is None or self._dispatcher.done():
            self._dispatcher = asyncio.create_task(self._dispatch_tasks())

    async def wait_until_empty(self) -> None:
        if self._dispatcher is not None:
            await asyncio.wait([self._dispatcher])

    async def close(self) -> None:
        if self._dispatcher is not None:
            self._dispatcher.cancel()
        await self.wait_until_empty()

    async def _dispatch_tasks(self) -> None:
        try:
            while self._queued or self._running:
                self._peak_slot_count = self._busy_slot_count
                await asyncio.sleep(POLL_SECONDS)
                allowed_count = min(self._slot_count - self._peak_slot_count, MAX_CONCURRENT_TASK_COUNT)
                if allowed_count <= 0 and not self._running:
                    self._budget_seconds += BUSY_TIME_FRACTION * self._slot_count * POLL_SECONDS
                    if self._budget_seconds >= self._task_seconds:
                        self._budget_seconds, allowed_count = 0.0, 1
                while self._queued and len(self._running) < allowed_count:
                    self._running.add(task := asyncio.create_task(self._run_task(self._queued.popleft())))
                    task.add_done_callback(self._running.remove)
        finally:
            await cancel_tasks(self._running)

    async def _run_task(self, task: Callable[[], Awaitable[None]]) -> None:
        start_time = time.monotonic()
        try:
            with suppress(LivehistError, TimeoutError):  # A query that needs the file reports these.
                async with asyncio.timeout(TASK_TIMEOUT_SECONDS):
                    await task()
        except Exception:
            logger.exception("a background task failed")
        self._task_seconds = time.monotonic() - start_time
