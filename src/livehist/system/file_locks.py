"""Makes the processes that replace the files of one directory take turns."""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path


@contextlib.contextmanager
def lock_file(path: Path) -> Iterator[None]:
    """Create `path` if necessary, and wait for its lock. That of a directory would not reach other hosts on NFS."""
    with contextlib.ExitStack() as resources:
        with contextlib.suppress(OSError):  # Lustre may have no locks, and another user's file may be private.
            file = resources.enter_context(path.open("ab" if os.access(path, os.W_OK) or not path.exists() else "rb"))
            fcntl.flock(file, fcntl.LOCK_EX)
            resources.callback(fcntl.flock, file, fcntl.LOCK_UN)  # A forked child may have the descriptor.
        yield
