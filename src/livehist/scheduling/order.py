"""The order in which jobs get a node's slots: by virtual finish time per user, then per job of that user."""

import bisect
import math
from collections.abc import Callable, Container, Iterator
from typing import Generic, Protocol, TypeVar

from livehist.model.queries import Job
from livehist.scheduling import constants


class OrderedJob(Protocol):
    spec: Job
    priority: float

    @property
    def has_chunks(self) -> bool:
        """Whether the job could use a slot."""


J = TypeVar("J", bound=OrderedJob)
M = TypeVar("M")


def compute_priority(cluster_seconds: float) -> float:
    """Return the priority of a job that has used, or is expected to use, all slots for `cluster_seconds`.

    It is rounded, because every change is sent to all nodes that run the job.
    """
    length = 2 ** (round(4 * math.log2(max(cluster_seconds / constants.HALF_PRIORITY_SECONDS, 1e-4))) / 4)
    return float(constants.MAX_PRIORITY_SECONDS / (1 + length))


class FairQueue(Generic[M]):
    """Self-clocked fair queueing. `members` ascend by tag: the virtual time of a member minus its priority.

    A priority is a bounded offset, so it shortens a member's wait and leaves its long-term share unchanged.
    """

    def __init__(self, get_priority: Callable[[M], float]) -> None:
        self.members: list[M] = []
        self._get_priority = get_priority
        self._virtual_times: dict[M, float] = {}  # Also of former members that are ahead of `_clock`.
        self._tags: dict[M, float] = {}
        self._clock = 0.0  # The highest tag that a charged member has reached, ignoring the last tenth.

    def get_tag(self, member: M) -> float:
        return self._tags[member]

    def get_lag(self, member: M) -> float:
        return self._clock - self.get_tag(member)

    def add_member(self, member: M) -> None:
        """A new member starts at the median, since one member with slots to itself can advance the clock."""
        median = self.get_tag(self.members[len(self.members) // 2]) if self.members else self._clock
        time = self._virtual_times.get(member, median)
        self._virtual_times[member] = max(time, median, self._compute_min_time(self._get_priority(member)))
        self._insert_member(member)

    def remove_member(self, member: M, may_return: bool) -> None:
        self._pop_member(member)
        if not self.members:
            self._virtual_times.clear()
        elif not may_return:
            del self._virtual_times[member]

    def charge_member(self, member: M, seconds: float) -> None:
        self._pop_member(member)
        self._virtual_times[member] += seconds
        self._insert_member(member)
        outlier_count = len(self.members) // 10
        self._clock = max(self._clock, min(self.get_tag(member), self.get_tag(self.members[-1 - outlier_count])))

    def sort_members(self) -> None:
        """Limit every member's lag and lead, and apply changes of priority."""
        times = self._virtual_times
        self._virtual_times = {member: time for member, time in times.items() if time > self._clock}
        for member in self.members:
            priority = self._get_priority(member)
            max_time = self._clock + priority + constants.MAX_LAG_SECONDS
            self._virtual_times[member] = min(max(times[member], self._compute_min_time(priority)), max_time)
            self._tags[member] = self._virtual_times[member] - priority
        self.members.sort(key=self._tags.__getitem__)

    def _insert_member(self, member: M) -> None:
        self._tags[member] = self._virtual_times[member] - self._get_priority(member)
        bisect.insort(self.members, member, key=self._tags.__getitem__)

    def _pop_member(self, member: M) -> None:
        start = bisect.bisect_left(self.members, self._tags[member], key=self._tags.__getitem__)
        del self.members[self.members.index(member, start)], self._tags[member]

    def _compute_min_time(self, priority: float) -> float:
        return self._clock - max(0.0, constants.MAX_LAG_SECONDS - priority)


class JobOrder(Generic[J]):
    """A user has the priority of the first of that user's jobs.

    Short jobs can saturate a node. So a job that has waited for `STALL_TIMEOUT_SECONDS` is promoted for one run.
    """

    def __init__(self) -> None:
        self._jobs_by_user: dict[str, FairQueue[J]] = {}
        self._users: FairQueue[str] = FairQueue(lambda user: self.get_priority(self._jobs_by_user[user].members[0]))
        self._served_seconds = self._next_promotion = self._promoted_seconds = 0.0
        self._served_times: dict[J, float] = {}  # `_served_seconds` at each job's last charge.
        self.promoted: J | None = None
        self.crowding = 1.0  # Seconds of virtual time per second of all slots.

    def __iter__(self) -> Iterator[J]:
        return self.iter_jobs(self._jobs_by_user)

    def iter_jobs(self, users: Container[str]) -> Iterator[J]:
        if (promoted := self.promoted) is not None and promoted.spec.user in users:
            yield promoted
        for user in filter(users.__contains__, self._users.members):
            for job in self._jobs_by_user[user].members:
                if job is not promoted:
                    yield job

    def add_job(self, job: J) -> None:
        jobs = self._jobs_by_user.setdefault(job.spec.user, FairQueue(self.get_priority))
        jobs.add_member(job)
        self._served_times[job] = self._served_seconds
        if len(jobs.members) == 1:
            self._users.add_member(job.spec.user)

    def remove_job(self, job: J) -> None:
        jobs = self._jobs_by_user[job.spec.user]
        jobs.remove_member(job, may_return=False)
        del self._served_times[job]
        if job is self.promoted:
            self.promoted = None
        if not jobs.members:
            del self._jobs_by_user[job.spec.user]
            self._users.remove_member(job.spec.user, may_return=True)

    def charge_job(self, job: J, seconds_per_slot: float, charged_fraction: float = 1.0) -> None:
        """A negative value refunds an earlier estimate. `charged_fraction` does not affect promotions."""
        virtual_seconds = charged_fraction * seconds_per_slot * self.crowding
        self._jobs_by_user[job.spec.user].charge_member(job, virtual_seconds)
        self._users.charge_member(job.spec.user, virtual_seconds)
        self._served_seconds += seconds_per_slot
        if seconds_per_slot > 0:
            self._served_times[job] = self._served_seconds
        if job is self.promoted:
            self._promoted_seconds += seconds_per_slot * self.crowding
            if self._promoted_seconds >= constants.RUN_SECONDS:
                self.promoted = None

    def get_priority(self, job: J) -> float:
        """Scale the length in `compute_priority`, so that priorities distort the shares of many users only briefly."""
        relative_length = constants.MAX_PRIORITY_SECONDS - job.priority
        return job.priority * constants.MAX_PRIORITY_SECONDS / (job.priority + relative_length * self.crowding**2)

    def set_priority(self, job: J, priority: float) -> None:
        job.priority = priority
        self.charge_job(job, 0.0)

    def sort_jobs(self) -> None:
        """Call this periodically. A charge moves only its own job and user."""
        self.crowding = max(1.0, len(self._jobs_by_user) / constants.UNCROWDED_USER_COUNT)
        for jobs in self._jobs_by_user.values():
            jobs.sort_members()
        self._users.sort_members()
        if self._served_seconds >= self._next_promotion:
            self._promote_starved_job()

    def get_lag(self, job: J) -> float:
        """Return how much more the user of `job` may be charged before being last in the order."""
        return self._users.get_lag(job.spec.user)

    def compute_lead(self, job: J, other: J) -> float:
        """Return by how much `job` precedes `other`."""
        if self.promoted in (job, other) and job is not other:
            return math.inf if job is self.promoted else -math.inf
        if job.spec.user != other.spec.user:
            return self.get_lag(job) - self.get_lag(other)
        jobs = self._jobs_by_user[job.spec.user]
        return jobs.get_lag(job) - jobs.get_lag(other)

    def _promote_starved_job(self) -> None:
        max_time = self._served_seconds - constants.STALL_TIMEOUT_SECONDS
        starved = [job for job, time in self._served_times.items() if time < max_time and job.has_chunks]
        self.promoted = min(starved, key=self._served_times.__getitem__, default=None)
        if self.promoted is not None:
            self._served_times[self.promoted], self._promoted_seconds = self._served_seconds, 0.0
            self._next_promotion = self._served_seconds + constants.MAX_LAG_SECONDS
