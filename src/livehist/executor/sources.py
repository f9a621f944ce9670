"""An executor's access to files: directly or through its daemon."""

import _thread
import fcntl
import os
import socket
import tempfile
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from livehist.errors import ReadError
from livehist.events.backends.interface import ByteRange
from livehist.events.decoding.kernels import merge_ranges
from livehist.events.index.block_ranges import BlockRequest, split_content, split_ranges
from livehist.events.sources import FileSource, PendingRead, ReadCachedBlocks, Source, StartRangesRead, open_source
from livehist.executor.protocol import FileLocation, FileRequest, ReadRemote, ReadReply, RunSpec, SealFile, SharedStatus
from livehist.executor.read_buffer import (
    AbandonReads,
    AwaitRead,
    BufferRequest,
    CloseBuffer,
    ConfirmReads,
    OpenBuffer,
    ReadBuffer,
    StartRead,
)
from livehist.model.chunks import Chunk
from livehist.model.codec import Buffer
from livehist.model.files import FileRecord, is_url
from livehist.system.channel import BlockingChannel

NEXT_FILE_TIMEOUT = 2.0
_MAX_GAP_BYTES = 2048  # Fewer bytes cost less than another element of a vector read.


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


class ReadChannel:
    """The executor's channel for reads through its daemon. Threads and forked children of the analysis take turns."""

    def __init__(self, channel: BlockingChannel) -> None:
        self._channel = channel
        self._lock_by_pid: dict[int, threading.Lock] = {}  # A child must not inherit a lock that a thread holds.
        with tempfile.TemporaryFile() as file:  # It is not empty while a reply is due.
            self._lock_descriptor = os.dup(file.fileno())
        self.buffer = ReadBuffer(self)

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

    def open_buffer(self) -> int | None:
        with self._acquire_channel():
            self._channel.send(OpenBuffer())
            descriptors = socket.recv_fds(self._channel.socket, 1, 1, socket.MSG_CMSG_CLOEXEC)[1]
        return next(iter(descriptors), None)

    def send_request(self, request: CloseBuffer | StartRead) -> None:
        with self._acquire_channel():
            self._channel.send(request)

    def await_read(self, request: AwaitRead | AbandonReads | ConfirmReads) -> None:
        self._call_daemon(request)

    def call_daemon(self, request: FileRequest) -> list[Buffer]:
        return self._call_daemon(request)

    def _call_daemon(self, request: FileRequest | BufferRequest) -> list[Buffer]:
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
    start_read: StartRangesRead | None = None
    track_read = nullcontext()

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
        self.track_read = tracker
        self.read_cached_blocks: ReadCachedBlocks | None = self._read_blocks
        self.start_read: StartRangesRead | None = self._start_read
        self.on_refusal: Callable[[], None] = lambda: None  # The daemon caches no more first reads of this job.
        self._channel = channel

    def open_friend(self, friend_index: int) -> "DaemonSource":
        return DaemonSource(self._channel, self.track_read, self.position, friend_index)

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        parts = [self._call_daemon(ReadRemote(self.position, ranges=group))[0] for group in split_ranges(ranges)]
        return split_content(parts[0] if len(parts) == 1 else b"".join(parts), (size for _, size in ranges))

    def read_index(self) -> Buffer | None:
        return self._call_daemon(ReadRemote(self.position))[0] or None

    def close(self) -> None:
        """The channel belongs to the executor."""

    def _read_blocks(self, request: BlockRequest) -> list[Buffer]:
        entries = self._call_daemon(ReadRemote(self.position, block_ranges=request))
        if not (request.omits_misses or all(entries)):
            self.on_refusal()
        return entries

    def _start_read(self, ranges: NDArray[np.int64]) -> PendingRead | None:
        extents, positions, _ = merge_ranges(ranges, _MAX_GAP_BYTES)
        return self._channel.buffer.start_read(self.position, self._friend_index, extents, positions, self.track_read)

    def set_cached(self, is_cached: bool) -> None:
        self.read_cached_blocks = self._read_blocks if is_cached else None

    def _call_daemon(self, request: ReadRemote) -> list[Buffer]:
        with self.track_read:
            return self._channel.call_daemon(replace(request, friend_index=self._friend_index))


