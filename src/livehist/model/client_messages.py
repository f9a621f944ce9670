"""Calls from clients to the leading master. A client may repeat any of them: each only reads, or is a `Mutation`."""

import secrets
from typing import Annotated, Any, Literal, NamedTuple

from msgspec import Meta, Struct, field
from pyroaring import BitMap

from livehist.errors import LivehistError
from livehist.model.chunks import Chunk
from livehist.model.failures import FailureGroup
from livehist.model.files import DatasetInfo, FileListVersion, FilePattern
from livehist.model.message import Message
from livehist.model.profiles import Profile
from livehist.model.queries import Code, Job, LogRecord, QueryInfo, QueryOptions, Submitter

MAX_CHUNK_READ_BYTES = 8 << 20


class Mutation(Message, kw_only=True):
    """A request that changes state. All copies with one `request_id` take effect once, and have the same outcome."""

    request_id: str = field(default_factory=lambda: secrets.token_hex(16))
    # A `RequestSequence` from before the first copy was sent. Only a sender that repeats nothing may omit it.
    min_sequence: int | None = None


class GetRequestSequence(Message):
    """Answered with `RequestSequence`."""


class RequestSequence(Message):
    """Every outcome that is stored from now on has at least this sequence number."""

    sequence: int


class GetLeader(Message):
    """Answered by any master with `Leader`. `unreachable_addresses` are the masters whose last call has failed."""

    unreachable_addresses: list[str] = []


class Leader(Message):
    address: str | None
    master_addresses: list[str]
    can_relay: bool = False  # The answering master forwards the caller's requests to `address`.


class RegisterDataset(Mutation):
    """The payload is an encoded `list[FilePattern]`. Answered with `Datasets`."""

    name: str
    metadata: dict[str, Any] = {}
    allow_duplicates: bool = False
    wait_for_hashes: bool = False
    file_lists: list[FileListVersion] = []


class RefreshDataset(Mutation):
    """Repeat the registration with its original patterns. Answered with `Datasets`.

    With `requests_file_lists`, it has no effect if the data set has any, and is answered with `FileLists`.
    """

    name: str
    allow_missing: bool = False
    wait_for_hashes: bool = False
    requests_file_lists: bool = False


class FileLists(Message):
    versions: list[FileListVersion]


class DeleteDataset(Mutation):
    name: str


class ResolveFiles(Message):
    """Scan like `RegisterDataset`, with the same payload and answer, but only for use in a `Submit` to this leader.

    The response's payload is an encoded `Resolution`. Files after the first `max_events` events may be left out.
    """

    name: str
    skips_unreadable: bool = False
    max_events: int | None = None


class Resolution(Struct):
    """`file_indexes` has, for each pattern, the manifest's files that it matches.

    With `skips_unreadable`, `problems` names each unmatched pattern and each file that was omitted as unreadable.
    """

    file_indexes: list[list[int]]
    problems: list[str]
    unopened_file_count: int = 0


class CheckFiles(Message):
    """Scan like `RegisterDataset`, with the same payload, but store nothing. Answered with `CheckedFiles`."""


class CheckedFiles(Message):
    """`problems` names each unmatched pattern and unreadable replica; `patterns` match exactly the other files."""

    patterns: list[FilePattern]
    problems: list[str]


class VerifyDataset(Message):
    """Compare every replica with the manifest. Answered with `Verification`."""

    name: str


class Verification(Message):
    problems: list[str]


class ListDatasets(Message):
    """Answered with `Datasets`: a page of those that sort after `after_name`, or the one called `name`."""

    name: str | None = None
    after_name: str = ""
    has_metadata: bool = True


class Datasets(Message):
    """After a scan, `unlisted_roots` are the HTTP storage roots under which a glob may have missed files."""

    datasets: list[DatasetInfo]
    unlisted_roots: list[str] = []
    has_more: bool = False


class GetManifest(Message):
    """The response's payload is an encoded `StoredManifest`, or a manifest of an earlier version."""

    manifest_blob: str


class Repetition(Struct, frozen=True):
    """A query with the inputs of the query `query_id` processes only `chunks`, and so ends incomplete."""

    query_id: str
    chunks: BitMap


