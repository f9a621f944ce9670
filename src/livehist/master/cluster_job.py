"""The master's scheduling state for one job."""

import copy
import math
from collections.abc import Hashable
from weakref import WeakKeyDictionary

from pyroaring import BitMap

from livehist.control.flushing import SMALL_PARTIAL_BYTES
from livehist.master.availability import Availability
from livehist.master.job_times import JobTimes
from livehist.master.startup_errors import StartupErrors
from livehist.model.chunks import ChunkPlan
from livehist.model.plan_rows import MAX_CHUNK_COUNT
from livehist.model.queries import Job, Usage
from livehist.model.subchunks import Division, find_division, select_descendants, select_subchunks
from livehist.scheduling.chunk_table import ChunkTable
from livehist.scheduling.deliveries import DeliveryTimes
from livehist.scheduling.history import AnalysisCosts
from livehist.scheduling.job import PlannedJob
from livehist.scheduling.replicas import ReplicaBalancer

MAX_WEIGHTED_CHUNKS = 100_000  # The next ones in index order, which bounds the search for costly files.
MAX_UNSAMPLED_SECONDS = 7.0
MAX_CACHED_RECORD_BYTES = 1000  # Larger records consist of cluster boundaries, which a site does not need.

_EMPTY_PLAN = ChunkPlan({})
_ALL_CHUNKS = BitMap(range(MAX_CHUNK_COUNT))
_TABLES = WeakKeyDictionary[ChunkPlan, ChunkTable]()


class ClusterJob(PlannedJob):
    """Until `set_plan`, sites keep their unsaved chunks, but get no grants and deliver no batches.

    With `selected` chunks, it skips all others.
    """

    def __init__(
        self, spec: Job, saved: BitMap, usage: Usage, query_name: str = "", selected: BitMap | None = None
    ) -> None:
        super().__init__(spec)
        self.query_name = query_name
        self.plan = _EMPTY_PLAN
        self.usage = usage
        chunks, self._saved_subchunks = _ALL_CHUNKS.copy(), select_subchunks(saved | (selected or saved))
        self._selected = selected
        find_division(chunks, self._saved_subchunks).replace_chunks(chunks)
        self.ledger.add_chunks(chunks - saved)
        self.availability = Availability(self.plan)
        self.costs = AnalysisCosts()
        self._costs_version, self._costly_chunks = 0, BitMap()  # Those whose factor is in `table`.
        self.deliveries = DeliveryTimes()
        self.replicas = ReplicaBalancer(self)
        self.times = JobTimes()
        self.recorded_stages: set[str] = set()
        self.saved_at = -math.inf  # When its submission became durable.
        self.delivered_at = -math.inf  # Of its last batch, or else its start.
        self.finish_seconds = math.inf  # Until its last chunk ends, according to the latest plan.
        self.unloggable_since = math.inf  # No site with workers has been able to log a batch since then.
        self.startup_errors = StartupErrors()
        self.is_ending = False

    @property
    def has_plan(self) -> bool:
        return self.plan is not _EMPTY_PLAN

    @property
    def input_key(self) -> Hashable:
        """Equal for jobs that read the same chunks."""
        return *self.spec.metadata_by_dataset, self.plan.undivided_count, self.plan.total_event_count

    @property
    def has_succeeded(self) -> bool:
        """Whether any chunk has produced outputs."""
        return self.estimator.has_samples or self.unfinished_count < len(self.plan.all_chunks)

    @property
    def has_attempts(self) -> bool:
        """Whether a site holds an unfinished chunk."""
        return any(map(self.compute_unfinished, self.ledger.holders))

    @property
    def has_all_readable_batches(self) -> bool:
        return (self.ledger.owned - self.ledger.received).issubset(self.availability.blocked)

    def awaits_turn_end(self, now: float) -> bool:
        """Return whether it needs no flush order, since a site flushes small outputs when the job's turn ends."""
        is_recent = self.has_turn and now < self.delivered_at + MAX_UNSAMPLED_SECONDS
        is_small = self.estimator.partial_bytes < SMALL_PARTIAL_BYTES
        return is_recent and is_small and bool(self.ledger.pending) and not self.is_ending

    def may_time_out(self, now: float) -> bool:
        return now - self.saved_at >= self.spec.options.unavailable_timeout

    def explain_unreadable(self) -> dict[str, BitMap]:
        """Return, by reason, the unfinished chunks that wait for a readable replica."""
        unfinished = self.ledger.owned - self.ledger.claimed - self.ledger.received
        return self.availability.explain_missing(
            (unfinished & self.availability.blocked) - self.availability.failures.skipped
        )

    def select_cacheable_chunks(self, chunks: BitMap) -> BitMap:
        """Return those of `chunks` that a grant can take from the plan as they are."""
        if self.plan.mean_record_bytes > MAX_CACHED_RECORD_BYTES:
            return BitMap()
        chunks = self.availability.select_unrestricted_chunks(chunks - select_subchunks(chunks))
        return chunks - self.costs.select_costly_chunks(self.plan, chunks)

    def apply_cost_factors(self) -> None:
        """Add the files that `costs` has gained to `table`, so that their chunks are the first to move."""
        if self._costs_version != self.costs.version:
            self._costs_version = self.costs.version
            chunks = self.ledger.owned[:MAX_WEIGHTED_CHUNKS] | select_subchunks(self.ledger.owned)
            if added := self.costs.select_costly_chunks(self.plan, chunks) - self._costly_chunks:
                self._costly_chunks |= added
                self.table.add_chunks(self.plan.build_chunks(added), self.costs.cost_factors)

    def set_plan(self, plan: ChunkPlan) -> None:
        """The job's own `plan` then has every subchunk that is saved or that a site has reported."""
        self.plan = plan.divide_chunks(find_division(plan.all_chunks, self._saved_subchunks | self.ledger.owned))
        self.availability = Availability(self.plan, self.spec.profile)
        if self._selected is not None:
            self.availability.failures.skip_chunks(
                self.plan.all_chunks - select_descendants(self.plan.all_chunks, self._selected)
            )
        self.ledger.remove_chunks(self.ledger.owned - self.plan.all_chunks)
        if plan not in _TABLES:
            _TABLES[plan] = ChunkTable()
            _TABLES[plan].set_event_counts(plan.compute_event_counts())
        self.table = copy.copy(_TABLES[plan])

    def _apply_division(self, division: Division) -> None:
        super()._apply_division(division)
        if self.has_plan:
            self.plan = self.plan.divide_chunks(division)
            self.availability.set_divided_plan(self.plan, division)
