"""Analysts and local clusters in processes of their own, so that a benchmark shares no state between them."""

import contextlib
import os
import subprocess
import sys
import traceback
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from pathlib import Path

import livehist

REPOSITORY_DIRECTORY = Path(__file__).parents[1]
EXIT_TIMEOUT_SECONDS = 60


class ChildProcess:
    """A new interpreter that holds `factory(*arguments)`. Unless `hash_seed` is given, it has no PYTHONHASHSEED."""

    def __init__(self, factory, *arguments, hash_seed=None):
        environment = {name: value for name, value in os.environ.items() if name != "PYTHONHASHSEED"}
        environment |= {} if hash_seed is None else {"PYTHONHASHSEED": str(hash_seed)}
        self._connection, peer = Pipe()
        with peer:
            command = [sys.executable, "-m", "benchmarks.processes", str(peer.fileno())]
            self._process = subprocess.Popen(
                command, cwd=REPOSITORY_DIRECTORY, env=environment, pass_fds=[peer.fileno()]
            )
        self._connection.send((factory, arguments))

    def __enter__(self):
        return self

    def __exit__(self, error_type, *_):
        self._connection.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(EXIT_TIMEOUT_SECONDS if error_type is None else 5)
        self._process.kill()
        self._process.wait()

    def start_call(self, function, *arguments):
        """Start `function(held_object, *arguments)`. It must be importable, so not in `__main__`."""
        self._connection.send((function, arguments))

    def receive_result(self):
        result, error = self._connection.recv()
        if error is not None:
            raise AssertionError(f"process {self._process.pid} raised:\n{error}")
        return result

    def call_function(self, function, *arguments):
        self.start_call(function, *arguments)
        return self.receive_result()


def call_in_all(processes, function, *arguments):
    """Call `function` in all `processes` at once, and return their results."""
    for process in processes:
        process.start_call(function, *arguments)
    return [process.receive_result() for process in processes]


def connect_client(settings):
    return livehist.connect(**settings)


def create_user_settings(admin, settings, user):
    """Return the arguments of `connect` for the ordinary user `user`. `settings` are those of the client `admin`."""
    return settings | {"token": admin.create_token(user)}


def start_analyst(admin, settings, user):
    """Return a default process that holds a client of `user`."""
    return ChildProcess(connect_client, create_user_settings(admin, settings, user))


def create_cluster(options):
    return livehist.LocalCluster(**options)


def describe_cluster(cluster):
    nodes = [(node.role, node.pid) for node in cluster.nodes]
    return {"url": cluster.url, "token": cluster.token, "ca_file": cluster.ca_file}, nodes


@contextlib.contextmanager
def start_cluster(**options):
    """Yield the administrator's arguments of `connect`, and each node's (role, PID), for a `LocalCluster(**options)`.

    Its workers adopt the hash seed of the process that creates it. That is 0 here, as on deployed workers.
    """
    with ChildProcess(create_cluster, options, hash_seed=0) as host:
        yield host.call_function(describe_cluster)


def serve_calls(connection):
    factory, arguments = connection.recv()
    with contextlib.closing(factory(*arguments)) as held_object, contextlib.suppress(EOFError):
        while True:
            function, arguments = connection.recv()
            try:
                connection.send((function(held_object, *arguments), None))
            except Exception:
                connection.send((None, traceback.format_exc()))


if __name__ == "__main__":
    os.set_inheritable(int(sys.argv[1]), False)
    serve_calls(Connection(int(sys.argv[1])))
