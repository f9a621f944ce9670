"""Makes a worker's file service yield to a short job that it starves. See journal/short-queries-under-load.md.

The daemon has a higher CPU priority than executors. Serving long jobs' reads can thus take a small worker's whole
core, and a scan then waits for that worker for as long as those jobs run.
"""

import asyncio
import math

from livehist.scheduling import constants
from livehist.scheduling.chunk_queue import ChunkQueue
from livehist.scheduling.slots import SlotScheduler

CLOSED_SECONDS = 2.0  # At most. The gate then stays open for as long as it was closed.


class ServingGate:
    def __init__(self, slots: SlotScheduler) -> None:
        self._slots = slots
        self._starved_queue: ChunkQueue | None = None  # While the gate is closed.
        self._closed_at = self._open_until = -math.inf
        self._opened = asyncio.Event()

    def update_state(self, now: float) -> None:
        if self._starved_queue is None:
            if now >= self._open_until and (queue := self._slots.find_starved_queue()):
                self._starved_queue, self._closed_at, self._opened = queue, now, asyncio.Event()
        elif now >= self._closed_at + CLOSED_SECONDS or not self._starved_queue.has_chunks:
            self._starved_queue, self._open_until = None, 2 * now - self._closed_at
            self._opened.set()

    async def wait_for_turn(self, job_id: str, priority: float) -> None:
        """Delay a read of the job `job_id`, unless its `priority` is nearly that of the starved one."""
        queue = self._starved_queue
        if queue and job_id not in ("", queue.spec.id) and constants.PREEMPTION_RATIO * priority <= queue.priority:
            await self._opened.wait()
