"""The merge tree: of two workers whose final partials wait for a credit, one collects the other's."""

from collections.abc import Collection, Iterator, Mapping

from pyroaring import BitMap

from livehist.control.credits import Key
from livehist.scheduling.estimator import compute_weight
from livehist.submaster.rounds import WORKER_BYTES_PER_SECOND
from livehist.submaster.site_job import SiteJob

COLLECTION_TIMEOUT_SECONDS = 3.0
LAST_STAGE_WORKER_COUNT = 8


def retire_workers(job: SiteJob, names: Collection[str]) -> None:
    """Halve the workers of `job` in each transfer time before its end, so that the tree overlaps the last chunks."""
    if job.spec.options.merge_method == "staged_tree" and job.partial_bytes and names:
        active_count = max(1, len(names) - len(job.retired_workers))
        weight = compute_weight(job.chunks[index] for index in job.ledger.pending)
        level_count = (
            weight
            * job.estimator.estimate.seconds_per_weight
            / active_count
            / (job.partial_bytes / WORKER_BYTES_PER_SECOND)
        )
        job.retired_workers = set(sorted(names)[round(LAST_STAGE_WORKER_COUNT * 2 ** min(level_count, 20)) :])


class MergeTree:
    def __init__(self, jobs: Mapping[str, SiteJob]) -> None:
        self._jobs = jobs
        self._deadlines: dict[Key, float] = {}
        self.due_collections: dict[Key, BitMap] = {}  # Those of a sweep, by collector.

    def finish_due_collection(self, key: Key) -> bool:
        """Return whether a collector has just claimed the partial of a sweep, which must then move on."""
        chunks = self.due_collections.get(key)
        if chunks is None or not chunks.issubset(self._jobs[key[0]].ledger.holders[key[1]].claimed):
            return False
        del self.due_collections[key]
        return True

    def is_being_collected(self, key: Key) -> bool:
        return key in self._deadlines

    def pair_workers(self, waiting: list[Key], now: float) -> Iterator[tuple[SiteJob, str, str]]:
        """Yield (job, collector, source) for pairs of the `waiting` partials."""
        unpaired: dict[str, str] = {}
        for job_id, name in waiting:
            job = self._jobs[job_id]
            options = job.spec.options
            if not options.merge_tree or options.merge_method == "rounds" or not job.ledger.holders[name].claimed:
                continue
            if job_id in unpaired:
                self._deadlines[job_id, name] = now + COLLECTION_TIMEOUT_SECONDS
                yield job, unpaired.pop(job_id), name
            else:
                unpaired[job_id] = name

    def expire_collections(self, now: float) -> None:
        """Let a worker whose partial was not collected claim it again, and deliver it directly."""
        for (job_id, name), deadline in list(self._deadlines.items()):
            holder = self._jobs[job_id].ledger.holders.get(name) if job_id in self._jobs else None
            if holder is None or not holder.yielded or now >= deadline:
                del self._deadlines[job_id, name]
                if holder is not None:
                    holder.yielded.clear()
