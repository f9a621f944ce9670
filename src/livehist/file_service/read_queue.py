"""Blocking reads for one storage root, with a bound on the bytes that are being read or sent."""

import asyncio
import contextlib
import weakref
from collections import deque
from collections.abc import Callable, Hashable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import numpy as np

from livehist.errors import ReadError
from livehist.file_service.remote import READ_TIMEOUT
from livehist.model.codec import Buffer, count_bytes

T = TypeVar("T")

THREAD_COUNT = 8
MAX_BYTES_IN_FLIGHT = 512 << 20
# Charged for a small read too, which bounds the number of reads that wait for a hung disk.
MIN_RESERVED_BYTES = 1 << 20


class ReadQueue:
    """Has its own threads, so that a hung disk blocks neither other storage roots nor the daemon's merges.

    Waiting reads take turns by job, so that on an overloaded node a trial does not queue behind all reads of a scan.
    """

    def __init__(self) -> None:
        self._threads = ThreadPoolExecutor(THREAD_COUNT, "file-service")
        self._free_bytes = MAX_BYTES_IN_FLIGHT
        self._free_thread_count = THREAD_COUNT
        self._waiters_by_job: dict[Hashable, deque[tuple[int, asyncio.Future[None]]]] = {}  # The next job is first.

    async def run_call(self, function: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._threads, function)

    async def run_read(
        self, expected_byte_count: int, read: Callable[[], list[Buffer]], job: Hashable = None
    ) -> list[Buffer]:
        """Return the buffers of `read`. Their bytes count as in flight until the transport drops the first."""
        loop = asyncio.get_running_loop()
        reserved_bytes = max(expected_byte_count, MIN_RESERVED_BYTES)
        await self._wait_for_turn(job, reserved_bytes)

        def schedule_release(byte_count: int) -> None:
            with contextlib.suppress(RuntimeError):  # The loop is closed.
                loop.call_soon_threadsafe(self._release_resources, byte_count, 0)

        def read_content() -> list[Buffer]:
            try:
                buffers = read() or [b""]
            except BaseException:
                schedule_release(reserved_bytes)
                raise
            held_bytes = min(reserved_bytes, max(count_bytes(buffers), MIN_RESERVED_BYTES))
            if held_bytes < reserved_bytes:
                schedule_release(reserved_bytes - held_bytes)
            first = np.frombuffer(buffers[0], np.uint8)  # Unlike bytes, it supports weak references.
            weakref.finalize(first, schedule_release, held_bytes)
            return [first.data, *buffers[1:]]

        # A cancelled read must still run, since only then is its reservation released.
        future = loop.run_in_executor(self._threads, read_content)
        future.add_done_callback(lambda _: self._release_resources(0, 1))
        return await asyncio.shield(future)

    def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)

    async def _wait_for_turn(self, job: Hashable, byte_count: int) -> None:
        """Reserve a thread and `byte_count`."""
        self._waiters_by_job.setdefault(job, deque()).append((byte_count, waiter := asyncio.Future[None]()))
        self._release_resources(0, 0)
        try:
            async with asyncio.timeout(READ_TIMEOUT):
                await waiter
        except BaseException as error:
            self._release_resources(*(0, 0) if waiter.cancelled() else (byte_count, 1))
            if isinstance(error, TimeoutError):
                raise ReadError(f"the file service was busy with other reads for {READ_TIMEOUT:g} s") from None
            raise

    def _release_resources(self, byte_count: int, thread_count: int) -> None:
        self._free_bytes += byte_count
        self._free_thread_count += thread_count
        while self._waiters_by_job:
            job, waiters = next(iter(self._waiters_by_job.items()))
            byte_count, waiter = waiters[0]
            if not waiter.cancelled():
                if byte_count > self._free_bytes or not self._free_thread_count:
                    return
                self._free_bytes -= byte_count
                self._free_thread_count -= 1
                waiter.set_result(None)
                self._waiters_by_job[job] = self._waiters_by_job.pop(job)
            waiters.popleft()
            if not waiters:
                del self._waiters_by_job[job]
