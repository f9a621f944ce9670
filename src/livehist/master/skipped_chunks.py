"""Decides when a query with `on_error="skip"` ends early, because nearly every chunk raises."""

from livehist.master.cluster_job import ClusterJob
from livehist.model.subchunks import get_shares, select_subchunks, to_array

MIN_SKIPPED_COUNT = 20
MIN_SKIPPED_FRACTION = 0.9
EARLY_END_REASON = "the query ended early, because nearly every chunk raised an exception"


def is_mostly_skipped(job: ClusterJob, busy_slot_count: int) -> bool:
    """An exception is usually quicker than a success, so every running chunk counts as one.

    The chunks of one data set may run first, so the failures must also be spread over nearly all data sets.
    """
    skipped, ledger = job.availability.failures.skipped, job.ledger
    if job.spec.options.on_error != "skip" or len(skipped) < MIN_SKIPPED_COUNT:
        return False
    skipped_count = len(skipped) - len(subchunks := select_subchunks(skipped)) + get_shares(to_array(subchunks)).sum()
    success_count = len(job.plan.all_chunks) - len(ledger.owned) + len(ledger.claimed) + len(ledger.received)
    if skipped_count < max(MIN_SKIPPED_COUNT, MIN_SKIPPED_FRACTION * (skipped_count + success_count + busy_slot_count)):
        return False
    affected_count = sum(len(chunks) for chunks in job.plan.chunks_by_dataset.values() if chunks.intersect(skipped))
    return affected_count >= MIN_SKIPPED_FRACTION * len(job.plan.all_chunks)
