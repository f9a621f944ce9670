"""An executor's access to files: directly or through its daemon, and with a record of reads that are under way."""

import itertools
import queue
import threading
from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

from livehist.errors import ReadError
from livehist.events.sources import Source, open_source
from livehist.execution.channel import BlockingChannel
from livehist.execution.protocol import FileLocation, ReadRemote, ReadReply, SharedStatus
from livehist.model.chunks import Chunk
from livehist.model.codec import Buffer
from livehist.model.files import FileRecord

_MAX_OPEN_SOURCE_COUNT = 3


class RemoteSource:
    """The file of `chunk_index`, which the daemon reads from another node. A channel carries one read at a time."""

    def __init__(self, channels: "queue.SimpleQueue[BlockingChannel]", chunk_index: int) -> None:
        self._channels = channels
        self._chunk_index = chunk_index

    def read_ranges(self, ranges: Sequence[tuple[int, int]]) -> list[Buffer]:
        plain_ranges = [(int(offset), int(size)) for offset, size in ranges]
        data = self._call_daemon(plain_ranges)
        boundaries = list(itertools.accumulate((size for _, size in plain_ranges), initial=0))
        if len(data) != boundaries[-1]:
            raise ReadError(f"the file service returned {len(data)} bytes instead of {boundaries[-1]}")
        return [data[start:stop] for start, stop in itertools.pairwise(boundaries)]

    def read_index(self) -> Buffer | None:
        return self._call_daemon(None) or None

    def close(self) -> None:
        """The channels belong to the executor."""

    def _call_daemon(self, ranges: list[tuple[int, int]] | None) -> memoryview:
        channel = self._channels.get()
        try:
            channel.send(ReadRemote(self._chunk_index, ranges))
            reply, data = channel.receive(ReadReply)
        except BaseException:
            channel.socket.close()  # The rest of this reply must not be taken for the next one.
            raise
        finally:
            self._channels.put(channel)
        if reply.error is not None:
            raise ReadError(reply.error)
        return data


class MonitoredSource:
    """A source that opens on first use, in the calling thread, and calls `notify` when a read starts or ends."""

    def __init__(self, open_inner: Callable[[], Source], notify: Callable[[], None]) -> None:
        self.reading_threads: set[int] = set()
        self._open_inner = open_inner
        self._notify = notify
        self._inner: Source | None = None
        self._lock = threading.Lock()
        self._is_closed = False

    def open(self) -> None:
        """Check the file's identity, even if the analysis reads no column."""
        with self._use_inner():
            return

    def read_ranges(self, ranges: Sequence[tuple[int, int]]) -> list[Buffer]:
        with self._use_inner() as inner:
            return inner.read_ranges(ranges)

    def read_index(self) -> Buffer | None:
        with self._use_inner() as inner:
            return inner.read_index()

    def close(self) -> None:
        """Close the file once no read is under way."""
        self._is_closed = True
        if not self.reading_threads:
            with self._lock:
                inner, self._inner = self._inner, None
            if inner is not None:
                inner.close()

    @contextmanager
    def _use_inner(self) -> Iterator[Source]:
        self.reading_threads.add(threading.get_ident())
        self._notify()
        try:
            with self._lock:
                if self._is_closed:
                    raise ReadError("the file was read after its chunk had ended")
                inner = self._inner = self._inner or self._open_inner()
            yield inner
        finally:
            self.reading_threads.remove(threading.get_ident())
            self._notify()
            if self._is_closed:
                self.close()


class PacketSources:
    """The open files of the current packet. Publishes in `status` whether the current one is being read."""

    def __init__(self, read_channels: Sequence[BlockingChannel], status: SharedStatus) -> None:
        self._channels: queue.SimpleQueue[BlockingChannel] = queue.SimpleQueue()
        for channel in read_channels:
            self._channels.put(channel)
        self._status = status
        self._status_lock = threading.Lock()
        self._sources: OrderedDict[FileRecord, MonitoredSource] = OrderedDict()
        self._current: MonitoredSource | None = None

    def get_source(self, chunk: Chunk, location: FileLocation | None) -> MonitoredSource:
        def open_inner() -> Source:
            if location is None:
                return RemoteSource(self._channels, chunk.index)
            return open_source(location.location, chunk.file, location.index_directory)

        if chunk.file not in self._sources:
            self._sources[chunk.file] = MonitoredSource(open_inner, self._publish_status)
        self._sources.move_to_end(chunk.file)
        if len(self._sources) > _MAX_OPEN_SOURCE_COUNT:
            self._sources.popitem(last=False)[1].close()
        return self._sources[chunk.file]

    def set_current(self, source: MonitoredSource | None) -> None:
        self._current = source
        self._publish_status()

    def close_all(self) -> None:
        self.set_current(None)
        while self._sources:
            self._sources.popitem()[1].close()

    def _publish_status(self) -> None:
        with self._status_lock:
            current = self._current
            self._status.is_reading = current is not None and bool(current.reading_threads)
