"""Slurm, HTCondor and local processes, through Parsl's providers."""

import json
import logging
import os
import shlex
import subprocess
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

from parsl import providers
from parsl.jobs.states import JobState as ParslState
from parsl.jobs.states import JobStatus
from parsl.launchers import SimpleLauncher

from livehist.errors import InvalidRequestError, LivehistError
from livehist.membership.providers import DEFAULT_GIB_PER_SLOT, JobState, JobTemplate, ProviderName

COMMAND_TIMEOUT_SECONDS = 60
MAX_LOG_BYTES = 4096

# Each prints the ID of every job of this account, and then text that has the job's name.
_LIST_COMMANDS = {
    "slurm": ["squeue", "--me", "--noheader", "--format=%i %j"],
    "htcondor": ["condor_q", "-af:j", "Err"],
}

# Parsl logs the output of a failed `sbatch`, which its exception also has.
logging.getLogger(providers.SlurmProvider.__module__).addFilter(lambda record: record.funcName != "submit")


def _create_provider(name: ProviderName, template: JobTemplate) -> Any:
    minutes, seconds = divmod(template.get_walltime_seconds(), 60)
    overrides = {"walltime": f"{minutes // 60}:{minutes % 60}:{seconds}"} if name != "local" else {}
    condor_options = {
        "cores_per_slot": template.slot_count,
        "mem_per_slot": DEFAULT_GIB_PER_SLOT * template.slot_count,
        "transfer_input_files": [str(template.token_path)],
    }
    if name == "htcondor":  # Otherwise the log of a job that is removed never reaches this host.
        overrides["scheduler_options"] = f"stream_error = true\n{template.options.get('scheduler_options', '')}"
    choices: dict[str, tuple[type, Mapping[str, Any]]] = {
        "slurm": (providers.SlurmProvider, {"cores_per_node": template.slot_count, "exclusive": False}),
        "htcondor": (providers.CondorProvider, condor_options),
        "local": (providers.LocalProvider, {}),
    }
    provider_class, defaults = choices[name]
    try:  # With this launcher the worker replaces the job's shell, and so gets its signals.
        return provider_class(**{"launcher": SimpleLauncher(), **defaults, **template.options, **overrides})
    except Exception as error:
        raise InvalidRequestError(f"cannot create Parsl's {provider_class.__name__}: {error}") from error


def _run_command(*command: str) -> str:
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise LivehistError(f"cannot run {command[0]}: {error}") from error
    if result.returncode:
        raise LivehistError(f"{command[0]} has failed: {result.stderr.strip()}")
    return result.stdout


def _remove_condor_jobs(job_ids: list[str]) -> list[bool]:
    """Parsl would use `condor_rm -forcex`, which does not wait for a worker's drain."""
    try:
        _run_command("condor_qedit", *job_ids, "LeaveJobInQueue=false")
    except LivehistError:
        return [False] * len(job_ids)
    with suppress(LivehistError):  # It fails for a job that has ended, and so has just left the queue.
        _run_command("condor_rm", *job_ids)
    return [True] * len(job_ids)


def _read_log_end(path: str) -> str:
    with suppress(OSError), open(path, "rb") as file:
        file.seek(max(0, os.fstat(file.fileno()).st_size - MAX_LOG_BYTES))
        return file.read().decode(errors="replace")
    return ""


class ParslProvider:
    """Implements `Provider`."""

    def __init__(self, name: ProviderName, template: JobTemplate) -> None:
        self._name, self._template = name, template
        self._provider = _create_provider(name, template)
        self._provider.script_dir = str(template.directory)
        # HTCondor copies the token to the job's directory.
        token_path = template.token_path.name if name == "htcondor" else str(template.token_path)
        self._command = f"exec {shlex.join([*template.command, token_path])}"

    def adopt_jobs(self) -> list[str]:
        lines = _run_command(*_LIST_COMMANDS[self._name]).splitlines() if self._name in _LIST_COMMANDS else []
        for job_id, _, text in (line.strip().partition(" ") for line in lines if f"{self._template.name}." in line):
            paths = {f"job_{name}_path": f"{self._template.directory / text}.{name}" for name in ("stdout", "stderr")}
            self._provider.resources[job_id] = {"status": JobStatus(ParslState.PENDING), **paths}
        return list(self._provider.resources)

    def submit_job(self) -> str:
        try:
            return str(self._provider.submit(self._command, 1, self._template.name))
        except Exception as error:  # Each provider has exceptions of its own.
            raise LivehistError(f"cannot submit a job: {error}") from error

    def cancel_jobs(self, job_ids: list[str]) -> list[str]:
        cancel = _remove_condor_jobs if self._name == "htcondor" else self._provider.cancel
        results = zip(job_ids, cancel(job_ids), strict=True)
        for job_id in (cancelled_ids := [job_id for job_id, is_cancelled in results if is_cancelled]):
            del self._provider.resources[job_id]
        return cancelled_ids

    def take_states(self, job_ids: list[str]) -> dict[str, JobState]:
        states = {}
        for job_id, status in zip(job_ids, self._provider.status(job_ids), strict=True):
            states[job_id] = JobState(status.state is ParslState.RUNNING)
            if status.terminal:
                log = self._take_condor_log(job_id) if self._name == "htcondor" else status.stderr_summary
                states[job_id] = JobState(False, status.state.name.lower(), log or "")
                del self._provider.resources[job_id]
        return states

    def close(self) -> None:
        pass

    def _take_condor_log(self, job_id: str) -> str:
        """Parsl leaves ended and held jobs in the queue. Return why the job is held, or else the end of its log."""
        job = {}
        with suppress(LivehistError, ValueError):
            (job,) = json.loads(_run_command("condor_q", job_id, "-json", "-attributes", "Err,HoldReason"))
        _remove_condor_jobs([job_id])
        return job.get("HoldReason") or _read_log_end(job.get("Err", ""))
