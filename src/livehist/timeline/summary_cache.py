"""Bounds the leader's time for summaries that many clients poll."""

import math
from collections.abc import Callable
from typing import Generic, TypeVar

SECONDS_PER_WORKER = 0.003  # A summary costs under 20 microseconds per worker, so it takes under 1% of a core.

T = TypeVar("T")


class SummaryCache(Generic[T]):
    """Keeps a summary for a time in proportion to its workers."""

    def __init__(self) -> None:
        self._summary: T | None = None
        self._built_at = -math.inf

    def get_summary(self, build_summary: Callable[[], T], worker_count: int, now: float) -> T:
        if self._summary is None or abs(now - self._built_at) >= SECONDS_PER_WORKER * worker_count:
            self._summary, self._built_at = build_summary(), now
        return self._summary
