"""Gives a submitted query, as its first saved outputs, the earlier totals whose chunks it would repeat exactly."""

import contextlib
import functools
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterator
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from livehist.errors import LivehistError, NotFoundError
from livehist.master.queries.records import QueryState
from livehist.master.queries.stored_query import StoredQuery
from livehist.master.queries.table import QueryTable
from livehist.master.queries.total import Total
from livehist.master.reuse.friends import FriendCopier
from livehist.master.reuse.keys import get_reuse_key
from livehist.master.reuse.matching import ChunkMatcher, ChunkMismatchError
from livehist.master.reuse.translation import Extract, find_unshipped_path, translate_totals
from livehist.model.chunks import ChunkPlan
from livehist.model.codec import decode, encode
from livehist.model.derived import PartsByTarget, list_part_files, merge_parts
from livehist.model.fileset_paths import FILESET_PATHS_FILE, DatasetPaths
from livehist.model.subchunks import select_descendants
from livehist.model.urls import strip_credentials
from livehist.outputs.dataset_totals import MAX_DATASET_COUNT, format_dataset_key
from livehist.tasks import map_bounded, run_gil_bound

MAX_NOTE_COUNT = 10
MAX_SOURCE_COUNT = 8
MAX_CONCURRENT_FRIENDS = 8


class _Candidate(NamedTuple):
    source: StoredQuery
    state: QueryState  # That of `source` from which `extract` was derived.
    extract: Extract
    event_count: int
    datasets: list[str]


def _iter_totals(plan: ChunkPlan, coverage: BitMap) -> Iterator[tuple[str, str, BitMap]]:
    """Yield the key, the data set and the chunks of each total that `has_dataset_totals` keeps apart."""
    cut_chunks = select_descendants(coverage, plan.cut_chunks)
    for is_cut, chunks in ((False, coverage - cut_chunks), (True, cut_chunks)):
        for dataset, group in plan.group_by_dataset(chunks).items():
            yield from [(format_dataset_key(dataset, is_cut), dataset, group)] if group else ()


class _Selection:
    """Keeps the largest earlier total under each key, and under None the largest one of several."""

    def __init__(self, query: StoredQuery, plan: ChunkPlan, paths: dict[str, DatasetPaths]) -> None:
        self._paths = paths
        self.notes: dict[str | None, str] = {}  # Why the newest total under each key does not fit.
        self._query = query
        self._matcher = ChunkMatcher(plan)
        self._best: dict[str | None, _Candidate] = {}

    def add_source(
        self, source: StoredQuery, state: QueryState, old_plan: ChunkPlan, old_paths: dict[str, DatasetPaths]
    ) -> None:
        coverage, is_keyed = state.coverage, state.info.options.has_dataset_totals
        totals: list[tuple[str | None, list[str], BitMap]]
        totals = [(key, [dataset], chunks) for key, dataset, chunks in _iter_totals(old_plan, coverage)]
        if len(totals) > 1 and not is_keyed:
            totals = [(None, sorted({datasets[0] for _, datasets, _ in totals}), coverage)]
        for key, datasets, chunks in totals:
            event_count = old_plan.count_events(chunks)
            if key in self._best and event_count <= self._best[key].event_count:
                continue
            try:
                for name in datasets:
                    self._check_metadata(source, name)
                if any(old_paths.get(name) != self._paths.get(name) for name in datasets):
                    self._check_paths(old_plan.list_ranges(chunks), old_paths)
                extract = Extract(0, key, is_keyed, chunks, self._matcher.match_chunks(old_plan, chunks))
                self._best[key] = _Candidate(source, state, extract, event_count, datasets)
            except ChunkMismatchError as error:
                subject = "query" if key is None else f"{key[1:-1]} of query"
                self.notes.setdefault(key, f"not reused: {subject} {source.id}: {error}")

    def list_candidates(self) -> list[_Candidate]:
        separate = [item for key, item in self._best.items() if key is not None]
        combined = self._best.get(None)
        return [combined] if combined and combined.event_count > _count_events(separate) else separate

    def _check_metadata(self, source: StoredQuery, dataset: str) -> None:
        if (metadata := self._query.definition.metadata_by_dataset.get(dataset)) is None:
            raise ChunkMismatchError(f"this query lacks data set {dataset!r}")
        if encode(metadata) != encode(source.definition.metadata_by_dataset[dataset]):  # 1 differs from 1.0 and True.
            raise ChunkMismatchError(f"the metadata of {dataset!r} has changed")

    def _check_paths(self, ranges: list[tuple[str, str, int, int]], old_paths: dict[str, DatasetPaths]) -> None:
        for dataset, name, _, _ in ranges:
            if (path := old_paths[dataset].get_path(name)) != self._paths[dataset].get_path(name):
                raise ChunkMismatchError(f"the fileset no longer has the path {strip_credentials(path):.200}")


def _count_events(candidates: list[_Candidate]) -> int:
    return sum(item.event_count for item in candidates)


def _has_equal_moments(query: StoredQuery, candidates: list[_Candidate]) -> bool:
    """Return whether the candidates are a whole total that has the moments which `query` would give their chunks."""
    source = candidates[0].source
    return (
        all(item.source is source for item in candidates)
        and _count_events(candidates) == candidates[0].state.info.event_count
        and source.definition.metadata_by_dataset.keys() == query.definition.metadata_by_dataset.keys()
        and all(item.extract.chunk_map is None or item.extract.chunk_map.has_equal_moments for item in candidates)
    )


def _set_info(query: StoredQuery, **changes: object) -> None:
    query.state = replace(query.state, info=replace(query.state.info, **changes))


