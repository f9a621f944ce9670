"""The workers at which the chunks of one job have failed, so that a retry goes to another worker."""

from collections import defaultdict
from collections.abc import Collection

from pyroaring import BitMap

from livehist.control.attempts import Attempts, AttemptTable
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
        self._attempts = AttemptTable[int]()
        self._direct_reads = AttemptTable[int]()  # Since each chunk's last relayed read.
        self._suspects = Attempts()
        self._chunks_by_worker: defaultdict[str, BitMap] = defaultdict(BitMap)  # An index of `_attempts`.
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
            self._direct_reads.pop(index, None)
            self.relayed.discard(index)
            return
        if is_read:
            self._direct_reads[index].record_failure(worker, now)
        if self._direct_reads[index].failure_count >= max(1, min(constants.READER_COUNT, worker_count)):
            self.relayed.add(index)
        (attempts := self._attempts[index]).record_failure(worker, now)
        self._chunks_by_worker[worker].add(index)
        while attempts and len(attempts) >= min(worker_count, MAX_WORKERS_PER_CHUNK):
            self._chunks_by_worker[attempts.pop_oldest()].discard(index)
        self._suspects.record_failure(worker, now)
        self.chunks.add(index)

    def record_success(self, worker: str) -> None:
        self._suspects.pop(worker, None)

    def compute_exclusions(self, workers: Collection[str], owned: BitMap, now: float) -> dict[str, BitMap]:
        """Return, by worker, the `owned` chunks that it must not get. No chunk is excluded from all `workers`."""
        if not workers or not (retried := self.chunks & owned):
            return {}
        failed = {name: self._chunks_by_worker[name] & retried for name in workers}
        suspects = {name for name in workers if self._suspects.has_failed_within(name, SUSPICION_SECONDS, now)}
        movable = BitMap().union(BitMap(), *(retried - failed[name] for name in workers if name not in suspects))
        failed_everywhere = retried.intersection(*failed.values())
        return {
            name: (chunks | movable if name in suspects else chunks) - failed_everywhere
            for name, chunks in failed.items()
        }
