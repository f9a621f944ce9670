"""Repeats user code in a child of the client, whose changes do not reach the client's memory or files."""

import gc
import logging
import os
import pickle
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from pathlib import Path
from typing import TypeVar

import psutil

from livehist.shipping.file_protection import FileProtection
from livehist.system.hash_secret import build_interpreter_arguments, can_set_hash_secret, get_hash_secret

T = TypeVar("T")

_IDLE_TIMEOUT_SECONDS = 5.0
_INTERPRETER_SOURCE = f"import sys; sys.path[:] = sys.argv[2:]; from {__name__} import _serve_call; _serve_call()"


def _run_child(function: Callable[[], T], directory: str) -> T:
    gc.disable()  # The finalizers of the client's garbage must not run twice.
    logging.disable()
    sys.stdin = sys.stdout = sys.stderr = open(os.devnull, "r+")  # noqa: SIM115
    for descriptor in range(3):
        os.dup2(sys.stdout.fileno(), descriptor)
    # In the forking thread, OpenMP would wait for the threads of the parent's pool.
    return ThreadPoolExecutor(1).submit(FileProtection(os.path.realpath(directory)).call_function, function).result()


def _may_be_deadlocked(process: psutil.Process, thread_ids: list[int]) -> bool:
    """Return False if a thread waits for a command, a timer, a file or the network. Only Linux tells."""
    functions = {Path(f"/proc/{process.pid}/task/{thread_id}/wchan").read_text() for thread_id in thread_ids}
    may_wait_for_locks = functions == {"0"} or all("futex" in name for name in functions)  # "0" is running or hidden.
    return may_wait_for_locks and process.status() == psutil.STATUS_SLEEPING and not process.children()


def _wait_while_busy(receiver: Connection, pid: int, timeout_seconds: float, ignored_thread_ids: set[int]) -> None:
    """A library such as XRootD restarts its polling threads in a fork. Those are busy even in a deadlock."""
    deadline, cpu_seconds, is_deadlocked = time.monotonic() + timeout_seconds, -1.0, False
    while not receiver.poll(min(_IDLE_TIMEOUT_SECONDS, timeout_seconds)):
        if time.monotonic() > deadline:
            raise TimeoutError
        with suppress(psutil.Error, OSError):
            process = psutil.Process(pid)
            threads = [item for item in process.threads() if item.id not in ignored_thread_ids]
            previous_seconds, cpu_seconds = cpu_seconds, sum(item.user_time + item.system_time for item in threads)
            is_deadlocked = cpu_seconds == previous_seconds and _may_be_deadlocked(
                process, [item.id for item in threads]
            )
        if is_deadlocked:
            raise ChildProcessError


def call_in_child(
    function: Callable[[], T], directory: str, timeout_seconds: float, while_waiting: Callable[[], object] = int
) -> T:
    """Call `function` in a fork, which has the client's libraries loaded already. It may modify files in `directory`.

    Meanwhile, this process calls `while_waiting`. Raises `TimeoutError`; or `ChildProcessError` if `function` raises,
    crashes or is deadlocked, as when it waits for a thread that only the client has.
    """
    receiver, sender = Pipe(duplex=False)
    if (pid := os.fork()) == 0:
        try:
            sender.send({thread.id for thread in psutil.Process().threads()})
            sender.send(_run_child(function, directory))
        finally:
            os._exit(0)
    sender.close()
    try:
        while_waiting()
        _wait_while_busy(receiver, pid, timeout_seconds, set())
        _wait_while_busy(receiver, pid, timeout_seconds, receiver.recv())
        result: T = receiver.recv()
        return result
    except EOFError:
        raise ChildProcessError from None
    finally:
        receiver.close()
        os.kill(pid, signal.SIGKILL)
        threading.Thread(target=os.waitpid, args=(pid, 0)).start()  # Freeing its memory takes as long as the fork.


def _serve_call() -> None:
    try:
        with open(os.dup(1), "wb") as output:
            output.write(pickle.dumps(_run_child(pickle.load(sys.stdin.buffer), sys.argv[1])))
    finally:
        os._exit(0)


def call_in_interpreter(function: Callable[[], T], directory: str, timeout_seconds: float) -> T:
    """Like `call_in_child`, in a new interpreter, which takes seconds. `function` is pickled, and may be idle."""
    options = build_interpreter_arguments(get_hash_secret()) if can_set_hash_secret() else []
    command = [sys.executable, *options, "-c", _INTERPRETER_SOURCE, directory, *map(os.path.abspath, sys.path)]
    try:
        process = subprocess.run(command, input=pickle.dumps(function), capture_output=True, timeout=timeout_seconds)
    except subprocess.TimeoutExpired:
        raise TimeoutError from None
    if not process.stdout:
        raise ChildProcessError
    result: T = pickle.loads(process.stdout)
    return result
