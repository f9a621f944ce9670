"""The cores and memory that a batch system or a container has given to this process."""

import os
import re
import socket
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path, PurePosixPath
from typing import NamedTuple

_MIB = 1 << 20


class JobResources(NamedTuple):
    """`memory_bytes` is None unless the batch system names a limit. A worker reads that of its cgroup by itself."""

    core_count: int
    memory_bytes: int | None
    label: str  # The job's ID, or else the host's name.


def measure_job_resources(variables: Mapping[str, str] = os.environ, root: Path = Path("/")) -> JobResources:
    """Every limit applies. `root` contains proc/ and sys/."""
    condor_slot, condor_job = (_read_class_ad(variables.get(name)) for name in ("_CONDOR_MACHINE_AD", "_CONDOR_JOB_AD"))
    numbers = {name: int(value) for name, value in variables.items() if name.startswith("SLURM_") and value.isdecimal()}
    slurm_core_count = numbers.get("SLURM_CPUS_PER_TASK") or numbers.get("SLURM_CPUS_ON_NODE")
    core_counts = [len(os.sched_getaffinity(0)), slurm_core_count, condor_slot.get("cpus"), *_iter_cpu_quotas(root)]
    memory_mib = (
        numbers.get("SLURM_MEM_PER_NODE")
        or numbers.get("SLURM_MEM_PER_CPU", 0) * (slurm_core_count or 1)
        or condor_slot.get("memory")
    )
    condor_id = f"{condor_job['clusterid']}.{condor_job.get('procid', 0)}" if "clusterid" in condor_job else None
    label = variables.get("SLURM_JOB_ID") or condor_id or socket.gethostname().partition(".")[0]
    return JobResources(min(filter(None, core_counts)), memory_mib * _MIB if memory_mib else None, label)


def _read_class_ad(path: str | None) -> dict[str, int]:
    """Return the integer attributes of an HTCondor ClassAd, by their names in lower case."""
    with suppress(OSError):  # A container may inherit the variable without the file.
        text = Path(path).read_text(errors="replace") if path else ""
        return {name.lower(): int(value) for name, value in re.findall(r"(?m)^(\w+) = (\d+)\s*$", text)}
    return {}


def _iter_cpu_quotas(root: Path) -> Iterator[int]:
    """Yield the whole cores that each cgroup of this process allows, and at least 1."""
    for line in (root / "proc/self/cgroup").read_text().splitlines():
        _, controllers, name = line.split(":", 2)
        file_names = ["cpu.cfs_quota_us", "cpu.cfs_period_us"] if "cpu" in controllers.split(",") else ["cpu.max"]
        path = PurePosixPath(name).relative_to("/")
        for ancestor in (path, *path.parents):
            directory = root / "sys/fs/cgroup" / controllers / ancestor
            with suppress(OSError, ValueError):  # A container hides the directory, or the quota is "max".
                quota, period = map(int, " ".join((directory / item).read_text() for item in file_names).split())
                if quota > 0:
                    yield max(1, quota // period)
