"""Makes a worker's file service yield to a short job that it starves. See journal/short-queries-under-load.md.

The daemon has a higher CPU priority than executors. Serving long jobs' reads can thus take a small worker's whole
core, and a scan then waits for that worker for as long as those jobs run.
"""

import asyncio
import math
from collections import Counter

from livehist.scheduling import constants
from livehist.scheduling.chunk_queue import ChunkQueue
from livehist.scheduling.slots import SlotScheduler

CLOSED_SECONDS = 2.0  # At most. The gate then stays open for as long as it was closed.
FREE_READ_COUNT = 4  # Per job, while the gate is closed. A trial needs no more.


class ServingGate:
    def __init__(self, slots: SlotScheduler) -> None:
        self._slots = slots
        self._starved_queue: ChunkQueue | None = None  # While the gate is closed.
        self._closed_at = self._open_until = -math.inf
        self._opened = asyncio.Event()
        self._read_counts = Counter[str]()  # By job ID, since the gate has closed.

    def update_state(self, now: float) -> None:
        if self._starved_queue is None:
            if now >= self._open_until and (queue := self._slots.find_starved_queue()):
                self._starved_queue, self._closed_at, self._opened = queue, now, asyncio.Event()
                self._read_counts.clear()
        elif now >= self._closed_at + CLOSED_SECONDS or not self._starved_queue.has_chunks:
            self._starved_queue, self._open_until = None, 2 * now - self._closed_at
            self._opened.set()

    async def wait_for_turn(self, job_id: str) -> None:
        """Delay a read of the job `job_id`, unless it is as urgent as the starved one."""
        if (queue := self._starved_queue) is None or not job_id or job_id == queue.spec.id:
            return
        self._read_counts[job_id] += 1
        is_urgent = constants.PREEMPTION_RATIO * self._slots.get_priority(job_id) > queue.priority
        if not is_urgent and self._read_counts[job_id] > FREE_READ_COUNT:
            await self._opened.wait()
