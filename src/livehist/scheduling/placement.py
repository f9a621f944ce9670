"""The placement rule: a chunk is assigned, moved or duplicated only if that lowers its estimated finish time.

A master applies it to sites, and a sub-master to workers.
"""

import itertools
import math
import statistics
from collections.abc import Iterator, Mapping, Sequence
from operator import attrgetter, or_
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from livehist.scheduling import constants
from livehist.scheduling.candidate import Candidate
from livehist.scheduling.chunk_table import MAX_EXAMINED_CHUNKS
from livehist.scheduling.duplicates import iter_duplicates
from livehist.scheduling.job import PlannedJob
from livehist.scheduling.replicas import ReplicaBalancer

MIN_STEP_LIMIT = 20

Floats = NDArray[np.float64]
T = TypeVar("T", float, Floats)

_get_finish_seconds = attrgetter("finish_seconds")


class Placement:
    """One revision of the plan of `job`. Only the chunks in `readable` are planned."""

    def __init__(self, job: PlannedJob, candidates: Sequence[Candidate], readable: BitMap, is_cross_site: bool) -> None:
        self.step_count = 0  # Attempts to move chunks.
        self.waiting = job.compute_waiting()
        self._job = job
        self._hosted, self._has_balanced_replicas = BitMap(), False  # See `ReplicaBalancer`.
        self._candidates = candidates
        self._targets = [candidate for candidate in candidates if candidate.is_responsive]
        self._move_seconds = constants.SITE_MOVE_SECONDS if is_cross_site else constants.WORKER_MOVE_SECONDS
        ledger, estimate = job.ledger, job.estimator.estimate
        self._queued = {name: job.compute_queued(name) for name in ledger.holders}
        begun = ledger.received.union(*(holder.held - self._queued[name] for name, holder in ledger.holders.items()))
        self._unstarted, self._readable = ledger.owned - begun, readable
        for candidate in candidates:
            candidate.slowdown = job.estimator.estimate_slowdown(candidate.name)
            if candidate.name in self._queued:
                candidate.started = job.compute_unfinished(candidate.name) - self._queued[candidate.name]
                candidate.record_backlog(job.get_backlog(candidate.name))
        self._seconds_per_weight = estimate.seconds_per_weight
        self._link_seconds_per_weight = self._transfer_seconds_per_weight = estimate.transfer_seconds_per_weight
        chunks_per_weight = len(self._unstarted) / max(1.0, job.table.sum_sizes(self._unstarted))
        self._expects_hits = job.fits_column_cache and not is_cross_site
        if self._expects_hits:  # A partner only checks that the file is unchanged. A miss pays for later queries.
            self._transfer_seconds_per_weight = constants.TRANSFER_SECONDS_PER_CHUNK * chunks_per_weight
        self._read_seconds_per_weight = self._transfer_seconds_per_weight  # At the reader; the former at the source.
        if is_cross_site:
            self._read_seconds_per_weight += job.estimator.cross_site_wait_seconds * chunks_per_weight
        if not estimate.is_measured:
            self._seconds_per_weight = max(self._seconds_per_weight, self._estimate_from_started_chunks())
        self._is_cpu_bound = self._seconds_per_weight > constants.SLOWDOWN_FACTOR * self._link_seconds_per_weight
        if is_cross_site:
            self._link_seconds_per_weight = job.estimator.link_seconds_per_weight
        self._is_cross_site = is_cross_site
        # Whatever slows a machine's executors slows its file service too, so it then gains nothing by serving a chunk.
        self._is_serving_costlier = (
            estimate.is_measured and self._transfer_seconds_per_weight > self._seconds_per_weight
        )

    def update_plan(
        self, max_step_count: int = MIN_STEP_LIMIT, replicas: ReplicaBalancer | None = None, now: float = 0.0
    ) -> None:
        job = self._job
        if unplanned := self._restore_plan():
            self._place_chunks(self._place_whole_packets(unplanned) if job.is_concentrated else unplanned)
        if replicas is not None:
            if replicas.is_due(bool(unplanned), now):
                self._balance_replicas(replicas, now)
            self._hosted = BitMap() if self._is_cpu_bound else replicas.hosted
        self._balance_candidates(max_step_count)
        job.planned.clear()
        job.planned.update((item.name, chunks) for item in self._candidates if (chunks := item.planned | item.started))
        recalled = {name: (queued & self._unstarted) - job.planned[name] for name, queued in self._queued.items()}
        job.recalled = {name: chunks for name, chunks in recalled.items() if chunks}

    def iter_duplicates(self, overdue: BitMap, allows_busy: bool) -> Iterator[tuple[str, BitMap]]:
        local_only = overdue if self._is_serving_costlier else BitMap()
        local_only = local_only.difference(BitMap(), *(item.stalled for item in self._candidates))
        local_only |= overdue & self._job.congested if self._is_cross_site else BitMap()
        local_only |= overdue & self.waiting  # A further reader would only wait behind the first, and delay others.
        return iter_duplicates(self._job, self._targets, overdue, local_only, self._seconds_per_weight, allows_busy)

    def iter_local_duplicates(self, chunks: BitMap) -> Iterator[tuple[str, BitMap]]:
        return iter_duplicates(self._job, self._targets, chunks, chunks, self._seconds_per_weight, allows_busy=False)

    def select_cheap_reads(self) -> BitMap:
        """Return the last chunks of readers that would need less time to process them than a late read takes."""
        job, chunks = self._job, BitMap()
        if self._is_cross_site or not (job.is_short and job.non_local):
            return chunks
        max_weight = (2 * self._move_seconds - job.estimator.flush_seconds) / self._seconds_per_weight
        for unfinished in map(job.compute_unfinished, job.ledger.holders):
            if unfinished.intersect(job.non_local) and job.table.sum_weights(unfinished) < max_weight:
                chunks |= unfinished & job.non_local
        return chunks

    def _estimate_from_started_chunks(self) -> float:
        """Before any chunk has finished, the time for which the first ones have run is the only evidence."""
        rates = [
            self._job.get_backlog(item.name).started_seconds / self._job.table.sum_weights(item.started)
            for item in self._candidates
            if item.started
        ]
        return statistics.median_low(rates or [0.0])

    def _restore_plan(self) -> BitMap:
        """Leave chunks where they are planned or else queued, if they are readable there. Return the others."""
        job, unplanned = self._job, self._unstarted & self._readable
        job.non_local &= job.ledger.owned
        previous: Mapping[str, BitMap]
        for previous in (job.planned, self._queued):
            for candidate in self._candidates:
                if (chunks := previous.get(candidate.name)) and (chunks := (chunks & unplanned) - candidate.excluded):
                    chunks -= chunks - candidate.local - job.non_local
                    unplanned -= chunks
                    self._add_chunks(candidate, chunks)
        served = job.non_local & self._unstarted
        for candidate in self._candidates:
            serving_seconds = job.table.sum_sizes(served & candidate.local) * self._transfer_seconds_per_weight
            candidate.add_slot_seconds(
                job.get_backlog(candidate.name).started_seconds + serving_seconds * candidate.slowdown
            )
        return unplanned

    def _place_whole_packets(self, chunks: BitMap) -> BitMap:
        """Give one packet of local `chunks` to each of the least loaded candidates. Return the remaining chunks."""
        table = self._job.table
        for candidate in sorted(
            self._targets, key=lambda item: item.other_seconds + item.slot_seconds / item.slot_count
        ):
            if not chunks:
                break
            if not candidate.is_slow and (local := chunks & candidate.local):
                weight = (
                    constants.PACKET_SECONDS * candidate.slot_count / (self._seconds_per_weight * candidate.slowdown)
                )
                self._add_chunks(candidate, BitMap(table.take_prefix(table.sort_by_weight(local, math.inf), weight)))
                chunks = chunks - candidate.planned
        return chunks

    def _place_chunks(self, chunks: BitMap) -> None:
        """Equalize finish times with local chunks. A chunk that is local nowhere goes to a partner, if it has one."""
        stored, shared = BitMap(), BitMap()
        for candidate in self._candidates:
            shared |= stored & candidate.local
            stored |= chunks & candidate.local
        if (orphaned := chunks - stored) and not self._is_cross_site:
            for candidate, part in self._divide_among_partners(orphaned).items():
                self._add_chunks(candidate, part)
                orphaned -= part
        options = {}
        for candidate in self._candidates:
            self._add_chunks(candidate, (chunks & candidate.local) - shared)
            if choices := (shared & candidate.local) | (orphaned - candidate.excluded):
                options[candidate] = choices
        shared |= orphaned

        def estimate_max_finish(item: Candidate) -> tuple[float, str]:
            return item.finish_seconds + self._estimate_slot_seconds(item, options[item]) / item.slot_share, item.name

        # The candidate with the least data chooses first, since it is the most likely to become idle.
        ordered = sorted(options, key=estimate_max_finish)
        later_options: list[BitMap] = list(itertools.accumulate(map(options.__getitem__, ordered[:0:-1]), or_))
        finish_times = np.array([item.finish_seconds for item in ordered])
        speeds = np.array([self._compute_speed(item) for item in ordered])
        for index, candidate in enumerate(ordered):
            optional = options[candidate] & shared & later_options.pop() if later_options else BitMap()
            if choices := options[candidate] & shared:
                level = _compute_level(finish_times[index:], speeds[index:], self._job.table.sum_weights(shared))
                self._add_chunks(candidate, choices - optional)
                weight = (level - candidate.finish_seconds) * speeds[index]
                self._add_chunks(candidate, self._job.table.select_affine(optional, candidate.name, weight))
                shared -= candidate.planned

    def _balance_replicas(self, replicas: ReplicaBalancer, now: float) -> None:
        self._has_balanced_replicas = True
        for source, target, chunks in replicas.list_moves(self._candidates, now):
            source.planned -= chunks
            source.add_slot_seconds(-self._estimate_slot_seconds(source, chunks))
            self._add_chunks(target, chunks)

    def _balance_candidates(self, max_step_count: int) -> None:
        """Move chunks away from the candidate that finishes last, until no move gains time.

        A busy worker gets its part of a concentrated job with a later grant.
        """
        sources = [candidate for candidate in self._candidates if candidate.planned]
        if not sources or not self._targets or len(self._candidates) == 1:
            return
        idle_targets = [item for item in self._targets if item.load < 1] if self._job.is_concentrated else self._targets
        if not idle_targets and not (sources := [item for item in sources if item.is_impaired]):
            return
        speeds = [self._compute_speed(item) for item in self._candidates]
        level = statistics.fmean(map(_get_finish_seconds, self._candidates), speeds)
        # The later plans of a long job can continue the work.
        max_step_count = min(max(int(max_step_count / max(1.0, level)), MIN_STEP_LIMIT), 2 * len(self._candidates))
        while sources and self.step_count < max_step_count:
            self.step_count += 1
            source = max(sources, key=_get_finish_seconds)
            targets = self._targets if source.is_impaired else idle_targets
            earliest = min(targets, key=self._rank_target)
            if source.finish_seconds < self._add_tolerance(earliest.finish_seconds):
                return
            if not any(self._move_chunks(source, *move, level) for move in self._iter_moves(source, earliest, targets)):
                sources.remove(source)

    def _iter_moves(
        self, source: Candidate, earliest: Candidate, targets: list[Candidate]
    ) -> Iterator[tuple[Candidate, BitMap]]:
        """Yield (target, chunks) in order of preference: a replica, a partner, and `earliest` as a last resort."""
        replicas = (item for item in targets if item is not source and item.local.intersect(source.planned))
        if target := min(replicas, key=self._rank_target, default=None):
            yield target, source.planned & target.local
        yield from self._iter_partner_moves(source, targets)
        if earliest is source or not (source.is_impaired or earliest.contention < 1):
            return
        # Any other reader misses its cache. Costly chunks are CPU-bound, even if their job is not.
        job, min_factor = (
            self._job,
            constants.SLOWDOWN_FACTOR * self._link_seconds_per_weight / self._seconds_per_weight,
        )
        congested = source.planned & job.congested if source.is_responsive else BitMap()
        chunks = job.table.select_costly(source.planned - congested, 0.0 if source.is_impaired else min_factor)
        if chunks := chunks | job.table.select_costly(
            congested, min_factor * max(source.slowdown, constants.SLOWDOWN_FACTOR)
        ):
            yield earliest, chunks

    def _iter_partner_moves(self, source: Candidate, targets: list[Candidate]) -> Iterator[tuple[Candidate, BitMap]]:
        partners = [item for item in targets if item is not source and item.nearby.intersect(source.planned)]
        partners.sort(key=self._rank_target)
        if (
            partners
            and not self._is_cross_site
            and (self._expects_hits or source.planned.intersect(self._job.congested))
        ):
            chunks_by_partner = self._divide_among_partners(source.planned)
            yield from ((item, chunks) for item in partners if (chunks := chunks_by_partner.get(item)))
            # Another partner misses its cache, which a chunk must be costly enough to repay.
            min_factor = (
                constants.MIN_COMPUTE_TO_TRANSFER_RATIO * self._link_seconds_per_weight / self._seconds_per_weight
            )
            if costly := self._job.table.select_costly(
                (source.planned & partners[0].nearby) - self._job.congested, min_factor
            ):
                yield partners[0], costly
        elif partners:
            yield partners[0], source.planned & partners[0].nearby

    def _divide_among_partners(self, chunks: BitMap) -> dict[Candidate, BitMap]:
        """A file has the same reader in all jobs, so only the first of them reads it from its source."""
        partners = [item for item in self._targets if item.nearby.intersect(chunks)]
        partners = [item for item in partners if not (item.is_slow or item.stalled)] or partners
        parts = self._job.table.divide_by_affinity(
            {item.name: (chunks & item.nearby) - item.excluded for item in partners}
        )
        return {item: parts[item.name] for item in partners if parts}

    def _move_chunks(self, source: Candidate, target: Candidate, chunks: BitMap, level: float) -> bool:
        """Move the costliest `chunks` that finish sooner at `target`, until its finish time reaches `level`."""
        if self._hosted and not source.is_impaired:  # A site's total says little about its workers.
            hosted = self._hosted & source.local
            chunks = chunks - (hosted & target.local if self._has_balanced_replicas else hosted)
        if self._is_cross_site and self._job.congested:
            chunks = chunks - (self._job.congested - target.local)
        if not (chunks := chunks - target.excluded):
            return False
        job, is_local = self._job, chunks.issubset(target.local)
        source_rate, target_rate = (self._seconds_per_weight * item.slowdown for item in (source, target))
        if job.miss_seconds_per_weight and not source.is_impaired:
            target_rate = max(target_rate, job.miss_seconds_per_weight)
        source_read_rate = self._read_seconds_per_weight if is_local and not chunks.intersect(source.local) else 0.0
        target_read_rate = serving_rate = link_rate = 0.0
        penalty, max_count, indexes = 1.0, len(chunks), job.table.sort_for_move(chunks, job.ledger.pending, target.name)
        weights, sizes = job.table.get_weights(indexes).astype(np.float64), job.table.get_sizes(indexes)
        if not is_local:
            # A non-local read uses the CPUs at both ends, which a busy target can spend on other jobs' local chunks.
            target_read_rate, link_rate = self._read_seconds_per_weight, self._link_seconds_per_weight
            serving_rate = self._transfer_seconds_per_weight * (1.0 if self._is_serving_costlier else source.slowdown)
            penalty += 0.0 if self._expects_hits else min(1.0, target.contention)
            max_count, min_factor = self._limit_reads(source, target)
            is_costly = weights >= min_factor * sizes
            indexes, weights, sizes = indexes[is_costly], weights[is_costly], sizes[is_costly]
        if not (max_count and len(indexes)):
            return False
        entry_seconds = 0.0 if target.planned or target.started else job.estimator.estimate_entry_seconds(target.name)
        # All slots of a worker share one link. A site has one to each other site.
        linked = target.planned - target.local
        linked_seconds = job.table.sum_sizes(linked & source.local if self._is_cross_site else linked) * link_rate
        source_seconds = weights * source_rate + sizes * source_read_rate
        target_seconds = weights * target_rate + sizes * target_read_rate
        costs = np.array([source_seconds, source_seconds - sizes * serving_rate, target_seconds, sizes * link_rate])

        def compute_gains(costs: Floats, moved_costs: Floats) -> Floats:
            """A chunk finishes when the rest of the queue has drained and it has then run on one slot."""
            source_times = source.finish_seconds - moved_costs[1] / source.slot_share
            source_times += costs[0] * (1 - 1 / source.slot_count)
            target_times = target.finish_seconds + (moved_costs[2] + costs[2]) / target.slot_share
            target_times = np.maximum(target_times, linked_seconds + moved_costs[3] + costs[3])
            target_times += costs[2] * (1 - 1 / target.slot_count) + entry_seconds
            gains: Floats = source_times - self._add_tolerance(penalty * target_times)
            return gains

        movable = np.flatnonzero(compute_gains(costs, np.zeros_like(costs)) > 0)[:max_count]
        indexes, costs = indexes[movable], costs[:, movable]
        moved_costs = costs.cumsum(axis=1) - costs
        level = max(level, (source.finish_seconds + 2 * target.finish_seconds) / 3)  # Its partners may all be full.
        is_moved = moved_costs[2] <= max(0.0, level - target.finish_seconds) * target.slot_share
        is_moved &= compute_gains(costs, moved_costs) > 0
        source.planned -= (moved := BitMap(indexes[is_moved].tolist()))
        source.add_slot_seconds(-float(costs[1, is_moved].sum()))
        self._add_chunks(target, moved)
        return bool(moved)

    def _limit_reads(self, source: Candidate, target: Candidate) -> tuple[int, float]:
        """Return how many more chunks `target` may read from `source`, and the cost factor that each must have."""
        job, min_factor = self._job, 0.0
        transfer_ratio = self._transfer_seconds_per_weight / self._seconds_per_weight
        if self.waiting.intersect(source.local) and not (source.stalled or source.is_slow):
            return 0, min_factor
        if (
            job.estimator.could_time_read
            and not (job.non_local or self._is_cross_site)
            and transfer_ratio * constants.MIN_COMPUTE_TO_TRANSFER_RATIO > 1
        ):
            return 1, min_factor  # Otherwise a cluster that only scans would never learn that its transfers are cheap.
        if self._is_serving_costlier and source.is_responsive and not source.stalled:
            min_factor = transfer_ratio
        if source.is_impaired:
            served = (job.non_local & source.local) - job.ledger.claimed - job.ledger.received
            reader_count = 1 if self._is_serving_costlier else constants.MAX_READERS_PER_STALLED_SLOT
            if self._is_cpu_bound and not source.stalled:  # Its readers mostly compute.
                reader_count *= constants.CPU_BOUND_READER_FACTOR
            return max(0, reader_count * source.slot_count - len(served)), min_factor
        # A busy source serves only chunks that cost it much more to process, unless it is far busier than `target`.
        is_busier = 1 + source.contention >= 2 * (1 + target.contention)
        min_ratio = constants.MIN_COMPUTE_TO_TRANSFER_RATIO + (0.0 if is_busier else min(1.0, source.load))
        min_factor = max(min_factor, min_ratio * transfer_ratio / source.slowdown)
        if target.contention > max(constants.SATURATED_JOB_COUNT, source.contention / 2):
            return 0, min_factor
        if job.estimator.estimate.is_measured or self._expects_hits:
            return MAX_EXAMINED_CHUNKS, min_factor
        return max(0, target.slot_count - len(target.planned) - len(target.started)), min_factor

    def _add_chunks(self, candidate: Candidate, chunks: BitMap) -> None:
        if chunks:
            candidate.planned |= chunks
            candidate.add_slot_seconds(self._estimate_slot_seconds(candidate, chunks))
            self._job.non_local -= chunks
            self._job.non_local |= chunks - candidate.local

    def _estimate_slot_seconds(self, candidate: Candidate, chunks: BitMap) -> float:
        table = self._job.table
        seconds = table.sum_weights(chunks) * self._seconds_per_weight * candidate.slowdown
        return seconds + table.sum_sizes(chunks - candidate.local) * self._read_seconds_per_weight

    def _compute_speed(self, candidate: Candidate) -> float:
        """Return the weight that `candidate` processes per second."""
        return candidate.slot_share / (self._seconds_per_weight * candidate.slowdown)

    def _rank_target(self, candidate: Candidate) -> float:
        """Return when `candidate` would finish one more run."""
        return candidate.finish_seconds + constants.RUN_SECONDS * candidate.slowdown * (1 + candidate.contention)

    def _add_tolerance(self, seconds: T) -> T:
        return (1 + constants.BALANCE_TOLERANCE) * seconds + self._move_seconds


def _compute_level(finish_times: Floats, speeds: Floats, weight: float) -> float:
    """Return the earliest time by which candidates with `finish_times` and `speeds` can also process `weight`."""
    order = np.argsort(finish_times)
    levels = ((finish_times * speeds)[order].cumsum() + weight) / speeds[order].cumsum()
    return float(levels.min(initial=math.inf))
