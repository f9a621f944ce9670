"""The second step of a scan: the sites describe the listed files, in batches."""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import Mapping

from msgspec.structs import replace

from livehist.catalog.manifests import list_uncompared_files
from livehist.catalog.scan_batches import RootBatches
from livehist.catalog.scan_sites import ScanSites
from livehist.catalog.url_indexes import UrlCache
from livehist.model.catalog_messages import Descriptions, Listing, Outage, ScanBatch, ScanDepth, ScanSite
from livehist.model.codec import decode, encode
from livehist.model.files import FileRecord, is_url
from livehist.tasks import get_time, run_all, run_gil_bound

OUTAGE_TIMEOUT = 60.0  # The default `unavailable_timeout` of a query.
FIRST_OUTAGE_DELAY, MAX_OUTAGE_DELAY = 1.0, 8.0

FilesByRoot = dict[str, list[tuple[str, str]]]  # Each file is (logical name, tree).


def _take_outages(descriptions: Mapping[str, Descriptions]) -> dict[str, list[Outage]]:
    """Remove and return the outages of servers that have answered for any file. Another's name may be misspelled."""

    def get_server(name: str) -> str:
        return name.split("/")[2] if is_url(name) else ""

    outages_by_root = {}
    for root, item in descriptions.items():
        servers = {get_server(file.name) for file in item.files} if item.outages else set()
        if outages := [outage for outage in item.outages if outage.has_answered or get_server(outage.name) in servers]:
            outages_by_root[root], problems = outages, {outage.problem for outage in outages}
            item.problems = [problem for problem in item.problems if problem not in problems]
            item.outages = [outage for outage in item.outages if outage.problem not in problems]
    return outages_by_root


class FileDescriber:
    """`described_count` and `total_count` report the progress, in replicas."""

    def __init__(self, sites: ScanSites) -> None:
        self._sites = sites
        self.described_count = 0
        self.total_count = 0

    async def describe_files(
        self,
        files: FilesByRoot,
        listings: Mapping[str, Listing],
        depth: ScanDepth,
        url_cache: UrlCache | None = None,
        derived_files: Mapping[tuple[str, str], FileRecord] | None = None,
    ) -> dict[str, Descriptions]:
        """Describe `files` under the roots of `listings`. Repeat those whose storage fails, unless it seems absent."""
        descriptions = await self._describe_batches(files, listings, depth, url_cache, derived_files)
        deadline, delay = get_time() + (OUTAGE_TIMEOUT if self._sites.user else 0), FIRST_OUTAGE_DELAY
        while get_time() < deadline and (outages := _take_outages(descriptions)):
            await asyncio.sleep(min(delay, deadline - get_time()))
            files = {root: [(item.name, item.tree) for item in outages.get(root, ())] for root in listings}
            self.total_count -= (file_count := sum(map(len, files.values())))
            self.described_count -= file_count
            for root, item in (await self._describe_batches(files, listings, depth, url_cache, derived_files)).items():
                descriptions[root].extend(item)
            delay = min(2 * delay, MAX_OUTAGE_DELAY)
        return descriptions

    async def hash_uncompared_files(
        self, descriptions: dict[str, Descriptions], listings: Mapping[str, Listing], url_cache: UrlCache
    ) -> None:
        uncompared = await run_gil_bound(list_uncompared_files, descriptions)
        depth = ScanDepth.COMPARED_CONTENT
        for root, hashed in (await self.describe_files(uncompared, listings, depth, url_cache)).items():
            names = {name for name, _ in uncompared[root]}
            descriptions[root].files = [file for file in descriptions[root].files if file.name not in names]
            descriptions[root].extend(hashed)

    async def collect_batches(
        self, site: str, batches: dict[str, ScanBatch], depth: ScanDepth
    ) -> list[tuple[ScanBatch, Descriptions]]:
        """Wait until some of `batches` have finished. Remove those, and return each with its result."""
        payload = await self._sites.call_site(site, ScanSite("describe", depth=depth), encode(batches))
        return [(batches.pop(key), item) for key, item in decode(payload, dict[str, Descriptions]).items()]

    async def _describe_batches(
        self,
        files: FilesByRoot,
        listings: Mapping[str, Listing],
        depth: ScanDepth,
        url_cache: UrlCache | None,
        derived_files: Mapping[tuple[str, str], FileRecord] | None,
    ) -> dict[str, Descriptions]:
        descriptions = {root: Descriptions() for root in listings}
        known_files = {**(url_cache.known_files if url_cache else {}), **(derived_files or {})}
        self.total_count += sum(len(files[root]) for root in listings)

        sites_by_root = {
            root: self._sites.list_scanning_sites(root, listings[root]) for root in listings if files[root]
        }
        batches_by_root = {
            root: RootBatches(root, files[root], listings[root], depth, len(sites), known_files)
            for root, sites in sites_by_root.items()
        }

        async def describe_at_site(site: str) -> None:
            """A finished batch is replaced at once, so no server waits for a slower one."""
            roots = {root: item for root, item in batches_by_root.items() if site in sites_by_root[root]}
            unfinished: dict[str, ScanBatch] = {}
            while unfinished or any(item.queue for item in roots.values()):
                unfinished_by_root = defaultdict(list)
                for batch in unfinished.values():
                    unfinished_by_root[batch.root].append(batch)
                for root, item in roots.items():
                    unfinished |= item.create_batches(unfinished_by_root[root]) if item.queue else {}
                for batch, result in await self.collect_batches(site, unfinished, depth):
                    roots[batch.root].finish_batch(batch, result)
                    if url_cache is not None:
                        await run_all(url_cache.add_index(*item) for item in result.indexes.items())
                    descriptions[batch.root].extend(replace(result, indexes={}, postponed=[]))
                    self.described_count += len(result.files) + len(result.problems)

        await run_all(map(describe_at_site, dict.fromkeys(itertools.chain(*sites_by_root.values()))))
        return descriptions
