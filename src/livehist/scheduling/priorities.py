"""The priority of each job, which the leader computes. Every worker divides its slot time in proportion to them."""

from collections import defaultdict
from collections.abc import Iterable

from livehist.scheduling import constants
from livehist.scheduling.job import PlannedJob


class Priorities:
    """A job's priority falls with its remaining time, and exponentially with its user's lead.

    The lead is the slot time that a user has received beyond an equal share, in seconds of that share. It grows until
    it offsets the advantage of short jobs, so busy users get equal shares whatever they submit.
    """

    def __init__(self) -> None:
        self._leads: dict[str, float] = {}
        self._slot_seconds: defaultdict[str, float] = defaultdict(float)  # By user, since the last update.
        self._updated_at = 0.0

    def charge_user(self, user: str, slot_seconds: float) -> None:
        self._slot_seconds[user] += slot_seconds

    def update_priorities(self, jobs: Iterable[PlannedJob], slot_count: int, now: float) -> None:
        jobs_by_user: defaultdict[str, list[PlannedJob]] = defaultdict(list)
        for job in jobs:
            if job.unfinished_count:
                jobs_by_user[job.spec.user].append(job)
        demands = [sum(job.unfinished_count for job in items) for items in jobs_by_user.values()]
        self._update_leads(_compute_equal_share(demands, max(1, slot_count)), now)
        for items in jobs_by_user.values():
            priorities = [self.compute_priority(job, slot_count) for job in items]
            total = sum(priorities)
            for job, priority in zip(items, priorities, strict=True):
                job.priority = priority * priority / total  # Together, a user's jobs count as one.

    def compute_priority(self, job: PlannedJob, slot_count: int) -> float:
        """Return the priority that `job` has if it is its user's only job."""
        seconds = constants.MIN_REMAINING_SECONDS + job.estimate_remaining_seconds() / max(1, slot_count)
        halving_count = (self._leads.get(job.spec.user, 0.0) / constants.HALVING_LEAD_SECONDS) ** 2
        return float(0.5**halving_count / seconds**constants.PRIORITY_EXPONENT)

    def _update_leads(self, equal_share: float, now: float) -> None:
        seconds, self._updated_at = now - self._updated_at, now
        for user in self._leads | self._slot_seconds:
            lead = self._leads.pop(user, 0.0) + self._slot_seconds.pop(user, 0.0) / equal_share - seconds
            if lead > 0:
                self._leads[user] = min(lead, constants.MAX_LEAD_SECONDS)


def _compute_equal_share(demands: list[int], slot_count: int) -> float:
    """Return the max-min fair number of slots of a user who can use any number."""
    user_count = len(demands)
    for demand in sorted(demands)[:-1]:
        if demand * user_count < slot_count:
            slot_count, user_count = slot_count - demand, user_count - 1
    return slot_count / max(1, user_count)
