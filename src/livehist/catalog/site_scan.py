"""The sub-master's part of a scan: it passes each step on to the file services of its site.

It keeps only the running batches, and starts any again that the leader names and that it does not know.
"""

import asyncio
from collections.abc import Mapping

from cachetools import TTLCache
from msgspec import Raw
from msgspec.structs import replace

from livehist.errors import InvalidRequestError, LivehistError, ReadError, RegistrationError, UnavailableError
from livehist.file_service.remote import call_with_probes
from livehist.model.catalog_messages import (
    EXTERNAL_ROOT,
    MIN_CHECKSUM_WINDOW,
    DescribeFiles,
    ListFiles,
    Listing,
    ProbeFileService,
    ScanBatch,
    ScanSite,
)
from livehist.model.codec import Buffer, decode, encode
from livehist.tasks import TaskSet, get_time, run_all
from livehist.transport.interface import Network, Reply, Request

# After its first finished batch, a response waits this long for the others. Each server has a second batch meanwhile.
COLLECTION_SECONDS = 0.25
RETENTION_SECONDS = 30.0  # Of a batch that no request has named since.
MAX_BATCH_COUNT = 1 << 16

_BatchTask = asyncio.Task[Buffer | LivehistError]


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
    return replace(listing, server_count=len(servers))


async def _describe_batch(
    network: Network, message: ScanSite, batch: ScanBatch, servers: list[str]
) -> Buffer | LivehistError:
    """Return the encoded `Descriptions`, or the error for the request that collects them."""
    index, may_refuse = batch.server_index % (len(servers) or 1), batch.window > MIN_CHECKSUM_WINDOW
    request = DescribeFiles(batch.root, message.depth, message.user, batch.scan_count, may_refuse)
    try:
        return await _call_any_server(network, servers[index:] + servers[:index], request, bytes(batch.files))
    except LivehistError as error:
        return error


def _get_servers(root: str, servers_by_root: Mapping[str, list[str]], submaster_address: str) -> list[str]:
    if root == EXTERNAL_ROOT:
        return sorted({address for servers in servers_by_root.values() for address in servers} or [submaster_address])
    return list(servers_by_root.get(root, ()))


class SiteScanner:
    def __init__(self, network: Network, tasks: TaskSet) -> None:
        self._network = network
        self._tasks = tasks
        self._task_by_batch_id = TTLCache[str, _BatchTask](MAX_BATCH_COUNT, RETENTION_SECONDS, get_time)

    async def handle_request(self, request: Request, servers_by_root: Mapping[str, list[str]]) -> Reply:
        """Answer `ScanSite`. `servers_by_root` has the addresses of the site's reachable file services."""
        message, network = request.message, self._network
        assert isinstance(message, ScanSite)

        def get_servers(root: str) -> list[str]:
            return _get_servers(root, servers_by_root, message.submaster_address)

        match message:
            case ScanSite("probe"):
                return Reply()
            case ScanSite("list", roots):
                listings = await run_all(
                    _list_root(network, root, get_servers(root), request.payload, message.user) for root in roots
                )
                return Reply(payload=[encode(dict(zip(roots, listings, strict=True)))])
            case ScanSite("describe") if batches := decode(request.payload, dict[str, ScanBatch]):
                task_by_id = {
                    batch_id: self._task_by_batch_id.get(batch_id)
                    or self._tasks.spawn(_describe_batch(network, message, batch, get_servers(batch.root)))
                    for batch_id, batch in batches.items()
                }
                return Reply(payload=[encode(await self._collect_results(task_by_id))])
        raise InvalidRequestError(f"unexpected request {type(request.message).__name__}")

    async def _collect_results(self, task_by_id: dict[str, _BatchTask]) -> dict[str, Raw]:
        """Return the finished batches' `Descriptions`, and keep the other tasks. A failed batch fails the request."""
        await asyncio.wait(task_by_id.values(), return_when=asyncio.FIRST_COMPLETED)
        await asyncio.wait(task_by_id.values(), timeout=COLLECTION_SECONDS)
        if any(task.cancelled() for task in task_by_id.values()):
            raise UnavailableError("the sub-master is stopping")
        results = {batch_id: task.result() for batch_id, task in task_by_id.items() if task.done()}
        errors = {batch_id: result for batch_id, result in results.items() if isinstance(result, LivehistError)}
        self._task_by_batch_id.update(task_by_id)
        for batch_id in errors or results:
            del self._task_by_batch_id[batch_id]
        for error in errors.values():
            raise error
        return {batch_id: Raw(result) for batch_id, result in results.items() if not isinstance(result, LivehistError)}
