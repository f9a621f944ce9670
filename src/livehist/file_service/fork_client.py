"""The daemon's handle on a `ForkServer` process."""

import contextlib
import os
import socket
import subprocess
import sys
from collections.abc import Callable, Mapping
from typing import Protocol

# Otherwise the buffers of each read, and the LZMA dictionary of each basket, are mapped and faulted in anew.
_ALLOCATOR_VARIABLES = {"MALLOC_ARENA_MAX": "1", "MALLOC_MMAP_MAX_": "0", "MALLOC_TRIM_THRESHOLD_": str(128 << 20)}


class Forker(Protocol):
    def start_server(self) -> object: ...

    def fork_child(self) -> tuple[socket.socket, subprocess.Popen[bytes]]: ...

    def stop_server(self) -> None: ...


class ForkClient:
    """Runs the fork server of `module`, and starts it again if it has ended."""

    def __init__(self, module: str, build_environment: Callable[[], Mapping[str, str]] = os.environ.copy) -> None:
        self._module = module
        self._build_environment = build_environment
        self._server: tuple[subprocess.Popen[bytes], socket.socket] | None = None

    def start_server(self) -> tuple[subprocess.Popen[bytes], socket.socket]:
        """Return the server and its control socket, without waiting for its imports."""
        if self._server is None or self._server[0].poll() is not None:
            self.stop_server()
            control, peer = socket.socketpair()
            control.setblocking(False)
            # A process that forks must have no other thread.
            variables = {"OPENBLAS_NUM_THREADS": "1", "JE_ARROW_MALLOC_CONF": "background_thread:false"}
            with peer:
                process = subprocess.Popen(
                    [sys.executable, "-P", "-m", self._module],
                    stdin=peer.fileno(),
                    stdout=subprocess.DEVNULL,
                    env={**self._build_environment(), **variables, **_ALLOCATOR_VARIABLES},
                    process_group=0,  # Keeps a terminal's Ctrl-C from it; it ends when `control` closes.
                )
            self._server = process, control
        return self._server

    def fork_child(self) -> tuple[socket.socket, subprocess.Popen[bytes]]:
        """Return the socket of a new child, and the server. Closing that socket kills the child."""
        process, control = self.start_server()
        connection, peer = socket.socketpair()
        with peer, contextlib.suppress(ConnectionError, BlockingIOError):  # The caller then finds `connection` closed.
            socket.send_fds(control, [b"\0"], [peer.fileno()])
        return connection, process

    def stop_server(self) -> None:
        if self._server is not None:
            (process, control), self._server = self._server, None
            control.close()
            process.kill()
            process.wait()