class Submit(Mutation):
    """The payload is an encoded `dict[str, bytes]` of artifacts by digest.

    Answered with `Queries`, or with `MissingArtifacts` if the master lacks some that the payload omits. It keeps
    those of a large payload for the next request.
    The client chooses `query_id`: 16 random hexadecimal digits. `metadata_by_dataset` names the data sets, each with
    metadata that overrides the registered keys. `entries_digest` names an artifact in the payload that has an encoded
    `list[FileSelection]`. `manifest_by_dataset` has the manifest blob of each data set that is from `ResolveFiles`.
    `boundaries_digest` names an artifact in the payload with an encoded `dict[str, list[tuple[int, ...]]]`: by data
    set, the chunk boundaries of each file of its manifest. See `QueryInfo` for `skipped_files`.
    """

    query_id: str
    name: str
    code: Code
    metadata_by_dataset: dict[str, dict[str, Any]]
    options: QueryOptions
    profile: dict[str, str]
    source: str = ""
    friends: list[str] = []
    entries_digest: str | None = None
    requirements: list[str] = []  # The master resolves them to `code.requirements`.
    manifest_by_dataset: dict[str, str] = {}
    boundaries_digest: str | None = None
    skipped_files: list[str] = []
    submitter: Submitter = Submitter()
    repetition: Repetition | None = None
    code_key: bytes = b""  # From `compute_code_key`.


class MissingArtifacts(Message):
    digests: list[str]


class ListQueries(Message):
    """Answered with `Queries`: those that the caller may read, newest first, or the one with `query_id`."""

    query_id: str | None = None
    limit: int = 100
    search: str = ""  # See `QueryInfo.matches_search`.
    before: tuple[float, str] | None = None  # The `sort_key` of the last query of the previous page.


class Queries(Message):
    """A listing lacks up to `unreadable_count` archived queries whose records no master can read."""

    queries: list[QueryInfo]
    unreadable_count: int = 0
    has_more: bool = False


class ControlQuery(Mutation):
    """Answered with `Queries` once the status change is committed."""

    query_id: str
    action: Literal["stop", "cancel", "resume"]
    code_query_id: str | None = None  # Resume with the code of this query, which is a `Repetition`.


class ShareQuery(Mutation):
    """Answered with `Queries`."""

    query_id: str
    user: str
    may_read: bool


class DeleteQuery(Mutation):
    query_id: str


class DeleteOldQueries(Mutation):
    """Delete the queries of `user`, by default the caller, that ended over `age_seconds` ago.

    `client_cutoff` is that time on the client's clock. The earlier of it and the leader's applies.
    """

    age_seconds: float
    user: str | None = None
    client_cutoff: float | None = None


class DeletedQueries(Message):
    """The response to `DeleteOldQueries`. `unreadable_count` is as in `Queries`."""

    deleted_count: int
    unreadable_count: int = 0


class OutputSelection(Struct, frozen=True):
    """The output under the nested dict keys `path`.

    For a histogram, `axes` may have one item per axis: "keep", "sum" (flow bins included), or the index of one bin.
    """

    path: tuple[str | int, ...]
    axes: tuple[Literal["keep", "sum"] | int, ...] | None = None


class GetView(Message):
    """Answered with `ViewHeader` once the sequence exceeds `after_sequence`, or with `Done` after `wait_seconds`."""

    query_id: str
    after_sequence: int = -1
    wait_seconds: float = 0.0
    selections: tuple[OutputSelection, ...] | None = None
    describe_outputs: bool = False
    final_only: bool = False
    commit_wait_seconds: float = 0.0  # Replaces `wait_seconds` once a large view is sent ahead of its commit.
    known_sequence: int = -1  # The newest that any leader has shown to the caller.
    base_content_id: str = ""  # That of a view of the query whose content the caller still has.
    mirror_address: str = ""  # A follower from which the caller would rather get a large content.
    max_byte_count: int | None = None  # A larger total is refused with `InvalidRequestError`.


class GetMirroredView(Message):
    """To a follower. The response's payload is the content for which the leader has named `key`."""

    key: str


class ContentCopy(NamedTuple):
    """`size` bytes at `offset` of a view's content equal those at `source_offset` of the caller's earlier content."""

    offset: int
    source_offset: int
    size: int


