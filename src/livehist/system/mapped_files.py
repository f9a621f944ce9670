"""Writable private mappings of files that never change. See journal/code-pieces.md.

Such a mapping costs nothing until a page is read, and the file remains a copy of its initial content.
"""

import ctypes
import functools
import mmap
import os
import weakref
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from livehist.system.linux import libc

_MAP_FIXED, _MAP_NORESERVE = 0x10, 0x4000
_IS_PRESENT, _IS_SWAPPED, _IS_FILE_PAGE = 4, 2, 1  # The three highest bits of an entry of /proc/pid/pagemap.

_mmap = ctypes.CFUNCTYPE(ctypes.c_long, *[ctypes.c_long] * 6, use_errno=True)(("mmap", libc))
# The address of each result of `map_files`, and another mapping of the same files.
_originals: "weakref.WeakKeyDictionary[mmap.mmap, tuple[int, NDArray[np.uint8]]]" = weakref.WeakKeyDictionary()


def _create_mapping(paths: Sequence[Path], stride: int) -> tuple[mmap.mmap, int]:
    mapping = mmap.mmap(-1, len(paths) * stride, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _MAP_NORESERVE)
    address, flags = np.frombuffer(mapping, np.uint8).ctypes.data, mmap.MAP_PRIVATE | _MAP_FIXED | _MAP_NORESERVE
    for index, path in enumerate(paths):
        with open(path, "rb", buffering=0) as file:
            size = min(stride, os.fstat(file.fileno()).st_size)
            if _mmap(address + index * stride, size, mmap.PROT_READ | mmap.PROT_WRITE, flags, file.fileno(), 0) == -1:
                raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(path))
    return mapping, address


def map_files(paths: Sequence[Path], stride: int) -> memoryview:
    """Return memory in which `paths[i]` begins at `i * stride`, a multiple of the page size."""
    mapping, address = _create_mapping(paths, stride)
    _originals[mapping] = address, np.frombuffer(_create_mapping(paths, stride)[0], np.uint8)
    return memoryview(mapping)


def find_original_bytes(address: int, size: int) -> NDArray[np.uint8] | None:
    """Return the initial content of a range within a result of `map_files`, or None for any other range."""
    for start, original in _originals.values():
        if start <= address and address + size <= start + len(original):
            return original[address - start : address + size - start]
    return None


@functools.cache
def _open_page_map(pid: int) -> int:
    return os.open(f"/proc/{pid}/pagemap", os.O_RDONLY)


def list_copied_ranges(address: int, size: int) -> NDArray[np.int64]:
    """Return (start, stop) of the pages in a range of a result of `map_files` that may differ from the files."""
    first, end = address // mmap.PAGESIZE, -(-(address + size) // mmap.PAGESIZE)
    try:
        entries = np.frombuffer(os.pread(_open_page_map(os.getpid()), 8 * (end - first), 8 * first), np.uint64) >> 61
    except OSError:
        entries = np.empty(0, np.uint64)
    if len(entries) != end - first:
        return np.array([(address, address + size)])
    is_copied = (entries & (_IS_PRESENT | _IS_SWAPPED) != 0) & (entries & _IS_FILE_PAGE == 0)
    return (first + np.flatnonzero(np.diff(is_copied, prepend=False, append=False)).reshape(-1, 2)) * mmap.PAGESIZE
