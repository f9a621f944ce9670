"""Decides when each job's plan is revised, and tracks the load that the plans put on each child."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import Generic, NamedTuple, TypeVar

from pyroaring import BitMap

from livehist.control.parent import Child
from livehist.scheduling import constants
from livehist.scheduling.candidate import Candidate
from livehist.scheduling.job import PlannedJob
from livehist.scheduling.placement import Placement
from livehist.scheduling.replicas import ReplicaBalancer

# Pulls wait while jobs are planned. The unit is the time to examine one child, about 20 microseconds.
BUDGET_PER_TICK = 200
MAX_DEBT_TICKS = 10
COST_PER_PLAN = 6
COST_PER_STEP = 3
CHUNKS_PER_COST = 500
MAX_CHUNK_COST = 40  # Sums over more chunks are sampled.
BACKLOGS_PER_COST = 25
MAX_SAMPLED_BACKLOGS = 40  # Per child.
CHILDREN_PER_INTERVAL = 25
MAX_JOB_FACTOR = 5.0  # Of the interval between a job's plans.
CONCENTRATED_DELAY_SECONDS = 15.0
TURN_PLAN_SECONDS = 4.0
MAX_URGENCY_FACTOR = 30.0  # Between the waits of any two due jobs.
BUSY_SECONDS = 0.5  # A job with less work per slot counts as a fraction of a job in the load of a child.

J = TypeVar("J", bound=PlannedJob)


class Stragglers(NamedTuple):
    """`overdue` chunks are late at each of their holders. `duplicates` has (child, chunks) to assign as well."""

    overdue: BitMap
    duplicates: list[tuple[str, BitMap]]


def build_candidate(child: Child, local: BitMap, nearby: BitMap, now: float, delay_seconds: float = 0.0) -> Candidate:
    is_responsive = child.is_responsive(now)
    silent_seconds = 0.0 if is_responsive else now - child.last_received_at
    return Candidate(child.name, child.slot_count, local, nearby, delay_seconds + silent_seconds, is_responsive)


class Planner(Generic[J]):
    """`is_cross_site` says that the children are sites, not workers."""

    def __init__(self, is_cross_site: bool) -> None:
        self._is_cross_site = is_cross_site
        self._max_copy_count = 3 if is_cross_site else 2  # A second site may have read from the stalled replica.
        self._budget = BUDGET_PER_TICK
        self._due_times: dict[J, float] = {}
        self._requested_jobs: set[J] = set()  # Those whose next plan is not optional.
        self._waiting_jobs: set[J] = set()  # Those whose last plan had no chunks.
        self._overdue_times: dict[J, float] = {}  # Since when each job has had overdue chunks.
        self._planned_at = -math.inf
        self._loaded_children: dict[J, list[str]] = {}  # Those at which each job has an entry in `_backlogs`.
        self._backlogs: defaultdict[str, dict[J, float]] = defaultdict(dict)  # By child: each job's seconds per slot.

    def request_plan(self, job: J, due_at: float, is_optional: bool = False) -> None:
        """An optional plan could only balance the children better, like a periodic one."""
        if not is_optional:
            self._requested_jobs.add(job)
        self._due_times[job] = min(due_at, self._due_times.get(job, due_at))

    def has_job(self, job: J) -> bool:
        return job in self._due_times

    def remove_job(self, job: J) -> None:
        self._due_times.pop(job, None)
        self._requested_jobs.discard(job)
        self._waiting_jobs.discard(job)
        self._overdue_times.pop(job, None)
        self._take_backlogs(job)

    @property
    def may_borrow(self) -> bool:
        """Whether a job may be planned between ticks, at the expense of the next two."""
        return self._budget > -2 * BUDGET_PER_TICK

    def iter_due_jobs(self, now: float, is_full: bool = False) -> Iterator[J]:
        """Yield the jobs to plan in this tick. If too many are due, those with a high priority wait less.

        While every worker has many jobs, none can become idle, so optional plans of long jobs are rare. So
        are those of concentrated jobs while the site `is_full`.
        """
        interval = constants.MAX_PLAN_INTERVAL_SECONDS
        saturation = min(map(len, self._backlogs.values()), default=0) / constants.SATURATED_JOB_COUNT
        allows_optional = self._is_cross_site or saturation <= 1 or now >= self._planned_at + interval * saturation
        optional_due_at = now - CONCENTRATED_DELAY_SECONDS * is_full
        urgencies = {
            job: (now - due_at + interval) * self._compute_urgency_factor(job)
            for job, due_at in self._due_times.items()
            if due_at <= now
            if (allows_optional and (due_at <= optional_due_at or not job.is_concentrated))
            or job in self._requested_jobs
            or job.is_short
        }
        # The first plans of a burst of jobs must not leave the others without any for long.
        self._budget = min(0, max(self._budget, -MAX_DEBT_TICKS * BUDGET_PER_TICK)) + BUDGET_PER_TICK
        for job in sorted(urgencies, key=urgencies.__getitem__, reverse=True):
            if self._budget <= 0:
                break
            self._due_times[job], self._planned_at = now + interval, now
            yield job

    def plan_job(
        self,
        job: J,
        candidates: Sequence[Candidate],
        readable: BitMap,
        overdue_by_child: Mapping[str, BitMap],
        now: float,
        replicas: ReplicaBalancer | None = None,
    ) -> Stragglers:
        """Update `job.planned` and `job.recalled`."""
        own_backlogs = self._take_backlogs(job)
        for candidate in candidates:
            backlogs = self._backlogs[candidate.name]
            own_seconds = max(own_backlogs.get(candidate.name, 0.0), BUSY_SECONDS)
            self._budget -= min(len(backlogs), MAX_SAMPLED_BACKLOGS) // BACKLOGS_PER_COST
            scale = max(1.0, len(backlogs) / MAX_SAMPLED_BACKLOGS)
            for other, seconds in itertools.islice(backlogs.items(), MAX_SAMPLED_BACKLOGS):
                candidate.other_seconds += scale * seconds
                candidate.load += scale * min(1.0, seconds / BUSY_SECONDS)
                candidate.contention += scale * min(seconds / own_seconds, other.priority / job.priority)
        placement = Placement(job, candidates, readable, self._is_cross_site)
        placement.update_plan(2 * len(candidates) // max(1, len(self._due_times)), replicas, now)
        self._budget -= min(job.unfinished_count // CHUNKS_PER_COST, MAX_CHUNK_COST)
        self._budget -= COST_PER_PLAN + len(candidates) + COST_PER_STEP * placement.step_count
        for candidate in (loaded := [item for item in candidates if item.slot_seconds]):
            self._backlogs[candidate.name][job] = candidate.slot_seconds / candidate.slot_count
        self._loaded_children[job] = [item.name for item in loaded]
        finish_times = [item.finish_seconds for item in candidates if item.planned or item.started]
        self._requested_jobs.discard(job)
        (self._waiting_jobs.discard if finish_times else self._waiting_jobs.add)(job)
        # A report or a change of members that needs a plan requests one, so periodic plans can be rare among many jobs.
        job_factor = min(len(self._due_times) / constants.SATURATED_JOB_COUNT, MAX_JOB_FACTOR) if finish_times else 1.0
        self._due_times[job] = now + min(
            constants.MAX_PLAN_INTERVAL_SECONDS * max(1.0, job_factor, len(candidates) / CHILDREN_PER_INTERVAL),
            max(finish_times, default=math.inf) / constants.PLANS_PER_FINISH_TIME,
            constants.WORKER_MOVE_SECONDS if placement.waiting and job.is_short else math.inf,
        )
        if job.has_turn:  # Many other jobs fill any gap that it leaves.
            self._due_times[job] = now + TURN_PLAN_SECONDS
        overdue, replicable = self._find_overdue_chunks(job, overdue_by_child)
        if not overdue:
            self._overdue_times.pop(job, None)
            return Stragglers(overdue, self._duplicate_waiting_chunks(job, placement, readable))
        allows_busy = now - self._overdue_times.setdefault(job, now) > constants.STALL_TIMEOUT_SECONDS
        replicable &= readable
        duplicates = list(placement.iter_duplicates(replicable, allows_busy)) if replicable else []
        return Stragglers(overdue, duplicates or self._duplicate_waiting_chunks(job, placement, readable - overdue))

    def _take_backlogs(self, job: J) -> dict[str, float]:
        return {name: self._backlogs[name].pop(job) for name in self._loaded_children.pop(job, ())}

    def _duplicate_waiting_chunks(self, job: J, placement: Placement, readable: BitMap) -> list[tuple[str, BitMap]]:
        """A worker that has run out of chunks takes back those that its readers wait for, or that cost it little."""
        waiting = ((placement.waiting | placement.select_cheap_reads()) & readable) - job.ledger.duplicated
        return list(placement.iter_local_duplicates(waiting)) if waiting and job.spec.options.speculation else []

    def _compute_urgency_factor(self, job: J) -> float:
        return 1.0 if job in self._waiting_jobs else min(max(1.0, math.sqrt(job.priority)), MAX_URGENCY_FACTOR)

    def _find_overdue_chunks(self, job: J, overdue_by_child: Mapping[str, BitMap]) -> tuple[BitMap, BitMap]:
        """Return the chunks that are overdue at all their holders, and those of them that may get another holder."""
        ledger = job.ledger
        overdue = (BitMap().union(*overdue_by_child.values()) & ledger.owned) - ledger.received
        if not overdue or not job.spec.options.speculation:
            return BitMap(), BitMap()
        holder_counts: defaultdict[int, int] = defaultdict(int)
        for name, holder in ledger.holders.items():
            overdue -= holder.held - overdue_by_child[name]
            for index in holder.held & overdue:
                holder_counts[index] += 1
        return overdue, BitMap(index for index in overdue if holder_counts[index] < self._max_copy_count)
