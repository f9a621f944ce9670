"""The chunks of one job that have failed, and at which sites. This decides when they are retried or abandoned."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable

from pyroaring import BitMap

from livehist.control.attempts import MAX_BACKOFF_SECONDS, MIN_BACKOFF_SECONDS, AttemptTable, clamp_backoff
from livehist.control.parent import Child
from livehist.model.files import is_url
from livehist.model.queries import ChunkFailure
from livehist.scheduling.constants import READER_COUNT

MAX_CRASH_COUNT = 3
MAX_OVERSIZED_COUNT = 12  # A chunk that lacks memory is tried at more workers, since their limits may differ.
SLOW_FAILURE_SECONDS = 10.0  # Per attempt, as on a server that never answers.

ChunksByReplicaAndSite = defaultdict[str, defaultdict[str, BitMap]]


class FailedChunks:
    """A failed read counts against one pair of replica and site, which is `excluded` until the next retry.

    A site gives each retry to another worker. The chunks in `slow` are tried at all sites at once.
    """

    def __init__(self) -> None:
        self.unreadable: ChunksByReplicaAndSite = defaultdict(lambda: defaultdict(BitMap))
        self.excluded: ChunksByReplicaAndSite = defaultdict(lambda: defaultdict(BitMap))
        self.crashed_by_site: defaultdict[str, BitMap] = defaultdict(BitMap)  # Those that another site should try.
        self.abandoned = BitMap()  # Crashed at least MAX_CRASH_COUNT times, or skipped.
        self.skipped = BitMap()
        self.slow = BitMap()
        self._crashes = AttemptTable[int]()
        self._slow_reads = AttemptTable[tuple[int, str]]()  # By chunk and replica.
        self._final_reads = AttemptTable[tuple[int, str]]()
        self._retry_at = math.inf
        self._cleared_at = -math.inf
        self._backoff_seconds = MIN_BACKOFF_SECONDS
        self._backoff_started_at = -math.inf  # The last retry, or the last time that a chunk first failed on a replica.

    def record_read_failure(
        self, failure: ChunkFailure, site: Child, attempt_seconds: float, is_final: bool, now: float
    ) -> None:
        """In the final retry, a pair is excluded once several workers have failed, one through its sub-master.

        Slow attempts are not repeated that often, so those at other sites and before the final retry count too.
        """
        index, replica = task = failure.chunk_index, failure.replica
        if index not in self.unreadable[replica][site.name]:
            self._backoff_started_at = now
            self.unreadable[replica][site.name].add(index)
        failure_count = self._final_reads[task].record_failure(site.name, now) if is_final else 0
        if attempt_seconds >= SLOW_FAILURE_SECONDS:
            self.slow.add(index)
            self._slow_reads[task].record_failure(site.name, now)
            failure_count = max(failure_count, self._slow_reads[task].failure_count)
        attempt_limit = min(READER_COUNT, site.capacity.active_worker_count) + (not is_url(replica))
        if not is_final or failure_count >= attempt_limit:
            self.excluded[replica][site.name].add(index)
            self.schedule_retry(now)

    def record_crash(self, failure: ChunkFailure, site: Child, site_count: int, worker_count: int, now: float) -> None:
        """The third attempt, and any that has no further worker at `site`, goes to another site.

        The sites share the attempts of a chunk that lacks memory equally.
        """
        attempts = self._crashes[failure.chunk_index]
        site_failure_count = attempts.record_failure(site.name, now)
        oversized_count = MAX_OVERSIZED_COUNT if failure.is_oversized else 0
        site_limit = max(MAX_CRASH_COUNT - 1, oversized_count // max(1, site_count))
        if attempts.failure_count >= max(MAX_CRASH_COUNT, min(oversized_count, worker_count)):
            self.abandoned.add(failure.chunk_index)
        elif site_failure_count >= min(site_limit, site.capacity.active_worker_count):
            self.crashed_by_site[site.name].add(failure.chunk_index)

    def skip_chunks(self, chunks: BitMap) -> None:
        self.skipped |= chunks
        self.abandoned |= chunks

    def iter_exclusions(self) -> Iterable[BitMap]:
        return (chunks for chunks_by_site in self.excluded.values() for chunks in chunks_by_site.values())

    def clear_exclusions(self, chunks: BitMap, now: float) -> bool:
        """Let all sites try `chunks` again, at most once per `MAX_BACKOFF_SECONDS`. Return whether that was due."""
        if is_due := now - self._cleared_at >= MAX_BACKOFF_SECONDS:
            self._cleared_at = now
            for excluded in itertools.chain(self.iter_exclusions(), self.crashed_by_site.values()):
                excluded.difference_update(chunks)
        return is_due

    def schedule_retry(self, now: float) -> None:
        self._retry_at = min(self._retry_at, now + clamp_backoff(self._backoff_seconds))

    def is_retry_due(self, remaining: BitMap, blocked: BitMap, now: float) -> bool:
        """While some chunks have not failed, the backoff has no maximum, so that retries cannot starve those chunks."""
        return now >= self._retry_at and (
            remaining.issubset(blocked) or now >= self._backoff_started_at + self._backoff_seconds
        )

    def start_retry(self, chunks: BitMap, now: float, is_final: bool = False) -> None:
        self._retry_at, self._backoff_started_at, self._backoff_seconds = math.inf, now, 2 * self._backoff_seconds
        if is_final:
            self._final_reads.clear()
        for excluded in self.iter_exclusions():
            excluded.difference_update(chunks)
