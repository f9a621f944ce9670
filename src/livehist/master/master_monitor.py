"""The leader's knowledge of each master's state, for the cluster's status. A request never waits for a master."""

import asyncio

from livehist.errors import LivehistError
from livehist.model.client_messages import MasterStatus
from livehist.model.node_messages import GetMasterState, MasterState
from livehist.storage.blobs.replica import Replica
from livehist.storage.blobs.replication import ReplicatedBlobStore
from livehist.tasks import run_all
from livehist.transport.interface import Network

POLL_INTERVAL_SECONDS = 1.0
POLL_TIMEOUT_SECONDS = 3.0


class MasterMonitor:
    def __init__(self, leader_name: str, network: Network, blobs: ReplicatedBlobStore) -> None:
        self._network = network
        self._blobs = blobs
        local, *self._peers = blobs.replicas
        self._statuses = {local: MasterStatus(leader_name, local.address, "leader")}
        self._statuses |= {peer: MasterStatus("", peer.address, "unknown") for peer in self._peers}

    def list_statuses(self) -> list[MasterStatus]:
        for replica, status in self._statuses.items():
            status.missing_blob_count = len(replica.missing_names.difference(self._blobs.deferred_names))
        return sorted(self._statuses.values(), key=lambda status: status.address)

    async def run(self) -> None:
        await run_all(map(self._poll_master, self._peers))

    async def _poll_master(self, replica: Replica) -> None:
        status = self._statuses[replica]
        while True:
            try:
                response = await self._network.call(replica.address, GetMasterState(), timeout=POLL_TIMEOUT_SECONDS)
            except LivehistError:
                status.state = "unreachable"
            else:
                state = response.get_message(MasterState)
                status.name, status.state = state.name, "follower" if state.can_vote else "cannot vote"
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
