"""Scans of URLs that are under no storage root.

Any user can name such a URL and choose its content, and uproot generates and runs code from a file's class
descriptions. So each request gets new processes that are confined like executors: the scan can do only what that
user's analysis could do. It reads through a `url_reader` process, which alone has the node's storage credentials.
"""

import asyncio
import contextlib
import enum
import os
import socket
from asyncio.subprocess import Process
from collections.abc import Sequence

import msgspec
from msgspec import Struct

from livehist.errors import UnavailableError
from livehist.executor.environment import build_template_environment
from livehist.file_service.scanner_pool import (
    DESCRIBE_TIMEOUT,
    DescribeTask,
    ListTask,
    ScannerSlots,
    TaskResult,
    start_scanner_process,
)
from livehist.model.catalog_messages import MAX_CONCURRENT_URL_SCANS, Hashing
from livehist.system.access_rules import list_credential_paths, list_home_directories


class UrlPolicy(enum.Enum):
    """A node fetches users' URLs only where it would run their analyses."""

    REFUSE = enum.auto()
    REQUIRE_ISOLATION = enum.auto()
    ALLOW = enum.auto()


class UrlScan(Struct):
    """The standard input of `url_scanner_process`, which writes one line with a `TaskResult` per task.

    It runs as many tasks at once as it has `reader_descriptors`.
    """

    parent_pid: int
    reader_descriptors: Sequence[int]
    hidden_paths: Sequence[str]
    readable_paths: Sequence[str]
    tasks: Sequence[ListTask | DescribeTask]
    requires_isolation: bool


def _choose_thread_count(tasks: Sequence[ListTask | DescribeTask]) -> int:
    """Hashing a large file is limited by bandwidth, and buffers tens of megabytes."""
    is_deferred = isinstance(tasks[0], DescribeTask) and tasks[0].hashing is Hashing.DEFERRED
    return min(len(tasks), MAX_CONCURRENT_URL_SCANS) if is_deferred else 1


async def _kill_process(process: Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.kill()
    await process.communicate()


class UrlScanner:
    """Runs at most `process_count` processes, which cannot read `hidden_paths` or modify `readable_paths`."""

    def __init__(
        self, process_count: int, hidden_paths: Sequence[str], readable_paths: Sequence[str], policy: UrlPolicy
    ) -> None:
        self._policy = policy
        self._slots = ScannerSlots(process_count)
        self._hidden_paths = [*hidden_paths, *list_home_directories(), *list_credential_paths()]
        self._readable_paths = readable_paths

    async def run_tasks(self, tasks: Sequence[ListTask | DescribeTask]) -> list[TaskResult]:
        """Return one result per task. A crash or timeout fails only its own task."""
        if self._policy is UrlPolicy.REFUSE:
            raise UnavailableError("only a worker may fetch a URL that is under no storage root, and none is attached")
        results: list[TaskResult] = []
        thread_count = _choose_thread_count(tasks)
        async with self._slots.select_slots(tasks[0]):
            while remaining_tasks := tasks[len(results) :]:
                async with contextlib.AsyncExitStack() as processes:
                    results += await self._run_process(remaining_tasks, thread_count, processes)
                if results[-1].has_process_ended and thread_count > 1:  # Any running task may have caused the crash.
                    results.pop()
                    thread_count = 1
        return results

    async def _run_process(
        self, tasks: Sequence[ListTask | DescribeTask], thread_count: int, processes: contextlib.AsyncExitStack
    ) -> list[TaskResult]:
        with contextlib.ExitStack() as sockets:
            pairs = [[sockets.enter_context(end).fileno() for end in socket.socketpair()] for _ in range(thread_count)]
            descriptors, peer_descriptors = zip(*pairs, strict=True)
            reader = await start_scanner_process("livehist.file_service.url_reader", descriptors=peer_descriptors)
            processes.push_async_callback(_kill_process, reader)
            assert reader.stdin is not None
            reader.stdin.write(msgspec.json.encode(peer_descriptors))
            reader.stdin.close()
            process = await start_scanner_process(
                "livehist.file_service.url_scanner_process",
                environment=build_template_environment(),
                descriptors=descriptors,
            )
            processes.push_async_callback(_kill_process, process)
        assert process.stdin is not None and process.stdout is not None
        results = []
        try:
            scan = UrlScan(
                os.getpid(),
                descriptors,
                self._hidden_paths,
                self._readable_paths,
                tasks,
                self._policy is not UrlPolicy.ALLOW,
            )
            process.stdin.write(msgspec.json.encode(scan))
            process.stdin.close()
            for _ in tasks:
                line = await asyncio.wait_for(process.stdout.readuntil(b"\n"), DESCRIBE_TIMEOUT)
                results.append(msgspec.json.decode(line, type=TaskResult))
        except TimeoutError:
            results.append(TaskResult(error=f"the scanner process gave no result within {DESCRIBE_TIMEOUT:g} s"))
        except (asyncio.IncompleteReadError, asyncio.LimitOverrunError, msgspec.DecodeError):
            results.append(
                TaskResult(error="the scanner process crashed or gave a malformed result", has_process_ended=True)
            )
        return results
