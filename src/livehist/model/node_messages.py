"""Messages between nodes that move partials, code and plans."""

from collections.abc import Iterator
from enum import StrEnum
from typing import Annotated

from msgspec import Meta, Struct
from pyroaring import BitMap

from livehist.model.message import Message
from livehist.model.plans import PlanKey


class FlushReason(StrEnum):
    SAMPLE = "sample"  # The leader asked one site for a live view.
    EPOCH = "epoch"  # The leader asked every site for all finished outputs.
    FINAL = "final"  # The site had finished its chunks.
    RECOVERY = "recovery"  # A restarted sub-master found the batch in its log.


class PartialSummary(Struct, frozen=True, array_like=True):
    """The properties of a `Partial`, and the checksum of the first part of its encoding."""

    coverage: BitMap
    byte_count: int
    entry_count: int
    checksum: int


class DeliverPartial(Message):
    """From a child to its parent. The payload is the first part of an encoded `Partial`.

    A sub-master adds why it sealed the batch, and the bytes that it received from its workers for it.
    """

    job_id: str
    sender: str
    summary: PartialSummary
    reason: FlushReason = FlushReason.FINAL
    collected_bytes: int = 0
    transfer_id: str = ""
    part_count: Annotated[int, Meta(ge=1)] = 1


class DeliverPart(Message):
    """A later part of the `DeliverPartial` with `transfer_id`. The `index` after the last part seals the transfer."""

    transfer_id: str
    index: Annotated[int, Meta(ge=1)]
    checksum: int = 0


class Receipt(Message):
    """Whether the parent, in its incarnation `incarnation`, took the delivered partial."""

    incarnation: str
    is_accepted: bool


class GetMasterState(Message):
    """From the leader to a master. Answered with `MasterState`."""


class MasterState(Message):
    name: str
    can_vote: bool  # Its etcd member, if it has one, has been admitted and has caught up.


class GetPeerState(Message):
    """From a master to another. Answered with `PeerState`."""


class PeerState(Message):
    reporting_sites: list[str]  # Those whose reports have just reached the master.
    profile: dict[str, str]
    resigned_term: int = 0  # Its last term that ended for lack of a site.
    connected_term: int = 0  # Its last term in which no site reached only other masters.
    proposed_term: int = 0  # The last one of its current process.


class LeaderUnreachable(Message):
    """From a follower to the leader: the client with `token`, which is unverified, reaches only other masters."""

    token: str
    follower_address: str


class RelayPermit(Message):
    """The leader's answer to `LeaderUnreachable`, if `token` is valid."""

    token: str
    user: str
    leader_address: str


class RelayedRequest(Message):
    """From a follower to the leader: the encoded `message` of the client with `token`. The payload is the client's."""

    token: str
    message: bytes


class MirrorView(Message):
    """From the leader to a follower. The payload is the content of a view, for `GetMirroredView`."""

    key: str


class PreloadPlans(Message):
    """From the leader to the other masters: the plans of all running queries."""

    keys: list[PlanKey]


class PreloadArtifacts(Message):
    """From the leader to each sub-master, ahead of a new job's grants: artifacts by digest."""

    artifacts: dict[str, bytes]


class ShardTree(Struct, array_like=True):
    """The worker `name` supplies the sum of the shards of `sources`, or without any, its own shard."""

    name: str
    address: str
    sources: "list[ShardTree]" = []

    @property
    def height(self) -> int:
        return 1 + max((source.height for source in self.sources), default=0)

    def iter_workers(self) -> Iterator[str]:
        yield self.name
        for source in self.sources:
            yield from source.iter_workers()


class SumShard(Message):
    """To a worker: sum shard `index` of `sources`, with `fetch_timeout` for each level. The response is a `ShardSum`.

    It fails with `OutputError` if the outputs are the cause: they do not match, or a round does not suit them.
    """

    job_id: str
    round_id: str
    index: int
    sources: list[ShardTree]
    fetch_timeout: float
    part_index: int = 0


class ShardSum(Message):
    """The payload is the requested part of the encoded sum, unless there are `failed_workers`.

    Only the first part has a `summary`. The parts must be requested in order.
    """

    failed_workers: list[str] = []
    summary: PartialSummary | None = None
    part_count: Annotated[int, Meta(ge=1)] = 1
    checksum: int = 0


class GetShard(Message):
    """From a worker to a member of a round, which waits up to `timeout` seconds for its own shards.

    The response is a `ShardSum` of the member's shard `index` alone.
    """

    job_id: str
    round_id: str
    index: int
    timeout: float
    part_index: int = 0


class LocateSubmaster(Message):
    """From a static worker to the leader. Answered with `SubmasterAddress`."""

    site: str


class SubmasterAddress(Message):
    address: str | None  # None while the site has no sub-master attached.
    other_addresses: list[str] = []  # Of the other sites.


class GetArtifacts(Message):
    """From a child to its parent. The response's payload is an encoded `dict[str, bytes]` of artifacts by digest."""

    digests: list[str]


class ArtifactsPending(Message):
    """The answer of a sub-master that is still fetching the artifacts. The worker asks again."""
