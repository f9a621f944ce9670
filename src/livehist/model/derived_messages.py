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


class RelayCall(Message):
    """From the leader to a sub-master: pass the encoded `request` and the payload on to the server of `root`."""

    root: str
    request: bytes


class CopyFile(Message):
    """To a derived store: fetch `file` from its first replica, which `address` serves. Answered after the fsync."""

    file: FileRecord
    address: str


class CombineParts(Message):
    """To a worker: write the rows of `parts` to one new file. The response's payload is its `FileRecord`."""

    job: Job
    target: Target
    parts: list[DerivedPart]


class CountStoredFiles(Message):
    """To a derived store. The response's payload is an encoded `dict[str, int]`, by query ID."""


class ListStoredFiles(Message):
    """To a derived store. The response's payload is an encoded `list[str]` of logical names."""

    query_id: str


class DeleteStoredFiles(Message):
    """To a derived store. The payload is an encoded `list[str]` of logical names."""


class ListQueryFiles(Message):
    """From a client. The response's payload is an encoded `list[FileRecord]`: the saved files of output `name`."""

    query_id: str
    name: str


class DownloadBlock(Message):
    """From a client. The response's payload has the (offset, size) `byte_range` of a derived file's first replica."""

    file: FileRecord
    byte_range: tuple[int, int]
