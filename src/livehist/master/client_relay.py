"""A follower forwards the requests of a client that cannot reach the leader. The leader authenticates each one."""

import asyncio
from collections.abc import Callable

from cachetools import TTLCache

from livehist.errors import NotLeaderError
from livehist.model.codec import encode
from livehist.model.node_messages import RelayedRequest, RelayPermit
from livehist.tasks import get_time, run_with_background
from livehist.transport.interface import Network, Reply, Request

PERMIT_SECONDS = 60.0  # The client then tries the leader again.
MAX_PERMIT_COUNT = 10_000
CALL_TIMEOUT_SECONDS = 600.0  # It replaces the client's timeout, which would double for a slow request.
LEADER_CHECK_SECONDS = 0.2


class RelayedUser(str):
    """The user of `token`, according to a permit. It selects the transport's limits, and authorizes nothing."""

    token: str


class ClientRelay:
    def __init__(self, network: Network, get_leader_address: Callable[[], str | None]) -> None:
        self._network = network
        self._get_leader_address = get_leader_address
        self._permits: TTLCache[str, RelayPermit] = TTLCache(MAX_PERMIT_COUNT, PERMIT_SECONDS, get_time)  # By token.

    def add_permit(self, permit: RelayPermit) -> None:
        self._permits[permit.token] = permit

    def find_user(self, token: str) -> RelayedUser | None:
        permit = self._permits.get(token)
        if permit is None or permit.leader_address != self._get_leader_address():
            return None
        user = RelayedUser(permit.user)
        user.token = token
        return user

    async def forward_request(self, request: Request, token: str) -> Reply:
        if (address := self._get_leader_address()) is None:
            raise NotLeaderError("no master leads")
        message = RelayedRequest(token, encode(request.message))
        call = self._network.call(address, message, [request.payload], timeout=CALL_TIMEOUT_SECONDS)
        response = await run_with_background(call, self._check_leader(address))
        return Reply(response.message, [response.payload, *response.later_payloads])

    async def _check_leader(self, address: str) -> None:
        while self._get_leader_address() == address:
            await asyncio.sleep(LEADER_CHECK_SECONDS)
        raise NotLeaderError(f"{address} no longer leads")
