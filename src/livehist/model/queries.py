"""What a query asks for, and what the master reports about it."""

from collections.abc import Mapping, Sequence
from enum import StrEnum
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct, field
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.errors import InvalidRequestError
from livehist.model.chunks import DEFAULT_CHUNK_SIZE, ChunkPlan
from livehist.model.derived import DerivedPart, JobTag, Target, check_target_name
from livehist.model.files import DatasetInfo, FileRecord
from livehist.model.html import format_properties

# The wheels of an environment, as sorted lines of a requirements file: "name==version --hash=sha256:digest".
Lock = tuple[str, ...]
MIXED_CODE_NOTE = "mixed code versions"


class Status(StrEnum):
    QUEUED = "queued"
    RUNNING = "running"
    COMPLETE = "complete"
    INCOMPLETE = "incomplete"
    STOPPED = "stopped"
    CANCELLED = "cancelled"
    FAILED = "failed"

    @property
    def is_final(self) -> bool:
        return self not in (Status.QUEUED, Status.RUNNING)


class Code(Struct, frozen=True):
    """A version of an analysis. Every digest is the hexadecimal SHA-256 of an artifact.

    `function_digest` names the pickled callable; `files` has (relative path, digest) of modules and data files.
    A large file has an item for each piece, in order. `pickle_digests` name the pieces of a large callable.
    `byte_count` is the total of the pieces and files.
    `hash_secret` is the client's, with which all executors run. Without it they have the hash seed 0.
    """

    function_digest: str
    files: tuple[tuple[str, str], ...] = ()
    environment_digest: str | None = None
    requirements: Lock = ()
    hash_secret: Annotated[bytes, Meta(max_length=24)] = b""
    pickle_digests: tuple[str, ...] = ()
    byte_count: int = 0

    @property
    def digests(self) -> list[str]:
        environment_digests = [] if self.environment_digest is None else [self.environment_digest]
        return sorted(
            {self.function_digest, *environment_digests, *self.pickle_digests, *(digest for _, digest in self.files)}
        )

    def use_hash_seed_zero(self) -> "Code":
        """Return this code for executors that cannot get another secret. A client may have that seed too."""
        return replace(self, hash_secret=b"") if any(self.hash_secret) else self


class QueryOptions(Struct, frozen=True):
    """The keyword arguments of `Client.submit`. Times are in seconds."""

    chunk_size: int = DEFAULT_CHUNK_SIZE
    max_events: int | None = None
    fraction: float | None = None
    unavailable_timeout: float = 60.0
    chunk_timeout: float = 600.0
    view_interval: float = 1.0
    speculation: bool = True
    merge_tree: bool = True
    flush_interval: float | None = None
    sample: float | None = None
    output_directory: str | None = None
    empty_files: bool = False
    join_files: bool = False
    on_error: Literal["fail", "skip"] = "fail"
    reuse: bool = False
    has_dataset_totals: bool = False  # The leader sets it; see `outputs.dataset_totals`.
    plan_version: int = 1  # Clients send `PLAN_VERSION`. The default applies to stored queries that lack the field.
    split_version: int = 0  # Clients send `SPLIT_VERSION`, unless the user has chosen `chunk_size`.

    def __post_init__(self) -> None:
        fractions = "fraction", "sample"
        for name in ("chunk_size", "max_events", *fractions, "chunk_timeout", "view_interval", "flush_interval"):
            if (value := getattr(self, name)) is not None and not value > 0:
                raise InvalidRequestError(f"{name} must be positive, not {value}")
        for name in fractions:
            if (value := getattr(self, name)) is not None and value > 1:
                raise InvalidRequestError(f"{name} must be at most 1, not {value}")
        if self.output_directory is not None:
            check_target_name("output_directory", self.output_directory)
        if not self.unavailable_timeout >= 0:
            raise InvalidRequestError(f"unavailable_timeout must not be negative, not {self.unavailable_timeout}")

    def build_plan(self, files_by_dataset: Mapping[str, Sequence[FileRecord]]) -> ChunkPlan:
        return ChunkPlan(
            files_by_dataset,
            self.chunk_size,
            self.max_events,
            self.fraction,
            self.sample,
            self.plan_version,
            self.empty_files,
            self.join_files,
        )


class Job(Struct, frozen=True):
    """One attempt at a query, as sites and workers see it. `resume` starts a new job for the same query.

    With a `combination`, an executor does not run the analysis, but joins those parts, the friends of a chunk's file.
    `tag` becomes part of the names of its derived files. Only `run_local` has a `console`, from which the analysis
    reads its standard input. With "post_mortem", an exception opens a debugger on it.
    """

    id: str
    query_id: str
    user: str
    code: Code
    options: QueryOptions
    metadata_by_dataset: dict[str, dict[str, Any]]
    combination: tuple[Target, tuple[DerivedPart, ...]] | None = None
    tag: JobTag = JobTag()
    console: Literal["none", "input", "post_mortem"] = "none"
    profile: str = ""  # Encoded. Only workers that match this numeric profile run the job.


