"""The partials that an executor keeps between its runs. Its daemon reads them from its memory at any time."""

from collections.abc import Container, Sequence
from typing import NamedTuple

import numpy as np

from livehist.executor.protocol import SumLayout
from livehist.model.codec import Buffer
from livehist.outputs.partial import Partial


class _Sum(NamedTuple):
    partial: Partial
    buffers: list[Buffer]  # The encoding, which shares the memory of the partial's long arrays.


class HeldSums:
    def __init__(self) -> None:
        self._sums: dict[int, _Sum] = {}  # By the ID that the daemon has assigned.

    def add_sum(self, sum_id: int, partial: Partial) -> SumLayout:
        self._sums[sum_id] = _Sum(partial, buffers := partial.encode(dense=True))
        arrays = [np.frombuffer(buffer, np.uint8) for buffer in buffers if memoryview(buffer).nbytes]
        ranges = [(array.ctypes.data, array.size) for array in arrays]
        return SumLayout(partial.coverage, partial.byte_count, partial.entry_count, ranges)

    def merge_sums(self, sum_ids: Sequence[int]) -> SumLayout:
        """Add the other sums to the first, in place."""
        total = self._sums.pop(sum_ids[0]).partial
        for sum_id in sum_ids[1:]:
            total.merge(self._sums.pop(sum_id).partial)
        return self.add_sum(sum_ids[0], total)

    def retain_sums(self, sum_ids: Container[int]) -> None:
        self._sums = {sum_id: item for sum_id, item in self._sums.items() if sum_id in sum_ids}
