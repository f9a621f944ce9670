"""The scheduling state of one job that a master and a sub-master have in common."""

import math
from collections import defaultdict

from pyroaring import BitMap

from livehist.control.ledger import Ledger
from livehist.model.job_directives import JobDirective
from livehist.model.job_reports import Backlog
from livehist.model.queries import Job
from livehist.model.subchunks import Division, get_shares, select_subchunks, to_array
from livehist.scheduling import constants
from livehist.scheduling.chunk_table import ChunkTable
from livehist.scheduling.estimator import Estimator

_EMPTY_BACKLOG = Backlog()


class PlannedJob:
    """`planned` has the chunks that each child should run. It gets those that are pending.

    `recalled` has the chunks in each child's queue that are planned for another. `non_local` are the planned chunks
    that their child reads from another node. With `fits_column_cache`, the job's data was read recently and fits in
    the column caches, so partners have probably cached it, or will use it again.
    """

    def __init__(self, spec: Job) -> None:
        self.spec = spec
        self.ledger = Ledger(self._apply_division)
        self.estimator = Estimator()
        self.table = ChunkTable()
        self.priority = 1.0
        # Corrects `priority` for the site's first sample, until the leader has had time to account for that.
        self.priority_factor, self.factor_deadline = 1.0, -math.inf
        self.withheld_seconds = 0.0  # For which its packets waited for full workers, since its last events.
        self.issued_at, self.issued_seconds = -math.inf, 1.0  # Of its last packet at the site.
        self.used_seconds = 0.0  # Its slot time so far. Known only to the leader.
        # Also known only to the leader: when a chunk last ended or else the job began, and `used_seconds` at that time.
        self.progressed_at, self.progress_seconds = math.inf, 0.0
        self.planned: defaultdict[str, BitMap] = defaultdict(BitMap)
        self.recalled: dict[str, BitMap] = {}
        self.non_local = BitMap()
        self.congested = BitMap()  # As of the last plan. See `CongestedRoots`.
        self.is_concentrated = self.has_turn = False  # As its last grant was.
        # These three are known only to the leader. See `SiteRotation`.
        self.turn_site, self.turn_deadline = "", -math.inf
        self.confinement_factor = 1.0  # Its sites with planned chunks, per site that has some now.
        self.deferred_sites: set[str] = set()  # Those whose last directive was too full for its refill.
        self.fits_column_cache = False
        self.miss_seconds_per_weight = 0.0  # Of a chunk that leaves the worker with its cached steps.

    @property
    def unfinished_count(self) -> int:
        return len(self.ledger.owned) - len(self.ledger.claimed) - len(self.ledger.received)

    @property
    def is_short(self) -> bool:
        """Whether it preempts long jobs."""
        return self.priority * self.priority_factor > constants.SHORT_JOB_PRIORITY

    @property
    def site_priority(self) -> float:
        """A confined job gets its whole share at fewer sites. That does not make it short."""
        return min(self.priority * self.confinement_factor, max(self.priority, constants.SHORT_JOB_PRIORITY))

    def estimate_remaining_seconds(self) -> float:
        """Return the slot time that the job still needs. That of a run grows while it exceeds its estimate."""
        chunk_count = float(self.unfinished_count)
        if subchunks := select_subchunks(self.ledger.owned) - self.ledger.claimed - self.ledger.received:
            chunk_count += float(get_shares(to_array(subchunks)).sum()) - len(subchunks)
        seconds = chunk_count * self.table.mean_weight * self.estimator.mean_seconds_per_weight
        return max(seconds, sum(self.get_backlog(name).started_seconds for name in self.ledger.holders))

    def compute_starved_seconds(self, max_slot_seconds: float, now: float) -> float:
        """Return for how long no chunk has ended, unless none is queued or the job has had `max_slot_seconds` since."""
        has_queued = any(self.get_backlog(name).queued for name in self.ledger.holders)
        is_starved = has_queued and self.used_seconds - self.progress_seconds < max_slot_seconds
        return max(0.0, now - self.progressed_at) if is_starved else 0.0

    def is_working(self, child: str) -> bool:
        holder = self.ledger.holders.get(child)
        return holder is not None and bool(holder.unconfirmed or holder.reported.working)

    def get_backlog(self, child: str) -> Backlog:
        holder = self.ledger.holders.get(child)
        return _EMPTY_BACKLOG if holder is None else holder.reported.backlog or _EMPTY_BACKLOG

    def compute_waiting(self) -> BitMap:
        """Return the unfinished chunks whose readers wait too long for their source. See `Backlog.waiting`."""
        waiting = BitMap().union(*filter(None, (self.get_backlog(name).waiting for name in self.ledger.holders)))
        return waiting and (waiting & self.ledger.owned) - self.ledger.claimed - self.ledger.received

    def compute_unfinished(self, child: str) -> BitMap:
        holder = self.ledger.holders.get(child)
        return BitMap() if holder is None else (holder.held - holder.reported.finished) & self.ledger.owned

    def compute_queued(self, child: str) -> BitMap:
        """Return the chunks that `child` holds and had not started at its last report."""
        if (holder := self.ledger.holders.get(child)) is None:
            return BitMap()
        return self.get_backlog(child).queued.union(*(chunks for _, chunks in holder.unconfirmed)) & self.ledger.owned

    def compute_assignable(self, child: str) -> BitMap:
        return self.planned[child] & self.ledger.pending

    def complete_job_directive(self, child: str, job_directive: JobDirective) -> None:
        if self.is_working(child):
            job_directive.estimate, job_directive.fits_column_cache = self.estimator.reference, self.fits_column_cache
            if child in self.recalled:
                job_directive.recalled = self.recalled[child] & self.compute_queued(child) or None

    def _apply_division(self, division: Division) -> None:
        """Subchunks inherit the placement of their chunk."""
        for chunks in (*self.planned.values(), self.non_local):
            division.replace_chunks(chunks)
