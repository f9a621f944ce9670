"""A sub-master's state for one job."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

from pyroaring import BitMap

from livehist.model.chunks import Chunk, build_subchunks
from livehist.model.files import is_url
from livehist.model.job_directives import Assignment
from livehist.model.job_reports import Backlog
from livehist.model.queries import Job
from livehist.model.subchunks import Division, select_subchunks
from livehist.scheduling.job import PlannedJob
from livehist.submaster.chunk_failures import ChunkFailures
from livehist.submaster.startup_failures import StartupFailures


class SiteJob(PlannedJob):
    """`unplaced` chunks are read from a URL or another site.

    The `reserved` chunks are pending, but their outputs are at a silent worker, which may only be paused.
    """

    def __init__(self, spec: Job) -> None:
        super().__init__(spec)
        self.startup_failures = StartupFailures()
        self.chunk_failures = ChunkFailures()
        self.chunks: dict[int, Chunk] = {}
        self.chunks_by_root: defaultdict[str, BitMap] = defaultdict(BitMap)
        self.remote_chunks_by_root: defaultdict[str, BitMap] = defaultdict(BitMap)
        self.granted_counts: Counter[str] = Counter()  # By storage root.
        self.cost_factors: dict[str, float] = {}
        self.unplaced = BitMap()
        self.cross_site = BitMap()  # A subset of `unplaced`.
        self.remote_servers: dict[str, str] = {}
        self.returning = BitMap()  # These go back to the master unless they have started.
        self.reserved, self.reserved_until = BitMap(), -math.inf
        self.idle_slots_per_chunk = 0  # As its workers were last told.
        self.overdue = BitMap()
        self.contested = BitMap()  # Another site may hold these too, so they are merged only once the master agrees.
        self.slow_roots: dict[str, float] = {}  # The time until which each storage root is avoided.

    @property
    def partial_bytes(self) -> int:
        return self.estimator.partial_bytes

    @partial_bytes.setter
    def partial_bytes(self, byte_count: int) -> None:
        self.estimator.partial_bytes = byte_count

    def list_busy_workers(self) -> list[str]:
        return [name for name in self.ledger.holders if self.compute_unfinished(name)]

    def list_chunks(self, indexes: Sequence[int]) -> list[Chunk]:
        return list(map(self.chunks.__getitem__, indexes))

    def compute_confirmed_claims(self, worker: str) -> BitMap:
        return self.ledger.holders[worker].claimed - self.contested

    def has_contested_claim(self, worker: str) -> bool:
        return worker in self.ledger.holders and self.contested.intersect(self.ledger.holders[worker].claimed)

    def update_reservation(self, now: float) -> None:
        """The reservation ends early if the job has no other chunk to issue, so it never prolongs a query."""
        if self.reserved:
            is_over = now >= self.reserved_until or self.ledger.pending.issubset(self.reserved)
            self.reserved = BitMap() if is_over else self.reserved & self.ledger.pending

    def build_backlog(self) -> Backlog:
        holders = self.ledger.holders.values()
        backlogs = [holder.reported.backlog for holder in holders if holder.reported.backlog]
        queued = [backlog.queued for backlog in backlogs if backlog.queued]
        queued += [chunks for holder in holders for _, chunks in holder.unconfirmed]
        overdue = (self.overdue & self.ledger.owned) - self.ledger.claimed - self.ledger.received
        return Backlog(
            queued=(self.ledger.pending.union(*queued) & self.ledger.owned) - self.ledger.duplicated - self.reserved,
            overdue=overdue,
            stalled=overdue & BitMap().union(*(backlog.stalled for backlog in backlogs if backlog.stalled)) or None,
            waiting=self.compute_waiting() or None,
            started_seconds=sum(backlog.started_seconds for backlog in backlogs),
            slow_roots=list(self.slow_roots),
        )

    def add_grant(self, grant: Assignment) -> dict[str, list[int]]:
        """Return the indexes of the added chunks by storage root."""
        chunks = {chunk.index: chunk for chunk in grant.chunks}
        indexes = BitMap(chunks)
        self.forget_chunks(indexes & self.ledger.owned)
        self.chunks |= chunks
        indexes_by_root = defaultdict(list)
        for chunk in grant.chunks:
            for replica in chunk.file.replicas:
                indexes_by_root[replica].append(chunk.index)
        for replica in list(indexes_by_root):
            if not is_url(replica):
                self.granted_counts[replica] += len(indexes_by_root[replica])
            if grant.is_cross_site:
                self.remote_chunks_by_root[replica].update(indexes_by_root[replica])
            if grant.is_cross_site or is_url(replica):
                self.unplaced.update(indexes_by_root.pop(replica))
            else:
                self.chunks_by_root[replica].update(indexes_by_root[replica])
        if grant.is_cross_site:
            self.cross_site |= indexes
        if not (grant.is_speculative or grant.is_cross_site):
            self.is_concentrated, self.has_turn = grant.is_concentrated, grant.is_turn
        if grant.is_speculative:
            self.contested |= indexes
        self.remote_servers.update(grant.servers)
        self.cost_factors.update(grant.cost_factors)
        self.table.add_chunks(grant.chunks, grant.cost_factors)
        self.ledger.add_chunks(indexes)
        return indexes_by_root

    def apply_cost_factors(self, worker: str, cost_factors: Mapping[str, float]) -> bool:
        """Give the subchunks at `worker` the costs that it has measured for their files. Return whether any has one."""
        subchunks = self.list_chunks(list(select_subchunks(self.compute_unfinished(worker)))) if cost_factors else []
        if subchunks := [chunk for chunk in subchunks if chunk.file.name in cost_factors]:
            self.cost_factors |= {chunk.file.name: cost_factors[chunk.file.name] for chunk in subchunks}
            self.table.add_chunks(subchunks, cost_factors)
        return bool(subchunks)

    def forget_chunks(self, indexes: BitMap) -> None:
        for chunks in (self.unplaced, self.cross_site, self.contested, self.returning, self.reserved):
            chunks.difference_update(indexes)
        replica_lists = {chunk.file.replicas for chunk in map(self.chunks.pop, indexes)}
        for root in filter(self.chunks_by_root.__contains__, set(itertools.chain(*replica_lists))):
            self.chunks_by_root[root].difference_update(indexes)

    def _apply_division(self, division: Division) -> None:
        super()._apply_division(division)
        divided = list(map(self.chunks.pop, division.divided))
        self.chunks |= {chunk.index: chunk for chunk in build_subchunks(division.subchunks, divided)}
        roots = {replica for chunk in divided for replica in chunk.file.replicas}
        for chunks_by_root in (self.chunks_by_root, self.remote_chunks_by_root):
            for root in roots & chunks_by_root.keys():
                division.replace_chunks(chunks_by_root[root])
        for chunks in (self.unplaced, self.cross_site, self.contested, self.returning, self.reserved):
            division.replace_chunks(chunks)
