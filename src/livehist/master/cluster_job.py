"""The master's scheduling state for one job."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from msgspec.structs import replace
from pyroaring import BitMap

from livehist.control.ledger import Ledger
from livehist.master.availability import Availability
from livehist.model.chunks import MAX_CHUNK_COUNT, ChunkPlan
from livehist.model.queries import Job, Usage

UNSTARTABLE_CHUNK_SECONDS = 1e9  # For a site that cannot start the code, so that other sites recall its queue.
_EMPTY_PLAN = ChunkPlan({})


@dataclass(slots=True)
class SiteProgress:
    """One site's part of a job.

    `remote` chunks were granted for remote reading.
    `waiting_since` is when the site began to hold outputs that it could not deliver. `waited_seconds` is the length
    of that wait at its latest report, and `delivery_seconds` that of the wait for its last accepted batch.
    """

    first_granted_at: float | None = None
    chunk_seconds: float | None = None
    remote_chunk_seconds: float | None = None
    remote: BitMap = field(default_factory=BitMap)
    balance_at: float = 0.0  # When the site may next look for chunks that other sites hold.
    partial_bytes: int = 0
    waiting_since: float | None = None
    waited_seconds: float = 0.0
    delivery_seconds: float = 0.0
    startup_error: str | None = None


@dataclass(slots=True)
class Reservation:
    """Chunks that are being recalled from other sites for one site."""

    chunks: BitMap
    deadline: float


class ClusterJob:
    """Until `set_plan`, sites keep their unsaved chunks, but get no grants and deliver no batches."""

    def __init__(self, spec: Job, saved: BitMap, usage: Usage) -> None:
        self.spec = spec
        self.plan = _EMPTY_PLAN
        self.usage = usage
        self.ledger = Ledger()
        self.ledger.add_chunks(BitMap(range(MAX_CHUNK_COUNT)) - saved)
        self.availability = Availability(self.plan)
        self.sites: defaultdict[str, SiteProgress] = defaultdict(SiteProgress)
        self.reservations: dict[str, Reservation] = {}  # By site.
        self.fastest_chunk_seconds: float | None = None
        self.fastest_delivery_seconds = math.inf
        self.started_at = 0.0
        self.saved_at = -math.inf  # When its submission became durable.
        self.is_ending = False
        self.is_processed = False

    @property
    def has_plan(self) -> bool:
        return self.plan is not _EMPTY_PLAN

    def may_time_out(self, now: float) -> bool:
        return now - self.saved_at >= self.spec.options.unavailable_timeout

    def set_plan(self, plan: ChunkPlan) -> None:
        self.plan, self.availability = plan, Availability(plan)
        self.ledger.remove_chunks(BitMap(range(len(plan.all_chunks), MAX_CHUNK_COUNT)))
        self.spec = replace(self.spec, chunk_count=len(self.ledger.owned))

    def set_chunk_seconds(self, site: str, chunk_seconds: float) -> None:
        self.sites[site].chunk_seconds = chunk_seconds
        self.fastest_chunk_seconds = min([item.chunk_seconds for item in self.sites.values() if item.chunk_seconds])

    def record_delivery(self, site: str) -> None:
        progress = self.sites[site]
        progress.delivery_seconds, progress.waited_seconds, progress.waiting_since = progress.waited_seconds, 0.0, None
        self.fastest_delivery_seconds = min(self.fastest_delivery_seconds, progress.delivery_seconds)

    def estimate_chunk_seconds(self, site: str, now: float) -> float:
        """A site that has finished no chunk takes at least as long for one as it has had so far."""
        progress = self.sites[site]
        if progress.startup_error:
            return UNSTARTABLE_CHUNK_SECONDS
        waited_seconds = 0.0 if progress.first_granted_at is None else now - progress.first_granted_at
        return progress.chunk_seconds or max(self.fastest_chunk_seconds or 0.0, waited_seconds, 1e-3)

    def compute_queued(self, site: str) -> BitMap:
        """Return the chunks that `site` holds and, as far as the master knows, has not started."""
        if (holder := self.ledger.holders.get(site)) is None:
            return BitMap()
        queued = holder.reported.backlog.queued.copy() if holder.reported.backlog else BitMap()
        for _, chunks in holder.unconfirmed:
            queued |= chunks
        return queued

    def count_unstarted(self) -> int:
        return len(self.ledger.pending) + sum(len(self.compute_queued(site)) for site in self.ledger.holders)

    def compute_unfinished(self, site: str) -> BitMap:
        holder = self.ledger.holders.get(site)
        return BitMap() if holder is None else holder.held - holder.reported.finished

    def get_reserved(self, site: str) -> BitMap:
        return self.reservations[site].chunks if site in self.reservations else BitMap()

    def compute_reserved_for_others(self, site: str) -> BitMap:
        return BitMap().union(*(item.chunks for name, item in self.reservations.items() if name != site))

    def expire_reservations(self, now: float) -> None:
        if self.reservations:
            self.reservations = {
                name: item for name, item in self.reservations.items() if item.chunks and now < item.deadline
            }
