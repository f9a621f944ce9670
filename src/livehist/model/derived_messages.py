"""Calls that replicate, combine, download and delete derived files."""

from livehist.model.derived import DerivedPart, Target
from livehist.model.files import FileRecord
from livehist.model.message import Message
from livehist.model.queries import Job


class LocateRoots(Message):
    """From a child to its parent. Answered with `RootServers`: those of the site, or `roots` at any site."""

    roots: tuple[str, ...] = ()


class RootServers(Message):
    servers_by_root: dict[str, list[str]]


class CopyFile(Message):
    """Fetch `file` from its first replica, which `address` serves, and make it durable."""

    file: FileRecord
    address: str


class CombineParts(Message):
    """To a worker: write the rows of `parts` to one new file. The result is its encoded `FileRecord`."""

    job: Job
    target: Target
    parts: list[DerivedPart]


class CountStoredFiles(Message):
    """The result is an encoded `dict[str, int]`, by query ID."""


class ListStoredFiles(Message):
    """The result is an encoded `list[str]` of logical names."""

    query_id: str


class DeleteStoredFiles(Message):
    names: list[str]


class DownloadBlock(Message):
    """The result is the (offset, size) `byte_range` of the file's first replica. A client gets it as a payload."""

    file: FileRecord
    byte_range: tuple[int, int]


# The requests that a derived store answers with `StoreResult`.
StoreRequest = CopyFile | CombineParts | CountStoredFiles | ListStoredFiles | DeleteStoredFiles | DownloadBlock


class StoreResult(Message):
    content: memoryview = memoryview(b"")
    error: str | None = None


class RelayCall(Message):
    """From the leader to a sub-master, which passes `request` on to the server of `root`."""

    root: str
    request: StoreRequest


class ListQueryFiles(Message):
    """From a client. The response's payload is an encoded `list[FileRecord]`: the saved files of data set `name`."""

    query_id: str
    name: str
