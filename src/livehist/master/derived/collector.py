"""Makes each derived store hold exactly the files that are referenced: deletes the others, and restores lost copies.

A file is deleted only if it was listed before the leader confirmed its term and then found that its query was not
running. The job that wrote it had ended by then, so no partial that names it can commit any more.
"""

import asyncio
import contextlib
import logging
from collections import defaultdict
from typing import NamedTuple

from livehist.catalog.catalog import Catalog
from livehist.catalog.friends import list_with_friends
from livehist.errors import LivehistError, UnavailableError
from livehist.master.derived.relocation import Relocator
from livehist.master.derived.stores import SiteStores
from livehist.master.queries.table import QueryTable
from livehist.model.codec import Buffer, decode
from livehist.model.derived import list_part_files, parse_query_id
from livehist.model.derived_messages import CountStoredFiles, DeleteStoredFiles, ListStoredFiles, StoreRequest
from livehist.model.files import FileRecord
from livehist.storage.metadata.fenced import FencedStore
from livehist.tasks import get_time, run_all

CHECK_INTERVAL_SECONDS = 1.0
RETRY_SECONDS = 10.0
SWEEP_INTERVAL_SECONDS = 300.0  # Finds the files of queries that ended before their first commit.
MAX_CONCURRENT_STORES = 16

logger = logging.getLogger(__name__)


class _Referrers(NamedTuple):
    """What refers to the files of one query: `manifest_blobs`, and its own outputs as of commit `sequence`, if any."""

    manifest_blobs: frozenset[str] = frozenset()
    sequence: int | None = None


class Collector:
    def __init__(self, store: FencedStore, catalog: Catalog, table: QueryTable, stores: SiteStores) -> None:
        self._store = store
        self._catalog = catalog
        self._table = table
        self._stores = stores
        self._relocator = Relocator(catalog, stores)
        self._permits = asyncio.Semaphore(MAX_CONCURRENT_STORES)
        # By query ID: its referrers when its stores were last reconciled, and the file count that each should have.
        self._verified: dict[str, tuple[_Referrers, dict[str, int]]] = {}

    async def run(self) -> None:
        previous_state: object = ({}, {})
        next_sweep_at = get_time() + SWEEP_INTERVAL_SECONDS
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            referrers = self._find_referrers()
            state = referrers, referrers and self._stores.list_roots()
            ended_ids = {item for item in self._stores.unswept_query_ids if not self._table.is_running(item)}
            self._stores.unswept_query_ids -= ended_ids
            if ended_ids or state != previous_state or get_time() >= next_sweep_at:
                is_complete = await self._sweep_stores()
                with contextlib.suppress(LivehistError):  # Repeated after the next sweep.
                    await self._relocator.relocate_files(
                        {query_id: set(counts) for query_id, (_, counts) in self._verified.items()}
                    )
                previous_state = state
                next_sweep_at = get_time() + (SWEEP_INTERVAL_SECONDS if is_complete else RETRY_SECONDS)

    def _find_referrers(self) -> dict[str, _Referrers]:
        """Return them by the ID of the query that wrote the files, except for running queries."""
        resumable = [query for query in self._table.queries.values() if query.holds_derived_files]
        datasets = [info for info, _ in self._catalog.list_derived_datasets()] + self._table.inputs.list_open_inputs()
        blobs_by_query = defaultdict[str, set[str]](set)
        for info in [*datasets, *(info for query in resumable for info in query.definition.datasets)]:
            for query_id in info.list_producer_ids():
                blobs_by_query[query_id].add(info.manifest_blob)
        sequences = {query.id: query.state.info.sequence for query in resumable if query.state.info.derived_byte_count}
        return {
            query_id: _Referrers(frozenset(blobs_by_query[query_id]), sequences.get(query_id))
            for query_id in sorted(blobs_by_query.keys() | sequences)
            if not self._table.is_running(query_id)
        }

    async def _sweep_stores(self) -> bool:
        """Return False if it has to be repeated."""
        roots = self._stores.list_roots()
        results = zip(roots, await run_all(map(self._count_files, roots)), strict=True)
        counts_by_root = {root: counts for root, counts in results if counts is not None}
        is_complete = len(counts_by_root) == len(roots)
        all_referrers = self._find_referrers()
        query_ids = sorted(set(all_referrers).union(*counts_by_root.values()))
        self._verified = {query_id: self._verified[query_id] for query_id in query_ids if query_id in self._verified}
        for query_id in query_ids:
            counts = {root: counts.get(query_id, 0) for root, counts in counts_by_root.items()}
            referrers, expected = self._verified.get(query_id, (None, {}))
            is_unchanged = referrers == all_referrers.get(query_id, _Referrers())
            if not (is_unchanged and all(count == expected.get(root, 0) for root, count in counts.items())):
                try:
                    await self._reconcile_query(query_id, counts)
                except LivehistError as error:
                    logger.info("the derived files of query %s will be checked again: %s", query_id, error)
                    is_complete = False
        return is_complete

    async def _count_files(self, root: str) -> dict[str, int] | None:
        try:
            return decode(await self._call_store(root, CountStoredFiles()), dict[str, int])
        except LivehistError as error:
            logger.info("cannot count the files of %s: %s", root, error)
            return None

    async def _reconcile_query(self, query_id: str, count_by_root: dict[str, int]) -> None:
        if self._table.is_running(query_id):
            return
        roots = [root for root, count in count_by_root.items() if count]
        listings = await run_all(self._call_store(root, ListStoredFiles(query_id)) for root in roots)
        names_by_root = {root: decode(listing, set[str]) for root, listing in zip(roots, listings, strict=True)}
        await self._store.confirm_leadership()
        if self._table.is_running(query_id):
            return
        referrers = self._find_referrers().get(query_id, _Referrers())
        expected = defaultdict[str, dict[str, FileRecord]](dict)  # By root and name.
        for file in await self._load_files(query_id, referrers):
            for root in file.replicas:
                expected[root][file.name] = file
        await run_all(
            self._call_store(root, DeleteStoredFiles(sorted(unreferenced)))
            for root, names in names_by_root.items()
            if (unreferenced := names - expected[root].keys())
        )
        has_restored = [
            await self._restore_copy(root, file, names_by_root)
            for root in count_by_root
            for name, file in expected[root].items()
            if name not in names_by_root.get(root, ())
        ]
        if not all(has_restored):
            raise UnavailableError(f"{has_restored.count(False)} lost copies have not been restored")
        self._verified[query_id] = referrers, {root: len(files) for root, files in expected.items() if files}

    async def _load_files(self, query_id: str, referrers: _Referrers) -> list[FileRecord]:
        files = []
        if referrers.sequence is not None:
            query = self._table.queries[query_id]
            async with query.lock:
                was_loaded = query.total is not None
                files += list_part_files((await query.load_total()).derived)
                if not was_loaded and query.status.is_final:
                    query.unload()
        for blob in sorted(referrers.manifest_blobs):
            files += list_with_friends((await self._catalog.get_manifest(blob)).files)
        return [file for file in files if parse_query_id(file.name) == query_id]

    async def _restore_copy(self, root: str, file: FileRecord, names_by_root: dict[str, set[str]]) -> bool:
        holder = next((replica for replica in file.replicas if file.name in names_by_root.get(replica, ())), None)
        return holder is not None and await self._stores.copy_file(file, holder, root)

    async def _call_store(self, root: str, message: StoreRequest) -> Buffer:
        async with self._permits:
            return await self._stores.call_store(root, message)
