"""Calls between masters that replicate blobs."""

from livehist.model.message import Message


class WriteBlob(Message):
    """Store the payload, which ends with the contents of any further blobs. `Done` follows all fsyncs."""

    name: str
    further_sizes: dict[str, int] = {}  # By name.


class ReadBlob(Message):
    """The payload of the response is the content of the blob."""

    name: str


class DeleteBlobs(Message):
    """Delete blobs whose names are on a committed tombstone list."""

    names: list[str]


class ListBlobs(Message):
    """The payload of the response is a list of names, which can exceed the size limit of a message."""


class CountBlobs(Message):
    """The response is `BlobCount`. It shows that a master is reachable, and whether it has lost blobs."""


class BlobCount(Message):
    count: int
    available_bytes: int
