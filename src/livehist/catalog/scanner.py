"""The subprocess that lists and describes files, which keeps uproot and corrupt input out of the daemon.

It reads one JSON task per line from standard input and writes one JSON result per line.
"""

import functools
import gc
import os
import queue
import sys
import threading

import msgspec

from livehist.catalog.patterns import is_absolute, make_relative
from livehist.catalog.scanner_pool import DescribeTask, ListTask, TaskResult
from livehist.errors import InternalReadError, LivehistError, ReadError
from livehist.events.files import describe_file, list_files
from livehist.events.sources import join_location
from livehist.model.files import StorageRoot, is_url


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


def _read_tasks(lines: queue.SimpleQueue[bytes]) -> None:
    """End the process, in the middle of a task too, when the daemon closes the pipe or dies."""
    with open(sys.stdin.fileno(), "rb", closefd=False) as tasks:
        for line in tasks:
            lines.put(line)
    os._exit(0)


def main() -> None:
    results = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    lines: queue.SimpleQueue[bytes] = queue.SimpleQueue()
    threading.Thread(target=_read_tasks, args=(lines,), daemon=True).start()
    gc.freeze()
    decoder = msgspec.json.Decoder(ListTask | DescribeTask)
    while True:
        results.write(msgspec.json.encode(run_task(decoder.decode(lines.get()))) + b"\n")
        results.flush()


if __name__ == "__main__":
    main()
