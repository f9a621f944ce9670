import os

import pytest

from livehist.membership.job_resources import measure_job_resources


@pytest.fixture
def root(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(64))
    write_file(tmp_path / "proc/self/cgroup", "0::/\n")
    return tmp_path


def write_file(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return str(path)


@pytest.mark.parametrize(
    ("variables", "expected"),
    [
        ({}, (64, None)),
        ({"SLURM_CPUS_ON_NODE": "1", "SLURM_MEM_PER_NODE": "2000"}, (1, 2000 << 20)),
        ({"SLURM_CPUS_ON_NODE": "8", "SLURM_CPUS_PER_TASK": "4", "SLURM_MEM_PER_CPU": "100"}, (4, 400 << 20)),
        ({"SLURM_CPUS_ON_NODE": "128", "SLURM_MEM_PER_NODE": "0"}, (64, None)),
        ({"_CONDOR_MACHINE_AD": "/absent"}, (64, None)),
    ],
)
def test_slurm_variables(root, variables, expected):
    assert measure_job_resources(variables, root)[:2] == expected


def test_htcondor_class_ads(root):
    variables = {
        "_CONDOR_MACHINE_AD": write_file(root / "machine", 'TotalCpus = 96\nCpus = 2\nMemory = 4096\nName = "slot1"\n'),
        "_CONDOR_JOB_AD": write_file(root / "job", "ClusterId = 17\nProcId = 3\n"),
    }
    assert measure_job_resources(variables, root) == (2, 4096 << 20, "17.3")


def test_lowest_cgroup_quota(root):
    write_file(root / "proc/self/cgroup", "0::/pod/container\n")
    write_file(root / "sys/fs/cgroup/pod/container/cpu.max", "max 100000\n")
    write_file(root / "sys/fs/cgroup/pod/cpu.max", "250000 100000\n")
    assert measure_job_resources({}, root).core_count == 2
    write_file(root / "proc/self/cgroup", "3:cpu,cpuacct:/job\n")
    for directory, quota in (("job", 50_000), ("", -1)):
        write_file(root / "sys/fs/cgroup/cpu,cpuacct" / directory / "cpu.cfs_quota_us", f"{quota}\n")
        write_file(root / "sys/fs/cgroup/cpu,cpuacct" / directory / "cpu.cfs_period_us", "100000\n")
    assert measure_job_resources({}, root).core_count == 1
