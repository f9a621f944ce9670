"""The serving side: authenticates each connection and passes its frames to a handler."""

import asyncio
import contextlib
import hmac
import logging
import resource
import socket
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any

from livehist.errors import (
    AuthenticationError,
    InvalidRequestError,
    LivehistError,
    NotLeaderError,
    ProtocolError,
    UnavailableError,
)
from livehist.model import codec
from livehist.model.codec import Buffer, count_bytes
from livehist.model.message import Message
from livehist.transport import frames
from livehist.transport.addresses import is_loopback, join_address, split_address
from livehist.transport.connection import (
    Connection,
    allocate_payload,
    check_payload_size,
    create_transfer_threads,
)
from livehist.transport.credentials import Credentials
from livehist.transport.frames import Accepted, Bulk, Envelope, Hello, OneWay, Stripe
from livehist.transport.interface import Handler, Reply, Request
from livehist.transport.links import WorkerLinks
from livehist.transport.pool_workers import WorkerGate, WorkerIdentity, identify_worker
from livehist.transport.stream import Stream

logger = logging.getLogger(__name__)

HANDSHAKE_TIMEOUT_SECONDS = 15.0
TRANSFER_TIMEOUT_SECONDS = 60.0
MAX_UNAUTHENTICATED_CONNECTIONS = 2048
MAX_CONNECTIONS_PER_USER = 4096  # Two for each unfinished query.
_MAX_DESCRIPTOR_FRACTION_PER_USER = 1 / 4
_MAX_ACCEPTS_PER_ITERATION = 128
_ACCEPT_RETRY_SECONDS = 0.1


@dataclass
class _Session:
    connection: Connection
    token: str | None = None  # None for a node.
    worker: WorkerIdentity | None = None  # Of a node that has joined a pool.
    is_reversed: bool = False  # This node makes calls on it.
    is_verified: bool = False  # It is a node, or its token has been accepted at least once.
    user_streams: set[Stream] = field(default_factory=set)  # All streams of its user.
    transfer_id: bytes = b""  # The last striped payload that used this connection.


@dataclass
class _StripedPayload:
    allocation: asyncio.Task[memoryview]
    missing_byte_count: int


