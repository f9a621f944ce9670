"""A sweep flushes all workers of a site at once, so that views show what was processed. See journal/liveness.md."""

from collections.abc import Mapping

from livehist.control.credits import ReadyPartial
from livehist.submaster.site_job import SiteJob

MAX_AGE_SECONDS = 6.0  # Leaves 4 s of a 10 s lag for the transfers and the commit.
MAX_BYTES_PER_SLOT_SECOND = 6e6  # Under a tenth of what one core can send.
MAX_SITE_BYTES_PER_SECOND = 15e6  # Each sweep also sends one batch to the master.
# The fractions of a site's unflushed work that are finished when a short job has its only sweep. Beyond the second,
# a sweep would delay the final flush.
MIN_EARLY_FRACTION, MAX_FRACTION = 0.55, 0.7


def is_sweep_due(job: SiteJob, partials: Mapping[str, ReadyPartial], now: float) -> bool:
    """`partials` are those that wait for a credit, oldest first."""
    options, ledger = job.spec.options, job.ledger
    if not partials or options.flush_interval is not None:
        return False
    age = now - next(iter(partials.values())).since
    if age < max(options.view_interval, job.partial_bytes / MAX_SITE_BYTES_PER_SECOND):
        return False
    finished_weight = job.table.sum_weights(ledger.claimed)
    fraction = finished_weight / max(1.0, job.table.sum_weights(ledger.owned - ledger.received))
    if fraction > MAX_FRACTION:
        is_needed = age >= MAX_AGE_SECONDS / MAX_FRACTION
    else:
        is_needed = age >= MAX_AGE_SECONDS or (not job.swept and fraction >= MIN_EARLY_FRACTION)
    slot_seconds = finished_weight * job.estimator.estimate.seconds_per_weight
    byte_counts = (partial.byte_count for partial in partials.values())
    return is_needed and sum(byte_counts) <= slot_seconds * MAX_BYTES_PER_SLOT_SECOND
