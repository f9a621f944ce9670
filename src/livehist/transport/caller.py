"""The calling side of requests. A call has exclusive use of its connections, so calls never wait for each other."""

import contextlib
import secrets
from collections.abc import Callable, Sequence

from livehist.errors import AuthenticationError, LivehistError, ProtocolError, UnavailableError
from livehist.model import codec
from livehist.model.codec import Buffer, count_bytes
from livehist.model.message import Done, Message
from livehist.tasks import run_all
from livehist.transport import frames
from livehist.transport.bulk import split_records
from livehist.transport.connection import Connection, check_payload_size
from livehist.transport.credentials import Credentials
from livehist.transport.frames import Accepted, Envelope, ExternalEnvelope, Failure, Stripe, Trailer
from livehist.transport.handover import ReceiveExternally
from livehist.transport.interface import OutgoingMessage, Response
from livehist.transport.links import WorkerLinks
from livehist.transport.pool import BackgroundPool, ConnectionPool
from livehist.transport.socket_options import DEAD_PEER_TIMEOUT_SECONDS, get_round_trip_seconds

# One TCP stream is limited to its send buffer per round trip. See journal/bulk-transfer.md.
MAX_STRIPE_COUNT = 4
MIN_STRIPE_BYTES = 2 << 20
MIN_STRIPING_ROUND_TRIP_SECONDS = 0.010
BULK_IDLE_TIMEOUT_SECONDS = 3600.0


class Caller:
    def __init__(self, credentials: Credentials, links: WorkerLinks | None = None) -> None:
        links = links or WorkerLinks()
        self._is_node = credentials.token is None
        self._pool = ConnectionPool(credentials, links)
        # Large payloads reuse the connections whose congestion windows and buffers have already grown.
        self._bulk_pool = ConnectionPool(credentials, links, BULK_IDLE_TIMEOUT_SECONDS)
        self._background_pool = BackgroundPool(credentials, links)

    async def call(
        self,
        address: str,
        message: OutgoingMessage,
        payload: Sequence[Buffer],
        timeout: float,
        is_peer_stalled: Callable[[], bool] = bool,
        receive_externally: ReceiveExternally | None = None,
    ) -> Response:
        size = count_bytes(payload)
        check_payload_size(size, frames.MAX_PAYLOAD_BYTES if self._is_node else frames.MAX_USER_PAYLOAD_BYTES)
        pool = self._bulk_pool if size > frames.MAX_INLINE_PAYLOAD_BYTES else self._pool
        if isinstance(message, Message) and message.is_background:
            pool = self._background_pool
        connections = [await self._acquire_connection(pool, address, timeout, is_peer_stalled)]

        async def add_connection() -> None:
            connections.append(await self._acquire_connection(pool, address, timeout, is_peer_stalled))

        outcome = None
        try:
            if self._is_node and (stripe_count := _choose_stripe_count(connections[0], size)) > 1:
                await run_all(add_connection() for _ in range(stripe_count - 1))
                outcome = await _exchange_stripes(connections, message, payload, timeout)
            else:
                outcome = await _exchange(
                    connections[0], message, payload, timeout, receive_externally=receive_externally
                )
            if outcome is None:
                raise ProtocolError("the request was accepted, but not answered")
        except (OSError, ProtocolError) as error:
            pool.close_idle_connections(address)
            subject = type(message).__name__ if isinstance(message, Message) else "a transfer"
            raise UnavailableError(f"{subject} to {address} failed: {error}") from error
        finally:
            for connection in connections:
                if outcome is None:
                    connection.stream.close()
                else:
                    pool.release(address, connection)
        if isinstance(outcome, Failure):
            raise frames.build_error(outcome)
        return outcome

    async def open_connection(self, address: str) -> None:
        with contextlib.suppress(LivehistError):
            self._pool.release(address, await self._pool.acquire(address, DEAD_PEER_TIMEOUT_SECONDS))

    def close(self) -> None:
        self._pool.close()
        self._bulk_pool.close()
        self._background_pool.close()

    async def _acquire_connection(
        self, pool: ConnectionPool, address: str, timeout: float, is_peer_stalled: Callable[[], bool]
    ) -> Connection:
        try:
            return await pool.acquire(address, timeout, is_peer_stalled)
        except (AuthenticationError, ProtocolError) as error:
            if self._is_node:  # To a node, a misconfigured peer is one more peer that is down.
                raise UnavailableError(f"cannot connect to {address}: {error}") from error
            raise


def _choose_stripe_count(connection: Connection, size: int) -> int:
    stripe_count = min(MAX_STRIPE_COUNT, size // MIN_STRIPE_BYTES)
    if stripe_count > 1 and get_round_trip_seconds(connection.stream.get_socket()) >= MIN_STRIPING_ROUND_TRIP_SECONDS:
        return stripe_count
    return 1


async def _exchange(
    connection: Connection,
    message: OutgoingMessage,
    payload: Sequence[Buffer],
    timeout: float,
    stripe: Stripe | None = None,
    receive_externally: ReceiveExternally | None = None,
) -> Response | Failure | None:
    """Send a request and return its outcome, or None if the outcome arrives on the connection of another stripe."""
    await connection.send_envelope(message, payload, timeout, stripe)
    connection.stream.set_keepalive(is_busy=True)
    while isinstance(frame := await connection.receive_frame(timeout), Trailer):  # The reply is deferred.
        pass
    match frame:
        case Envelope() as envelope:
            payloads = [await connection.receive_payload(envelope, frames.MAX_PAYLOAD_BYTES, timeout)]
            response = codec.decode(await connection.receive_message(envelope, timeout, payloads), Message)
            return Response(response, payloads[0], tuple(payloads[1:]))
        case ExternalEnvelope() as external if receive_externally is not None:
            return await connection.receive_externally(external, receive_externally, timeout) or Response(Done(), b"")
        case Failure() as failure:
            if failure.closes_connection:
                connection.stream.close()
            return failure
        case Accepted():
            return None
        case _:
            raise ProtocolError(f"expected a response, received {type(frame).__name__}")


async def _exchange_stripes(
    connections: Sequence[Connection], message: OutgoingMessage, payload: Sequence[Buffer], timeout: float
) -> Response | Failure | None:
    records, transfer_id, total_size = split_records(payload), secrets.token_bytes(16), count_bytes(payload)
    exchanges = []
    for index, connection in enumerate(connections):
        start, stop = (len(records) * boundary // len(connections) for boundary in (index, index + 1))
        stripe = Stripe(transfer_id, count_bytes(records[:start]), total_size)
        exchanges.append(_exchange(connection, message, records[start:stop], timeout, stripe))
    return next((outcome for outcome in await run_all(exchanges) if outcome is not None), None)
