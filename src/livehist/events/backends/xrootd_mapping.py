"""Vector reads from the socket straight into a memory file. See journal/read-path.md.

XRootD's bindings copy each byte twice and cannot take a buffer, so this calls the C++ method of the file that they have
opened. It depends on their memory layout, and is used only with the releases in `TESTED_VERSIONS`.
"""

import ctypes
import math
import mmap
from collections.abc import Sequence
from typing import Any

import numpy as np
import pyxrootd.client

from livehist.environment.library_patches import is_patching_enabled
from livehist.events.backends.interface import ByteRange
from livehist.system.linux import libc

_library = ctypes.CDLL(pyxrootd.client.__file__)
_MAP_FIXED = 0x10
_Pointers = ctypes.c_void_p * 3  # A `std::vector`: its start, its end, and the end of its capacity.


class _Status(ctypes.Structure):
    """`XrdCl::XRootDStatus`. The message of a failure is never freed."""

    _fields_ = (("status", ctypes.c_uint16), ("code", ctypes.c_uint16), ("rest", ctypes.c_uint64 * 7))


class _Result(ctypes.Structure):
    """`XrdCl::VectorReadInfo`."""

    _fields_ = (("virtual_table", ctypes.c_void_p), ("chunks", _Pointers), ("byte_count", ctypes.c_uint32))


def _load_vector_read() -> Any:
    name = "_ZN5XrdCl4File10VectorReadERKSt6vectorINS_9ChunkInfoESaIS2_EEPvRPNS_14VectorReadInfoEl"
    if function := is_patching_enabled("xrootd") and getattr(_library, name, None):
        function.restype, function.argtypes = _Status, [*[ctypes.c_void_p] * 4, ctypes.c_long]
    return function


_vector_read = _load_vector_read()
IS_SUPPORTED = bool(_vector_read)


class MappedRegion:
    """The `size` bytes at `offset` of a memory file, for one read. No byte reaches the file after `close`."""

    def __init__(self, descriptor: int, offset: int, size: int) -> None:
        skipped = offset % mmap.PAGESIZE
        self._mapping = mmap.mmap(
            descriptor, skipped + size, mmap.MAP_SHARED | mmap.MAP_POPULATE, offset=offset - skipped
        )
        self._base = np.frombuffer(self._mapping, np.uint8).ctypes.data
        self._address, self._size, self._has_read_ended = self._base + skipped, size, False

    def receive_elements(self, file: Any, elements: Sequence[ByteRange], timeout: float) -> bool:
        """Concatenate `elements` of the open `XRootD.client.File`, and return whether that has succeeded."""
        chunks = np.zeros((len(elements), 4), np.int64)  # `XrdCl::ChunkInfo`: virtual table, offset, size and address.
        chunks[:, 1:3] = elements
        chunks[:, 3] = self._address + chunks[:, 2].cumsum() - chunks[:, 2]
        vector = _Pointers(chunks.ctypes.data, end := chunks.ctypes.data + chunks.nbytes, end)
        native_file = ctypes.c_void_p.from_address(id(file._File__file) + object.__basicsize__)
        result = ctypes.POINTER(_Result)()
        status = _vector_read(native_file, vector, None, ctypes.byref(result), math.ceil(timeout))
        self._has_read_ended = status.status == 0
        if not result:
            return False
        byte_count = result.contents.byte_count
        _library._ZN5XrdCl14VectorReadInfoD0Ev(result)  # `delete`
        return bool(status.status == status.code == 0 and byte_count == self._size)

    def close(self) -> None:
        """A read that has timed out continues into private memory, which is unmapped with this object."""
        if not self._has_read_ended:
            flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _MAP_FIXED
            arguments = self._base, len(self._mapping), mmap.PROT_READ | mmap.PROT_WRITE, flags, -1, 0
            libc.mmap(*map(ctypes.c_long, arguments))
