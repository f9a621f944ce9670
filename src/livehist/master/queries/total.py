"""What the leader knows about the sum of a query's saved outputs."""

from dataclasses import dataclass
from typing import Self

from pyroaring import BitMap

from livehist.merging.handles import PartialHandle
from livehist.merging.store import ResultStore
from livehist.model.derived import PartsByTarget
from livehist.outputs.dataset_totals import sum_datasets
from livehist.outputs.encoding.partial_codec import Splits
from livehist.outputs.partial import Partial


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
        cls, results: ResultStore, query_id: str, handle: PartialHandle, has_dataset_totals: bool = False
    ) -> Self:
        shown = await results.compute(query_id, sum_datasets, [handle]) if has_dataset_totals else handle
        return cls(handle, shown, *await results.read(query_id, _describe_total, handle))

    @property
    def has_dataset_totals(self) -> bool:
        return self.shown is not self.handle

    @property
    def coverage(self) -> BitMap:
        return self.handle.coverage

    @property
    def byte_count(self) -> int:
        return self.handle.byte_count


def _describe_total(partial: Partial) -> tuple[int, PartsByTarget, Splits]:
    return partial.count_heap_bytes(), partial.derived, partial.splits
