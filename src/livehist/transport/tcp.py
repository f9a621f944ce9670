"""The `Network` of a node, over TCP."""

from collections.abc import Callable, Mapping, Sequence

from livehist.model.codec import Buffer
from livehist.model.message import Message
from livehist.transport.caller import Caller
from livehist.transport.credentials import Credentials
from livehist.transport.interface import Handler, OutgoingMessage, Response
from livehist.transport.listener import Listener
from livehist.transport.sender import Sender


class TcpNetwork:
    """Use it on one event loop. `routes` maps a peer's address to that of a TCP proxy which leads to the peer."""

    def __init__(self, credentials: Credentials, routes: Mapping[str, str] | None = None) -> None:
        self._routes = routes or {}
        self._credentials = credentials
        self._sender = Sender(credentials)
        self._caller = Caller(credentials)
        self._listeners: list[Listener] = []

    async def listen(self, address: str, handler: Handler) -> str:
        """Start serving `handler` in the background. Return `address`, with port 0 replaced by the assigned port."""
        listener = Listener(self._credentials, handler)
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
    ) -> Response:
        return await self._caller.call(self._routes.get(address, address), message, payload, timeout, is_peer_stalled)

    async def open_connection(self, address: str) -> None:
        await self._caller.open_connection(self._routes.get(address, address))

    async def close(self) -> None:
        for listener in self._listeners:
            await listener.close()
        self._sender.close()
        self._caller.close()
