"""Files and locks in configuration and state directories."""

import contextlib
import fcntl
import os
import resource
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import get_args

from livehist.deploy.config import Role
from livehist.errors import LivehistError

_RESERVED_DESCRIPTOR_COUNT = 16384
_LOG_TAIL_BYTES = 4000


def get_node_state_directory(state_directory: Path, role: Role, name: str) -> str:
    return str(state_directory / f"{role}s" / name)


def get_index_directory(state_directory: Path, root_name: str) -> str:
    return str(state_directory / "indexes" / root_name)


def list_private_directories(state_directory: Path) -> list[str]:
    """Return the directories under `state_directory` that executors must not access."""
    return [get_node_state_directory(state_directory, role, "") for role in get_args(Role)]


def read_log_tail(path: Path) -> str:
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - _LOG_TAIL_BYTES))
        return file.read().decode(errors="replace")


@contextlib.contextmanager
def lock_state_directory(directory: Path) -> Iterator[None]:
    """Create `directory` if necessary, and exclude every other user of it."""
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock_file = (directory / "lock").open("a")
    except OSError as error:
        raise LivehistError(f"cannot use state_directory {directory}: {error}") from error
    with lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise LivehistError(f"state_directory {directory} is already in use") from None
        try:
            yield
        finally:
            fcntl.flock(lock_file, fcntl.LOCK_UN)  # A forked child may still have the descriptor.


def raise_file_limit() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    # Once threads exist, each doubling of the kernel's descriptor table blocks the caller for about 25 ms.
    os.close(fcntl.fcntl(sys.stderr, fcntl.F_DUPFD, min(hard_limit, _RESERVED_DESCRIPTOR_COUNT) // 2))