class ViewHeader(Message):
    """The payload is the encoded `Partial` of the view: its coverage, and its selected outputs after rounding.

    The ascending ranges `copies` are left out of it. Only a large content has a `content_id`.
    `description` is from `pack_descriptions`, for all outputs, if requested.
    With a `mirror_key`, the follower that the caller has named has the payload. The leader took `held_seconds` to get
    the view ready, which says nothing about its load.
    """

    info: QueryInfo
    missing_chunks_by_reason: dict[str, BitMap] = {}
    description: Any = None
    content_id: str = ""
    copies: list[ContentCopy] = []
    mirror_key: str = ""
    held_seconds: float = 0.0


class GetLogs(Message):
    """Answered with `Logs`."""

    query_id: str


class Logs(Message):
    """`timeline` has (seconds since submission, event)."""

    records: list[LogRecord]
    timeline: list[tuple[float, str]]


class GetDiagnostics(Message):
    """Answered with `QueryDiagnostics`."""

    query_id: str


class QueryDiagnostics(Message):
    failures: list[FailureGroup]
    profile: Profile


class GetChunkSpec(Message):
    """From the query's owner. Answered with `ChunkSpec`, whose payload is an encoded `dict` of artifacts by digest."""

    query_id: str
    chunk_index: int


class ChunkSpec(Message):
    job: Job
    chunk: Chunk


class ReadChunkFile(Message):
    """From the query's owner. The response's payload has bytes of the chunk's file or, from index 1, of a friend."""

    query_id: str
    chunk_index: int
    file_index: Annotated[int, Meta(ge=0)]
    offset: Annotated[int, Meta(ge=0)]
    size: Annotated[int, Meta(gt=0, le=MAX_CHUNK_READ_BYTES)]


class GetUnreadableChunks(Message):
    """Answered with `UnreadableChunks`: those for which a running query waits."""

    query_id: str


class UnreadableChunks(Message):
    chunks_by_reason: dict[str, BitMap]


class GetClusterStatus(Message):
    """Answered with `ClusterStatus`."""


class SiteStatus(Struct):
    name: str
    is_reachable: bool
    slots_by_worker: dict[str, int]
    busy_slot_count: int
    storage_roots: list[str]
    lost_workers: list[str] = []  # Last attached to this site, and not drained.
    version_differences: dict[str, str] = {}  # Of the workers that cannot run a new query, by name.


class MasterStatus(Struct):
    """`name` is empty until the master has answered this leader. One that `cannot vote` is rejoining or has failed."""

    name: str
    address: str
    state: Literal["leader", "follower", "cannot vote", "unreachable", "unknown"]
    missing_blob_count: int = 0


class ClusterStatus(Message):
    """`queries` has every running query, then every queued one in admission order.

    Those that the caller may not read have only their ID, owner and progress. Those beyond a page also have a name.
    """

    leader: str
    term: int
    sites: list[SiteStatus]
    queries: list[QueryInfo]
    caller: str = ""
    masters: list[MasterStatus] = []


class GetClusterUsage(Message):
    """Answered with `ClusterUsage`: that of the caller, or of every user for the administrator."""


class UserUsage(Struct):
    """`slot_seconds` and `stored_byte_count` cover the retained queries; the latter also covers derived data sets."""

    user: str
    slot_seconds: float
    running_query_count: int
    queued_query_count: int
    stored_byte_count: int


class ClusterUsage(Message):
    users: list[UserUsage]


class DrainNode(Message):
    """Administrator only: prepare the node `name` for being stopped. Repeated until `DrainProgress.is_drained`.

    For a worker, the leader passes it on to the sub-master, and that to the worker.
    """

    name: str


class DrainProgress(Message):
    is_drained: bool


class ForgetStorageRoot(Mutation):
    """Administrator only: let registrations proceed without a decommissioned storage root."""

    name: str


class CreateToken(Mutation):
    """Administrator only: accept the client-generated `token` for `user`."""

    user: str
    token: str


class RevokeTokens(Mutation):
    """Administrator only: revoke every token of `user`, and stop their queries."""

    user: str


def check_known_sequence(query_id: str, sequence: int, known_sequence: int) -> None:
    """`known_sequence` is the highest that a handle had seen before the request whose answer has `sequence`."""
    if known_sequence > sequence:
        raise LivehistError(
            f"query {query_id} is at commit {sequence}, but this handle has seen commit {known_sequence}, "
            "so the master was restored from an older state; continue with client.get_query(query.id)"
        )