class Listener:
    def __init__(self, credentials: Credentials, handler: Handler, gate: WorkerGate, links: WorkerLinks) -> None:
        self._credentials = credentials
        self._handler = handler
        self._gate = gate
        self._links = links
        self._threads = create_transfer_threads()
        self._urgent_threads = create_transfer_threads(is_urgent=True)
        self._tasks: set[asyncio.Task[Any]] = set()
        self._unauthenticated_streams: dict[Stream, None] = {}  # Oldest first.
        self._streams_by_user: defaultdict[str, set[Stream]] = defaultdict(set)
        self._striped_payloads: dict[bytes, _StripedPayload] = {}

    async def start(self, address: str | socket.socket) -> str:
        """Listen at `address` and return it, with port 0 replaced by the assigned port. A socket listens already."""
        self._socket = self._open_socket(address) if isinstance(address, str) else address
        self._socket.setblocking(False)
        self._start_accepting()
        host, port = self._socket.getsockname()[:2]
        return join_address(split_address(address)[0] if isinstance(address, str) else host, port)

    def _open_socket(self, address: str) -> socket.socket:
        host, port = split_address(address)
        if self._credentials.server_context is None and not is_loopback(host):
            raise InvalidRequestError(f"{address} is not a loopback address, so listening on it requires TLS")
        try:
            family = socket.AF_INET6 if ":" in host else socket.AF_INET
            return socket.create_server((host, port), family=family, backlog=4096)
        except OSError as error:
            raise LivehistError(f"cannot listen on {address}: {error}") from error

    async def close(self) -> None:
        if self._socket.fileno() >= 0:
            asyncio.get_running_loop().remove_reader(self._socket)
            self._socket.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        self._threads.shutdown(wait=False)
        self._urgent_threads.shutdown(wait=False)

    def serve_reversed_stream(self, stream: Stream) -> None:
        """Serve the calls of the node to which this pool worker has opened `stream`."""
        self._start_session(_Session(Connection(stream, self._threads), is_verified=True))

    def deliver_message(self, message: bytes, worker: WorkerIdentity | None = None) -> None:
        try:
            self._handler.handle_message(self._decode_message(message, worker))
        except AuthenticationError:
            raise
        except Exception:
            logger.exception("cannot handle a one-way message")

    def _start_accepting(self) -> None:
        if self._socket.fileno() >= 0:
            asyncio.get_running_loop().add_reader(self._socket, self._accept_connections)

    def _accept_connections(self) -> None:
        """uvloop's own server accepts one connection per iteration, so callers of a busy node time out and retry."""
        loop = asyncio.get_running_loop()
        for _ in range(_MAX_ACCEPTS_PER_ITERATION):
            try:
                accepted_socket = self._socket.accept()[0]
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                logger.error("cannot accept a connection: %s", error)
                loop.remove_reader(self._socket)
                loop.call_later(_ACCEPT_RETRY_SECONDS, self._start_accepting)
                return
            task = loop.create_task(loop.connect_accepted_socket(lambda: Stream(self._accept_stream), accepted_socket))
            task.add_done_callback(self._tasks.discard)
            self._tasks.add(task)

    def _accept_stream(self, stream: Stream) -> None:
        if self._socket.fileno() < 0:  # `close` has already cancelled the sessions.
            stream.close()
            return
        self._unauthenticated_streams[stream] = None
        if len(self._unauthenticated_streams) > MAX_UNAUTHENTICATED_CONNECTIONS:
            oldest_stream = next(iter(self._unauthenticated_streams))
            del self._unauthenticated_streams[oldest_stream]
            oldest_stream.close()
        self._start_session(_Session(Connection(stream, self._threads)))

    def _start_session(self, session: _Session) -> None:
        stream = session.connection.stream

        def end_session(task: asyncio.Task[None]) -> None:
            self._tasks.discard(task)
            self._unauthenticated_streams.pop(stream, None)
            self._striped_payloads.pop(session.transfer_id, None)
            session.user_streams.discard(stream)
            if session.worker is not None:
                self._links.remove_link(session.worker.name, stream)
            if not (session.worker and session.is_reversed and self._links.offer_stream(session.worker.name, stream)):
                stream.close()

        task = asyncio.create_task(self._serve_session(session))
        task.add_done_callback(end_session)
        self._tasks.add(task)

    async def _serve_session(self, session: _Session) -> None:
        try:
            if not session.is_verified:
                async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                    await self._authenticate(session)
            while not session.is_reversed:
                await self._serve_frame(session)
        except Exception as error:
            logger.debug("closing a connection: %r", error)
            if isinstance(error, LivehistError) or not isinstance(error, OSError):
                with contextlib.suppress(OSError):
                    await _send_error(session.connection, error, closes_connection=True)

    async def _authenticate(self, session: _Session) -> None:
        connection = session.connection
        if self._credentials.server_context is not None:
            await connection.stream.start_tls(self._credentials.server_context, None, HANDSHAKE_TIMEOUT_SECONDS)
        hello = await connection.receive_frame(HANDSHAKE_TIMEOUT_SECONDS, frames.MAX_HELLO_BYTES)
        if not isinstance(hello, Hello):
            raise ProtocolError(f"expected Hello, received {type(hello).__name__}")
        if hello.token is not None:
            await self._identify_user(session, hello.token)
        elif certificate := connection.stream.get_peer_certificate():
            self._admit_node(session, identify_worker(certificate))
        elif self._is_cluster_secret(hello.cluster_secret):
            self._admit_node(session, hello.worker)
        else:
            raise AuthenticationError("the caller has no token, node certificate or valid cluster_secret")
        await connection.send_frame(Accepted(), HANDSHAKE_TIMEOUT_SECONDS)
        session.token, session.is_reversed = hello.token, hello.is_reversed

    def _admit_node(self, session: _Session, worker: WorkerIdentity | None) -> None:
        if worker is not None:
            self._gate.check_worker(worker)
        session.worker = worker
        self._mark_verified(session)

    async def _identify_user(self, session: _Session, token: str) -> str:
        if (user := await self._handler.authenticate_user(token)) and not session.is_verified:
            self._admit_user(session, user)
            self._mark_verified(session)
        return user

    def _mark_verified(self, session: _Session) -> None:
        session.is_verified = True
        self._unauthenticated_streams.pop(session.connection.stream, None)

    def _admit_user(self, session: _Session, user: str) -> None:
        descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        max_count = min(MAX_CONNECTIONS_PER_USER, int(_MAX_DESCRIPTOR_FRACTION_PER_USER * descriptor_limit))
        session.user_streams = self._streams_by_user[user]
        if len(session.user_streams) >= max_count:
            raise UnavailableError(f"user {user!r} already has {max_count} connections to this master, the limit")
        session.user_streams.add(session.connection.stream)

    def _is_cluster_secret(self, candidate: str | None) -> bool:
        expected = self._credentials.cluster_secret
        return bool(expected and candidate and hmac.compare_digest(expected.encode(), candidate.encode()))

    async def _serve_frame(self, session: _Session) -> None:
        connection = session.connection
        body_size = await connection.receive_prefix(None if session.is_verified else HANDSHAKE_TIMEOUT_SECONDS)
        is_node = session.token is None
        if session.worker is not None:
            self._gate.check_worker(session.worker)
        user = None if session.token is None else await self._identify_user(session, session.token)
        if user == "":
            await self._serve_unverified_frame(session, body_size, user)
            return
        match await connection.receive_body(body_size, TRANSFER_TIMEOUT_SECONDS):
            case OneWay(message) if is_node:
                if session.worker is not None:
                    self._links.set_link(session.worker.name, connection.stream)
                self.deliver_message(message, session.worker)
            case Envelope(stripe=None) as envelope:
                max_bytes = frames.MAX_PAYLOAD_BYTES if is_node else frames.MAX_USER_PAYLOAD_BYTES
                payload = await connection.receive_payload(envelope, max_bytes, TRANSFER_TIMEOUT_SECONDS)
                message = await connection.receive_message(envelope, TRANSFER_TIMEOUT_SECONDS)
                await self._answer_request(session, message, payload, user)
            case Envelope(bulk=Bulk() as bulk, stripe=Stripe() as stripe) as envelope if is_node:
                content = await self._receive_stripe(session, bulk, stripe)
                message = await connection.receive_message(envelope, TRANSFER_TIMEOUT_SECONDS)
                if content is None:
                    await connection.send_frame(Accepted(), TRANSFER_TIMEOUT_SECONDS)
                else:
                    await self._answer_request(session, message, content, user)
            case frame:
                raise ProtocolError(f"this {type(frame).__name__} frame is not permitted on this connection")

    async def _serve_unverified_frame(self, session: _Session, body_size: int, user: str) -> None:
        if body_size <= frames.MAX_HELLO_BYTES:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                frame = await session.connection.receive_body(body_size, HANDSHAKE_TIMEOUT_SECONDS)
            if isinstance(frame, Envelope) and frame.message is not None and frame.bulk is None:
                await self._answer_request(session, frame.message, frame.inline_payload, user)
                return
        raise NotLeaderError("this master does not lead, so it accepts only small requests")

    def _decode_message(self, content: bytes, worker: WorkerIdentity | None) -> Message:
        message = codec.decode(content, Message)
        if worker is not None:
            self._gate.check_message(worker, message)
        return message

    async def _receive_stripe(self, session: _Session, bulk: Bulk, stripe: Stripe) -> memoryview | None:
        """Return the whole payload if `stripe` completes it."""
        self._striped_payloads.pop(session.transfer_id, None)
        session.transfer_id = stripe.transfer_id
        payload = self._striped_payloads.get(stripe.transfer_id)
        if payload is None:
            payload = _StripedPayload(asyncio.create_task(allocate_payload(stripe.total_size)), stripe.total_size)
            self._striped_payloads[stripe.transfer_id] = payload
        size = sum(bulk.record_sizes)
        content = await asyncio.shield(payload.allocation)
        destination = content[stripe.offset : stripe.offset + size]
        if len(destination) != size:
            raise ProtocolError(f"a stripe of {size} bytes at offset {stripe.offset} exceeds its payload")
        await session.connection.receive_bulk(bulk, destination, TRANSFER_TIMEOUT_SECONDS)
        payload.missing_byte_count -= size
        if payload.missing_byte_count:
            return None
        self._striped_payloads.pop(stripe.transfer_id, None)
        return content

    async def _answer_request(self, session: _Session, message: bytes, payload: Buffer, user: str | None) -> None:
        """Run the handler to its end, even if the caller disconnects meanwhile."""
        connection = session.connection
        try:
            request = Request(self._decode_message(message, session.worker), payload, user)
            reply = await self._handler.handle_request(request)
            if reply.deferred is not None:
                reply = await _wait_for_reply(connection, reply.deferred)
            check_payload_size(count_bytes(reply.payload), frames.MAX_PAYLOAD_BYTES)
        except Exception as error:
            await _send_error(connection, error, closes_connection=False)
        else:
            if reply.is_urgent:
                connection = Connection(connection.stream, self._urgent_threads)
            if reply.external is not None:
                if abort_error := await connection.send_externally(reply.external, TRANSFER_TIMEOUT_SECONDS):
                    await _send_error(connection, abort_error, closes_connection=False)
            elif reply.continuation is None:
                await connection.send_envelope(reply.message, reply.payload, TRANSFER_TIMEOUT_SECONDS)
            else:
                await connection.send_continued(reply.payload, reply.continuation, TRANSFER_TIMEOUT_SECONDS)


async def _wait_for_reply(connection: Connection, reply: asyncio.Task[Reply]) -> Reply:
    try:
        return await connection.wait_with_trailers(reply, TRANSFER_TIMEOUT_SECONDS)
    except OSError as error:
        if reply.done():
            raise
        raise UnavailableError(f"the caller has disconnected: {error}") from error
    finally:
        reply.cancel()


async def _send_error(connection: Connection, error: Exception, *, closes_connection: bool) -> None:
    if not isinstance(error, LivehistError):
        logger.error("unexpected exception in a request handler", exc_info=error)
        error = LivehistError(f"internal error ({type(error).__name__}); the server's log has the traceback")
    failure = frames.build_failure(error, closes_connection=closes_connection)
    await connection.send_frame(failure, TRANSFER_TIMEOUT_SECONDS)
