"""The control protocol between a parent and a child: master and sub-master, or sub-master and worker.

A `Report` is heartbeat, pull and claim in one, and a `Directive` answers it. Each lists the jobs that have changed
since the previous one. Both are numbered, and a receiver ignores any that is older than one it has seen, so duplication
and reordering become loss. A loss in either direction is repaired by a snapshot: a report and its directive that list
every job.
"""

from enum import StrEnum

from msgspec import Struct, field
from pyroaring import BitMap

from livehist.model.chunks import Chunk
from livehist.model.message import Message
from livehist.model.queries import ChunkFailure, Job, LogRecord, Usage

MAX_LOG_RECORDS_PER_JOB = 100
CLUSTER_ID_FILE_NAME = "cluster-id.json"  # In the state directory of a sub-master or a worker.


class Capacity(Struct):
    """The slots and storage roots at or below a node. `servers_by_root` has addresses of file services."""

    site: str
    slots_by_worker: dict[str, int]
    servers_by_root: dict[str, list[str]]
    column_cache_bytes: int = 0
    incarnations_by_worker: dict[str, str] = {}  # Only a sub-master reports them.
    sites_by_guest: dict[str, str] = {}  # Of its workers that belong to another site.
    is_changing_sites: bool = False  # A worker offers no slots only until it has returned to its own sub-master.
    workers_without_ptrace: list[str] = []  # They cannot give executors a client's hash secret.


class Backlog(Struct, array_like=True):
    """What a parent needs to balance a job between its children. The bitmaps are subsets of `JobReport.working`.

    `queued` chunks are unstarted. The others need about `started_seconds` more slot time.
    `startup_error` is set for a while after the site's workers have failed to start the job. See `StartupFailures`.
    """

    queued: BitMap = field(default_factory=BitMap)
    overdue: BitMap = field(default_factory=BitMap)
    started_seconds: float = 0.0
    startup_error: str | None = None
    slow_roots: list[str] = []
    unconfirmed_claims: BitMap | None = None  # Finished chunks that wait for `JobDirective.claimed`.


class JobReport(Struct, array_like=True):
    """The chunks of one job that a child holds: `working` have no outputs yet, and `finished` do.

    `ready_bytes` is the size of the partial that a flush would yield; `is_final` says that it will not grow.
    `is_sending` while a partial is on its way to the parent, or to a sub-master's log.
    A site adds whether it `is_collecting` a batch from its workers, and the `flush_seconds` that an epoch costs them.
    """

    working: BitMap = field(default_factory=BitMap)
    finished: BitMap = field(default_factory=BitMap)
    ready_bytes: int = 0
    is_final: bool = False
    is_sending: bool = False
    backlog: Backlog | None = None
    is_collecting: bool = False
    flush_seconds: float = 0.0
    has_log_error: bool = False  # The sub-master's disk has refused the last batch.
    is_log_failing: bool = False  # That was a moment ago, so the batch has not been discarded since.
    entry_count: int = 0  # Of all partials that a worker holds; see `Node.count_entries`.


class WaitReason(StrEnum):
    """Why chunks did not run. `CONTENTION` is the time for which an executor was runnable but had no core.

    `FLUSH` is the leader's time between the end of a job's last chunk and the arrival of its last outputs.
    """

    WITHHELD = "withheld"
    ORDER = "order"
    BYTES = "bytes"
    MEMORY = "memory"
    STARTUP = "start-up"
    SUSPENSION = "suspension"
    CONTENTION = "contention"
    FLUSH = "flush"


class JobEvents(Struct, array_like=True):
    """What happened to a job before report `sequence`. It is repeated until a directive acknowledges that report.

    `weight` and `service_seconds`, their slot time without any waiting, are those of the finished chunks.
    `active_seconds` is all slot time, that of unfinished runs included. `slowest_file` is (seconds of a chunk, name).
    `cost_factors` has, by file name, the multiple of its estimate that a costly chunk took.
    `has_lost_attempt` says that a worker was lost which had not failed to start the job, and held a chunk of it.
    """

    job_id: str
    sequence: int = 0
    usage: Usage = field(default_factory=Usage)
    failures: list[ChunkFailure] = []
    logs: list[LogRecord] = []
    startup_error: str | None = None
    weight: int = 0
    active_seconds: float = 0.0
    cross_site_waits: list[float] = []  # Of each cross-site run: the seconds per chunk for which its slot was idle.
    cost_factors: dict[str, float] = {}
    is_slow_by_root: dict[str, bool] = {}
    service_seconds: float = 0.0
    waiting_seconds: dict[WaitReason, float] = {}
    slowest_file: tuple[float, str] = (0.0, "")
    has_lost_attempt: bool = False

    def add_waiting(self, reason: WaitReason, seconds: float) -> None:
        if seconds > 0:
            self.waiting_seconds[reason] = self.waiting_seconds.get(reason, 0.0) + seconds

    def add(self, other: "JobEvents") -> None:
        """Append the later events `other`."""
        self.usage.add(other.usage)
        self.startup_error = other.startup_error or (None if other.usage.chunk_count else self.startup_error)
        self.weight += other.weight
        self.has_lost_attempt |= other.has_lost_attempt
        self.service_seconds += other.service_seconds
        for reason, seconds in other.waiting_seconds.items():
            self.add_waiting(reason, seconds)
        self.slowest_file = max(self.slowest_file, other.slowest_file)
        self.cross_site_waits += other.cross_site_waits
        self.active_seconds += other.active_seconds
        self.cost_factors |= other.cost_factors
        self.is_slow_by_root |= other.is_slow_by_root
        self.failures += other.failures
        self.logs += other.logs[: MAX_LOG_RECORDS_PER_JOB - len(self.logs)]


