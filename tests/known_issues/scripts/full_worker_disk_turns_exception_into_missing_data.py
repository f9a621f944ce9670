"""While the only worker's disk is nearly full, an analysis's own exception ends its query `incomplete`, not `failed`.

Class: broken promise; a regression of 63db179f (8af3971 passes). Promise: Q19, an exception raises `QueryFailedError`.
Trigger: the worker's state disk has 20 MB free. The analysis writes no file, and raises `ValueError` for one chunk.
The query raises `IncompleteResultError` with that traceback, and no text names the disk. The control has free space.
Cause: `RunFiles.complete_result` turns every `USER` failure into a `CRASH` below `MIN_FREE_SCRATCH_BYTES`.
Requires root and `unshare`; it mounts its own tmpfs in a private mount namespace.
Found by an independent model that tested the latest fixes.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

try:
    import numpy as np
    import uproot

    import livehist
except ImportError:
    traceback.print_exc()
    sys.exit(2)


def count_events(events):
    if events.x[0] == 50:
        raise ValueError("negative weight")
    return len(events)


def check_status(label, client):
    query = client.submit(count_events, "0.root", chunk_size=10)
    with contextlib.suppress(livehist.errors.QueryFailedError, livehist.IncompleteResultError):
        query.result(60)
    print(f"{label}: expected failed, actual {(status := query.get_info().status)}")
    return status == "failed"


def main():
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        raise RuntimeError("this script requires permission for `unshare --mount`")
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, __file__, "--in-namespace"])
    with contextlib.ExitStack() as resources:
        resources.enter_context(contextlib.chdir(resources.enter_context(tempfile.TemporaryDirectory())))
        Path("data").mkdir()
        with uproot.recreate("data/0.root") as file:
            file.mktree("Events", {"x": "i8"}).extend({"x": np.arange(100)})
        (disk := Path("state/workers/worker-a-0")).mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200M", "tmpfs", disk], check=True)
        resources.callback(subprocess.run, ["umount", "--lazy", disk])
        client = resources.enter_context(livehist.LocalCluster({"a": "data"}, 1, state_directory="state")).connect()
        if not check_status("control", client):
            return 2
        (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - 20_000_000))
        return int(not check_status("20 MB free", client))


if __name__ == "__main__":
    try:
        exit_status = main()
    except Exception:
        traceback.print_exc()
        exit_status = 2
    sys.exit(exit_status)
