"""Decides which queries have expired, without trusting any one wall clock.

The leaders add up their terms' durations on their monotonic clocks, and record what their wall clocks showed.
A query that ended in the last `retention_seconds` of that time has a `committed_at` above the lowest such reading,
since no commit is stamped with less than the last one.
"""

import math
import time

from msgspec import Struct

from livehist.model.codec import check_format_version, decode, encode
from livehist.storage.metadata.fenced import FencedStore
from livehist.tasks import get_time

RETENTION_KEY = "retention/clock"
RETENTION_VERSION = 1
_INTERVAL_COUNT = 50  # Per `retention_seconds`. A query may outlast its retention by one interval.


class _Interval(Struct, array_like=True):
    """It ends at the `start_uptime` of the next one."""

    start_uptime: float
    min_wall_time: float


class _ClockRecord(Struct):
    version: int
    uptime: float = 0.0
    intervals: list[_Interval] = []


class RetentionClock:
    """There is one instance per term. Call `load` before any commit, and then `advance_cutoff` periodically."""

    def __init__(self, store: FencedStore, retention_seconds: float | None) -> None:
        self._store = store
        self._retention_seconds = retention_seconds
        self._record = _ClockRecord(RETENTION_VERSION)
        self._advanced_at = get_time()
        self._min_commit_time = -math.inf  # A stored reading.

    async def load(self) -> None:
        if (value := (await self._store.get_prefix(RETENTION_KEY)).get(RETENTION_KEY)) is None:
            return
        self._record = decode(value, _ClockRecord)
        check_format_version(RETENTION_KEY, self._record.version, RETENTION_VERSION)
        if self._retention_seconds is None:  # The record would lack this term's readings.
            await self._store.commit({RETENTION_KEY: None})
        else:
            self._min_commit_time = self._record.intervals[-1].min_wall_time

    def get_commit_time(self) -> float:
        return max(time.time(), self._min_commit_time)

    async def advance_cutoff(self) -> float:
        """Return the `committed_at` below which an ended query has expired."""
        if self._retention_seconds is None:
            return -math.inf
        record, intervals, now = self._record, self._record.intervals, get_time()
        elapsed_seconds, self._advanced_at = now - self._advanced_at, now
        if not intervals or record.uptime - intervals[-1].start_uptime >= self._retention_seconds / _INTERVAL_COUNT:
            intervals.append(_Interval(record.uptime, math.inf))
        wall_time = time.time()
        readings = (intervals[-1].min_wall_time, wall_time - elapsed_seconds, self._min_commit_time)
        intervals[-1].min_wall_time = min(filter(math.isfinite, readings))
        record.uptime += elapsed_seconds
        start_uptime = record.uptime - self._retention_seconds
        while len(intervals) > 1 and intervals[1].start_uptime <= start_uptime:
            del intervals[0]
        self._min_commit_time = max(self._min_commit_time, wall_time)
        await self._store.commit({RETENTION_KEY: encode(record)})
        self._min_commit_time = wall_time
        if intervals[0].start_uptime > start_uptime:
            return -math.inf
        return min(time.time() - self._retention_seconds, *(interval.min_wall_time for interval in intervals))
