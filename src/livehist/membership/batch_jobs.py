"""The batch jobs of one pool. Parsl's providers submit, list and cancel them."""

import logging
import re
import shlex
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Literal

from livehist.errors import InvalidRequestError, LivehistError

ProviderName = Literal["slurm", "htcondor", "kubernetes", "local"]

DEFAULT_WALLTIME = "04:00:00"

logger = logging.getLogger(__name__)


def _create_provider(name: ProviderName, slot_count: int, token_path: Path, options: Mapping[str, Any]) -> Any:
    try:
        from parsl import providers
        from parsl.launchers import SimpleLauncher
    except ImportError as error:
        raise LivehistError("`livehist pool run` needs Parsl: pip install 'livehist[batch]'") from error
    script_options = {"launcher": SimpleLauncher()}  # The worker replaces the job's shell, and so gets its signals.
    queue_options = {**script_options, "walltime": DEFAULT_WALLTIME}
    condor_options = {"cores_per_slot": slot_count, "transfer_input_files": [str(token_path)]}
    choices: dict[ProviderName, tuple[type, Mapping[str, Any]]] = {
        "slurm": (providers.SlurmProvider, {**queue_options, "cores_per_node": slot_count, "exclusive": False}),
        "htcondor": (providers.CondorProvider, {**queue_options, **condor_options}),
        "kubernetes": (providers.KubernetesProvider, {"init_cpu": slot_count, "max_cpu": slot_count}),
        "local": (providers.LocalProvider, script_options),
    }
    provider_class, defaults = choices[name]
    if not re.fullmatch(r"\d+:\d+:\d+", str(walltime := options.get("walltime", DEFAULT_WALLTIME))):
        raise InvalidRequestError(f"walltime={walltime!r} must be HOURS:MINUTES:SECONDS, such as 24:00:00 for one day")
    try:
        return provider_class(**{**defaults, **options})
    except Exception as error:
        raise InvalidRequestError(f"cannot create Parsl's {provider_class.__name__}: {error}") from error


class BatchJobs:
    """Each job runs `command`. `log_directory` gets their scripts and logs. `options` are those of Parsl's class."""

    def __init__(
        self,
        provider_name: ProviderName,
        job_name: str,
        command: Sequence[str],
        slot_count: int,
        token_path: Path,
        log_directory: Path,
        options: Mapping[str, Any],
    ) -> None:
        self._provider = _create_provider(provider_name, slot_count, token_path, options)
        self._provider.script_dir = str(log_directory)
        self._job_name = job_name
        self._command = f"exec {shlex.join(command)}"
        self._is_running_by_id: dict[str, bool] = {}  # Of the unfinished jobs, the oldest first.

    def __len__(self) -> int:
        return len(self._is_running_by_id)

    def submit_job(self) -> None:
        try:
            job_id = self._provider.submit(self._command, 1, self._job_name)
        except Exception as error:  # Each provider has exceptions of its own.
            raise LivehistError(f"cannot submit a job: {error}") from error
        self._is_running_by_id[job_id] = False

    def cancel_jobs(self, count: int) -> None:
        """Pending jobs go first, and then the oldest, which are nearest to their time limit."""
        if job_ids := sorted(self._is_running_by_id, key=self._is_running_by_id.__getitem__)[:count]:
            for job_id, is_cancelled in zip(job_ids, self._provider.cancel(job_ids), strict=True):
                if is_cancelled:
                    self._forget_job(job_id)

    def take_ended_jobs(self) -> list[str]:
        """Ask the batch system, and return a description of each job that has ended without being cancelled."""
        job_ids, descriptions = list(self._is_running_by_id), []
        for job_id, status in zip(job_ids, self._provider.status(job_ids) if job_ids else (), strict=True):
            self._is_running_by_id[job_id] = status.state.name == "RUNNING"
            if status.terminal:
                last_line = (status.stderr_summary or "").strip().rpartition("\n")[2]
                descriptions.append(f"job {job_id} has ended ({status.state.name.lower()}): {last_line}")
                self._forget_job(job_id)
        return descriptions

    def _forget_job(self, job_id: str) -> None:
        del self._is_running_by_id[job_id]
        self._provider.resources.pop(job_id, None)
