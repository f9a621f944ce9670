"""Which running packets are worth duplicating, and which storage roots are slow."""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from pyroaring import BitMap

from livehist.control.parent import Child
from livehist.model.control_messages import Assignment
from livehist.model.queries import Usage
from livehist.submaster.locality import Locality
from livehist.submaster.site_job import Packet, SiteJob

SLOWDOWN_FACTOR = 2.0
SLOW_READ_FACTOR = 4.0
GRACE_SECONDS = 0.5
UNMEASURED_CHUNK_SECONDS = 5.0
MAX_SPECULATIVE_SLOT_FRACTION = 0.1


class Duplicate(NamedTuple):
    worker: Child
    chunks: BitMap
    assignment: Assignment


def plan_duplicate(packet: Packet, idle_workers: Iterable[Child], locality: Locality, now: float) -> Duplicate | None:
    """Choose a worker and replicas for a copy of `packet`, and mark it as duplicated. Other replicas are preferred."""
    job = packet.job
    chunks = (packet.chunks & job.ledger.owned) - job.ledger.claimed - job.ledger.received
    if not chunks or packet.is_duplicated or packet.assignment.is_speculative:
        return None
    replicas = {chunk.file.replicas[0] for chunk in packet.assignment.chunks}
    workers = [
        worker
        for worker in idle_workers
        if worker.name != packet.worker and not _is_slow_worker(job, worker.name)
        if job.can_use_worker(worker.name, now)
    ]
    other_replicas = set(job.chunks[chunks.min()].file.replicas) - replicas
    worker = min(workers, key=lambda item: other_replicas.isdisjoint(item.capacity.servers_by_root), default=None)
    if worker is None or (assignment := locality.build_assignment(job, worker, chunks, replicas)) is None:
        return None
    sources = {chunk.file.replicas[0] for chunk in assignment.chunks}
    if not sources.isdisjoint(job.slow_roots):
        return None
    assignment.is_speculative = packet.is_duplicated = True
    packet.has_independent_duplicate = sources.isdisjoint(replicas)
    return Duplicate(worker, chunks, assignment)


def is_overdue_at_site(packet: Packet, now: float) -> bool:
    """Return whether another worker of this site would probably finish `packet` sooner.

    The reference is the upper decile of the site's chunk times, so a job with uneven chunks gets more time.
    """
    job = packet.job
    times = job.remote_times if packet.assignment.is_cross_site and job.remote_times.median else job.times
    return _is_overdue(packet, times.upper_decile or job.fastest_site_chunk_seconds, now)


def is_overdue_in_cluster(packet: Packet, now: float) -> bool:
    """Return whether another site would probably finish `packet` sooner, which also detects a slow site or link."""
    reference = packet.job.fastest_site_chunk_seconds
    return _is_overdue(packet, reference and reference * SLOWDOWN_FACTOR, now)


def _is_slow_worker(job: SiteJob, worker: str) -> bool:
    return (job.times.estimate_seconds(worker) or 0.0) > SLOWDOWN_FACTOR * (job.times.upper_decile or 0.0)


def is_slow_read(job: SiteJob, usage: Usage) -> bool:
    """Return whether a packet waited for its reads several times as long as the fastest site takes to process it."""
    chunk_seconds = job.fastest_site_chunk_seconds or UNMEASURED_CHUNK_SECONDS
    return usage.read_seconds > SLOW_READ_FACTOR * usage.chunk_count * chunk_seconds + GRACE_SECONDS


def find_local_root(packets: Iterable[Packet]) -> str | None:
    """Return the storage root that all `packets` read without a file service, whose own load could delay them."""
    roots = {None if packet.assignment.servers else packet.find_site_root() for packet in packets}
    return roots.pop() if len(roots) == 1 else None


def find_stalled_roots(packets: Iterable[Packet], now: float) -> list[tuple[SiteJob, str]]:
    """Return the roots whose packets are all overdue, on several workers. A slow CPU or a costly chunk delays one."""
    packets_by_root = defaultdict(list)
    for packet in packets:
        if packet.started_at is not None and not packet.assignment.is_speculative and (root := packet.find_site_root()):
            packets_by_root[packet.job, root].append(packet)
    return [
        key
        for key, readers in packets_by_root.items()
        if len({item.worker for item in readers}) > 1 and all(is_overdue_at_site(item, now) for item in readers)
        if not all(item.assignment.servers for item in readers)
    ]


def _is_overdue(packet: Packet, chunk_seconds: float | None, now: float) -> bool:
    chunk_count = len(packet.chunks)
    limit_seconds = SLOWDOWN_FACTOR * chunk_count * (chunk_seconds or UNMEASURED_CHUNK_SECONDS) + GRACE_SECONDS
    elapsed_seconds = 0.0 if packet.started_at is None else now - packet.started_at
    expected_seconds = chunk_count * (packet.job.times.estimate_seconds(packet.worker) or 0.0)
    return max(elapsed_seconds, expected_seconds - elapsed_seconds) > limit_seconds
