"""The measurements, failures and logs of a job that a child reports to its parent."""

from enum import StrEnum

from msgspec import Struct, field

from livehist.model.profiles import Profile
from livehist.model.queries import ChunkFailure, LogRecord, Usage

MAX_LOG_RECORDS_PER_JOB = 100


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
    `extra_weight` is what their known cost factors add, as far as their time bears them out.
    `active_seconds` is all slot time, that of unfinished runs included. `slowest_file` is (seconds of a chunk, name).
    `cost_factors` has, by file name, the multiple of its estimate that a costly chunk took.
    `has_lost_attempt` says that a worker was lost which had not failed to start the job, and held a chunk of it.
    A sub-master adds `progress_by_worker`: each worker's part of the weights, and of `active_seconds` less start-up.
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
    profile: Profile | None = None
    progress_by_worker: dict[str, tuple[int, float]] = {}
    extra_weight: int = 0

    def add_waiting(self, reason: WaitReason, seconds: float) -> None:
        if seconds > 0:
            self.waiting_seconds[reason] = self.waiting_seconds.get(reason, 0.0) + seconds

    def add(self, other: "JobEvents") -> None:
        """Append the later events `other`."""
        self.usage.add(other.usage)
        self.startup_error = other.startup_error or (None if other.usage.chunk_count else self.startup_error)
        self.weight += other.weight
        self.extra_weight += other.extra_weight
        self.has_lost_attempt |= other.has_lost_attempt
        self.service_seconds += other.service_seconds
        for reason, seconds in other.waiting_seconds.items():
            self.add_waiting(reason, seconds)
        self.slowest_file = max(self.slowest_file, other.slowest_file)
        self.cross_site_waits += other.cross_site_waits
        self.active_seconds += other.active_seconds
        for worker, (weight, seconds) in other.progress_by_worker.items():
            previous_weight, previous_seconds = self.progress_by_worker.get(worker, (0, 0.0))
            self.progress_by_worker[worker] = previous_weight + weight, previous_seconds + seconds
        self.cost_factors |= other.cost_factors
        self.is_slow_by_root |= other.is_slow_by_root
        if other.profile is not None:
            self.profile = self.profile or Profile()
            self.profile.add(other.profile)
        self.failures += other.failures
        self.logs += other.logs[: MAX_LOG_RECORDS_PER_JOB - len(self.logs)]
