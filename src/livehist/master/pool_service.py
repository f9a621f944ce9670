"""Answers the requests that concern pools: those of the administrator, and those of joining workers."""

import functools

from livehist.catalog.names import ADMIN_USER
from livehist.errors import AuthenticationError
from livehist.master.machine import MasterMachine
from livehist.master.queries.runner import QueryRunner
from livehist.membership.pool_table import PoolTable, PoolUser
from livehist.model import pool_messages as messages
from livehist.model.message import Message
from livehist.storage.metadata.request_log import RequestLog

_ADMIN_REQUEST_TYPES = (messages.CreatePool, messages.RevokePool, messages.GetJoinSecret, messages.GetDemand)


def is_pool_request(message: Message, user: str) -> bool:
    return isinstance(user, PoolUser) or isinstance(message, (*_ADMIN_REQUEST_TYPES, messages.ListPools))


class PoolService:
    def __init__(
        self,
        pools: PoolTable,
        requests: RequestLog,
        machine: MasterMachine,
        runner: QueryRunner,
        master_addresses: list[str],
    ) -> None:
        self._pools = pools
        self._requests = requests
        self._machine = machine
        self._runner = runner
        self._master_addresses = master_addresses
        machine.expects_workers = pools.has_scaler

    async def answer_request(self, message: Message, user: str) -> Message:
        if isinstance(user, PoolUser):
            if not isinstance(message, messages.JoinPool):
                raise AuthenticationError(f"this token only lets workers join pool {user.pool_name}")
            return self._pools.admit_worker(user.pool_name, message)
        if isinstance(message, _ADMIN_REQUEST_TYPES) and user != ADMIN_USER:
            raise AuthenticationError("only the administrator may manage pools")
        match message:
            case messages.CreatePool():
                create_pool = functools.partial(self._pools.create_pool, message)
                return await self._requests.execute_once(user, message, create_pool)
            case messages.RevokePool(name):
                return await self._requests.execute_once(
                    user, message, functools.partial(self._pools.revoke_pool, name)
                )
            case messages.GetJoinSecret(name):
                return messages.JoinSecret(self._pools.get_secret(name), self._master_addresses)
            case messages.GetDemand(name, job_count):
                self._pools.record_job_count(name, job_count)
                return self._measure_demand(name)
        return messages.Pools(self._pools.list_pools())

    def _measure_demand(self, name: str) -> messages.Demand:
        """Deferred jobs count too. One that waits for its files, and not for a first worker, does not."""
        pool = next(info for info in self._pools.list_pools() if info.name == name)
        chunk_count, slot_seconds = 0, 0.0
        for job in (committer.job for committer in self._runner.committers.values() if committer.job.has_plan):
            if not (self._machine.slot_count and job.ledger.owned.issubset(job.availability.blocked)):
                chunk_count += job.unfinished_count
                slot_seconds += job.estimate_remaining_seconds()
        query_count, other_slot_count = len(self._runner.list_active()), self._machine.slot_count - pool.slot_count
        return messages.Demand(
            query_count, chunk_count, slot_seconds, other_slot_count, pool.worker_count, pool.slot_count
        )
