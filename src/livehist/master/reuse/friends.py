"""Gives a query copies of the friend files that a reused query has published, so that each query owns its files."""

import contextlib
from collections import defaultdict
from collections.abc import Collection

from msgspec.structs import replace

from livehist.catalog.catalog import Catalog
from livehist.catalog.derived import build_dataset_name
from livehist.catalog.part_types import omit_empty_parts
from livehist.errors import LivehistError
from livehist.master.derived.placement import MIN_COPY_COUNT
from livehist.master.derived.stores import SiteStores
from livehist.master.queries.stored_query import StoredQuery
from livehist.master.reuse.matching import ChunkMap
from livehist.master.term_log import TermLog
from livehist.model.derived import DerivedPart, PartsByTarget, Target, rename_file
from livehist.model.files import FileRecord
from livehist.tasks import run_all


class FriendCopier:
    def __init__(self, catalog: Catalog, stores: SiteStores, term_log: TermLog) -> None:
        self._catalog = catalog
        self._stores = stores
        self._term_log = term_log

    async def copy_parts(
        self, query: StoredQuery, source: StoredQuery, parts: PartsByTarget, chunk_map: ChunkMap | None
    ) -> PartsByTarget:
        """Return the saved `parts` of `source` as durable ones of `query`, or raise `LivehistError`."""
        tag, copies = self._term_log.create_job_tag(), dict[Target, list[DerivedPart]]()
        file_by_new_name: dict[str, FileRecord] = {}
        for target, saved_parts in parts.items():
            for part in await self._list_published_parts(source, target, saved_parts):
                rank = chunk_map.ranks.map_rank(part.rank) if chunk_map else part.rank
                file_by_new_name[name := rename_file(part.file.name, query.id, tag, rank)] = part.file
                copies.setdefault(target, []).append(replace(part, file=replace(part.file, name=name), rank=rank))
        roots = await self._copy_files(file_by_new_name, query.user)
        return {target: tuple(_restrict_replicas(part, roots) for part in items) for target, items in copies.items()}

    async def _list_published_parts(
        self, source: StoredQuery, target: Target, saved_parts: tuple[DerivedPart, ...]
    ) -> list[DerivedPart]:
        """A published file may combine several of `saved_parts`, and then stands for the first of them."""
        if target.kind != "friend":
            raise LivehistError(f"query {source.id} has written derived data other than friends")
        info = self._catalog.find_replaced_dataset(build_dataset_name(target, source.user), source.user)
        if info is None or info.origin is None or info.origin.query_id != source.id:
            raise LivehistError(f"friend {target.name!r} of query {source.id} is unpublished, replaced or deleted")
        parts = omit_empty_parts(list(saved_parts))
        part_by_alignment = {(part.source_key, part.start): part for part in parts}
        if len(part_by_alignment) < len(parts) or len({(part.encoding, part.type_key) for part in parts}) != 1:
            raise LivehistError(f"friend {target.name!r} of query {source.id} has promoted types or duplicate files")
        files = (await self._catalog.get_manifest(info.manifest_blob)).files
        return [
            replace(part_by_alignment[file.alignment], file=replace(file, alignment=None))
            for file in files
            if file.alignment is not None
        ]

    async def _copy_files(self, file_by_new_name: dict[str, FileRecord], user: str) -> set[str]:
        """Each store copies its own files. Return the roots that have done so."""
        files_by_root, roots = defaultdict[str, dict[str, FileRecord]](dict), set[str]()
        for name, file in file_by_new_name.items():
            for root in file.replicas:
                files_by_root[root][name] = file

        async def copy_files(root: str) -> None:
            with contextlib.suppress(LivehistError):
                await self._stores.duplicate_files(root, files_by_root[root], user)
                roots.add(root)

        await run_all(map(copy_files, files_by_root))
        return roots


def _restrict_replicas(part: DerivedPart, roots: Collection[str]) -> DerivedPart:
    """The audit of a saved file restores its other copies."""
    replicas = tuple(root for root in part.file.replicas if root in roots)
    if len(replicas) < min(MIN_COPY_COUNT, len(part.file.replicas)):
        raise LivehistError("a file of the earlier friend has too few intact, reachable copies")
    return replace(part, file=replace(part.file, replicas=replicas))
