"""Asks the kernel which pages this process has written to. See journal/unchanged-tables.md.

It uses the asynchronous write protection of userfaultfd, from Linux 6.7 on: the first write to a page costs one minor
fault. Where that is unavailable, every page counts as written.
"""

import fcntl
import functools
import mmap
import os
import struct
import weakref
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import numpy as np
from numpy.typing import NDArray

from livehist.system.linux import call_libc
from livehist.system.seccomp import get_system_call_numbers

AddressRanges = NDArray[np.int64]  # One row (start, stop) per range.

_MAX_GAP_BYTES = 256 << 10  # Closer addresses share a span, which becomes a mapping of its own.
_MAX_PENDING_COUNT = 1000

_UFFD_USER_MODE_ONLY, _UFFD_API, _UFFDIO_REGISTER_MODE_WP = 1, 0xAA, 2
_UFFD_FEATURES = 1 << 13 | 1 << 15  # WP_UNPOPULATED and WP_ASYNC
_UFFDIO_API, _UFFDIO_REGISTER, _PAGEMAP_SCAN = 0xC018AA3F, 0xC020AA00, 0xC0606610
_PM_SCAN_FLAGS, _PAGE_IS_WRITTEN = 3, 2  # WP_MATCHING and CHECK_WPASYNC


@functools.cache
def _open_descriptors(pid: int) -> tuple[int, int] | None:
    """Return those of a userfaultfd and of the page map. A forked process needs its own."""
    with suppress(OSError, KeyError):
        pagemap = os.open(f"/proc/{pid}/pagemap", os.O_RDONLY)
        userfaultfd = call_libc("syscall", get_system_call_numbers().userfaultfd, os.O_CLOEXEC | _UFFD_USER_MODE_ONLY)
        fcntl.ioctl(userfaultfd, _UFFDIO_API, struct.pack("3Q", _UFFD_API, _UFFD_FEATURES, 0))
        return userfaultfd, pagemap
    return None


def _protect_span(start: int, stop: int) -> AddressRanges:
    """Return the ranges that were written since their last protection, and protect them again."""
    if (descriptors := _open_descriptors(os.getpid())) is not None:
        regions = np.empty(((stop - start) // mmap.PAGESIZE // 2 + 2, 3), np.int64)
        fields = _PM_SCAN_FLAGS, start, stop, 0, regions.ctypes.data, len(regions), 0, 0, _PAGE_IS_WRITTEN, 0
        request = bytearray(struct.pack("12Q", 96, *fields, _PAGE_IS_WRITTEN))
        try:
            return regions[: fcntl.ioctl(descriptors[1], _PAGEMAP_SCAN, request), :2].copy()
        except OSError:  # A part of the span is not registered yet.
            with suppress(OSError):
                registration = struct.pack("4Q", start, stop - start, _UFFDIO_REGISTER_MODE_WP, 0)
                fcntl.ioctl(descriptors[0], _UFFDIO_REGISTER, registration)
    return np.array([(start, stop)], np.int64)


def find_spans(addresses: NDArray[np.int64]) -> AddressRanges:
    """Return few ranges that contain the sorted `addresses`."""
    stops = np.flatnonzero(np.diff(addresses, append=1 << 62) > _MAX_GAP_BYTES)
    return np.stack([addresses[np.append(0, stops[:-1] + 1)], addresses[stops] + 1], axis=1)


class PageWatch:
    """Collects the writes to `spans`. Watches may share pages, so a scan for one reports to all that overlap it."""

    _watches: "weakref.WeakSet[PageWatch]" = weakref.WeakSet()

    def __init__(self, spans: AddressRanges) -> None:
        self._spans = (spans + np.array([0, mmap.PAGESIZE - 1])) & -mmap.PAGESIZE
        self._start, self._stop = int(self._spans.min()), int(self._spans.max())
        self._written: list[AddressRanges] = []
        for _ in range(2):  # The first scan registers the spans.
            self._scan_pages()
        self._watches.add(self)

    def _protect_pages(self) -> AddressRanges:
        return np.concatenate([_protect_span(*span) for span in self._spans.tolist()])

    def _scan_pages(self) -> None:
        if len(ranges := self._protect_pages()):
            for watch in list(self._watches):
                if watch._start < self._stop and self._start < watch._stop:
                    is_long = len(watch._written) >= _MAX_PENDING_COUNT
                    watch._written = [watch._spans] if is_long else [*watch._written, ranges]

    @contextmanager
    def take_written_ranges(self) -> Iterator[AddressRanges]:
        """Yield the ranges that were written since the last call. They may overlap, and exceed the spans.

        The writes in the block do not count, so it may change nothing but reference counts.
        """
        self._scan_pages()
        yield np.concatenate(self._written) if self._written else np.empty((0, 2), np.int64)
        self._written = []
        self._protect_pages()
