"""The workers of a site that cannot fetch, store or start the code of one job, or store its files."""

import math
from collections.abc import Collection

from livehist.control.attempts import Attempts

ROTATION_SECONDS = 2.0  # For this long after a failure, chunks go only to the workers that are next in turn.
SITE_ERROR_SECONDS = 8.0  # A site's error expires, so that it gets chunks again.
MIN_FAILURE_SECONDS = 3.0  # A job with one chunk spends this at each site in turn.
MIN_ROUND_SECONDS = 10.0  # Unless all workers have failed.
MIN_FAILED_WORKER_COUNT = 3
MAX_SEARCH_SECONDS = 60.0  # After failures for this long, the workers that have not been tried get duplicates.


class StartupFailures:
    """A round tries one worker after another. It ends with an attempted chunk, or with an error of the site."""

    def __init__(self) -> None:
        self._attempts = Attempts()  # Since each worker's last attempted chunk.
        self._failing_since = math.inf  # No chunk has been attempted at the site since then.
        self._round = Attempts()
        self._failed_at = -math.inf
        self._error, self._error_deadline = "", -math.inf

    @property
    def is_failing(self) -> bool:
        return self._failing_since < math.inf

    @property
    def has_failures(self) -> bool:
        return bool(self._attempts)

    def has_failed(self, worker: str) -> bool:
        return worker in self._attempts

    def have_all_failed(self, workers: Collection[str]) -> bool:
        return self.is_failing and not self._list_untried(workers)

    def record_failure(self, worker: str, now: float) -> None:
        self._attempts.record_failure(worker, now)
        self._round.record_failure(worker, now)
        self._failing_since, self._failed_at = min(self._failing_since, now), now

    def record_attempt(self, worker: str) -> None:
        self.remove_worker(worker)
        self._failing_since, self._error_deadline = math.inf, -math.inf
        self._round.clear()

    def remove_worker(self, worker: str) -> None:
        self._attempts.pop(worker, None)

    def list_usable_workers(self, workers: Collection[str], now: float) -> Collection[str]:
        """Return those of `workers` that may get chunks."""
        if not self._attempts:
            return workers
        if now < self._failed_at + ROTATION_SECONDS:
            workers = self._list_untried(workers) or self._round.list_untried(workers) or workers
        return [name for name in workers if not self._attempts.is_in_backoff(name, now)]

    def select_parallel_workers(self, workers: Collection[str], busy_workers: Collection[str]) -> list[str]:
        """Return those of `workers` that should try a duplicate. The number of concurrent attempts doubles."""
        if self._failed_at - self._failing_since < MAX_SEARCH_SECONDS:
            return []
        untried = self._list_untried(workers)
        idle_workers = [name for name in untried if name not in busy_workers]
        failed_count, running_count = len(workers) - len(untried), len(untried) - len(idle_workers)
        return idle_workers[: max(0, failed_count - running_count)]

    def has_round_failed(self, workers: Collection[str], busy_workers: Collection[str], now: float) -> bool:
        """Return whether all `workers` have failed. In later rounds several suffice, unless another is busy."""
        if now - self._failing_since < MIN_FAILURE_SECONDS or not self._round.have_all_failed(busy_workers):
            return False
        if self._list_untried(workers):
            return False
        has_lasted = now - self._round.first_failure_at >= MIN_ROUND_SECONDS
        return (has_lasted and len(self._round) >= MIN_FAILED_WORKER_COUNT) or self._round.have_all_failed(workers)

    def set_site_error(self, message: str, now: float) -> None:
        self._error, self._error_deadline = message, now + SITE_ERROR_SECONDS
        self._round.clear()

    def get_site_error(self, now: float) -> str | None:
        return self._error if now < self._error_deadline else None

    def _list_untried(self, workers: Collection[str]) -> list[str]:
        return self._attempts.list_untried(workers, since=self._failing_since)