class _TrackedFileSource(FileSource):
    """A local file. The reader recognizes the base class, and reads its blocks without the daemon."""

    def __init__(self, location: FileLocation, file: FileRecord, daemon_source: DaemonSource) -> None:
        self._daemon_source, self.track_read = daemon_source, daemon_source.track_read
        self.read_cached_blocks = daemon_source.read_cached_blocks
        with self.track_read:
            super().__init__(location.location, file.tree, location.index_directory, expected=file)

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        with self.track_read:
            return super().read_ranges(ranges)

    def read_index(self) -> Buffer | None:
        """The daemon has a missing index built and stored."""
        if (index := super().read_index()) is None and (index := self._daemon_source.read_index()) is not None:
            self.identity = replace(self.identity, index=memoryview(index))
        return index


def _open_with_timeout(location: FileLocation, file: FileRecord) -> FileSource:
    """A file that hangs must not fail the chunk before it. `threading` does not list the thread."""
    future = Future[FileSource]()

    def open_file() -> None:
        try:
            future.set_result(open_source(location.location, file, location.index_directory))
        except Exception as error:
            future.set_exception(error)

    try:
        _thread.start_new_thread(open_file, ())
        return future.result(NEXT_FILE_TIMEOUT)
    except (TimeoutError, RuntimeError) as error:
        raise ReadError(f"cannot open {file.name} within {NEXT_FILE_TIMEOUT:g} s") from error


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
        for source in self._daemon_sources.values():
            source.on_refusal = self._stop_caching
        self._selected_source: DaemonSource | None = None
        self._channel = channel
        self._caches_first_reads = spec.hints.caches_first_reads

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
        index, hints = self._spec.chunks[position].index, self._spec.hints
        has_cached_blocks, is_reused = index in hints.cached_chunks, index in hints.reused_chunks
        if isinstance(source, FileSource):
            source.has_cached_blocks, source.is_reused = has_cached_blocks, is_reused
            source.transcodes_lzma = hints.has_disk_cache and (is_reused or self._caches_first_reads)
        else:
            self._daemon_sources[file].set_cached(has_cached_blocks or is_reused or self._caches_first_reads)
        return source

    def open_next_chunk(self, chunk: Chunk, location: FileLocation | None) -> Source:
        """Open the file of `RunSpec.next_chunk`. The daemon's reads have timeouts, and a path gets one here."""
        assert self._selected_source is not None
        if location is None or is_url(location.location):
            (
                source := DaemonSource(self._channel, self._selected_source.track_read, len(self._spec.chunks))
            ).set_cached(False)
            return source
        if chunk.file not in self._sources:
            self._sources[chunk.file] = _open_with_timeout(location, chunk.file)
        return self._sources[chunk.file]

    def close_other_files(self, position: int) -> None:
        for file in self._sources.keys() - {self._spec.chunks[position].file}:
            self._sources.pop(file).close()

    def close(self) -> None:
        while self._sources:
            self._sources.popitem()[1].close()
        self._channel.buffer.confirm_reads()
        with self._lock:
            self._status = SharedStatus()  # A read by a thread of the analysis must not affect the next run.

    def _open_source(self, chunk: Chunk, location: FileLocation | None) -> Source:
        if location is not None and not is_url(location.location):
            # A symbolic link may lead to a path that is hidden from executors. The daemon reports any other error.
            with suppress(ReadError):
                return _TrackedFileSource(location, chunk.file, self._daemon_sources[chunk.file])
        return self._daemon_sources[chunk.file]

    def _stop_caching(self) -> None:
        self._caches_first_reads = False

    def _publish_position(self) -> None:
        source = self._selected_source
        self._status.reading_position = source.position if source and source.track_read.read_count else -1
