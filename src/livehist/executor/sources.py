"""An executor's access to files: directly or through its daemon."""

import fcntl
import os
import socket
import tempfile
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress

from msgspec.structs import replace

from livehist.errors import ReadError
from livehist.events.backends.interface import ByteRange
from livehist.events.index.block_ranges import MAX_RANGE_COUNT, MAX_REQUEST_BYTES, BlockRequest, split_content
from livehist.events.sources import FileSource, ReadCachedBlocks, Source
from livehist.executor.protocol import FileLocation, FileRequest, ReadRemote, ReadReply, RunSpec, SealFile, SharedStatus
from livehist.model.chunks import Chunk
from livehist.model.codec import Buffer
from livehist.model.files import FileRecord, is_url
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


def _split_ranges(ranges: Sequence[ByteRange]) -> Iterator[list[ByteRange]]:
    """Yield groups within the limits of one request that hold the bytes of `ranges` in order."""
    group: list[ByteRange] = []
    free_bytes = MAX_REQUEST_BYTES
    for offset, size in ranges:
        while size > 0:
            if free_bytes == 0 or len(group) == MAX_RANGE_COUNT:
                yield group
                group, free_bytes = [], MAX_REQUEST_BYTES
            part_size = min(size, free_bytes)
            group.append((int(offset), int(part_size)))
            offset, size, free_bytes = offset + part_size, size - part_size, free_bytes - part_size
    yield group


class ReadChannel:
    """The executor's channel for reads through its daemon. Threads and forked children of the analysis take turns."""

    def __init__(self, channel: BlockingChannel) -> None:
        self._channel = channel
        self._lock_by_pid: dict[int, threading.Lock] = {}  # A child must not inherit a lock that a thread holds.
        with tempfile.TemporaryFile() as file:  # It is not empty while a reply is due.
            self._lock_descriptor = os.dup(file.fileno())

    @contextmanager
    def _acquire_channel(self) -> Iterator[None]:
        with self._lock_by_pid.setdefault(os.getpid(), threading.Lock()):
            fcntl.lockf(self._lock_descriptor, fcntl.LOCK_EX)
            try:
                if os.lseek(self._lock_descriptor, 0, os.SEEK_END):
                    raise ConnectionAbortedError("a child process or thread of the analysis was ended during a read")
                os.ftruncate(self._lock_descriptor, 1)
                yield
                os.ftruncate(self._lock_descriptor, 0)
            except BaseException:
                with suppress(OSError):  # The rest of a reply must not be taken for the next one.
                    self._channel.socket.shutdown(socket.SHUT_RDWR)
                raise
            finally:
                fcntl.lockf(self._lock_descriptor, fcntl.LOCK_UN)

    def call_daemon(self, request: FileRequest) -> list[Buffer]:
        with self._acquire_channel():
            self._channel.send(request)
            reply, payload = self._channel.receive(ReadReply)
        if reply.error is not None:
            raise ReadError(reply.error)
        return split_content(payload, reply.sizes)


class DeferredChannel(ReadChannel):
    """Appends the writes of one part to `requests`, since they must not reach the daemon unless all parts succeed."""

    def __init__(self, requests: list[FileRequest], part_start: int) -> None:
        self._requests = requests
        self._part_start = part_start

    def call_daemon(self, request: FileRequest) -> list[Buffer]:
        if isinstance(request, SealFile):
            request = replace(request, part_start=self._part_start)
        self._requests.append(request)
        return []


class MemorySource:
    """Implements `Source`."""

    read_cached_blocks: ReadCachedBlocks | None = None

    def __init__(self, content: Buffer, index: Buffer | None = None) -> None:
        self._content = memoryview(content)
        self._index = index

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        return [self._content[offset : offset + size] for offset, size in ranges]

    def read_index(self) -> Buffer | None:
        return self._index

    def close(self) -> None:
        """It has no handle."""


