import asyncio
from types import SimpleNamespace

import pytest

from livehist.errors import AuthenticationError, UnavailableError
from livehist.master.server import MasterServer
from livehist.master.settings import LeaderSettings
from livehist.model.client_messages import CreateToken, GetLeader, ListQueries
from livehist.model.node_messages import PeerState
from livehist.storage.metadata.election import Election
from livehist.transport.interface import Request, Response
from tests.unit.storage_fakes import MemoryBlobStore, MemoryMetadataStore, run_with_virtual_clock

ADMIN_TOKEN = "administrator's token"


class RefusingNetwork:
    def send(self, address, message):
        pass

    async def call(self, address, message, payload=(), *, timeout):
        raise UnavailableError(f"cannot connect to {address}")


async def call_server(server, message, token=ADMIN_TOKEN):
    return (await server.handle_request(Request(message, b"", await server.authenticate_user(token)))).message


async def replace_crashed_leader(network=None):
    """Return the election of the old leader, and its successor, which has not loaded its records yet."""
    metadata = MemoryMetadataStore({})
    election = Election(metadata, "a", "a:1", is_sole_master=False)
    await election.acquire()
    settings = LeaderSettings("b", "b:1", ["a:1", "b:1", "c:1"], [], ADMIN_TOKEN, {}, 1 << 30, None, 1 << 30)
    server = MasterServer(settings, network or RefusingNetwork(), metadata, MemoryBlobStore())
    server.task = asyncio.create_task(server._run_terms())
    while (await call_server(server, GetLeader())).address != "b:1":
        await asyncio.sleep(0.001)
    assert not await server.authenticate_user(ADMIN_TOKEN)
    return election, server


@run_with_virtual_clock
async def test_successor_serves_before_the_old_lease_has_expired():
    old_election, server = await replace_crashed_leader()
    assert (await call_server(server, ListQueries())).queries == []
    assert server.leader is not None and old_election.has_lease
    await call_server(server, CreateToken("user", "x" * 16))


@pytest.mark.parametrize(("proposed_term", "is_early"), [(0, True), (1, False)])
@run_with_virtual_clock
async def test_leader_that_answers_from_a_new_process_is_replaced_early(proposed_term, is_early):
    async def answer_call(address, message, payload=(), *, timeout):
        return Response(PeerState([], {}, proposed_term=proposed_term), b"")

    old_election, _ = await replace_crashed_leader(SimpleNamespace(call=answer_call))
    assert old_election.has_lease == is_early


@run_with_virtual_clock
async def test_request_that_waits_for_the_records_needs_a_valid_token():
    _, server = await replace_crashed_leader()
    with pytest.raises(AuthenticationError):
        await call_server(server, ListQueries(), token="unknown")
