"""A process that forks one child for each socket that it receives, so that the children share its imports."""

import os
import select
import signal
import socket
import traceback
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from livehist.system.linux import set_parent_death_signal

_REAP_INTERVAL_MILLISECONDS = 100


class ForkServer:
    """A child runs `serve_connection`, and is killed when the peer closes its socket or this process ends.

    When a child exits, its peer receives `encode_exit(exit_code)`.
    """

    def __init__(
        self,
        control: socket.socket,
        serve_connection: Callable[[socket.socket], None],
        encode_exit: Callable[[int], bytes],
    ) -> None:
        self._control = control
        self._serve_connection = serve_connection
        self._encode_exit = encode_exit
        self._connection_by_pid: dict[int, socket.socket] = {}
        self._killed_pids: set[int] = set()

    def serve_requests(self) -> None:
        """Return when the peer closes `control`. A request is one byte that carries one file descriptor."""
        signal.signal(signal.SIGTERM, signal.SIG_IGN)  # A batch system signals every process, and the daemon drains.
        while True:
            pid_by_descriptor = {connection.fileno(): pid for pid, connection in self._connection_by_pid.items()}
            poller = select.poll()
            poller.register(self._control, select.POLLIN)
            for descriptor in pid_by_descriptor:
                poller.register(descriptor, select.POLLHUP)
            for descriptor, _ in poller.poll(_REAP_INTERVAL_MILLISECONDS):
                if descriptor in pid_by_descriptor:
                    self._kill_child(pid_by_descriptor[descriptor])
                elif descriptors := socket.recv_fds(self._control, 1, 1)[1]:
                    self._fork_child(socket.socket(fileno=descriptors[0]))
                else:
                    return
            self._reap_children()

    def _fork_child(self, connection: socket.socket) -> None:
        parent_pid = os.getpid()
        if (pid := os.fork()) == 0:
            self._run_child(connection, parent_pid)
        self._connection_by_pid[pid] = connection

    def _run_child(self, connection: socket.socket, parent_pid: int) -> NoReturn:
        try:
            set_parent_death_signal(signal.SIGKILL, parent_pid)
            for inherited in (self._control, *self._connection_by_pid.values()):
                inherited.close()
            with suppress(ConnectionError):
                self._serve_connection(connection)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)

    def _kill_child(self, pid: int) -> None:
        os.kill(pid, signal.SIGKILL)
        self._connection_by_pid.pop(pid).close()
        self._killed_pids.add(pid)

    def _reap_children(self) -> None:
        for pid, connection in list(self._connection_by_pid.items()):
            if state := os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                exit_code = state.si_status if state.si_code == os.CLD_EXITED else -state.si_status
                with suppress(OSError):
                    connection.send(self._encode_exit(exit_code), socket.MSG_DONTWAIT)
                self._kill_child(pid)
        self._killed_pids = {pid for pid in self._killed_pids if not os.waitpid(pid, os.WNOHANG)[0]}
