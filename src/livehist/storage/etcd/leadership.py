"""Moves etcd's leadership to the member beside the leading master. A commit then takes one round trip, not two."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence

from livehist.errors import UnavailableError
from livehist.storage.etcd.store import EtcdGateway, EtcdStore
from livehist.storage.metadata.election import read_leader_name

_CHECK_INTERVAL_SECONDS = 2.0


async def transfer_leadership(target: EtcdGateway, others: Sequence[EtcdGateway]) -> None:
    """Raises `UnavailableError` unless `target` leads afterwards."""
    member_id = (await target.call("maintenance/status", {}))["header"]["member_id"]
    for gateway in others:
        with contextlib.suppress(UnavailableError):  # Only etcd's leader accepts the request.
            await gateway.call("maintenance/transfer-leadership", {"targetID": member_id})
    if (await target.call("maintenance/status", {})).get("leader") != member_id:
        raise UnavailableError(f"etcd member {member_id} has not become the leader")


async def colocate_leaders(
    name: str,
    store: EtcdStore,
    local: EtcdGateway,
    peers: Sequence[EtcdGateway],
    has_intact_records: Callable[[], Awaitable[bool]],
) -> None:
    """Run beside the master `name`, whose member is `local`. A corrupt leader would spread its corruption in snapshots.

    A transfer can drop a commit, which is repeated after a timeout. So it spares the first seconds of a term, and
    backs off exponentially if the member keeps losing the leadership, as one with a slow disk does.
    """
    check_count, next_transfer_count = 0, 2
    while True:
        await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
        with contextlib.suppress(UnavailableError):
            if await read_leader_name(store) != name:
                check_count, next_transfer_count = 0, 2
                continue
            status = await local.call("maintenance/status", {})
            check_count += status.get("leader") != status["header"]["member_id"]
            if check_count == next_transfer_count:
                next_transfer_count *= 2
                if await has_intact_records():
                    await transfer_leadership(local, peers)
