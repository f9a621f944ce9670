"""Messages between nodes that move partials, code and plans."""

from livehist.model.message import Message
from livehist.model.plans import PlanKey


class DeliverPartial(Message):
    """From a child to its parent. The payload is an encoded `Partial`."""

    job_id: str
    sender: str


class Receipt(Message):
    """Whether the parent, in its incarnation `incarnation`, took the delivered partial."""

    incarnation: str
    is_accepted: bool


class PreloadPlans(Message):
    """From the leader to the other masters: the plans of all running queries."""

    keys: list[PlanKey]


class PreloadArtifacts(Message):
    """From the leader to each sub-master, ahead of a new job's grants: artifacts by digest."""

    artifacts: dict[str, bytes]


class SumShard(Message):
    """From a sub-master to a member of a round: sum shard `index` of every member. The response is a `ShardSum`.

    It fails with `OutputError` if the outputs are the cause: they do not match, or do not split evenly enough.
    """

    job_id: str
    round_id: str
    index: int
    address_by_member: dict[str, str]
    fetch_timeout: float


class ShardSum(Message):
    """The payload is the sum as an encoded `Partial`, unless the shards of `missing_members` could not be fetched."""

    missing_members: list[str] = []


class GetShard(Message):
    """From one member of a round to another, which waits up to `timeout` seconds for its own shards.

    The response's payload is shard `index` as an encoded `Partial`.
    """

    job_id: str
    round_id: str
    index: int
    timeout: float


class GetArtifacts(Message):
    """From a child to its parent. The response's payload is an encoded `dict[str, bytes]` of artifacts by digest."""

    digests: list[str]
