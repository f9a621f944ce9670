"""Reader processes, which read paths, URLs and other nodes' files, serve files and transcode for their daemon.

They run no user code, and have the node's storage credentials unless they are confined. Each concurrent call has a
channel and a thread of its own, which later calls reuse.
"""

import functools
import gc
import json
import mmap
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
MAX_MAPPING_COUNT = 8
MAPPING_SECONDS = 1.0  # After its last use. It keeps the memory of a closed buffer.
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
_mappings: TTLCache[int, memoryview] = TTLCache(MAX_MAPPING_COUNT, MAPPING_SECONDS)  # Of buffers, by inode.
_thread_state = threading.local()
_cache_condition = threading.Condition()


@cached(_sources, key=lambda opening, _: opening, condition=_cache_condition)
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


@cached(_mappings, key=lambda descriptor: os.fstat(descriptor).st_ino, condition=_cache_condition)
def _map_buffer(descriptor: int) -> memoryview:
    """A mapping that is kept takes half of the time of `pwrite`, and a new one more."""
    return memoryview(mmap.mmap(descriptor, 0))


def _receive_extents(request: ReceiveExtents, buffered: Buffer, descriptor: int, buffer_descriptor: int) -> bytes:
    mapping, offset, byte_count = _map_buffer(buffer_descriptor), request.buffer_offset, request.transfer.byte_count
    with _cache_condition:  # This restarts its expiry.
        _mappings[os.fstat(buffer_descriptor).st_ino] = mapping
    if offset + byte_count > len(mapping):
        raise ReadError(f"{byte_count} bytes at buffer_offset {offset} exceed the executor's buffer")
    return receive_records(descriptor, request.transfer, buffered, mapping[offset : offset + byte_count])


def _copy_ranges(source: FileSource, request: CopyFileRanges, buffer_descriptor: int) -> None:
    """An attempt that has timed out may still receive bytes, so only those that a read has returned are copied."""
    offset = request.buffer_offset
    for ranges in split_ranges(unpack_ranges(request.extents)):
        buffers = source.read_ranges(ranges)
        try:
            offset = write_buffers(buffer_descriptor, buffers, offset)
        except OSError as error:
            raise ReadError(f"cannot write to the executor's buffer: {error.strerror}") from error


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
    if not (isinstance(request, SendExtents) or hasattr(_thread_state, "is_niced")):
        os.nice(NICE_INCREMENT)  # It applies to this thread. Other nodes' reads must not starve behind the daemon.
        _thread_state.is_niced = True
    if isinstance(request, TranscodeBlocks):
        stored = split_content(payload, (block_range.byte_count for block_range in request.block_ranges))
        return transcode_blocks(request.block_ranges, stored, request.requires_speedup)
    try:
        if isinstance(request, SendExtents):
            return _send_extents(request, channel, *descriptors)
        if isinstance(request, ReceiveExtents):
            return [_receive_extents(request, payload, *descriptors)]
    except OSError as error:
        raise ReadError(f"the transfer failed: {error}") from error
    source = _open_file(request.opening, channel)
    if isinstance(request, CopyFileRanges):
        _copy_ranges(source, request, *descriptors)
        return []
    if isinstance(request, ReadFileRanges):
        return [source.read_concatenation(request.ranges)]
    if (index := source.read_index()) is None and request.opening.location.index_directory:
        with _cache_condition:  # The next call loads the index if it has been stored by then.
            _sources.pop(request.opening, None)
    return [index or b""]


def _serve_channel(channel_descriptor: int) -> None:
    """A call begins with one byte, which carries its descriptors."""
    channel = BlockingChannel(channel_descriptor)
    with channel.socket, suppress(ConnectionError):
        channel.socket.sendall(b"\0")
        while (header := socket.recv_fds(channel.socket, 1, 2))[0]:
            try:
                buffers = _execute_request(channel, header[1])
                reply = ReadReply(sizes=tuple(map(len, buffers)))
            except LivehistError as error:
                buffers, reply = [], ReadReply(str(error))
            finally:
                for descriptor in header[1]:
                    os.close(descriptor)
            channel.send(reply, buffers)
            del buffers


def serve_daemon(connection: socket.socket) -> None:
    while True:
        if not select.select([connection], [], [], MAPPING_SECONDS)[0]:
            with _cache_condition:
                _sources.expire()
                _mappings.expire()
        elif descriptors := socket.recv_fds(connection, 1, 1)[1]:
            threading.Thread(target=_serve_channel, args=descriptors, daemon=True).start()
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
    with suppress(LivehistError):  # XRootD is imported after the fork, since its client starts threads.
        get_backend("https://")
    gc.freeze()
    gc.set_threshold(COLLECTION_THRESHOLD)
    ForkServer(socket.socket(fileno=sys.stdin.fileno()), serve_connection, lambda _: b"").serve_requests()


if __name__ == "__main__":
    main()
