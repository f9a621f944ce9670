"""The subprocess that lists and describes files, which keeps uproot and corrupt input out of the daemon.

It forks a scanner for each socket that arrives on standard input. A scanner reads one JSON task per line from its
socket and writes one JSON result per line.
"""

import functools
import gc
import importlib
import os
import socket
import sys

import msgspec

from livehist.catalog.patterns import is_absolute, make_relative
from livehist.catalog.scanner_pool import DescribeTask, ListTask, TaskResult, build_exit_result
from livehist.errors import InternalReadError, LivehistError, ReadError
from livehist.events.files import describe_file, list_files
from livehist.events.sources import join_location
from livehist.model.files import StorageRoot, is_url
from livehist.system.fork_server import ForkServer


def _list_external_files(url: str) -> list[str]:
    if "*" not in url:
        return [url]
    directory = url[: url.rindex("/", 0, url.index("*"))]
    return [f"{directory}/{name}" for name in list_files(directory, url[len(directory) + 1 :])]


def _match_patterns(root: StorageRoot | None, patterns: list[str]) -> list[tuple[int, str]]:
    if root is None:
        return [(index, name) for index, url in enumerate(patterns) for name in _list_external_files(url)]
    is_local = not is_url(root.location)
    location = os.path.abspath(root.location) if is_local else root.location
    if is_local and not os.path.isdir(location):
        raise ReadError(f"{location} is not a directory")
    resolve_links = functools.cache(os.path.realpath)

    def translate_pattern(pattern: str) -> list[str]:
        if not is_absolute(pattern):
            return [pattern]
        if (relative := make_relative(pattern, location)) or not is_local or is_url(pattern):
            return relative
        directory, base_name = os.path.split(pattern)
        return make_relative(f"{resolve_links(directory)!s}/{base_name}", str(resolve_links(location)))

    return [
        (index, name)
        for index, pattern in enumerate(patterns)
        for relative_pattern in translate_pattern(pattern)
        for name in list_files(location, relative_pattern, root.data_server_count)
    ]


def run_task(task: ListTask | DescribeTask) -> TaskResult:
    try:
        if isinstance(task, ListTask):
            return TaskResult(matches=_match_patterns(task.root, task.patterns))
        if task.root is None:
            return TaskResult(file=describe_file(task.name, task.name, task.tree, None))
        location = join_location(task.root.location, task.name)
        return TaskResult(
            file=describe_file(location, task.name, task.tree, task.root.index_directory, refresh=task.refresh)
        )
    except (LivehistError, OSError) as error:
        return TaskResult(error=str(error), is_internal_error=isinstance(error, InternalReadError))


def _encode_result(result: TaskResult) -> bytes:
    return msgspec.json.encode(result) + b"\n"


def _serve_tasks(connection: socket.socket) -> None:
    decoder = msgspec.json.Decoder(ListTask | DescribeTask)
    for line in connection.makefile("rb"):
        connection.sendall(_encode_result(run_task(decoder.decode(line))))


def main() -> None:
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    importlib.import_module("livehist.events.formats.root")
    gc.freeze()
    control = socket.socket(fileno=sys.stdin.fileno())
    ForkServer(control, _serve_tasks, lambda exit_code: _encode_result(build_exit_result(exit_code))).serve_requests()


if __name__ == "__main__":
    main()
