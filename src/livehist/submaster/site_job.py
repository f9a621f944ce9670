"""A sub-master's state for one job, and the packets that it has issued."""

import math
from collections import defaultdict
from dataclasses import dataclass

from pyroaring import BitMap

from livehist.control.credits import SMALL_PARTIAL_BYTES
from livehist.control.ledger import Ledger
from livehist.model.chunks import Chunk
from livehist.model.control_messages import Assignment
from livehist.model.files import is_url
from livehist.model.queries import Job
from livehist.scheduling.packet_size import ChunkTimes
from livehist.submaster.startup_failures import StartupFailures

UNMEASURED_CHUNK_SECONDS = 0.1
SHORT_JOB_SLOT_SECONDS = 5.0


class SiteJob:
    """`unplaced` chunks are read from a URL or another site, so they suit every worker equally."""

    def __init__(self, spec: Job) -> None:
        self.spec = spec
        self.ledger = Ledger()
        self.times = ChunkTimes()
        self.remote_times = ChunkTimes()
        self.startup_failures = StartupFailures(spec.options.unavailable_timeout)
        self.chunks: dict[int, Chunk] = {}
        self.chunks_by_root: defaultdict[str, BitMap] = defaultdict(BitMap)
        self.unplaced = BitMap()
        self.cross_site = BitMap()  # A subset of `unplaced`.
        self.unreadable = BitMap()
        self.checked_capacity_version: int | None = None  # That for which `unreadable` was computed.
        self.remote_servers: dict[str, str] = {}
        self.issued_at = -math.inf
        self.is_starved = False
        self.packet_count = 0
        self.issued_at_by_root: dict[str, float] = {}
        self.partial_bytes = 0
        self.fastest_site_chunk_seconds: float | None = None
        self.overdue = BitMap()
        self.contested = BitMap()  # Another site may hold these too, so they are merged only once the master agrees.
        self.slow_roots: dict[str, float] = {}  # The time until which each storage root is avoided.

    @property
    def chunk_seconds(self) -> float:
        return self.times.median or UNMEASURED_CHUNK_SECONDS

    @property
    def pending_seconds(self) -> float:
        return len(self.ledger.pending) * self.chunk_seconds

    @property
    def total_seconds(self) -> float:
        """The slot time of the whole job, at all sites."""
        return self.spec.chunk_count * self.chunk_seconds

    @property
    def is_short(self) -> bool:
        return self.total_seconds < SHORT_JOB_SLOT_SECONDS

    @property
    def has_large_partials(self) -> bool:
        return self.partial_bytes >= SMALL_PARTIAL_BYTES

    @property
    def is_confined(self) -> bool:
        """Whether the job stays on few workers under contention, because each would or may cost a large flush."""
        return not self.is_short and (self.has_large_partials or not self.partial_bytes)

    def is_running_on(self, worker: str) -> bool:
        """Return whether `worker` has an executor and unflushed outputs for this job, or soon will."""
        holder = self.ledger.holders.get(worker)
        return holder is not None and bool(holder.unconfirmed or holder.reported.working or holder.reported.ready_bytes)

    def compute_confirmed_claims(self, worker: str) -> BitMap:
        return self.ledger.holders[worker].claimed - self.contested

    def can_use_worker(self, worker: str, now: float) -> bool:
        return not self.startup_failures.is_in_backoff(worker, self.times.upper_decile or 0.0, now)

    def add_grant(self, grant: Assignment, now: float) -> None:
        chunks = {chunk.index: chunk for chunk in grant.chunks}
        indexes = BitMap(chunks)
        self.forget_chunks(indexes & self.ledger.owned)
        self.chunks |= chunks
        indexes_by_replica = defaultdict(list)
        for chunk in grant.chunks:
            for replica in chunk.file.replicas:
                indexes_by_replica[replica].append(chunk.index)
        for replica, added in indexes_by_replica.items():
            if grant.is_cross_site or is_url(replica):
                self.unplaced.update(added)
                continue
            # Resetting the time of a root that has pending chunks would let repeated grants starve them.
            if not self.chunks_by_root[replica].intersect(self.ledger.pending):
                self.issued_at_by_root[replica] = now
            self.chunks_by_root[replica].update(added)
        if grant.is_cross_site:
            self.cross_site |= indexes
        if grant.is_speculative:
            self.contested |= indexes
        self.remote_servers.update(grant.servers)
        self.ledger.add_chunks(indexes)
        self.checked_capacity_version = None

    def forget_chunks(self, indexes: BitMap) -> None:
        self.unplaced -= indexes
        self.cross_site -= indexes
        self.contested -= indexes
        for index in indexes:
            for replica in self.chunks.pop(index).file.replicas:
                if replica in self.chunks_by_root:
                    self.chunks_by_root[replica].discard(index)


@dataclass(slots=True, eq=False)
class Packet:
    """`started_at` is None while the packet waits for a slot. `charged_seconds` is what its user has paid for it."""

    job: SiteJob
    worker: str
    chunks: BitMap
    assignment: Assignment
    directive_sequence: int
    charged_seconds: float
    started_at: float | None = None
    is_duplicated: bool = False
    has_independent_duplicate: bool = False  # One that reads another replica.

    def find_site_root(self) -> str | None:
        """Return the storage root of this site from which every chunk is read, if there is one."""
        root, *others = {chunk.file.replicas[0] for chunk in self.assignment.chunks}
        return None if others or self.assignment.is_cross_site or is_url(root) else root
