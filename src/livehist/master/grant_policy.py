"""Which chunks a site should get: its own data first, then a share of another site's queue, then duplicates."""

import math
from collections.abc import Mapping

from pyroaring import BitMap

from livehist.control.parent import Child
from livehist.master import slow_links
from livehist.master.cluster_job import ClusterJob, Reservation

MIN_QUEUE_LIMIT = 10_000
MAX_QUEUED_CHUNKS = 100_000
VISIBLE_SECONDS = 8.0  # A site sizes its packets by its queue, so the queue of a long job must last this long.
MIN_QUEUED_SECONDS = 0.25  # Hides the round trip to the master.
MIN_RECALL_SECONDS = 0.4  # A queue that drains sooner is left alone.
MIN_REMOTE_SECONDS = 0.3
REMOTE_QUEUED_SECONDS = 1.0  # Several times a refill, which takes a heartbeat, a recall and a grant.
MAX_REMOTE_BYTES = 60e6  # Of one site's unfinished remote chunks.
REMOTE_WINDOW_UTILIZATION = 0.5  # Allows for the refills, and for errors in the estimated rates.
MIN_CHUNKS_PER_SLOT = 2  # Until then, the measured times are those of the cheapest chunks.
MIN_SPARE_SECONDS = 1.5  # With less, a site reads remotely only once its queue is empty.
RESERVATION_SECONDS = 0.5
LINK_BYTES_PER_SECOND = 30e6  # What one batch may expect of a link between sites.
MIN_STALL_SECONDS = 2.5


def select_local_grant(job: ClusterJob, site: Child, sites: Mapping[str, Child], max_count: int, now: float) -> BitMap:
    """Return the chunks that only `site` stores, then enough replicated ones for half of its share of the rest."""
    available = job.ledger.pending & job.availability.local_by_site[site.name]
    if not available:
        return available
    available -= job.compute_reserved_for_others(site.name)
    queued_count = len(job.compute_queued(site.name))
    visible_count = round(VISIBLE_SECONDS * site.slot_count / (job.sites[site.name].chunk_seconds or math.inf))
    max_queued_count = min(max(MIN_QUEUE_LIMIT, visible_count), MAX_QUEUED_CHUNKS)
    if 2 * queued_count > max_queued_count:
        return BitMap()
    grant = (available - job.availability.replicated) | (available & job.get_reserved(site.name))
    target_count = _compute_queue_target(job, site, sites, now)
    if 2 * (queued_count + len(grant)) <= target_count:
        available -= slow_links.select_withheld_chunks(job, site.name, now)
        grant |= (available - grant)[: target_count - queued_count - len(grant)]
    return grant[: min(max_count, max_queued_count - queued_count)]


def select_remote_grant(job: ClusterJob, site: Child, now: float) -> BitMap:
    """Return chunks whose site has no workers, or that were recalled for `site`, as far as its link allows."""
    if not job.availability.orphaned and site.name not in job.reservations:
        return BitMap()
    reserved = job.get_reserved(site.name) & job.availability.readable
    available = job.ledger.pending & (job.availability.orphaned | reserved)
    available -= job.compute_reserved_for_others(site.name)
    return available[: _count_remote_capacity(job, site)] if available else available


def reserve_chunks(job: ClusterJob, site: Child, sites: Mapping[str, Child], now: float) -> str | None:
    """Reserve for `site` part of the queue that would drain last. Return that queue's site."""
    progress = job.sites[site.name]
    if not any(holder.reported.backlog and holder.reported.backlog.queued for holder in job.ledger.holders.values()):
        return None
    rates = _estimate_rates(job, sites, now)
    queues = {name: job.compute_queued(name) - job.compute_reserved_for_others(name) for name in rates}
    overhead_seconds = (len(queues[site.name]) + 1) / rates[site.name] + slow_links.estimate_delay(job, site.name)
    if not job.compute_unfinished(site.name):  # More work would cost the site another batch.
        overhead_seconds += progress.partial_bytes / LINK_BYTES_PER_SECOND
    chunk_seconds = {name: sites[name].slot_count / rate for name, rate in rates.items()}
    remote_seconds = MIN_REMOTE_SECONDS + max(0.0, (progress.remote_chunk_seconds or 0.0) - chunk_seconds[site.name])
    drain_seconds = {  # At a slower site, the last chunk also ends later after its start.
        name: len(queue) / rates[name]
        + (chunk_seconds[name] - chunk_seconds[site.name])
        + slow_links.estimate_delay(job, name)
        for name, queue in queues.items()
        if queue
    }
    balanced_seconds = sum(map(len, queues.values())) / sum(rates.values())
    if queues[site.name] and not _is_remote_reading_due(job, site, drain_seconds[site.name], balanced_seconds):
        return None
    for victim in sorted(drain_seconds, key=lambda name: -drain_seconds[name]):
        gain_seconds = drain_seconds[victim] - overhead_seconds
        if gain_seconds < MIN_RECALL_SECONDS:
            break
        idle_rate = sum(rate for name, rate in rates.items() if not queues[name] or name == site.name)
        count = math.ceil(len(queues[victim]) * rates[site.name] / (idle_rate + rates[victim]))
        chunks = queues[victim] & job.availability.local_by_site[site.name]
        if queues[site.name]:
            if chunks:  # The site will read these from its own disks once its queue is empty.
                break
            count = min(count, len(queues[victim]) - math.ceil(balanced_seconds * rates[victim]))
        if not chunks and gain_seconds - slow_links.estimate_delay(job, victim) > remote_seconds:
            is_unstartable = job.sites[victim].startup_error is not None
            movable = job.availability.readable if is_unstartable else job.availability.local_by_site[victim]
            chunks = queues[victim] & movable
            count = min(count, _count_remote_capacity(job, site))
        if chunks and count > 0:
            job.reservations[site.name] = Reservation(chunks[max(0, len(chunks) - count) :], now + RESERVATION_SECONDS)
            return victim
    return None


