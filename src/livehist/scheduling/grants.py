"""Flow control for grants: how many of the chunks that are planned for a site it gets now."""

import math

from pyroaring import BitMap

from livehist.scheduling import constants
from livehist.scheduling.job import PlannedJob

MAX_UNFINISHED_CHUNKS = 20_000  # Per job and site. This bounds a sub-master's memory.


def select_grant(job: PlannedJob, site: str, local: BitMap, readable: BitMap, max_count: int) -> BitMap:
    if not (assignable := job.compute_assignable(site)):
        return assignable
    unfinished = job.compute_unfinished(site)
    max_count = max(0, min(max_count, MAX_UNFINISHED_CHUNKS - len(unfinished)))
    if remote := (assignable & job.non_local & readable) - local:
        estimate, weight = job.estimator.estimate, job.table.sum_weights(remote) / len(remote)
        link_seconds = constants.REMOTE_WINDOW_SECONDS + weight * estimate.seconds_per_weight
        window = math.ceil(link_seconds / max(weight * estimate.transfer_seconds_per_weight, 1e-6))
        count = max(0, min(max_count, window - len(unfinished - local)))
        remote = BitMap(job.table.sort_by_weight(remote)[:count].tolist())
    return remote | (assignable & local)[: max_count - len(remote)]
