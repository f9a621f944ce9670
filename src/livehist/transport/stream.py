"""A TCP connection as a byte stream with optional TLS, timeouts and flow control."""

import asyncio
import contextlib
import datetime
import socket
import ssl
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor
from typing import Any, TypeVar, cast

from livehist.errors import AuthenticationError
from livehist.model.codec import Buffer
from livehist.transport.bulk import BulkSocket
from livehist.transport.socket_options import configure_socket, count_unacknowledged_bytes, set_keepalive

_READ_AHEAD_BYTES = 192 << 10
_TLS_HEADER_BYTES = 5
_TLS_CONTENT_TYPES = range(20, 24)

T = TypeVar("T")


class Stream(asyncio.Protocol):
    """One task at a time may wait on a stream. Every method raises `OSError` if the connection fails.

    TLS records are decrypted only on demand, so the bytes after a frame remain available to `run_bulk_transfer`.
    """

    def __init__(self, on_connected: Callable[["Stream"], None] | None = None) -> None:
        self.is_peer_stalled: Callable[[], bool] = bool  # A timeout that expires while this holds starts again.
        self._on_connected = on_connected
        self._loop = asyncio.get_running_loop()
        self._received = bytearray()
        self._plaintext = self._received
        self._tls: ssl.SSLObject | None = None
        self._waiter: asyncio.Future[bool] | None = None
        self._close_reason: str | None = None
        self._unsent_byte_count = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(0)
        configure_socket(self.get_socket())
        if self._on_connected is not None:
            self._on_connected(self)

    def data_received(self, data: bytes) -> None:
        self._received += data
        if len(self._received) > _READ_AHEAD_BYTES:
            self.transport.pause_reading()
        self._wake_waiter(True)

    def resume_writing(self) -> None:
        self._wake_waiter(True)

    def connection_lost(self, error: Exception | None) -> None:
        self._close_reason = str(error or "the connection was closed")
        self._wake_waiter(True)

    @property
    def is_open(self) -> bool:
        return not self.transport.is_closing()

    @property
    def is_encrypted(self) -> bool:
        return self._tls is not None

    def get_peer_certificate(self) -> dict[str, Any]:
        """Return the fields of the verified certificate, or none if the peer has presented no certificate."""
        return (self._tls and self._tls.getpeercert()) or {}

    def get_peer_expiry_time(self) -> datetime.datetime:
        timestamp = ssl.cert_time_to_seconds(self.get_peer_certificate()["notAfter"])
        return datetime.datetime.fromtimestamp(timestamp, datetime.UTC)

    def get_socket(self) -> socket.socket:
        self._check_open()
        return cast(socket.socket, self.transport.get_extra_info("socket"))

    def set_keepalive(self, is_busy: bool) -> None:
        if self.is_open:
            set_keepalive(self.get_socket(), is_busy)

    def close(self) -> None:
        self.transport.abort()

    async def start_tls(self, context: ssl.SSLContext, server_hostname: str | None, timeout: float) -> None:
        """Run the handshake, as the server if `server_hostname` is None."""
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        tls = context.wrap_bio(self._incoming, self._outgoing, server_hostname is None, server_hostname)
        while True:
            try:
                tls.do_handshake()
                break
            except ssl.SSLWantReadError:
                pass
            finally:
                self.write(self._outgoing.read())
            await self._load_tls_record(timeout)
        self._tls, self._plaintext = tls, bytearray()

    async def read_exactly(self, size: int, timeout: float | None) -> bytearray:
        while len(self._plaintext) < size:
            if self._tls is None:
                await self._wait_for_bytes(size, timeout)
            else:
                record_size = await self._load_tls_record(timeout)
                with contextlib.suppress(ssl.SSLWantReadError):  # The record has no application data.
                    if not (data := self._tls.read(record_size)):
                        raise ConnectionResetError("the peer ended the TLS session")
                    self._plaintext += data
        result = self._plaintext[:size]
        del self._plaintext[:size]
        return result

    def write(self, data: Buffer) -> None:
        self._check_open()
        if self._tls is not None:
            self._tls.write(data)
            data = self._outgoing.read()
        self.transport.write(data)

    async def drain(self, timeout: float) -> None:
        while self.is_open and self.transport.get_write_buffer_size():
            self._unsent_byte_count = self._count_unsent_bytes()
            await self._wait_for_progress(timeout)

    async def run_bulk_transfer(
        self, threads: Executor, transfer: Callable[[BulkSocket], None], timeout: float
    ) -> None:
        """Give a thread exclusive use of the socket, in blocking mode, for the duration of `transfer`."""

        def run_transfer(duplicate: socket.socket) -> None:
            with duplicate:
                duplicate.setblocking(True)
                try:
                    transfer(BulkSocket(duplicate, self._received, timeout))
                finally:
                    duplicate.setblocking(False)

        await self.lend_socket(lambda lent, _: self._loop.run_in_executor(threads, run_transfer, lent), timeout)

    async def lend_socket(self, borrow: Callable[[socket.socket, bytearray], Awaitable[T]], timeout: float) -> T:
        """Call `borrow` with a duplicate of the socket, which it must close, and the bytes already read from it.

        It consumes those in place. If it raises, the stream is closed.
        """
        await self.drain(timeout)
        duplicate = self.get_socket().dup()  # It stays valid if the stream is closed.
        self.transport.pause_reading()
        try:
            result = await borrow(duplicate, self._received)
        except BaseException:
            with contextlib.suppress(OSError), self.get_socket().dup() as tcp_socket:
                tcp_socket.shutdown(socket.SHUT_RDWR)  # Interrupts the borrower's system call.
            self.close()
            raise
        self._unsent_byte_count = self._count_unsent_bytes()
        self.transport.resume_reading()
        return result

    async def _load_tls_record(self, timeout: float | None) -> int:
        await self._wait_for_bytes(_TLS_HEADER_BYTES, timeout)
        if self._received[0] not in _TLS_CONTENT_TYPES:
            if self._tls is not None:
                raise ConnectionResetError("received a malformed TLS record")
            raise AuthenticationError("only one side uses TLS: set ca_file if and only if the cluster has certificates")
        size = _TLS_HEADER_BYTES + int.from_bytes(self._received[3:_TLS_HEADER_BYTES])
        await self._wait_for_bytes(size, timeout)
        self._incoming.write(self._received[:size])
        del self._received[:size]
        return size

    async def _wait_for_bytes(self, size: int, timeout: float | None) -> None:
        while len(self._received) < size:
            self._check_open()
            self.transport.resume_reading()
            await self._wait_for_progress(timeout)

    async def _wait_for_progress(self, timeout: float | None) -> None:
        """Wait for an event. A send buffer that drains over a slow link also counts as progress."""
        self._waiter = self._loop.create_future()
        timer = None if timeout is None else self._loop.call_later(timeout, self._wake_waiter, False)
        try:
            has_event = await self._waiter
        finally:
            if timer is not None:
                timer.cancel()
        previous_count = self._unsent_byte_count
        self._unsent_byte_count = 0 if has_event else self._count_unsent_bytes()
        if not has_event and self._unsent_byte_count >= previous_count and not self.is_peer_stalled():
            raise TimeoutError(f"no byte moved for {timeout:g} s")

    def _count_unsent_bytes(self) -> int:
        return count_unacknowledged_bytes(self.get_socket()) + self.transport.get_write_buffer_size()

    def _wake_waiter(self, has_event: bool) -> None:
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_result(has_event)

    def _check_open(self) -> None:
        if self.transport.is_closing():
            raise ConnectionResetError(self._close_reason or "the connection was closed")
