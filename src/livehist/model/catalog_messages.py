"""Calls that scan storage roots and read their files."""

import enum
from typing import Literal, NamedTuple

from msgspec import Raw, Struct

from livehist.model.credentials import Requester
from livehist.model.files import ColumnPrediction, FileRecord
from livehist.model.message import Message

# Stands in for the name of a storage root in calls about URLs that are under no storage root.
EXTERNAL_ROOT = ""
# The scan of a URL mostly waits for round trips.
MAX_CONCURRENT_URL_SCANS = 16
# By default, an XRootD server queues this many checksum queries, and tells each further one to wait for 30 s.
MIN_CHECKSUM_WINDOW = 12


class ScanDepth(enum.IntEnum):
    """How much of a file a scan must read. A small file, or one that its stamp cannot identify, is always hashed."""

    STAMP = -1  # Nothing. The result has only its `stamp_sum`.
    HEADER = 0  # What a `FileRecord` needs. A large basket index under a storage root is left for its first use.
    REFRESH = 1  # The same, but every byte of a known file whose stamp may hide a modification.
    INDEX = 2
    CONTENT = 3  # Every byte, unless the file has been hashed at its current stamp and `REFRESH` trusts that.
    BACKGROUND_CONTENT = 4  # Every byte of an unhashed file, one file at a time per node, at the lowest priority.
    REPEATED_CONTENT = 5  # Every byte in any case. It never replaces a stored hash.
    COMPARED_CONTENT = 6  # Like `CONTENT`, which under a root with `verifies_checksums` reads only metadata.


class ListFiles(Message):
    """To a file service. The payload is an encoded `list[str]` of patterns; the response's is a `Listing`."""

    root: str
    user: str = ""


class Listing(Struct):
    """`matches` has (index of the pattern, logical name). `batch_size` files occupy all scanners of one server.

    `empty_directories` are those of `events.listing.list_files`. A pattern may have a wildcard above the storage root.
    `outside_matches` then has its index with each path that it matches elsewhere, or with the pattern if it is a URL.
    """

    matches: list[tuple[int, str]]
    batch_size: int
    supports_globs: bool = True
    server_count: int = 1
    is_populated: bool = False
    empty_directories: list[str] = []
    outside_matches: list[tuple[int, str]] = []
    has_only_replicas: bool | Literal["inferred"] = False
    verifies_checksums: bool = False
    has_resolved_links: bool = False  # A pattern leads through a symbolic link outside the root, which may change.
    denial: str = ""  # Why the user's credential could not look up some logical name, which then has no match here.


class FileRequest(NamedTuple):
    """`known_file` is an earlier record of a URL, which remains valid while the URL has that record's stamp.

    For a derived file, it has the entry count, which only an executor may read from the file.
    """

    name: str
    tree: str
    known_file: FileRecord | None = None


class DescribeFiles(Message):
    """To a file service. The payload is an encoded `list[FileRequest]`; the response's is `Descriptions`.

    A positive `scan_count` limits its concurrent scans. With `may_refuse`, it ends once a checksum queue is full.
    """

    root: str
    depth: ScanDepth = ScanDepth.HEADER
    user: str = ""
    scan_count: int = 0
    may_refuse: bool = False


class Outage(Struct, frozen=True, array_like=True):
    """A `problem` that may be temporary. With `has_answered`, the storage server has replied with an error."""

    name: str
    tree: str
    problem: str
    has_answered: bool


class Descriptions(Struct):
    """Each requested file has either a record in `files` or a message that names it in `problems`.

    A file service that runs out of time returns the (name, tree) of the others as `postponed`. So does one whose
    checksum query `is_refused` by its storage server.
    `stamp_sum` is from `sum_stamps`, unless the stamp of some file does not identify its record.
    """

    files: list[FileRecord] = []
    problems: list[str] = []
    indexes: dict[str, bytes] = {}  # By `FileRecord.index_digest`.
    outages: list[Outage] = []  # Some of the `problems`.
    postponed: list[tuple[str, str]] = []
    stamp_sum: int | None = 0
    is_refused: bool = False

    def extend(self, other: "Descriptions") -> None:
        self.files += other.files
        self.problems += other.problems
        self.outages += other.outages
        self.postponed += other.postponed
        self.indexes |= other.indexes
        self.add_stamps(other.stamp_sum)

    def add_stamps(self, stamp_sum: int | None) -> None:
        self.stamp_sum = None if self.stamp_sum is None or stamp_sum is None else (self.stamp_sum + stamp_sum) % 2**64


class ProbeFileService(Message):
    """To a file service, which answers at once with `Done`."""


class ReadRanges(Message):
    """To a file service. The payload is an encoded list of (offset, size); the response's is their concatenation.

    In every read, `priority` is that of the job on the calling worker.
    """

    root: str
    file: FileRecord
    requester: Requester = Requester()
    priority: float = 1.0


class ReadBlocks(Message):
    """To a file service. The payload is an encoded list of `BlockRange`; the response packs a cache entry for each."""

    root: str
    file: FileRecord
    requester: Requester = Requester()
    priority: float = 1.0


class ReadIndex(Message):
    """To a file service. The response packs the basket index, or no bytes, and the entries of `plan_prefetch`."""

    root: str
    file: FileRecord
    prediction: ColumnPrediction
    requester: Requester = Requester()
    priority: float = 1.0


class StreamExtents(Message):
    """Like `ReadRanges`, for 64-bit pairs of (offset, size). Reader processes move the response's payload."""

    root: str
    file: FileRecord
    requester: Requester = Requester()
    priority: float = 1.0


FileRead = ReadRanges | ReadBlocks | ReadIndex | StreamExtents


class CheckStamps(Message):
    """To a file service. The payload is an encoded list of (name, `FileRecord.content_key`).

    The response's has a byte for each: 1 if the file is unchanged since it was last read, or 0 if only a read can tell.
    It is empty if that holds for every file of the root, as at a URL.
    """

    root: str


class GetStoredIndex(Message):
    """To a file service. The response's payload is the file's encoded `StoredIndex`."""

    root: str
    name: str
    tree: str


class ScanBatch(Struct, frozen=True, array_like=True):
    """An encoded `list[FileRequest]` for the site's server of `root` at `server_index`, or the next that answers.

    It has `scan_count` of its root's `window` of concurrent scans. Both are 0 without a limit.
    """

    root: str
    server_index: int
    files: Raw
    scan_count: int = 0
    window: int = 0


class ScanSite(Message):
    """From the leader to a sub-master, which passes the work on to the file services of its site.

    | step     | payload                                    | response's payload                          |
    | probe    | none                                       | none                                        |
    | list     | as for `ListFiles`                         | `Listing` by each of `roots`                |
    | describe | every unfinished `ScanBatch`, by unique ID | `Descriptions` by ID, of at least one batch |

    `submaster_address` is the file service that scans URLs at a site without storage roots.
    """

    step: Literal["probe", "list", "describe"]
    roots: list[str] = []
    depth: ScanDepth = ScanDepth.HEADER
    submaster_address: str = ""
    user: str = ""  # Whose share of the URL scanners it takes, and whose storage credential.


class ScanProgress(Message):
    """The leader's answer to a registration, refresh or verification that has not ended. Counts are of replicas."""

    scan_id: str
    described_count: int
    total_count: int


class AwaitScan(Message):
    """From a client. Answered as the request that began the scan, or with `Done` if the leader has no such scan."""

    scan_id: str
