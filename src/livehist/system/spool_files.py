"""Mapped temporary files, which are reused.

A new file waits for the file system's journal, and in a virtual machine its new pages cost 20 times as much as
rewriting cached ones. See journal/segmented-partials.md.
"""

import contextlib
import mmap
import os
import queue
import tempfile
import threading
import time
import weakref
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from livehist.errors import DiskFullError
from livehist.model.codec import Buffer
from livehist.system.disk_reserve import measure_available_bytes
from livehist.system.linux import HUGE_PAGE_BYTES

MAX_IDLE_BYTES = 1 << 30
MAX_IDLE_SECONDS = 15.0  # The kernel writes dirty pages to disk after 30 s.
_EXPIRY_INTERVAL_SECONDS = 1.0
_MIN_FILE_BYTES = 32 << 20  # Smaller buffers share a file, which takes two descriptors.
_SIZE_CLASS_BITS = 3  # A new slot is up to a quarter larger than its buffer, so that it fits similar ones.
_MAX_DISK_FRACTION = 0.25  # Of the available space, per file. Saved data needs the rest.
_MAX_SLOT_SIZE_RATIO = 1.5


class SpoolMapping(mmap.mmap):
    """A shared mapping, so unmapping its pages loses no data."""

    def release_pages(self, part: Buffer) -> None:
        """Unmap `part`, and the pages around it that the kernel has mapped along with it."""
        array = np.frombuffer(part, np.uint8)
        offset = array.ctypes.data - np.frombuffer(self, np.uint8).ctypes.data
        start, stop = offset - offset % HUGE_PAGE_BYTES, offset + len(array)
        self.madvise(mmap.MADV_DONTNEED, start, stop + -stop % HUGE_PAGE_BYTES - start)


class _SpoolFile:
    """A file without a name, in slots of one size."""

    def __init__(self, directory: Path, slot_bytes: int) -> None:
        self.slot_bytes = slot_bytes
        self.free_offsets = list(reversed(range(0, _MIN_FILE_BYTES, slot_bytes)))
        self.freed_at = 0.0
        size = slot_bytes * len(self.free_offsets)
        if size > _MAX_DISK_FRACTION * measure_available_bytes(directory):
            raise DiskFullError(f"the disk of {directory} has too little space for {size} bytes")
        with contextlib.ExitStack() as on_error:
            self.file = on_error.enter_context(tempfile.TemporaryFile(dir=directory, buffering=0))
            os.posix_fallocate(self.file.fileno(), 0, size)  # Otherwise a full disk would cause SIGBUS.
            self.mapping = SpoolMapping(self.file.fileno(), size)
            on_error.pop_all()

    @property
    def is_idle(self) -> bool:
        return self.slot_bytes * len(self.free_offsets) == len(self.mapping)

    def write_content(self, offset: int, content: Iterable[memoryview]) -> None:
        """Unlike a copy into the mapping, this causes no page faults."""
        for remaining in content:
            while remaining:
                byte_count = os.pwrite(self.file.fileno(), remaining, offset)
                remaining, offset = remaining[byte_count:], offset + byte_count


class SpoolFiles:
    """A thread-safe allocator."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._files: list[_SpoolFile] = []
        self._freed_slots: queue.SimpleQueue[tuple[_SpoolFile, int]] = queue.SimpleQueue()  # A finalizer can fill it.
        self._lock = threading.Lock()
        threading.Thread(target=self._expire_files, name="spool", daemon=True).start()

    def allocate_buffer(self, size: int, content: Iterable[memoryview]) -> memoryview:
        """Return a buffer that starts with `content`. Raises `OSError` if the disk is full."""
        if (slot := self._pop_free_slot(size)) is None:
            file = _SpoolFile(self._directory, size + -size % (1 << size.bit_length() - _SIZE_CLASS_BITS))
            slot = file, file.free_offsets.pop()
            with self._lock:
                self._files.append(file)
        file, offset = slot
        array = np.frombuffer(file.mapping, np.uint8, size, offset)
        weakref.finalize(array, self._freed_slots.put, slot)
        file.write_content(offset, content)
        return array.data

    def _pop_free_slot(self, size: int) -> tuple[_SpoolFile, int] | None:
        with self._lock:
            self._collect_freed_slots()
            for file in self._files:
                if file.free_offsets and size <= file.slot_bytes <= _MAX_SLOT_SIZE_RATIO * size:
                    return file, file.free_offsets.pop()
        return None

    def _collect_freed_slots(self) -> None:
        while not self._freed_slots.empty():
            file, offset = self._freed_slots.get()
            file.free_offsets.append(offset)
            file.freed_at = time.monotonic()

    def _expire_files(self) -> None:
        """Deleting a file takes 0.1 s per GB, so it does not happen in the thread that frees its last buffer."""
        while True:
            time.sleep(_EXPIRY_INTERVAL_SECONDS)
            while expired := self._pop_expired_file():
                with contextlib.suppress(OSError):
                    expired.file.close()

    def _pop_expired_file(self) -> _SpoolFile | None:
        with self._lock:
            self._collect_freed_slots()
            if not (idle_files := [file for file in self._files if file.is_idle]):
                return None
            oldest = min(idle_files, key=lambda file: file.freed_at)
            is_recent = time.monotonic() < oldest.freed_at + MAX_IDLE_SECONDS
            if is_recent and sum(len(file.mapping) for file in idle_files) <= MAX_IDLE_BYTES:
                return None
            self._files.remove(oldest)
            return oldest
