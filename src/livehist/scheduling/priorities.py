"""The priority of each job, which the leader computes. Every worker divides its slot time in proportion to them."""

import math
from collections import defaultdict
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from livehist.scheduling import constants
from livehist.scheduling.job import PlannedJob

LENGTH_CLASS_COUNT = 7  # Each spans a factor of 4 in a job's remaining time.
INITIAL_STARVED_SLOTS = 0.125
MAX_DOUBLING_COUNT = 16


class Priorities:
    """A job's priority falls with its remaining time, and steeply with its user's lead.

    The lead is the slot time that a user has received beyond an equal share, in seconds of that share. It grows until
    it offsets the advantage of short jobs, so busy users get equal shares whatever they submit. It is kept per length
    class and omits the time of longer jobs, so a user's long jobs never delay that user's short ones.
    """

    def __init__(self) -> None:
        self.slot_count = 1
        self._equal_share = 1.0  # In slots.
        self._leads: defaultdict[str, NDArray[np.float64]] = defaultdict(lambda: np.zeros(LENGTH_CLASS_COUNT))
        self._updated_at = 0.0

    def charge_user(self, job: PlannedJob, slot_seconds: float) -> None:
        if slot_seconds:
            job.starved_seconds = 0.0
        self._leads[job.spec.user][_classify_length(self._estimate_length(job)) :] += slot_seconds / self._equal_share

    def update_priorities(self, jobs: Iterable[PlannedJob], now: float) -> None:
        seconds, self._updated_at = now - self._updated_at, now
        for user, leads in list(self._leads.items()):
            if not np.maximum(leads - seconds, 0.0, out=leads)[-1]:
                del self._leads[user]
            np.minimum(leads, constants.MAX_LEAD_SECONDS, out=leads)
        jobs_by_user: defaultdict[str, list[PlannedJob]] = defaultdict(list)
        for job in jobs:
            if job.unfinished_count:
                jobs_by_user[job.spec.user].append(job)
        demands = [sum(job.unfinished_count for job in items) for items in jobs_by_user.values()]
        self._equal_share = _compute_equal_share(demands, self.slot_count)
        for items in jobs_by_user.values():
            total = sum(priorities := list(map(self.compute_priority, items)))
            for job, priority in zip(items, priorities, strict=True):
                job.priority = priority * priority / total  # Together, a user's jobs count as one.
        self._raise_starved_jobs([job for items in jobs_by_user.values() for job in items], seconds)

    def compute_priority(self, job: PlannedJob) -> float:
        """Return the priority that `job` has if it is its user's only job."""
        seconds = self._estimate_length(job)
        lead = max(0.0, float(self._leads[job.spec.user][_classify_length(seconds)]) - constants.FREE_LEAD_SECONDS)
        return math.pow(0.5, (lead / constants.HALVING_LEAD_SECONDS) ** 2) / math.pow(
            seconds, constants.PRIORITY_EXPONENT
        )

    def _raise_starved_jobs(self, jobs: list[PlannedJob], elapsed_seconds: float) -> None:
        """Give each job that has no slot the priority for a number of slots that doubles until it gets one."""
        usable_counts = [min(job.unfinished_count, self.slot_count) for job in jobs]
        total = sum(job.priority * count for job, count in zip(jobs, usable_counts, strict=True)) / self.slot_count
        round_seconds = len(jobs) * constants.RUN_SECONDS / (constants.MAX_STARVED_FRACTION * self.slot_count)
        for job, usable_count in zip(jobs, usable_counts, strict=True):
            job.starved_seconds += elapsed_seconds
            if (excess_seconds := job.starved_seconds - max(constants.MAX_STARVED_SECONDS, round_seconds)) > 0:
                doubling_count = min(excess_seconds / constants.STARVED_DOUBLING_SECONDS, MAX_DOUBLING_COUNT)
                job.priority = max(job.priority, total * INITIAL_STARVED_SLOTS * 2**doubling_count / usable_count)

    def _estimate_length(self, job: PlannedJob) -> float:
        return constants.MIN_REMAINING_SECONDS + job.estimate_remaining_seconds() / self.slot_count


def _classify_length(seconds: float) -> int:
    return min(int(math.log(seconds / constants.MIN_REMAINING_SECONDS, 4)), LENGTH_CLASS_COUNT - 1)


def _compute_equal_share(demands: list[int], slot_count: int) -> float:
    """Return the max-min fair number of slots of a user who can use any number."""
    user_count = len(demands)
    for demand in sorted(demands)[:-1]:
        if demand * user_count < slot_count:
            slot_count, user_count = slot_count - demand, user_count - 1
    return slot_count / max(1, user_count)
