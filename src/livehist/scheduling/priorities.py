"""The priority of each job, which the leader computes. Every worker divides its slot time in proportion to them."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable
from operator import attrgetter

import numpy as np
from numpy.typing import NDArray

from livehist.scheduling import constants
from livehist.scheduling.job import PlannedJob

LENGTH_CLASS_COUNT = 7  # Each spans a factor of 4 in a job's remaining time.
STARVATION_SECONDS = 1.5
MAX_PROMOTED_PRIORITY = 2000.0  # That of a job of 0.17 s. Trials still preempt it.
MAX_USER_UPDATES_PER_SECOND = 400  # Bounds the leader's CPU time.


class Priorities:
    """A job's priority falls with its length, and steeply with its user's lead.

    The lead is the slot time that a user has received beyond an equal share, in seconds of that share. It grows until
    it offsets the advantage of short jobs, so busy users get equal shares whatever they submit. It is kept per length
    class and omits the time of longer jobs, so a user's long jobs never delay that user's short ones.
    """

    def __init__(self) -> None:
        self.slot_count = 1
        self._equal_share = 1.0  # In slots.
        self._leads: defaultdict[str, NDArray[np.float64]] = defaultdict(lambda: np.zeros(LENGTH_CLASS_COUNT))
        self._lengths_by_user: dict[str, NDArray[np.float64]] = {}
        self._updated_at = 0.0

    def charge_user(self, job: PlannedJob, slot_seconds: float) -> None:
        job.used_seconds += slot_seconds
        leads = self._leads[job.spec.user][_classify_length(self._estimate_length(job)) :]
        np.minimum(leads + slot_seconds / self._equal_share, constants.MAX_LEAD_SECONDS, out=leads)

    def update_priorities(self, jobs: Iterable[PlannedJob], now: float) -> None:
        if now - self._updated_at < len(self._lengths_by_user) / MAX_USER_UPDATES_PER_SECOND:
            return
        seconds, self._updated_at = now - self._updated_at, now
        for user, leads in list(self._leads.items()):
            if not np.maximum(leads - seconds, 0.0, out=leads)[-1]:
                del self._leads[user]
        jobs_by_user: defaultdict[str, list[PlannedJob]] = defaultdict(list)
        for job in jobs:
            if job.unfinished_count:
                jobs_by_user[job.spec.user].append(job)
        demands = [sum(job.unfinished_count for job in items) for items in jobs_by_user.values()]
        self._equal_share = _compute_equal_share(demands, self.slot_count)
        self._lengths_by_user.clear()
        for user, items in jobs_by_user.items():
            lengths = self._lengths_by_user[user] = np.array(list(map(self._estimate_length, items)))
            self._divide_user_priority([items[index] for index in lengths.argsort(kind="stable")])
        self._reserve_slots(unfinished_jobs := [job for items in jobs_by_user.values() for job in items])
        self._promote_starved_job(unfinished_jobs, now)

    def compute_priority(self, job: PlannedJob) -> float:
        """Return the priority of `job` before it is divided among its user's jobs.

        A burst of short jobs is as long as their sum, so the length includes the user's shorter and similar jobs.
        """
        seconds = self._estimate_length(job)
        lead = max(0.0, float(self._leads[job.spec.user][_classify_length(seconds)]) - constants.FREE_LEAD_SECONDS)
        if (lengths := self._lengths_by_user.get(job.spec.user)) is not None:
            seconds *= max(1.0, float(np.minimum(lengths / seconds, (seconds / lengths) ** 3).sum()))
        return _compute_base_priority(seconds) * math.pow(0.5, (lead / constants.HALVING_LEAD_SECONDS) ** 2)

    def _divide_user_priority(self, jobs: list[PlannedJob]) -> None:
        """Together, a user's `jobs` count as one. The first gets most, so that equal jobs do not all end last."""
        widths = list(map(self._compute_width, jobs))
        fractions = [rank**-2 for rank in itertools.accumulate(widths[:-1], initial=1.0)]
        total = max(1.0, float(np.dot(fractions, widths)))
        for job, fraction in zip(jobs, fractions, strict=True):
            job.priority = self.compute_priority(job) * fraction / total

    def _reserve_slots(self, jobs: list[PlannedJob]) -> None:
        """Give each job at least the priority for about one slot, so that its views advance.

        Jobs that are shorter than two runs end before they could starve another, so they count as that long.
        """
        max_priority = _compute_base_priority(2 * constants.RUN_SECONDS)
        widths = list(map(self._compute_width, jobs))
        total = sum(min(job.priority, max_priority) * width for job, width in zip(jobs, widths, strict=True))
        for job, width in zip(jobs, widths, strict=True):
            fraction = min(1 / self.slot_count, constants.RESERVED_FRACTION / len(jobs)) / width
            job.priority = max(job.priority, total * min(fraction, constants.RESERVED_FRACTION))

    def _promote_starved_job(self, jobs: list[PlannedJob], now: float) -> None:
        """While short jobs fill all slots, the job that has waited longest for a chunk to end competes with them.

        Its floor is spread over all workers, where each new short job suspends its runs. A user with a lead waits.
        """
        short_jobs = sorted(
            (job for job in jobs if job.priority > constants.SHORT_JOB_PRIORITY),
            key=attrgetter("priority"),
            reverse=True,
        )
        widths = itertools.accumulate(map(self._compute_width, short_jobs))
        if (marginal := next((job for job, width in zip(short_jobs, widths, strict=True) if width >= 1), None)) is None:
            return
        max_slot_seconds = STARVATION_SECONDS * self.slot_count  # A job whose chunks never end is promoted once.
        leading_users = {user for user, leads in self._leads.items() if leads[-1] > STARVATION_SECONDS}
        seconds_by_job = {
            job: job.compute_starved_seconds(max_slot_seconds, now)
            for job in jobs
            if job.spec.user not in leading_users
        }
        if (
            seconds_by_job
            and seconds_by_job[job := max(seconds_by_job, key=seconds_by_job.__getitem__)] > STARVATION_SECONDS
        ):
            job.priority = max(job.priority, min(marginal.priority, MAX_PROMOTED_PRIORITY))

    def _compute_width(self, job: PlannedJob) -> float:
        """Return the fraction of the slots that `job` can use."""
        return min(1.0, job.unfinished_count / self.slot_count)

    def _estimate_length(self, job: PlannedJob) -> float:
        """Without the used time, the last chunks of any job on a large cluster would precede a short job."""
        seconds = job.estimate_remaining_seconds() + constants.USED_TIME_FRACTION * job.used_seconds
        return constants.MIN_LENGTH_SECONDS + seconds / self.slot_count


def _compute_base_priority(length_seconds: float) -> float:
    return (1 + constants.LONG_JOB_SECONDS / length_seconds) ** 3


def _classify_length(seconds: float) -> int:
    return min(int(math.log(seconds / constants.MIN_LENGTH_SECONDS, 4)), LENGTH_CLASS_COUNT - 1)


def _compute_equal_share(demands: list[int], slot_count: int) -> float:
    """Return the max-min fair number of slots of a user who can use any number."""
    user_count = len(demands)
    for demand in sorted(demands)[:-1]:
        if demand * user_count < slot_count:
            slot_count, user_count = slot_count - demand, user_count - 1
    return slot_count / max(1, user_count)
