"""The `Network` of a node, over TCP."""

import contextlib
import socket
from collections.abc import Callable, Mapping, Sequence

from livehist.errors import LivehistError, ProtocolError
from livehist.model.codec import Buffer
from livehist.model.message import Message
from livehist.tasks import TaskSet, run_with_background
from livehist.transport.caller import Caller
from livehist.transport.connection import Connection
from livehist.transport.credentials import Credentials
from livehist.transport.frames import ConnectBack, Failure, OneWay, build_error
from livehist.transport.handover import ReceiveExternally
from livehist.transport.interface import Handler, OutgoingMessage, Response
from livehist.transport.links import WorkerLinks
from livehist.transport.listener import TRANSFER_TIMEOUT_SECONDS, Listener
from livehist.transport.pool import ConnectionPool
from livehist.transport.pool_workers import ClosedGate, WorkerGate
from livehist.transport.sender import Sender
from livehist.transport.socket_options import DEAD_PEER_TIMEOUT_SECONDS


class TcpNetwork:
    """Use it on one event loop. `routes` maps a peer's address to that of a TCP proxy which leads to the peer."""

    def __init__(self, credentials: Credentials, routes: Mapping[str, str] | None = None) -> None:
        self._routes = routes or {}
        self._credentials = credentials
        self._links = WorkerLinks()
        self._link_pool = ConnectionPool(credentials, self._links)
        self._sender = Sender(self._link_pool, self._links, self._serve_link if credentials.worker else None)
        self._caller = Caller(credentials, self._links)
        self._listeners: list[Listener] = []

    async def listen(self, address: str | socket.socket, handler: Handler, gate: WorkerGate | None = None) -> str:
        """Start serving `handler` in the background. Return `address`, with port 0 replaced by the assigned port."""
        listener = Listener(self._credentials, handler, gate or ClosedGate(), self._links)
        bound_address = await listener.start(address)
        self._listeners.append(listener)
        return bound_address

    def send(self, address: str, message: Message) -> None:
        self._sender.send(self._routes.get(address, address), message)

    async def call(
        self,
        address: str,
        message: OutgoingMessage,
        payload: Sequence[Buffer] = (),
        *,
        timeout: float,
        is_peer_stalled: Callable[[], bool] = bool,
        receive_externally: ReceiveExternally | None = None,
    ) -> Response:
        address = self._routes.get(address, address)
        return await self._caller.call(address, message, payload, timeout, is_peer_stalled, receive_externally)

    async def open_connection(self, address: str) -> None:
        await self._caller.open_connection(self._routes.get(address, address))

    async def close(self) -> None:
        for listener in self._listeners:
            await listener.close()
        self._sender.close()
        self._link_pool.close()
        self._caller.close()

    async def _serve_link(self, address: str, link: Connection) -> None:
        """Pass what the peer at `address` sends on this pool worker's `link` to the worker's listener."""
        listener, tasks = self._listeners[0], TaskSet()

        async def connect_back() -> None:
            with contextlib.suppress(LivehistError):  # The peer's call times out.
                connection = await self._link_pool.open_connection(address, DEAD_PEER_TIMEOUT_SECONDS, is_reversed=True)
                listener.serve_reversed_stream(connection.stream)

        async def receive_frames() -> None:
            while True:
                match await link.receive_body(await link.receive_prefix(None), TRANSFER_TIMEOUT_SECONDS):
                    case OneWay(message):
                        listener.deliver_message(message)
                    case ConnectBack():
                        tasks.spawn(connect_back())
                    case Failure() as failure:
                        raise build_error(failure)
                    case frame:
                        raise ProtocolError(f"this {type(frame).__name__} frame is not permitted on a link")

        await run_with_background(receive_frames(), tasks.supervise())
