"""The order in which a free slot is offered to a site's jobs.

Bonuses are in seconds of one user's fair share; see `FairShare`.
"""

import math
from collections import deque
from collections.abc import Collection, Iterator

from livehist.control.parent import Child
from livehist.scheduling.fair_share import FairShare
from livehist.submaster.site_job import SiteJob

STARVED_JOB_BONUS_SECONDS = 20.0
SHORT_JOB_BONUS_SECONDS = 15.0
ENDING_JOB_BONUS_SECONDS = 1.5  # For a job whose pending chunks would take no more than this.
LOCALITY_SECONDS = 2.0  # A worker that has local chunks reads from another node only for a job this far behind.
MIN_STARVATION_SECONDS = 2.0  # A job gets a chunk this often, so that its views keep coming,
MAX_STARVED_SLOT_FRACTION = 0.15  # unless such chunks would take more than this part of the site.
SIZE_CLASS_RATIO = 4.0  # A job waits for those of its user that are this many times smaller.
CONFINED_SLOTS_PER_SHARE = 1.5  # Above 1, so that a user who has fallen behind can catch up.


class JobOrder:
    """`update_jobs` runs once per tick, so that a pull costs only one sort."""

    def __init__(self) -> None:
        self.shares = FairShare()
        self.waiting_jobs: list[SiteJob] = []
        self._bonuses: dict[SiteJob, float] = {}  # Oldest job first.
        self._backlogs: dict[SiteJob, float] = {}
        self._backlog_seconds = 0.0

    @property
    def is_contended(self) -> bool:
        return len(self.waiting_jobs) > 1

    def update_jobs(self, jobs: Collection[SiteJob], slot_count: int, now: float) -> None:
        self.waiting_jobs = [job for job in jobs if job.ledger.pending]
        self._backlogs = {job: job.pending_seconds for job in self.waiting_jobs}
        self._backlog_seconds = sum(self._backlogs.values())
        smallest_by_user: dict[str, float] = {}
        for job in self.waiting_jobs:
            smallest_by_user[job.spec.user] = min(job.total_seconds, smallest_by_user.get(job.spec.user, math.inf))
        self.shares.update_users(smallest_by_user, slot_count)
        mark_starved_jobs(self.waiting_jobs, slot_count, now)
        self._bonuses = {job: self._compute_bonus(job, smallest_by_user.get(job.spec.user, math.inf)) for job in jobs}

    def record_packet(self, job: SiteJob, slot_seconds: float, now: float) -> None:
        self.shares.charge_user(job.spec.user, slot_seconds)
        job.issued_at = now
        if job.is_starved:
            job.is_starved = False
            self._bonuses[job] = self._compute_bonus(job, math.inf)

    def remove_job(self, job: SiteJob) -> None:
        self._bonuses.pop(job, None)

    def is_urgent(self, job: SiteJob) -> bool:
        """Return whether the job's packets overtake those that wait at a worker."""
        return (
            self.is_contended and job.is_short and self.shares.is_within_share(job.spec.user, SHORT_JOB_BONUS_SECONDS)
        )

    def compute_backlog_fraction(self, job: SiteJob) -> float:
        """Return the job's part of the slot time of all pending chunks."""
        return job.pending_seconds / (job.pending_seconds + self._backlog_seconds - self._backlogs.get(job, 0.0))

    def iter_offers(self, worker: Child) -> Iterator[tuple[SiteJob, bool]]:
        """Yield jobs with pending chunks, and whether `worker` may read their chunks from another worker."""
        priorities = {
            job: self.shares.compute_priority(job.spec.user, bonus)
            for job, bonus in self._bonuses.items()
            if job.ledger.pending
        }
        locality_margin = LOCALITY_SECONDS * self.shares.slots_per_user
        skipped: deque[SiteJob] = deque()
        excluded = []
        for job in sorted(priorities, key=priorities.__getitem__):
            while skipped and priorities[skipped[0]] + locality_margin <= priorities[job]:
                yield skipped.popleft(), True
            if not (self.is_contended and job.is_confined):
                yield job, False
                skipped.append(job)
            elif job.is_running_on(worker.name) or self._has_vacancy(job, worker):
                yield job, True
            else:
                excluded.append(job)
        for job in (*skipped, *excluded):
            yield job, True

    def _has_vacancy(self, job: SiteJob, worker: Child) -> bool:
        return len(job.ledger.holders) * worker.slot_count < CONFINED_SLOTS_PER_SHARE * self.shares.slots_per_user

    def _compute_bonus(self, job: SiteJob, smallest_seconds: float) -> float:
        if job.is_starved:
            return STARVED_JOB_BONUS_SECONDS
        if job.is_short:
            return SHORT_JOB_BONUS_SECONDS
        if job.total_seconds > SIZE_CLASS_RATIO * smallest_seconds:
            return -LOCALITY_SECONDS
        return ENDING_JOB_BONUS_SECONDS * (job.pending_seconds < ENDING_JOB_BONUS_SECONDS * self.shares.slots_per_user)


def mark_starved_jobs(jobs: Collection[SiteJob], slot_count: int, now: float) -> None:
    round_seconds = sum(job.chunk_seconds for job in jobs) / max(1, slot_count)
    starved_before = now - max(MIN_STARVATION_SECONDS, round_seconds / MAX_STARVED_SLOT_FRACTION)
    for job in jobs:
        # Large outputs wait for credits, so one more chunk would not bring the next view forward.
        has_next_view = job.has_large_partials and bool(job.ledger.holders or job.ledger.received)
        job.is_starved = not job.packet_count and job.issued_at < starved_before and not has_next_view
