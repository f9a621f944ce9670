"""The daemon's handles on the processes of `executor.file_reader`."""

import asyncio
import json
import os
import socket
import sys
from collections.abc import Awaitable, Callable, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass

from livehist.analysis_state.environment import build_template_environment
from livehist.errors import ReadError
from livehist.events.index.block_ranges import split_content
from livehist.executor.file_reader import CONFINEMENT_VARIABLE
from livehist.executor.protocol import ReadReply
from livehist.file_service.fork_client import ForkClient, Forker
from livehist.model.codec import Buffer
from livehist.system.anonymous_access import build_confinement, get_connection_variables
from livehist.system.channel import AsyncChannel

FetchIndex = Callable[[], Awaitable[bytes]]


def _build_environment(hidden_paths: Sequence[str]) -> dict[str, str]:
    if not hidden_paths:
        return dict(os.environ)
    confinement = {CONFINEMENT_VARIABLE: json.dumps(build_confinement(hidden_paths))}
    return build_template_environment() | get_connection_variables() | confinement


@dataclass
class _Reader:
    connection: socket.socket | None = None  # Closing it kills the process.
    call_count: int = 0

    def close(self) -> None:
        if self.connection is not None:
            self.connection.close()
            self.connection = None


class ReaderPool:
    """Up to `process_count` reader processes, forked on demand from a server that holds their imports.

    With `hidden_paths`, they are confined and have no storage credentials.
    """

    def __init__(self, process_count: int, hidden_paths: Sequence[str] = (), fork_client: Forker | None = None) -> None:
        self._readers = [_Reader() for _ in range(process_count)]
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
        file_name: str | None = None,
        fetch_index: FetchIndex | None = None,
        descriptors: Sequence[int] = (),
        is_repeatable: bool = True,
    ) -> list[Buffer]:
        """Call the reader that keeps `file_name` open, or else the least busy one. A reader that dies is replaced."""
        if file_name is None:
            reader = min(self._readers, key=lambda reader: reader.call_count)
        else:
            reader = self._readers[hash(file_name) % len(self._readers)]
        reader.call_count += 1
        try:
            if is_repeatable:
                with suppress(OSError):
                    return await self._send_request(reader, request, payload, fetch_index, descriptors)
            return await self._send_request(reader, request, payload, fetch_index, descriptors)
        except OSError as error:
            raise ReadError(f"the reader process failed: {error}") from error
        except asyncio.CancelledError:
            if reader.call_count == 1:  # The process may hang, and no other call needs it.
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
        with closing(AsyncChannel()) as channel:
            with channel.peer_socket as peer:
                self._send_descriptors(reader, [peer.fileno(), *descriptors])
            await channel.send(request, payload)
            reply, size = await channel.receive(ReadReply, sys.maxsize)
            if reply.needs_index and fetch_index is not None:
                await channel.send(ReadReply(), [await fetch_index()])
                reply, size = await channel.receive(ReadReply, sys.maxsize)
            if reply.error is not None:
                raise ReadError(reply.error)
            return split_content(await channel.receive_bytes(size), reply.sizes)

    def _send_descriptors(self, reader: _Reader, descriptors: list[int]) -> None:
        if reader.connection is not None:
            with suppress(OSError):  # The reader has died, or is stopped.
                socket.send_fds(reader.connection, [b"\0"], descriptors)
                return
        reader.close()
        reader.connection, _ = self.fork_client.fork_child()
        reader.connection.setblocking(False)
        socket.send_fds(reader.connection, [b"\0"], descriptors)
