"""The workers at which the chunks of one job have failed, so that a retry goes to another worker."""

from collections import Counter, defaultdict
from collections.abc import Collection

from pyroaring import BitMap

from livehist.scheduling import constants

MAX_WORKERS_PER_CHUNK = 16
SUSPICION_SECONDS = 10.0  # Longer than the leader's backoff between retries.


class ChunkFailures:
    """The records outlive a chunk's return to the leader, which grants it again.

    A worker is suspect for `SUSPICION_SECONDS` after a failure, unless a chunk succeeds there.
    Every worker may lack a mount, so a chunk whose read has failed at several is `relayed`: its next attempt reads
    through the sub-master. A failure of that read does not count against the worker.
    """

    def __init__(self) -> None:
        self._workers_by_chunk: defaultdict[int, list[str]] = defaultdict(list)  # The latest is last.
        self._chunks_by_worker: defaultdict[str, BitMap] = defaultdict(BitMap)
        self._suspicion_deadlines: dict[str, float] = {}  # By worker.
        self._read_failure_counts: Counter[int] = Counter()  # By chunk, since its last relayed read.
        self._relayed_by_worker: defaultdict[str, BitMap] = defaultdict(BitMap)
        self.chunks = BitMap()
        self.relayed = BitMap()

    def record_packet(self, worker: str, chunks: BitMap, is_relayed: bool) -> None:
        if is_relayed:
            self._relayed_by_worker[worker] |= chunks
        elif worker in self._relayed_by_worker:
            self._relayed_by_worker[worker] -= chunks

    def record_failure(self, index: int, is_read: bool, worker: str, worker_count: int, now: float) -> None:
        """Once the chunk has failed at all `worker_count` workers, the one with the oldest failure may retry it."""
        if is_read and index in self._relayed_by_worker[worker]:
            self._read_failure_counts[index] = 0
            self.relayed.discard(index)
            return
        self._read_failure_counts[index] += is_read
        if self._read_failure_counts[index] >= max(1, min(constants.READER_COUNT, worker_count)):
            self.relayed.add(index)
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
