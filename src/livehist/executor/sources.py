"""An executor's access to files: directly, through its daemon or through its reader process."""

import os
import queue
import socket
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress

from livehist.errors import ReadError
from livehist.events.sources import FileSource, Payloads, Source, decode_index_and_blocks, split_content
from livehist.executor.protocol import (
    READ_CHANNEL_COUNT,
    ConnectReader,
    FileLocation,
    ReadRemote,
    ReadReply,
    RunPacket,
    SharedStatus,
)
from livehist.model.chunks import Chunk
from livehist.model.codec import Buffer
from livehist.model.files import ColumnPrediction, FileRecord, is_url
from livehist.system.channel import BlockingChannel


class _ReadTracker:
    """A context manager that counts the reads of one file that are under way, in any thread."""

    def __init__(self, on_change: Callable[[], None], lock: AbstractContextManager[bool]) -> None:
        self.read_count = 0
        self._on_change = on_change
        self._lock = lock

    def __enter__(self) -> None:
        with self._lock:
            self.read_count += 1
            self._on_change()

    def __exit__(self, *_: object) -> None:
        with self._lock:
            self.read_count -= 1
            self._on_change()


class RemoteSource:
    """The file of `chunk_index`, which the daemon reads from another node. A channel carries one read at a time."""

    def __init__(self, channels: "queue.SimpleQueue[BlockingChannel]", chunk_index: int) -> None:
        self._channels = channels
        self._chunk_index = chunk_index

    def read_ranges(self, ranges: Sequence[tuple[int, int]]) -> list[Buffer]:
        plain_ranges = [(int(offset), int(size)) for offset, size in ranges]
        return split_content(self._call_server(ReadRemote(self._chunk_index, plain_ranges)), plain_ranges)

    def read_index(self) -> Buffer | None:
        return self._call_server(ReadRemote(self._chunk_index, None)) or None

    def read_index_and_blocks(self, prediction: ColumnPrediction) -> tuple[Buffer, Payloads]:
        return decode_index_and_blocks(self._call_server(ReadRemote(self._chunk_index, None, prediction)))

    def close(self) -> None:
        """The channels belong to the executor."""

    def _call_server(self, request: ReadRemote) -> memoryview:
        channel = self._channels.get()
        try:
            channel.send(request)
            reply, data = channel.receive(ReadReply)
        except BaseException:
            channel.socket.close()  # The rest of this reply must not be taken for the next one.
            raise
        finally:
            self._channels.put(channel)
        if reply.error is not None:
            raise ReadError(reply.error)
        return data


class _ReaderSource(RemoteSource):
    """The file of `chunk_index`, which the reader process reads. It has channels of its own."""

    def __init__(self, daemon_channels: "queue.SimpleQueue[BlockingChannel]", chunk_index: int) -> None:
        super().__init__(queue.SimpleQueue(), chunk_index)
        daemon_channel = daemon_channels.get()
        try:
            daemon_channel.send(ConnectReader(chunk_index))
            descriptors = socket.recv_fds(daemon_channel.socket, 1, READ_CHANNEL_COUNT)[1]
        except BaseException:
            daemon_channel.socket.close()  # These descriptors must not be taken for those of another file.
            raise
        finally:
            daemon_channels.put(daemon_channel)
        if not descriptors:
            raise ReadError("the worker could not fetch the file's index or start a reader process; see its log")
        for descriptor in descriptors:
            os.set_blocking(descriptor, True)
            self._channels.put(BlockingChannel(descriptor))

    def close(self) -> None:
        while not self._channels.empty():
            self._channels.get().socket.close()

    def _call_server(self, request: ReadRemote) -> memoryview:
        try:
            return super()._call_server(request)
        except ReadError:
            raise
        except OSError as error:
            raise ReadError(f"the reader process failed: {error}") from error


