"""The stored form of a query: two values in the metadata store."""

from typing import Any

from msgspec import Struct, field
from pyroaring import BitMap

from livehist.model.files import DatasetInfo
from livehist.model.queries import Code, LogRecord, QueryInfo

RECORD_FORMAT_VERSION = 1
DEFINITION_PREFIX = "queries/definition/"
STATE_PREFIX = "queries/state/"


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
