"""Flow control for grants: how many of the chunks that are planned for a site it gets now."""

import math
from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import NamedTuple

from pyroaring import BitMap

from livehist.control.parent import Child
from livehist.scheduling import constants
from livehist.scheduling.estimator import DEFAULT_ESTIMATE
from livehist.scheduling.job import PlannedJob
from livehist.scheduling.site_rotation import SiteRotation

MAX_UNFINISHED_CHUNKS = 150_000  # Per site. It bounds a sub-master's memory.
LOOKAHEAD_CHUNKS = 20_000  # Per site. They let it start non-local reads long before a worker runs out of chunks.
LOOKAHEAD_JOB_COUNT = 4  # More jobs get fewer in total, since they fill each other's gaps.
MIN_WINDOW_CHUNKS = 32  # A trial needs one grant.
WINDOW_SECONDS = 4 * constants.PACKET_SECONDS  # A worker holds up to 1.5 packets, and a refill is due at half a window.
# Pulls wait while a sub-master takes in a directive, about 5 microseconds per chunk.
CHUNKS_PER_DIRECTIVE = 1000
MIN_GRANT_CHUNKS = 150
MAX_GRANT_CHUNKS = 10_000
MAX_LINK_COUNT = 2  # Of the sites from which one reads. Most of a job's surplus is at few sites.
ROUND_TRIPS_PER_GRANT = 1.5
SHARE_INTERVAL_SECONDS = 0.25
MAX_SHARES_PER_SECOND = 500  # Bounds the leader's CPU time, like the next.
MAX_TURNS_PER_SECOND = 170  # Of all confined jobs. Each turn ends with a view.
MIN_TURN_SECONDS = 4.0
MIN_TURN_CHUNKS_PER_SLOT = 1.5  # Of all jobs together, however long a chunk takes.
FIRST_TURN_CHUNKS = 8  # They show the job's cost.


class GrantLimits(NamedTuple):
    """A site may hold `window` unfinished chunks of a job, and gets up to `max_count` at once."""

    window: int
    max_count: int
    is_turn: bool = False


class GrantSizer:
    """Sizes a job's window and grants by the rate at which its share of a site's slots processes chunks."""

    def __init__(self) -> None:
        # By site: the sum of its jobs' priorities, each times the fraction of the slots that it can use.
        self._demands: defaultdict[str, float] = defaultdict(float)
        self._unknown_jobs: set[PlannedJob] = set()
        self._rotation = SiteRotation()
        self._turn_seconds = MIN_TURN_SECONDS
        self._update_due_at = -math.inf

    def update_shares(self, sites: Mapping[str, Child], jobs: Collection[PlannedJob], now: float) -> None:
        if now < self._update_due_at:
            return
        self._update_due_at = now + max(SHARE_INTERVAL_SECONDS, len(jobs) / MAX_SHARES_PER_SECOND)
        self._turn_seconds = min(max(MIN_TURN_SECONDS, len(jobs) / MAX_TURNS_PER_SECOND), WINDOW_SECONDS)
        self._unknown_jobs = {job for job in jobs if job.ledger.holders and not _has_known_cost(job)}
        self._rotation.update_jobs(jobs, sum(site.slot_count for site in sites.values()))
        self._demands.clear()
        for job in jobs:
            is_confined = self._is_confined(job)
            job.has_turn &= is_confined
            names = [name for name in job.ledger.holders if not is_confined or job.is_working(name)]
            job.confinement_factor = max(1.0, len(job.planned) / max(1, len(names))) if is_confined else 1.0
            for name in names:
                self._demands[name] += _compute_demand(job, sites[name])

    def select_sites(
        self, job: PlannedJob, sites: Mapping[str, Child], now: float, only_site: str | None = None
    ) -> list[Child]:
        """Return the sites that may get a grant of `job`. Each must have acknowledged the previous one."""
        if (is_confined := self._is_confined(job)) and not self._rotation.may_grant(job, sites.values(), now):
            return []
        ready = {
            name: site
            for name in (job.planned if is_confined or only_site is None else [only_site])
            if job.planned[name].intersect(job.ledger.pending) and (site := sites.get(name))
            if site.is_responsive(now) and not site.budget.is_exhausted
            if name not in job.ledger.holders or not job.ledger.holders[name].unconfirmed
        }
        if not is_confined:
            return list(ready.values())
        return [
            ready[name]
            for name in self._rotation.select_sites(job, ready, self._demands, not _has_known_cost(job), now)
        ]

    def record_grant(self, job: PlannedJob, site: Child, chunk_count: int, now: float) -> None:
        """Call this before the chunks are assigned."""
        if self._is_confined(job) and not job.is_working(site.name):
            job.confinement_factor = len(job.planned) / (1 + sum(map(job.is_working, job.ledger.holders)))
            self._demands[site.name] += _compute_demand(job, site)
        self._rotation.record_grant(job, site.name, chunk_count, now)

    def _is_confined(self, job: PlannedJob) -> bool:
        return self._rotation.is_confined(job, 0 if _has_known_cost(job) else len(self._unknown_jobs))

    def compute_limits(self, job: PlannedJob, site: Child, granted_job_count: int) -> GrantLimits:
        """`granted_job_count` other jobs have a part in the site's next directive."""
        job_count = len(site.job_ids) + (job.spec.id not in site.job_ids)
        if _has_known_cost(job):
            share = _limit_priority(job) / max(_limit_priority(job), self._demands[site.name])
            rate = site.slot_count / (job.table.mean_weight * job.estimator.estimate_rate(site.name))
        else:  # It only seems short. In a burst, most such jobs are long, and need few chunks for a long time.
            self._unknown_jobs.add(job)
            share, rate, job_count = (
                1 / job_count,
                0.0,
                max(job_count, LOOKAHEAD_JOB_COUNT * (len(self._unknown_jobs) - 1)),
            )
        if self._is_confined(job) and self._rotation.is_full(site, not rate):
            turn_count = (
                share * max(rate * self._turn_seconds, MIN_TURN_CHUNKS_PER_SLOT * site.slot_count)
                if rate
                else FIRST_TURN_CHUNKS
            )
            return GrantLimits(min(math.ceil(turn_count), MAX_GRANT_CHUNKS), MAX_GRANT_CHUNKS, is_turn=True)
        window = share * min(site.slot_count + rate * WINDOW_SECONDS, MAX_UNFINISHED_CHUNKS)
        lookahead = LOOKAHEAD_CHUNKS / job_count * min(1.0, LOOKAHEAD_JOB_COUNT / job_count)
        window = min(max(window, lookahead, MIN_WINDOW_CHUNKS), MAX_UNFINISHED_CHUNKS)
        max_count = max(MIN_GRANT_CHUNKS, CHUNKS_PER_DIRECTIVE / (1 + granted_job_count))
        max_count = max(max_count, share * rate * ROUND_TRIPS_PER_GRANT * site.round_trip_seconds)
        return GrantLimits(math.ceil(window), min(math.ceil(max_count), MAX_GRANT_CHUNKS))


