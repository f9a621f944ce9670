"""The costs that the leader remembers across a user's edits of an analysis."""

import heapq
import math
from collections.abc import Hashable, Iterable, Mapping
from dataclasses import dataclass, field
from operator import attrgetter, itemgetter

import numpy as np
from cachetools import LRUCache
from msgspec.structs import replace
from numpy.typing import NDArray
from pyroaring import BitMap

from livehist.model.chunks import Chunk, ChunkPlan
from livehist.model.file_table import hash_name
from livehist.model.job_directives import Estimate
from livehist.model.queries import Usage
from livehist.scheduling.estimator import DEFAULT_ESTIMATE, Estimator

MAX_ANALYSIS_COUNT = 1000
MAX_INPUT_COUNT = 100
MAX_ESTIMATES_PER_ANALYSIS = 3
MAX_FILES_PER_ANALYSIS = 1000


@dataclass(slots=True)
class AnalysisCosts:
    """`cost_factors` has the names of the files whose chunks took several times their estimate."""

    estimates: dict[str, Estimate] = field(default_factory=dict)  # By job ID.
    cost_factors: dict[str, float] = field(default_factory=dict)
    version: int = 0  # It increases when `cost_factors` gains a file.
    _name_hashes: NDArray[np.uint64] | None = None  # Of `cost_factors`.

    def select_estimate(self) -> Estimate:
        """Return the lowest recent estimate. An overestimate would move chunks that are cheaper to process locally."""
        return min(self.estimates.values(), key=attrgetter("seconds_per_weight"), default=DEFAULT_ESTIMATE)

    def select_costly_chunks(self, plan: ChunkPlan, chunks: BitMap) -> BitMap:
        if not (self.cost_factors and chunks):
            return BitMap()
        if self._name_hashes is None:
            self._name_hashes = np.fromiter(map(hash_name, self.cost_factors), np.uint64)
        return plan.select_by_name(chunks, self._name_hashes)

    def select_cost_factors(self, chunks: Iterable[Chunk]) -> dict[str, float]:
        names = (chunk.file.name for chunk in chunks) if self.cost_factors else ()
        return {name: self.cost_factors[name] for name in names if name in self.cost_factors}

    def update_costs(self, job_id: str, estimator: Estimator, is_typical: bool = True) -> None:
        """Unless the recent chunks of the job are typical, its earlier rates stay."""
        estimate = estimator.estimate if is_typical else self.estimates.get(job_id, estimator.estimate)
        self._add_estimate(job_id, replace(estimate, is_measured=False, partial_bytes=estimator.partial_bytes))

    def update_factors(self, cost_factors: Mapping[str, float]) -> None:
        if not cost_factors.keys() <= self.cost_factors.keys():
            self._name_hashes = None
            self.version += 1
        self.cost_factors.update(cost_factors)
        if len(self.cost_factors) > MAX_FILES_PER_ANALYSIS:
            self.cost_factors = dict(heapq.nlargest(MAX_FILES_PER_ANALYSIS, self.cost_factors.items(), itemgetter(1)))

    def record_failure(self, job_id: str, usage: Usage, chunk_weight: float) -> None:
        """Failed chunks give a lower bound. Without it, each edit of a slow, failing analysis would preempt others."""
        estimate, seconds = self.select_estimate(), usage.cpu_seconds - usage.startup_seconds
        if seconds > estimate.seconds_per_weight * (weight := max(1, usage.chunk_count) * chunk_weight) > 0:
            self._add_estimate(job_id, replace(estimate, seconds_per_weight=seconds / weight))

    def _add_estimate(self, job_id: str, estimate: Estimate) -> None:
        self.estimates[job_id] = estimate
        if len(self.estimates) > MAX_ESTIMATES_PER_ANALYSIS:
            del self.estimates[next(iter(self.estimates))]


class CostHistory:
    """An edit changes the digest of the code, so an analysis is identified by its user and query name."""

    def __init__(self) -> None:
        self._costs: LRUCache[tuple[str, str], AnalysisCosts] = LRUCache(MAX_ANALYSIS_COUNT)
        self._read_bytes: LRUCache[Hashable, dict[str, float]] = LRUCache(MAX_INPUT_COUNT)  # Of two jobs, by ID.

    def get_costs(self, user: str, query_name: str) -> AnalysisCosts:
        return self._costs.setdefault((user, query_name), AnalysisCosts())

    def record_read_bytes(self, input_key: Hashable, job_id: str, byte_count: float) -> None:
        bytes_by_job = self._read_bytes.setdefault(input_key, {})
        bytes_by_job[job_id] = byte_count
        if len(bytes_by_job) > 2:
            del bytes_by_job[next(iter(bytes_by_job))]

    def get_other_read_bytes(self, input_key: Hashable, job_id: str) -> float:
        """Return what the last other job over that input reads in total, or infinity without one."""
        bytes_by_job = self._read_bytes.get(input_key, {})
        return next((bytes_by_job[key] for key in reversed(bytes_by_job) if key != job_id), math.inf)
