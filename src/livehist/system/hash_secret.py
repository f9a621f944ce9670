"""Starts Python with another process's hash secret: python -m livehist.system.hash_secret SECRET ARGUMENTS...

The secret determines `hash(text)`, and so the order of every set of strings. `PYTHONHASHSEED` cannot express a random
one, so a tracer writes it into the new interpreter before that hashes anything. See journal/client-hash-secret.md.
"""

import ctypes
import functools
import os
import signal
import socket
import subprocess
import sys
from contextlib import suppress

from livehist.system.linux import call_libc, set_process_option

HASH_SECRET_BYTES = 24

_PROBE_COUNT = 3  # One that is killed must not count as forbidden.
_PR_SET_PTRACER = 0x59616D61
_PTRACE_POKEDATA, _PTRACE_CONT, _PTRACE_DETACH, _PTRACE_SYSCALL, _PTRACE_SEIZE = 5, 7, 17, 24, 0x4206
_PTRACE_O_TRACEEXEC, _PTRACE_O_EXITKILL, _PTRACE_EVENT_EXEC = 0x10, 0x100000, 4
_SECRET = (ctypes.c_char * HASH_SECRET_BYTES).in_dll(ctypes.pythonapi, "_Py_HashSecret")


def get_hash_secret() -> bytes:
    return _SECRET.raw


def build_interpreter_arguments(hash_secret: bytes) -> list[str]:
    """Return the arguments that make an interpreter start again with `hash_secret` and the arguments after these."""
    return ["-P", "-m", __name__, hash_secret.ljust(HASH_SECRET_BYTES, b"\0").hex()]


@functools.cache
def can_set_hash_secret() -> bool:
    """Return whether the kernel and this process's system call filter permit `build_interpreter_arguments`."""
    secret, source = b"\1" * HASH_SECRET_BYTES, f"import {__name__}; print({__name__}.get_hash_secret().hex())"
    command = [sys.executable, *build_interpreter_arguments(secret), "-P", "-c", source]
    attempts = (subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True) for _ in range(_PROBE_COUNT))
    return any(secret.hex().encode() in attempt.stdout for attempt in attempts)


def _read_base_addresses(pid: int) -> dict[str, int]:
    """Return the address of the first byte of each file that the process has mapped."""
    with open(f"/proc/{pid}/maps") as file:
        rows = [line.rstrip("\n").split(maxsplit=5) for line in file]
    return {row[5]: int(row[0].partition("-")[0], 16) for row in rows[::-1] if row[4] != "0" and not int(row[2], 16)}


def _resume_tracee(pid: int, request: int, status: int) -> int:
    """Return the wait status of the next stop. `status` is that of the current one, whose signal is delivered."""
    signal_number = 0 if os.WSTOPSIG(status) == signal.SIGTRAP or status >> 16 else os.WSTOPSIG(status)
    call_libc("ptrace", request, pid, 0, signal_number)
    return os.waitpid(pid, 0)[1]


def _write_secret(pid: int, hash_secret: bytes) -> None:
    """Follow the traced process `pid` through `exec` until it has drawn a secret, and replace that."""
    address = ctypes.addressof(_SECRET)
    offset, path = min(
        (address - base, path) for path, base in _read_base_addresses(os.getpid()).items() if base <= address
    )
    status = os.waitpid(pid, 0)[1]
    while status >> 16 != _PTRACE_EVENT_EXEC:
        status = _resume_tracee(pid, _PTRACE_CONT, status)
    memory, was_zero = os.open(f"/proc/{pid}/mem", os.O_RDONLY), False
    while True:  # Until the loader has mapped the zeroed variables, the address has other bytes or none.
        status = _resume_tracee(pid, _PTRACE_SYSCALL, status)
        if (base := _read_base_addresses(pid).get(path)) is not None:
            with suppress(OSError):
                is_zero = not any(os.pread(memory, HASH_SECRET_BYTES, base + offset))
                if was_zero and not is_zero:
                    break
                was_zero = is_zero
    for index, word in enumerate(
        words := memoryview(hash_secret).cast("l")
    ):  # A confined process has a read-only /proc.
        call_libc("ptrace", _PTRACE_POKEDATA, pid, base + offset + index * words.itemsize, word)


def _start_tracer(hash_secret: bytes) -> None:
    """Let a child trace this process, which ends unless that child writes `hash_secret`."""
    pid, (tracee_socket, tracer_socket) = os.getpid(), socket.socketpair()
    if (tracer_pid := os.fork()) == 0:
        try:
            tracee_socket.close()
            tracer_socket.recv(1)
            call_libc("ptrace", _PTRACE_SEIZE, pid, 0, _PTRACE_O_TRACEEXEC | _PTRACE_O_EXITKILL)
            tracer_socket.send(b"\0")
            _write_secret(pid, hash_secret)
            call_libc("ptrace", _PTRACE_DETACH, pid, 0, 0)
        finally:
            os._exit(0)
    tracer_socket.close()
    with suppress(OSError):  # Only a kernel with Yama has, and needs, this option.
        set_process_option(_PR_SET_PTRACER, tracer_pid)
    tracee_socket.send(b"\0")
    if not tracee_socket.recv(1):
        sys.exit("cannot set the hash secret: ptrace is forbidden, or the tracer was killed")


def main() -> None:
    _start_tracer(bytes.fromhex(sys.argv[1]))
    os.execve(sys.executable, [sys.executable, *sys.argv[2:]], os.environ | {"PYTHONHASHSEED": "random"})


if __name__ == "__main__":
    main()
