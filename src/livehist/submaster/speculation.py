"""Which running packets are worth duplicating, and which storage roots are slow."""

from collections import defaultdict
from collections.abc import Iterable

from livehist.model.queries import Usage
from livehist.submaster.site_job import Packet, SiteJob

SLOWDOWN_FACTOR = 2.0
SLOW_READ_FACTOR = 4.0
GRACE_SECONDS = 0.5
UNMEASURED_CHUNK_SECONDS = 5.0
MAX_SPECULATIVE_SLOT_FRACTION = 0.1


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


def is_slow_worker(job: SiteJob, worker: str) -> bool:
    return (job.times.estimate_seconds(worker) or 0.0) > SLOWDOWN_FACTOR * (job.times.upper_decile or 0.0)


def is_slow_read(job: SiteJob, usage: Usage) -> bool:
    """Return whether a packet waited for its reads several times as long as the fastest site takes to process it."""
    chunk_seconds = job.fastest_site_chunk_seconds or UNMEASURED_CHUNK_SECONDS
    return usage.read_seconds > SLOW_READ_FACTOR * usage.chunk_count * chunk_seconds + GRACE_SECONDS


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
    ]


def _is_overdue(packet: Packet, chunk_seconds: float | None, now: float) -> bool:
    chunk_count = len(packet.chunks)
    limit_seconds = SLOWDOWN_FACTOR * chunk_count * (chunk_seconds or UNMEASURED_CHUNK_SECONDS) + GRACE_SECONDS
    elapsed_seconds = 0.0 if packet.started_at is None else now - packet.started_at
    expected_seconds = chunk_count * (packet.job.times.estimate_seconds(packet.worker) or 0.0)
    return max(elapsed_seconds, expected_seconds - elapsed_seconds) > limit_seconds
