"""Scans in progress. A scan outlives the call that began it, and clients poll for its outcome."""

import asyncio
import hashlib
import itertools
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple

from livehist.catalog.cluster_scan import ClusterScan
from livehist.errors import InvalidRequestError, NotLeaderError, UnavailableError
from livehist.model.catalog_messages import ScanProgress
from livehist.model.codec import encode
from livehist.model.message import Done, Message

POLL_SECONDS = 0.5
MAX_RUNNING_SCANS = 256
RESULT_RETENTION_SECONDS = 30.0

RunScan = Callable[[ClusterScan], Coroutine[Any, Any, Message]]


class _Entry(NamedTuple):
    scan: ClusterScan
    task: asyncio.Task[Message]


class ScanTable:
    def __init__(self, term: int, create_scan: Callable[[], ClusterScan]) -> None:
        self._scan_ids = (f"{term}-{number}" for number in itertools.count())
        self._create_scan = create_scan
        self._running: dict[str, _Entry] = {}
        self._finished: dict[str, _Entry] = {}
        self._scan_id_by_digest: dict[bytes, str] = {}

    def start_scan(self, key: object, run_scan: RunScan) -> str:
        """Return the ID of the running scan that has an equal `key`, or else of a new one."""
        digest = hashlib.sha256(encode(key)).digest()
        if digest not in self._scan_id_by_digest:
            if len(self._running) >= MAX_RUNNING_SCANS:
                raise InvalidRequestError(f"{MAX_RUNNING_SCANS} scans are in progress, which is the limit")
            scan_id = self._scan_id_by_digest[digest] = next(self._scan_ids)
            scan = self._create_scan()
            task = asyncio.create_task(run_scan(scan))
            task.add_done_callback(lambda _: self._finish_scan(digest))
            self._running[scan_id] = _Entry(scan, task)
        return self._scan_id_by_digest[digest]

    def _finish_scan(self, digest: bytes) -> None:
        scan_id = self._scan_id_by_digest.pop(digest)
        entry = self._running.pop(scan_id)
        # A transient failure is not kept, so that the client starts the scan again.
        if not entry.task.cancelled() and not isinstance(entry.task.exception(), UnavailableError):
            self._finished[scan_id] = entry
            asyncio.get_running_loop().call_later(RESULT_RETENTION_SECONDS, self._finished.pop, scan_id)

    async def await_scan(self, scan_id: str) -> Message:
        """Return the scan's result, `ScanProgress` after `POLL_SECONDS`, or `Done` if `scan_id` is unknown."""
        entry = self._running.get(scan_id) or self._finished.get(scan_id)
        if entry is None:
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
