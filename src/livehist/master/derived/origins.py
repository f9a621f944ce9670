"""The `Origin` of a query's data sets, and the comparison of the sources of two origins."""

import msgspec

from livehist.catalog.catalog import Catalog
from livehist.catalog.replacement import (
    SkimSource,
    SourceFile,
    Sources,
    check_replacement,
    count_entries,
    list_source_files,
)
from livehist.errors import UnavailableError
from livehist.master.queries.stored_query import StoredQuery
from livehist.model.derived import Target
from livehist.model.files import DatasetInfo, Lineage, Origin
from livehist.model.queries import QueryOptions
from livehist.tasks import run_gil_bound


class OriginTracer:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog

    async def build_origin(self, query: StoredQuery, target: Target, source_names: set[str]) -> Origin:
        """Return the origin of the data set of `target`, if the query's `source_names` contribute to it."""
        info, sources = query.state.info, [item for item in query.definition.datasets if item.name in source_names]
        return Origin(
            target.kind,
            target.name,
            query.id,
            f"{info.name}: {info.source}",
            query.definition.code.function_digest,
            {item.name: item.manifest_blob for item in sources},
            msgspec.to_builtins(info.options),
            {item.name: await self._build_lineage(item, item.origin, info.options) for item in sources if item.origin},
        )

    async def check_replacement(self, name: str, old: Origin, new: Origin) -> None:
        """Raise `OutputError` unless the data set `name`, with the origin `old`, may be replaced by one with `new`."""
        has_equal_options = msgspec.convert(old.options, QueryOptions) == msgspec.convert(new.options, QueryOptions)
        if not (has_equal_options and old.sources.items() <= new.sources.items()):
            old_sources, new_sources = await self._load_sources(old), await self._load_sources(new)
            await run_gil_bound(check_replacement, name, old.kind, old_sources, new_sources)

    async def _build_lineage(self, source: DatasetInfo, origin: Origin, options: QueryOptions) -> Lineage:
        """`source` may be a list of some of the skim's files. Without its entry, a skim has no known owner or size."""
        entries = (info for info, item in self._catalog.list_derived_datasets() if item.key == origin.key)
        entry = next(entries, None)
        row_count = await run_gil_bound(count_entries, await self._list_files(source.manifest_blob, options))
        is_whole = row_count == (origin.row_count if entry is None else entry.event_count)
        is_whole &= all(lineage.is_whole for lineage in origin.lineages.values())
        return Lineage(f"{(entry or source).owner}/{origin.name}", origin.list_roots(), is_whole)

    async def _load_sources(self, origin: Origin) -> Sources:
        sources, options = Sources([], []), msgspec.convert(origin.options, QueryOptions)
        for name, blob in origin.sources.items():
            files = await self._list_files(blob, options)
            if lineage := origin.lineages.get(name):
                sources.skims.append(SkimSource(lineage.name, files, await self._load_roots(lineage), lineage.is_whole))
            else:
                sources.files.extend(files)
        return sources

    async def _load_roots(self, lineage: Lineage) -> list[SourceFile] | None:
        files = []
        try:
            for blob, options in lineage.roots:
                files += await self._list_files(blob, msgspec.convert(options, QueryOptions))
        except UnavailableError:  # An earlier release did not keep the sources of a skim that only a query pinned.
            return None
        return files

    async def _list_files(self, manifest_blob: str, options: QueryOptions) -> list[SourceFile]:
        files = (await self._catalog.get_manifest(manifest_blob)).files
        return await run_gil_bound(list_source_files, files, options)
