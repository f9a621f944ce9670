"""The daemon's end of the channel on which an executor reads and writes files."""

import math
import time
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from typing import Any

from livehist.errors import LivehistError, ProtocolError, ReadError
from livehist.executor.protocol import FileRequest, ReadRemote, ReadReply
from livehist.executor.read_buffer import AwaitRead, BufferRequest
from livehist.model.codec import Buffer
from livehist.system.channel import AsyncChannel
from livehist.worker.reads.shared_reads import SharedReads

_REQUEST_TYPES: Any = FileRequest | BufferRequest


async def _refuse_request(request: FileRequest) -> list[Buffer]:
    raise ReadError("the run has ended")


class RequestServer:
    def __init__(self) -> None:
        self.handler: Callable[[FileRequest], Awaitable[list[Buffer]]] | None = None  # That of the current run.
        self.read_requested_at = math.inf  # Finite while the executor waits for bytes of its chunk's own file.

    async def serve_requests(self, channel: AsyncChannel) -> None:
        with closing(channel), closing(SharedReads()) as shared_reads, suppress(ConnectionError, ProtocolError):
            while True:
                request = (await channel.receive(_REQUEST_TYPES))[0]
                if isinstance(request, ReadRemote | AwaitRead) and request.friend_index is None:
                    self.read_requested_at = time.monotonic()
                if isinstance(request, BufferRequest):
                    await shared_reads.serve_request(channel, request, self.handler or _refuse_request)
                else:
                    await self._serve_request(channel, request)
                self.read_requested_at = math.inf

    async def _serve_request(self, channel: AsyncChannel, request: FileRequest) -> None:
        try:
            buffers = await (self.handler or _refuse_request)(request)
        except LivehistError as error:
            await channel.send(ReadReply(str(error)))
        else:
            self.read_requested_at = math.inf  # A suspended executor takes a large reply only once it is resumed.
            await channel.send(ReadReply(sizes=tuple(map(len, buffers))), buffers)