class Report(Message):
    """`acknowledged_sequence` is that of the last directive applied, which came from `parent_incarnation`.

    A report with `capacity` is a snapshot, whose `job_reports` lists every job. In any other, a job that is neither
    there nor in `removed_job_ids` is unchanged.
    `partials` has small encoded partials by job ID. The child keeps each until it is accepted, claimed or revoked.
    `executor_job_ids` are the jobs for which a worker has executors. The parent replies with those that have ended.
    `cluster_id` is that of the first directive that the child ever got. A parent with another one ignores it.
    `term_token` is that of the last directive, also from before a restart. A sub-master adds the `worker_term_tokens`
    that no leader has checked, and the cluster IDs of the `ignored_workers`, by name.
    """

    name: str
    address: str
    incarnation: str
    sequence: int
    sent_at: float
    parent_incarnation: str
    acknowledged_sequence: int
    job_reports: dict[str, JobReport] = {}
    removed_job_ids: list[str] = []
    job_events: list[JobEvents] = []
    busy_slot_count: int = 0
    capacity: Capacity | None = None
    partials: dict[str, bytes] = {}
    executor_job_ids: list[str] = []
    cpu_slowdown: float = 1.0  # Of a worker's daemon, caused by other programs.
    cluster_id: str = ""
    term_token: str = ""
    worker_term_tokens: list[str] = []
    ignored_workers: dict[str, str] = {}


class Assignment(Struct, array_like=True):
    """A grant or a packet. `servers` has the file service of each storage root that the child cannot read itself."""

    chunks: list[Chunk]
    servers: dict[str, str] = {}
    is_cross_site: bool = False
    is_speculative: bool = False
    cost_factors: dict[str, float] = {}  # See `JobEvents`.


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
    The parent has the outputs of `accepted`.
    A worker keeps its `contribution` frozen until a job directive omits it.
    """

    job: Job | None = None
    assignments: list[Assignment] = []
    contribution: Contribution | None = None
    claimed: BitMap | None = None
    accepted: BitMap | None = None
    revoked: BitMap | None = None
    recalled: BitMap | None = None
    requested: BitMap | None = None
    flush_order: FlushOrder | None = None
    estimate: Estimate | None = None
    is_popular: bool = False  # See `PlannedJob`. Valid only with `estimate`.


class Directive(Message):
    """`lease_deadline` is on the child's clock.

    A child that has not applied directive `base_sequence` sends a snapshot, and does not extend its lease until the
    answer, since it may have missed a revocation. `base_sequence` is 0 in that answer, and `sequence` if the parent has
    missed a report.

    A directive with `needs_capacity` is the handshake for a child that is not attached. It has the parent's numeric
    `profile`, and the child acknowledges it only if its own matches.
    """

    address: str
    incarnation: str
    sequence: int
    child_incarnation: str
    acknowledged_sequence: int
    lease_deadline: float
    job_directives: dict[str, JobDirective] = {}
    ended_job_ids: list[str] = []
    priorities: dict[str, float] = {}  # Of every job that the child holds.
    base_sequence: int = 0
    needs_capacity: bool = False
    profile: dict[str, str] | None = None
    report_interval: float = 0.0  # Between a worker's reports of mere progress, in seconds.
    cluster_id: str = ""  # These two come from the leader. See `History`.
    term_token: str = ""


class Probe(Message):
    """From a worker to entry `index` of its `submaster_addresses`, while it is attached to another sub-master."""

    address: str
    index: int = 0
    cluster_id: str = ""


class ProbeReply(Message):
    """The sub-master holds a lease, and belongs to the worker's cluster. `index` is that of the `Probe`."""

    index: int = 0
