"""A worker's search for a sub-master that reaches the leader, while its present one answers without a lease."""

import math

from livehist.control.parent import SILENCE_TIMEOUT_SECONDS

SEARCH_DELAY_SECONDS = 6.0  # Longer than a failover, during which no sub-master has a lease.
CONFIRMATION_SECONDS = 8.0  # After an outage, the present sub-master may get its lease later than the others.
# A change of sub-master discards the worker's chunks. It keeps them until this long before its data is missing.
MISSING_MARGIN_SECONDS = 15.0
MAX_UNAVAILABLE_SECONDS = 60.0  # The default `unavailable_timeout`, which a job that starts meanwhile may have.


class SubmasterSearch:
    """Probes one of `indexes` at a time. They refer to the worker's `submaster_addresses`."""

    def __init__(self, indexes: list[int], now: float) -> None:
        self._indexes = indexes
        self._lease_lost_at = now
        self._started_at = self._waiting_since = now + SEARCH_DELAY_SECONDS
        self._first_reply_at = math.inf

    def select_candidate(self, now: float) -> int | None:
        """Return the index to probe, or None if there is none yet."""
        if now < self._started_at or not self._indexes:
            return None
        if now - self._waiting_since > SILENCE_TIMEOUT_SECONDS:
            self._indexes.append(self._indexes.pop(0))
            self._waiting_since, self._first_reply_at = now, math.inf
        return self._indexes[0]

    def confirm_candidate(self, index: int, now: float) -> bool:
        """Record a reply of `index`, and return whether that sub-master has replied for `CONFIRMATION_SECONDS`."""
        if index != self.select_candidate(now):
            return False
        self._waiting_since, self._first_reply_at = now, min(self._first_reply_at, now)
        return now - self._first_reply_at >= CONFIRMATION_SECONDS

    def may_discard_chunks(self, unavailable_timeouts: list[float], now: float) -> bool:
        """`unavailable_timeouts` are those of the jobs whose chunks the worker holds."""
        timeout = min(MAX_UNAVAILABLE_SECONDS, *unavailable_timeouts) if unavailable_timeouts else 0.0
        return now >= self._lease_lost_at + timeout - MISSING_MARGIN_SECONDS
