"""Adds the derived files of a query to the catalog, after its last batch and before its status `complete`."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

import msgspec
from cachetools import LRUCache
from msgspec.structs import replace

from livehist.catalog.catalog import Catalog, CatalogEntry
from livehist.catalog.derived import check_trees, group_targets
from livehist.catalog.replacement import SourceFile, check_replacement, list_source_files
from livehist.errors import DiskFullError, OutputError, ProtocolError, UnavailableError
from livehist.master.cluster_job import ClusterJob
from livehist.master.derived.manager import DerivedManager
from livehist.master.derived.publication import Publication
from livehist.master.queries.stored_query import StoredQuery
from livehist.model.derived import Target
from livehist.model.files import DatasetInfo, Origin
from livehist.model.queries import QueryOptions
from livehist.tasks import cancel_tasks, get_time, map_bounded, run_gil_bound

MAX_DATASETS_PER_QUERY = 2000
MAX_CONCURRENT_DATASETS = 4  # Of one query. Storing each needs a connection to every other master.
POLL_SECONDS = 0.1
RETRY_SECONDS = 0.5
VIEW_INTERVAL_SECONDS = 3.0

T = TypeVar("T")


def _build_origin(query: StoredQuery, targets: list[Target]) -> Origin:
    info, target, sources = query.state.info, targets[0], {target.source for target in targets}
    manifests = {item.name: item.manifest_blob for item in query.definition.datasets if item.name in sources}
    code, options = query.definition.code, msgspec.to_builtins(info.options)
    return Origin(
        target.kind, target.name, query.id, f"{info.name}: {info.source}", code.function_digest, manifests, options
    )


def _select_common_metadata(query: StoredQuery, targets: list[Target]) -> dict[str, Any]:
    first, *others = (query.definition.metadata_by_dataset[target.source] for target in targets)
    return dict(item for item in first.items() if all(item in other.items() for other in others))


async def _run_with_views(
    operation: Coroutine[None, None, T], query: StoredQuery, is_interrupted: Callable[[], bool]
) -> T | None:
    """Return the result of `operation`, or cancel it once `is_interrupted`. The query gets new views meanwhile."""
    task, viewed_at = asyncio.create_task(operation), get_time()
    try:
        while not (task.done() or is_interrupted()):
            if get_time() >= viewed_at + max(VIEW_INTERVAL_SECONDS, query.state.info.options.view_interval):
                async with query.lock:
                    await query.commit_progress()
                viewed_at = get_time()
            await asyncio.wait([task], timeout=POLL_SECONDS)
        return None if is_interrupted() else task.result()
    finally:
        await cancel_tasks([task])


async def _retry_while_disks_are_full(store: Callable[[], Awaitable[T]], timeout: float) -> T:
    deadline = get_time() + timeout
    while True:
        try:
            return await store()
        except DiskFullError as error:
            if get_time() >= deadline:
                raise OutputError(f"cannot publish the data sets: {error}") from None
        await asyncio.sleep(RETRY_SECONDS)


class Publisher:
    def __init__(self, catalog: Catalog, manager: DerivedManager) -> None:
        self._catalog = catalog
        self._manager = manager
        # (query ID, manifest blob) for each data set that a running query has been allowed to replace.
        self._replacements = LRUCache[tuple[str, str], None](10 * MAX_DATASETS_PER_QUERY)

    async def check_targets(self, query: StoredQuery) -> None:
        """Call this after each commit. Raises `OutputError` if `query` writes data sets that it may not create."""
        assert query.total is not None
        if not (targets_by_name := group_targets(query.total.derived, query.user)):
            return
        check_trees(query.total.derived)
        self._manager.tick()  # The query may end before the next periodic one.
        if (count := len(targets_by_name)) > MAX_DATASETS_PER_QUERY:
            raise OutputError(f"the query writes {count} data sets; the limit is {MAX_DATASETS_PER_QUERY}")
        with contextlib.suppress(UnavailableError, ProtocolError):  # The publication repeats it.
            await self._check_replacements(query, targets_by_name, is_final=False)

    async def publish_datasets(self, query: StoredQuery, job: ClusterJob, is_interrupted: Callable[[], bool]) -> bool:
        """Return False if `is_interrupted` first, and raise `OutputError` if files are lost.

        In both cases, nothing is published. A new leader repeats an unfinished call.
        """
        async with query.lock:
            total = await query.load_total()
        if not total.derived:
            return True
        await self.check_targets(query)
        targets_by_name = group_targets(total.derived, query.user)
        published = {info.name for info, origin in self._catalog.list_derived_datasets() if origin.query_id == query.id}
        publication = Publication(job.spec, job.plan, total, published, get_time())
        async with contextlib.AsyncExitStack() as resources:
            preparation = self._prepare_entries(query, publication, targets_by_name, resources)
            if (entries := await _run_with_views(preparation, query, is_interrupted)) is None:
                return False
            if entries:
                async with self._catalog.lock_names(targets_by_name):
                    await self._check_replacements(query, targets_by_name, is_final=True)
                    await self._catalog.commit_derived_entries(entries)
                query.record_event("data sets published")
        return True

    async def _prepare_entries(
        self,
        query: StoredQuery,
        publication: Publication,
        targets_by_name: dict[str, list[Target]],
        resources: contextlib.AsyncExitStack,
    ) -> list[CatalogEntry]:
        with self._manager.run_publication(publication) as has_ended:
            await has_ended.wait()
        if (files_by_name := publication.files_by_name) is None:
            raise OutputError(publication.describe_failure())

        async def prepare_entry(name: str) -> CatalogEntry:
            targets, files = targets_by_name[name], files_by_name[name]
            metadata = _select_common_metadata(query, targets)
            entry = await _retry_while_disks_are_full(
                lambda: resources.enter_async_context(self._catalog.prepare_entry(name, query.user, files, metadata)),
                query.state.info.options.unavailable_timeout,
            )
            return replace(entry, info=replace(entry.info, origin=_build_origin(query, targets)))

        return await map_bounded(prepare_entry, files_by_name, MAX_CONCURRENT_DATASETS)

    async def _check_replacements(
        self, query: StoredQuery, targets_by_name: dict[str, list[Target]], is_final: bool
    ) -> None:
        """Until the targets are final, any data set of the query may still contribute to each name."""
        for name, targets in targets_by_name.items():
            old = self._catalog.find_replaced_dataset(name, query.user)
            if old is None or old.origin is None or all(target.replace for target in targets):
                continue
            if is_final or (query.id, old.manifest_blob) not in self._replacements:
                names = {target.source for target in targets}
                sources = [info for info in query.definition.datasets if info.name in names or not is_final]
                await self._compare_sources(name, old.origin, sources, query.state.info.options)
                self._replacements[query.id, old.manifest_blob] = None

    async def _compare_sources(self, name: str, old: Origin, sources: list[DatasetInfo], options: QueryOptions) -> None:
        """A derived source gets other files when it is replaced, so one that is read whole covers its predecessor."""
        old_options, old_blobs = msgspec.convert(old.options, QueryOptions), dict(old.sources)
        if old_options == options and old_blobs.items() <= {(info.name, info.manifest_blob) for info in sources}:
            return
        new_files = []
        for info in sources:
            new_files += (files := await self._list_source_files(info.manifest_blob, options))
            if info.origin and sum(file.entry_count for file in files if file.is_whole) == info.event_count:
                old_blobs.pop(info.name, None)
        old_files = [file for blob in old_blobs.values() for file in await self._list_source_files(blob, old_options)]
        await run_gil_bound(check_replacement, name, old.kind, old_files, new_files)

    async def _list_source_files(self, manifest_blob: str, options: QueryOptions) -> list[SourceFile]:
        files = (await self._catalog.get_manifest(manifest_blob)).files
        return await run_gil_bound(list_source_files, files, options)
