"""Opens authenticated connections and keeps idle ones for reuse."""

import asyncio
import contextlib
import ssl
import weakref
from collections.abc import Callable
from dataclasses import dataclass, field

from livehist.errors import AuthenticationError, LivehistError, ProtocolError, UnavailableError
from livehist.tasks import limit_running_time
from livehist.transport.addresses import is_loopback, split_address
from livehist.transport.certificate_expiry import warn_if_expiring
from livehist.transport.connection import Connection, create_transfer_threads
from livehist.transport.credentials import Credentials
from livehist.transport.frames import MAX_HELLO_BYTES, Accepted, Failure, Hello, build_error
from livehist.transport.links import WorkerLinks
from livehist.transport.pool_workers import build_worker_hostname, split_worker_address
from livehist.transport.socket_options import DEAD_PEER_TIMEOUT_SECONDS
from livehist.transport.stream import Stream

MAX_IDLE_CONNECTIONS_PER_ADDRESS = 32
MAX_POOLED_ADDRESSES = 512
MAX_BACKGROUND_HANDSHAKES_PER_ADDRESS = 2
# A new attempt replaces one whose SYN retransmissions have begun to back off.
_CONNECT_ATTEMPT_SECONDS = 2.0


class ConnectionPool:
    """An idle connection is closed after `idle_timeout` seconds, unless it is the last one to its address."""

    def __init__(self, credentials: Credentials, links: WorkerLinks, idle_timeout: float = 60.0) -> None:
        self._links = links
        self._idle_timeout = idle_timeout
        self._credentials = credentials
        self._threads = create_transfer_threads()
        self._idle_by_address: dict[str, dict[Connection, asyncio.TimerHandle]] = {}  # Least recently used first.
        self._is_closed = False

    async def acquire(self, address: str, timeout: float, is_peer_stalled: Callable[[], bool] = bool) -> Connection:
        connection = self._take_idle_connection(address, is_peer_stalled)
        return connection or await self.open_connection(address, timeout, is_peer_stalled)

    def release(self, address: str, connection: Connection) -> None:
        idle_connections = self._idle_by_address[address] = self._idle_by_address.pop(address, {})
        connection.stream.set_keepalive(is_busy=False)
        loop = asyncio.get_running_loop()
        idle_connections[connection] = loop.call_later(self._idle_timeout, self._expire_connection, address, connection)
        if self._is_closed or len(idle_connections) > MAX_IDLE_CONNECTIONS_PER_ADDRESS:
            oldest = next(iter(idle_connections))
            idle_connections.pop(oldest).cancel()
            oldest.stream.close()
        if len(self._idle_by_address) > MAX_POOLED_ADDRESSES:
            self.close_idle_connections(next(iter(self._idle_by_address)))

    def close_idle_connections(self, address: str) -> None:
        for connection, timer in self._idle_by_address.pop(address, {}).items():
            timer.cancel()
            connection.stream.close()

    def close(self) -> None:
        self._is_closed = True
        for address in list(self._idle_by_address):
            self.close_idle_connections(address)
        self._threads.shutdown(wait=False)

    async def open_connection(
        self, address: str, timeout: float, is_peer_stalled: Callable[[], bool] = bool, is_reversed: bool = False
    ) -> Connection:
        """Raise the peer's refusal with its own class, and `UnavailableError` for a network failure."""
        worker_name, endpoint = split_worker_address(address)
        try:
            if worker_name and not endpoint:
                stream = await self._links.request_stream(worker_name, min(timeout, DEAD_PEER_TIMEOUT_SECONDS))
                stream.is_peer_stalled = is_peer_stalled
                return Connection(stream, self._threads)
            host, port = split_address(endpoint)
            if self._credentials.client_context is None and not is_loopback(host):
                raise AuthenticationError(f"{address} is not a loopback address, so it requires TLS: set ca_file")
            connection = Connection(await _connect_stream(host, port, timeout), self._threads)
            connection.stream.is_peer_stalled = is_peer_stalled
            with contextlib.ExitStack() as on_error:
                on_error.callback(connection.stream.close)
                certified_name = build_worker_hostname(worker_name) if worker_name else host
                await self._authenticate(connection, certified_name, timeout, is_reversed)
                on_error.pop_all()
            return connection
        except LivehistError:
            raise
        except ssl.SSLCertVerificationError as error:
            raise AuthenticationError(f"the certificate of {address} is not valid: {error.verify_message}") from error
        except (OSError, UnicodeError) as error:
            raise UnavailableError(f"cannot connect to {address}: {str(error) or 'timed out'}") from error

    def _take_idle_connection(self, address: str, is_peer_stalled: Callable[[], bool]) -> Connection | None:
        idle_connections = self._idle_by_address.get(address)
        while idle_connections:
            connection, timer = idle_connections.popitem()
            timer.cancel()
            if connection.stream.is_open:
                connection.stream.is_peer_stalled = is_peer_stalled
                return connection
        return None

    def _expire_connection(self, address: str, connection: Connection) -> None:
        del self._idle_by_address[address][connection]
        if connection.stream.is_open and not self._idle_by_address[address]:
            self.release(address, connection)
        else:
            connection.stream.close()

    async def _authenticate(self, connection: Connection, host: str, timeout: float, is_reversed: bool) -> None:
        if self._credentials.client_context is not None:
            await connection.stream.start_tls(self._credentials.client_context, host, timeout)
            if self._credentials.token is not None:  # A node monitors only its own certificates.
                warn_if_expiring(f"the certificate of the master at {host}", connection.stream.get_peer_expiry_time())
        hello = Hello(self._credentials.token, self._credentials.cluster_secret, self._credentials.worker, is_reversed)
        await connection.send_frame(hello, timeout)
        answer = await connection.receive_frame(timeout, MAX_HELLO_BYTES)
        if isinstance(answer, Failure):
            raise build_error(answer)
        if not isinstance(answer, Accepted):
            raise ProtocolError(f"expected Accepted, received {type(answer).__name__}")


