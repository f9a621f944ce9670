"""Adds the derived files of a query to the catalog, after its last batch and before its status `complete`."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection, Container, Coroutine, Iterable
from typing import Any, TypeVar

from cachetools import LRUCache
from msgspec.structs import replace

from livehist.catalog.catalog import Catalog
from livehist.catalog.derived import check_trees, group_targets
from livehist.catalog.empty_inputs import (
    SkippedInputs,
    add_new_datasets,
    build_empty_chunks,
    describe_omitted_skim,
    describe_skipped_dataset,
    describe_stale_dataset,
    list_empty_inputs,
    omits_empty_skims,
)
from livehist.catalog.names import CatalogEntry
from livehist.catalog.sibling_skims import Siblings
from livehist.errors import DiskFullError, OutputError, ProtocolError, UnavailableError
from livehist.master.cluster_job import ClusterJob
from livehist.master.derived.manager import DerivedManager
from livehist.master.derived.origins import OriginTracer
from livehist.master.derived.publication import MIN_UNAVAILABLE_TIMEOUT, Publication
from livehist.master.queries.stored_query import StoredQuery
from livehist.model.chunks import Chunk, ChunkPlan
from livehist.model.codec import encode
from livehist.model.derived import PartsByTarget, Target
from livehist.model.files import DatasetInfo, Origin
from livehist.model.queries import Job
from livehist.tasks import cancel_tasks, get_time, map_bounded

MAX_DATASETS_PER_QUERY = 2000
MAX_METADATA_BYTES_PER_QUERY = 16 << 20  # Each data set gets its own copy of its source's metadata.
MAX_CONCURRENT_DATASETS = 4  # Of one query. Storing each needs a connection to every other master.
CHECKED_PART_COUNT = 1000  # The latest ones of each target, after each commit.
POLL_SECONDS = 0.1
RETRY_SECONDS = 0.5
VIEW_INTERVAL_SECONDS = 3.0

T = TypeVar("T")


def _select_common_metadata(query: StoredQuery, targets: list[Target]) -> dict[str, Any]:
    first, *others = (query.definition.metadata_by_dataset[target.source] for target in targets)
    return dict(item for item in first.items() if all(item in other.items() for other in others))


def _check_metadata_size(query: StoredQuery, targets_by_name: dict[str, list[Target]]) -> None:
    byte_count = 0
    for targets in targets_by_name.values():
        byte_count += len(encode(_select_common_metadata(query, targets)))
        if byte_count > MAX_METADATA_BYTES_PER_QUERY:
            raise OutputError(
                f"the query's {len(targets_by_name)} data sets would inherit more than "
                f"{MAX_METADATA_BYTES_PER_QUERY:,} bytes of metadata; pass large values as variables or files"
            )


def _get_call_timeout(job: Job) -> float:
    return max(job.options.unavailable_timeout, MIN_UNAVAILABLE_TIMEOUT)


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
        started_at = get_time()
        try:
            return await store()
        except DiskFullError as error:
            if started_at >= deadline:
                raise OutputError(f"cannot publish the data sets: {error}") from None
        await asyncio.sleep(RETRY_SECONDS)


class Publisher:
    def __init__(self, catalog: Catalog, manager: DerivedManager) -> None:
        self._catalog = catalog
        self._manager = manager
        self._origins = OriginTracer(catalog)
        # (query ID, manifest blob) for each data set that a running query has been allowed to replace.
        self._replacements = LRUCache[tuple[str, str], None](10 * MAX_DATASETS_PER_QUERY)

    async def check_targets(self, query: StoredQuery) -> None:
        """Call this after each commit. Raises `OutputError` if `query` writes data sets that it may not create."""
        assert query.total is not None
        items = query.total.derived.items()  # The publication checks all parts.
        await self._check_parts(query, {target: parts[:1] + parts[-CHECKED_PART_COUNT:] for target, parts in items})

    async def _check_parts(self, query: StoredQuery, parts: PartsByTarget) -> None:
        if not (targets_by_name := group_targets(parts, query.user)):
            return
        if query.state.info.is_mixed:
            raise OutputError("derived data must come from one version of the analysis; submit a new query")
        check_trees(parts)
        self._manager.tick()  # The query may end before the next periodic one.
        if (count := len(targets_by_name)) > MAX_DATASETS_PER_QUERY:
            raise OutputError(f"the query writes {count} data sets; the limit is {MAX_DATASETS_PER_QUERY}")
        _check_metadata_size(query, targets_by_name)
        with contextlib.suppress(UnavailableError, ProtocolError):  # The publication repeats it.
            await self._check_replacements(query, targets_by_name, is_final=False)

    async def publish_datasets(self, query: StoredQuery, job: ClusterJob, is_interrupted: Callable[[], bool]) -> bool:
        """Return False if `is_interrupted` first, and raise `OutputError` if files are lost.

        In both cases, nothing is published. A new leader repeats an unfinished call.
        """
        async with query.lock:
            total = await query.load_total()
        empty_chunks, parts = await self._build_empty_chunks(query, job.plan, total.derived), total.derived
        if empty_chunks:
            call = self._run_empty_chunks(query, job.spec, empty_chunks, parts)
            if (all_parts := await _run_with_views(call, query, is_interrupted)) is None:
                return False
            parts = all_parts
        if not parts:
            return True
        await self._check_parts(query, parts)
        targets_by_name = group_targets(parts, query.user)
        processed_inputs = {name for name, chunks in job.plan.chunks_by_dataset.items() if chunks}
        self._check_stale_datasets(query, parts, processed_inputs)
        if not await _run_with_views(
            self._check_omitted_skims(query, job, parts, processed_inputs), query, is_interrupted
        ):
            return False
        published = self.list_published_names(query)
        publication = Publication(job.spec, job.plan, parts, total.splits, published, get_time(), empty_chunks)
        async with contextlib.AsyncExitStack() as resources:
            preparation = self._prepare_entries(query, publication, targets_by_name, resources)
            if (entries := await _run_with_views(preparation, query, is_interrupted)) is None:
                return False
            if entries:
                async with self._catalog.lock_names(targets_by_name):
                    if not published:  # Two queries that have each published something must not wait for each other.
                        self._check_predecessors(query, targets_by_name)
                    await self._check_replacements(query, targets_by_name, is_final=True)
                    siblings = self._build_siblings(query, targets_by_name, processed_inputs)
                    await self._catalog.commit_derived_entries(
                        replace(entry, earlier_query_ids=siblings.list_inherited_ids(entry.info.name))
                        for entry in entries
                    )
                query.record_event("data sets published")
        return True

    def list_published_names(self, query: StoredQuery) -> set[str]:
        return {info.name for info, origin in self._catalog.list_derived_datasets() if origin.query_id == query.id}

    async def _build_empty_chunks(self, query: StoredQuery, plan: ChunkPlan, parts: PartsByTarget) -> list[Chunk]:
        """A user without derived data needs no call, unless the query writes or reads some."""
        names = set(list_empty_inputs(plan, parts))
        if not names or not (parts or query.holds_derived_files or self._list_own_datasets(query.user)):
            return []
        return await self._build_chunks_without_events(query, plan, names)

    async def _build_chunks_without_events(
        self, query: StoredQuery, plan: ChunkPlan, names: Container[str]
    ) -> list[Chunk]:
        inputs = [info for info in query.definition.datasets if info.name in names]
        manifests = {info.name: await self._catalog.get_manifest(info.manifest_blob) for info in inputs}
        return build_empty_chunks(plan, {name: item.files[0] for name, item in manifests.items() if item.files})

    async def _run_empty_chunks(
        self, query: StoredQuery, job: Job, chunks: list[Chunk], parts: PartsByTarget
    ) -> PartsByTarget:
        """Return `parts` with the data sets of `chunks`. Raise `OutputError` if an earlier run has written more."""
        timeout = _get_call_timeout(job)
        results = await map_bounded(
            lambda chunk: self._manager.run_empty_chunk(job, chunk, timeout), chunks, MAX_CONCURRENT_DATASETS
        )
        for new_parts in results:
            parts = add_new_datasets(parts, new_parts or {}, query.user)
        silent_inputs = {chunk.dataset for chunk, new_parts in zip(chunks, results, strict=True) if not new_parts}
        datasets, names = self._list_own_datasets(query.user), group_targets(parts, query.user)
        siblings = self._build_siblings(query, names, silent_inputs)
        may_write = not parts and None in results  # No call has shown which data sets the analysis writes.
        for info, origin in datasets:
            is_rerun = may_write or origin.code_digest == job.code.function_digest
            is_rerun |= siblings.has_replaced_sibling(info.name)
            if is_rerun and info.event_count and info.name not in names and silent_inputs.issuperset(origin.sources):
                raise OutputError(describe_stale_dataset(info.name, min(origin.sources)))
        return parts

    def _build_siblings(self, query: StoredQuery, names: Collection[str], input_names: set[str]) -> Siblings:
        return Siblings(self._catalog.list_stored_datasets(query.user), names, input_names)

    def _check_stale_datasets(self, query: StoredQuery, parts: PartsByTarget, processed_inputs: set[str]) -> None:
        names = group_targets(parts, query.user)
        skipped = SkippedInputs(processed_inputs, parts, self._build_siblings(query, names, processed_inputs))
        for info, origin in self._list_own_datasets(query.user):
            is_kept = origin.kind != "files" and info.name not in names and info.event_count
            if is_kept and skipped.is_stale(info.name, origin.sources):
                raise OutputError(describe_skipped_dataset(info.name, min(origin.sources)))

    async def _check_omitted_skims(
        self, query: StoredQuery, job: ClusterJob, parts: PartsByTarget, processed_inputs: set[str]
    ) -> bool:
        """Return True, or raise if a skim whose sibling the query replaces may be absent only for lack of rows."""
        names = group_targets(parts, query.user)
        siblings = self._build_siblings(query, names, processed_inputs)
        skim_by_input = {
            min(origin.sources): info.name
            for info, origin in self._list_own_datasets(query.user)
            if origin.kind == "snapshot" and info.name not in names and info.event_count
            if origin.sources
            and processed_inputs.issuperset(origin.sources)
            and siblings.has_replaced_sibling(info.name)
        }

        async def check_input(chunk: Chunk) -> None:
            empty_parts = await self._manager.run_empty_chunk(job.spec, chunk, _get_call_timeout(job.spec))
            if omits_empty_skims(chunk.dataset, parts, empty_parts):
                raise OutputError(describe_omitted_skim(skim_by_input[chunk.dataset]))

        chunks = await self._build_chunks_without_events(query, job.plan, skim_by_input)
        await map_bounded(check_input, chunks, MAX_CONCURRENT_DATASETS)
        return True

    def _list_sources(self, query: StoredQuery, name: str, targets: list[Target]) -> set[str]:
        """A source of the earlier version stays one if it is an input of the query, even if it gives no row."""
        old = self._catalog.find_replaced_dataset(name, query.user)
        earlier_sources = old.origin.sources if old and old.origin else {}
        return {target.source for target in targets} | (query.definition.metadata_by_dataset.keys() & earlier_sources)

    def _list_own_datasets(self, user: str) -> list[tuple[DatasetInfo, Origin]]:
        return [(info, origin) for info, origin in self._catalog.list_derived_datasets() if info.owner == user]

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
            sources = self._list_sources(query, name, targets)
            origin = await self._origins.build_origin(query, targets[0], sources)
            return replace(entry, info=replace(entry.info, origin=replace(origin, row_count=entry.info.event_count)))

        return await map_bounded(prepare_entry, files_by_name, MAX_CONCURRENT_DATASETS)

    async def _check_replacements(
        self, query: StoredQuery, targets_by_name: dict[str, list[Target]], is_final: bool
    ) -> None:
        """Unless `is_final`, any data set of the query may still contribute to each name."""
        for name, targets in targets_by_name.items():
            old = self._catalog.find_replaced_dataset(name, query.user)
            if old is None or old.origin is None or all(target.replace for target in targets):
                continue
            if is_final or (query.id, old.manifest_blob) not in self._replacements:
                names = set(query.definition.metadata_by_dataset)
                if is_final:
                    names = self._list_sources(query, name, targets)
                origin = await self._origins.build_origin(query, targets[0], names)
                await self._origins.check_replacement(name, old.origin, origin)
                self._replacements[query.id, old.manifest_blob] = None

    def _check_predecessors(self, query: StoredQuery, names: Iterable[str]) -> None:
        """A query whose leader was lost before its last commit would publish again what another has since replaced."""
        for name in names:
            old = self._catalog.find_replaced_dataset(name, query.user)
            if old and old.origin and old.origin.query_id != query.id and self._manager.is_running(old.origin.query_id):
                raise UnavailableError(f"query {old.origin.query_id} has published {name!r}, but is not complete yet")
