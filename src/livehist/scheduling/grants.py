"""Flow control for grants: how many of the chunks that are planned for a site it gets now."""

import math
import zlib

from pyroaring import BitMap

from livehist.control.parent import Child
from livehist.model.chunks import ChunkPlan
from livehist.scheduling import constants
from livehist.scheduling.job import PlannedJob

# These bound a sub-master's memory, and its work after a burst of submissions.
MAX_UNFINISHED_CHUNKS = 20_000  # Per job and site.
MAX_CHUNKS_PER_SITE = 100_000
MAX_SINGLE_GRANT_CHUNKS = 10_000
BUFFERED_GRANT_COUNT = 4  # A site that holds this many full grants gets smaller ones.


def select_grant(job: PlannedJob, site: str, local: BitMap, readable: BitMap, max_count: int, job_count: int) -> BitMap:
    """The job's window is its part of a site's limit, among `job_count` jobs. Small refills are deferred."""
    if not (assignable := job.compute_assignable(site)):
        return assignable
    unfinished = job.compute_unfinished(site)
    if not unfinished and len(assignable) <= MAX_SINGLE_GRANT_CHUNKS:  # Each worker then needs only one packet.
        max_count = MAX_SINGLE_GRANT_CHUNKS
    elif len(unfinished) >= BUFFERED_GRANT_COUNT * max_count:  # Pulls wait while a sub-master takes in a grant.
        max_count //= BUFFERED_GRANT_COUNT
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


def concentrate_grant(
    job: PlannedJob, plan: ChunkPlan, site: Child, chunks: BitMap, stored: BitMap, user_count: int
) -> BitMap:
    """Exchange those of `chunks` that are `stored` at `site` for as many others on fewer storage roots.

    Among many users, a job needs only a few workers at a time. Its window then fills whole packets for those, instead
    of giving every worker a chunk or two. No chunk advances in index order by more than one packet per worker.
    """
    crowding = user_count / constants.SATURATED_JOB_COUNT
    if crowding <= 1 or not (local := chunks & stored):
        return chunks
    chunk_seconds = job.table.sum_weights(local) / len(local) * job.estimator.estimate.seconds_per_weight
    packet_chunk_count = site.slot_count * math.ceil(constants.MAX_RUN_SECONDS / chunk_seconds)
    horizon = max(len(local), min(packet_chunk_count, int(len(local) * crowding)))
    remaining, selected = (job.compute_assignable(site.name) & stored)[:horizon], BitMap()
    while remaining and len(selected) < len(local):
        # Jobs on one data set must choose different roots. A root that lags has more chunks here, so it is likelier.
        index = remaining[zlib.crc32(f"{job.spec.id}/{remaining.max()}/{len(selected)}".encode()) % len(remaining)]
        replicas = plan.build_chunks(BitMap([index]))[0].file.replicas
        root = next(filter(site.capacity.servers_by_root.__contains__, replicas), replicas[0])
        selected |= (remaining & plan.chunks_by_replica[root])[: len(local) - len(selected)]
        remaining -= selected
    return (chunks - local) | selected
