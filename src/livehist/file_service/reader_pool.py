"""The daemon's handles on the processes of `executor.file_reader`."""

import asyncio
import json
import os
import socket
import sys
from collections.abc import Awaitable, Callable, Hashable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field

from livehist.analysis_state.environment import build_template_environment
from livehist.errors import ReadError
from livehist.events.index.block_ranges import split_content
from livehist.executor.file_reader import CONFINEMENT_VARIABLE
from livehist.executor.protocol import ReadReply
from livehist.file_service.fork_client import ForkClient, Forker
from livehist.model.codec import Buffer
from livehist.system.anonymous_access import build_confinement, get_connection_variables
from livehist.system.channel import AsyncChannel

MAX_IDLE_CHANNEL_COUNT = 8  # Per reader, and half as many in a larger pool than this.

FetchIndex = Callable[[], Awaitable[bytes]]


def _build_environment(hidden_paths: Sequence[str]) -> dict[str, str]:
    if not hidden_paths:
        return dict(os.environ)
    confinement = {CONFINEMENT_VARIABLE: json.dumps(build_confinement(hidden_paths))}
    return build_template_environment() | get_connection_variables() | confinement


async def _open_channel(connection: socket.socket) -> AsyncChannel:
    """Wait for the reader's first byte, since a call that cannot be repeated must not go to one that has just died."""
    channel = AsyncChannel()
    try:
        with channel.peer_socket as peer:
            socket.send_fds(connection, [b"\0"], [peer.fileno()])
        await channel.receive_bytes(1)
    except BaseException:
        channel.close()
        raise
    return channel


@dataclass
class _Reader:
    connection: socket.socket | None = None  # Closing it kills the process.
    call_count: int = 0
    idle_channels: list[AsyncChannel] = field(default_factory=list)

    def close(self) -> None:
        while self.idle_channels:
            self.idle_channels.pop().close()
        if self.connection is not None:
            self.connection.close()
            self.connection = None


class ReaderPool:
    """Up to `process_count` reader processes, forked on demand from a server that holds their imports.

    With `hidden_paths`, they are confined and have no storage credentials.
    """

    def __init__(self, process_count: int, hidden_paths: Sequence[str] = (), fork_client: Forker | None = None) -> None:
        self._readers = [_Reader() for _ in range(process_count)]
        self._max_idle_count = MAX_IDLE_CHANNEL_COUNT // (1 if process_count <= MAX_IDLE_CHANNEL_COUNT else 2)
        self.fork_client = fork_client or ForkClient(
            "livehist.executor.file_reader", lambda: _build_environment(hidden_paths)
        )

    def close(self) -> None:
        for reader in self._readers:
            reader.close()
        self.fork_client.stop_server()

    async def call_reader(
        self,
        request: object,
        payload: Sequence[Buffer] = (),
        *,
        affinity: Hashable = None,
        fetch_index: FetchIndex | None = None,
        descriptors: Sequence[int] = (),
        is_repeatable: bool = True,
    ) -> list[Buffer]:
        """Call the reader that keeps the file or buffer `affinity` open, or else the least busy one."""
        if affinity is None:
            reader = min(self._readers, key=lambda reader: reader.call_count)
        else:
            reader = self._readers[hash(affinity) % len(self._readers)]
        reader.call_count += 1
        try:
            if is_repeatable:
                with suppress(OSError):
                    return await self._send_request(reader, request, payload, fetch_index, descriptors)
            return await self._send_request(reader, request, payload, fetch_index, descriptors)
        except OSError as error:
            raise ReadError(f"the reader process failed: {error}") from error
        except asyncio.CancelledError:
            # The process may hang. One that has a lent socket must not use it any longer.
            if reader.call_count == 1 or not is_repeatable:
                reader.close()
            raise
        finally:
            reader.call_count -= 1

    async def _send_request(
        self,
        reader: _Reader,
        request: object,
        payload: Sequence[Buffer],
        fetch_index: FetchIndex | None,
        descriptors: Sequence[int],
    ) -> list[Buffer]:
        channel = await self._acquire_channel(reader)
        try:
            socket.send_fds(channel.socket, [b"\0"], descriptors)
            await channel.send(request, payload)
            reply, size = await channel.receive(ReadReply, sys.maxsize)
            if reply.needs_index and fetch_index is not None:
                await channel.send(ReadReply(), [await fetch_index()])
                reply, size = await channel.receive(ReadReply, sys.maxsize)
            content = await channel.receive_bytes(size)
        except BaseException:
            channel.close()
            raise
        if reply.needs_index or reader.connection is None or len(reader.idle_channels) >= self._max_idle_count:
            channel.close()
        else:
            reader.idle_channels.append(channel)
        if reply.error is not None:
            raise ReadError(reply.error)
        return split_content(content, reply.sizes)

    async def _acquire_channel(self, reader: _Reader) -> AsyncChannel:
        """A reader that has died is replaced."""
        while reader.idle_channels:
            if (channel := reader.idle_channels.pop()).is_idle():
                return channel
            channel.close()
        if (connection := reader.connection) is not None:
            with suppress(OSError):  # The reader has died, or is stopped.
                return await _open_channel(connection)
        if reader.connection is None or reader.connection is connection:
            reader.close()
            reader.connection, _ = self.fork_client.fork_child()
            reader.connection.setblocking(False)
        return await _open_channel(reader.connection)
