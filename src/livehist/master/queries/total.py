"""What the leader knows about the sum of a query's saved outputs."""

import functools
from dataclasses import dataclass
from typing import Self

from pyroaring import BitMap

from livehist.errors import ProtocolError
from livehist.master.queries.records import QueryState
from livehist.merging.handles import PartialHandle
from livehist.merging.store import ResultStore
from livehist.model.codec import Buffer
from livehist.model.derived import PartsByTarget, merge_parts
from livehist.outputs.dataset_totals import sum_datasets
from livehist.outputs.encoding.partial_codec import Splits
from livehist.outputs.encoding.segment_groups import is_segment_group
from livehist.outputs.partial import Partial
from livehist.storage.blobs.names import sum_blob_bytes
from livehist.storage.blobs.replication import ReplicatedBlobStore
from livehist.tasks import map_bounded

MAX_CONCURRENT_READS = 4  # Of large blobs.
MAX_CONCURRENT_DECODES = 16  # Each call waits for the event loop, which is saturated after a takeover.


@dataclass(frozen=True, eq=False)
class Total:
    """The partial behind `handle` never changes. `heap_bytes` is the part of it that cannot spill to disk.

    `shown` is what views are built from: `handle`, or the sum of its data sets if it keeps them apart.
    """

    handle: PartialHandle
    shown: PartialHandle
    heap_bytes: int
    derived: PartsByTarget
    splits: Splits

    @classmethod
    async def from_handle(
        cls,
        results: ResultStore,
        query_id: str,
        handle: PartialHandle,
        has_dataset_totals: bool = False,
        derived: PartsByTarget | None = None,
    ) -> Self:
        """A caller that knows the `derived` parts of `handle` saves their transfer from its merge process."""
        shown = await results.compute(query_id, sum_datasets, [handle]) if has_dataset_totals else handle
        heap_bytes, parts, splits = await results.read(query_id, _describe_total, handle, derived is None)
        return cls(handle, shown, heap_bytes, derived or parts, splits)

    async def add_parts(self, results: ResultStore, query_id: str, delta: PartialHandle) -> PartsByTarget | None:
        """Return `derived` with the parts of `delta`, or None if this total has none."""
        return merge_parts(self.derived, await results.read(query_id, _get_parts, delta)) if self.derived else None

    @property
    def has_dataset_totals(self) -> bool:
        return self.shown is not self.handle

    @property
    def coverage(self) -> BitMap:
        return self.handle.coverage

    @property
    def byte_count(self) -> int:
        return self.handle.byte_count


async def load_partial(results: ResultStore, blobs: ReplicatedBlobStore, state: QueryState) -> PartialHandle:
    """Return the sum of the outputs of `state`. Each blob begins a partial or continues that of its predecessor."""
    query_id, names = state.info.id, state.blobs
    contents = await blobs.get_small_blobs(names)
    large_names = [name for name in names if name not in contents]
    contents |= zip(large_names, await map_bounded(blobs.get, large_names, MAX_CONCURRENT_READS), strict=True)
    part_lists: list[list[Buffer]] = [[state.inline_total]] if state.inline_total else []
    for name in names:
        if not (part_lists and is_segment_group(contents[name])):
            part_lists.append([])
        part_lists[-1].append(contents.pop(name))
    decode_parts = functools.partial(results.decode, query_id, sum_bytes=sum_blob_bytes(names))
    partials = await map_bounded(decode_parts, part_lists, MAX_CONCURRENT_DECODES)
    handle = await results.merge(query_id, partials) if partials[1:] else next(iter(partials), Partial())
    if handle.coverage != state.coverage:
        raise ProtocolError(f"the blobs of query {query_id} do not match its committed coverage")
    return handle


def _describe_total(partial: Partial, includes_parts: bool) -> tuple[int, PartsByTarget, Splits]:
    return partial.count_heap_bytes(), partial.derived if includes_parts else {}, partial.splits


def _get_parts(partial: Partial) -> PartsByTarget:
    return partial.derived
