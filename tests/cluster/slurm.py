"""A one-node Slurm cluster, in a network namespace that has only a loopback interface."""

import contextlib
import os
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

from livehist.system.linux import call_libc
from tests.cluster.test_derived_data import wait_until

CLONE_NEWNET = 0x40000000
CONFIG = """\
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmUser=root
AuthInfo=socket={directory}/munge.socket
StateSaveLocation={directory}
SlurmdSpoolDir={directory}/spool
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_min_interval=0
ReturnToService=2
NodeName={host} NodeAddr=127.0.0.1 CPUs=32 RealMemory=128000
PartitionName=batch Nodes=ALL Default=YES State=UP
"""


@contextlib.contextmanager
def enter_network_namespace(require_program):
    """It applies to the calling thread, and to the threads and processes that this starts."""
    with open("/proc/thread-self/ns/net") as original:
        try:
            call_libc("unshare", CLONE_NEWNET)
        except PermissionError:
            pytest.skip("this account may not create a network namespace")
        try:
            # Slurm resolves no address while 127.0.0.1 is the only one.
            for arguments in ("link set lo up", "address add 127.0.0.2/8 dev lo"):
                subprocess.run([require_program("ip"), *arguments.split()], check=True)
            yield
        finally:
            call_libc("setns", original.fileno(), CLONE_NEWNET)


def list_jobs():
    """Return the state of each job that has not ended, by its ID."""
    lines = subprocess.check_output(["squeue", "--noheader", "--format=%i %T"], text=True).splitlines()
    return dict(map(str.split, lines))


@contextlib.contextmanager
def start_slurm(require_program, monkeypatch):
    programs = {name: require_program(name) for name in ("mungekey", "munged", "slurmctld", "slurmd", "sinfo")}
    with contextlib.ExitStack() as resources:
        resources.enter_context(enter_network_namespace(require_program))
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))  # A socket's path must be short.
        directory.chmod(0o755)
        (directory / "slurm.conf").write_text(
            CONFIG.format(host=socket.gethostname().split(".")[0], directory=directory)
        )
        (directory / "cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")  # Slurm needs one, but creates no cgroup.
        monkeypatch.setenv("SLURM_CONF", str(directory / "slurm.conf"))

        def start_daemon(name, *arguments):
            process = resources.enter_context(subprocess.Popen([programs[name], *arguments], cwd=directory))
            resources.callback(process.terminate)

        def cancel_jobs():
            subprocess.run(["scancel", "--me"], check=True)
            wait_until(lambda: not list_jobs())

        subprocess.run([programs["mungekey"], "--create", "--keyfile", directory / "munge.key-file"], check=True)
        paths = (f"--{name}={directory}/munge.{name}" for name in ("key-file", "socket", "pid-file", "seed-file"))
        start_daemon("munged", "--foreground", "--force", *paths)
        wait_until(lambda: os.path.exists(directory / "munge.socket"))
        start_daemon("slurmctld", "-D")
        start_daemon("slurmd", "-D")
        wait_until(lambda: b"idle" in subprocess.run([programs["sinfo"]], capture_output=True).stdout)
        resources.callback(cancel_jobs)
        yield
