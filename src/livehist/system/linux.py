"""Linux system calls that the standard library lacks in Python 3.11, or in builds for old systems (conda-forge)."""

import ctypes
import errno
import fcntl
import io
import os
import struct
import time
from collections.abc import Sequence
from typing import Any

HUGE_PAGE_BYTES = 2 << 20
PR_SET_NO_NEW_PRIVS = 38

_MFD_CLOEXEC, _MFD_ALLOW_SEALING = 1, 2
_F_ADD_SEALS, _F_SEAL_SEAL, _F_SEAL_SHRINK, _F_SEAL_GROW = 1033, 1, 2, 4
_MAX_VECTOR_LENGTH = 1024
_IO_VECTOR = struct.Struct("PN")
_PR_SET_PDEATHSIG = 1

libc = ctypes.CDLL(None, use_errno=True)
_fork_count = 0


def _count_fork() -> None:
    global _fork_count
    _fork_count += 1


os.register_at_fork(before=_count_fork)


def get_fork_count() -> int:
    """Return a number that a fork changes in both the parent and the child."""
    return _fork_count


def call_libc(function_name: str, *arguments: Any) -> int:
    """Call a function that returns -1 and sets errno on failure, and raise `OSError` if it does."""
    widened = [ctypes.c_long(value) if isinstance(value, int) else value for value in arguments]
    result: int = getattr(libc, function_name)(*widened)
    if result < 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{function_name}{arguments}: {os.strerror(error_number)}")
    return result


def set_process_option(option: int, value: int | bytes) -> None:
    call_libc("prctl", option, value, 0, 0, 0)


def set_parent_death_signal(signal_number: int, parent_pid: int) -> None:
    """Receive `signal_number` when the parent dies, and exit if it has died already."""
    set_process_option(_PR_SET_PDEATHSIG, signal_number)
    if os.getppid() != parent_pid:
        os._exit(1)


def create_memory_file(name: str) -> int:
    """Return the descriptor of a new anonymous file."""
    return call_libc("memfd_create", name.encode(), _MFD_CLOEXEC)


def create_sealed_memory_file(name: str, size: int) -> io.FileIO:
    """Return a sparse anonymous file whose `size` no process can change."""
    file = io.FileIO(call_libc("memfd_create", name.encode(), _MFD_CLOEXEC | _MFD_ALLOW_SEALING), "r+")
    file.truncate(size)
    fcntl.fcntl(file, _F_ADD_SEALS, _F_SEAL_SEAL | _F_SEAL_SHRINK | _F_SEAL_GROW)
    return file


def write_buffers(descriptor: int, buffers: Sequence[bytes | bytearray | memoryview], offset: int) -> int:
    """Write the concatenation of `buffers` at `offset` of a memory file, and return the offset of its end."""
    for first in range(0, len(buffers), _MAX_VECTOR_LENGTH):
        size = sum(map(len, vector := buffers[first : first + _MAX_VECTOR_LENGTH]))
        if (written_size := os.pwritev(descriptor, vector, offset)) != size:
            raise OSError(errno.ENOSPC, f"wrote {written_size} bytes, expected {size}")
        offset += size
    return offset


def read_process_memory(pid: int, ranges: Sequence[tuple[int, int]], target: memoryview) -> None:
    """Fill `target` with the concatenation of `ranges`, each an address and a size in process `pid`."""
    address = ctypes.addressof(ctypes.c_char.from_buffer(target))
    for first in range(0, len(ranges), _MAX_VECTOR_LENGTH):
        vector = ranges[first : first + _MAX_VECTOR_LENGTH]
        size = sum(size for _, size in vector)
        local, remote = (b"".join(_IO_VECTOR.pack(*item) for item in items) for items in ([(address, size)], vector))
        if (read_size := call_libc("process_vm_readv", pid, local, 1, remote, len(vector), 0)) != size:
            raise OSError(errno.EFAULT, f"read {read_size} bytes of process {pid}, expected {size}")
        address += size


def measure_run_queue_time(pid: int) -> float:
    """Return the seconds for which the main thread of `pid` has been runnable without a core."""
    with open(f"/proc/{pid}/schedstat", "rb", buffering=0) as file:
        return int(file.read().split()[1]) / 1e9


def measure_process_time(pid: int) -> float:
    """Like `time.process_time` for another process. /proc has a resolution of only 10 ms."""
    clock = ctypes.c_int()
    if error_number := libc.clock_getcpuclockid(pid, ctypes.byref(clock)):
        raise OSError(error_number, os.strerror(error_number))
    return time.clock_gettime(clock.value)
