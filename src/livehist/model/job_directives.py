"""A parent's part of the control protocol for one job: assignments, verdicts and flush orders."""

from msgspec import Struct
from pyroaring import BitMap

from livehist.model.chunks import Chunk, PlanSlice
from livehist.model.queries import Job


class ChunkReferences(Struct, array_like=True):
    """The chunks `indexes` of one entry of a site's `ChunkCache`. `added` are those that the entry lacks."""

    entry_id: str
    indexes: BitMap
    added: PlanSlice | None = None


class Assignment(Struct, array_like=True):
    """A grant or a packet. `servers` has the file service of each storage root that the child cannot read itself."""

    chunks: list[Chunk]
    servers: dict[str, str] = {}
    is_cross_site: bool = False
    is_speculative: bool = False
    cost_factors: dict[str, float] = {}  # See `JobEvents`.
    is_concentrated: bool = False  # A grant has whole packets for a few storage roots, and later ones have the others.
    is_turn: bool = False  # The job's next grant follows the end of this one. See `SiteRotation`.
    references: ChunkReferences | None = None  # Further chunks of a grant.

    def count_chunks(self) -> int:
        return len(self.chunks) + (0 if self.references is None else len(self.references.indexes))

    def compute_indexes(self) -> BitMap:
        indexes = BitMap([chunk.index for chunk in self.chunks])
        return indexes if self.references is None else indexes | self.references.indexes


class Estimate(Struct, frozen=True, array_like=True):
    """The service time of one unit of a chunk's weight, and the time to transfer the bytes that it reads."""

    seconds_per_weight: float
    transfer_seconds_per_weight: float
    is_measured: bool = False
    partial_bytes: int = 0


class Contribution(Struct, array_like=True):
    """A worker's part in a reduce-scatter round: the outputs of its claimed `chunks`, in `shard_count` shards."""

    round_id: str
    chunks: BitMap
    shard_count: int
    max_shard_bytes: float


class FlushOrder(Struct, frozen=True, array_like=True):
    """What the leader of `term` orders a site to flush. It is repeated in every job directive.

    When `epoch` increases, the site sends one batch with all its workers' outputs; when `sample` does, with those of a
    few. While the job `is_draining`, no chunk waits to start, and the site flushes as soon as its own have ended.
    """

    term: int
    epoch: int = 0
    sample: int = 0
    is_draining: bool = False


class JobDirective(Struct, omit_defaults=True):
    """A parent's instructions for one job.

    The child drops whatever overlaps `revoked` (saved, or claimed by another) and gives up the chunks of `recalled`
    that it has not started. It may merge what `claimed` contains. A worker delivers what overlaps `requested`.
    If that `is_streamed`, the parent passes its parts on as they arrive. The parent has the outputs of `accepted`.
    A worker keeps its `contribution` frozen until a job directive omits it.
    """

    job: Job | None = None
    assignments: list[Assignment] = []
    contribution: Contribution | None = None
    is_streamed: bool = False
    claimed: BitMap | None = None
    accepted: BitMap | None = None
    revoked: BitMap | None = None
    recalled: BitMap | None = None
    requested: BitMap | None = None
    flush_order: FlushOrder | None = None
    estimate: Estimate | None = None
    fits_column_cache: bool = False  # See `PlannedJob`. Valid only with `estimate`.
    idle_slots_per_chunk: int = 0  # Of the site, per unfinished chunk of the job there. Valid only with `estimate`.
