"""One-way messages, in order, over one persistent connection per peer."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from typing import Any

from livehist.errors import InvalidRequestError, LivehistError
from livehist.model import codec
from livehist.model.message import Message
from livehist.transport.connection import Connection
from livehist.transport.frames import OneWay, encode_frame
from livehist.transport.links import WorkerLinks
from livehist.transport.pool import ConnectionPool
from livehist.transport.pool_workers import split_worker_address
from livehist.transport.socket_options import DEAD_PEER_TIMEOUT_SECONDS
from livehist.transport.stream import Stream

logger = logging.getLogger(__name__)

MAX_BUFFERED_BYTES_PER_PEER = 16 << 20
MAX_PEER_COUNT = 16384
_RECONNECT_DELAY_SECONDS = 0.05

# Gets the address and the connection of a peer, and returns or raises once that connection has ended.
ServeLink = Callable[[str, Connection], Coroutine[Any, Any, None]]


@dataclass
class _Peer:
    stream: Stream | None = None
    connect_task: asyncio.Task[None] | None = None
    backlog: bytearray = field(default_factory=bytearray)  # Frames that wait for `connect_task`.
    logged_error: str | None = None

    def close(self) -> None:
        if self.connect_task is not None:
            self.connect_task.cancel()
        if self.stream is not None:
            self.stream.close()


def _write_frame(stream: Stream, frame: bytes) -> None:
    if stream.transport.get_write_buffer_size() < MAX_BUFFERED_BYTES_PER_PEER:
        stream.write(frame)


class Sender:
    """A message is dropped if it is oversized, its peer's buffer is full, or the connection attempt fails.

    A pool worker has `serve_link`, since its peers answer on the same connections.
    """

    def __init__(self, pool: ConnectionPool, links: WorkerLinks, serve_link: ServeLink | None = None) -> None:
        self._pool = pool
        self._links = links
        self._serve_link = serve_link
        self._peers: dict[str, _Peer] = {}  # Least recently used first.

    def send(self, address: str, message: Message) -> None:
        try:
            frame = encode_frame(OneWay(codec.encode(message)))
        except InvalidRequestError as error:
            logger.error("dropping a %s to %s: %s", type(message).__name__, address, error)
            return
        worker_name, endpoint = split_worker_address(address)
        if link := self._links.find_stream(worker_name):
            _write_frame(link, frame)
        elif endpoint or not worker_name:
            self._send_to_peer(address, frame)

    def _send_to_peer(self, address: str, frame: bytes) -> None:
        peer = self._peers[address] = self._peers.pop(address) if address in self._peers else _Peer()
        if len(self._peers) > MAX_PEER_COUNT:
            self._peers.pop(next(iter(self._peers))).close()
        if peer.stream is not None and peer.stream.is_open:
            _write_frame(peer.stream, frame)
            return
        if len(peer.backlog) < MAX_BUFFERED_BYTES_PER_PEER:
            peer.backlog += frame
        if peer.connect_task is None or peer.connect_task.done():
            peer.connect_task = asyncio.create_task(self._connect_peer(address, peer))

    def close(self) -> None:
        for peer in self._peers.values():
            peer.close()

    async def _connect_peer(self, address: str, peer: _Peer) -> None:
        if peer.logged_error is not None:
            await asyncio.sleep(_RECONNECT_DELAY_SECONDS)
        try:
            connection = await self._pool.open_connection(address, DEAD_PEER_TIMEOUT_SECONDS)
            peer.stream = connection.stream
            peer.stream.write(peer.backlog)
            peer.logged_error, peer.backlog = None, bytearray()
            if self._serve_link is not None:
                with contextlib.closing(peer.stream):
                    await self._serve_link(address, connection)
        except (LivehistError, OSError) as error:
            if str(error) != peer.logged_error:
                logger.warning("dropping messages to %s: %s", address, error)
            peer.logged_error = str(error)
        finally:
            peer.backlog = bytearray()
