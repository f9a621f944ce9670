"""One direction of an emulated wide-area link, shared by all connections between two sites."""

import asyncio
import contextlib
import math
import time

_MIN_BURST_BYTES = 1500
_MAX_BURST_BYTES = 256 << 10
_MAX_BURSTS_IN_FLIGHT = 256
# Connections take turns of this duration, so a small message waits for one burst of each large transfer.
_BURST_SECONDS = 0.002
_TIMER_RESOLUTION_SECONDS = 0.001


class Link:
    def __init__(self) -> None:
        self.delay_seconds = 0.0
        self.bytes_per_second = math.inf
        self.partition_time = math.inf
        self._idle_time = 0.0
        self._is_connected = asyncio.Event()
        self._is_connected.set()

    def start_partition(self) -> None:
        self.partition_time = min(self.partition_time, time.monotonic())
        self._is_connected.clear()

    def end_partition(self) -> None:
        self.partition_time = math.inf
        self._is_connected.set()

    async def forward_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Copy `reader` to `writer`. Return once the end of the stream has crossed the link, or `writer` fails."""
        in_flight: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(_MAX_BURSTS_IN_FLIGHT)
        transmission = asyncio.create_task(self._transmit_bursts(reader, in_flight))
        try:
            with contextlib.suppress(OSError):
                await self._deliver_bursts(in_flight, writer)
        finally:
            transmission.cancel()

    async def _transmit_bursts(
        self, reader: asyncio.StreamReader, in_flight: asyncio.Queue[tuple[float, bytes]]
    ) -> None:
        burst = None
        while burst != b"":
            size = int(min(max(self.bytes_per_second * _BURST_SECONDS, _MIN_BURST_BYTES), _MAX_BURST_BYTES))
            try:
                burst = await reader.read(size)
            except OSError:
                burst = b""
            await self._is_connected.wait()
            end_time = self._idle_time = max(self._idle_time, time.monotonic()) + len(burst) / self.bytes_per_second
            await in_flight.put((end_time + self.delay_seconds, burst))
            await _sleep_until(end_time - 2 * _BURST_SECONDS)  # Early, so that a late timer leaves no idle time.

    async def _deliver_bursts(
        self, in_flight: asyncio.Queue[tuple[float, bytes]], writer: asyncio.StreamWriter
    ) -> None:
        while True:
            arrival_time, burst = await in_flight.get()
            await _sleep_until(arrival_time)
            await self._is_connected.wait()
            if not burst or writer.is_closing():
                return
            writer.write(burst)
            await writer.drain()


async def _sleep_until(deadline: float) -> None:
    while (remaining_seconds := deadline - time.monotonic()) > 0:
        await asyncio.sleep(max(remaining_seconds, _TIMER_RESOLUTION_SECONDS))