class ResultReuse:
    """`retain_result` is told of each earlier query whose total has been loaded."""

    def __init__(self, table: QueryTable, friends: FriendCopier, retain_result: Callable[[StoredQuery], None]) -> None:
        self._table = table
        self._friends = friends
        self._retain_result = retain_result

    @contextlib.asynccontextmanager
    async def seed_query(self, query: StoredQuery) -> AsyncIterator[None]:
        """`query` is not saved yet, and must be saved inside the context. Any obstacle makes it compute everything."""
        with contextlib.ExitStack() as resources:
            if (options := query.state.info.options).reuse:
                plan = await self._table.load_plan(query.plan_key)
                is_keyed = 1 < len(query.definition.datasets) + len(plan.cut_chunks) <= MAX_DATASET_COUNT
                _set_info(query, options=replace(options, has_dataset_totals=is_keyed))
                try:
                    await self._seed_query(query, plan, resources)
                except LivehistError as error:
                    query.record_event(f"not reused: {error!s:.300}")
            yield

    async def _seed_query(self, query: StoredQuery, plan: ChunkPlan, resources: contextlib.ExitStack) -> None:
        selection, has_source = _Selection(query, plan, await self._load_paths(query)), False
        async for source in self._iter_sources(query):
            has_source, state = True, source.state
            old_plan, old_paths = await self._table.load_plan(source.plan_key), await self._load_paths(source)
            await run_gil_bound(selection.add_source, source, state, old_plan, old_paths)
            if _count_events(selection.list_candidates()) == plan.total_event_count:
                break
        candidates = selection.list_candidates()
        if _count_events(candidates) < plan.total_event_count:
            for note in list(selection.notes.values())[:MAX_NOTE_COUNT]:
                query.record_event(note)
        if not has_source:
            query.record_event("not reused: no ended query has the same code, shipped files, variables and options")
        if candidates:
            await self._copy_totals(query, plan, candidates, resources)

    async def _load_paths(self, query: StoredQuery) -> dict[str, DatasetPaths]:
        digest = dict(query.definition.code.files).get(FILESET_PATHS_FILE)
        paths = {} if digest is None else decode(await self._table.get_artifact(digest), dict[str, DatasetPaths])
        return defaultdict(DatasetPaths, paths)

    async def _iter_sources(self, query: StoredQuery) -> AsyncIterator[StoredQuery]:
        for query_id in self._table.list_reusable_ids(query.user, query.definition.reuse_key)[:MAX_SOURCE_COUNT]:
            try:
                source = await self._table.get_query(query_id, query.user)
            except NotFoundError:
                continue
            if get_reuse_key(source) == query.definition.reuse_key:
                yield source

    async def _load_total(self, source: StoredQuery, state: QueryState) -> Total:
        async with source.lock:
            if source.state.info.sequence != state.info.sequence:
                raise LivehistError(f"query {source.id} has been resumed or cancelled meanwhile")
            total = await source.load_total()
        self._retain_result(source)
        if path := await source.results.read(source.id, find_unshipped_path, total.handle):
            raise LivehistError(f"the analysis opens {path:.200}, which may have changed; ship it with files=")
        return total

    async def _copy_friends(self, query: StoredQuery, candidate: _Candidate, total: Total) -> PartsByTarget:
        if not (
            parts := {target: items for target, items in total.derived.items() if target.source in candidate.datasets}
        ):
            return {}
        if (await self._table.load_plan(candidate.source.plan_key)).cut_chunks:  # A file may have rows of two totals.
            raise LivehistError(f"query {candidate.source.id} has written derived data for only its first events")
        return await self._friends.copy_parts(query, candidate.source, parts, candidate.extract.chunk_map)

    async def _copy_totals(
        self, query: StoredQuery, plan: ChunkPlan, candidates: list[_Candidate], resources: contextlib.ExitStack
    ) -> None:
        keeps_moments = _has_equal_moments(query, candidates)
        is_unmeasured = not keeps_moments and any(
            item.event_count < sum(map(plan.dataset_sizes.__getitem__, item.datasets)) for item in candidates
        )
        if is_unmeasured and plan.total_event_count < sum(plan.dataset_sizes.values()):
            raise LivehistError("the errors of this query's scaled outputs need other chunks than the earlier query's")
        states = {item.source: item.state for item in candidates}
        totals = {source: await self._load_total(source, state) for source, state in states.items()}
        copies = await map_bounded(
            lambda item: self._copy_friends(query, item, totals[item.source]), candidates, MAX_CONCURRENT_FRIENDS
        )
        handles, derived = [total.handle for total in totals.values()], functools.reduce(merge_parts, copies)
        extracts = [item.extract._replace(source_index=list(states).index(item.source)) for item in candidates]
        options = query.state.info.options
        is_keyed = options.has_dataset_totals and extracts[0].key is not None
        results = query.results
        handle = await results.compute(
            query.id, translate_totals, handles, extracts, derived, is_keyed, keeps_moments, is_unmeasured
        )
        total = await Total.from_handle(results, query.id, handle, is_keyed)
        content = await results.encode(query.id, handle)
        self._table.check_disk_share(query.user, await content.measure_bytes())
        blobs = await query.store_parts(content, resources, is_temporary=False)
        event_count = plan.count_events(total.coverage)
        query.state = replace(query.state, coverage=total.coverage, blobs=blobs)
        query.total, query.heap_bytes = total, total.heap_bytes
        options = replace(options, has_dataset_totals=is_keyed)
        _set_info(query, options=options, event_count=event_count, reused_event_count=event_count)
        _set_info(query, derived_byte_count=sum(file.size for file in list_part_files(derived)))
        for source in states:
            count = _count_events([item for item in candidates if item.source is source])
            query.record_event(f"reused {count:,} events of query {source.id}")
