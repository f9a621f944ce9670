"""Which branches a job will read, from those that recent jobs have read on this worker."""

from collections import Counter

from livehist.model.queries import Job

MAX_JOB_COUNT = 1024
USER_HISTORY_LENGTH = 2
WORKER_HISTORY_LENGTH = 8
MAX_NAME_CHARACTERS = 1 << 16  # Per job. The names come from an executor, which is untrusted.


class ColumnPredictor:
    def __init__(self) -> None:
        self._usage_by_job_id: dict[str, tuple[str, frozenset[str]]] = {}  # (user, names), the oldest job first

    def record_names(self, job: Job, names: frozenset[str]) -> None:
        if 0 < sum(map(len, names)) <= MAX_NAME_CHARACTERS:
            self._usage_by_job_id[job.id] = job.user, names
            if len(self._usage_by_job_id) > MAX_JOB_COUNT:
                del self._usage_by_job_id[next(iter(self._usage_by_job_id))]

    def has_names(self, job: Job) -> bool:
        return job.id in self._usage_by_job_id

    def predict_names(self, job: Job) -> frozenset[str]:
        """Return the job's own branches; or else those of its user's last jobs; or else those that most jobs read."""
        if self.has_names(job):
            return self._usage_by_job_id[job.id][1]
        history = list(self._usage_by_job_id.values())
        if user_history := [names for user, names in history if user == job.user]:
            return frozenset().union(*user_history[-USER_HISTORY_LENGTH:])
        history = history[-WORKER_HISTORY_LENGTH:]
        job_counts = Counter(name for _, names in history for name in names)
        return frozenset(name for name, count in job_counts.items() if 2 * count > len(history))
