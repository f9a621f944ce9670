"""The subprocess that lists and describes files, which keeps uproot and corrupt input out of the daemon.

It forks a scanner for each socket that arrives on standard input. A scanner reads one JSON task per line from its
socket and writes one JSON result per line.
"""

import contextlib
import gc
import importlib
import math
import os
import socket
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import msgspec

from livehist.errors import InternalReadError, LivehistError, ReadError
from livehist.events.backends.interface import get_backend
from livehist.events.files import scan_file
from livehist.events.identity import has_content_revision
from livehist.events.index.file_index import INTERPRETATION_VERSION, FileIndex
from livehist.events.index.store import IndexStore, decode_record, encode_record
from livehist.events.listing import join_location
from livehist.events.sources import BuildIndex
from livehist.file_service.matching import match_patterns
from livehist.file_service.scanner_pool import DescribeTask, ListTask, TaskResult, build_exit_result, encode_line
from livehist.model.catalog_messages import ScanDepth
from livehist.model.derived import is_derived_root
from livehist.model.files import is_url
from livehist.system.fork_server import ForkServer

_BACKGROUND_NICE_INCREMENT = 19
_STAMP_PREFIX = b"%d " % INTERPRETATION_VERSION  # A refresh replaces an index of another version.


def _describe_url(task: DescribeTask) -> TaskResult:
    """A URL under no storage root has no index directory, so the catalog stores its stamp and its index."""
    url, known_file = task.name, task.known_file
    if known_file is not None and (task.depth < ScanDepth.CONTENT or has_content_revision(known_file.revisions)):
        with contextlib.closing(get_backend(url).open_file(url)) as handle:
            if _STAMP_PREFIX + handle.stamp == known_file.stamp and handle.stamp_valid_from < math.inf:
                return TaskResult(file=known_file)
    file, stored = scan_file(url, url, task.tree, None, max(task.depth, ScanDepth.INDEX))
    return TaskResult(
        file=msgspec.structs.replace(file, stamp=_STAMP_PREFIX + stored.stamp), stored_index=encode_record(stored)
    )


def _reuse_stored_index(store: IndexStore) -> BuildIndex:
    """A derived file comes from user code, so only executors may parse it."""
    stored = store.load()

    def get_index(_read_ranges: object, _size: int, _fingerprint: bytes) -> FileIndex:
        if stored is None or (index := decode_record(stored.index, FileIndex)) is None:
            raise ReadError("it has changed, or its stored index is lost or outdated")
        return index

    return get_index


def _resolve_refresh(task: DescribeTask, location: str) -> DescribeTask:
    if is_url(location):
        with contextlib.closing(get_backend(location).open_file(location)) as handle:
            if handle.has_weak_stamp:
                return msgspec.structs.replace(task, depth=ScanDepth.REPEATED_CONTENT, known_file=None)
    return msgspec.structs.replace(task, depth=ScanDepth.HEADER)


def _describe_file(task: DescribeTask) -> TaskResult:
    location = task.name if task.root is None else join_location(task.root.location, task.name)
    if task.depth is ScanDepth.REFRESH:
        task = _resolve_refresh(task, location)
    if task.root is None:
        return _describe_url(task)
    index_directory, indexer = task.root.index_directory, None
    if is_derived_root(task.root.name):
        indexer = _reuse_stored_index(IndexStore(location, task.tree, index_directory))
    return TaskResult(file=scan_file(location, task.name, task.tree, index_directory, task.depth, indexer)[0])


def run_task(task: ListTask | DescribeTask) -> TaskResult:
    try:
        if isinstance(task, ListTask):
            return TaskResult(match_patterns(task.root, task.patterns))
        if task.depth is not ScanDepth.BACKGROUND_CONTENT:
            return _describe_file(task)
        # On Linux the nice value, which also sets the I/O priority, belongs to a thread. It cannot be lowered again.
        with ThreadPoolExecutor(1, initializer=os.nice, initargs=(_BACKGROUND_NICE_INCREMENT,)) as pool:
            return pool.submit(_describe_file, task).result()
    except (LivehistError, OSError) as error:
        return TaskResult(error=str(error), is_internal_error=isinstance(error, InternalReadError))


def _serve_tasks(connection: socket.socket) -> None:
    decoder = msgspec.json.Decoder(ListTask | DescribeTask)
    for line in connection.makefile("rb"):
        connection.sendall(encode_line(run_task(decoder.decode(line))))


def run_fork_server(serve_connection: Callable[[socket.socket], None]) -> None:
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    importlib.import_module("livehist.events.formats.root")
    gc.freeze()
    control = socket.socket(fileno=sys.stdin.fileno())
    ForkServer(control, serve_connection, lambda exit_code: encode_line(build_exit_result(exit_code))).serve_requests()


if __name__ == "__main__":
    run_fork_server(_serve_tasks)
