"""The leader's calls to the derived stores of the sites. They pass through the sub-masters."""

import logging
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from livehist.control.parent import Child
from livehist.errors import InvalidRequestError, LivehistError, ReadError, UnavailableError
from livehist.file_service.remote import READ_TIMEOUT
from livehist.file_service.store_calls import OPERATION_TIMEOUT, call_store
from livehist.model.codec import Buffer
from livehist.model.derived import DERIVED_ROOT_PREFIX, is_derived_root
from livehist.model.derived_messages import CombineParts, CopyFile, DownloadBlock, RelayCall, StoreRequest
from livehist.model.files import FileRecord
from livehist.transport.interface import Network

logger = logging.getLogger(__name__)


class SiteStores:
    """`sites` is the state machine's live table of attached sites."""

    def __init__(self, network: Network, sites: Mapping[str, Child]) -> None:
        self.unswept_query_ids: set[str] = set()  # They have saved files since the collector last checked them.
        self._network = network
        self._sites = sites

    def list_roots(self) -> list[str]:
        roots = {root for site in self._sites.values() for root in site.capacity.servers_by_root}
        return sorted(filter(is_derived_root, roots))

    def list_neighbors(self, root: str) -> list[str]:
        """Return the other roots of the site of `root`: those on another host, if there are any."""
        servers = site.capacity.servers_by_root if (site := self._find_site(root)) else {}
        roots = sorted(filter(is_derived_root, servers.keys() - {root}))
        host_by_root = {item: addresses[0].rpartition(":")[0] for item, addresses in servers.items()}
        return [item for item in roots if host_by_root[item] != host_by_root[root]] or roots

    def count_slots(self) -> dict[str, int]:
        """Return the slot count of each worker, by the root of its derived store."""
        workers = (item for site in self._sites.values() for item in site.capacity.slots_by_worker.items())
        return {DERIVED_ROOT_PREFIX + name: slot_count for name, slot_count in workers if slot_count}

    def locate_roots(self, roots: Iterable[str]) -> dict[str, list[str]]:
        return {root: site.capacity.servers_by_root[root] for root in roots if (site := self._find_site(root))}

    async def call_store(self, root: str, message: StoreRequest) -> Buffer:
        if (site := self._find_site(root)) is None:
            raise UnavailableError(f"storage root {root} is unreachable")
        timeout = OPERATION_TIMEOUT if isinstance(message, CombineParts | CopyFile) else READ_TIMEOUT
        return await call_store(self._network, site.report.address, RelayCall(root, message), timeout)

    async def copy_file(self, file: FileRecord, source_root: str, target_root: str) -> bool:
        """Return whether `target_root` has a durable copy."""
        try:
            if addresses := self.locate_roots([source_root]).get(source_root):
                await self.call_store(target_root, CopyFile(replace(file, replicas=(source_root,)), addresses[0]))
                return True
        except LivehistError as error:
            logger.warning("cannot copy %s from %s to %s: %s", file.name, source_root, target_root, error)
        return False

    async def download_block(self, request: DownloadBlock) -> Buffer:
        """A client learns a file's random name and its checksums only from a data set or a query that it may read."""
        file = request.file
        if not file.replicas or not is_derived_root(root := file.replicas[0]):
            raise InvalidRequestError(f"{file.name} was not written by a query, so it cannot be downloaded")
        try:
            return await self.call_store(root, request)
        except UnavailableError as error:  # A client takes that class for the loss of the leader.
            raise ReadError(str(error)) from error

    def _find_site(self, root: str) -> Child | None:
        return next((site for site in self._sites.values() if root in site.capacity.servers_by_root), None)
