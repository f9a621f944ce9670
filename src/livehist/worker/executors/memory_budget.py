"""Decides which executors start, wait or end, so that the kernel never has to. See journal/memory-budget.md."""

import asyncio
import logging
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Protocol

from livehist.errors import UnavailableError
from livehist.tasks import get_time
from livehist.worker.executors.shares import ActiveExecutor, Reservation, Termination, select_victim, sum_by_user

logger = logging.getLogger(__name__)

# The next check comes before executors that fault in pages at this rate can exhaust the headroom.
MAX_GROWTH_BYTES_PER_SECOND = 8 << 30
MIN_CHECK_SECONDS, MAX_CHECK_SECONDS = 0.005, 0.25
ADMISSION_TIMEOUT_SECONDS = 2.0  # Doubles with each eviction, so a run eventually outwaits any running chunk.
_MAX_UNEXPLAINED_EVICTION_COUNT = 2


class NodeMemory(Protocol):
    def measure_headroom(self) -> int:
        """Return the bytes left in the budget once the executors that were ended have exited. May be negative."""

    def has_large_partials(self) -> bool:
        """Return whether the daemon holds more than the memory that the executor limit leaves for it."""

    def evict_idle_process(self) -> bool:
        """End the least recently used idle executor or template, or return False if there is none."""


class MemoryBudget:
    def __init__(self, node: NodeMemory, executor_limit_bytes: int, slot_count: int) -> None:
        self.executor_limit_bytes = executor_limit_bytes
        self._node = node
        self._slot_count = slot_count
        self._core_count = min(slot_count, len(os.sched_getaffinity(0)))  # Only that many executors can grow at once.
        self._checked_headroom = 0  # At the last check, if `_timer` is set.
        self._reservations: list[Reservation] = []
        self._timer: asyncio.TimerHandle | None = None

    def can_admit(self, reservation: Reservation) -> bool:
        """Return whether all runs can reach their expected sizes, after any evictions that this justifies."""
        # A small run does not wait for the growth of large ones, which the next check can still evict.
        needed_bytes, max_bytes = 0, 2 * reservation.expected_bytes
        for item in (reservation, *reversed(self._reservations)):
            if (
                needed_bytes := min(max_bytes, needed_bytes + max(0, item.expected_bytes - item.used_bytes))
            ) == max_bytes:
                break
        has_sufficient_memory = self._timer is not None and self._checked_headroom > self._slot_count * needed_bytes
        while not (has_sufficient_memory or self._free_memory(needed_bytes)):
            if not self._reclaim_share(reservation):
                return False
        return True

    async def wait_for_admission(self, reservation: Reservation, is_ready: Callable[[], bool] = lambda: True) -> None:
        """Wait for `can_admit` and `is_ready`, or the timeout. Raises `UnavailableError` if no memory is left then."""
        deadline = get_time() + ADMISSION_TIMEOUT_SECONDS * 2**reservation.eviction_count
        while not (is_ready() and self.can_admit(reservation)) and get_time() < deadline:
            await asyncio.sleep(10 * MIN_CHECK_SECONDS)
        if not self._free_memory(0):
            raise UnavailableError("the worker's memory budget is exhausted")

    @contextmanager
    def hold_reservation(self, reservation: Reservation) -> Iterator[None]:
        self._reservations.append(reservation)
        try:
            yield
        finally:
            self._reservations.remove(reservation)
            reservation.executor, reservation.used_bytes = None, 0

    def monitor_executor(self, reservation: Reservation, executor: ActiveExecutor) -> None:
        """Apply the limits to `executor` for as long as `reservation` is held."""
        reservation.executor = executor
        if self._timer is None:
            self.enforce_limits()

    def enforce_limits(self) -> None:
        """End executors until the node is within its budget, and schedule the next call while runs are active."""
        for item in self._reservations:
            if item.executor is not None:
                item.used_bytes = item.executor.measure_memory()
                item.peak_bytes = max(item.peak_bytes, item.used_bytes)
                if item.used_bytes > self.executor_limit_bytes:
                    self._terminate_executor(item, Termination.OVERSIZED)
        while (headroom := self._node.measure_headroom()) < 0:
            if not (self._node.evict_idle_process() or self._evict_active_executor()):
                break
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._checked_headroom = None, headroom
        if self._reservations:
            # An idle executor that starts a run before the next check may already use half of its limit.
            largest_bytes = max(self.executor_limit_bytes // 2, *(item.used_bytes for item in self._reservations))
            margin_bytes = min(headroom / self._core_count, self.executor_limit_bytes - largest_bytes)
            delay = min(max(margin_bytes / MAX_GROWTH_BYTES_PER_SECOND, MIN_CHECK_SECONDS), MAX_CHECK_SECONDS)
            self._timer = asyncio.get_running_loop().call_later(delay, self.enforce_limits)

    def _free_memory(self, byte_count: int) -> bool:
        while self._node.measure_headroom() < byte_count:
            if not self._node.evict_idle_process():
                return False
        return True

    def _reclaim_share(self, reservation: Reservation) -> bool:
        """Evict a suspended executor whose user would still hold as much as the user of `reservation`."""
        usage = {item: item.used_bytes for item in self._reservations if item.used_bytes}
        bytes_by_user = sum_by_user(usage | {reservation: reservation.expected_bytes or 1})
        candidates = {
            item: byte_count
            for item, byte_count in usage.items()
            if item.is_suspended and bytes_by_user[item.user] - byte_count >= bytes_by_user[reservation.user]
        }
        if candidates:
            victim = select_victim(candidates)
            victim.expected_bytes = max(victim.expected_bytes, victim.peak_bytes)
            self._terminate_executor(victim, Termination.EVICTED)
        return bool(candidates)

    def _evict_active_executor(self) -> bool:
        if not (candidates := [item for item in self._reservations if item.executor is not None]):
            return False
        victim = select_victim({item: item.used_bytes for item in candidates})
        # Other programs, or memory that cannot be attributed to the executor, leave less than `executor_limit_bytes`.
        is_alone = len(candidates) == 1 and not self._node.has_large_partials()
        if is_alone and victim.unexplained_eviction_count == _MAX_UNEXPLAINED_EVICTION_COUNT:
            self._terminate_executor(victim, Termination.OVERSIZED)
        else:
            victim.eviction_count += 1
            victim.unexplained_eviction_count += is_alone
            victim.expected_bytes = min(2 * victim.peak_bytes, self.executor_limit_bytes)
            self._terminate_executor(victim, Termination.EVICTED)
        return True

    def _terminate_executor(self, reservation: Reservation, termination: Termination) -> None:
        assert reservation.executor is not None
        user, used_mib = reservation.user, reservation.used_bytes >> 20
        logger.info("ending an executor of user %r that uses %d MiB: %s", user, used_mib, termination.name.lower())
        reservation.executor.terminate(termination)
        reservation.executor, reservation.used_bytes = None, 0
