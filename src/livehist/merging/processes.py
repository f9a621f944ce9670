"""Merge processes as children of a fork server, which shares the daemon's imports and kernels with them.

A process has one connection, on which each record is a number. The first is the process's index. Any later one is the
key of a partial to free, or carries the socket of a call. Each call has a thread at both ends.
"""

import asyncio
import contextlib
import functools
import gc
import logging
import os
import queue
import select
import signal
import socket
import struct
import subprocess
import threading
import traceback
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn

from livehist.merging.pool import LIGHT_PROCESS_INDEX
from livehist.merging.table import PartialTable
from livehist.model.codec import Buffer
from livehist.outputs.partial import warm_up
from livehist.system.channel import BlockingChannel, poll_socket
from livehist.system.fork_server import ForkServer
from livehist.system.linux import libc, set_parent_death_signal

BULK_NICE_INCREMENT = 5  # Between the daemon and the executors that may share its machine.
MAX_CALL_THREADS = 1024
IDLE_TRIM_SECONDS = 30.0  # An idle process then returns its free pages to the kernel.
_GC_THRESHOLDS = (20_000, 10, 10)  # Outputs have no reference cycles.
_RECORD = struct.Struct("<Q")

logger = logging.getLogger(__name__)


class MergeForkServer:
    """Implements `MergeProcessFactory`. Create it before the daemon has threads, sockets or locked files.

    Each merge process first calls `configure_process` with its index. The daemon cannot fork again later, so a fork
    server that has ended is replaced by `start_replacement(control)`, which runs `run_fork_server` in a new program.
    """

    def __init__(
        self,
        process_count: int,
        configure_process: Callable[[int], None],
        start_replacement: Callable[[socket.socket], subprocess.Popen[bytes]],
    ) -> None:
        self.process_count = process_count
        self._start_replacement = start_replacement
        self._control, server_control = socket.socketpair()
        daemon_pid = os.getpid()
        if (server_pid := os.fork()) == 0:
            self._control.close()
            run_fork_server(server_control, daemon_pid, configure_process)
        server_control.close()
        self._reap_server: Callable[[], object] = functools.partial(os.waitpid, server_pid, 0)
        self._threads = ThreadPoolExecutor(MAX_CALL_THREADS, "merge-calls")

    def start_process(self, index: int) -> "_ProcessConnection":
        if poll_socket(self._control, select.POLLHUP):
            self._replace_server()
        connection, peer = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with peer, contextlib.suppress(ConnectionError):  # The process then counts as ended.
            connection.send(_RECORD.pack(index))
            socket.send_fds(self._control, [b"f"], [peer.fileno()])
        return _ProcessConnection(connection, self._threads)

    def _replace_server(self) -> None:
        """Requests wait in the socket until the new server has started."""
        logger.error("the fork server of the merge processes has ended; a new one starts")
        control, server_control = socket.socketpair()
        with server_control:
            server = self._start_replacement(server_control)
        self._threads.submit(self._reap_server)
        self._control.close()
        self._control, self._reap_server = control, server.wait


class _ProcessConnection:
    """Implements `MergeProcess`. A thread sends the records, since the process may not read them for a while."""

    def __init__(self, connection: socket.socket, threads: ThreadPoolExecutor) -> None:
        self._threads = threads
        self._records: queue.SimpleQueue[int | socket.socket | None] = queue.SimpleQueue()
        self._connection = connection
        self._is_closed = False
        threading.Thread(target=self._send_records, args=(connection,), name="merge-records", daemon=True).start()

    async def call(self, request: bytes, payload: Sequence[Buffer]) -> tuple[bytes, Buffer]:
        own_socket, peer = socket.socketpair()
        self._records.put(peer)
        return await asyncio.wrap_future(self._threads.submit(_exchange_frames, own_socket, request, payload))

    def is_running(self) -> bool:
        return not self._is_closed and not poll_socket(self._connection, select.POLLHUP)

    def release_partial(self, key: int) -> None:
        if not self._is_closed:
            self._records.put(key)

    def close(self) -> None:
        self._is_closed = True
        self._records.put(None)

    def _send_records(self, connection: socket.socket) -> None:
        with connection:
            while (record := self._records.get()) is not None:
                with contextlib.suppress(OSError):  # A call then finds its socket closed.
                    if isinstance(record, int):
                        connection.send(_RECORD.pack(record))
                    else:
                        with record:
                            socket.send_fds(connection, [_RECORD.pack(0)], [record.fileno()])


def _exchange_frames(call_socket: socket.socket, request: bytes, payload: Sequence[Buffer]) -> tuple[bytes, Buffer]:
    channel = BlockingChannel(call_socket.detach())
    with channel.socket:
        channel.send(request, payload)
        return channel.receive(bytes)


def run_fork_server(control: socket.socket, daemon_pid: int, configure_process: Callable[[int], None]) -> NoReturn:
    try:
        set_parent_death_signal(signal.SIGKILL, daemon_pid)
        for signal_number in (signal.SIGINT, signal.SIGTERM):  # The daemon may get them too, and ends first.
            signal.signal(signal_number, signal.SIG_IGN)
        warm_up()
        gc.freeze()
        gc.set_threshold(*_GC_THRESHOLDS)
        serve_connection = functools.partial(_serve_connection, configure_process)
        ForkServer(control, serve_connection, lambda exit_code: b"").serve_requests()
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)


def _serve_connection(configure_process: Callable[[int], None], connection: socket.socket) -> None:
    [index] = _RECORD.unpack(connection.recv(_RECORD.size))
    os.nice(0 if index == LIGHT_PROCESS_INDEX else BULK_NICE_INCREMENT)
    configure_process(index)
    table, threads = PartialTable(), ThreadPoolExecutor(MAX_CALL_THREADS, "call")
    connection.settimeout(IDLE_TRIM_SECONDS)
    while True:
        try:
            record, descriptors, *_ = socket.recv_fds(connection, _RECORD.size, 1)
        except TimeoutError:
            libc.malloc_trim(0)
            continue
        if descriptors:
            threads.submit(_serve_call, table, BlockingChannel(descriptors[0]))
        elif record:
            table.release_partial(*_RECORD.unpack(record))
        else:
            return


def _serve_call(table: PartialTable, channel: BlockingChannel) -> None:
    """After an error, the closed socket makes the daemon replace this process."""
    with channel.socket:
        try:
            channel.send(*table.serve_call(*channel.receive(bytes)))
        except Exception:
            traceback.print_exc()