@dataclass
class _HandshakeQueue:
    permits: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(MAX_BACKGROUND_HANDSHAKES_PER_ADDRESS))
    failure_count: int = 0
    error: str = ""


class BackgroundPool(ConnectionPool):
    """Opens few connections to an address at a time, so a burst of calls mostly reuses them.

    A TLS handshake takes milliseconds of both event loops, and hundreds at once stall them for seconds. A failed one
    also fails the calls that wait behind it, which therefore need equal timeouts. See journal/handshake-bursts.md.
    """

    def __init__(self, credentials: Credentials, links: WorkerLinks) -> None:
        super().__init__(credentials, links)
        self._queues = weakref.WeakValueDictionary[str, _HandshakeQueue]()  # By address.

    async def acquire(self, address: str, timeout: float, is_peer_stalled: Callable[[], bool] = bool) -> Connection:
        if connection := self._take_idle_connection(address, is_peer_stalled):
            return connection
        queue = self._queues.setdefault(address, _HandshakeQueue())
        failure_count = queue.failure_count
        async with queue.permits:
            if queue.failure_count != failure_count:
                raise UnavailableError(queue.error)
            try:
                return await super().acquire(address, timeout, is_peer_stalled)
            except UnavailableError as error:
                queue.failure_count, queue.error = queue.failure_count + 1, str(error)
                raise


async def _connect_stream(host: str, port: int, timeout: float) -> Stream:
    async with limit_running_time(min(timeout, DEAD_PEER_TIMEOUT_SECONDS)):
        while True:
            with contextlib.suppress(TimeoutError):
                async with limit_running_time(_CONNECT_ATTEMPT_SECONDS):
                    return (await asyncio.get_running_loop().create_connection(Stream, host, port))[1]
