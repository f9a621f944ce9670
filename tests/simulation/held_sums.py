"""Simulated executors that keep their sums between runs, and sometimes die with them."""

import asyncio
from collections import defaultdict
from contextlib import contextmanager

from livehist.model.queries import FailureKind
from livehist.outputs.partial import merge_partials
from livehist.worker.executors.interface import HeldPartial, absorb_claimed_partials
from tests.simulation.kernel import Violation

HELD_SEEDS = range(7_000_000, 8_000_000)
LOSS_PROBABILITY = 0.03  # Of each run and each fetch, until the faults end.


class SimulatedSum(HeldPartial):
    def __init__(self, executor, partial):
        super().__init__(partial.coverage.copy(), partial.byte_count, partial.entry_count)
        self.executor, self.partials = executor, [partial]

    async def fetch_outputs(self):
        world = self.executor.world
        await asyncio.sleep(world.random.choice([0.001, 0.02, 0.3]))
        self.executor.draw_crash()
        if self.is_dropped:
            return None
        world.counts["sum fetched"] += 1
        total = merge_partials(partial.copy() for partial in self.partials)
        if total.coverage != self.coverage:
            raise Violation("invariant", f"a held sum covers {total.coverage}, but has declared {self.coverage}")
        return total


class SimulatedExecutor:
    def __init__(self, world):
        self.world, self.sums = world, []

    def draw_crash(self):
        if self.world.kernel.now < self.world.faults_end_at and self.world.random.random() < LOSS_PROBABILITY:
            self.kill()

    def kill(self):
        for item in self.sums:
            self.world.counts["sum lost"] += not item.is_dropped
            item.mark_lost()

    async def merge_sums(self):
        self.sums = [item for item in self.sums if not item.is_dropped]
        if sums := absorb_claimed_partials(self.sums):
            self.world.counts["sums merged"] += 1
            sums[0].partials = [partial for item in sums for partial in item.partials]
            await asyncio.sleep(0.005)

    def hold_outputs(self, result, may_hold):
        if self.world.scenario.seed in HELD_SEEDS:
            self.draw_crash()
            if any(failure.kind is FailureKind.CRASH for failure in result.failures):
                self.kill()
            if may_hold and result.partial and not (result.failures or result.partial.derived):
                self.sums.append(held := SimulatedSum(self, result.partial))
                result.partial, result.held = None, held
        return result


class SimulatedSums:
    def __init__(self, world):
        self._world = world
        self._idle_by_job_id = defaultdict(list)

    @contextmanager
    def use_executor(self, job):
        idle = self._idle_by_job_id[job.id]
        executor = idle.pop() if idle else SimulatedExecutor(self._world)
        try:
            yield executor
        except asyncio.CancelledError:
            for item in executor.sums:
                item.is_due = True
            raise
        idle.append(executor)

    def end_jobs(self, job_ids):
        for job_id in job_ids:
            for executor in self._idle_by_job_id.pop(job_id, ()):
                executor.kill()
