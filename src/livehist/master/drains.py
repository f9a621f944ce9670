"""Decides when a node of any role can be stopped without losing work or pausing commits."""

import contextlib
import sys
from typing import NamedTuple

from livehist.control.relay import CALL_TIMEOUT_SECONDS
from livehist.errors import DiskFullError, InvalidRequestError, NotFoundError, NotLeaderError, UnavailableError
from livehist.master.derived.manager import MAX_DRAIN_POLL_SECONDS
from livehist.master.workers import REATTACH_TIMEOUT_SECONDS, WorkerTable
from livehist.model.node_messages import GetMasterState, MasterState
from livehist.storage.blobs.names import sum_blob_bytes
from livehist.storage.blobs.replica import REPLICA_ERRORS, Replica
from livehist.storage.blobs.replication import ReplicatedBlobStore
from livehist.tasks import TaskSet, get_time, run_all
from livehist.transport.interface import Network

MIN_AVAILABLE_BYTES = 1 << 20
PEER_TIMEOUT_SECONDS = 300.0  # Without progress. A peer may be rebooting, or rejoining.


class _Wait(NamedTuple):
    """`remaining_counts` are the lowest numbers so far of peers without a vote, and then of missing blobs."""

    remaining_counts: tuple[int, int]
    deadline: float
    polled_at: float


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
        self._blobs = blobs
        self._tasks = tasks
        self._attach_deadlines: dict[str, float] = {}
        self._waits: dict[str, _Wait] = {}  # By the name of the draining master.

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
        voters = [replica for replica, state in others.items() if state and state.can_vote]
        if len(voters) <= len(self._replicas) // 2:
            addresses = [replica.address for replica in others if replica not in voters]
            self._record_wait(name, (len(addresses), 0), f"the master at {addresses[0]} is down or cannot vote")
            return False
        if target.is_reachable and not target.is_listed:  # A new leader does not know its blobs yet.
            return False
        self._blobs.require_all_copies()
        if not all(await run_all(_has_blobs_of(target, replica) for replica in voters)):
            count = sum(len(target.stored_names & replica.missing_names) for replica in voters)
            cause = f"the other masters lack {count:,} of its blobs" if count else "another master lists no blobs"
            self._record_wait(name, (0, count or sys.maxsize), cause)
            return False
        self._waits.pop(name, None)
        if name == self._leader_name:
            self._tasks.fail(NotLeaderError("it is being drained"))
        return name != self._leader_name

    def _record_wait(self, name: str, remaining_counts: tuple[int, int], cause: str) -> None:
        """Raise `InvalidRequestError` once `remaining_counts` have not fallen for `PEER_TIMEOUT_SECONDS`."""
        wait, now = self._waits.pop(name, None), get_time()
        if wait is None or remaining_counts < wait.remaining_counts or now > wait.polled_at + MAX_DRAIN_POLL_SECONDS:
            wait = _Wait(remaining_counts, now + PEER_TIMEOUT_SECONDS, now)
        if now >= wait.deadline:
            raise InvalidRequestError(f"{name} is not drained, since {cause}; remove the cause, and drain it again")
        self._waits[name] = wait._replace(polled_at=now)

    async def _get_master_state(self, address: str) -> MasterState | None:
        with contextlib.suppress(UnavailableError):
            response = await self._network.call(address, GetMasterState(), timeout=CALL_TIMEOUT_SECONDS)
            return response.get_message(MasterState)
        return None
