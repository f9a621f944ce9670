"""Reader processes, which read paths, URLs and other nodes' files, serve files and transcode for their daemon.

They run no user code, and have the node's storage credentials unless they are confined. Each call has a socket and a
thread of its own.
"""

import functools
import gc
import json
import os
import select
import signal
import socket
import sys
import threading
import weakref
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

from cachetools import TTLCache, cached
from msgspec import Struct

from livehist.errors import LivehistError, ReadError
from livehist.events.backends.interface import ByteRange, get_backend
from livehist.events.backends.retries import disable_retries
from livehist.events.cache.transcoding import transcode_blocks
from livehist.events.index.block_ranges import BlockRange, split_content, split_ranges, unpack_ranges
from livehist.events.listing import resolve_location
from livehist.events.sources import FileSource, open_source
from livehist.events.streaming import stream_ranges
from livehist.executor.protocol import FileLocation, ReadReply
from livehist.model.codec import Buffer
from livehist.model.files import FileRecord, StorageRoot, is_url
from livehist.system import isolation
from livehist.system.anonymous_access import Confinement
from livehist.system.channel import BlockingChannel
from livehist.system.fork_server import ForkServer
from livehist.system.linux import set_parent_death_signal, write_buffers
from livehist.tasks import NICE_INCREMENT
from livehist.transport.handover import RECORD_BYTES, Transfer, receive_records, send_records

MAX_OPEN_FILE_COUNT = 16
MAX_OPEN_SECONDS = 30.0
COLLECTION_THRESHOLD = 100_000  # A read has several objects per range, and none of them is in a cycle.
CONFINEMENT_VARIABLE = "LIVEHIST_READER_CONFINEMENT"  # A `Confinement`, in JSON.


class OpenFile(Struct, frozen=True, array_like=True):
    """The calls of one job share an open file."""

    job_id: str
    location: FileLocation
    file: FileRecord


class ReadFileIndex(Struct, frozen=True, array_like=True, tag=True):
    opening: OpenFile


class ReadFileRanges(Struct, frozen=True, array_like=True, tag=True):
    """The reply is the concatenation of `ranges`."""

    opening: OpenFile
    ranges: list[ByteRange]


class CopyFileRanges(Struct, frozen=True, array_like=True, tag=True):
    """Like `StartRead`. The call has a second descriptor, that of the buffer."""

    opening: OpenFile
    extents: bytes
    buffer_offset: int


class ReceiveExtents(Struct, frozen=True, array_like=True, tag=True):
    """Write another node's payload to a buffer. The payload and the reply are those of `receive_records`.

    The call also has the descriptors of the socket and of the buffer.
    """

    transfer: Transfer
    buffer_offset: int


class SendExtents(Struct, frozen=True, array_like=True, tag=True):
    """Answer `StreamExtents` on the call's second descriptor. The reply has the text of an error that aborted it."""

    job_id: str
    root: StorageRoot
    file: FileRecord
    extents: bytes
    transfer: Transfer


class TranscodeBlocks(Struct, frozen=True, array_like=True, tag=True):
    """The payload has the stored blocks. See `transcode_blocks`."""

    block_ranges: list[BlockRange]
    requires_speedup: bool = False


_REQUEST_TYPES: Any = ReadFileIndex | ReadFileRanges | CopyFileRanges | ReceiveExtents | SendExtents | TranscodeBlocks
_sources: TTLCache[OpenFile, FileSource] = TTLCache(MAX_OPEN_FILE_COUNT, MAX_OPEN_SECONDS)
_sources_condition = threading.Condition()


@cached(_sources, key=lambda opening, _: opening, condition=_sources_condition)
def _open_file(opening: OpenFile, channel: BlockingChannel) -> FileSource:
    """The file closes once it has left the cache and no call uses it."""
    location, stored_index = opening.location, memoryview(b"")
    if location.has_failed_slowly:
        disable_retries(location.location)
    if opening.file.index_digest and is_url(location.location):
        channel.send(ReadReply(needs_index=True))
        stored_index = channel.receive(ReadReply)[1]
    source = open_source(location.location, opening.file, location.index_directory, stored_index)
    weakref.finalize(source, source.handle.close)
    return source


