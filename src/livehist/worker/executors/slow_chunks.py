"""Decides which chunks are divided because their calls take long. See journal/call-sizes.md.

Nothing interrupts a call to find that out. A second executor times the analysis on the first events of a chunk that is
slow, and the call is killed only if most of it is still to come.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable

from livehist.executor.protocol import CallCost
from livehist.model.chunks import Chunk
from livehist.model.queries import QueryOptions
from livehist.model.subchunks import ChunkDivision

CALL_SECONDS = 1.0  # A subchunk takes once to twice as long,
FIXED_COST_FACTOR = 10  # and at least this multiple of the fixed cost of a call.
MIN_DEPTH = 2  # A chunk that would give fewer subchunks stays whole.
MIN_DIVIDED_SECONDS = CALL_SECONDS * 2**MIN_DEPTH
SLOW_CALL_SECONDS = 1.5  # A call that has taken this long is timed, unless it was expected to.
MIN_PREDICTION_FACTOR = 3  # A running call is killed if it is predicted to take this multiple of its time so far.
TIMEOUT_DIVISOR = 4  # The subchunks of a chunk that would time out take at most this fraction of `chunk_timeout`.
TIMED_OUT_DEPTH = 4  # For a chunk that has timed out although its first events are fast.

MeasureCost = Callable[[Chunk], Awaitable[CallCost | None]]


def _predict_seconds(cost: CallCost, chunk: Chunk) -> float:
    return cost.fixed_seconds + cost.event_seconds * len(chunk.list_entries())


def _build_division(chunk: Chunk, depth: int, predicted_seconds: float) -> ChunkDivision | None:
    depth = min(depth, chunk.count_possible_halvings())
    return ChunkDivision(chunk.index, depth, predicted_seconds) if depth else None


class SlowChunks:
    """The call costs of one job at one node. Without `shortens_calls`, chunks are divided only to avoid a timeout.

    `expected_seconds` is the scheduler's estimate for a chunk.
    """

    def __init__(self, options: QueryOptions, shortens_calls: bool) -> None:
        self._timeout = options.chunk_timeout
        self._shortens_calls = shortens_calls and bool(options.split_version)
        self._cost_by_index: dict[int, CallCost | None] = {}  # None if the measurement has failed.
        self._cost_by_dataset: dict[str, CallCost] = {}  # The latest.
        self._measurement: asyncio.Future[None] | None = None

    async def check_unstarted_chunk(
        self, measure_cost: MeasureCost, expected_seconds: float, chunk: Chunk
    ) -> ChunkDivision | None:
        """Time `chunk` before its call, if the last timing in its data set or the estimate suggests a division."""
        cost = self._find_cost(chunk, expected_seconds)
        is_long = self._shortens_calls and expected_seconds >= MIN_DIVIDED_SECONDS and chunk.count_possible_halvings()
        if not (self._choose_depth(cost, chunk) if cost else is_long):
            return None
        await self._measure_chunk(chunk, measure_cost)
        if (cost := self._cost_by_index[chunk.index]) is None:
            return None
        return _build_division(chunk, self._choose_depth(cost, chunk), _predict_seconds(cost, chunk))

    def check_running_chunk(
        self, measure_cost: MeasureCost, expected_seconds: float, chunk: Chunk, call_seconds: float
    ) -> ChunkDivision | None:
        """Call this repeatedly. It starts a measurement, one at a time, if nothing known explains `call_seconds`."""
        if call_seconds == math.inf:
            return self._check_timed_out_chunk(chunk)
        slow_seconds = max(SLOW_CALL_SECONDS, 2 * min(expected_seconds, MIN_DIVIDED_SECONDS))
        if call_seconds < min(slow_seconds if self._shortens_calls else math.inf, self._timeout / TIMEOUT_DIVISOR):
            return None
        if (cost := self._find_cost(chunk, call_seconds)) is not None:
            is_early = (seconds := _predict_seconds(cost, chunk)) >= min(
                MIN_PREDICTION_FACTOR * call_seconds, self._timeout
            )
            return _build_division(chunk, self._choose_depth(cost, chunk), seconds) if is_early else None
        is_measuring = self._measurement is not None and not self._measurement.done()
        if not (is_measuring or chunk.index in self._cost_by_index) and chunk.count_possible_halvings():
            self._measurement = asyncio.ensure_future(self._measure_chunk(chunk, measure_cost))
        return None

    def close(self) -> None:
        if self._measurement is not None:
            self._measurement.cancel()

    def _check_timed_out_chunk(self, chunk: Chunk) -> ChunkDivision | None:
        cost = self._find_cost(chunk, self._timeout)
        can_fit = cost is not None and cost.fixed_seconds < self._timeout / TIMEOUT_DIVISOR
        return _build_division(chunk, TIMED_OUT_DEPTH, self._timeout) if can_fit else None

    async def _measure_chunk(self, chunk: Chunk, measure_cost: MeasureCost) -> None:
        cost = self._cost_by_index[chunk.index] = await measure_cost(chunk)
        if cost is not None:
            self._cost_by_dataset[chunk.dataset] = cost

    def _find_cost(self, chunk: Chunk, call_seconds: float) -> CallCost | None:
        """Return the chunk's own cost, or else its data set's if that predicts at least half of `call_seconds`."""
        if cost := self._cost_by_index.get(chunk.index):
            return cost
        cost = self._cost_by_dataset.get(chunk.dataset)
        return cost if cost and 2 * _predict_seconds(cost, chunk) >= call_seconds else None

    def _choose_depth(self, cost: CallCost, chunk: Chunk) -> int:
        """A seed depends on the first entry of its call, so random numbers would depend on the timing."""
        variable_seconds, depth = cost.event_seconds * len(chunk.list_entries()), 0
        call_count = variable_seconds / max(CALL_SECONDS, FIXED_COST_FACTOR * cost.fixed_seconds)
        if self._shortens_calls and not cost.draws_numbers and call_count >= 1 << MIN_DEPTH:
            depth = math.floor(math.log2(call_count))
        max_seconds = self._timeout / TIMEOUT_DIVISOR
        if cost.fixed_seconds < max_seconds and _predict_seconds(cost, chunk) > self._timeout:
            depth = max(depth, math.ceil(math.log2(variable_seconds / max_seconds)))
        return depth
