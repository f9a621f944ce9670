"""What a site remembers of its workers' column caches. It is only a hint: workers do not report evictions."""

from collections.abc import Iterable
from dataclasses import dataclass, field

from cachetools import LRUCache

from livehist.model.chunks import Chunk
from livehist.model.control_messages import JobEvents
from livehist.scheduling import constants
from livehist.scheduling.job import PlannedJob

MAX_CHUNK_COUNT = 50_000

_ChunkKey = tuple[bytes, int, int]


def _get_chunk_key(chunk: Chunk) -> _ChunkKey:
    return chunk.file.fingerprint, chunk.start, chunk.stop


@dataclass(slots=True)
class _JobReads:
    worker_by_chunk: dict[_ChunkKey, str] = field(default_factory=dict)
    read_seconds: float = 0.0
    weight: int = 0


class CacheAffinity:
    """For each chunk of recent jobs: its last worker, and the read seconds per weight of a miss."""

    def __init__(self) -> None:
        self._entries: LRUCache[_ChunkKey, tuple[str, float]] = LRUCache(MAX_CHUNK_COUNT)
        self._reads_by_job: dict[PlannedJob, _JobReads] = {}

    def add_chunks(self, job: PlannedJob, chunks: Iterable[Chunk]) -> None:
        """Update `job.cached` and `job.miss_seconds_per_weight`."""
        self._reads_by_job.setdefault(job, _JobReads())
        for chunk in chunks:
            if entry := self._entries.get(_get_chunk_key(chunk)):
                job.cached[entry[0]].add(chunk.index)
                job.miss_seconds_per_weight = max(job.miss_seconds_per_weight, entry[1])

    def record_packet(self, job: PlannedJob, worker: str, chunks: Iterable[Chunk]) -> None:
        if len(worker_by_chunk := self._reads_by_job[job].worker_by_chunk) < MAX_CHUNK_COUNT:
            worker_by_chunk.update(dict.fromkeys(map(_get_chunk_key, chunks), worker))

    def record_events(self, job: PlannedJob, events: JobEvents) -> None:
        if reads := self._reads_by_job.get(job):
            reads.read_seconds += events.usage.read_seconds
            reads.weight += events.weight

    def end_job(self, job: PlannedJob) -> None:
        """A job with hits does not measure a miss, so the earlier measurement only decays."""
        if (reads := self._reads_by_job.pop(job, None)) and reads.weight:
            rate = max(reads.read_seconds / reads.weight, constants.MISS_COST_DECAY * job.miss_seconds_per_weight)
            self._entries.update((key, (worker, rate)) for key, worker in reads.worker_by_chunk.items())
