"""The stored form of a query: two values in the metadata store, which later move to an archive segment."""

from typing import Any, Self

from msgspec import Struct, field
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.model.files import DatasetInfo
from livehist.model.queries import Code, LogRecord, QueryInfo

RECORD_FORMAT_VERSION = 1
DEFINITION_PREFIX = "queries/definition/"
STATE_PREFIX = "queries/state/"
# A release without the archive fails to decode these values as states, instead of deleting the segments' blobs.
ARCHIVE_PREFIX = STATE_PREFIX + "archive/"
QUERY_ID_LENGTH = 16


class QueryDefinition(Struct, frozen=True):
    """Written once, at submission. `profile` is the numeric profile that every saved chunk was computed with."""

    format_version: int
    datasets: list[DatasetInfo]
    metadata_by_dataset: dict[str, dict[str, Any]]
    code: Code
    blobs_by_digest: dict[str, str]
    profile: dict[str, str]


class QueryState(Struct, frozen=True):
    """Replaced by every commit. The partials in `blobs` are disjoint, and together cover `coverage`.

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


class EncodedQuery(Struct, frozen=True, array_like=True):
    user: str
    definition: bytes
    state: bytes


class ArchiveSegment(Struct, frozen=True):
    """`query_ids` has a space after each ID, which takes far less memory than a list.

    Both blobs are MessagePack in a zstd frame. `records_blob` maps IDs to `EncodedQuery`, including those of queries
    that have left `query_ids`. `names_blob` lists the blobs that those records refer to.
    """

    format_version: int
    query_ids: str
    users: list[str]
    last_submitted_at: float
    last_committed_at: float
    records_blob: str
    names_blob: str

    @classmethod
    def from_infos(cls, infos: list[QueryInfo], records_blob: str, names_blob: str) -> Self:
        return cls(
            RECORD_FORMAT_VERSION,
            "".join(f"{info.id} " for info in infos),
            sorted({info.user for info in infos}),
            max(info.submitted_at for info in infos),
            max(info.committed_at for info in infos),
            records_blob,
            names_blob,
        )

    @property
    def query_count(self) -> int:
        return len(self.query_ids) // (QUERY_ID_LENGTH + 1)

    def has_query(self, query_id: str) -> bool:
        return len(query_id) == QUERY_ID_LENGTH and f"{query_id} " in self.query_ids

    def exclude_query(self, query_id: str) -> Self:
        return replace(self, query_ids=self.query_ids.replace(f"{query_id} ", ""))