def _has_known_cost(job: PlannedJob) -> bool:
    return job.estimator.estimate is not DEFAULT_ESTIMATE


def _limit_priority(job: PlannedJob) -> float:
    return min(job.site_priority, constants.SHORT_JOB_PRIORITY)


def _compute_demand(job: PlannedJob, site: Child) -> float:
    return _limit_priority(job) * min(1.0, job.unfinished_count / max(1, site.slot_count))


def count_grant_chunks(job: PlannedJob, site: str, limits: GrantLimits, granted_count: int = 0) -> int:
    """Return the size of the next grant. The site's next directive already has `granted_count` chunks.

    Small refills are deferred, and so are those that can wait for a directive that is not full.
    """
    assignable_count = job.planned[site].intersection_cardinality(job.ledger.pending)
    unfinished_count = len(job.compute_unfinished(site))
    # With all its chunks in the first grant, each worker needs only one packet.
    max_count = MAX_GRANT_CHUNKS if not unfinished_count and assignable_count <= MAX_GRANT_CHUNKS else limits.max_count
    free_count = limits.window - unfinished_count
    if free_count < min(unfinished_count, assignable_count, max_count):
        return 0
    may_wait = not job.is_short and 4 * unfinished_count > limits.window and site not in job.deferred_sites
    if may_wait and granted_count >= CHUNKS_PER_DIRECTIVE:
        job.deferred_sites.add(site)  # Only once, or the jobs that are last in each report would lose their shares.
        return 0
    job.deferred_sites.discard(site)
    return min(max_count, free_count)


def select_grant(
    job: PlannedJob, site: str, local_by_site: Mapping[str, BitMap], readable: BitMap, max_count: int
) -> BitMap:
    assignable, local = job.compute_assignable(site), local_by_site[site]
    if remote := (assignable & job.non_local & readable) - local:
        estimate, indexes = job.estimator.estimate, job.table.sort_by_weight(remote)[:max_count]
        # The unfinished chunks occupy the links for one chunk's time plus several refills.
        seconds = (
            4 * constants.SITE_MOVE_SECONDS + job.table.sum_weights(remote) / len(remote) * estimate.seconds_per_weight
        )
        link_count = min(MAX_LINK_COUNT, sum(map(remote.intersect, local_by_site.values())))
        link_rate = max(job.estimator.link_seconds_per_weight, 1e-12)
        free_size = max(1, link_count) * seconds / link_rate - job.table.sum_sizes(job.compute_unfinished(site) - local)
        count = int(job.table.get_sizes(indexes).cumsum(dtype=float).searchsorted(free_size)) + (free_size > 0)
        remote = BitMap(indexes[:count].tolist())
    return remote | (assignable & local)[: max_count - len(remote)]