class DaemonSource:
    """The file of the run's chunk at `position`, or of its friend at `friend_index`, which the daemon reads."""

    def __init__(
        self, channel: ReadChannel, tracker: _ReadTracker, position: int = 0, friend_index: int | None = None
    ) -> None:
        self.position = position
        self._friend_index = friend_index
        self.tracker = tracker
        self.read_cached_blocks: ReadCachedBlocks | None = self._read_blocks
        self._channel = channel

    def open_friend(self, friend_index: int) -> "DaemonSource":
        return DaemonSource(self._channel, self.tracker, self.position, friend_index)

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        parts = [self._call_daemon(ReadRemote(self.position, ranges=group))[0] for group in _split_ranges(ranges)]
        return split_content(parts[0] if len(parts) == 1 else b"".join(parts), (size for _, size in ranges))

    def read_index(self) -> Buffer | None:
        return self._call_daemon(ReadRemote(self.position))[0] or None

    def close(self) -> None:
        """The channel belongs to the executor."""

    def _read_blocks(self, request: BlockRequest) -> list[Buffer]:
        return self._call_daemon(ReadRemote(self.position, block_ranges=request))

    def _call_daemon(self, request: ReadRemote) -> list[Buffer]:
        with self.tracker:
            return self._channel.call_daemon(replace(request, friend_index=self._friend_index))


class _TrackedFileSource(FileSource):
    """A local file. The reader recognizes the base class, and leaves prefetching to the kernel."""

    def __init__(self, location: FileLocation, file: FileRecord, daemon_source: DaemonSource) -> None:
        self._daemon_source, self._tracker = daemon_source, daemon_source.tracker
        self.read_cached_blocks = daemon_source.read_cached_blocks if location.uses_column_cache else None
        with self._tracker:
            super().__init__(location.location, file.tree, location.index_directory, expected=file)

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        with self._tracker:
            return super().read_ranges(ranges)

    def read_index(self) -> Buffer | None:
        """The daemon has a missing index built and stored."""
        if (index := super().read_index()) is None and (index := self._daemon_source.read_index()) is not None:
            self.identity = replace(self.identity, index=memoryview(index))
        return index

    def start_readahead(self, ranges: Sequence[ByteRange]) -> None:
        with self._tracker:  # It blocks while the disk's queue is full.
            super().start_readahead(ranges)


class RunSources:
    """The open files of one run. Publishes in `status` when the file that the executor needs is being read."""

    def __init__(self, spec: RunSpec, channel: ReadChannel, status: SharedStatus) -> None:
        self._spec = spec
        self._status = status
        self._lock = threading.Lock()
        self._sources: dict[FileRecord, Source] = {}
        self._daemon_sources = {
            chunk.file: DaemonSource(channel, _ReadTracker(self._publish_position, self._lock)) for chunk in spec.chunks
        }
        self._selected_source: DaemonSource | None = None

    def select_chunk(self, position: int) -> DaemonSource:
        """From now on, the chunk at `position` is at fault if a read of its file or of its friends hangs."""
        with self._lock:
            self._selected_source = self._daemon_sources[self._spec.chunks[position].file]
            self._selected_source.position = position
            self._publish_position()
            return self._selected_source

    def select_source(self, position: int) -> Source:
        """Select the chunk at `position`, and return the source of its file."""
        file = self._spec.chunks[position].file
        self.select_chunk(position)
        if (source := self._sources.get(file)) is None:
            source = self._open_source(self._spec.chunks[position], self._spec.locations[position])
            self._sources[file] = source
        if isinstance(source, FileSource) and (location := self._spec.locations[position]):
            source.has_cached_blocks = location.has_cached_blocks
        return source

    def close_other_files(self, position: int) -> None:
        for file in self._sources.keys() - {self._spec.chunks[position].file}:
            self._sources.pop(file).close()

    def close(self) -> None:
        while self._sources:
            self._sources.popitem()[1].close()
        with self._lock:
            self._status = SharedStatus()  # A read by a thread of the analysis must not affect the next run.

    def _open_source(self, chunk: Chunk, location: FileLocation | None) -> Source:
        if location is not None and not is_url(location.location):
            # A symbolic link may lead to a path that is hidden from executors. The daemon reports any other error.
            with suppress(ReadError):
                return _TrackedFileSource(location, chunk.file, self._daemon_sources[chunk.file])
        return self._daemon_sources[chunk.file]

    def _publish_position(self) -> None:
        source = self._selected_source
        self._status.reading_position = source.position if source and source.tracker.read_count else -1
