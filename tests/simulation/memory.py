"""A worker's memory, under the production `MemoryBudget` and bisection."""

import math
from collections import defaultdict

from livehist.model.queries import ChunkFailure, FailureKind
from livehist.worker.executors.interface import RunResult
from livehist.worker.executors.memory_budget import MemoryBudget
from livehist.worker.executors.shares import Termination
from tests.simulation.kernel import Violation

BUDGET_BYTES = 800 << 20
RESERVE_BYTES = 256 << 20
EXECUTOR_LIMITS = (400 << 20, 640 << 20)  # Workers differ, so two attempts may split one chunk differently.
STEP_BYTES, MIN_STEP_SECONDS = 64 << 20, 0.016


class ExecutorMemory:
    def __init__(self, byte_count=0):
        self.byte_count, self.termination = byte_count, None

    def measure_memory(self):
        return self.byte_count

    def terminate(self, termination):
        self.byte_count, self.termination = 0, termination


class SimulatedMemory:
    def __init__(self, world, host):
        self.splits_by_job_id = defaultdict(dict)
        self._world = world
        self._host = host
        self._executors = []
        self._budget = MemoryBudget(self, EXECUTOR_LIMITS[int(host.name[-1]) % 2], host.slot_count)

    def measure_headroom(self):
        return BUDGET_BYTES - sum(executor.byte_count for executor in self._executors)

    def has_large_partials(self):
        return False

    def evict_idle_process(self):
        return False

    async def allocate_memory(self, run, reservation, part, byte_count, compute):
        """Grow to `byte_count` and await `compute()`, again after each eviction. Return a result only if oversized."""
        while True:
            await self._budget.wait_for_admission(reservation)
            await run.spend_seconds(0.0)
            with self._budget.hold_reservation(reservation):
                self._executors.append(executor := ExecutorMemory())
                try:
                    self._budget.monitor_executor(reservation, executor)
                    await self._grow_executor(run, executor, byte_count)
                    if executor.termination is None:
                        await compute()
                finally:
                    self._executors.remove(executor)
            if executor.termination is None:
                return None
            self._world.counts[f"executor {executor.termination.name.lower()}"] += 1
            if executor.termination is Termination.OVERSIZED:
                return RunResult(failures=[ChunkFailure(part.index, FailureKind.CRASH, "")], is_oversized=True)

    async def _grow_executor(self, run, executor, byte_count):
        for _ in range(math.ceil(byte_count / STEP_BYTES)):
            executor.byte_count = min(byte_count, executor.byte_count + STEP_BYTES)
            if self.measure_headroom() < -RESERVE_BYTES:
                raise Violation("invariant", f"the kernel of {self._host} would kill a process")
            await run.spend_seconds(MIN_STEP_SECONDS, cpu_fraction=1.0)
            if executor.termination is not None:
                return
