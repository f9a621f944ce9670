"""Frames on a Unix stream socket: two lengths, a MessagePack message and a payload.

Payloads use the socket too: journal/executor-transfer.md compares that with shared memory.
"""

import asyncio
import select
import socket
import struct
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from typing import TypeVar

from livehist.errors import ProtocolError
from livehist.model.codec import Buffer, decode, encode
from livehist.system.spool import allocate_buffer, allocate_heap_buffer, iter_slices

T = TypeVar("T")

MAX_MESSAGE_BYTES = 64 << 20
_MAX_EVENT_LOOP_BYTES = 1 << 20  # A thread transfers more.
_SEND_THREAD_TIMEOUT_SECONDS = 0.02
_SEND_BUFFER_BYTES = 1 << 20
_LENGTHS = struct.Struct("<IQ")


def poll_socket(connection: socket.socket, event_mask: int, timeout: float = 0.0) -> bool:
    """Return whether an event of `event_mask`, an error or a hang-up occurs within `timeout` seconds."""
    poller = select.poll()
    poller.register(connection, event_mask)
    return bool(poller.poll(timeout * 1000))


def _build_frame(message: object, payload: Sequence[Buffer]) -> list[Buffer]:
    encoded = encode(message)
    views = [view.cast("B") for part in payload if (view := memoryview(part)).nbytes]
    payload_size = sum(map(len, views))
    parts: list[Buffer] = [_LENGTHS.pack(len(encoded), payload_size) + encoded, *views]
    return [b"".join(parts)] if payload_size < _SEND_BUFFER_BYTES else parts


def _receive_exactly(connection: socket.socket, size: int) -> memoryview:
    """`connection` must be blocking, so that the GIL is acquired only once per slice."""
    buffer = allocate_buffer(size)
    for remaining in iter_slices([buffer]):
        while remaining:
            if not (byte_count := connection.recv_into(remaining, flags=socket.MSG_WAITALL)):
                raise ConnectionResetError("the peer closed the channel")
            remaining = remaining[byte_count:]
    return buffer


def _receive_and_close(connection: socket.socket, size: int) -> memoryview:
    with connection:
        connection.setblocking(True)  # The channel's descriptor shares this mode, but is not used meanwhile.
        try:
            return _receive_exactly(connection, size)
        finally:
            connection.setblocking(False)


def _send_available(connection: socket.socket, parts: deque[memoryview]) -> None:
    """Send and remove the bytes of `parts` that the non-blocking `connection` accepts."""
    with suppress(BlockingIOError):
        while parts:
            parts[0] = parts[0][connection.send(parts[0][:_SEND_BUFFER_BYTES]) :]
            if not parts[0]:
                parts.popleft()


def _send_and_close(connection: socket.socket, parts: deque[memoryview]) -> None:
    """Return early if the peer does not read, so that suspended executors do not occupy threads."""
    with connection:
        while parts and poll_socket(connection, select.POLLOUT, _SEND_THREAD_TIMEOUT_SECONDS):
            _send_available(connection, parts)


class BlockingChannel:
    """The end of a channel in the template or an executor. A closed channel raises `ConnectionError`."""

    def __init__(self, descriptor: int) -> None:
        self.socket = socket.socket(fileno=descriptor)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BUFFER_BYTES)

    def send(self, message: object, payload: Sequence[Buffer] = ()) -> None:
        for part in _build_frame(message, payload):
            self.socket.sendall(part)

    def receive(self, message_type: type[T]) -> tuple[T, memoryview]:
        message_size, payload_size = _LENGTHS.unpack(_receive_exactly(self.socket, _LENGTHS.size))
        message = decode(_receive_exactly(self.socket, message_size), message_type)
        return message, _receive_exactly(self.socket, payload_size)

    def wait_until_readable(self, timeout: float) -> bool:
        return poll_socket(self.socket, select.POLLIN, timeout)


