"""Calls between nodes that move partials and code."""

from pyroaring import BitMap

from livehist.model.message import Message


class DeliverPartial(Message):
    """From a child to its parent. The payload is an encoded `Partial`."""

    job_id: str
    sender: str


class Receipt(Message):
    """Whether the parent, in its incarnation `incarnation`, took the delivered partial."""

    incarnation: str
    is_accepted: bool


class TakePartial(Message):
    """From a worker to another in a merge tree. The response's payload is the `Partial` that covers `chunks`."""

    job_id: str
    chunks: BitMap


class GetArtifacts(Message):
    """From a child to its parent. The response's payload is an encoded `dict[str, bytes]` of artifacts by digest."""

    digests: list[str]
