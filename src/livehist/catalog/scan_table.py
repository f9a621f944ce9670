"""Scans in progress. A scan outlives the call that began it, and clients poll for its outcome."""

import asyncio
import functools
import itertools
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple

from livehist.catalog.cluster_scan import ClusterScan
from livehist.errors import InvalidRequestError, NotLeaderError, UnavailableError
from livehist.model.catalog_messages import ScanProgress
from livehist.model.client_messages import Mutation
from livehist.model.message import Done, Message
from livehist.storage.metadata.request_log import RequestLog
from livehist.transport.interface import Reply, Request

POLL_SECONDS = 0.5
MAX_RUNNING_SCANS = 256
RESULT_RETENTION_SECONDS = 30.0

# Receives the `ClusterScan` and, if the request is a `Mutation`, its `Commit`.
# Returns a `Message` or, unless it is a `Mutation`, possibly a `Reply`.
RunScan = Callable[..., Coroutine[Any, Any, Any]]


class _Entry(NamedTuple):
    user: str | None
    scan: ClusterScan
    task: asyncio.Task[Message | Reply]


class ScanTable:
    def __init__(self, term: int, requests: RequestLog, create_scan: Callable[[], ClusterScan]) -> None:
        self._scan_ids = (f"{term}-{number}" for number in itertools.count())
        self._requests = requests
        self._create_scan = create_scan
        self._running: dict[str, _Entry] = {}
        self._finished: dict[str, _Entry] = {}
        self._scan_id_by_key: dict[tuple[str | None, str], str] = {}  # By user and request ID.

    def start_scan(self, request: Request, run_scan: RunScan) -> str:
        """Return the ID of a new scan, or of the running one if `request` is a copy of its `Mutation`.

        Another call needs its own scan, since an earlier one may have listed the files before that call began.
        """
        scan_id, message = next(self._scan_ids), request.message
        key = request.user, message.request_id if isinstance(message, Mutation) else scan_id
        if key not in self._scan_id_by_key:
            if len(self._running) >= MAX_RUNNING_SCANS:
                raise InvalidRequestError(f"{MAX_RUNNING_SCANS} scans are in progress, which is the limit")
            scan = self._create_scan()
            scan.sites.user = request.user or ""
            task: asyncio.Task[Message | Reply] = asyncio.create_task(
                self._requests.execute_once(str(request.user), message, functools.partial(run_scan, scan))
                if isinstance(message, Mutation)
                else run_scan(scan)
            )
            task.add_done_callback(lambda _: self._finish_scan(key))
            self._scan_id_by_key[key], self._running[scan_id] = scan_id, _Entry(request.user, scan, task)
        return self._scan_id_by_key[key]

    def list_users(self) -> set[str]:
        """Return those who have a scan in progress."""
        return {entry.scan.sites.user for entry in self._running.values()}

    def _finish_scan(self, key: tuple[str | None, str]) -> None:
        scan_id = self._scan_id_by_key.pop(key)
        entry = self._running.pop(scan_id)
        # A transient failure is not kept, so that the client starts the scan again.
        if not entry.task.cancelled() and not isinstance(entry.task.exception(), UnavailableError):
            self._finished[scan_id] = entry
            asyncio.get_running_loop().call_later(RESULT_RETENTION_SECONDS, self._finished.pop, scan_id)

    async def await_scan(self, scan_id: str, user: str | None) -> Reply:
        """Return the scan's result, `ScanProgress` after `POLL_SECONDS`, or `Done` if `user` has no such scan."""
        entry = self._running.get(scan_id) or self._finished.get(scan_id)
        if entry is None or entry.user != user:
            return Reply(Done())
        await asyncio.wait([entry.task], timeout=POLL_SECONDS)
        if entry.task.cancelled():
            raise NotLeaderError("this master stopped leading during the scan")
        if entry.task.done():
            return result if isinstance(result := entry.task.result(), Reply) else Reply(result)
        return Reply(ScanProgress(scan_id, entry.scan.describer.described_count, entry.scan.describer.total_count))

    def close(self) -> None:
        for entry in self._running.values():
            entry.task.cancel()
