"""What a node needs from the network. `transport.tcp` implements it with sockets; the simulator does so in memory.

An address is "host:port".
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence
from typing import NamedTuple, Protocol, TypeVar

from livehist.errors import ProtocolError
from livehist.model.codec import Buffer
from livehist.model.message import Done, Message
from livehist.transport.handover import ExternalPayload, ReceiveExternally

M = TypeVar("M", bound=Message)
# With a future, the payload travels at once, but the peer receives neither until the future has its result.
# That overlaps a transfer with the fsync or the commit that must precede its effect.
OutgoingMessage = Message | asyncio.Future[Message]


class Request(NamedTuple):
    """A received call. `user` is None if the caller is a node of the cluster."""

    message: Message
    payload: Buffer
    user: str | None


class Reply(NamedTuple):
    """What a handler returns. The caller receives the concatenation of `payload`.

    If `is_urgent`, the payload is sent at the event loop's CPU priority, so that further requests cannot starve it.
    With `deferred`, the caller gets that task's outcome instead, and does not time out meanwhile. The task is
    cancelled if the caller disconnects. A `continuation` yields further payloads, and last the message, which replaces
    `message`. Each is sent as soon as it is ready, and the caller does not time out meanwhile.
    An `external` payload is sent by another process, in place of `message` and `payload`.
    """

    message: OutgoingMessage = Done()
    payload: Sequence[Buffer] = ()
    is_urgent: bool = False
    deferred: "asyncio.Task[Reply] | None" = None
    continuation: AsyncIterator[Sequence[Buffer] | Message] | None = None
    external: ExternalPayload | None = None


class Response(NamedTuple):
    """What a caller receives. `later_payloads` are those of a `Reply.continuation`."""

    message: Message
    payload: Buffer
    later_payloads: Sequence[Buffer] = ()

    def get_message(self, expected_type: type[M]) -> M:
        if not isinstance(self.message, expected_type):
            raise ProtocolError(f"expected {expected_type.__name__}, received {type(self.message).__name__}")
        return self.message


class Handler(Protocol):
    """A node's server. Every method is called on the event loop."""

    def handle_message(self, message: Message) -> None:
        """Process a one-way message. Only nodes can send these."""

    async def handle_request(self, request: Request) -> Reply:
        """Answer a call. The handler owns `request.payload`, which is writable and 8-byte aligned."""

    async def authenticate_user(self, token: str) -> str:
        """Return the user that `token` belongs to, or raise. Called for every request of a client.

        An empty name says that the token cannot be verified now. Its peer keeps the limits of an unauthenticated one.
        """


class Network(Protocol):
    def send(self, address: str, message: Message) -> None:
        """Send a one-way message without blocking. It may be lost, and it never waits behind a payload."""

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
        """Call the handler at `address`, and raise any `LivehistError` that it raises.

        Raises `UnavailableError` if the connection fails or no byte moves for `timeout` seconds. That timeout starts
        again if `is_peer_stalled()` holds when it expires; TCP still detects a peer that is lost or accepts no bytes.
        Cancellation closes the connection. The caller owns the response's payload, as a handler owns a request's.
        `receive_externally` takes a `Reply.external`, and the response then has no payload.
        """

    async def open_connection(self, address: str) -> None:
        """Connect to `address` if it is reachable, so that the first call needs no handshake."""
