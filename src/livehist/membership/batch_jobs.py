"""The batch jobs of one pool."""

import hashlib
import re
from pathlib import Path

from livehist.errors import LivehistError
from livehist.membership.providers import JobTemplate, Provider, ProviderName
from livehist.membership.token_file import read_token_file

_BOX_CHARACTERS = " │╭╮╰╯─"  # Around a usage error of the command line.


def build_job_name(token_path: Path) -> str:
    """Return a name that differs between clusters, between pools, and between the directories of scalers."""
    token = read_token_file(token_path)
    digest = hashlib.sha256(f"{token.secret} {token_path}".encode(errors="replace")).hexdigest()
    return f"livehist-{re.sub('[^a-z0-9]', '-', token.pool.lower())}-{digest[:8]}"


def create_provider(name: ProviderName, template: JobTemplate) -> Provider:
    extra = "kubernetes" if name == "kubernetes" else "batch"
    try:
        if name == "kubernetes":
            from livehist.membership.kubernetes_provider import KubernetesProvider

            return KubernetesProvider(template)
        from livehist.membership.parsl_provider import ParslProvider
    except ImportError as error:
        raise LivehistError(f"--provider {name} needs {error.name}: pip install 'livehist[{extra}]'") from error
    return ParslProvider(name, template)


def _find_last_message(log: str) -> str:
    return next(filter(None, (line.strip().strip(_BOX_CHARACTERS) for line in reversed(log.splitlines()))), "")


class BatchJobs:
    """It begins with the jobs that a killed scaler has left."""

    def __init__(self, provider: Provider) -> None:
        self._provider = provider
        self._is_running_by_id = dict.fromkeys(provider.adopt_jobs(), False)  # Of unfinished jobs, the oldest first.

    def __len__(self) -> int:
        return len(self._is_running_by_id)

    def submit_job(self) -> None:
        self._is_running_by_id[self._provider.submit_job()] = False

    def cancel_jobs(self, count: int) -> None:
        """Pending jobs go first, and then the oldest, which are nearest to their time limit."""
        if job_ids := sorted(self._is_running_by_id, key=self._is_running_by_id.__getitem__)[:count]:
            for job_id in self._provider.cancel_jobs(job_ids):
                del self._is_running_by_id[job_id]

    def take_ended_jobs(self) -> list[str]:
        """Ask the batch system, and return a description of each job that has ended without being cancelled."""
        descriptions = []
        for job_id, state in self._provider.take_states(list(self._is_running_by_id)).items() if len(self) else ():
            self._is_running_by_id[job_id] = state.is_running
            if state.outcome:
                descriptions.append(f"job {job_id} has ended ({state.outcome}): {_find_last_message(state.log)}")
                del self._is_running_by_id[job_id]
        return descriptions
