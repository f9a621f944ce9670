"""The pages of a template that its executors write to, which a spare copies in advance. See journal/query-latency.md.

They are only hints: copying a page does not change it.
"""

import ctypes
import mmap
import os
import re
from collections.abc import Callable
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from livehist.system.linux import libc

PageNumbers = NDArray[np.int64]  # Ascending addresses divided by the page size.

_PRIVATE_MAPPING = re.compile(rb"^(\w+)-(\w+) rw-p ", re.MULTILINE)
_MAX_MAPPING_BYTES = 1 << 30
_IS_PRESENT, _IS_FILE, _IS_EXCLUSIVE = 1 << 7, 1 << 5, 1  # In the last byte of an entry of the page map.
_MADV_POPULATE_WRITE = 23
_RANGES_PER_CHECK = 64


def list_copied_pages(pid: int, parent_pid: int) -> PageNumbers:
    """Return the pages in the mappings of `parent_pid` of which its fork `pid` has its own copy. Raises `OSError`."""
    parts = [np.empty(0, np.int64)]
    with open(f"/proc/{pid}/pagemap", "rb", buffering=0) as page_map:
        for addresses in _PRIVATE_MAPPING.findall(Path(f"/proc/{parent_pid}/maps").read_bytes()):
            start, stop = (int(address, 16) // mmap.PAGESIZE for address in addresses)
            if (stop - start) * mmap.PAGESIZE <= _MAX_MAPPING_BYTES:
                if not (entries := os.pread(page_map.fileno(), 8 * (stop - start), 8 * start)):
                    raise ProcessLookupError(f"process {pid} has ended")
                flags = np.frombuffer(entries, np.uint64) >> 56
                is_copied = flags & (_IS_PRESENT | _IS_FILE | _IS_EXCLUSIVE) == _IS_PRESENT | _IS_EXCLUSIVE
                parts.append(start + np.flatnonzero(is_copied))
    return np.concatenate(parts)


def copy_pages(pages: PageNumbers, is_interrupted: Callable[[], bool]) -> None:
    """Give this process its own copy of `pages`. Before Linux 5.14, this does nothing."""
    starts = np.flatnonzero(np.diff(pages, prepend=-1) != 1)
    addresses, sizes = pages[starts] * mmap.PAGESIZE, np.diff(starts, append=len(pages)) * mmap.PAGESIZE
    madvise = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int)(("madvise", libc))
    for index, (address, size) in enumerate(zip(addresses.tolist(), sizes.tolist(), strict=True)):
        if index % _RANGES_PER_CHECK == 0 and is_interrupted():
            return
        madvise(address, size, _MADV_POPULATE_WRITE)
