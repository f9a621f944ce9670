"""The messages that a pool worker may send to a sub-master or to another worker. Masters accept none."""

from livehist.errors import AuthenticationError
from livehist.model.catalog_messages import (
    CheckStamps,
    GetStoredIndex,
    ProbeFileService,
    ReadBlocks,
    ReadIndex,
    ReadRanges,
    StreamExtents,
)
from livehist.model.control_messages import Probe, Report
from livehist.model.credentials import GetCredential
from livehist.model.derived import is_derived_root
from livehist.model.derived_messages import CopyFile, LocateRoots
from livehist.model.message import Message
from livehist.model.node_messages import DeliverPart, DeliverPartial, GetArtifacts, GetShard, SumShard
from livehist.model.pool_messages import DescribeSite
from livehist.transport.pool_workers import split_worker_address

# Those that name no sender. `is_permitted` checks the others.
_ANONYMOUS_TYPES = (
    CheckStamps,
    CopyFile,
    DeliverPart,
    DescribeSite,
    GetArtifacts,
    GetCredential,
    GetShard,
    GetStoredIndex,
    LocateRoots,
    ProbeFileService,
    ReadBlocks,
    ReadIndex,
    ReadRanges,
    StreamExtents,
    SumShard,
)


def check_permission(worker_name: str, pool_name: str, message: Message) -> None:
    if not _is_permitted(worker_name, pool_name, message):
        raise AuthenticationError(f"pool worker {worker_name} may not send this {type(message).__name__}")


def _is_permitted(name: str, pool_name: str, message: Message) -> bool:
    match message:
        case Report():
            return (message.name, split_worker_address(message.address)[0]) == (name, name) and all(
                (member.name, member.address, member.pool) == (name, message.address, pool_name)
                and not (member.readers_by_root or any(map(is_derived_root, member.roots)))
                for member in message.members
            )
        case Probe():
            return split_worker_address(message.address)[0] == name
        case DeliverPartial():
            return message.sender == name
    return isinstance(message, _ANONYMOUS_TYPES)
