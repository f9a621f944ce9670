"""Moves etcd's leadership to the member beside the leading master. A commit then takes one round trip, not two."""

import asyncio
import contextlib
from collections.abc import Sequence

from livehist.errors import UnavailableError
from livehist.storage.etcd.store import EtcdGateway, EtcdStore
from livehist.storage.metadata.election import read_leader_name

_CHECK_INTERVAL_SECONDS = 2.0


async def colocate_leaders(name: str, store: EtcdStore, local: EtcdGateway, peers: Sequence[EtcdGateway]) -> None:
    """Run beside the master `name`, whose member is `local`.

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
            member_id = status["header"]["member_id"]
            check_count += status.get("leader") != member_id
            if check_count == next_transfer_count:
                next_transfer_count *= 2
                for peer in peers:
                    with contextlib.suppress(UnavailableError):  # Only etcd's leader accepts the request.
                        await peer.call("maintenance/transfer-leadership", {"targetID": member_id})
