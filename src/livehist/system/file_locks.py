"""Makes the processes that replace the files of one directory take turns."""

import contextlib
import fcntl
from collections.abc import Iterator
from pathlib import Path


@contextlib.contextmanager
def lock_file(path: Path) -> Iterator[None]:
    """Create `path` if necessary, and wait for its lock. That of a directory would not reach other hosts on NFS."""
    with path.open("ab") as file, contextlib.ExitStack() as resources:
        with contextlib.suppress(OSError):  # Lustre has no locks unless it is mounted with them.
            fcntl.flock(file, fcntl.LOCK_EX)
            resources.callback(fcntl.flock, file, fcntl.LOCK_UN)  # A forked child may have the descriptor.
        yield
