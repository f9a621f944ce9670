"""What `BatchJobs` needs of a batch system."""

import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, NamedTuple, Protocol

from livehist.errors import InvalidRequestError

ProviderName = Literal["slurm", "htcondor", "kubernetes", "local"]

DEFAULT_WALLTIME = "04:00:00"
DEFAULT_GIB_PER_SLOT = 2  # Where a job without a request would get too little.


class JobTemplate(NamedTuple):
    """Each job runs `command` with the path of its token appended. Only the jobs of this scaler have `name`.

    `directory` gets their scripts and logs. `options` are those of `--option`.
    """

    name: str
    command: Sequence[str]
    slot_count: int
    token_path: Path
    directory: Path
    options: Mapping[str, Any]

    def get_walltime_seconds(self) -> int:
        walltime = str(self.options.get("walltime", DEFAULT_WALLTIME))
        if not (match := re.fullmatch(r"(?:(\d+)-)?(\d+):(\d+):(\d+)", walltime)):
            raise InvalidRequestError(f"walltime={walltime!r} must be [DAYS-]HOURS:MINUTES:SECONDS")
        days, hours, minutes, seconds = (int(item or 0) for item in match.groups())
        return ((24 * days + hours) * 60 + minutes) * 60 + seconds


class JobState(NamedTuple):
    """A job that has ended has an `outcome`, and the end of its `log`."""

    is_running: bool = False
    outcome: str = ""
    log: str = ""


class Provider(Protocol):
    """`submit_job` and `adopt_jobs` raise `LivehistError`. The other methods leave a failure to their next call."""

    def adopt_jobs(self) -> list[str]:
        """Return the IDs of the jobs that an earlier scaler with the same `JobTemplate.name` has left."""

    def submit_job(self) -> str: ...

    def cancel_jobs(self, job_ids: list[str]) -> list[str]:
        """Return the IDs of those that are cancelled."""

    def take_states(self, job_ids: list[str]) -> dict[str, JobState]:
        """Return the states that are known, and remove the jobs that have ended from the batch system."""

    def close(self) -> None: ...
