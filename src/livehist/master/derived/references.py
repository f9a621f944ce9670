"""Finds what refers to derived files, in the catalog and in queries, and updates the replicas that manifests name."""

from collections import defaultdict
from collections.abc import Mapping

from msgspec.structs import replace

from livehist.catalog.catalog import Catalog
from livehist.catalog.friends import list_with_friends
from livehist.catalog.manifest_codec import encode_manifest
from livehist.master.derived.audit import References, ReplicasByName
from livehist.master.queries.stored_query import StoredQuery
from livehist.master.queries.table import QueryTable
from livehist.model.derived import list_part_files, parse_query_id
from livehist.model.files import FileRecord
from livehist.model.queries import Status
from livehist.tasks import run_gil_bound


def assign_replicas(file: FileRecord, replicas_by_name: ReplicasByName) -> FileRecord:
    friends = tuple(replace(part, file=assign_replicas(part.file, replicas_by_name)) for part in file.friends)
    return replace(file, replicas=replicas_by_name.get(file.name, file.replicas), friends=friends)


class ReferenceIndex:
    def __init__(self, catalog: Catalog, table: QueryTable) -> None:
        self._catalog = catalog
        self._table = table

    def find_references(self, known_query_ids: list[str]) -> dict[str, References]:
        """Return them by the ID of the query that wrote the files. A running query refers to all of its files."""
        resumable = self._list_resumable_queries()
        datasets = [info for info, _ in self._catalog.list_derived_datasets()] + self._table.inputs.list_open_inputs()
        blobs_by_query, users = defaultdict[str, set[str]](set), {query.id: query.user for query in resumable}
        for info in [*datasets, *(info for query in resumable for info in query.definition.datasets)]:
            if info.origin is not None:
                users[info.origin.query_id] = info.owner
            for query_id in info.list_producer_ids():
                blobs_by_query[query_id].add(info.manifest_blob)
        sequences = {query.id: query.state.info.sequence for query in resumable if query.state.info.derived_byte_count}
        return {
            query_id: References(
                users.get(query_id, ""),
                frozenset(blobs_by_query[query_id]),
                sequences.get(query_id),
                self._table.is_running(query_id),
            )
            for query_id in sorted({*blobs_by_query, *sequences, *filter(self._table.is_running, known_query_ids)})
        }

    def is_running(self, query_id: str) -> bool:
        return self._table.is_running(query_id)

    def has_query(self, query_id: str) -> bool:
        return query_id in self._table.queries

    async def load_saved_files(self, query_id: str, references: References) -> list[FileRecord]:
        if references.sequence is None or (query := self._table.queries.get(query_id)) is None:
            return []
        if (total := query.total) is None:
            async with query.lock:
                total = await query.load_total()
                query.unload()
        return list_part_files(total.derived)

    async def load_manifest_files(self, query_id: str, blob: str) -> dict[tuple[str, tuple[str, ...]], FileRecord]:
        """Return the records of the query's files, by name and replicas."""
        manifest = await self._catalog.get_manifest(blob)

        def index_files() -> dict[tuple[str, tuple[str, ...]], FileRecord]:
            files = list_with_friends(manifest.files)
            return {(file.name, file.replicas): file for file in files if parse_query_id(file.name) == query_id}

        return await run_gil_bound(index_files)

    async def update_datasets(self, blob: str, replicas_by_name: ReplicasByName) -> bytes | None:
        """Update the data sets that have the manifest `blob`. Return the new one if a query has `blob` too."""
        files = (await self._catalog.get_manifest(blob)).files
        new_files = await run_gil_bound(lambda: [assign_replicas(file, replicas_by_name) for file in files])
        if new_files == files:
            return None
        for entry in self._catalog.list_entries():
            if entry.info.manifest_blob == blob:
                with self._catalog.url_indexes.open_cache() as url_cache:
                    await self._catalog.update_dataset(entry, new_files, url_cache, entry.index_version)
        has_query = any(blob in query.list_blobs() for query in self._list_resumable_queries())
        return await run_gil_bound(encode_manifest, new_files) if has_query else None

    async def update_queries(self, contents_by_blob: Mapping[str, bytes], restarts_jobs: bool) -> None:
        """A running query gets its new manifests only with `restarts_jobs`, since its plan names the replicas."""
        for query in self._list_resumable_queries():
            contents = {blob: contents_by_blob[blob] for blob in query.list_blobs() if blob in contents_by_blob}
            if contents and (restarts_jobs or query.status is not Status.RUNNING):
                await query.replace_manifests(contents)

    def _list_resumable_queries(self) -> list[StoredQuery]:
        return [query for query in self._table.queries.values() if query.holds_derived_files]
