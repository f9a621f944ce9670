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
from livehist.events.backends.interface import FileHandle, get_backend
from livehist.events.backends.retries import QueueFullError, StorageOutageError, reports_full_queue
from livehist.events.files import scan_file
from livehist.events.identity import compute_fingerprint, has_content_revision, is_hash_revision
from livehist.events.index.file_index import INTERPRETATION_VERSION, FileIndex, build_empty_index
from livehist.events.index.store import IndexStore, encode_record
from livehist.events.listing import resolve_location
from livehist.events.sources import REGISTRATION_DEPTHS, BuildIndex
from livehist.file_service.matching import match_patterns
from livehist.file_service.scanner_pool import DescribeTask, ListTask, TaskResult, build_exit_result, encode_line
from livehist.model.catalog_messages import ScanDepth
from livehist.model.derived import is_derived_root
from livehist.model.files import FileRecord, is_url
from livehist.system.fork_server import ForkServer

_BACKGROUND_NICE_INCREMENT = 19
# A refresh replaces an index of another version, or one with a prefix from before all files had extent checksums.
_STAMP_PREFIX = b"%d.1 " % INTERPRETATION_VERSION


def _is_unchanged(handle: FileHandle, file: FileRecord, depth: ScanDepth) -> bool:
    """A query on unregistered files expects their present content, so there a reused scan needs more than a stamp."""
    if _STAMP_PREFIX + handle.stamp != file.stamp or handle.stamp_valid_from == math.inf:
        return False
    if depth is not ScanDepth.HEADER:
        return True
    if has_content_revision(file.revisions) and (
        handle.has_weak_stamp or sum(map(is_hash_revision, file.revisions)) > 1
    ):
        return False  # A new scan would compare every byte.
    return compute_fingerprint(handle) == file.fingerprint


def _describe_url(task: DescribeTask) -> TaskResult:
    """A URL under no storage root has no index directory, so the catalog stores its stamp and its index."""
    url, known_file, depth = task.name, task.known_file, max(task.depth, ScanDepth.INDEX)
    if known_file is not None and (depth < ScanDepth.CONTENT or has_content_revision(known_file.revisions)):
        with contextlib.closing(get_backend(url).open_file(url)) as handle:
            has_basket_files = sum(map(is_hash_revision, known_file.revisions)) > 1
            if task.depth in REGISTRATION_DEPTHS and (handle.has_weak_stamp or has_basket_files):
                depth = ScanDepth.CONTENT
            elif _is_unchanged(handle, known_file, task.depth):
                return TaskResult(file=known_file)
    file, stored = scan_file(url, url, task.tree, None, depth)
    return TaskResult(
        file=msgspec.structs.replace(file, stamp=_STAMP_PREFIX + stored.stamp), stored_index=encode_record(stored)
    )


def _reuse_stored_index(store: IndexStore, known_file: FileRecord | None) -> BuildIndex:
    """A derived file comes from user code, so only executors may parse it."""
    stored = store.load()

    def get_index(_read_ranges: object, _size: int, fingerprint: bytes) -> FileIndex:
        if stored is not None and (index := stored.file_index) is not None:
            return index
        if known_file is None:
            raise ReadError("it has changed, or its stored index is lost or outdated")
        return build_empty_index(known_file.cluster_boundaries, fingerprint)

    return get_index


def _describe_file(task: DescribeTask) -> TaskResult:
    if task.root is None:
        return _describe_url(task)
    location = resolve_location(task.root.location, task.name)
    index_directory, indexer = task.root.index_directory, None
    if is_derived_root(task.root.name):
        indexer = _reuse_stored_index(IndexStore(location, task.tree, index_directory), task.known_file)
    uses_checksum = task.root.verifies_checksums
    reports_full_queue.set(task.may_refuse)
    file, stored = scan_file(location, task.name, task.tree, index_directory, task.depth, indexer, uses_checksum)
    is_reusable = not (is_url(location) or indexer or task.depth is ScanDepth.REPEATED_CONTENT)
    return TaskResult(file=file, stamp=stored.stamp if is_reusable else b"")


def run_task(task: ListTask | DescribeTask) -> TaskResult:
    try:
        if isinstance(task, ListTask):
            return TaskResult(match_patterns(task.root, task.patterns))
        if task.depth is not ScanDepth.BACKGROUND_CONTENT:
            return _describe_file(task)
        # On Linux the nice value, which also sets the I/O priority, belongs to a thread. It cannot be lowered again.
        with ThreadPoolExecutor(1, initializer=os.nice, initargs=(_BACKGROUND_NICE_INCREMENT,)) as pool:
            return pool.submit(_describe_file, task).result()
    except QueueFullError as error:
        return TaskResult(error=str(error), is_refused=True)
    except StorageOutageError as error:
        return TaskResult(error=str(error), is_outage=True, has_answered=error.has_answered)
    except (LivehistError, OSError) as error:
        return TaskResult(error=str(error), is_internal_error=isinstance(error, InternalReadError))


def serve_tasks(connection: socket.socket) -> None:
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
    run_fork_server(serve_tasks)
