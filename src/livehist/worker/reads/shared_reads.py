"""The daemon's side of `executor.read_buffer`. It relays requests, and touches none of their bytes."""

import asyncio
import itertools
import socket
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NamedTuple

from livehist.errors import LivehistError, ProtocolError, ReadError
from livehist.executor.protocol import ReadRemote, ReadReply
from livehist.executor.read_buffer import (
    BUFFER_BYTES,
    MAX_READ_COUNT,
    AbandonReads,
    AwaitRead,
    BufferRequest,
    ConfirmReads,
    OpenBuffer,
    StartRead,
)
from livehist.system.channel import AsyncChannel
from livehist.system.linux import create_sealed_memory_file

# Per executor. More large reads would delay the one that it needs first. Small ones mostly wait for round trips.
MAX_LARGE_READ_COUNT, MAX_SMALL_READ_COUNT = 4, 16
SMALL_READ_BYTES = 2 << 20
ABANDONMENT_TIMEOUT = 0.1  # A new buffer costs more than that in page faults.

_buffer_numbers = itertools.count()


class SharedBuffer:
    """It closes with its last reference, so a running read never has a descriptor of another file."""

    def __init__(self) -> None:
        self.file = create_sealed_memory_file("livehist-reads", BUFFER_BYTES)
        self.number = next(_buffer_numbers)


class Destination(NamedTuple):
    buffer: SharedBuffer
    offset: int


class ReadIntoBuffer(ReadRemote, frozen=True):
    """A `StartRead` within the daemon. No message is decoded as this type."""

    extents: bytes = b""
    destination: Destination | None = None


def _create_limits() -> tuple[asyncio.Semaphore, asyncio.Semaphore]:
    return asyncio.Semaphore(MAX_LARGE_READ_COUNT), asyncio.Semaphore(MAX_SMALL_READ_COUNT)


class SharedReads:
    """The buffer and the reads of one executor."""

    def __init__(self) -> None:
        self._buffer: SharedBuffer | None = None
        self._limits = _create_limits()
        self._running_tasks: set[asyncio.Task[ReadReply]] = set()
        self._task_by_offset: dict[int, asyncio.Task[ReadReply]] = {}

    async def serve_request(
        self, channel: AsyncChannel, request: BufferRequest, read: Callable[[ReadRemote], Awaitable[object]]
    ) -> None:
        if isinstance(request, StartRead):
            self._start_read(request, read)
        elif isinstance(request, AwaitRead):
            if request.buffer_offset not in self._task_by_offset:
                raise ProtocolError(f"no read has the buffer_offset {request.buffer_offset}")
            await channel.send(await self._task_by_offset.pop(request.buffer_offset))
        elif isinstance(request, ConfirmReads):
            await channel.send(ReadReply())
        elif isinstance(request, AbandonReads):
            tasks, self._task_by_offset = self._task_by_offset, {}
            is_running = bool(tasks) and (await asyncio.wait(tasks.values(), timeout=ABANDONMENT_TIMEOUT))[1]
            await channel.send(ReadReply("a read is still running" if is_running else None))
        else:
            self._drop_buffer()
            if isinstance(request, OpenBuffer):
                with suppress(OSError):
                    self._buffer = SharedBuffer()
                socket.send_fds(channel.socket, [b"\0"], [self._buffer.file.fileno()] if self._buffer else [])

    def close(self) -> None:
        self._drop_buffer()
        for task in self._running_tasks:
            task.cancel()

    def _drop_buffer(self) -> None:
        """Its running reads continue, since cancelling one ends its reader process."""
        self._buffer, self._limits, self._task_by_offset = None, _create_limits(), {}

    def _start_read(self, request: StartRead, read: Callable[[ReadRemote], Awaitable[object]]) -> None:
        buffer, tasks, offset = self._buffer, self._task_by_offset, request.buffer_offset
        is_excessive = max(len(self._running_tasks), len(self._task_by_offset)) >= 4 * MAX_READ_COUNT
        if buffer is None or is_excessive or not 0 <= offset < BUFFER_BYTES or len(request.extents) % 16:
            raise ProtocolError(f"the read at buffer_offset {offset} is invalid")
        limit = self._limits[sum(memoryview(request.extents).cast("q")[1::2]) <= SMALL_READ_BYTES]

        async def read_extents() -> ReadReply:
            async with limit:
                try:
                    if tasks is not self._task_by_offset:
                        raise ReadError("the read has been abandoned")
                    await read(
                        ReadIntoBuffer(
                            request.position,
                            friend_index=request.friend_index,
                            extents=request.extents,
                            destination=Destination(buffer, offset),
                        )
                    )
                except LivehistError as error:
                    return ReadReply(str(error))
            return ReadReply()

        self._task_by_offset[offset] = task = asyncio.create_task(read_extents())
        self._running_tasks.add(task)
        task.add_done_callback(self._running_tasks.discard)
