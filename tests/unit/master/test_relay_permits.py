"""A follower forwards only the requests that a permit of the current leader covers."""

import asyncio
from types import SimpleNamespace

import pytest

from livehist.errors import NotLeaderError
from livehist.master.client_relay import PERMIT_SECONDS
from livehist.master.server import MasterServer
from livehist.model.client_messages import GetLeader, ListQueries, Queries
from livehist.model.node_messages import LeaderUnreachable, RelayPermit
from livehist.transport.interface import Request, Response
from tests.unit.storage_fakes import run_with_virtual_clock


class Follower:
    def __init__(self, response_seconds=0.0):
        self.sent_messages, self._response_seconds = [], response_seconds
        settings = SimpleNamespace(name="follower", address="follower:1", master_addresses=["leader:1", "follower:1"])
        self.server = MasterServer(settings, self, None, None)
        self.set_leader("leader:1")
        self.server.handle_message(RelayPermit("valid", "alice", "leader:1"))

    def set_leader(self, address):
        self.server._election.leader_address = address

    def send(self, address, message):
        self.sent_messages.append((address, message))

    async def call(self, address, message, payload, timeout):
        await asyncio.sleep(self._response_seconds)
        return Response(Queries([]), b"")

    async def handle_request(self, message, token):
        request = Request(message, b"", await self.server.authenticate_user(token))
        reply = await self.server.handle_request(request)
        return (await reply.deferred if reply.deferred else reply).message


@pytest.mark.parametrize("unreachable_addresses", [[], ["leader:1"]])
@run_with_virtual_clock
async def test_follower_asks_for_a_permit_only_if_the_client_cannot_reach_the_leader(unreachable_addresses):
    follower, request = Follower(), GetLeader(unreachable_addresses)
    assert not (await follower.handle_request(request, "other")).can_relay
    expected_message = LeaderUnreachable("other", "follower:1")
    assert follower.sent_messages == [(address, expected_message) for address in unreachable_addresses]
    assert (await follower.handle_request(request, "valid")).can_relay == bool(unreachable_addresses)


@pytest.mark.parametrize(
    ("token", "leader_address", "age_seconds"),
    [("other", "leader:1", 0), ("valid", "third:1", 0), ("valid", "leader:1", PERMIT_SECONDS + 1)],
)
@run_with_virtual_clock
async def test_permit_covers_one_token_and_leader_for_a_limited_time(token, leader_address, age_seconds):
    follower = Follower()
    assert await follower.handle_request(ListQueries("id"), "valid") == Queries([])
    follower.set_leader(leader_address)
    await asyncio.sleep(age_seconds)
    with pytest.raises(NotLeaderError):
        await follower.handle_request(ListQueries("id"), token)


@run_with_virtual_clock
async def test_request_to_a_paused_leader_ends_when_another_master_leads():
    follower = Follower(response_seconds=1000)
    asyncio.get_running_loop().call_later(5, follower.set_leader, "third:1")
    with pytest.raises(NotLeaderError, match="leader:1 no longer leads"):
        await follower.handle_request(ListQueries("id"), "valid")
