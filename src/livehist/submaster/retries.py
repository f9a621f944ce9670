"""Which workers of a site may retry a job that they could not start, or a chunk that has failed."""

import math
from collections import Counter, defaultdict
from collections.abc import Collection

from pyroaring import BitMap

from livehist.control.attempts import AttemptTable, Cause
from livehist.scheduling import constants

MIN_BACKOFF_SECONDS = 0.5
MAX_BACKOFF_SECONDS = 8.0
ROTATION_SECONDS = 2.0  # For this long after a failure, chunks go only to the workers that are next in turn.
SITE_ERROR_SECONDS = 8.0  # A site's error expires, so that it gets chunks again.
MIN_FAILURE_SECONDS = 3.0  # A job with one chunk spends this at each site in turn.
MIN_ROUND_SECONDS = 10.0  # Unless all workers have failed.
MIN_FAILED_WORKER_COUNT = 3
MAX_SEARCH_SECONDS = 60.0  # After failures for this long, the workers that have not been tried get duplicates.
MAX_WORKERS_PER_CHUNK = 16
SUSPICION_SECONDS = 10.0  # Longer than the leader's backoff between retries.


class StartupFailures:
    """A round tries one worker after another. It ends with an attempted chunk, or with an error of the site."""

    def __init__(self, table: AttemptTable) -> None:
        self._table, self._by_worker = table, table[Cause.START]
        self._failing_since = math.inf  # No chunk has been attempted at the site since then.
        self._round_started_at, self._failed_at = math.inf, -math.inf
        self._error, self._error_deadline = "", -math.inf

    @property
    def is_failing(self) -> bool:
        return self._failing_since < math.inf

    @property
    def has_failures(self) -> bool:
        return bool(self._by_worker)

    def has_failed(self, worker: str) -> bool:
        return worker in self._by_worker

    def have_all_failed(self, workers: Collection[str]) -> bool:
        return self.is_failing and not self._list_untried(workers)

    def record_failure(self, worker: str, now: float) -> None:
        self._table.record_failure(Cause.START, worker, now)
        self._failing_since, self._failed_at = min(self._failing_since, now), now
        self._round_started_at = min(self._round_started_at, now)

    def record_attempt(self, worker: str) -> None:
        self.remove_worker(worker)
        self._failing_since, self._round_started_at, self._error_deadline = math.inf, math.inf, -math.inf

    def remove_worker(self, worker: str) -> None:
        self._by_worker.pop(worker, None)

    def list_usable_workers(self, workers: Collection[str], now: float) -> Collection[str]:
        """Return those of `workers` that may get chunks. The backoff of a failing worker doubles."""
        if not self._by_worker:
            return workers
        if now < self._failed_at + ROTATION_SECONDS:
            workers = self._list_untried(workers) or self._list_untried(workers, self._round_started_at) or workers
        return [name for name in workers if not self._is_in_backoff(name, now)]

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
        failed = self._table.list_failed(Cause.START, self._round_started_at)
        if now - self._failing_since < MIN_FAILURE_SECONDS or set(busy_workers) - failed or self._list_untried(workers):
            return False
        has_lasted = now - self._round_started_at >= MIN_ROUND_SECONDS
        return (has_lasted and len(failed) >= MIN_FAILED_WORKER_COUNT) or failed.issuperset(workers)

    def set_site_error(self, message: str, now: float) -> None:
        self._error, self._error_deadline, self._round_started_at = message, now + SITE_ERROR_SECONDS, math.inf

    def get_site_error(self, now: float) -> str | None:
        return self._error if now < self._error_deadline else None

    def _list_untried(self, workers: Collection[str], since: float | None = None) -> list[str]:
        """Return those of `workers` that have not failed `since`, by default the site's last attempted chunk."""
        failed = self._table.list_failed(Cause.START, self._failing_since if since is None else since)
        return [name for name in workers if name not in failed]

    def _is_in_backoff(self, worker: str, now: float) -> bool:
        if (failure := self._by_worker.get(worker)) is None:
            return False
        backoff_seconds = min(failure.last_at - failure.first_at, MAX_BACKOFF_SECONDS)
        return now < failure.last_at + max(MIN_BACKOFF_SECONDS, backoff_seconds)


class ChunkFailures:
    """The records outlive a chunk's return to the leader, which grants it again.

    A worker is suspect for `SUSPICION_SECONDS` after a failure, unless a chunk succeeds there.
    Every worker may lack a mount, so a chunk whose read has failed at several is `relayed`: its next attempt reads
    through the sub-master. A failure of that read does not count against the worker.
    """

    def __init__(self, table: AttemptTable) -> None:
        self._table, self._by_worker, self._relays = table, table[Cause.CRASH], table[Cause.RELAY]
        self._workers_by_chunk: defaultdict[int, list[str]] = defaultdict(list)  # The latest is last.
        self._read_failure_counts: Counter[int] = Counter()  # By chunk, since its last relayed read.
        self.chunks = BitMap()
        self.relayed = BitMap()

    def record_packet(self, worker: str, chunks: BitMap, is_relayed: bool) -> None:
        if is_relayed:
            self._relays[worker].chunks |= chunks
        elif worker in self._relays:
            self._relays[worker].chunks -= chunks

    def record_failure(self, index: int, is_read: bool, worker: str, worker_count: int, now: float) -> None:
        """Once the chunk has failed at all `worker_count` workers, the one with the oldest failure may retry it."""
        if is_read and index in self._relays[worker].chunks:
            self._read_failure_counts[index] = 0
            self.relayed.discard(index)
            return
        self._read_failure_counts[index] += is_read
        if self._read_failure_counts[index] >= max(1, min(constants.READER_COUNT, worker_count)):
            self.relayed.add(index)
        workers = self._workers_by_chunk[index]
        workers[:] = [*(name for name in workers if name != worker), worker]
        self._table.record_failure(Cause.CRASH, worker, now).excluded.add(index)
        while workers and len(workers) >= min(worker_count, MAX_WORKERS_PER_CHUNK):
            self._by_worker[workers.pop(0)].excluded.discard(index)
        self.chunks.add(index)

    def record_success(self, worker: str) -> None:
        self._by_worker[worker].last_at = -math.inf

    def compute_exclusions(self, workers: Collection[str], owned: BitMap, now: float) -> dict[str, BitMap]:
        """Return, by worker, the `owned` chunks that it must not get. No chunk is excluded from all `workers`."""
        if not workers or not (retried := self.chunks & owned):
            return {}
        failed = {name: self._by_worker[name].excluded & retried for name in workers}
        suspects = self._table.list_failed(Cause.CRASH, now - SUSPICION_SECONDS)
        movable = BitMap().union(BitMap(), *(retried - failed[name] for name in workers if name not in suspects))
        failed_everywhere = retried.intersection(*failed.values())
        return {
            name: (chunks | movable if name in suspects else chunks) - failed_everywhere
            for name, chunks in failed.items()
        }
