"""A site whose batches are slow to arrive finishes early, so that its last batch arrives with those of the others."""

from pyroaring import BitMap

from livehist.master.cluster_job import ClusterJob

SLOWDOWN_FACTOR = 2.0
GRACE_SECONDS = 0.5


def estimate_delay(job: ClusterJob, site: str) -> float:
    """Return how much longer a batch of `site` takes than the job's fastest, or 0 if the difference is small."""
    progress = job.sites[site]
    seconds, fastest_seconds = max(progress.delivery_seconds, progress.waited_seconds), job.fastest_delivery_seconds
    return seconds - fastest_seconds if seconds > SLOWDOWN_FACTOR * fastest_seconds + GRACE_SECONDS else 0.0


def select_withheld_chunks(job: ClusterJob, site: str, now: float) -> BitMap:
    """Return the chunks whose outputs would arrive sooner from another site that stores them."""
    if not _ends_within(job, estimate_delay(job, site), now):
        return BitMap()
    return BitMap().union(*(job.availability.local_by_site[name] for name in _list_fast_sites(job)))


def should_keep_link_idle(job: ClusterJob, site: str, now: float) -> bool:
    """Return whether a batch of `site` would delay its last one, while other sites can supply the views."""
    return _ends_within(job, 2 * estimate_delay(job, site), now) and any(
        job.compute_unfinished(name) for name in _list_fast_sites(job)
    )


def _ends_within(job: ClusterJob, seconds: float, now: float) -> bool:
    """Extrapolate the job's rate so far, which reflects its share of the slots."""
    if not seconds:
        return False
    unstarted_count = job.count_unstarted()
    return unstarted_count * (now - job.started_at) < seconds * (job.spec.chunk_count - unstarted_count)


def _list_fast_sites(job: ClusterJob) -> list[str]:
    names = job.availability.local_by_site
    return [name for name in names if not (estimate_delay(job, name) or job.sites[name].startup_error)]
