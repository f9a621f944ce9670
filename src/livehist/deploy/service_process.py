"""A child process whose methods its parent calls over a private pipe, and which ends when its parent does."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
from collections.abc import Callable
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import Any

from livehist.deploy.files import read_log_tail
from livehist.errors import LivehistError

_POLL_INTERVAL_SECONDS = 0.05


class ServiceProcess:
    """Runs `module`, which calls `serve_parent`. It has its own session, so Ctrl-C in a terminal does not reach it."""

    def __init__(self, module: str, log_path: Path) -> None:
        self._log_path = log_path
        self._lock = threading.Lock()
        self._request_count = 0
        self._connection, child_connection = Pipe()
        log_path.parent.mkdir(parents=True, exist_ok=True)
        with child_connection, log_path.open("ab") as log_file:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", module, str(child_connection.fileno()), str(os.getpid())],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                pass_fds=[child_connection.fileno()],
                start_new_session=True,
                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},  # A process that forks must have no other thread.
            )

    def call_method(self, name: str, *arguments: object) -> Any:
        with self._lock:
            self._request_count += 1
            try:
                self._connection.send((self._request_count, name, arguments))
                while True:
                    request_id, result = self._connection.recv()
                    if request_id == self._request_count:  # An earlier call may have been interrupted.
                        return result
            except (EOFError, OSError):
                raise LivehistError(f"the {self._log_path.stem} exited:\n{read_log_tail(self._log_path)}") from None

    def close(self) -> None:
        self._process.terminate()
        self._process.wait()
        self._connection.close()


def serve_parent(
    call_method: Callable[[str, tuple[Any, ...]], object], on_poll: Callable[[], None] = lambda: None
) -> None:
    """Answer the parent's calls until it exits. SIGTERM raises `SystemExit`."""
    descriptor, parent_pid = map(int, sys.argv[1:])
    connection: Connection[Any, Any] = Connection(descriptor)
    os.register_at_fork(after_in_child=connection.close)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with contextlib.suppress(EOFError, ConnectionError):
        while os.getppid() == parent_pid:  # The pipe stays open if the parent has forked.
            on_poll()
            if connection.poll(_POLL_INTERVAL_SECONDS):
                request_id, name, arguments = connection.recv()
                connection.send((request_id, call_method(name, arguments)))
