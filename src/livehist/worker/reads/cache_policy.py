"""Which reads are worth the column cache: those of small jobs, which users edit and repeat, and repeated ones."""

from collections import Counter
from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import NamedTuple

from cachetools import LRUCache

from livehist.model.chunks import Chunk

# A job is small until it exceeds one of these. Each cached byte costs several times as much as its decompression.
MAX_SMALL_CHUNK_BYTES = 8 << 20
MAX_ADMITTED_BYTES = 32 << 20  # Of URLs and other nodes, on the whole worker, since they pass through its daemon.
MAX_READ_BYTES_PER_SLOT = 64 << 20
MAX_REJECTION_COUNT = 3  # Of a job's chunks in a row whose transcoded form was not faster.
MAX_JOB_COUNT = 4096
_MIN_CHARGED_BYTES = 256 << 10  # Per chunk, which bounds their number.


class _EarlierRead(NamedTuple):
    job_id: str
    names: frozenset[str]
    byte_count: int


@dataclass
class _JobReads:
    is_small: bool = True
    has_small_chunks: bool = True
    read_bytes: int = 0
    admitted_bytes: int = 0
    admitted_bytes_by_chunk: Counter[int] = field(default_factory=Counter)
    rejection_count: int = 0


def _get_chunk_key(chunk: Chunk) -> Hashable:
    return chunk.file.name, chunk.file.tree, chunk.file.fingerprint, chunk.file.replicas[0], chunk.start, chunk.stop


class CachePolicy:
    """It remembers only as many chunks as the cache could hold, so a repeated scan that exceeds it is never cached."""

    def __init__(self, capacity_bytes: int, slot_count: int) -> None:
        self._capacity_bytes = capacity_bytes
        self._slot_count = slot_count
        self._earlier_reads = LRUCache[Hashable, _EarlierRead](capacity_bytes, getsizeof=lambda read: read.byte_count)
        self._jobs = LRUCache[str, _JobReads](MAX_JOB_COUNT)

    def is_reused(self, job_id: str, chunk: Chunk, names: frozenset[str]) -> bool:
        """Return whether another job has recently read most of the branches `names` of `chunk`."""
        read = self._earlier_reads.get(_get_chunk_key(chunk))
        if read is None or read.job_id == job_id or self._get_job(job_id).read_bytes > self._capacity_bytes:
            return False
        return 2 * len(names & read.names) >= len(names)

    def record_reads(self, job_id: str, chunks: list[Chunk], names: frozenset[str], byte_count: int) -> None:
        job = self._get_job(job_id)
        job.read_bytes += byte_count
        job.has_small_chunks &= byte_count <= MAX_SMALL_CHUNK_BYTES * max(len(chunks), 1)
        job.is_small &= job.has_small_chunks and job.read_bytes <= MAX_READ_BYTES_PER_SLOT * self._slot_count
        for chunk in chunks:
            if (size := max(byte_count // len(chunks), _MIN_CHARGED_BYTES)) <= self._capacity_bytes:
                self._earlier_reads[_get_chunk_key(chunk)] = _EarlierRead(job_id, names, size)

    def is_small(self, job_id: str) -> bool:
        return self._get_job(job_id).is_small

    def has_small_chunks(self, job_id: str) -> bool:
        job = self._get_job(job_id)
        return job.has_small_chunks and job.read_bytes < self._capacity_bytes

    def admit_bytes(self, job_id: str, chunk: Chunk, byte_count: int, is_path: bool = False) -> bool:
        """Return whether the job stays small if `byte_count` more bytes of `chunk` are cached at their first read."""
        if (job := self._get_job(job_id)).is_small and byte_count:
            job.admitted_bytes += byte_count
            job.admitted_bytes_by_chunk[chunk.index] += byte_count
            job.has_small_chunks &= job.admitted_bytes_by_chunk[chunk.index] <= MAX_SMALL_CHUNK_BYTES
            max_bytes = MAX_READ_BYTES_PER_SLOT * self._slot_count if is_path else MAX_ADMITTED_BYTES
            job.is_small = job.has_small_chunks and job.admitted_bytes <= max_bytes
        return job.is_small

    def allows_transcoding(self, job_id: str, is_reused: bool) -> bool:
        job = self._get_job(job_id)
        return (is_reused or job.is_small) and job.rejection_count < MAX_REJECTION_COUNT

    def record_transcoding(self, job_id: str, is_faster: bool) -> None:
        job = self._get_job(job_id)
        job.rejection_count = 0 if is_faster else job.rejection_count + 1

    def _get_job(self, job_id: str) -> _JobReads:
        if (job := self._jobs.get(job_id)) is None:
            job = self._jobs[job_id] = _JobReads()
        return job
