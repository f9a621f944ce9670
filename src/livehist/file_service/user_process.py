"""The fork server of `UserProcesses`. Each child is confined, and has one user's credential for its whole life.

XRootD's client shares a login among all requests of a process, and falls back on any credential that it finds. So
neither two credentials nor the node's own may meet in one process.
"""

import functools
import gc
import os
import signal
import socket

import msgspec

from livehist.events.backends.credentials import adopt_user_credential, allow_bearer_token
from livehist.events.backends.interface import get_backend
from livehist.executor import file_reader
from livehist.file_service import scanner
from livehist.file_service.user_processes import LOGIN_HEADER, Login
from livehist.system import isolation
from livehist.system.linux import set_parent_death_signal


def _serve_user(mechanisms: list[str], connection: socket.socket) -> None:
    parent_pid = os.getppid()
    (size,) = LOGIN_HEADER.unpack(connection.recv(LOGIN_HEADER.size, socket.MSG_WAITALL))
    login = msgspec.msgpack.decode(connection.recv(size, socket.MSG_WAITALL), type=Login)
    isolation.isolate_process(mechanisms, login.confinement.build_rules(login.index_directories))
    set_parent_death_signal(signal.SIGKILL, parent_pid)  # A change of credentials clears it.
    adopt_user_credential(login.credential, login.refusal)
    for location in login.root_locations:
        allow_bearer_token(location)
    if login.is_scanner:
        scanner.serve_tasks(connection)
    else:
        gc.set_threshold(file_reader.COLLECTION_THRESHOLD)
        file_reader.serve_daemon(connection)


if __name__ == "__main__":
    isolation.deny_tracing()
    get_backend("https://")  # XRootD is imported after the fork, since its client starts threads.
    scanner.run_fork_server(functools.partial(_serve_user, isolation.list_available_mechanisms()))
