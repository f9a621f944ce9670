"""Coverage together with the outputs of exactly those chunks."""

import contextlib
import functools
from collections.abc import Iterable, Mapping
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
from livehist.outputs.arrays.segmented import SegmentedArray
from livehist.outputs.encoding.partial_codec import PartialFields, Splits, decode_partial, encode_partial
from livehist.outputs.kernels.calls import PARAMETER_TYPES, load_kernel
from livehist.outputs.kernels.object_code import KernelGroup
from livehist.outputs.nodes.mapping import DictNode
from livehist.outputs.tree import Outputs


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
        return encode_partial(
            PartialFields(self.coverage, self.outputs.root, self.splits, self.moments.root, self.derived), dense
        )

    def encode_sections(self) -> list[Buffer]:
        """Like `encode`, with a buffer for each array, segment or fragment, and one for its padding."""
        fields = PartialFields(self.coverage, self.outputs.root, self.splits, self.moments.root, self.derived)
        return encode_partial(fields, dense=False, joins_body=False)

    @classmethod
    def decode(cls, buffer: Buffer) -> "Partial":
        """Validate and decode `buffer`, or raise `ProtocolError`. The caller must not change it afterwards."""
        coverage, root, splits, moments_root, derived = decode_partial(buffer)
        return cls(coverage, Outputs(root), splits, Outputs(moments_root), derived)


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
