"""The order in which a free slot is offered to the jobs that have pending chunks."""

import math

from livehist.scheduling import fair_share
from livehist.scheduling.parent import Child
from livehist.submaster.site_job import SiteJob

SHORT_JOB_SLOT_SECONDS = 5.0
STARVATION_SECONDS = 2.0  # A job gets a chunk this often, so that its views keep coming.
SIZE_CLASS_RATIO = 4.0  # A job waits for those of its user that are this many times smaller.


def order_jobs(
    jobs: list[SiteJob], worker: Child, shares: fair_share.FairShare, local_jobs: set[SiteJob], now: float
) -> list[SiteJob]:
    smallest_by_user: dict[str, float] = {}
    sizes = {job: job.slot_seconds for job in jobs}
    for job, size in sizes.items():
        smallest_by_user[job.spec.user] = min(size, smallest_by_user.get(job.spec.user, math.inf))

    def compute_key(job: SiteJob) -> tuple[float, float]:
        if sizes[job] < SHORT_JOB_SLOT_SECONDS:
            bonus = fair_share.SHORT_JOB_BONUS_SECONDS
        elif is_starved(job, now):
            bonus = fair_share.STARVED_JOB_BONUS_SECONDS
        elif sizes[job] > SIZE_CLASS_RATIO * smallest_by_user[job.spec.user]:
            bonus = -fair_share.LOCALITY_SECONDS
        else:
            bonus = fair_share.AFFINITY_SECONDS * job.has_large_partial(worker.name)
        bonus += fair_share.LOCALITY_SECONDS * (job in local_jobs)
        return shares.compute_priority(job.spec.user, bonus), sizes[job]

    return sorted(jobs, key=compute_key)


def is_starved(job: SiteJob, now: float) -> bool:
    return not job.packet_count and now - job.issued_at > STARVATION_SECONDS
