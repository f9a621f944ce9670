import asyncio

import pytest

from livehist.errors import AuthenticationError, NotLeaderError, UnavailableError
from livehist.master.server import MasterServer
from livehist.master.settings import LeaderSettings
from livehist.model.client_messages import CreateToken, GetLeader, ListQueries
from livehist.storage.metadata.election import LEASE_SECONDS, Election
from livehist.transport.interface import Request
from tests.unit.storage_fakes import MemoryBlobStore, MemoryMetadataStore, run_with_virtual_clock

ADMIN_TOKEN = "administrator's token"


class RefusingNetwork:
    def send(self, address, message):
        pass

    async def call(self, address, message, payload=(), *, timeout):
        raise UnavailableError(f"cannot connect to {address}")


async def call_server(server, message, token=ADMIN_TOKEN):
    return (await server.handle_request(Request(message, b"", await server.authenticate_user(token)))).message


async def replace_crashed_leader():
    """Return the election of the old leader, and its successor, which has not loaded its records yet."""
    metadata = MemoryMetadataStore({})
    election = Election(metadata, "a", "a:1", is_sole_master=False)
    await election.acquire()
    settings = LeaderSettings("b", "b:1", ["a:1", "b:1", "c:1"], [], ADMIN_TOKEN, {}, 1 << 30, None, 1 << 30)
    server = MasterServer(settings, RefusingNetwork(), metadata, MemoryBlobStore())
    server.task = asyncio.create_task(server._run_terms())
    while (await call_server(server, GetLeader())).address != "b:1":
        await asyncio.sleep(0.001)
    assert not await server.authenticate_user(ADMIN_TOKEN)
    return election, server


@run_with_virtual_clock
async def test_successor_serves_reads_at_once_and_mutations_after_the_old_lease():
    old_election, server = await replace_crashed_leader()
    assert (await call_server(server, ListQueries())).queries == []
    with pytest.raises(NotLeaderError):
        await call_server(server, CreateToken("user", "x" * 16))
    assert old_election.has_lease
    await asyncio.sleep(LEASE_SECONDS)
    await call_server(server, CreateToken("user", "x" * 16))


@run_with_virtual_clock
async def test_request_that_waits_for_the_records_needs_a_valid_token():
    _, server = await replace_crashed_leader()
    with pytest.raises(AuthenticationError):
        await call_server(server, ListQueries(), token="unknown")
