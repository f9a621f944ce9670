"""Flow control for grants: how many of the chunks that are planned for a site it gets now."""

import math

from pyroaring import BitMap

from livehist.scheduling import constants
from livehist.scheduling.job import PlannedJob

# These bound a sub-master's memory, and its work after a burst of submissions.
MAX_UNFINISHED_CHUNKS = 20_000  # Per job and site.
MAX_CHUNKS_PER_SITE = 100_000


def select_grant(job: PlannedJob, site: str, local: BitMap, readable: BitMap, max_count: int, job_count: int) -> BitMap:
    """The job's window is its part of a site's limit, among `job_count` jobs. Small refills are deferred."""
    if not (assignable := job.compute_assignable(site)):
        return assignable
    unfinished = job.compute_unfinished(site)
    free_count = min(MAX_UNFINISHED_CHUNKS, math.ceil(MAX_CHUNKS_PER_SITE / job_count)) - len(unfinished)
    if free_count < min(len(unfinished), len(assignable), max_count):
        return BitMap()
    max_count = min(max_count, free_count)
    if remote := (assignable & job.non_local & readable) - local:
        estimate, weight = job.estimator.estimate, job.table.sum_weights(remote) / len(remote)
        # The unfinished chunks occupy the link for one chunk's time plus several refills.
        link_seconds = 4 * constants.SITE_MOVE_SECONDS + weight * estimate.seconds_per_weight
        window = math.ceil(link_seconds / max(weight * estimate.transfer_seconds_per_weight, 1e-6))
        count = max(0, min(max_count, window - len(unfinished - local)))
        remote = BitMap(job.table.sort_by_weight(remote)[:count].tolist())
    return remote | (assignable & local)[: max_count - len(remote)]
