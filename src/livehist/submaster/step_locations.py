"""Remembers which worker has the cached steps of each chunk, so that a later query of that user is planned there."""

from collections.abc import Container, Iterable
from weakref import WeakKeyDictionary

from cachetools import LRUCache
from pyroaring import BitMap

from livehist.model.chunks import Chunk
from livehist.submaster.site_job import SiteJob

MAX_LOCATION_COUNT = 200_000


def _identify_chunk(job: SiteJob, chunk: Chunk) -> int:
    """The first subchunk stands for its chunk, which has the same start."""
    return hash((job.spec.user, chunk.file.fingerprint, chunk.start))


class StepLocations:
    """Only a hint: the planner moves chunks away from a worker that would finish late."""

    def __init__(self) -> None:
        self._workers = LRUCache[int, str](MAX_LOCATION_COUNT)
        self._users: set[str] = set()
        self._recorded_by_job = WeakKeyDictionary[SiteJob, BitMap]()

    def record_finished_chunks(self, job: SiteJob, worker: str) -> None:
        if holder := job.ledger.holders.get(worker):
            self._users.add(job.spec.user)
            recorded = self._recorded_by_job.setdefault(job, BitMap())
            recorded |= (indexes := (holder.reported.finished & job.ledger.owned) - recorded)
            self._workers.update((_identify_chunk(job, job.chunks[index]), worker) for index in indexes)

    def plan_chunks(self, job: SiteJob, chunks: Iterable[Chunk], workers: Container[str]) -> None:
        """Plan each of the granted `chunks` at its location, if that is among `workers` and no other has the chunk."""
        if job.spec.user in self._users:
            planned = job.chunk_failures.chunks.union(BitMap(), *job.planned.values())
            for chunk in chunks:
                if (
                    worker := self._workers.get(_identify_chunk(job, chunk), "")
                ) in workers and chunk.index not in planned:
                    job.planned[worker].add(chunk.index)
