"""The order and the limits of one storage root's reads for other nodes. See journal/served-reads.md."""

import asyncio
import contextlib
import random
import weakref
from collections import deque
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import TypeVar

from livehist.errors import ReadError
from livehist.file_service.remote import READ_TIMEOUT
from livehist.tasks import get_time
from livehist.transport.interface import Reply

T = TypeVar("T")

# Reads that have started share the CPU and the link equally, so only few may be active.
MIN_ACTIVE_READ_COUNT = 8
ACTIVE_SECONDS = 2.0  # A read then lets another start, since its receiver or its link may be the slow part.
MAX_BYTES_IN_FLIGHT = 512 << 20
# Charged for a small read too, which bounds the number of reads that wait for a hung disk.
MIN_RESERVED_BYTES = 1 << 20
MIN_PRIORITY = 1e-6


class Permit:
    """One read's share of its queue. It is also released with its last reference, in any thread."""

    def __init__(self, loop: asyncio.AbstractEventLoop, usage: "_Usage", release: Callable[[], None]) -> None:
        self._usage = usage
        self.release = weakref.finalize(self, _call_soon, loop, release)
        self.release.atexit = False

    def reserve_bytes(self, byte_count: int) -> None:
        """Raise the size of this read to `byte_count`. That can exceed the queue's limit, and then delays others."""
        self._usage.byte_count = max(byte_count, self._usage.byte_count)


@dataclass(eq=False)
class _Usage:
    byte_count: int = MIN_RESERVED_BYTES


def _call_soon(loop: asyncio.AbstractEventLoop, function: Callable[[], None]) -> None:
    with contextlib.suppress(RuntimeError):  # The loop is closed.
        loop.call_soon_threadsafe(function)


class ReadQueue:
    """Has its own threads, so that a hung disk blocks neither other storage roots nor the daemon's merges.

    The next read is drawn by lottery among the waiting jobs, so each gets turns in proportion to its priority.
    """

    def __init__(self, core_count: int = 1) -> None:
        self._max_active_count = max(MIN_ACTIVE_READ_COUNT, 2 * core_count)
        self._threads = ThreadPoolExecutor(self._max_active_count, "file-service")
        self._usages: set[_Usage] = set()
        self._active_usages: set[_Usage] = set()
        self._waiters_by_job: dict[str, deque[tuple[float, asyncio.Future[Permit]]]] = {}  # With their priorities.
        self._admitted_at = 0.0
        self._random = random.Random(0)

    async def run_call(self, function: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._threads, function)

    async def serve_read(self, job_id: str, priority: float, read: Callable[[Permit], Awaitable[Reply]]) -> Reply:
        """Return the reply of `read`, which must keep its permit until its bytes are sent.

        One that has to wait is deferred, so it neither times out behind more urgent reads, nor outlives its caller.
        """

        async def read_with_permit(permit: Permit | None) -> Reply:
            permit = permit or await self._wait_for_permit(job_id, priority)
            try:
                return await read(permit)
            except BaseException:
                permit.release()  # The traceback refers to it.
                raise

        if self._has_capacity() and not self._waiters_by_job:
            return await read_with_permit(self._create_permit())
        return Reply(deferred=asyncio.create_task(read_with_permit(None)))

    def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)

    def _has_capacity(self) -> bool:
        return (
            len(self._active_usages) < self._max_active_count
            and sum(usage.byte_count for usage in self._usages) < MAX_BYTES_IN_FLIGHT
        )

    def _create_permit(self) -> Permit:
        def deactivate_read() -> None:
            self._active_usages.discard(usage)
            self._admit_reads()

        def finish_read() -> None:
            timer.cancel()
            self._usages.remove(usage)
            deactivate_read()

        loop, usage, self._admitted_at = asyncio.get_running_loop(), _Usage(), get_time()
        self._usages.add(usage)
        self._active_usages.add(usage)
        timer = loop.call_later(ACTIVE_SECONDS, deactivate_read)
        return Permit(loop, usage, finish_read)

    async def _wait_for_permit(self, job_id: str, priority: float) -> Permit:
        waiter, weight = asyncio.Future[Permit](), priority if MIN_PRIORITY < priority < 1e12 else MIN_PRIORITY
        self._waiters_by_job.setdefault(job_id, deque()).append((weight, waiter))
        self._admit_reads()
        try:
            while not (await asyncio.wait([waiter], timeout=READ_TIMEOUT))[0]:
                if get_time() >= self._admitted_at + READ_TIMEOUT:
                    raise ReadError(f"the file service was busy with other reads for {READ_TIMEOUT:g} s")
            return waiter.result()
        finally:
            waiter.cancel()

    def _admit_reads(self) -> None:
        while self._waiters_by_job and self._has_capacity():
            weights = [waiters[-1][0] for waiters in self._waiters_by_job.values()]
            (job_id,) = self._random.choices(list(self._waiters_by_job), weights)
            if not (waiter := self._waiters_by_job[job_id].popleft()[1]).cancelled():
                waiter.set_result(self._create_permit())
            if not self._waiters_by_job[job_id]:
                del self._waiters_by_job[job_id]
