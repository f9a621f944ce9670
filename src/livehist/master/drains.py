"""Decides when a node of any role can be stopped without losing work or pausing commits."""

import contextlib

from livehist.control.relay import CALL_TIMEOUT_SECONDS
from livehist.errors import DiskFullError, NotFoundError, NotLeaderError, UnavailableError
from livehist.master.workers import REATTACH_TIMEOUT_SECONDS, WorkerTable
from livehist.model.node_messages import GetMasterState, MasterState
from livehist.storage.blobs.names import sum_blob_bytes
from livehist.storage.blobs.replica import REPLICA_ERRORS, Replica
from livehist.storage.blobs.replication import ReplicatedBlobStore
from livehist.tasks import TaskSet, get_time, run_all
from livehist.transport.interface import Network

MIN_AVAILABLE_BYTES = 1 << 20


async def _has_blobs_of(source: Replica, replica: Replica) -> bool:
    """Raises `DiskFullError` if `replica` has no space for the blobs that it lacks, or for new ones."""
    expected_count = len(replica.stored_names)
    try:
        has_current_inventory = await replica.count_blobs() >= expected_count and replica.is_listed
    except REPLICA_ERRORS:
        return False
    missing_names = source.stored_names & replica.missing_names
    if missing_names and (byte_count := sum_blob_bytes(missing_names)) > replica.available_bytes:
        raise DiskFullError(f"the master at {replica.address} has no space for the {byte_count:,} bytes that it lacks")
    if replica.available_bytes < MIN_AVAILABLE_BYTES:  # No blob would reach a majority during the restart.
        raise DiskFullError(f"the master at {replica.address} has no space for new results")
    return has_current_inventory and not missing_names


class Drains:
    """`tasks` are those of the term of the leader `leader_name`."""

    def __init__(
        self, leader_name: str, network: Network, blobs: ReplicatedBlobStore, workers: WorkerTable, tasks: TaskSet
    ) -> None:
        self._leader_name = leader_name
        self._network = network
        self._replicas = blobs.replicas
        self._workers = workers
        self._tasks = tasks
        self._attach_deadlines: dict[str, float] = {}

    async def drain_node(self, name: str) -> bool:
        """Start or continue the drain, and return whether it has ended."""
        if (is_drained := await self._workers.drain_node(name)) is not None:
            self._attach_deadlines.pop(name, None)
            return is_drained
        states = await run_all(self._get_master_state(replica.address) for replica in self._replicas)
        others = dict(zip(self._replicas, states, strict=True))
        target = next((replica for replica, state in others.items() if state and state.name == name), None)
        if target is None:
            # A sub-master is unknown until it attaches again after a pause, a restart or a failover.
            if get_time() < self._attach_deadlines.setdefault(name, get_time() + REATTACH_TIMEOUT_SECONDS):
                return False
            del self._attach_deadlines[name]
            raise NotFoundError(f"no worker, and no reachable sub-master or master, is named {name[:200]!r}")
        self._attach_deadlines.pop(name, None)
        del others[target]
        if not others:  # A sole master has no successor.
            return True
        if not all(state and state.can_vote for state in others.values()):
            return False
        if not all(await run_all(_has_blobs_of(target, replica) for replica in others)):
            return False
        if name == self._leader_name:
            self._tasks.fail(NotLeaderError("it is being drained"))
        return name != self._leader_name

    async def _get_master_state(self, address: str) -> MasterState | None:
        with contextlib.suppress(UnavailableError):
            response = await self._network.call(address, GetMasterState(), timeout=CALL_TIMEOUT_SECONDS)
            return response.get_message(MasterState)
        return None
