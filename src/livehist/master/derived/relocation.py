"""Replaces the copies that derived data sets have on a node that has stayed away."""

import zlib

from msgspec.structs import replace

from livehist.catalog.catalog import Catalog
from livehist.master.derived.stores import SiteStores
from livehist.model.files import FileRecord
from livehist.tasks import get_time

MAX_ABSENCE_SECONDS = 900.0  # Longer than a reboot.


class Relocator:
    """It must not run during a sweep of the collector, which would delete a copy that no manifest names yet."""

    def __init__(self, catalog: Catalog, stores: SiteStores) -> None:
        self._catalog = catalog
        self._stores = stores
        self._absent_since_by_root: dict[str, float] = {}

    async def relocate_files(self, roots_by_query_id: dict[str, set[str]]) -> None:
        """`roots_by_query_id` has the roots that should hold files of each query."""
        absent_roots = set[str]().union(*roots_by_query_id.values()).difference(self._stores.list_roots())
        now = get_time()
        self._absent_since_by_root = {root: self._absent_since_by_root.get(root, now) for root in absent_roots}
        lost_roots = {root for root, since in self._absent_since_by_root.items() if now - since >= MAX_ABSENCE_SECONDS}
        for entry in self._catalog.list_entries():
            if entry.info.origin and lost_roots.intersection(roots_by_query_id.get(entry.info.origin.query_id, ())):
                files = (await self._catalog.get_manifest(entry.info.manifest_blob)).files
                if (new_files := [await self._relocate_file(file, lost_roots) for file in files]) != files:
                    with self._catalog.url_indexes.open_cache() as url_cache:
                        await self._catalog.update_dataset(entry, new_files, url_cache, entry.index_version)

    async def _relocate_file(self, file: FileRecord, lost_roots: set[str]) -> FileRecord:
        holders = [root for root in file.replicas if root not in lost_roots]
        if len(holders) == 1 and (candidates := self._stores.list_neighbors(holders[0])):
            root = candidates[zlib.crc32(file.name.encode()) % len(candidates)]
            if await self._stores.copy_file(file, holders[0], root):
                return replace(file, replicas=(holders[0], root))
        return file
