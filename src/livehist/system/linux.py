"""Linux system calls that the standard library lacks in Python 3.11, or in builds for old systems (conda-forge)."""

import ctypes
import os
import time
from typing import Any

HUGE_PAGE_BYTES = 2 << 20

_MFD_CLOEXEC = 1
_PR_SET_PDEATHSIG = 1

libc = ctypes.CDLL(None, use_errno=True)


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
