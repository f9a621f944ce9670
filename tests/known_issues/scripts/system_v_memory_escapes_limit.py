"""Detached System V shared memory does not count towards an executor's memory limit.

Class: broken promise; another form of numba_directory_and_memfd_escape_limits, and no regression. Promise:
docs/operator/resources.md, `executor_memory_limit_bytes` bounds "what one executor allocates".

Trigger: under a limit of 256 MiB, an analysis fills and detaches six segments of 100 MiB, which stay in memory. In the
control, they stay attached.

Cause: `ExecutorProcess.measure_memory` sees only mapped pages, /dev/shm and open memfds, and the executor's IPC
namespace has no `kernel.shmall`.

Found by an independent model that tested the fixes of inputs, isolation and provisioning.
"""

import ctypes
import os
import sys
import tempfile
import time
import traceback
from pathlib import Path

try:
    import numpy as np
    import uproot

    import livehist
except ImportError:
    traceback.print_exc()
    sys.exit(2)


def write_tree(path, values):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    with uproot.recreate(path) as file:
        file.mktree("Events", {"x": "f8"}).extend({"x": np.asarray(values, "f8")})


def check_value(label, expected, actual):
    print(f"{label}: expected {expected}, actual {actual}", flush=True)
    return actual == expected


def run_query(client, detaches):
    def fill_segments(events):
        library, size = ctypes.CDLL(None), 100 << 20
        library.shmat.restype, identifiers = ctypes.c_void_p, []
        for _ in range(6):
            if (identifier := library.shmget(0, size, 0o1600)) < 0:
                return {"limited"}
            identifiers.append(identifier)
            address = library.shmat(identifier, None, 0)
            ctypes.memset(address, 1, size)
            if detaches:
                library.shmdt(ctypes.c_void_p(address))
        time.sleep(4)
        for identifier in identifiers:
            library.shmctl(identifier, 0, None)  # IPC_RMID
        return {"held 600 MiB"}

    try:
        return client.submit(fill_segments, "a.root").result(timeout=40).outputs
    except (livehist.errors.QueryFailedError, livehist.errors.IncompleteResultError):
        return {"limited"}


def run_checks(directory):
    write_tree("a.root", np.ones(1))
    settings = {"worker": {"executor_memory_limit_bytes": 256 << 20}}
    with livehist.LocalCluster({"site": directory}, workers_per_site=1, node_settings=settings) as cluster:
        client = cluster.connect()
        return (
            check_value("control: attached", {"limited"}, run_query(client, False)),
            check_value("detached", {"limited"}, run_query(client, True)),
        )


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as temporary_directory:
            os.chdir(temporary_directory)
            control_passes, trigger_passes = run_checks(Path.cwd())
        exit_status = 2 if not control_passes else 0 if trigger_passes else 1
    except Exception:
        traceback.print_exc()
        exit_status = 2
    sys.exit(exit_status)
