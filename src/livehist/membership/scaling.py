"""How many batch jobs a pool should have. See journal/worker-pools.md."""

import math
from collections import deque
from dataclasses import dataclass, field

from livehist.model.pool_messages import Demand


@dataclass
class ScalingPolicy:
    """Asks for enough slots to finish the queued work in `target_seconds`, and keeps them for `idle_seconds`.

    `slots_per_job` is an assumption until the pool has workers.
    """

    min_job_count: int
    max_job_count: int
    slots_per_job: float
    target_seconds: float
    idle_seconds: float
    _peaks: deque[tuple[float, int]] = field(default_factory=deque)  # (time, job count), in descending job count.

    def compute_job_range(self, demand: Demand, now: float) -> tuple[int, int]:
        """Return the number of jobs below which more are submitted, and that above which some are cancelled."""
        if demand.slot_count:
            self.slots_per_job = max(1.0, demand.slot_count / demand.worker_count)
        slot_count = min(demand.chunk_count, math.ceil(demand.slot_seconds / self.target_seconds))
        # A query without a chunk to run may still need a worker, as to combine the files of a skim.
        missing_slot_count = max(slot_count, bool(demand.query_count)) - demand.other_slot_count
        job_count = min(max(math.ceil(missing_slot_count / self.slots_per_job), self.min_job_count), self.max_job_count)
        while self._peaks and self._peaks[-1][1] <= job_count:
            self._peaks.pop()
        self._peaks.append((now, job_count))
        while self._peaks[0][0] < now - self.idle_seconds:
            self._peaks.popleft()
        return job_count, self._peaks[0][1]
