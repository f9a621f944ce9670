"""A personal HTCondor pool on loopback. Debian has the package `condor` from release 13."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from tests.cluster.test_derived_data import wait_until
from tests.storage_servers import reserve_port

CONFIG = """\
RELEASE_DIR = /usr
LIBEXEC = /usr/libexec/condor
LOCAL_DIR = {directory}
LOG = $(LOCAL_DIR)
LOCK = $(LOCAL_DIR)
RUN = $(LOCAL_DIR)
SPOOL = $(LOCAL_DIR)/spool
EXECUTE = $(LOCAL_DIR)/execute
DAEMON_LIST = MASTER COLLECTOR NEGOTIATOR SCHEDD STARTD
NETWORK_INTERFACE = 127.0.0.1
BIND_ALL_INTERFACES = false
CONDOR_HOST = 127.0.0.1
COLLECTOR_HOST = 127.0.0.1:{port}
USE_SHARED_PORT = false
SEC_DEFAULT_AUTHENTICATION_METHODS = FS
ALLOW_READ = *
ALLOW_WRITE = *
ALLOW_DAEMON = *
ALLOW_NEGOTIATOR = *
ALLOW_ADMINISTRATOR = *
NUM_CPUS = 4
MEMORY = 16384
RUNBENCHMARKS = false
NEGOTIATOR_INTERVAL = 2
NEGOTIATOR_CYCLE_DELAY = 1
SCHEDD_MIN_INTERVAL = 1
UPDATE_INTERVAL = 2
"""


def list_condor_jobs():
    """Return the JobStatus of each job in the queue, by its ID."""
    return dict(map(str.split, subprocess.check_output(["condor_q", "-af:j", "JobStatus"], text=True).splitlines()))


@contextlib.contextmanager
def start_htcondor(monkeypatch):
    if not (program := shutil.which("condor_master")) or os.geteuid() == 0:
        pytest.skip("HTCondor needs its daemons, and an account other than root")
    with tempfile.TemporaryDirectory() as directory:
        for name in ("spool", "execute"):
            Path(directory, name).mkdir()
        (config_path := Path(directory, "config")).write_text(CONFIG.format(directory=directory, port=reserve_port()))
        monkeypatch.setenv("CONDOR_CONFIG", str(config_path))
        with subprocess.Popen([program, "-f"]) as master:
            try:
                wait_until(lambda: subprocess.run(["condor_q"], capture_output=True).returncode == 0)
                yield
            finally:
                master.send_signal(signal.SIGQUIT)  # A fast shutdown.
