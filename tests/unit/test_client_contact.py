"""A leader that only clients cannot reach resigns."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from livehist.client.connection import LeaderConnection
from livehist.errors import AuthenticationError, NotLeaderError, UnavailableError
from livehist.master.client_contact import ClientContact
from livehist.master.server import MasterServer
from livehist.model.client_messages import Leader, ListQueries, Queries
from livehist.model.node_messages import LeaderUnreachable
from livehist.transport.interface import Request, Response
from tests.unit.storage_fakes import run_with_virtual_clock


async def authenticate_user(token):
    if token != "valid":
        raise AuthenticationError("the token is unknown")


@pytest.mark.parametrize(
    ("token", "interval_seconds", "has_other_client", "expected_count"),
    [("valid", 1, False, 1), ("valid", 1, True, 0), ("valid", 6, False, 0), ("revoked", 1, False, 0)],
    ids=["no client reaches it", "another client does", "separate outages", "invalid token"],
)
@run_with_virtual_clock
async def test_leader_resigns_once_if_it_gets_reports_but_no_request(
    token, interval_seconds, has_other_client, expected_count
):
    contact, resignation_count = ClientContact(), 0
    for index in range(30):
        await asyncio.sleep(interval_seconds)
        if has_other_client and index % 3 == 0:
            contact.record_request()
        try:
            await contact.check_report(SimpleNamespace(authenticate_user=authenticate_user), token)
        except NotLeaderError:
            resignation_count += 1
    assert resignation_count == expected_count


@pytest.mark.parametrize("is_leader_reachable", [False, True])
def test_follower_tells_the_leader_that_a_client_cannot_reach_it(is_leader_reachable):
    async def ask_follower(message):
        request = Request(message, b"", await follower.authenticate_user("token"))
        return Response((await follower.handle_request(request)).message, b"")

    def call(address, message, timeout):
        if address == "follower:1":
            return asyncio.run(ask_follower(message))
        if is_leader_reachable:
            return Response(Leader("leader:1", addresses), b"")
        raise UnavailableError("cannot connect")

    addresses, messages = ["leader:1", "follower:1"], []
    settings = SimpleNamespace(name="follower", address="follower:1", master_addresses=addresses)
    follower = MasterServer(settings, SimpleNamespace(send=lambda *item: messages.append(item)), None, None)
    follower._election.leader_address = "leader:1"
    connection = LeaderConnection(SimpleNamespace(url="livehist://leader:1", token="token", ca_file=None), 1)
    connection.close()
    connection._caller = SimpleNamespace(call=call)
    for address in addresses:
        with contextlib.suppress(UnavailableError):
            connection._probe_master(address)
    assert messages == [("leader:1", LeaderUnreachable("token"))] * (not is_leader_reachable)


@pytest.mark.xfail(
    strict=True, raises=NotLeaderError, reason="journal/bug-leader_unreachable_for_clients_keeps_term.md"
)
@run_with_virtual_clock
async def test_follower_serves_a_client_that_alone_cannot_reach_the_leader():
    async def call_leader(*_, **__):
        return Response(Queries([]), b"")

    settings = SimpleNamespace(name="follower", address="follower:1", master_addresses=["leader:1", "follower:1"])
    follower = MasterServer(settings, SimpleNamespace(call=call_leader), None, None)
    follower._election.leader_address = "leader:1"
    reply = await follower.handle_request(Request(ListQueries("id"), b"", await follower.authenticate_user("valid")))
    assert reply.message == Queries([])
