"""Emulates a slow disk in every Python process that has this directory on its PYTHONPATH.

While a directory has a file called `bytes_per_second`, all `os.pread` calls on its files share that rate.
"""

import contextlib
import fcntl
import os
import time

_system_pread = os.pread


def _read_throttled(descriptor, size, offset):
    directory = os.path.dirname(os.readlink(f"/proc/self/fd/{descriptor}"))
    with contextlib.suppress(FileNotFoundError), open(f"{directory}/bytes_per_second") as rate_file:
        fcntl.flock(rate_file, fcntl.LOCK_EX)
        time.sleep(size / float(rate_file.read()))
    return _system_pread(descriptor, size, offset)


os.pread = _read_throttled
