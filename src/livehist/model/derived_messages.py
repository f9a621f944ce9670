"""Calls that replicate, combine, recompute, share, download and delete derived files."""

from livehist.model.chunks import Chunk
from livehist.model.client_messages import Mutation
from livehist.model.derived import DerivedPart, Target
from livehist.model.files import FileRecord
from livehist.model.message import Message
from livehist.model.queries import Job


class LocateRoots(Message):
    """From a child to its parent. Answered with `RootServers`: those of the site, or `roots` at any site.

    With `writer_root`, they are the derived stores at other sites that should get copies from it, the best first,
    and `roots` are excluded.
    """

    is_background = True
    roots: tuple[str, ...] = ()
    writer_root: str = ""


class RootServers(Message):
    servers_by_root: dict[str, list[str]]


class HandOverFiles(Message):
    """From the stopping worker `name` to its sub-master, and on to the leader: move its derived files to other nodes.

    Repeated until `DrainProgress.is_drained`, which says that each has a copy on a node that stays.
    """

    name: str


class CopyFile(Message):
    """Fetch `file` from its first replica, which `address` serves, and make it durable. `user` owns it.

    It replaces a corrupt copy. Up to `concurrency` such copies share their link.
    """

    file: FileRecord
    address: str
    user: str
    concurrency: int = 1


class DuplicateFiles(Message):
    """Like `CopyFile`, for files of the receiving store itself, which `address` serves."""

    file_by_new_name: dict[str, FileRecord]
    address: str
    user: str


class CombineParts(Message):
    """To a worker: write the rows of `parts` to one new file. The result is an encoded `PartsByTarget`."""

    job: Job
    target: Target
    parts: tuple[DerivedPart, ...]


class RecomputeChunk(Message):
    """To a worker: run the saved `chunk` again, with its `splits`. The result is an encoded `PartsByTarget`.

    With `may_raise`, that is None if the analysis fails.
    """

    job: Job
    chunk: Chunk
    splits: tuple[int, ...]
    may_raise: bool = False


class DigestStoredFiles(Message):
    """The result is an encoded `dict[str, int]`: the `compute_listing_digest` of each query's files.

    With `is_draining`, the store accepts no copy afterwards, until it restarts or gets this request without it.
    """

    is_draining: bool = False


class ListStoredFiles(Message):
    """The result is an encoded `list[str]` of logical names: all of the query's, or only those among `names`."""

    query_id: str
    names: list[str] | None = None


class VerifyStoredFiles(Message):
    """Hash `files`. The result is an encoded `list[str]`: the names of those that are corrupt or unreadable."""

    files: list[FileRecord]


class DeleteStoredFiles(Message):
    names: list[str]


class DownloadBlock(Message):
    """The result is the (offset, size) `byte_range` of the file's first replica.

    A client gets it as the payload of a `StoreResult`. It names the file's `dataset`, unless the file is unpublished.
    `follows_corruption` says that the client has received another replica with an incorrect checksum.
    """

    file: FileRecord
    byte_range: tuple[int, int]
    dataset: str | None = None
    follows_corruption: bool = False


ExecutorRequest = CombineParts | RecomputeChunk
# The requests that a derived store answers with `StoreResult`.
StoreRequest = (
    CopyFile
    | DuplicateFiles
    | ExecutorRequest
    | DigestStoredFiles
    | ListStoredFiles
    | VerifyStoredFiles
    | DeleteStoredFiles
    | DownloadBlock
)


class StoreResult(Message):
    """With `is_read_error`, a file is missing or damaged. After any other `error`, a repetition may succeed."""

    content: memoryview = memoryview(b"")
    error: str | None = None
    is_read_error: bool = False


class RelayCall(Message):
    """From the leader to a sub-master, which passes `request` on to the server of `root`."""

    is_background = True
    root: str
    request: StoreRequest


class ListQueryFiles(Message):
    """From a client. The response's payload is an encoded `list[FileRecord]`: the saved files of data set `name`."""

    query_id: str
    name: str


class ShareDataset(Mutation):
    """From a client: give `user` access to the derived data set `name`, or withdraw it."""

    name: str
    user: str
    may_read: bool
