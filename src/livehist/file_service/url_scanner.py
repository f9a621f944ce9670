"""Scans of URLs that are under no storage root.

Any user can name such a URL and choose its content, and uproot generates and runs code from a file's class
descriptions. So each request gets new processes that are confined like executors: the scan can do only what that
user's analysis could do, and has none of the node's storage credentials.
"""

import asyncio
import contextlib
import enum
from collections.abc import AsyncIterator, Iterator, Sequence
from weakref import WeakValueDictionary

import msgspec
from msgspec import Struct

from livehist.analysis_state.environment import build_template_environment
from livehist.errors import UnavailableError
from livehist.file_service.fork_client import ForkClient
from livehist.file_service.scanner_pool import (
    DESCRIBE_TIMEOUT,
    MAX_RESULT_BYTES,
    DescribeTask,
    ListTask,
    ScannerSlots,
    TaskResult,
    encode_line,
)
from livehist.model.catalog_messages import MAX_CONCURRENT_URL_SCANS, ScanDepth
from livehist.system.anonymous_access import Confinement, build_confinement, get_connection_variables

FORK_SERVER_IDLE_TIMEOUT = 300.0
MAX_HASHING_THREAD_COUNT = 4
SHARE_COUNT = 4  # The scans of one user, or of one server, get one share of the processes.


class UrlPolicy(enum.Enum):
    """A node fetches users' URLs only where it would run their analyses."""

    REFUSE = enum.auto()
    REQUIRE_ISOLATION = enum.auto()
    ALLOW = enum.auto()


class UrlScan(Struct):
    """The request to a child of `url_scanner_process`, which writes one line with a `TaskResult` per task."""

    confinement: Confinement
    tasks: Sequence[ListTask | DescribeTask]
    requires_isolation: bool
    thread_count: int


def _choose_thread_count(tasks: Sequence[ListTask | DescribeTask]) -> int:
    """Hashing a large file is limited by bandwidth, and buffers tens of megabytes."""
    if isinstance(tasks[0], ListTask) or tasks[0].depth is ScanDepth.BACKGROUND_CONTENT:
        return 1
    is_metadata_scan = tasks[0].depth < ScanDepth.CONTENT
    return min(len(tasks), MAX_CONCURRENT_URL_SCANS if is_metadata_scan else MAX_HASHING_THREAD_COUNT)


class UrlScanner:
    """Runs `process_count` processes per share, which cannot read `hidden_paths` or modify `readable_paths`."""

    def __init__(
        self, process_count: int, hidden_paths: Sequence[str], readable_paths: Sequence[str], policy: UrlPolicy
    ) -> None:
        self._policy = policy
        self._process_count = process_count
        self._slots = ScannerSlots(SHARE_COUNT * process_count)
        self._shares: WeakValueDictionary[tuple[str, str], ScannerSlots] = WeakValueDictionary()
        self._confinement = build_confinement(hidden_paths, readable_paths)
        self._scanners = ForkClient(
            "livehist.file_service.url_scanner_process",
            lambda: build_template_environment() | get_connection_variables(),
        )
        self._running_count = 0
        self._idle_timer: asyncio.TimerHandle | None = None

    def stop_fork_servers(self) -> None:
        self._scanners.stop_server()

    async def run_tasks(self, tasks: Sequence[ListTask | DescribeTask], user: str = "") -> list[TaskResult]:
        """Return one result per task. A crash or timeout fails only its own task."""
        if self._policy is UrlPolicy.REFUSE:
            raise UnavailableError("only a worker may fetch a URL that is under no storage root, and none is attached")
        results: list[TaskResult] = []
        thread_count = _choose_thread_count(tasks)
        async with self._occupy_slot(tasks[0], user):
            while remaining_tasks := tasks[len(results) :]:
                with self._keep_fork_servers(), contextlib.ExitStack() as processes:
                    results += await self._run_process(remaining_tasks, thread_count, processes)
                if results[-1].has_process_ended and thread_count > 1:  # Any running task may have caused the crash.
                    results.pop()
                    thread_count = 1
        return results

    @contextlib.asynccontextmanager
    async def _occupy_slot(self, task: ListTask | DescribeTask, user: str) -> AsyncIterator[None]:
        """A silent server holds a slot until its requests time out."""
        url = task.patterns[0] if isinstance(task, ListTask) else task.name
        server = url.partition("://")[2].partition("/")[0]
        user_share, server_share = (
            self._shares.setdefault(key, ScannerSlots(self._process_count))
            for key in (("user", user), ("server", server))
        )
        async with user_share.select_slots(task), server_share.select_slots(task), self._slots.select_slots(task):
            yield

    @contextlib.contextmanager
    def _keep_fork_servers(self) -> Iterator[None]:
        self._running_count += 1
        if self._idle_timer is not None:
            self._idle_timer.cancel()
        try:
            yield
        finally:
            self._running_count -= 1
            if not self._running_count:
                self._idle_timer = asyncio.get_running_loop().call_later(
                    FORK_SERVER_IDLE_TIMEOUT, self.stop_fork_servers
                )

    async def _run_process(
        self, tasks: Sequence[ListTask | DescribeTask], thread_count: int, processes: contextlib.ExitStack
    ) -> list[TaskResult]:
        connection, _ = self._scanners.fork_child()
        lines, writer = await asyncio.open_unix_connection(sock=connection, limit=MAX_RESULT_BYTES)
        processes.callback(writer.transport.abort)
        requires_isolation = self._policy is not UrlPolicy.ALLOW
        writer.write(encode_line(UrlScan(self._confinement, tasks, requires_isolation, thread_count)))
        results = []
        try:
            for _ in tasks:
                async with asyncio.timeout(DESCRIBE_TIMEOUT):
                    line = await lines.readuntil(b"\n")
                results.append(msgspec.json.decode(line, type=TaskResult))
                if results[-1].has_process_ended:
                    break
        except TimeoutError:
            results.append(TaskResult(error=f"the scanner process gave no result within {DESCRIBE_TIMEOUT:g} s"))
        except (asyncio.IncompleteReadError, asyncio.LimitOverrunError, msgspec.DecodeError, ConnectionError):
            results.append(
                TaskResult(error="the scanner process crashed or gave a malformed result", has_process_ended=True)
            )
        return results
