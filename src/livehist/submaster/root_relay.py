"""Tells workers which node serves a storage root, and passes the leader's calls on to that node."""

import asyncio

from livehist.errors import UnavailableError
from livehist.file_service.store_calls import SILENCE_TIMEOUT, call_store, reply_when_done
from livehist.model.derived_messages import HandOverFiles, LocateRoots, RelayCall, RootServers
from livehist.transport.interface import Network, Reply

RootRequest = HandOverFiles | LocateRoots | RelayCall


async def handle_root_request(
    message: RootRequest, network: Network, servers_by_root: dict[str, list[str]], leader_address: str
) -> Reply:
    if isinstance(message, RelayCall):
        if message.root not in servers_by_root:
            raise UnavailableError(f"storage root {message.root} is unreachable")
        return reply_when_done(call_store(network, servers_by_root[message.root][0], message.request))

    async def call_leader() -> Reply:
        return Reply((await network.call(leader_address, message, timeout=SILENCE_TIMEOUT)).message)

    if isinstance(message, HandOverFiles):
        return await call_leader()
    if message.roots or message.writer_root:  # The call may wait for a connection.
        return Reply(deferred=asyncio.create_task(call_leader()))
    return Reply(RootServers(servers_by_root))