class FailureKind(StrEnum):
    READ = "read"  # The replica is at fault: try the others.
    CRASH = "crash"  # The executor died or exceeded a limit: retry a bounded number of times.
    USER = "user"  # The analysis raised an exception or returned an unsupported output: fail the query.
    SKIPPED = "skipped"  # The analysis raised an exception that the query tolerates: the chunk is missing.

    @property
    def ends_run(self) -> bool:
        """Whether the executor runs no further chunk."""
        return self in (FailureKind.CRASH, FailureKind.USER)


class ChunkFailure(Struct, frozen=True):
    chunk_index: int
    kind: FailureKind
    message: str
    replica: str = ""
    is_oversized: bool = False  # A worker with more memory may succeed.
    cause: Annotated[str, Meta(max_length=300)] = ""  # Of an exception. It is equal for equal types and frames.


class Usage(Struct, array_like=True):
    """Resources that executors spent, on discarded work too. Bytes are compressed bytes, by origin."""

    chunk_count: int = 0
    speculative_chunk_count: int = 0
    slot_seconds: float = 0.0
    cpu_seconds: float = 0.0
    startup_seconds: float = 0.0
    read_seconds: float = 0.0
    merge_seconds: float = 0.0
    node_bytes: int = 0
    site_bytes: int = 0
    remote_bytes: int = 0
    step_hit_count: int = 0  # Calls of `livehist.cached` functions whose result was loaded; and stored.
    step_miss_count: int = 0

    @property
    def read_bytes(self) -> int:
        return self.node_bytes + self.site_bytes + self.remote_bytes

    def add(self, other: "Usage") -> None:
        for name in self.__struct_fields__:
            setattr(self, name, getattr(self, name) + getattr(other, name))


class LogRecord(Struct, frozen=True):
    """Text that an analysis printed, or a failure, on `node` at Unix time `time`."""

    time: float
    node: str
    text: str


class Submitter(Struct, frozen=True, array_like=True):
    """Hashes of the notebook cell or command line that has submitted a query, if known, and of that run of it."""

    program: Annotated[str, Meta(max_length=16)] = ""
    run: Annotated[str, Meta(max_length=16)] = ""


class CodeVersion(Struct, frozen=True):
    """The `chunks` that a query had computed with the analysis `source` when `resume` replaced that."""

    source: str
    chunks: BitMap


class QueryInfo(Struct, frozen=True):
    """A query as of commit `sequence`. Times are Unix times; `committed_at` is that of this commit.

    `stored_byte_count` counts towards the owner's quota. Until the query is complete or cancelled, it includes
    `derived_byte_count`, the size of the saved derived files. `expires_at` is None unless a retention time applies.
    """

    id: str
    user: str
    name: str
    datasets: list[DatasetInfo]
    options: QueryOptions
    submitted_at: float
    committed_at: float
    total_event_count: int
    status: Status = Status.QUEUED
    sequence: int = 0
    event_count: int = 0
    event_count_by_site: dict[str, int] = {}
    usage: Usage = field(default_factory=Usage)
    error: str | None = None
    shared_with: list[str] = []
    stored_byte_count: int = 0
    expires_at: float | None = None
    source: str = ""
    derived_byte_count: int = 0
    requirements: Lock = ()
    skipped_files: list[str] = []  # Why each input was left out before the submission, as by `skipbadfiles`.
    submitter: Submitter = Submitter()
    earlier_versions: list[CodeVersion] = []
    reused_event_count: int = 0  # The part of `event_count` that earlier queries have computed.

    @property
    def is_mixed(self) -> bool:
        """Whether several versions of the analysis contribute, of which only a sample of outputs was compared."""
        return bool(self.earlier_versions)

    @property
    def unopened_file_count(self) -> int:
        return sum(item.unopened_file_count for item in self.datasets)

    @property
    def sort_key(self) -> tuple[float, str]:
        return self.submitted_at, self.id

    def matches_search(self, search: str) -> bool:
        """Return whether each word of `search` occurs in the ID, name, source, owner, status or a data set's name."""
        names = [self.id, self.name, self.source, self.user, self.status, *(item.name for item in self.datasets)]
        return all(map("\n".join(names).lower().__contains__, search.lower().split()))

    def format_status(self) -> str:
        notes = ["files were skipped"] * bool(self.skipped_files) + [MIXED_CODE_NOTE] * self.is_mixed
        notes += [f"{self.reused_event_count:,} reused"] * bool(self.reused_event_count)
        suffix = f" ({'; '.join(notes)})" if notes else ""
        return f"Query {self.id} is {self.status}: {self.event_count:,} of {self.total_event_count:,} events{suffix}"

    def _repr_html_(self) -> str:
        properties = {
            "Name": self.name,
            "Source": self.source,
            "User": self.user,
            "Status": self.status,
            "Error": self.error,
            "Warning": MIXED_CODE_NOTE if self.is_mixed else None,
            "Skipped files": "; ".join(self.skipped_files) or None,
            "Data sets": ", ".join(dataset.name for dataset in self.datasets),
            "Events": f"{self.event_count:,} of {self.total_event_count:,}",
        }
        return format_properties("Query", self.id, properties)
