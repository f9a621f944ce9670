"""The reader process of a URL scanner, which has the node's storage credentials and parses no file.

It serves the backend calls that arrive on the sockets that the daemon sends it. It refuses local paths.
"""

import itertools
import queue
import socket
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Literal

from msgspec import Struct

from livehist.errors import InvalidRequestError, LivehistError, ReadError
from livehist.events.backends.interface import ByteRange, DirectoryEntry, FileHandle, StaleHandleError, get_backend
from livehist.model.catalog_messages import MAX_CONCURRENT_URL_SCANS
from livehist.model.codec import Buffer
from livehist.model.files import is_url
from livehist.system.channel import BlockingChannel
from livehist.system.fork_server import ForkServer


class _Request(Struct):
    method: Literal["open_file", "is_file", "list_directory", "read_ranges", "close"]
    url: str
    handle_id: int = 0
    ranges: Sequence[ByteRange] = ()
    data_server_count: int | None = None


class _Reply(Struct):
    """The payload of a reply to `read_ranges` is the concatenated ranges."""

    error: str | None = None
    is_stale: bool = False
    handle_attributes: tuple[int, bytes, bytes, float, bool] = (0, b"", b"", 0.0, False)
    is_file: bool = False
    entries: list[DirectoryEntry] = []


class ReaderBackend:
    """The scanner's `Backend`, which forwards each call to the reader process on an idle one of `descriptors`."""

    def __init__(self, descriptors: Sequence[int]) -> None:
        self._idle_channels = queue.SimpleQueue[BlockingChannel]()
        for descriptor in descriptors:
            self._idle_channels.put(BlockingChannel(descriptor))
        self._handle_ids = itertools.count()

    def call_reader(self, request: _Request) -> tuple[_Reply, memoryview]:
        channel = self._idle_channels.get()
        try:
            channel.send(request)
            reply, payload = channel.receive(_Reply)
        finally:
            self._idle_channels.put(channel)
        if reply.error is not None:
            raise (StaleHandleError if reply.is_stale else ReadError)(reply.error)
        return reply, payload

    def open_file(self, location: str) -> FileHandle:
        return _ReaderHandle(self, location, next(self._handle_ids))

    def is_file(self, location: str) -> bool:
        return self.call_reader(_Request("is_file", location))[0].is_file

    def list_directory(self, location: str, data_server_count: int | None) -> list[DirectoryEntry]:
        return self.call_reader(_Request("list_directory", location, data_server_count=data_server_count))[0].entries


class _ReaderHandle:
    change_time = 0

    def __init__(self, backend: ReaderBackend, url: str, handle_id: int) -> None:
        self._backend, self._url, self._id = backend, url, handle_id
        reply = backend.call_reader(_Request("open_file", url, handle_id))[0]
        self.size, self.stamp, self.full_stamp, self.stamp_valid_from, self.has_weak_stamp = reply.handle_attributes

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        ranges = [(int(offset), int(size)) for offset, size in ranges]  # msgspec does not encode numpy integers.
        payload = self._backend.call_reader(_Request("read_ranges", self._url, self._id, ranges))[1]
        offsets = itertools.accumulate((size for _, size in ranges), initial=0)
        return [payload[start:stop] for start, stop in itertools.pairwise(offsets)]

    def close(self) -> None:
        self._backend.call_reader(_Request("close", self._url, self._id))


def _execute_request(request: _Request, handle_by_id: dict[int, FileHandle]) -> tuple[_Reply, Sequence[Buffer]]:
    if not is_url(request.url):
        raise InvalidRequestError(f"{request.url} is not a URL")
    backend = get_backend(request.url)
    match request.method:
        case "open_file":
            handle = handle_by_id[request.handle_id] = backend.open_file(request.url)
            attributes = handle.size, handle.stamp, handle.full_stamp, handle.stamp_valid_from, handle.has_weak_stamp
            return _Reply(handle_attributes=attributes), ()
        case "is_file":
            return _Reply(is_file=backend.is_file(request.url)), ()
        case "list_directory":
            return _Reply(entries=backend.list_directory(request.url, request.data_server_count)), ()
        case "read_ranges":
            return _Reply(), handle_by_id[request.handle_id].read_ranges(request.ranges)
        case "close":
            if request.handle_id in handle_by_id:
                handle_by_id.pop(request.handle_id).close()
            return _Reply(), ()


def _serve_requests(channel: BlockingChannel, handle_by_id: dict[int, FileHandle]) -> None:
    with channel.socket, suppress(ConnectionError):
        while True:
            request = channel.receive(_Request)[0]
            try:
                reply, payload = _execute_request(request, handle_by_id)
            except (LivehistError, OSError) as error:
                reply, payload = _Reply(str(error), isinstance(error, StaleHandleError)), ()
            channel.send(reply, payload)


def receive_descriptors(connection: socket.socket) -> list[int]:
    """Return this process's ends of the sockets between a scanner and its reader."""
    return socket.recv_fds(connection, 1, MAX_CONCURRENT_URL_SCANS)[1]


def _serve_scanner(connection: socket.socket) -> None:
    handle_by_id: dict[int, FileHandle] = {}
    channels = list(map(BlockingChannel, receive_descriptors(connection)))
    with ThreadPoolExecutor(len(channels)) as pool:
        list(pool.map(lambda channel: _serve_requests(channel, handle_by_id), channels))


if __name__ == "__main__":
    get_backend("https://")  # XRootD is imported after the fork, since its client starts threads.
    ForkServer(socket.socket(fileno=sys.stdin.fileno()), _serve_scanner, lambda _: b"").serve_requests()
