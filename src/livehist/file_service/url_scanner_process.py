"""The fork server of `UrlScanner`'s confined processes."""

import functools
import os
import signal
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import msgspec

from livehist.events.backends.interface import get_backend
from livehist.file_service.scanner import run_fork_server, run_task
from livehist.file_service.scanner_pool import TaskResult, encode_line
from livehist.file_service.url_scanner import UrlScan
from livehist.system import isolation
from livehist.system.linux import set_parent_death_signal

_REFUSAL = TaskResult(
    error="the kernel cannot hide this node's keys, and allow_unconfined_executors is false", is_internal_error=True
)


def _serve_scan(mechanisms: list[str], connection: socket.socket) -> None:
    parent_pid = os.getppid()
    scan = msgspec.json.decode(connection.makefile("rb").readline(), type=UrlScan)
    isolation.isolate_process(mechanisms, scan.confinement.build_rules())
    set_parent_death_signal(signal.SIGKILL, parent_pid)  # A change of credentials clears it.
    is_refused = scan.requires_isolation and not mechanisms
    # A pool of one thread would start a task before the previous result is sent, and a crash would then fail that one.
    map_tasks: Callable[..., Any] = ThreadPoolExecutor(scan.thread_count).map if scan.thread_count > 1 else map
    for result in map_tasks(lambda task: _REFUSAL if is_refused else run_task(task), scan.tasks):
        connection.sendall(encode_line(result))


if __name__ == "__main__":
    get_backend("https://")  # XRootD is imported after the fork, since its client starts threads.
    run_fork_server(functools.partial(_serve_scan, isolation.list_available_mechanisms()))
