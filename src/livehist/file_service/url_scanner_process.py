"""The confined subprocess of `UrlScanner`."""

import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

import msgspec

from livehist.file_service.scanner_pool import TaskResult
from livehist.file_service.url_scanner import UrlScan
from livehist.system import isolation
from livehist.system.access_rules import Rules
from livehist.system.linux import set_parent_death_signal

_REFUSAL = TaskResult(
    error="the kernel cannot hide this node's keys, and allow_unconfined_executors is false", is_internal_error=True
)


def main() -> None:
    scan = msgspec.json.decode(sys.stdin.buffer.read(), type=UrlScan)
    mechanisms = isolation.list_available_mechanisms()
    isolation.isolate_process(mechanisms, Rules(scan.hidden_paths, scan.readable_paths, []))
    set_parent_death_signal(signal.SIGKILL, scan.parent_pid)
    results = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    # Imported here because its libraries start threads, and only a single-threaded process can be confined.
    from livehist.events.backends.interface import set_url_backend
    from livehist.file_service.scanner import run_task
    from livehist.file_service.url_reader import ReaderBackend

    set_url_backend(ReaderBackend(scan.reader_descriptors))
    is_refused = scan.requires_isolation and not mechanisms
    pool = ThreadPoolExecutor(len(scan.reader_descriptors))
    for result in pool.map(lambda task: _REFUSAL if is_refused else run_task(task), scan.tasks):
        results.write(msgspec.json.encode(result) + b"\n")
        results.flush()


if __name__ == "__main__":
    main()
