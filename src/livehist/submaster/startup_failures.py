"""The workers of a site that cannot fetch, store or start the code of one job."""

from collections.abc import Iterable
from typing import NamedTuple

MIN_BACKOFF_SECONDS = 0.5
MAX_BACKOFF_SECONDS = 8.0
SITE_ERROR_SECONDS = 8.0  # A site's error expires this long after its last failure, so that it gets chunks again.
MIN_TIMEOUT_SECONDS = 10.0  # Longer than a change of leader, during which no code can be fetched.


class _Failure(NamedTuple):
    first_at: float
    last_at: float
    message: str


class StartupFailures:
    def __init__(self, unavailable_timeout: float) -> None:
        self._timeout = max(unavailable_timeout, MIN_TIMEOUT_SECONDS)
        self._by_worker: dict[str, _Failure] = {}

    def record_failure(self, worker: str, message: str, now: float) -> None:
        previous = self._by_worker.get(worker)
        self._by_worker[worker] = _Failure(previous.first_at if previous else now, now, message)

    def clear_worker(self, worker: str) -> None:
        self._by_worker.pop(worker, None)

    def is_in_backoff(self, worker: str, now: float) -> bool:
        """Return whether other workers should take over the chunks of `worker`. The backoff doubles."""
        if (failure := self._by_worker.get(worker)) is None:
            return False
        backoff_seconds = min(failure.last_at - failure.first_at, MAX_BACKOFF_SECONDS)
        return now < failure.last_at + max(MIN_BACKOFF_SECONDS, backoff_seconds)

    def find_site_error(self, workers: Iterable[str], now: float) -> str | None:
        """Return a message if each of `workers` has been failing for the timeout, and one has failed recently."""
        if all(now - failure.last_at >= SITE_ERROR_SECONDS for failure in self._by_worker.values()):
            return None
        message = None
        for worker in workers:
            failure = self._by_worker.get(worker)
            if failure is None or failure.last_at - failure.first_at < self._timeout:
                return None
            message = f"{worker}: {failure.message}"
        return message
