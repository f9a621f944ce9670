"""Storage roots, files and data set manifests."""

from typing import Any, Final, Literal

import xxhash
from msgspec import Struct
from msgspec.structs import replace

from livehist.errors import InvalidRequestError
from livehist.model.html import format_properties
from livehist.model.urls import strip_credentials

DerivedKind = Literal["snapshot", "friend", "files"]
Readers = tuple[str, ...] | Literal["all"]
ALL_USERS: Final = "all"
AccessRule = tuple[str, ...] | Literal["all", "user"]  # `Readers`, or that the storage checks each user's credential.
USER_CREDENTIALS: Final = "user"


class StorageRoot(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A directory or URL prefix that a node reads directly.

    `name` is unique in the cluster: nodes that declare the same name share one file system.
    `index_directory` holds the basket indexes of the root's files. `data_server_count` is the number of data servers
    behind an XRootD redirector, all of which a glob must reach. `has_only_replicas` declares that a glob needs no file
    of an HTTP root that is neither under another root nor registered. The `sites` of a `LocalCluster` cannot declare
    it, so it is "inferred": a glob is accepted, with a warning, if the root has exactly the other roots' matches.
    `readers` are the users, besides the administrator, for whom nodes read a URL root with their credentials.
    `verifies_checksums` declares that the storage detects corruption itself, so its checksums replace hashing.
    With `credentials = "user"`, nodes read a URL root with the credential that each user's client has forwarded.
    """

    name: str
    location: str
    index_directory: str | None = None
    data_server_count: int | None = None
    has_only_replicas: bool | Literal["inferred"] = False
    readers: Readers | None = None
    verifies_checksums: bool = False
    credentials: Literal["service", "user"] = "service"

    def __post_init__(self) -> None:
        if self.has_user_credentials and not (
            is_url(self.location) and strip_credentials(self.location) == self.location
        ):
            raise InvalidRequestError(
                f'storage root {self.name!r} has credentials = "user", so its location must be a URL '
                "without a user name or parameters"
            )
        if self.has_user_credentials and self.readers is not None:
            raise InvalidRequestError(
                f'storage root {self.name!r} cannot have readers: with credentials = "user", the storage decides'
            )
        if self.verifies_checksums and not is_url(self.location):
            raise InvalidRequestError(
                f"storage root {self.name!r} cannot have verifies_checksums: only a server reports a file's checksum"
            )
        if self.readers is not None and not is_url(self.location):
            raise InvalidRequestError(
                f"storage root {self.name!r} cannot have readers: it is a directory, which any analysis can open"
            )

    @property
    def has_user_credentials(self) -> bool:
        return self.credentials == USER_CREDENTIALS

    @property
    def access_rule(self) -> AccessRule | None:
        return USER_CREDENTIALS if self.has_user_credentials else self.readers

    def list_restricted_paths(self) -> list[str]:
        """Return the paths that executors must not read, because they describe files that not all users may read."""
        return [] if self.access_rule in (None, ALL_USERS) else self.list_local_paths()

    def list_local_paths(self) -> list[str]:
        return [path for path in (self.location, self.index_directory) if path and not is_url(path)]


class FileRecord(Struct, frozen=True, array_like=True, gc=False):
    """One logical file.

    `cluster_boundaries` ascends from 0 to `entry_count`. Each item of `replicas` is the name of a storage root that
    holds the file under `name`, or a complete URL that every worker can read. `revisions` identify the
    registered content of the replicas; see `events.identity`. `index_digest` names the artifact that holds the basket
    index of a complete URL, as of its `stamp`. Such a URL may have credentials; `name` has none.

    A query reads only the `entries` of a file that has that serialized bitmap. A file that a `Friend` has written has
    an `alignment`: the content key of its source, and the entry there of its first row.
    """

    name: str
    tree: str
    size: int
    entry_count: int
    fingerprint: bytes
    cluster_boundaries: tuple[int, ...]
    replicas: tuple[str, ...] = ()
    revisions: tuple[bytes, ...] = ()
    index_digest: str = ""
    stamp: bytes = b""
    friends: "tuple[FriendPart, ...]" = ()
    entries: bytes = b""
    alignment: tuple[bytes, int] | None = None

    @property
    def content_key(self) -> bytes:
        """Equal for the same events under any name, once the file has been hashed."""
        return self.list_content_keys()[0]

    def list_content_keys(self) -> list[bytes]:
        """Return `content_key` and, if it differs, the file's key before it was hashed. See `get_fingerprint`."""
        revisions = reversed(self.revisions or (b"",))
        return [self.fingerprint + xxhash.xxh3_128_digest(revision + self.tree.encode()) for revision in revisions]

    def remove_credentials(self) -> "FileRecord":
        replicas = tuple(map(strip_credentials, self.replicas))
        if replicas == self.replicas and not self.friends:
            return self
        friends = tuple(replace(part, file=part.file.remove_credentials()) for part in self.friends)
        return replace(self, replicas=replicas, friends=friends)


class FriendPart(Struct, frozen=True, array_like=True, gc=False):
    """The rows of `file` are further columns of another file's entries [start, stop)."""

    name: str
    file: FileRecord
    start: int

    @property
    def stop(self) -> int:
        return self.start + self.file.entry_count


class ReadHints(Struct, frozen=True, array_like=True):
    """What a worker daemon tells an executor about the reads of a run. The sets have indexes of chunks."""

    names: frozenset[str] = frozenset()  # The branches that the job has read, or with `is_guess`, that others have.
    is_guess: bool = True
    cached_chunks: frozenset[int] = frozenset()  # The column cache has some of their blocks.
    reused_chunks: frozenset[int] = frozenset()  # Another job has read them recently.
    caches_first_reads: bool = True  # See `CachePolicy`.
    has_disk_cache: bool = False  # Without it, nothing is transcoded.


class ColumnPrediction(Struct, frozen=True, array_like=True):
    """The branches that the chunk [start, stop) of a file is expected to read. The file may lack some of them."""

    names: frozenset[str]
    start: int
    stop: int


class Manifest(Struct, frozen=True):
    """The immutable file list of one registration, sorted by logical name. It is stored as a `FileTable`."""

    files: list[FileRecord]


class FilePattern(Struct, frozen=True, omit_defaults=True):
    """A glob or logical name relative to the storage roots, an absolute path under one, or a URL.

    `local_path` is `pattern` under the client's working directory. It applies only if `pattern` matches nothing.
    With `friend`, the files are those of the friend with that name.
    """

    pattern: str
    tree: str
    local_path: str | None = None
    friend: str = ""


class FileListVersion(Struct, frozen=True):
    """A text file list or JSON fileset at the client's absolute `path`, which need not be UTF-8.

    `digest` covers what it stated for the data set or friend `name` at registration.
    """

    path: bytes
    name: str
    digest: bytes


class Lineage(Struct, frozen=True):
    """How a query has read a version of the skim `name`, which `roots` trace back to files that no query wrote.

    A root is a manifest blob with the `QueryOptions` that selected its events. With `is_whole`, this query and every
    one in between have read all rows of their skims.
    """

    name: str
    roots: list[tuple[str, dict[str, Any]]]
    is_whole: bool


class Origin(Struct, frozen=True):
    """How a query has made a data set: from its output `name`, with the `QueryOptions` in `options`.

    `code` describes the analysis, whose pickle has the SHA-256 `code_digest`. `sources` has the manifest blob of each
    input data set, as the query read it, and `lineages` describes those that were skims. `row_count` is that of the
    whole data set. An earlier release stored neither.
    """

    kind: DerivedKind
    name: str
    query_id: str
    code: str
    code_digest: str
    sources: dict[str, str]
    options: dict[str, Any]
    lineages: dict[str, Lineage] = {}
    row_count: int | None = None

    def list_roots(self) -> list[tuple[str, dict[str, Any]]]:
        """Return the distinct `Lineage.roots` of this data set."""
        roots = [(blob, self.options) for name, blob in self.sources.items() if name not in self.lineages]
        roots += (root for lineage in self.lineages.values() for root in lineage.roots)
        return list({repr(root): root for root in roots}.values())

    def list_blobs(self) -> list[str]:
        return [*self.sources.values(), *(blob for blob, _ in self.list_roots())]

    @property
    def key(self) -> str:
        """Identifies one version of a data set, under any name and with any replicas."""
        return f"{self.query_id} {self.kind} {self.name} {min(self.sources)}"


class DatasetInfo(Struct, frozen=True):
    """The catalog entry of a data set. `manifest_blob` names the blob that holds its `Manifest`.

    In a query that has `friends=`, `friend_query_ids` are the queries that computed them, and `friend_byte_counts`
    has their sizes by `Origin.key`. `shared_with` is None for a public data set.
    `unhashed_file_count` files are identified only by their stamps until a background scan has hashed them.
    A listing counts the files of a derived data set that have no reachable copy, and their events, as `unavailable`.
    """

    name: str
    owner: str
    manifest_blob: str
    file_count: int
    event_count: int
    byte_count: int
    registered_at: float
    metadata: dict[str, Any] = {}
    origin: Origin | None = None
    friend_query_ids: tuple[str, ...] = ()
    unhashed_file_count: int = 0
    shared_with: tuple[str, ...] | None = None
    friend_byte_counts: dict[str, int] = {}
    unavailable_file_count: int = 0
    unavailable_event_count: int = 0
    unopened_file_count: int = 0  # Unregistered files that `max_events` has not needed. The other counts lack them.

    def list_producer_ids(self) -> tuple[str, ...]:
        """Return the queries that wrote files of the manifest."""
        return self.friend_query_ids + (() if self.origin is None else (self.origin.query_id,))

    def _repr_html_(self) -> str:
        sizes = {"Files": self.file_count, "Events": self.event_count, "Bytes": self.byte_count}
        sizes |= (
            {"Events without a reachable copy": self.unavailable_event_count} if self.unavailable_file_count else {}
        )
        return format_properties("Data set", self.name, {"Owner": self.owner, **sizes, "Metadata": self.metadata})


def get_fingerprint(content_key: bytes) -> bytes:
    return content_key[: -xxhash.xxh3_128().digest_size]


def is_url(replica: str) -> bool:
    return "://" in replica
