"""The stored form of a query: two values in the metadata store, which later move to an archive volume."""

from typing import Any, NamedTuple, Self

from msgspec import Struct, field
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.catalog.names import ADMIN_USER
from livehist.master.queries.diagnostics import Diagnostics
from livehist.model.files import DatasetInfo
from livehist.model.queries import Code, LogRecord, QueryInfo
from livehist.model.time_breakdown import TimeBreakdown

RECORD_FORMAT_VERSION = 5  # Each version has only added fields that have defaults.
VOLUME_FORMAT_VERSION = 5
DEFINITION_PREFIX = "queries/definition/"
STATE_PREFIX = "queries/state/"
# A release without the archive fails to decode these values as states, instead of deleting the volumes' blobs.
ARCHIVE_PREFIX = STATE_PREFIX + "archive/"
QUERY_ID_LENGTH = 16


class StorageUsage(NamedTuple):
    query_count: int = 0
    byte_count: int = 0

    def add(self, other: "StorageUsage") -> "StorageUsage":
        return StorageUsage(self.query_count + other.query_count, self.byte_count + other.byte_count)


class QueryDefinition(Struct, frozen=True):
    """Written at submission, and when `resume` replaces the code.

    `profile` is the numeric profile that every saved chunk was computed with.
    """

    format_version: int
    datasets: list[DatasetInfo]
    metadata_by_dataset: dict[str, dict[str, Any]]
    code: Code
    blobs_by_digest: dict[str, str]
    profile: dict[str, str]
    selected_chunks: BitMap | None = None  # Of a `Repetition`.
    reuse_key: bytes = b""  # From `compute_reuse_key`. Empty if the result must not be reused.


class QueryState(Struct, frozen=True):
    """Replaced by every commit. The partials in `inline_total` and `blobs` are disjoint, and cover `coverage`.

    `info.datasets` is stored empty, since the definition has it.
    """

    format_version: int
    info: QueryInfo
    attempt: int = 0
    coverage: BitMap = field(default_factory=BitMap)
    blobs: list[str] = []
    missing_chunks_by_reason: dict[str, BitMap] = {}
    logs: list[LogRecord] = []
    timeline: list[tuple[float, str]] = []
    breakdown: TimeBreakdown | None = None  # Of the last attempt that has ended and had workers.
    diagnostics: Diagnostics = field(default_factory=Diagnostics)
    inline_total: bytes = b""  # An encoded partial that takes the place of a first blob.


class EncodedQuery(Struct, frozen=True, array_like=True):
    user: str
    definition: bytes
    state: bytes


class ArchiveVolume(Struct, frozen=True):
    """`query_ids` has a space after each ID, which takes far less memory than a list.

    Both blobs are MessagePack in a zstd frame. `records_blob` maps IDs to `EncodedQuery`, including those of queries
    that have left `query_ids`. `names_blob` lists the blobs that those records refer to.
    `usage_by_user` covers the queries in `query_ids`. A volume is rewritten unless `is_compact`: it then has
    records of other queries, or is of an earlier version, which lacks fields.
    `borrowed_blobs_by_user` has the code that a user's queries in it use, and that none of those has stored.
    """

    format_version: int
    query_ids: str
    users: list[str]
    last_submitted_at: float
    last_committed_at: float
    records_blob: str
    names_blob: str
    usage_by_user: dict[str, StorageUsage] = {}
    is_compact: bool = False
    readers: list[str] = []  # The users with whom any of its queries is shared.
    slot_seconds_by_user: dict[str, float] = {}
    borrowed_blobs_by_user: dict[str, list[str]] = {}
    reuse_index: bytes = b""  # From `encode_reuse_index`.

    @classmethod
    def from_infos(cls, infos: list[QueryInfo], records_blob: str, names_blob: str) -> Self:
        usages: dict[str, StorageUsage] = {}
        slot_seconds: dict[str, float] = {}
        for info in infos:
            slot_seconds[info.user] = slot_seconds.get(info.user, 0.0) + info.usage.slot_seconds
            usages[info.user] = usages.get(info.user, StorageUsage()).add(StorageUsage(1, info.stored_byte_count))
        return cls(
            VOLUME_FORMAT_VERSION,
            "".join(f"{info.id} " for info in infos),
            sorted(usages),
            max(info.submitted_at for info in infos),
            max(info.committed_at for info in infos),
            records_blob,
            names_blob,
            usages,
            is_compact=True,
            readers=sorted({reader for info in infos for reader in info.shared_with}),
            slot_seconds_by_user=slot_seconds,
        )

    @property
    def query_count(self) -> int:
        return len(self.query_ids) // (QUERY_ID_LENGTH + 1)

    def get_max_query_count(self, user: str) -> int:
        """Return an upper bound on the number of its queries that `user` may list."""
        is_known = user != ADMIN_USER and user in self.usage_by_user
        return self.usage_by_user[user].query_count if is_known else self.query_count

    def has_query(self, query_id: str) -> bool:
        return len(query_id) == QUERY_ID_LENGTH and f"{query_id} " in self.query_ids

    def exclude_query(self, info: QueryInfo) -> Self:
        change = StorageUsage(-1, -info.stored_byte_count)
        usages = {user: usage.add(change) if user == info.user else usage for user, usage in self.usage_by_user.items()}
        slot_seconds = dict(self.slot_seconds_by_user)
        if info.user in slot_seconds:
            slot_seconds[info.user] -= info.usage.slot_seconds
        query_ids = self.query_ids.replace(f"{info.id} ", "")
        return replace(
            self, query_ids=query_ids, usage_by_user=usages, slot_seconds_by_user=slot_seconds, is_compact=False
        )
