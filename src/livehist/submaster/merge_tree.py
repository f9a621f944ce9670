"""The merge tree: of two workers whose final partials wait for a credit, one collects the other's."""

from collections.abc import Iterator, Mapping

from livehist.control.credits import Key
from livehist.submaster.site_job import SiteJob

COLLECTION_TIMEOUT_SECONDS = 3.0


class MergeTree:
    def __init__(self, jobs: Mapping[str, SiteJob]) -> None:
        self._jobs = jobs
        self._deadlines: dict[Key, float] = {}

    def is_being_collected(self, key: Key) -> bool:
        return key in self._deadlines

    def pair_workers(self, waiting: list[Key], now: float) -> Iterator[tuple[SiteJob, str, str]]:
        """Yield (job, collector, source) for pairs of the `waiting` partials."""
        unpaired: dict[str, str] = {}
        for job_id, name in waiting:
            job = self._jobs[job_id]
            if not job.spec.options.merge_tree or not job.ledger.holders[name].claimed:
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
