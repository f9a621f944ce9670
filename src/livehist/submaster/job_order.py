"""The order in which a free slot is offered to the jobs that have pending chunks."""

import math
from collections.abc import Collection

from livehist.scheduling import fair_share
from livehist.submaster.site_job import SiteJob

SHORT_JOB_SLOT_SECONDS = 5.0
MIN_STARVATION_SECONDS = 2.0  # A job gets a chunk this often, so that its views keep coming,
MAX_STARVED_SLOT_FRACTION = 0.15  # unless such chunks would take more than this part of the site.
SIZE_CLASS_RATIO = 4.0  # A job waits for those of its user that are this many times smaller.


def _is_short(job: SiteJob) -> bool:
    return job.spec.chunk_count * job.chunk_seconds < SHORT_JOB_SLOT_SECONDS


def is_urgent(job: SiteJob, shares: fair_share.FairShare) -> bool:
    return _is_short(job) and shares.is_within_share(job.spec.user, fair_share.SHORT_JOB_BONUS_SECONDS)


def mark_starved_jobs(jobs: Collection[SiteJob], slot_count: int, now: float) -> None:
    round_seconds = sum(job.chunk_seconds for job in jobs) / max(1, slot_count)
    starved_before = now - max(MIN_STARVATION_SECONDS, round_seconds / MAX_STARVED_SLOT_FRACTION)
    for job in jobs:
        job.is_starved = not job.packet_count and job.issued_at < starved_before


def order_jobs(
    jobs: list[SiteJob], worker: str, shares: fair_share.FairShare, local_jobs: set[SiteJob]
) -> list[SiteJob]:
    sizes = {job: job.spec.chunk_count * job.chunk_seconds for job in jobs}
    smallest_by_user: dict[str, float] = {}
    for job, size in sizes.items():
        smallest_by_user[job.spec.user] = min(size, smallest_by_user.get(job.spec.user, math.inf))

    def compute_key(job: SiteJob) -> tuple[float, float]:
        if job.is_starved:
            bonus = fair_share.STARVED_JOB_BONUS_SECONDS
        elif _is_short(job):
            bonus = fair_share.SHORT_JOB_BONUS_SECONDS
        elif sizes[job] > SIZE_CLASS_RATIO * smallest_by_user[job.spec.user]:
            bonus = -fair_share.LOCALITY_SECONDS
        else:
            bonus = fair_share.AFFINITY_SECONDS * job.is_running_on(worker)
        bonus += fair_share.LOCALITY_SECONDS * (job in local_jobs)
        return shares.compute_priority(job.spec.user, bonus), sizes[job]

    return sorted(jobs, key=compute_key)
