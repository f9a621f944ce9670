"""Blocking reads for one storage root, with a bound on the bytes that are being read or sent."""

import asyncio
import contextlib
import weakref
from collections.abc import Callable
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
    """Has its own threads, so that a hung disk blocks neither other storage roots nor the daemon's merges."""

    def __init__(self) -> None:
        self._threads = ThreadPoolExecutor(THREAD_COUNT, "file-service")
        self._free_bytes = MAX_BYTES_IN_FLIGHT
        self._reservation_lock = asyncio.Lock()
        self._released = asyncio.Event()

    async def run_call(self, function: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._threads, function)

    async def run_read(self, expected_byte_count: int, read: Callable[[], list[Buffer]]) -> list[Buffer]:
        """Return the buffers of `read`. Their bytes count as in flight until the transport drops the first."""
        loop = asyncio.get_running_loop()
        reserved_bytes = max(expected_byte_count, MIN_RESERVED_BYTES)
        await self._reserve_bytes(reserved_bytes)

        def schedule_release(byte_count: int) -> None:
            with contextlib.suppress(RuntimeError):  # The loop is closed.
                loop.call_soon_threadsafe(self._release_bytes, byte_count)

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
        return await asyncio.shield(loop.run_in_executor(self._threads, read_content))

    def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)

    async def _reserve_bytes(self, byte_count: int) -> None:
        try:
            async with asyncio.timeout(READ_TIMEOUT), self._reservation_lock:
                while self._free_bytes < byte_count:
                    self._released.clear()
                    await self._released.wait()
                self._free_bytes -= byte_count
        except TimeoutError:
            raise ReadError(
                f"the file service had {MAX_BYTES_IN_FLIGHT} bytes in flight for {READ_TIMEOUT:g} s"
            ) from None

    def _release_bytes(self, byte_count: int) -> None:
        self._free_bytes += byte_count
        self._released.set()
