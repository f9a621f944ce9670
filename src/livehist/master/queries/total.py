"""What the leader knows about the sum of a query's saved outputs."""

from dataclasses import dataclass
from typing import Self

from pyroaring import BitMap

from livehist.merging.handles import PartialHandle
from livehist.merging.store import ResultStore
from livehist.model.derived import PartsByTarget
from livehist.outputs.encoding.partial_codec import Splits
from livehist.outputs.partial import Partial


@dataclass(frozen=True, eq=False)
class Total:
    """The partial behind `handle` never changes. `heap_bytes` is the part of it that cannot spill to disk."""

    handle: PartialHandle
    heap_bytes: int
    derived: PartsByTarget
    splits: Splits

    @classmethod
    async def from_handle(cls, results: ResultStore, query_id: str, handle: PartialHandle) -> Self:
        return cls(handle, *await results.read(query_id, _describe_total, handle))

    @property
    def coverage(self) -> BitMap:
        return self.handle.coverage

    @property
    def byte_count(self) -> int:
        return self.handle.byte_count


def _describe_total(partial: Partial) -> tuple[int, PartsByTarget, Splits]:
    return partial.count_heap_bytes(), partial.derived, partial.splits