class _TrackedFileSource(FileSource):
    """A local file. The reader recognizes the base class, and leaves prefetching to the kernel."""

    def __init__(self, location: FileLocation, file: FileRecord, tracker: _ReadTracker) -> None:
        self._tracker = tracker
        with tracker:
            super().__init__(location.location, file.tree, location.index_directory, expected=file)

    def read_ranges(self, ranges: Sequence[tuple[int, int]]) -> list[Buffer]:
        with self._tracker:
            return super().read_ranges(ranges)

    def start_readahead(self, ranges: Sequence[tuple[int, int]]) -> None:
        with self._tracker:  # It blocks while the disk's queue is full.
            super().start_readahead(ranges)


class DeferredSource:
    """A file on the network. It opens on first use, which may be in the reader's prefetch thread."""

    def __init__(self, open_inner: Callable[[], Source], tracker: _ReadTracker | None = None) -> None:
        self._open_inner = open_inner
        self._tracker = tracker or nullcontext()
        self._inner: Source | None = None
        self._reading_threads: set[int] = set()
        self._lock = threading.Lock()
        self._is_closed = False

    def read_ranges(self, ranges: Sequence[tuple[int, int]]) -> list[Buffer]:
        with self._use_inner() as inner:
            return inner.read_ranges(ranges)

    def read_index(self) -> Buffer | None:
        with self._use_inner() as inner:
            return inner.read_index()

    def read_index_and_blocks(self, prediction: ColumnPrediction) -> tuple[Buffer, Payloads]:
        with self._use_inner() as inner:
            return inner.read_index_and_blocks(prediction)

    def close(self) -> None:
        """Close the file once no read is under way."""
        self._is_closed = True
        if not self._reading_threads:
            with self._lock:
                inner, self._inner = self._inner, None
            if inner is not None:
                inner.close()

    @contextmanager
    def _use_inner(self) -> Iterator[Source]:
        self._reading_threads.add(threading.get_ident())
        try:
            with self._tracker:
                with self._lock:
                    if self._is_closed:
                        raise ReadError("the file was read after its chunk had ended")
                    inner = self._inner = self._inner or self._open_inner()
                yield inner
        finally:
            self._reading_threads.remove(threading.get_ident())
            if self._is_closed:
                self.close()


class PacketSources:
    """The open files of one packet. Publishes in `status` when the file that the executor needs is being read."""

    def __init__(self, packet: RunPacket, channels: "queue.SimpleQueue[BlockingChannel]", status: SharedStatus) -> None:
        self._packet = packet
        self._channels = channels
        self._status = status
        self._lock = threading.Lock()
        self._sources: dict[FileRecord, Source] = {}
        self._trackers = {chunk.file.name: _ReadTracker(self._publish_position, self._lock) for chunk in packet.chunks}
        self._position = 0

    def select_source(self, position: int) -> Source:
        """Return the source of the chunk at `position`, which is at fault if a read of its file hangs from now on."""
        file = self._packet.chunks[position].file
        with self._lock:
            self._position = position
            self._publish_position()
        if (source := self._sources.get(file)) is None:
            source = self._open_source(self._packet.chunks[position], self._packet.locations[position])
            self._sources[file] = source
        return source

    def close_other_files(self, position: int) -> None:
        for file in self._sources.keys() - {self._packet.chunks[position].file}:
            self._sources.pop(file).close()

    def close(self) -> None:
        while self._sources:
            self._sources.popitem()[1].close()
        with self._lock:
            self._status = SharedStatus()  # A prefetch that ends later must not affect the next packet.

    def _open_source(self, chunk: Chunk, location: FileLocation | None) -> Source:
        tracker = self._trackers[chunk.file.name]
        if location is None:
            return DeferredSource(lambda: RemoteSource(self._channels, chunk.index), tracker)
        if not is_url(location.location):
            # A symbolic link may lead to a path that is hidden from executors. The reader reports any other error.
            with suppress(ReadError):
                return _TrackedFileSource(location, chunk.file, tracker)
        return DeferredSource(lambda: _ReaderSource(self._channels, chunk.index), tracker)

    def _publish_position(self) -> None:
        is_reading = self._trackers[self._packet.chunks[self._position].file.name].read_count > 0
        self._status.reading_position = self._position if is_reading else -1
