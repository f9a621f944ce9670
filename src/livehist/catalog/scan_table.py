"""Scans in progress. A scan outlives the call that began it, and clients poll for its outcome."""

import asyncio
import hashlib
import itertools
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple

from msgspec.structs import replace

from livehist.catalog.cluster_scan import ClusterScan
from livehist.errors import InvalidRequestError, NotLeaderError, UnavailableError
from livehist.model.catalog_messages import ScanProgress
from livehist.model.client_messages import Mutation
from livehist.model.codec import encode
from livehist.model.message import Done, Message
from livehist.storage.metadata.request_log import Commit, RequestLog
from livehist.transport.interface import Request

POLL_SECONDS = 0.5
MAX_RUNNING_SCANS = 256
RESULT_RETENTION_SECONDS = 30.0

# Receives the `ClusterScan` and, if the request is a `Mutation`, its `Commit`.
RunScan = Callable[..., Coroutine[Any, Any, Message]]


class _Entry(NamedTuple):
    user: str | None
    scan: ClusterScan
    task: asyncio.Task[Message]


def _hash_request(request: Request) -> bytes:
    return hashlib.sha256(encode(request)).digest()


class ScanTable:
    def __init__(self, term: int, requests: RequestLog, create_scan: Callable[[], ClusterScan]) -> None:
        self._scan_ids = (f"{term}-{number}" for number in itertools.count())
        self._requests = requests
        self._create_scan = create_scan
        self._running: dict[str, _Entry] = {}
        self._finished: dict[str, _Entry] = {}
        self._scan_id_by_digest: dict[bytes, str] = {}
        self._joinable: dict[bytes, _Entry] = {}  # By the digest of a mutation without its request ID.

    def start_scan(self, request: Request, run_scan: RunScan) -> str:
        """Return the ID of the running scan of an equal request, or else of a new one."""
        digest = _hash_request(request)
        if digest not in self._scan_id_by_digest:
            if len(self._running) >= MAX_RUNNING_SCANS:
                raise InvalidRequestError(f"{MAX_RUNNING_SCANS} scans are in progress, which is the limit")
            scan_id = self._scan_id_by_digest[digest] = next(self._scan_ids)
            task = asyncio.create_task(self._execute_request(scan_id, request, run_scan))
            task.add_done_callback(lambda _: self._finish_scan(digest))
            self._running[scan_id] = _Entry(request.user, self._create_scan(), task)
        return self._scan_id_by_digest[digest]

    async def _execute_request(self, scan_id: str, request: Request, run_scan: RunScan) -> Message:
        entry, message = self._running[scan_id], request.message
        if not isinstance(message, Mutation):
            return await run_scan(entry.scan)
        digest = _hash_request(request._replace(message=replace(message, request_id="")))

        async def run_or_join_scan(commit: Commit) -> Message:
            if (first := self._joinable.setdefault(digest, entry)) is not entry:
                self._running[scan_id] = entry._replace(scan=first.scan)
                return await first.task
            try:
                return await run_scan(entry.scan, commit)
            finally:
                del self._joinable[digest]

        return await self._requests.execute_once(str(request.user), message, run_or_join_scan)

    def _finish_scan(self, digest: bytes) -> None:
        scan_id = self._scan_id_by_digest.pop(digest)
        entry = self._running.pop(scan_id)
        # A transient failure is not kept, so that the client starts the scan again.
        if not entry.task.cancelled() and not isinstance(entry.task.exception(), UnavailableError):
            self._finished[scan_id] = entry
            asyncio.get_running_loop().call_later(RESULT_RETENTION_SECONDS, self._finished.pop, scan_id)

    async def await_scan(self, scan_id: str, user: str | None) -> Message:
        """Return the scan's result, `ScanProgress` after `POLL_SECONDS`, or `Done` if `user` has no such scan."""
        entry = self._running.get(scan_id) or self._finished.get(scan_id)
        if entry is None or entry.user != user:
            return Done()
        await asyncio.wait([entry.task], timeout=POLL_SECONDS)
        if entry.task.cancelled():
            raise NotLeaderError("this master stopped leading during the scan")
        if entry.task.done():
            return entry.task.result()
        return ScanProgress(scan_id, entry.scan.described_count, entry.scan.total_count)

    def close(self) -> None:
        for entry in self._running.values():
            entry.task.cancel()
