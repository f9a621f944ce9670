"""Measures a worker's memory for its `MemoryBudget`."""

import os
from collections.abc import Callable

from livehist.system.memory import SystemMemory, measure_process_memory
from livehist.worker.executors.processes import ExecutorProcess

# Fractions of the node's memory. The rest is for the operating system, the daemon's code and the template.
EXECUTOR_FRACTION = 5 / 8
PARTIALS_FRACTION = 1 / 8
RESERVE_FRACTION = 1 / 10  # Mapped libraries, and growth between two checks.
MAX_RESERVE_BYTES_PER_SLOT = 384 << 20
_COPIED_PAGE_BYTES = 32 << 20  # Pages that an executor copies from the template do not raise its resident size.


def _measure_daemon_bytes() -> int:
    return sum(measure_process_memory(os.getpid()) or ())


class WorkerMemory:
    """Implements `NodeMemory`. The kernel's figure of available memory covers every process, cache and mapping.

    `limit_bytes` also bounds the sum of the daemon, the templates and the executors, for a machine with other work.
    """

    def __init__(
        self,
        limit_bytes: int | None,
        slot_count: int,
        list_executors: Callable[[], list[ExecutorProcess]],
        evict_idle_process: Callable[[], bool],
        count_environment_bytes: Callable[[], int],
    ) -> None:
        self.evict_idle_process = evict_idle_process
        self._list_executors = list_executors
        self._count_environment_bytes = count_environment_bytes
        self._system = SystemMemory()
        self._limit_bytes = limit_bytes
        self.total_bytes = min(self._system.total_bytes, limit_bytes or self._system.total_bytes)
        self._reserve_bytes = min(int(RESERVE_FRACTION * self.total_bytes), MAX_RESERVE_BYTES_PER_SLOT * slot_count)
        self._initial_daemon_bytes = _measure_daemon_bytes()
        self.max_executor_bytes = int(EXECUTOR_FRACTION * self.total_bytes)

    def measure_headroom(self) -> int:
        executors = self._list_executors()
        exiting_bytes = sum(item.memory_bytes for item in executors if item.is_killed)
        available_bytes = self._system.measure_available_bytes() + exiting_bytes
        if self._limit_bytes is not None:
            used_bytes = sum(item.memory_bytes + _COPIED_PAGE_BYTES for item in executors if not item.is_killed)
            used_bytes += max((item.template_bytes for item in executors), default=0) + _measure_daemon_bytes()
            used_bytes += self._count_environment_bytes()
            available_bytes = min(available_bytes, self._limit_bytes - used_bytes)
        return available_bytes - self._reserve_bytes

    def has_large_partials(self) -> bool:
        return _measure_daemon_bytes() - self._initial_daemon_bytes > PARTIALS_FRACTION * self.total_bytes
