"""Repeats user code in a child of the client, whose changes to memory do not reach the client."""

import gc
import logging
import os
import signal
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing import Pipe
from typing import TypeVar

T = TypeVar("T")


def _run_child(function: Callable[[], T]) -> T:
    gc.disable()  # The finalizers of the client's garbage must not run twice.
    logging.disable()
    sys.stdin = sys.stdout = sys.stderr = open(os.devnull, "r+")  # noqa: SIM115
    for descriptor in range(3):
        os.dup2(sys.stdout.fileno(), descriptor)
    # In the forking thread, OpenMP would wait for the threads of the parent's pool.
    return ThreadPoolExecutor(1).submit(function).result()


def call_in_child(function: Callable[[], T], timeout_seconds: float) -> T:
    """Raises `TimeoutError`, or `EOFError` if `function` raises or crashes.

    A fork has the client's libraries loaded already; a new interpreter would take seconds.
    """
    receiver, sender = Pipe(duplex=False)
    if (pid := os.fork()) == 0:
        try:
            sender.send(_run_child(function))
        finally:
            os._exit(0)
    sender.close()
    try:
        if not receiver.poll(timeout_seconds):
            raise TimeoutError
        result: T = receiver.recv()
        return result
    finally:
        receiver.close()
        os.kill(pid, signal.SIGKILL)
        threading.Thread(target=os.waitpid, args=(pid, 0)).start()  # Freeing its memory takes as long as the fork.
