"""Remembers which worker has the cached steps of each chunk, so that a later query of that user is planned there."""

from collections.abc import Container, Iterable
from weakref import WeakKeyDictionary, WeakSet

from cachetools import LRUCache
from pyroaring import BitMap

from livehist.model.chunks import Chunk
from livehist.model.queries import Usage
from livehist.submaster.site_job import SiteJob

MAX_LOCATION_COUNT = 200_000


def _identify_chunk(job: SiteJob, chunk: Chunk) -> int:
    """The first subchunk stands for its chunk, which has the same start."""
    return hash((job.spec.user, chunk.file.fingerprint, chunk.start))


class StepLocations:
    """Only a hint: the planner moves chunks away from a worker that would finish late even after a miss."""

    def __init__(self) -> None:
        self._workers = LRUCache[int, str](MAX_LOCATION_COUNT)
        self._miss_rate_by_user: dict[
            str, float
        ] = {}  # Seconds per weight, in the user's latest report of only misses.
        self._jobs_with_hits = WeakSet[SiteJob]()
        self._recorded_by_job = WeakKeyDictionary[SiteJob, BitMap]()

    def record_usage(self, job: SiteJob, worker: str, usage: Usage, weight: float) -> None:
        """A job whose first chunks have no hits is balanced like any other."""
        if usage.step_hit_count:
            self._jobs_with_hits.add(job)
        elif weight and usage.step_miss_count:
            self._miss_rate_by_user[job.spec.user] = (usage.slot_seconds - usage.startup_seconds) / weight
        if usage.chunk_count:
            has_hits = job in self._jobs_with_hits
            job.miss_seconds_per_weight = self._miss_rate_by_user.get(job.spec.user, 0.0) if has_hits else 0.0
        if (usage.step_hit_count or usage.step_miss_count) and (holder := job.ledger.holders.get(worker)):
            recorded = self._recorded_by_job.setdefault(job, BitMap())
            recorded |= (indexes := (holder.reported.finished & job.ledger.owned) - recorded)
            self._workers.update((_identify_chunk(job, job.chunks[index]), worker) for index in indexes)

    def plan_chunks(self, job: SiteJob, chunks: Iterable[Chunk], workers: Container[str]) -> None:
        """Plan each of the granted `chunks` at its location, if that is among `workers` and no other has the chunk."""
        if (miss_rate := self._miss_rate_by_user.get(job.spec.user)) is not None:
            planned = job.chunk_failures.chunks.union(BitMap(), *job.planned.values())
            for chunk in chunks:
                worker = self._workers.get(_identify_chunk(job, chunk), "")
                if worker in workers and chunk.index not in planned:
                    job.planned[worker].add(chunk.index)
                    if not job.estimator.has_samples:
                        job.miss_seconds_per_weight = miss_rate
