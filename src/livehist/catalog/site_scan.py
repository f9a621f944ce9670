"""The sub-master's part of a scan: it spreads each step over the file services of its site, and keeps no state."""

from collections.abc import Mapping

from msgspec.structs import replace

from livehist.errors import InvalidRequestError, ReadError, RegistrationError, UnavailableError
from livehist.file_service.remote import call_with_probes
from livehist.model.catalog_messages import (
    EXTERNAL_ROOT,
    DescribeFiles,
    Descriptions,
    FileRequest,
    ListFiles,
    Listing,
    ProbeFileService,
    ScanSite,
)
from livehist.model.codec import Buffer, decode, encode
from livehist.tasks import run_all
from livehist.transport.interface import Network, Reply, Request


async def _call_any_server(
    network: Network, servers: list[str], message: ListFiles | DescribeFiles, payload: Buffer
) -> Buffer:
    """Return the response's payload from the first of `servers` that answers."""
    reason = "no node serves it"
    for address in servers:
        try:
            return await call_with_probes(network, address, message, payload, ProbeFileService())
        except UnavailableError as error:
            reason = str(error)
    raise UnavailableError(f"storage root {message.root} is unreachable: {reason}" if message.root else reason)


async def _list_root(network: Network, root: str, servers: list[str], encoded_patterns: Buffer, user: str) -> Listing:
    try:
        listing = decode(await _call_any_server(network, servers, ListFiles(root, user), encoded_patterns), Listing)
    except ReadError as error:
        raise RegistrationError(f"cannot list storage root {root}: {error}" if root else str(error)) from error
    return replace(listing, batch_size=listing.batch_size * len(servers), server_count=len(servers))


async def _describe_root(
    network: Network, message: DescribeFiles, servers: list[str], files: list[FileRequest]
) -> Descriptions:
    shard_count = max(1, min(len(servers), len(files)))
    payloads = await run_all(
        _call_any_server(network, servers[index:] + servers[:index], message, encode(files[index::shard_count]))
        for index in range(shard_count)
    )
    descriptions = Descriptions()
    for payload in payloads:
        descriptions.extend(decode(payload, Descriptions))
    return descriptions


async def handle_site_request(request: Request, network: Network, servers_by_root: Mapping[str, list[str]]) -> Reply:
    """Answer `ScanSite`. `servers_by_root` has the addresses of the site's reachable file services."""
    message = request.message
    assert isinstance(message, ScanSite)

    def get_servers(root: str) -> list[str]:
        if root == EXTERNAL_ROOT:
            return sorted(
                {address for servers in servers_by_root.values() for address in servers} or [message.submaster_address]
            )
        return list(servers_by_root.get(root, ()))

    match message:
        case ScanSite("probe"):
            return Reply()
        case ScanSite("list", roots):
            listings = await run_all(
                _list_root(network, root, get_servers(root), request.payload, message.user) for root in roots
            )
            return Reply(payload=[encode(dict(zip(roots, listings, strict=True)))])
        case ScanSite("describe", roots, depth):
            files = decode(request.payload, dict[str, list[FileRequest]])
            results = await run_all(
                _describe_root(network, DescribeFiles(root, depth, message.user), get_servers(root), files[root])
                for root in roots
            )
            return Reply(payload=[encode(dict(zip(roots, results, strict=True)))])
    raise InvalidRequestError(f"unexpected request {type(request.message).__name__}")
