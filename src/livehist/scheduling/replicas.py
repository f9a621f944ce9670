"""Chooses among the replicas of a job's chunks, so that the workers that store them finish together.

Sites with equal totals can each have a slow worker, or one with more than its part. See journal/replica-balancing.md.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from livehist.control.parent import Child
from livehist.scheduling import constants
from livehist.scheduling.candidate import Candidate
from livehist.scheduling.job import PlannedJob
from livehist.scheduling.worker_speeds import WorkerSpeeds

MAX_BALANCED_CHUNKS = 100_000  # The first ones in index order, which include the backlog of each late worker.
MAX_PASS_COUNT = 6
MAX_OPTIONS_PER_PASS = 5000
TIE_FACTOR = 1.001  # A move that only swaps two finish times is no gain, whatever the rounding errors.
# The leader's CPU time for balancing. A job's turn is skipped while the budget is exhausted.
SECONDS_PER_HOST = 2e-5
SECONDS_PER_CHUNK = 6e-7
MAX_CPU_FRACTION = 0.1
MAX_BURST_SECONDS = 0.1


class Move(NamedTuple):
    source: Candidate
    target: Candidate
    chunks: BitMap


class _Host(NamedTuple):
    """The only worker of a site that stores `chunks`. It needs `rate` seconds per weight with all its slots.

    Each site has one more host, with the chunks that all its workers read equally well. Its `rate` is 0.
    """

    site_index: int
    chunks: BitMap
    rate: float = 0.0


class BalancingBudget:
    """A token bucket of estimated CPU seconds, which all jobs share."""

    def __init__(self) -> None:
        self._repaid_at = -math.inf

    def is_exhausted(self, now: float) -> bool:
        return (self._repaid_at - now) * MAX_CPU_FRACTION > MAX_BURST_SECONDS

    def charge_seconds(self, seconds: float, now: float) -> None:
        self._repaid_at = max(self._repaid_at, now) + seconds / MAX_CPU_FRACTION


class ReplicaBalancer:
    """`hosted` are the chunks whose replica it chooses."""

    def __init__(self, job: PlannedJob) -> None:
        self.speeds = WorkerSpeeds(job)
        self.hosted = BitMap()
        self._due_at = -math.inf
        self._budget = BalancingBudget()
        self._job = job
        self._sites: Mapping[str, Child] = {}
        self._chunks_by_root: Mapping[str, BitMap] = {}

    def prepare_plan(
        self, sites: Mapping[str, Child], chunks_by_root: Mapping[str, BitMap], budget: BalancingBudget
    ) -> None:
        self._sites, self._chunks_by_root, self._budget = sites, chunks_by_root, budget

    def is_due(self, has_new_chunks: bool, now: float) -> bool:
        if has_new_chunks:
            self._due_at = -math.inf
        return now >= self._due_at and not self._budget.is_exhausted(now)

    def list_moves(self, candidates: Sequence[Candidate], now: float) -> list[Move]:
        """Return the changes to the `planned` chunks of `candidates`, which are sites."""
        unfinished = BitMap().union(*(chunks for item in candidates for chunks in (item.planned, item.started)))
        stored, replicated = BitMap(), BitMap()
        for site in candidates:
            replicated |= stored & site.local
            stored |= site.local
        if not replicated.intersect(unfinished):
            return []
        self._due_at = now + max(site.finish_seconds for site in candidates) / constants.BALANCINGS_PER_FINISH_TIME
        chunks = unfinished[:MAX_BALANCED_CHUNKS]
        site_rates = [self.speeds.estimate_site_rate(site.name, site.slot_count) for site in candidates]
        hosts = [
            host
            for index, site in enumerate(candidates)
            for host in self._iter_hosts(index, site, chunks & site.local, site_rates[index])
        ]
        self.hosted = replicated & BitMap().union(BitMap(), *(host.chunks for host in hosts if host.rate))
        self._budget.charge_seconds(len(hosts) * SECONDS_PER_HOST + len(chunks) * SECONDS_PER_CHUNK, now)
        if not self.hosted:
            return []
        assignment = _Assignment(self._job, chunks, candidates, site_rates, hosts)
        stride = max(1, math.ceil(assignment.option_count / MAX_OPTIONS_PER_PASS))
        for index in range(MAX_PASS_COUNT):
            if not assignment.move_chunks(slice(index % stride, None, stride)) and index + 1 >= stride:
                break
        return list(assignment.iter_moves())

    def _iter_hosts(self, index: int, site: Candidate, local: BitMap, site_rate: float) -> Iterator[_Host]:
        capacity, chunks_by_worker = self._sites[site.name].capacity, dict[str, BitMap]()
        slowdowns = self._sites[site.name].report.slowdowns
        for root in sorted(self._chunks_by_root.keys() & capacity.members_by_root.keys()):
            members = capacity.members_by_root[root]
            if len(members) == 1 + ("" in members) and capacity.slots_by_worker.get(name := max(members)):
                chunks = self._chunks_by_root[root] & local
                chunks_by_worker[name] = chunks | chunks_by_worker[name] if name in chunks_by_worker else chunks
        yield _Host(index, local.difference(BitMap(), *chunks_by_worker.values()))
        for name, chunks in chunks_by_worker.items():
            slot_count = capacity.slots_by_worker[name]
            rate = self.speeds.estimate_worker_rate(name, slot_count, site_rate * slowdowns.get(name, 1.0))
            yield _Host(index, chunks, rate * (1 + site.contention) / slot_count)


class _Assignment:
    """The host of each of `chunks`, which moves improve.

    A late worker's neighbors can read its chunks, so its finish time lies between that of its site and that without
    their help. It is nearer to the latter, the more a transfer costs relative to processing.
    """

    def __init__(
        self,
        job: PlannedJob,
        chunks: BitMap,
        sites: Sequence[Candidate],
        site_rates: Sequence[float],
        hosts: Sequence[_Host],
    ) -> None:
        estimate = job.estimator.estimate
        self._sites = sites
        self._indexes = np.asarray(chunks.to_array())
        self._weights = job.table.get_weights(self._indexes).astype(np.float64)
        self._host_sites = np.array([host.site_index for host in hosts])
        self._host_rates = np.array([host.rate for host in hosts])
        self._slot_rates = np.array(site_rates)
        self._site_rates = self._slot_rates / [site.slot_share for site in sites]
        transfer_ratio = min(1.0, estimate.transfer_seconds_per_weight / estimate.seconds_per_weight)
        self._transfer_ratios = np.where(self._host_rates > 0, max(transfer_ratio, constants.MIN_TRANSFER_RATIO), 0.0)
        # One option for each chunk and each of its other hosts.
        option_chunks = np.searchsorted(self._indexes, np.concatenate([host.chunks.to_array() for host in hosts]))
        option_hosts = np.repeat(np.arange(len(hosts)), [len(host.chunks) for host in hosts])
        self._initial_sites, self._holder_sites = np.zeros(len(chunks), int), np.full(len(chunks), -1)
        is_movable = np.zeros(len(chunks), bool)
        for index, site in enumerate(sites):
            self._initial_sites[self._locate_chunks((site.planned | site.started) & chunks)] = index
            self._holder_sites[self._locate_chunks(job.compute_unfinished(site.name) & chunks)] = index
            self._weights[self._locate_chunks(site.started & chunks)] /= 2
            is_movable[self._locate_chunks(site.planned & site.local & chunks)] = True
        self._hosts = np.searchsorted(self._host_sites, self._initial_sites)
        is_current = self._host_sites[option_hosts] == self._initial_sites[option_chunks]
        self._hosts[option_chunks[is_current]] = option_hosts[is_current]
        is_usable = is_movable[option_chunks] & (option_hosts != self._hosts[option_chunks])
        is_usable &= np.array([site.is_responsive for site in sites])[self._host_sites[option_hosts]]
        self._option_chunks, self._option_hosts = option_chunks[is_usable], option_hosts[is_usable]

    @property
    def option_count(self) -> int:
        return len(self._option_chunks)

    def move_chunks(self, options: slice) -> bool:
        """Move each chunk that would finish earlier at the host of one of `options`. Return whether any has moved."""
        host_sites, ratios = self._host_sites, self._transfer_ratios
        host_weights = np.bincount(self._hosts, self._weights, len(host_sites))
        delays = np.array([site.delay_seconds for site in self._sites])
        site_seconds = np.bincount(host_sites, host_weights) * self._site_rates
        own_rates = ratios * self._host_rates
        own_seconds = host_weights * own_rates + delays[host_sites]
        finish_times = own_seconds + (1 - ratios) * site_seconds[host_sites]
        chunks, targets = self._option_chunks[options], self._option_hosts[options]
        sources, holder_sites = self._hosts[chunks], self._holder_sites[chunks]
        needs_recall = (holder_sites == host_sites[sources]) & (holder_sites != host_sites[targets])
        recall_seconds = constants.SITE_MOVE_SECONDS + constants.REPLICA_TOLERANCE * finish_times[sources]
        margins = needs_recall * recall_seconds
        margins += (
            self._weights[chunks] * (own_rates + (1 - ratios) * self._site_rates[host_sites])[targets] * TIE_FACTOR
        )
        extra_rates = np.maximum(0.0, self._slot_rates[host_sites[targets]] - self._slot_rates[host_sites[sources]])
        margins += self._weights[chunks] * (1 - ratios[targets]) * extra_rates  # A chunk runs on one slot of its site.
        gains = finish_times[sources] - finish_times[targets] - margins
        selection = np.flatnonzero(gains > 0)
        # Among equal gains, later chunks move first, since they are the last to start.
        selection = selection[np.lexsort((-chunks[selection], -gains[selection]))]
        # Each move changes the gains of the next ones.
        own, shared, sites = own_seconds.tolist(), site_seconds.tolist(), host_sites.tolist()
        fractions, rates, site_rates = (1 - ratios).tolist(), own_rates.tolist(), self._site_rates.tolist()
        columns = (chunks, sources, targets, margins)
        moves: dict[int, int] = {}
        for chunk, source, target, margin in zip(*(column[selection].tolist() for column in columns), strict=True):
            source_site, target_site = sites[source], sites[target]
            source_seconds = own[source] + fractions[source] * shared[source_site]
            if source_seconds > own[target] + fractions[target] * shared[target_site] + margin and chunk not in moves:
                moves[chunk], weight = target, self._weights.item(chunk)
                own[source] -= weight * rates[source]
                own[target] += weight * rates[target]
                shared[source_site] -= weight * site_rates[source_site]
                shared[target_site] += weight * site_rates[target_site]
        self._hosts[list(moves)] = list(moves.values())
        return bool(moves)

    def iter_moves(self) -> Iterator[Move]:
        final_sites, count = self._host_sites[self._hosts], len(self._sites)
        moved = np.flatnonzero(final_sites != self._initial_sites)
        pairs = self._initial_sites[moved] * count + final_sites[moved]
        for pair in np.unique(pairs).tolist():
            chunks = BitMap(self._indexes[moved[pairs == pair]].tolist())
            yield Move(self._sites[pair // count], self._sites[pair % count], chunks)

    def _locate_chunks(self, chunks: BitMap) -> NDArray[Any]:
        return np.searchsorted(self._indexes, np.asarray(chunks.to_array()))
