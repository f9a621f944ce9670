"""Decides which chunks are divided because their calls take long. See journal/call-sizes.md.

Nothing interrupts a call to find that out. A second executor times the analysis on the first events of a chunk that is
slow, and the call is killed only if most of it is still to come.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable

from livehist.executor.protocol import CallCost
from livehist.model.chunks import Chunk
from livehist.model.queries import QueryOptions
from livehist.model.subchunks import ChunkDivision, get_depth
from livehist.tasks import get_time
from livehist.worker.executors.interface import RunForecast

CALL_SECONDS = 1.0  # A subchunk takes once to twice as long,
FIXED_COST_FACTOR = 10  # and at least this multiple of the fixed cost of a call.
MIN_DEPTH = 2  # A chunk that would give fewer subchunks stays whole.
MIN_DIVIDED_SECONDS = CALL_SECONDS * 2**MIN_DEPTH
SLOW_CALL_SECONDS = 1.5  # A call that has taken this long is timed, unless it was expected to.
MIN_PREDICTION_FACTOR = 3  # A running call is killed if it is predicted to take this multiple of its time so far.
TIMEOUT_DIVISOR = 4  # The subchunks of a chunk that would time out take at most this fraction of `chunk_timeout`.
TIMED_OUT_DEPTH = 4  # For a chunk that has timed out although its first events are fast.
# The same for a chunk that idle slots could share. Its subchunks' fixed costs delay nobody.
SHARED_CALL_SECONDS = 0.25
SHARED_FIXED_COST_FACTOR = 2
MAX_SUBCHUNKS_PER_SLOT = 8
MOVE_SECONDS = 0.4  # From a division until other slots have started its subchunks.
MIN_TIMED_GAIN_SECONDS = 1.0  # A timing takes time from the call if they share a core.
# A timing that delays a call ends after a quarter of the expected call. If an early one shows that sharing cannot pay,
# the same user's further queries, which are mostly edits, get none for a while.
MIN_TIMING_TIMEOUT = 0.75
FUTILE_TIMING_SECONDS = 600.0

MeasureCost = Callable[[Chunk], Awaitable[CallCost | None]]


def _predict_seconds(cost: CallCost, chunk: Chunk) -> float:
    return cost.fixed_seconds + cost.event_seconds * len(chunk.list_entries())


def _build_division(chunk: Chunk, depth: int, predicted_seconds: float) -> ChunkDivision | None:
    depth = min(depth, chunk.count_possible_halvings())
    return ChunkDivision(chunk.index, depth, predicted_seconds) if depth else None


def _may_amortize_timing(forecast: RunForecast, call_seconds: float) -> bool:
    """Call times have a heavy tail, so a call that is late is assumed to have just begun."""
    is_late = call_seconds > 2 * forecast.chunk_seconds
    seconds = MIN_PREDICTION_FACTOR * call_seconds if is_late else forecast.chunk_seconds
    return seconds - call_seconds - seconds / (1 + forecast.count_idle_slots()) >= MIN_TIMED_GAIN_SECONDS


def _choose_shared_depth(cost: CallCost, chunk: Chunk, call_seconds: float, slot_count: int) -> int:
    """Return 0 unless `slot_count` slots would finish the subchunks before the running call ends."""
    variable_seconds = cost.event_seconds * len(chunk.list_entries())
    call_count = variable_seconds / max(SHARED_CALL_SECONDS, SHARED_FIXED_COST_FACTOR * cost.fixed_seconds)
    if slot_count == 1 or call_count < 2:
        return 0
    depth = math.floor(math.log2(min(call_count, MAX_SUBCHUNKS_PER_SLOT * slot_count)))
    shared_seconds = (variable_seconds + 2**depth * cost.fixed_seconds) / min(slot_count, 2**depth)
    return depth if MOVE_SECONDS + shared_seconds < _predict_seconds(cost, chunk) - call_seconds else 0


class SlowChunks:
    """The call costs of one job at one node. Without `shortens_calls`, chunks are divided only to avoid a timeout.

    The node's jobs share `futile_times`: when an early timing has last been in vain, by user.
    """

    def __init__(self, options: QueryOptions, shortens_calls: bool, user: str, futile_times: dict[str, float]) -> None:
        self._user, self._futile_times = user, futile_times
        self._timeout = options.chunk_timeout
        self._shortens_calls = shortens_calls and bool(options.split_version)
        self._cost_by_index: dict[int, CallCost | None] = {}  # None if the measurement has failed.
        self._cost_by_file: dict[tuple[str, str], CallCost] = {}  # The latest, by data set and name.
        self._cost_by_dataset: dict[str, CallCost] = {}
        self._byte_depth_by_dataset: dict[str, int] = {}
        self._measurement: asyncio.Future[None] | None = None

    def record_division(self, chunks: list[Chunk], division: ChunkDivision) -> None:
        """A chunk that will be divided by its bytes is not timed, since its subchunks are probably short."""
        if not division.predicted_seconds:
            chunk = next(chunk for chunk in chunks if chunk.index == division.index)
            self._byte_depth_by_dataset[chunk.dataset] = get_depth(chunk.index) + division.depth

    async def check_unstarted_chunk(
        self, measure_cost: MeasureCost, forecast: RunForecast, chunk: Chunk
    ) -> ChunkDivision | None:
        """Time `chunk` before its call, if the last timing in its data set or the forecast suggests a division."""
        if get_depth(chunk.index) < self._byte_depth_by_dataset.get(chunk.dataset, 0):
            return None
        if (cost := self._find_cost(chunk, forecast, forecast.chunk_seconds)) is None:
            other_cost = self._cost_by_dataset.get(chunk.dataset)
            if other_cost and self._choose_depth(other_cost, chunk):
                await self._measure_chunk(chunk, measure_cost)
            elif self._is_worth_early_timing(forecast, chunk, 0.0):
                await self._measure_early(chunk, measure_cost, max(MIN_TIMING_TIMEOUT, forecast.chunk_seconds / 4))
        cost = cost or self._cost_by_index.get(chunk.index)
        return self._choose_division(cost, chunk, forecast, 0.0) if cost else None

    def check_running_chunk(
        self, measure_cost: MeasureCost, forecast: RunForecast, chunk: Chunk, call_seconds: float
    ) -> ChunkDivision | None:
        """Call this repeatedly. It starts a measurement, one at a time, if nothing known explains `call_seconds`."""
        if call_seconds == math.inf:
            return self._check_timed_out_chunk(chunk)
        slow_seconds = max(SLOW_CALL_SECONDS, 2 * min(forecast.chunk_seconds, MIN_DIVIDED_SECONDS))
        is_slow = call_seconds >= min(
            slow_seconds if self._shortens_calls else math.inf, self._timeout / TIMEOUT_DIVISOR
        )
        if not (
            is_slow or chunk.index in self._cost_by_index or self._is_worth_early_timing(forecast, chunk, call_seconds)
        ):
            return None
        if (cost := self._find_cost(chunk, forecast, call_seconds)) is not None:
            return self._choose_division(cost, chunk, forecast, call_seconds)
        is_measuring = self._measurement is not None and not self._measurement.done()
        if not (is_measuring or chunk.index in self._cost_by_index) and chunk.count_possible_halvings():
            self._measurement = asyncio.ensure_future(
                self._measure_chunk(chunk, measure_cost) if is_slow else self._measure_early(chunk, measure_cost, None)
            )
        return None

    def close(self) -> None:
        if self._measurement is not None:
            self._measurement.cancel()

    def _check_timed_out_chunk(self, chunk: Chunk) -> ChunkDivision | None:
        cost = self._cost_by_index.get(chunk.index) or self._cost_by_dataset.get(chunk.dataset)
        can_fit = cost is not None and cost.fixed_seconds < self._timeout / TIMEOUT_DIVISOR
        return _build_division(chunk, TIMED_OUT_DEPTH, self._timeout) if can_fit else None

    def _is_worth_early_timing(self, forecast: RunForecast, chunk: Chunk, call_seconds: float) -> bool:
        is_long = not call_seconds and forecast.chunk_seconds >= MIN_DIVIDED_SECONDS
        if not (self._shortens_calls and (is_long or _may_amortize_timing(forecast, call_seconds))):
            return False
        futile_at = self._futile_times.get(self._user, -math.inf)
        return get_time() > futile_at + FUTILE_TIMING_SECONDS and chunk.count_possible_halvings() > 0

    async def _measure_early(self, chunk: Chunk, measure_cost: MeasureCost, timeout: float | None) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await self._measure_chunk(chunk, measure_cost)
        cost = self._cost_by_index.get(chunk.index)
        if (
            cost is None
            or cost.draws_numbers
            or 4 * cost.fixed_seconds > max(CALL_SECONDS, _predict_seconds(cost, chunk))
        ):
            self._futile_times[self._user] = get_time()

    async def _measure_chunk(self, chunk: Chunk, measure_cost: MeasureCost) -> None:
        cost = self._cost_by_index[chunk.index] = await measure_cost(chunk)
        if cost is not None:
            self._cost_by_dataset[chunk.dataset] = self._cost_by_file[chunk.dataset, chunk.file.name] = cost

    def _find_cost(self, chunk: Chunk, forecast: RunForecast, min_seconds: float) -> CallCost | None:
        """Return the chunk's own cost, or else its file's or its data set's if that predicts half of `min_seconds`.

        The cost of another file applies only if it divides nothing, or if it is typical of the job.
        """
        if cost := self._cost_by_index.get(chunk.index):
            return cost
        cost = self._cost_by_file.get((chunk.dataset, chunk.file.name))
        if cost is None and (cost := self._cost_by_dataset.get(chunk.dataset)):
            is_typical = _predict_seconds(cost, chunk) <= 1.5 * forecast.chunk_seconds
            cost = cost if is_typical or not self._choose_division(cost, chunk, forecast, 0.0) else None
        return cost if cost and 2 * _predict_seconds(cost, chunk) >= min_seconds else None

    def _choose_division(
        self, cost: CallCost, chunk: Chunk, forecast: RunForecast, call_seconds: float
    ) -> ChunkDivision | None:
        seconds = _predict_seconds(cost, chunk)
        is_early = seconds >= min(MIN_PREDICTION_FACTOR * call_seconds, self._timeout)
        depth = self._choose_depth(cost, chunk) if is_early else 0
        if self._shortens_calls and not cost.draws_numbers:
            depth = max(depth, _choose_shared_depth(cost, chunk, call_seconds, 1 + forecast.count_idle_slots()))
        return _build_division(chunk, depth, seconds)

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
