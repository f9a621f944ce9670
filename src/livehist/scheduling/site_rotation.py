"""Among hundreds of jobs, gives each one with a small share to one site at a time.

The leader's work grows with the pairs of a job and a site that has its chunks. Such a job is **confined**: it gets one
grant, its turn, at one site, and the next turn when those chunks have ended. See journal/site-rotation.md.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping

import numpy as np
from numpy.typing import NDArray

from livehist.control.parent import Child
from livehist.scheduling import constants
from livehist.scheduling.job import PlannedJob

MAX_SPREAD_JOB_COUNT = 64  # A job is confined if its share is below one in this many.
MAX_UNKNOWN_JOB_COUNT = 8  # Beyond it, a job whose cost is unknown is confined. It only seems short.
MIN_CONFINED_CHUNKS = 32
MIN_BUSY_FRACTION = 0.8
MAX_IDLE_SITE_JOB_COUNT = 48
TURN_TIMEOUT_SECONDS = 15.0  # After it, chunks that are stuck at one site no longer keep the job from the others.
LOAD_TOLERANCE = 1.25


class SiteRotation:
    """A site that lacks work takes any job, so confinement leaves no slot idle."""

    def __init__(self) -> None:
        self._min_spread_priority = 0.0
        self._job_counts = Counter[str]()  # By site: the jobs with unfinished chunks there.
        self._chunk_counts = Counter[str]()  # By site: those chunks.

    def update_jobs(self, jobs: Collection[PlannedJob], slot_count: int) -> None:
        widths = np.minimum(1.0, np.array([job.unfinished_count for job in jobs]) / max(1, slot_count))
        self._min_spread_priority = _find_spread_priority(np.array([job.priority for job in jobs]), widths)
        self._job_counts.clear()
        self._chunk_counts.clear()
        for job in jobs:
            for name in filter(job.is_working, job.ledger.holders):
                holder = job.ledger.holders[name]
                self._job_counts[name] += 1
                self._chunk_counts[name] += len(holder.held) - len(holder.reported.finished)

    def may_grant(self, job: PlannedJob, sites: Iterable[Child], now: float) -> bool:
        """Return False if `select_sites` would return none."""
        return not (_is_in_turn(job, now) and all(map(self.is_full, sites)))

    def select_sites(
        self, job: PlannedJob, sites: Mapping[str, Child], demands: Mapping[str, float], is_unknown: bool, now: float
    ) -> list[str]:
        """Return those of `sites` at which the confined `job` may get a grant. `demands` are their total priorities."""
        open_names = [name for name, site in sites.items() if not self.is_full(site, is_unknown)]
        if open_names or not sites or _is_in_turn(job, now):
            return open_names
        loads = {name: self._job_counts[name] if is_unknown else demands.get(name, 0.0) for name in sites}
        max_load = LOAD_TOLERANCE * min(loads[name] / max(1, site.slot_count) for name, site in sites.items())
        names = [name for name, site in sites.items() if loads[name] / max(1, site.slot_count) <= max_load]
        # The site that lags in index order goes first, which keeps live views representative.
        return [min(names, key=lambda name: job.compute_assignable(name).min())]

    def is_confined(self, job: PlannedJob, unknown_job_count: int) -> bool:
        """`unknown_job_count` is 0 unless the cost of `job` is unknown too."""
        is_small = job.priority < self._min_spread_priority or unknown_job_count > MAX_UNKNOWN_JOB_COUNT
        return is_small and job.unfinished_count > MIN_CONFINED_CHUNKS

    def record_grant(self, job: PlannedJob, site: str, chunk_count: int, now: float) -> None:
        """Call this before the chunks are assigned."""
        self._job_counts[site] += not job.is_working(site)
        self._chunk_counts[site] += chunk_count
        job.turn_site, job.turn_deadline = site, now + TURN_TIMEOUT_SECONDS

    def is_full(self, site: Child, is_unknown: bool = False) -> bool:
        """For a job whose cost `is_unknown`, a chunk for each slot is enough: a burst is faster than sites' reports."""
        if self._chunk_counts[site.name] < site.slot_count:
            return False
        if is_unknown:
            return True
        is_busy = site.report.busy_slot_count >= MIN_BUSY_FRACTION * site.slot_count
        return self._job_counts[site.name] >= (constants.SATURATED_JOB_COUNT if is_busy else MAX_IDLE_SITE_JOB_COUNT)


def _is_in_turn(job: PlannedJob, now: float) -> bool:
    return now < job.turn_deadline and job.is_working(job.turn_site)


def _find_spread_priority(priorities: NDArray[np.float64], widths: NDArray[np.float64]) -> float:
    """Return the lowest priority whose share is one in `MAX_SPREAD_JOB_COUNT`, if higher ones count as equal to it.

    Otherwise one trial would confine all other jobs. `widths` are the fractions of the slots that the jobs can use.
    """
    order = np.argsort(priorities)
    lower_sums = np.append(0.0, (priorities * widths)[order].cumsum())
    free_counts = MAX_SPREAD_JOB_COUNT - widths.sum() + np.append(0.0, widths[order].cumsum())
    return float((lower_sums[free_counts > 0] / free_counts[free_counts > 0]).min(initial=math.inf))
