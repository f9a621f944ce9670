"""How fast each worker and site processes one job, as the leader sees it."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass

from livehist.scheduling import constants
from livehist.scheduling.job import PlannedJob


@dataclass(slots=True)
class _Progress:
    """The recent slot time of all runs, and the weight of the finished ones."""

    seconds: float = 0.0
    weight: float = 0.0

    def limit_history(self, max_weight: float) -> None:
        if self.weight > max_weight:
            self.seconds, self.weight = self.seconds * max_weight / self.weight, max_weight


class WorkerSpeeds:
    """Unlike a service time, a rate here includes every delay within a run: a slow disk, a pause or a shared core.

    Unfinished runs count too, so a very slow worker is known before its first chunk ends. Rates are in slot seconds
    per weight.
    """

    def __init__(self, job: PlannedJob) -> None:
        self._job = job
        self._sites: defaultdict[str, _Progress] = defaultdict(_Progress)
        self._workers: defaultdict[str, _Progress] = defaultdict(_Progress)

    def record_progress(self, site: str, progress_by_worker: Mapping[str, tuple[int, float]]) -> None:
        for worker, (weight, seconds) in progress_by_worker.items():
            for progress in (self._sites[site], self._workers[worker]):
                progress.weight += weight
                progress.seconds += seconds

    def estimate_site_rate(self, site: str, slot_count: int) -> float:
        return self._estimate_rate(self._sites.get(site), slot_count, self._job.estimator.estimate_rate(site))

    def estimate_worker_rate(self, worker: str, slot_count: int, prior_rate: float) -> float:
        return self._estimate_rate(self._workers.get(worker), slot_count, prior_rate)

    def _estimate_rate(self, progress: _Progress | None, slot_count: int, prior_rate: float) -> float:
        estimator, chunk_weight = self._job.estimator, self._job.table.mean_weight
        if progress is None or progress.seconds <= 0 or not estimator.estimate.is_measured:
            return prior_rate
        run_weight = max(chunk_weight, estimator.run_seconds / estimator.estimate.seconds_per_weight)
        progress.limit_history(constants.SPEED_HISTORY_RUNS * slot_count * run_weight)
        running_weight = min(slot_count * chunk_weight / 2, progress.seconds / prior_rate)  # Half a chunk per slot.
        # The more a worker differs from its site, the less the site's rate says about it.
        similarity = min(1.0, prior_rate * (progress.weight + running_weight) / progress.seconds)
        prior_weight = constants.SPEED_PRIOR_CHUNKS * slot_count * chunk_weight * similarity
        return (progress.seconds + prior_weight * prior_rate) / (progress.weight + running_weight + prior_weight)
