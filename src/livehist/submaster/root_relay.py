"""Tells workers which node serves a storage root, and passes the leader's calls on to that node."""

from livehist.errors import UnavailableError
from livehist.file_service.remote import PROBE_TIMEOUT, call_with_probes
from livehist.model.catalog_messages import ProbeFileService
from livehist.model.codec import decode
from livehist.model.derived_messages import LocateRoots, RelayCall, RootServers
from livehist.model.message import Message
from livehist.transport.interface import Network, Reply, Request


async def handle_root_request(
    request: Request, network: Network, servers_by_root: dict[str, list[str]], leader_address: str
) -> Reply:
    """Answer `LocateRoots` or `RelayCall`."""
    match request.message:
        case RelayCall(root, encoded):
            if root not in servers_by_root:
                raise UnavailableError(f"storage root {root} is unreachable")
            address, message = servers_by_root[root][0], decode(encoded, Message)
            return Reply(
                payload=[await call_with_probes(network, address, message, request.payload, ProbeFileService())]
            )
        case LocateRoots(roots=()):
            return Reply(RootServers(servers_by_root))
    return Reply((await network.call(leader_address, request.message, timeout=PROBE_TIMEOUT)).message)
