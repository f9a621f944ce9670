"""Adds the derived files of a query to the catalog, after its last batch and before its status `complete`."""

import asyncio
import functools
from collections import Counter
from collections.abc import Callable
from typing import Any

import msgspec

from livehist.catalog.catalog import Catalog
from livehist.catalog.derived import Product, build_dataset_name, build_product_files, group_products
from livehist.errors import LivehistError, OutputError
from livehist.master.derived.stores import SiteStores
from livehist.master.queries.stored_query import StoredQuery
from livehist.model.codec import decode
from livehist.model.derived import DerivedPart, Target
from livehist.model.derived_messages import CombineParts
from livehist.model.files import FileRecord, Origin
from livehist.model.queries import Job
from livehist.tasks import run_all

MAX_DATASETS_PER_QUERY = 2000
MAX_COMBINATION_ATTEMPTS = 2


def _build_origin(query: StoredQuery, product: Product) -> Origin:
    info, target, sources = query.state.info, product.targets[0], {target.source for target in product.targets}
    manifests = {item.name: item.manifest_blob for item in query.definition.datasets if item.name in sources}
    code, options = query.definition.code, msgspec.to_builtins(info.options)
    return Origin(
        target.kind, target.name, query.id, f"{info.name}: {info.source}", code.function_digest, manifests, options
    )


def _select_common_metadata(query: StoredQuery, product: Product) -> dict[str, Any]:
    first, *others = (query.definition.metadata_by_dataset[target.source] for target in product.targets)
    return dict(item for item in first.items() if all(item in other.items() for other in others))


class Publisher:
    def __init__(self, catalog: Catalog, stores: SiteStores) -> None:
        self._catalog = catalog
        self._stores = stores
        self._permits_by_root: dict[str, asyncio.Semaphore] = {}
        self._task_counts = Counter[str]()  # By root.

    def record_targets(self, query: StoredQuery) -> None:
        """Call this after each commit. Raises `OutputError` if `query` writes data sets that it may not create."""
        assert query.total is not None
        if query.total.derived:
            self._stores.unswept_query_ids.add(query.id)
        kind_by_name: dict[str, str] = {}
        options = msgspec.to_builtins(query.state.info.options)
        for target in query.total.derived:
            self._catalog.check_derived_name(name := build_dataset_name(target, query.user), query.user, options)
            if kind_by_name.setdefault(name, target.kind) != target.kind:
                raise OutputError(f"outputs of the kinds {kind_by_name[name]} and {target.kind} both write {name!r}")
            if name in query.definition.metadata_by_dataset:
                raise OutputError(f"the query would replace its own input, the data set {name!r}; choose another name")
        if len(kind_by_name) > MAX_DATASETS_PER_QUERY:
            raise OutputError(f"the query writes {len(kind_by_name)} data sets; the limit is {MAX_DATASETS_PER_QUERY}")

    async def publish_datasets(self, query: StoredQuery, job: Job, is_interrupted: Callable[[], bool]) -> bool:
        """Return False, with nothing published, if `is_interrupted` first. A new leader repeats an unfinished call."""
        async with query.lock:
            parts_by_target = (await query.load_total()).derived
        if not parts_by_target:
            return True
        self.record_targets(query)
        products = group_products(parts_by_target, query.user)
        for info, origin in self._catalog.list_derived_datasets():
            if origin.query_id == query.id:
                del products[info.name]
        combine = functools.partial(self._combine_parts, query, job, is_interrupted)
        file_lists = await run_all(build_product_files(product, combine) for product in products.values())
        if is_interrupted():
            return False
        await run_all(
            self._catalog.add_derived_dataset(
                name, query.user, files, _select_common_metadata(query, product), _build_origin(query, product)
            )
            for (name, product), files in zip(products.items(), file_lists, strict=True)
        )
        query.record_event("data sets published")
        return True

    async def _combine_parts(
        self, query: StoredQuery, job: Job, is_interrupted: Callable[[], bool], target: Target, parts: list[DerivedPart]
    ) -> FileRecord | None:
        """Among the workers with the fewest waiting combinations, try those that hold most of the bytes."""
        slots_by_root, byte_counts = self._stores.count_slots(), Counter[str]()
        for part in parts:
            byte_counts.update(dict.fromkeys(part.file.replicas, part.file.size))
        roots = sorted(
            slots_by_root, key=lambda root: (self._task_counts[root] // slots_by_root[root], -byte_counts[root])
        )
        for root in roots[:MAX_COMBINATION_ATTEMPTS]:
            self._task_counts[root] += 1
            try:
                async with self._permits_by_root.setdefault(root, asyncio.Semaphore(slots_by_root[root])):
                    if not is_interrupted():
                        return decode(await self._stores.call_store(root, CombineParts(job, target, parts)), FileRecord)
            except LivehistError as error:
                query.record_event(f"{root} has not combined {len(parts)} parts: {error!s:.300}")
            finally:
                self._task_counts[root] -= 1
        return None
