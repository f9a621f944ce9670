"""The leader's calls to the derived stores of the sites. They pass through the sub-masters."""

import asyncio
import contextlib
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from livehist.control.parent import Child
from livehist.errors import UnavailableError
from livehist.file_service.store_calls import call_store
from livehist.master.derived.placement import StoreNode
from livehist.model.codec import Buffer
from livehist.model.derived import DERIVED_ROOT_PREFIX, is_derived_root
from livehist.model.derived_messages import (
    CopyFile,
    DownloadBlock,
    DuplicateFiles,
    ExecutorRequest,
    RelayCall,
    StoreRequest,
)
from livehist.model.files import FileRecord
from livehist.transport.interface import Network

MAX_CONCURRENT_CALLS = 128  # Of one type, to one site. Each occupies only the disks of one or two nodes.
MAX_CROSS_SITE_COPIES = 16  # To one site. They share its links.


class SiteStores:
    """`sites` is the state machine's live table of attached sites."""

    def __init__(self, network: Network, sites: Mapping[str, Child]) -> None:
        self._network = network
        self._sites = sites
        self._permits: dict[tuple[str, type, bool, int], asyncio.Semaphore] = {}

    def list_nodes(self) -> dict[str, StoreNode]:
        nodes = {}
        for site in self._sites.values():
            for member in site.capacity.members.values():
                for root in filter(is_derived_root, member.roots):
                    nodes[root] = StoreNode(member.site, member.address, member.incarnation, member.slot_count)
        return nodes

    def count_pool_slots(self) -> dict[str, int]:
        """A pool worker is called by the name that its derived store would have."""
        members = (member for site in self._sites.values() for member in site.capacity.members.values())
        return {DERIVED_ROOT_PREFIX + item.name: item.slot_count for item in members if item.pool and item.slot_count}

    def locate_roots(self, roots: Iterable[str]) -> dict[str, list[str]]:
        return {root: site.capacity.servers_by_root[root] for root in roots if (site := self._find_site(root))}

    async def call_store(
        self, root: str, message: StoreRequest, is_urgent: bool = False, max_count: int = MAX_CONCURRENT_CALLS
    ) -> Buffer:
        """Executor requests and downloads are limited by their callers. Urgent calls have permits of their own."""
        key = self._get_site(root).name, type(message), is_urgent, max_count
        permits = self._permits.setdefault(key, asyncio.Semaphore(max_count))
        async with contextlib.nullcontext() if isinstance(message, ExecutorRequest | DownloadBlock) else permits:
            return await call_store(self._network, self._get_site(root).report.address, RelayCall(root, message))

    async def copy_file(self, file: FileRecord, source_root: str, target_root: str, user: str, is_urgent: bool) -> None:
        site = self._get_site(source_root)
        address = site.capacity.servers_by_root[source_root][0]
        max_count = MAX_CONCURRENT_CALLS if site is self._get_site(target_root) else MAX_CROSS_SITE_COPIES
        request = CopyFile(replace(file, replicas=(source_root,)), address, user, max_count)
        await self.call_store(target_root, request, is_urgent, max_count)

    async def duplicate_files(self, root: str, file_by_new_name: dict[str, FileRecord], user: str) -> None:
        address = next(iter(self.locate_roots([root]).get(root, ())), "")
        files = {name: replace(file, replicas=(root,)) for name, file in file_by_new_name.items()}
        await self.call_store(root, DuplicateFiles(files, address, user))

    def _get_site(self, root: str) -> Child:
        name = root.removeprefix(DERIVED_ROOT_PREFIX)
        pool_sites = (site for site in self._sites.values() if name in site.capacity.members)
        if (site := self._find_site(root) or next(pool_sites, None)) is None:
            raise UnavailableError(f"storage root {root} is unreachable")
        return site

    def _find_site(self, root: str) -> Child | None:
        return next((site for site in self._sites.values() if root in site.capacity.servers_by_root), None)
