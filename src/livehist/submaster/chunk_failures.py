"""The workers at which the chunks of one job have failed, so that a retry goes to another worker."""

from collections import defaultdict
from collections.abc import Collection

from pyroaring import BitMap

MAX_WORKERS_PER_CHUNK = 16
SUSPICION_SECONDS = 10.0  # Longer than the leader's backoff between retries.


class ChunkFailures:
    """The records outlive a chunk's return to the leader, which grants it again.

    A worker is suspect for `SUSPICION_SECONDS` after a failure, unless a chunk succeeds there.
    """

    def __init__(self) -> None:
        self._workers_by_chunk: defaultdict[int, list[str]] = defaultdict(list)  # The latest is last.
        self._chunks_by_worker: defaultdict[str, BitMap] = defaultdict(BitMap)
        self._suspicion_deadlines: dict[str, float] = {}  # By worker.
        self.chunks = BitMap()

    def record_failure(self, index: int, worker: str, worker_count: int, now: float) -> None:
        """Once the chunk has failed at all `worker_count` workers, the one with the oldest failure may retry it."""
        workers = self._workers_by_chunk[index]
        workers[:] = [*(name for name in workers if name != worker), worker]
        self._chunks_by_worker[worker].add(index)
        while workers and len(workers) >= min(worker_count, MAX_WORKERS_PER_CHUNK):
            self._chunks_by_worker[workers.pop(0)].discard(index)
        self._suspicion_deadlines[worker] = now + SUSPICION_SECONDS
        self.chunks.add(index)

    def record_success(self, worker: str) -> None:
        self._suspicion_deadlines.pop(worker, None)

    def compute_exclusions(self, workers: Collection[str], owned: BitMap, now: float) -> dict[str, BitMap]:
        """Return, by worker, the `owned` chunks that it must not get. No chunk is excluded from all `workers`."""
        if not workers or not (retried := self.chunks & owned):
            return {}
        failed = {name: self._chunks_by_worker[name] & retried for name in workers}
        suspects = {name for name in workers if now < self._suspicion_deadlines.get(name, now)}
        movable = BitMap().union(BitMap(), *(retried - failed[name] for name in workers if name not in suspects))
        failed_everywhere = retried.intersection(*failed.values())
        return {
            name: (chunks | movable if name in suspects else chunks) - failed_everywhere
            for name, chunks in failed.items()
        }
