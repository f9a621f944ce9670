"""Simulated users. They speak the client protocol and pass every answer to the checker."""

import asyncio
import contextlib
import itertools

from msgspec.structs import replace

from livehist.errors import InvalidRequestError, UnavailableError
from livehist.model.client_messages import (
    ControlQuery,
    CreateToken,
    GetView,
    MissingArtifacts,
    Submit,
    ViewHeader,
)
from livehist.model.codec import encode
from livehist.model.queries import Code, Status
from tests.simulation.cluster import ADMIN_TOKEN, CLIENT_PROFILE
from tests.simulation.derived_checks import reports_lost_files
from tests.simulation.kernel import Violation
from tests.simulation.network import SimulatedNetwork

POLL_SECONDS = 1.5
CALL_TIMEOUT_SECONDS = 3.0
RETRY_SECONDS = 0.2


class QueryClient:
    """Submits, controls and watches one query."""

    def __init__(self, world, cluster, checker, query):
        self._world = world
        self._cluster = cluster
        self._checker = checker
        self._query = query
        self._token = f"access token of {query.user}"
        self._network = SimulatedNetwork(world, world.hosts["client"], self._token)
        self._addresses = itertools.cycle([host.name for host in world.list_hosts("master")])
        self._address = next(self._addresses)
        self._info = None
        self._request_ids = (f"{query.id}-{index}" for index in itertools.count())

    async def run(self):
        query = self._query
        admin_network = SimulatedNetwork(self._world, self._network.host, ADMIN_TOKEN)
        await self._call_leader(self._assign_id(CreateToken(query.user, self._token)), network=admin_network)
        await asyncio.sleep(query.submit_delay)
        await self._submit_query()
        async with asyncio.TaskGroup() as tasks:
            await self._watch_query(tasks, tasks.create_task(self._control_query(query.actions)))
            if (self._info.status is Status.INCOMPLETE or reports_lost_files(self._info)) and query.resumes_incomplete:
                await self._watch_query(tasks, tasks.create_task(self._control_query([(0, "resume")])))

    async def _submit_query(self):
        query = self._query
        metadata = {name: {} for name in query.datasets}
        request = self._assign_id(
            Submit(query.id, "simulated", Code(query.digest), metadata, query.options, CLIENT_PROFILE)
        )
        response = await self._call_leader(request, [encode({})])
        if isinstance(response.message, MissingArtifacts):
            response = await self._call_leader(request, [encode({query.digest: query.artifact})])
        self._record_info(response.message.queries[0])

    async def _control_query(self, actions):
        for delay, action in actions:
            await asyncio.sleep(delay)
            self._checker.record_action(self._query.id, action)
            with contextlib.suppress(InvalidRequestError):
                response = await self._call_leader(self._assign_id(ControlQuery(self._query.id, action)))
                self._record_info(response.message.queries[0])
            self._checker.record_answer(self._query.id, action)

    async def _watch_query(self, tasks, control_task):
        sequence, attached_at = -1, self._world.kernel.now
        while not (control_task.done() and self._info.status.is_final and sequence == self._info.sequence):
            header = (
                await self._call_leader(
                    GetView(self._query.id, sequence, POLL_SECONDS, commit_wait_seconds=2 * POLL_SECONDS)
                )
            ).message
            if isinstance(header, ViewHeader):
                self._checker.check_lag(self._query.id, sequence + 1, attached_at)
                self._record_info(header.info)
                sequence = header.info.sequence
                # A client that attaches now to a deposed leader must not see an older view.
                for host in self._cluster.list_leaders():
                    if host.name != self._address or self._world.random.random() < 0.1:
                        tasks.create_task(self._attach_to_master(host.name))

    async def _attach_to_master(self, address):
        self._world.counts["view requested from a second leader"] += address != self._address
        with contextlib.suppress(UnavailableError):
            await self._call_master(self._network, address, GetView(self._query.id))

    def _assign_id(self, request):
        """Replace the random request ID by a deterministic one."""
        return replace(request, request_id=next(self._request_ids))

    def _record_info(self, info):
        self._checker.check_info(info)
        if self._info is None or info.sequence > self._info.sequence:
            self._info = info

    async def _call_leader(self, request, payload=(), network=None):
        while True:
            address = self._address
            with contextlib.suppress(UnavailableError):
                return await self._call_master(network or self._network, address, request, payload)
            # The real client probes the masters in parallel, so a destroyed one costs it no time.
            while self._address == address or self._world.hosts[self._address].is_destroyed:
                self._address, address = next(self._addresses), None
            await asyncio.sleep(RETRY_SECONDS)

    async def _call_master(self, network, address, request, payload=()):
        min_sequence = self._checker.histories[self._query.id].shown_sequence
        try:
            response = await network.call(address, request, payload, timeout=CALL_TIMEOUT_SECONDS)
        except UnavailableError:
            raise
        except Exception as error:
            if getattr(request, "action", None) == "resume" and self._info.status is Status.CANCELLED:
                raise
            raise Violation("P3", f"{address} refused a valid {type(request).__name__}: {error!r}") from error
        if isinstance(response.message, ViewHeader):
            self._checker.check_view(response.message, response.payload, min_sequence)
        return response