def select_duplicates(job: ClusterJob, site: Child, now: float) -> BitMap:
    """Return chunks of another site that the idle slots of `site` should also process. The first claim wins."""
    idle_count = site.slot_count - max(site.report.busy_slot_count, len(job.compute_unfinished(site.name)))
    if idle_count <= 0 or not job.spec.options.speculation:
        return BitMap()
    ledger = job.ledger
    chunk_seconds = job.estimate_chunk_seconds(site.name, now)
    if overdue := _find_overdue_chunks(job, site):
        return overdue[: idle_count * math.ceil(1.0 / chunk_seconds)]
    for name, holder in ledger.holders.items():
        if name == site.name:
            continue
        # Outputs behind a slow link or a full disk are recomputed once the wait has cost as much as that would.
        progress = job.sites[name]
        if progress.waiting_since is not None and holder.claimed:
            expected_seconds = MIN_STALL_SECONDS + 2 * progress.partial_bytes / LINK_BYTES_PER_SECOND
            redo_seconds = len(holder.claimed) * chunk_seconds / idle_count
            is_stalled = now - progress.waiting_since > expected_seconds + redo_seconds
            if is_stalled and holder.claimed.issubset(job.availability.local_by_site[site.name] - ledger.duplicated):
                return ledger.yield_claims(name)
    return BitMap()


def _find_overdue_chunks(job: ClusterJob, site: Child) -> BitMap:
    """Return the chunks that one or two other sites hold, and that are overdue at each of them."""
    held_once, held_twice, excluded = BitMap(), BitMap(), BitMap()
    for name, holder in job.ledger.holders.items():
        backlog = holder.reported.backlog
        excluded |= holder.held - backlog.overdue if backlog and name != site.name else holder.held
        excluded |= holder.held & held_twice
        held_twice |= holder.held & held_once
        held_once |= holder.held
    return (held_once - excluded) & job.ledger.owned & job.availability.readable


def _estimate_rates(job: ClusterJob, sites: Mapping[str, Child], now: float) -> dict[str, float]:
    """Return the chunks per second of each site that has workers."""
    names = job.availability.local_by_site
    return {name: sites[name].slot_count / job.estimate_chunk_seconds(name, now) for name in names}


def _compute_queue_target(job: ClusterJob, site: Child, sites: Mapping[str, Child], now: float) -> int:
    if job.fastest_chunk_seconds is None:
        return 3 * site.slot_count if len(job.ledger.owned) > 3 * site.slot_count * len(sites) else site.slot_count
    rates = _estimate_rates(job, sites, now)
    remaining_seconds = job.count_unstarted() / sum(rates.values())
    share = max(1.0, (remaining_seconds - slow_links.estimate_delay(job, site.name)) * rates[site.name])
    return math.ceil(max(share / 2, min(share, max(2 * site.slot_count, MIN_QUEUED_SECONDS * rates[site.name]))))


def _is_remote_reading_due(job: ClusterJob, site: Child, drain_seconds: float, balanced_seconds: float) -> bool:
    """Return whether the slot time that `site` has to spare would not fit into its remote window if it began later.

    Its own queue takes `drain_seconds`. All queues, divided among all sites, take `balanced_seconds`.
    """
    spare_seconds = balanced_seconds - drain_seconds
    is_measured = job.usage.chunk_count >= MIN_CHUNKS_PER_SLOT * site.slot_count * len(job.sites)
    if (
        spare_seconds < MIN_SPARE_SECONDS
        or not is_measured
        or job.ledger.pending.intersect(job.availability.local_by_site[site.name])
    ):
        return False
    window = min(site.slot_count, _compute_remote_window(job, site))
    return spare_seconds * site.slot_count > REMOTE_WINDOW_UTILIZATION * window * balanced_seconds


def _count_remote_capacity(job: ClusterJob, site: Child) -> int:
    remote_count = job.compute_unfinished(site.name).intersection_cardinality(job.sites[site.name].remote)
    return max(0, _compute_remote_window(job, site) - remote_count)


def _compute_remote_window(job: ClusterJob, site: Child) -> int:
    """Return how many unfinished remote chunks `site` may have, which caps the bytes in flight on its links."""
    usage = job.usage
    limit = site.slot_count
    if chunk_seconds := job.sites[site.name].remote_chunk_seconds or job.fastest_chunk_seconds:
        limit += math.ceil(site.slot_count * REMOTE_QUEUED_SECONDS / chunk_seconds)
    if byte_count := usage.node_bytes + usage.site_bytes + usage.remote_bytes:
        # A job that consumes bytes faster than a link delivers them mostly adds load to the source's disks.
        slot_bytes_per_second = byte_count / max(usage.slot_seconds - usage.read_seconds, 1e-3)
        max_bytes = MAX_REMOTE_BYTES * min(1.0, LINK_BYTES_PER_SECOND / slot_bytes_per_second)
        limit = min(limit, math.ceil(max_bytes * usage.chunk_count / byte_count))
    return limit
