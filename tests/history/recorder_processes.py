"""Records each user in a process of its own, so that one user's large views do not delay the others' requests."""

import dataclasses
import multiprocessing
import os
import time
from contextlib import closing

from tests.history.recorder import DRAIN_TIMEOUT_SECONDS, Recorder
from tests.history.records import HistoryWriter

EXIT_TIMEOUT_SECONDS = 3.0


def _record_user(connect, workload, history_directory, name, seed, changes_catalog, connection):
    (user,) = workload.users
    with closing(HistoryWriter(history_directory / f"{name}-{user.name}.jsonl")) as writer:
        recorder = Recorder(connect, workload, writer, name, seed)
        recorder.start_load(changes_catalog)
        connection.send("started")
        recorder.finish_load(connection.recv())
    os._exit(0)  # Threads may still wait for responses.


class RecorderProcesses:
    """Has the interface of `Recorder`. `connect` must be picklable."""

    def __init__(self, connect, workload, history_directory, name, seed):
        context = multiprocessing.get_context("spawn")
        self._connections, self._processes = [], []
        for user in workload.users:
            connection, child_connection = context.Pipe()
            arguments = (connect, dataclasses.replace(workload, users=[user]), history_directory, name, seed)
            arguments += (user is workload.users[-1], child_connection)
            self._connections.append(connection)
            self._processes.append(context.Process(target=_record_user, args=arguments, daemon=True))

    def start_load(self, timeout=60.0):
        for process in self._processes:
            process.start()
        deadline = time.monotonic() + timeout
        if not all(connection.poll(max(0.0, deadline - time.monotonic())) for connection in self._connections):
            raise TimeoutError(f"a user's process did not start its load within timeout={timeout} s")

    def finish_load(self, timeout=DRAIN_TIMEOUT_SECONDS):
        for connection in self._connections:
            connection.send(timeout)
        deadline = time.monotonic() + timeout + EXIT_TIMEOUT_SECONDS
        for process in self._processes:
            process.join(max(0.0, deadline - time.monotonic()))
            process.kill()
