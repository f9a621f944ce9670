"""Coverage together with the outputs of exactly those chunks."""

import contextlib
import functools
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

from pyroaring import BitMap

from livehist.errors import LivehistError, OutputError
from livehist.model.chunks import ChunkPlan
from livehist.model.codec import Buffer
from livehist.model.derived import REFERENCE_BYTES, PartsByTarget, merge_parts
from livehist.model.derived_values import assign_shared_files
from livehist.model.queries import QueryInfo
from livehist.model.view import View
from livehist.outputs.arrays.segmented import SegmentedArray, map_in_threads
from livehist.outputs.encoding.partial_codec import (
    PartEncoder,
    PartialFields,
    Splits,
    decode_first_part,
    decode_later_part,
)
from livehist.outputs.encoding.segment_groups import SegmentReader
from livehist.outputs.kernels.calls import PARAMETER_TYPES, load_kernel
from livehist.outputs.kernels.object_code import KernelGroup
from livehist.outputs.nodes.mapping import DictNode
from livehist.outputs.tree import Outputs
from livehist.system.garbage_collection import pause_garbage_collection

MIN_PARALLEL_PART_COUNT = 16


class OverlapError(LivehistError):
    """Merging two partials would count a chunk twice."""


def are_disjoint(left: BitMap, right: BitMap) -> bool:
    """The rule on which exactly-once counting rests: two partials merge only if they share no chunk."""
    return not left.intersect(right)


@dataclass(slots=True, eq=False)
class Partial:
    coverage: BitMap = field(default_factory=BitMap)
    outputs: Outputs = field(default_factory=Outputs)
    splits: Splits = field(default_factory=dict)  # The ascending entries at which memory forced a chunk to be split.
    moments: Outputs = field(default_factory=Outputs)  # See `chunk_moments`.
    derived: PartsByTarget = field(default_factory=dict)  # Only a worker daemon adds to it. Views omit it.
    _segment_reader: SegmentReader | None = None  # After `decode_first_part`.

    def merge(self, other: "Partial") -> None:
        """Add `other`. After an `OverlapError` or an `OutputError`, this partial is unchanged."""
        if not are_disjoint(self.coverage, other.coverage):
            overlap = self.coverage & other.coverage
            raise OverlapError(f"both partials cover {len(overlap)} chunks, of which the first is {overlap.min()}")
        self.merge_contents(other)
        self.coverage = self.coverage | other.coverage
        self.splits = self.splits | other.splits

    def merge_contents(self, other: "Partial") -> None:
        """Add `other` without its coverage, as for another shard of the same chunks or another part of one chunk."""
        self.outputs.merge(other.outputs)
        self.derived = merge_parts(self.derived, other.derived)
        # A class with its own addition may add histograms with different axes. Those moments are left out.
        with contextlib.suppress(OutputError):
            self.moments.merge(other.moments)

    def copy(self) -> "Partial":
        return Partial(self.coverage.copy(), self.outputs.copy(), self.splits.copy(), self.moments.copy(), self.derived)

    @property
    def byte_count(self) -> int:
        """An estimate of the encoded size."""
        coverage_bytes = min(2 * len(self.coverage), self.coverage.max() // 8 if self.coverage else 0)
        return 64 + coverage_bytes + self.outputs.byte_count + REFERENCE_BYTES * sum(map(len, self.derived.values()))

    @property
    def entry_count(self) -> int:
        return self.outputs.entry_count

    def count_heap_bytes(self) -> int:
        """Return the part of `byte_count` that is outside segments, and so cannot spill to disk."""
        return self.byte_count - _count_segment_bytes(self.outputs.root)

    def build_view(self, info: QueryInfo, plan: ChunkPlan, missing_chunks_by_reason: Mapping[str, BitMap]) -> View:
        build_outputs = functools.partial(_build_user_outputs, self.outputs, plan)
        return View(
            info, plan, self.coverage, missing_chunks_by_reason, build_outputs, self.splits, self.moments.to_user
        )

    def encode(self, *, dense: bool = False) -> list[Buffer]:
        """Return buffers whose concatenation `decode` accepts. They stay valid after a merge, unless `dense` is set.

        `dense` makes the buffers views of long arrays, so that neither side packs or unpacks. It doubles the size, so
        set it only within a node. See journal/output-encoding.md.
        """
        return PartEncoder(self.fields, dense=dense).encode_part(0)

    @property
    def fields(self) -> PartialFields:
        return PartialFields(self.coverage, self.outputs.root, self.splits, self.moments.root, self.derived)

    @classmethod
    def decode(cls, buffer: Buffer, *later_parts: Buffer) -> "Partial":
        """Validate and decode the parts, or raise `ProtocolError`. The caller must not change them afterwards."""
        partial = cls.decode_first_part(buffer, 0)
        partial.add_parts(later_parts, is_last=True)
        return partial

    @classmethod
    def decode_first_part(cls, buffer: Buffer, source_id: int) -> "Partial":
        """Until `add_parts` has supplied a segment, an operation on its values raises `MissingSegmentError`."""
        with pause_garbage_collection():
            (coverage, root, splits, moments_root, derived), reader = decode_first_part(buffer, source_id)
        return cls(coverage, Outputs(root), splits, Outputs(moments_root), derived, reader)

    def add_parts(self, parts: Sequence[Buffer], is_last: bool) -> int:
        """Return the position after that of their last segment. Copies and sums of this partial receive them too.

        Calls may overlap, except for the one that `is_last`.
        """
        reader = self._segment_reader
        assert reader is not None
        is_parallel = len(parts) >= MIN_PARALLEL_PART_COUNT
        end_positions = map_in_threads(functools.partial(decode_later_part, reader), parts, is_parallel)
        if is_last:
            reader.check_complete()
        return max(end_positions, default=0)


def _build_user_outputs(outputs: Outputs, plan: ChunkPlan) -> Any:
    result = outputs.to_user()
    # No list names a data set without chunks, so `entries=` would take it for another one under a new name.
    placeholders = {(name, "") for name, chunks in plan.chunks_by_dataset.items() if not chunks}
    if files := plan.shared_files | placeholders:
        assign_shared_files(result, files)
    return result


def _count_segment_bytes(node: object) -> int:
    if isinstance(node, DictNode):
        blocks = node.histograms.block_by_row_length.values() if node.histograms else ()
        children = [*blocks, *(entry.node for entry in node.entries.values())]
        return sum(map(_count_segment_bytes, children))
    total = getattr(node, "total", None)
    return total.estimate_encoded_size() if isinstance(total, SegmentedArray) else 0


def merge_partials(partials: Iterable[Partial]) -> Partial:
    """Return the sum of `partials`, which must not be used afterwards: the result reuses their memory."""
    iterator = iter(partials)
    total = next(iterator, None) or Partial()
    for partial in iterator:
        total.merge(partial)
    return total


def warm_up() -> None:
    """Load the kernels now, so that the first merge does not wait for them."""
    with ThreadPoolExecutor(len(KernelGroup)) as pool:  # Groups that are not cached compile in parallel.
        list(pool.map(load_kernel, PARAMETER_TYPES))