class AsyncChannel:
    """The daemon's end of a new channel. `peer_socket` is passed to the other process and then closed.

    With `connected_socket`, that has happened already.
    """

    def __init__(self, connected_socket: socket.socket | None = None) -> None:
        self.socket, self.peer_socket = (
            (connected_socket, connected_socket) if connected_socket else socket.socketpair()
        )
        self.socket.setblocking(False)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BUFFER_BYTES)
        self._loop = asyncio.get_running_loop()
        self._waiter: asyncio.Event | None = None

    async def send(self, message: object, payload: Sequence[Buffer] = ()) -> None:
        parts = deque(memoryview(part) for part in _build_frame(message, payload))
        while parts:
            self._check_open()
            if sum(map(len, parts)) > _MAX_EVENT_LOOP_BYTES:
                await asyncio.to_thread(_send_and_close, self.socket.dup(), parts)
            else:
                _send_available(self.socket, parts)
            if parts:
                self._check_open()
                await self._wait_until_ready(is_writing=True)

    def send_hint(self, message: object) -> None:
        """Send a `message` of a few bytes, which the kernel takes whole or not at all, unless that would block."""
        with suppress(OSError):
            self.socket.sendmsg(_build_frame(message, ()))

    async def receive(self, message_type: type[T], max_payload_bytes: int = 0) -> tuple[T, int]:
        """Return a message and the size of its payload, which the caller must read with `receive_bytes`."""
        message_size, payload_size = _LENGTHS.unpack(await self.receive_bytes(_LENGTHS.size))
        if message_size > MAX_MESSAGE_BYTES or payload_size > max_payload_bytes:
            raise ProtocolError(f"a frame with {message_size} + {payload_size} bytes exceeds the limit")
        message = decode(await self.receive_bytes(message_size), message_type)
        return message, payload_size

    async def receive_descriptor(self) -> int | None:
        """Receive one byte, and return the file descriptor that it carries, if any."""
        await self._wait_until_ready(is_writing=False)
        data, descriptors, *_ = socket.recv_fds(self.socket, 1, 1)
        if not data:
            raise ConnectionError("the peer has closed the channel")
        return next(iter(descriptors), None)

    def is_connected(self) -> bool:
        return self.socket.fileno() >= 0 and not poll_socket(self.socket, select.POLLHUP)

    def is_idle(self) -> bool:
        """Return whether the peer is connected and has sent nothing."""
        try:
            self.socket.recv(1, socket.MSG_PEEK)
        except OSError as error:
            return isinstance(error, BlockingIOError)
        return False

    def close(self) -> None:
        """Close the channel. A pending `send` or `receive` raises `ConnectionError`."""
        if self.socket.fileno() < 0:
            return
        self._loop.remove_reader(self.socket.fileno())
        self._loop.remove_writer(self.socket.fileno())
        self.socket.shutdown(socket.SHUT_RDWR)
        self.socket.close()
        self.peer_socket.close()
        if self._waiter is not None:
            self._waiter.set()

    async def receive_bytes(self, size: int) -> memoryview:
        self._check_open()
        if size > _MAX_EVENT_LOOP_BYTES:
            # The thread has its own descriptor, since `close` frees this one's number for reuse.
            return await asyncio.to_thread(_receive_and_close, self.socket.dup(), size)
        buffer, offset = allocate_heap_buffer(size), 0
        while offset < size:
            try:
                byte_count = self.socket.recv_into(buffer[offset:])
            except BlockingIOError:
                await self._wait_until_ready(is_writing=False)
                continue
            if not byte_count:
                raise ConnectionResetError("the peer closed the channel")
            offset += byte_count
        return buffer

    async def _wait_until_ready(self, *, is_writing: bool) -> None:
        self._waiter = asyncio.Event()
        descriptor = self.socket.fileno()
        (self._loop.add_writer if is_writing else self._loop.add_reader)(descriptor, self._waiter.set)
        try:
            await self._waiter.wait()
        finally:
            if self.socket.fileno() == descriptor:
                (self._loop.remove_writer if is_writing else self._loop.remove_reader)(descriptor)
        self._check_open()

    def _check_open(self) -> None:
        if self.socket.fileno() < 0:
            raise ConnectionAbortedError("the channel is closed")
