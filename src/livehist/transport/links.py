"""Reaches pool workers over connections that they have opened.

A worker's link is the connection that carries its one-way messages to this node. Messages to the worker travel back on
it. So does `ConnectBack`, upon which the worker opens one more connection and serves this node's calls on it.
"""

import asyncio
from dataclasses import dataclass, field

from livehist.errors import UnavailableError
from livehist.tasks import limit_running_time
from livehist.transport.frames import ConnectBack, encode_frame
from livehist.transport.stream import Stream


@dataclass
class _Link:
    stream: Stream
    waiters: list[asyncio.Future[Stream | None]] = field(default_factory=list)


class WorkerLinks:
    def __init__(self) -> None:
        self._links: dict[str, _Link] = {}  # By worker name.

    def find_stream(self, name: str) -> Stream | None:
        link = self._links.get(name)
        return link.stream if link is not None and link.stream.is_open else None

    def set_link(self, name: str, stream: Stream) -> None:
        self._links.setdefault(name, _Link(stream)).stream = stream

    def remove_link(self, name: str, stream: Stream) -> None:
        if name in self._links and self._links[name].stream is stream:
            for waiter in self._links.pop(name).waiters:
                if not waiter.done():
                    waiter.set_result(None)

    async def request_stream(self, name: str, timeout: float) -> Stream:
        """Return a new authenticated stream on which the worker `name` serves calls. Raises `OSError` too."""
        if (link_stream := self.find_stream(name)) is None:
            raise UnavailableError(f"worker {name} accepts no connection, and has none open to this node")
        waiters, waiter = self._links[name].waiters, asyncio.Future[Stream | None]()
        link_stream.write(encode_frame(ConnectBack()))
        waiters.append(waiter)
        try:
            async with limit_running_time(timeout):
                stream = await waiter
        finally:
            waiters.remove(waiter)
        if stream is None:
            raise UnavailableError(f"worker {name} has disconnected")
        return stream

    def offer_stream(self, name: str, stream: Stream) -> bool:
        """Return whether a call to `name` was waiting for `stream`."""
        waiters = self._links[name].waiters if name in self._links else []
        if waiter := next((item for item in waiters if not item.done()), None):
            waiter.set_result(stream)
        return waiter is not None
