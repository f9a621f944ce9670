"""Storage roots, files and data set manifests."""

from typing import Any

from msgspec import Struct

from livehist.model.html import format_properties

MANIFEST_FORMAT_VERSION = 1


class StorageRoot(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A directory or URL prefix that a node reads directly.

    `name` is unique in the cluster: nodes that declare the same name share one file system.
    `index_directory` holds the basket indexes of the root's files. `data_server_count` is the number of data servers
    behind an XRootD redirector, all of which a glob must reach.
    """

    name: str
    location: str
    index_directory: str | None = None
    data_server_count: int | None = None


class FileRecord(Struct, frozen=True, array_like=True, gc=False):
    """One logical file.

    `cluster_boundaries` ascends from 0 to `entry_count`. Each item of `replicas` is the name of a storage root that
    holds the file under `name`, or a complete URL that every worker can read. `revisions` identify the
    registered content of the replicas; see `events.identity`. `index_digest` names the artifact that holds the basket
    index of a complete URL, as of its `stamp`. Such a URL may have credentials; `name` has none.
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


class ColumnPrediction(Struct, frozen=True, array_like=True):
    """The branches that the chunk [start, stop) of a file is expected to read. The file may lack some of them."""

    names: frozenset[str]
    start: int
    stop: int


class Manifest(Struct, frozen=True):
    """The immutable file list of one registration, sorted by logical name."""

    files: list[FileRecord]
    format_version: int = MANIFEST_FORMAT_VERSION


class FilePattern(Struct, frozen=True, omit_defaults=True):
    """A glob or logical name relative to the storage roots, an absolute path under one, or a URL.

    `local_path` is `pattern` under the client's working directory. It applies only if `pattern` matches nothing.
    """

    pattern: str
    tree: str
    local_path: str | None = None


class DatasetInfo(Struct, frozen=True):
    """The catalog entry of a data set. `manifest_blob` names the blob that holds its `Manifest`."""

    name: str
    owner: str
    manifest_blob: str
    file_count: int
    event_count: int
    byte_count: int
    registered_at: float
    metadata: dict[str, Any] = {}

    def _repr_html_(self) -> str:
        sizes = {"Files": self.file_count, "Events": self.event_count, "Bytes": self.byte_count}
        return format_properties("Data set", self.name, {"Owner": self.owner, **sizes, "Metadata": self.metadata})


def is_url(replica: str) -> bool:
    return "://" in replica
