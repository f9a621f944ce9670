"""The sum of the outputs of one run's chunks."""

from collections.abc import Collection
from contextlib import suppress
from typing import Any

from pyroaring import BitMap

from livehist.analysis_state.withheld_inputs import WithheldInputGuard
from livehist.errors import OutputError
from livehist.model.chunks import Chunk
from livehist.model.queries import Job
from livehist.model.view import UNSHIPPED_PATHS_KEY
from livehist.outputs.accumulator import OutputAccumulator
from livehist.outputs.chunk_moments import build_chunk_moments
from livehist.outputs.dataset_totals import format_dataset_key
from livehist.outputs.encoding.partial_codec import Splits
from livehist.outputs.nodes.parts import assign_part_index
from livehist.outputs.partial import Partial


class RunSum:
    def __init__(self, datasets: Collection[str], has_dataset_totals: bool = False) -> None:
        self._has_dataset_totals = has_dataset_totals
        self._datasets = datasets  # All those of the query.
        self.coverage = BitMap()
        self._outputs, self._moments = OutputAccumulator(), OutputAccumulator()
        self._splits: Splits = {}

    def add_chunk(self, chunk: Chunk, value: Any) -> None:
        total = {format_dataset_key(chunk.dataset, chunk.is_cut): value} if self._has_dataset_totals else value
        self._outputs.add_user(total, chunk.rank)
        self.coverage.add(chunk.index)
        moments = build_chunk_moments(value, chunk, self._datasets)
        if (guard := WithheldInputGuard.current) and (path := guard.opened_files.find_unshipped_path()):
            moments[UNSHIPPED_PATHS_KEY] = {ascii(path)}  # The partial that has the outputs must carry it.
        if moments:
            with suppress(OutputError):  # As in `Partial.merge_contents`.
                self._moments.add_user(moments, chunk.rank)

    def add_split_chunk(self, partial: Partial) -> None:
        self._outputs.add_outputs(partial.outputs)
        self.coverage |= partial.coverage
        self._splits |= partial.splits
        with suppress(OutputError):
            self._moments.add_outputs(partial.moments)

    def finish_partial(self, part_index: int | None) -> Partial:
        """`part_index` says that the only added chunk was that part of a split chunk."""
        outputs = self._outputs.finish_outputs()
        if part_index:
            assign_part_index(outputs.root, part_index)
        return Partial(self.coverage, outputs, self._splits, self._moments.finish_outputs())


def append_part(total: Partial | None, part: Chunk, value: Any, job: Job) -> Partial:
    """Return the sum of `value` and `total`, which has the chunk's parts before `part`, if any."""
    (part_sum := RunSum(job.metadata_by_dataset, job.options.has_dataset_totals)).add_chunk(part, value)
    if total is None:
        return part_sum.finish_partial(0)
    entries = total.splits[part.index] = (*total.splits.get(part.index, ()), part.start)
    total.merge_contents(part_sum.finish_partial(len(entries)))
    return total
