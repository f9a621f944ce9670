"""Which chunks of a job can be read, and where. This decides retries and missing ranges (P4)."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping

from pyroaring import BitMap

from livehist.control.parent import Child
from livehist.model.chunks import Chunk, ChunkPlan
from livehist.model.files import is_url
from livehist.model.queries import ChunkFailure, FailureKind
from livehist.model.urls import strip_credentials

MAX_CRASH_COUNT = 3
FIRST_RETRY_SECONDS = 0.5
MAX_RETRY_SECONDS = 8.0
MAX_REASON_COUNT = 1000
MAX_REASON_LENGTH = 1000


class Availability:
    """After `refresh`:

    - `local_by_site`: the chunks that a site's workers can read without leaving the site;
    - `blocked`: those with no reachable replica that has never failed.
    """

    def __init__(self, plan: ChunkPlan) -> None:
        self.local_by_site: dict[str, BitMap] = {}
        self.readable = BitMap()
        self.blocked = BitMap()
        self.abandoned = BitMap()  # Crashed MAX_CRASH_COUNT times.
        self.blocked_since = math.inf
        self._plan = plan
        self._urls = set(filter(is_url, plan.chunks_by_replica))
        self._failed_by_replica: defaultdict[str, BitMap] = defaultdict(BitMap)
        self._excluded_by_replica: defaultdict[str, BitMap] = defaultdict(BitMap)  # Failed, and not being retried.
        self._slow_roots_by_site: dict[str, list[str]] = {}
        self._avoided_by_replica: dict[str, BitMap] = {}  # The chunks of a slow root that a faster one can serve.
        self._crash_counts: Counter[int] = Counter()
        self._messages: dict[int, str] = {}
        self._topology_version: int | None = None
        self._retry_at = math.inf
        self._backoff_seconds = FIRST_RETRY_SECONDS
        self._backoff_started_at = -math.inf  # The last retry, or the last time that a chunk first failed on a replica.
        self._reachable_replicas: set[str] = set()
        self._final_retry: tuple[float, int] | None = None  # `blocked_since` and the unsaved chunk count at its start.

    @property
    def _retry_seconds(self) -> float:
        return min(self._backoff_seconds, MAX_RETRY_SECONDS)

    def record_failure(self, failure: ChunkFailure, now: float) -> None:
        index = failure.chunk_index
        self._messages[index] = failure.message[:MAX_REASON_LENGTH]
        self._topology_version = None
        if failure.kind is FailureKind.READ:
            if index not in self._failed_by_replica[failure.replica]:
                self._backoff_started_at = now
            self._failed_by_replica[failure.replica].add(index)
            self._excluded_by_replica[failure.replica].add(index)
            self._retry_at = min(self._retry_at, now + self._retry_seconds)
        else:
            self._crash_counts[index] += 1
            if self._crash_counts[index] >= MAX_CRASH_COUNT:
                self.abandoned.add(index)

    def set_slow_roots(self, site: str, roots: list[str]) -> None:
        if roots != self._slow_roots_by_site.get(site, []):
            self._slow_roots_by_site[site] = roots
            self._topology_version = None

    def refresh(self, sites: Mapping[str, Child], topology_version: int, remaining: BitMap, now: float) -> None:
        if self._is_retry_due(remaining, now):
            self._start_retry(now)
        if topology_version == self._topology_version:
            return
        self._topology_version = topology_version
        previous_replicas = self._reachable_replicas
        blocked = self._plan.all_chunks - self._locate_chunks(sites)
        affected = blocked - self.blocked
        for replica in previous_replicas - self._reachable_replicas:
            affected |= blocked & self._plan.chunks_by_replica[replica]
        if affected.intersect(remaining):
            self.blocked_since = now
        self.blocked = blocked
        if any(blocked.intersect(excluded) for excluded in self._excluded_by_replica.values()):
            self._retry_at = min(self._retry_at, now + self._retry_seconds)

    def confirm_missing(self, remaining: BitMap, timeout: float, now: float) -> bool:
        """Return whether the blocked chunks `remaining` have failed on every reachable replica after `timeout`.

        That final retry starts again if it saves a chunk, since a storage root may just have recovered.
        """
        if now - self.blocked_since < timeout:
            return False
        if self._is_in_final_retry(remaining):
            return not remaining.intersect(self.readable)
        self._final_retry = (self.blocked_since, len(remaining))
        self._start_retry(now)
        return False

    def list_usable_chunks(self, indexes: BitMap) -> list[Chunk]:
        """Return the chunks without their failed and slow replicas."""
        chunks = self._plan.build_chunks(indexes)
        return list(map(self._drop_unusable_replicas, chunks)) if self._messages or self._avoided_by_replica else chunks

    def explain_missing(self, chunks: BitMap) -> dict[str, BitMap]:
        chunks_by_reason: defaultdict[str, BitMap] = defaultdict(BitMap)
        for chunk in self._plan.build_chunks(chunks):
            index, replicas = chunk.index, ", ".join(map(strip_credentials, chunk.file.replicas))
            default = f"no replica is reachable ({replicas})" if self.local_by_site else "no worker is reachable"
            reason = self._messages.get(index, default)
            if reason not in chunks_by_reason and len(chunks_by_reason) >= MAX_REASON_COUNT:
                reason = "every attempt failed" if index in self._messages else "no replica is reachable"
            chunks_by_reason[reason].add(index)
        return dict(chunks_by_reason)

    def _drop_unusable_replicas(self, chunk: Chunk) -> Chunk:
        replicas = tuple(
            item
            for item in chunk.file.replicas
            if chunk.index not in self._excluded_by_replica.get(item, ())
            if chunk.index not in self._avoided_by_replica.get(item, ())
        )
        return chunk.restrict_replicas(replicas)

    def _is_in_final_retry(self, remaining: BitMap) -> bool:
        return self._final_retry == (self.blocked_since, len(remaining))

    def _is_retry_due(self, remaining: BitMap, now: float) -> bool:
        """While some chunks have not failed, the backoff has no maximum, so that retries cannot starve those chunks."""
        if now < self._retry_at or self._is_in_final_retry(remaining):
            return False
        return remaining.issubset(self.blocked) or now >= self._backoff_started_at + self._backoff_seconds

    def _start_retry(self, now: float) -> None:
        self._retry_at, self._backoff_started_at, self._backoff_seconds = math.inf, now, 2 * self._backoff_seconds
        self._topology_version = None
        for excluded in self._excluded_by_replica.values():
            excluded.difference_update(self.blocked)

    def _locate_chunks(self, sites: Mapping[str, Child]) -> BitMap:
        """Recompute where chunks can be read, and return those that have a reachable replica with no failure.

        This runs for every job whenever a worker attaches or leaves, so it avoids a Python loop over all replicas.
        """
        replicas = self._plan.chunks_by_replica.keys()
        replicas_by_site = {
            name: (replicas & site.capacity.servers_by_root.keys()) | self._urls for name, site in sites.items()
        }
        working_sites = [name for name, site in sites.items() if site.slot_count]
        reachable = self._reachable_replicas = set[str]().union(*replicas_by_site.values() if working_sites else ())
        usable = _subtract_chunks(self._plan.chunks_by_replica, self._excluded_by_replica)
        self.readable = self._unite_chunks(usable, reachable)
        healthy = self.readable
        if self._failed_by_replica:
            healthy = self._unite_chunks(_subtract_chunks(usable, self._failed_by_replica), reachable)
        slow_roots = reachable.intersection(itertools.chain(*self._slow_roots_by_site.values()))
        fast = self._unite_chunks(usable, reachable - slow_roots if slow_roots else ())
        self._avoided_by_replica = {root: usable[root] & fast for root in slow_roots}
        usable = _subtract_chunks(usable, self._avoided_by_replica)
        self.local_by_site = {name: self._unite_chunks(usable, replicas_by_site[name]) for name in working_sites}
        return healthy

    def _unite_chunks(self, chunks_by_replica: Mapping[str, BitMap], replicas: Iterable[str]) -> BitMap:
        return BitMap().union(*map(chunks_by_replica.__getitem__, replicas)) - self.abandoned


def _subtract_chunks(chunks_by_replica: dict[str, BitMap], removed: Mapping[str, BitMap]) -> dict[str, BitMap]:
    shared = chunks_by_replica.keys() & removed.keys()
    return chunks_by_replica | {replica: chunks_by_replica[replica] - removed[replica] for replica in shared}