def _create_writer(buffer_descriptor: int, offset: int) -> Callable[..., None]:
    """Return a function that appends its arguments to an executor's buffer, from `offset` on."""

    def append_buffers(*buffers: Buffer) -> None:
        nonlocal offset
        try:
            offset = write_buffers(buffer_descriptor, buffers, offset)
        except OSError as error:
            raise ReadError(f"cannot write to the executor's buffer: {error.strerror}") from error

    return append_buffers


def _copy_ranges(source: FileSource, request: CopyFileRanges, buffer_descriptor: int) -> None:
    """An attempt that has timed out may still receive bytes, so only those that a read has returned are copied."""
    append_buffers = _create_writer(buffer_descriptor, request.buffer_offset)
    for ranges in split_ranges(unpack_ranges(request.extents)):
        append_buffers(*source.read_ranges(ranges))


def _send_extents(request: SendExtents, channel: BlockingChannel, descriptor: int) -> list[Buffer]:
    def iter_buffers() -> Iterator[Buffer]:
        root, file = request.root, request.file
        location = FileLocation(resolve_location(root.location, file.name), root.index_directory)
        source = _open_file(OpenFile(request.job_id, location, file), channel)
        yield from stream_ranges(source, unpack_ranges(request.extents), RECORD_BYTES, request.job_id)

    try:
        send_records(descriptor, request.transfer, iter_buffers())
    except LivehistError as error:
        return [str(error).encode(errors="backslashreplace")]
    return []


def _execute_request(channel: BlockingChannel, descriptors: list[int]) -> list[Buffer]:
    request, payload = channel.receive(_REQUEST_TYPES)
    if isinstance(request, TranscodeBlocks):
        stored = split_content(payload, (block_range.byte_count for block_range in request.block_ranges))
        return transcode_blocks(request.block_ranges, stored, request.requires_speedup)
    try:
        if isinstance(request, SendExtents):
            return _send_extents(request, channel, *descriptors)
        if isinstance(request, ReceiveExtents):
            append_buffers = _create_writer(descriptors[1], request.buffer_offset)
            return [receive_records(descriptors[0], request.transfer, payload, append_buffers)]
    except OSError as error:
        raise ReadError(f"the transfer failed: {error}") from error
    source = _open_file(request.opening, channel)
    if isinstance(request, CopyFileRanges):
        _copy_ranges(source, request, *descriptors)
        return []
    if isinstance(request, ReadFileRanges):
        return [b"".join(source.read_ranges(request.ranges))]
    if (index := source.read_index()) is None and request.opening.location.index_directory:
        with _sources_condition:  # The next call loads the index if it has been stored by then.
            _sources.pop(request.opening, None)
    return [index or b""]


def _serve_call(channel_descriptor: int, *descriptors: int) -> None:
    channel = BlockingChannel(channel_descriptor)
    with channel.socket, suppress(ConnectionError):
        try:
            buffers = _execute_request(channel, list(descriptors))
            channel.send(ReadReply(sizes=tuple(map(len, buffers))), buffers)
        except LivehistError as error:
            channel.send(ReadReply(str(error)))
        finally:
            for descriptor in descriptors:
                os.close(descriptor)


def serve_daemon(connection: socket.socket) -> None:
    while True:
        if not select.select([connection], [], [], MAX_OPEN_SECONDS)[0]:
            with _sources_condition:
                _sources.expire()
        elif descriptors := socket.recv_fds(connection, 1, 3)[1]:
            threading.Thread(target=_serve_call, args=descriptors).start()
        else:
            return


def _serve_confined(mechanisms: list[str], connection: socket.socket) -> None:
    parent_pid, confinement = os.getppid(), Confinement(*json.loads(os.environ[CONFINEMENT_VARIABLE]))
    isolation.isolate_process(mechanisms, confinement.build_rules())
    set_parent_death_signal(signal.SIGKILL, parent_pid)  # A change of credentials clears it.
    serve_daemon(connection)


def main() -> None:
    serve_connection: Callable[[socket.socket], None] = serve_daemon
    if CONFINEMENT_VARIABLE in os.environ:
        serve_connection = functools.partial(_serve_confined, isolation.list_available_mechanisms())
    os.nice(NICE_INCREMENT)
    with suppress(LivehistError):  # XRootD is imported after the fork, since its client starts threads.
        get_backend("https://")
    gc.freeze()
    gc.set_threshold(COLLECTION_THRESHOLD)
    ForkServer(socket.socket(fileno=sys.stdin.fileno()), serve_connection, lambda _: b"").serve_requests()


if __name__ == "__main__":
    main()
