"""The memory into which reader processes write an executor's bytes, and the messages that control it.

The daemon creates the buffer and relays each request, so it alone chooses the file and the credentials.
"""

import mmap
import os
import threading
import weakref
from contextlib import AbstractContextManager, suppress
from dataclasses import dataclass
from typing import Protocol

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from livehist.errors import ReadError
from livehist.events.sources import ReadResult
from livehist.system.linux import get_fork_count

BUFFER_BYTES = 768 << 20  # Only the pages that have been written take memory.
MAX_READ_COUNT = 256  # Of the unfinished reads of one executor.


class OpenBuffer(Struct, frozen=True, array_like=True, tag=True):
    """The reply is one byte with the descriptor of a new buffer, or without one if the daemon has none to spare."""


class CloseBuffer(Struct, frozen=True, array_like=True, tag=True):
    """There is no reply. Reads that have not started are dropped."""


class StartRead(Struct, frozen=True, array_like=True, tag=True):
    """Concatenate `extents`, which are 64-bit pairs of (offset, size), at `buffer_offset`. There is no reply.

    `position` and `friend_index` name the file, as in `ReadRemote`.
    """

    position: int
    friend_index: int | None
    extents: bytes
    buffer_offset: int


class AwaitRead(Struct, frozen=True, array_like=True, tag=True):
    """The `ReadReply` is sent once the read has ended. Until then, the executor must not reuse its memory."""

    buffer_offset: int
    friend_index: int | None = None  # That of the read.


class AbandonReads(Struct, frozen=True, array_like=True, tag=True):
    """Drop the reads that nobody has awaited. The `ReadReply` has an error unless all have ended within a moment."""


class ConfirmReads(Struct, frozen=True, array_like=True, tag=True):
    """The `ReadReply` shows that the daemon has taken every earlier `StartRead` for one of the current run."""


BufferRequest = OpenBuffer | CloseBuffer | StartRead | AwaitRead | AbandonReads | ConfirmReads


class BufferChannel(Protocol):
    def open_buffer(self) -> int | None: ...

    def send_request(self, request: CloseBuffer | StartRead) -> None: ...

    def await_read(self, request: AwaitRead | AbandonReads | ConfirmReads) -> None:
        """Raise `ReadError` if the read has failed."""


class _Mapping:
    """One buffer. A region is allocated while its array exists, or its read is unfinished."""

    def __init__(self, descriptor: int) -> None:
        try:
            self._memory = mmap.mmap(descriptor, BUFFER_BYTES, prot=mmap.PROT_READ)
        finally:
            os.close(descriptor)
        self.fork_count = get_fork_count()
        self.unfinished_offsets: set[int] = set()
        self._regions: dict[int, tuple[int, weakref.ref[NDArray[np.uint8]]]] = {}  # (stop, array) by offset

    def list_abandoned_offsets(self) -> list[int]:
        return [offset for offset in self.unfinished_offsets if self._regions[offset][1]() is None]

    def allocate_region(self, size: int) -> tuple[int, NDArray[np.uint8]] | None:
        """Take the first gap that fits, since a page costs several times as much at its first use."""
        start = 0
        for offset, (stop, array) in sorted(self._regions.items()):
            if array() is None and offset not in self.unfinished_offsets:
                del self._regions[offset]
            elif start + size <= offset:
                break
            else:
                start = stop
        if start + size > BUFFER_BYTES or len(self.unfinished_offsets) >= MAX_READ_COUNT // 2:
            return None
        content = np.frombuffer(self._memory, np.uint8, size, start)
        self._regions[start] = start + size, weakref.ref(content)
        self.unfinished_offsets.add(start)
        return start, content


class ReadBuffer:
    """The executor's side. After a fork, the child may still use any region, so the parent takes a new buffer."""

    def __init__(self, channel: BufferChannel) -> None:
        self._channel = channel
        self._process_id = os.getpid()
        self._mapping: _Mapping | None = None
        self._lock = threading.Lock()

    def start_read(
        self,
        position: int,
        friend_index: int | None,
        extents: NDArray[np.int64],
        positions: NDArray[np.int64],
        track_read: AbstractContextManager[None],
    ) -> "SharedRead | None":
        """Return None if there is no room. `positions` become part of the result."""
        if os.getpid() != self._process_id:
            return None
        with self._lock, track_read:
            if (mapping := self._mapping) is None or mapping.fork_count != get_fork_count():
                descriptor = self._channel.open_buffer()
                mapping = self._mapping = None if descriptor is None else _Mapping(descriptor)
            if mapping is None:
                return None
            for offset in mapping.list_abandoned_offsets():
                with suppress(ReadError):
                    self._finish_read(mapping, AwaitRead(offset))
            if (region := mapping.allocate_region(int(extents[:, 1].sum()))) is None:
                return None
            self._channel.send_request(StartRead(position, friend_index, extents.tobytes(), region[0]))
        return SharedRead(self, mapping, AwaitRead(region[0], friend_index), (region[1], positions))

    def wait_for_read(self, mapping: _Mapping, request: AwaitRead) -> bool:
        """Return False if the read has been abandoned."""
        if mapping.fork_count != get_fork_count():
            return False
        with self._lock:
            if is_current := mapping is self._mapping and request.buffer_offset in mapping.unfinished_offsets:
                self._finish_read(mapping, request)
            return is_current

    def confirm_reads(self) -> None:
        """Call this before a run's report, which could otherwise overtake a read and change what its position means."""
        if self._mapping is not None and self._mapping.unfinished_offsets:
            self._channel.await_read(ConfirmReads())

    def abandon_reads(self) -> None:
        """A read that nobody needs may hang. Its buffer is then left to it."""
        if (mapping := self._mapping) is not None and mapping.unfinished_offsets:
            try:
                self._channel.await_read(AbandonReads())
                mapping.unfinished_offsets.clear()
            except ReadError:
                self.close()

    def close(self) -> None:
        """Free the memory. The next read opens a new buffer."""
        if self._mapping is not None:
            self._mapping = None
            self._channel.send_request(CloseBuffer())

    def _finish_read(self, mapping: _Mapping, request: AwaitRead) -> None:
        try:
            self._channel.await_read(request)
        finally:
            mapping.unfinished_offsets.discard(request.buffer_offset)


@dataclass
class SharedRead:
    """Implements `PendingRead`."""

    buffer: ReadBuffer
    mapping: _Mapping
    request: AwaitRead
    result: ReadResult

    def wait_for_result(self) -> ReadResult | None:
        return self.result if self.buffer.wait_for_read(self.mapping, self.request) else None
