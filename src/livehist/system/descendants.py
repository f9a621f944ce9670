"""The descendants of a process, in whichever process group or session they are.

An orphan becomes a child of the nearest ancestor that adopts orphans, and its inherited mark tells whose it is.
"""

import os
import resource
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from livehist.system.linux import set_process_option

_PR_SET_CHILD_SUBREAPER = 36
_RLIMIT_LOCKS = 10  # Linux does not enforce it, so it can hold any number.


def adopt_orphans() -> None:
    """Become the parent of each descendant whose own parent ends. A fork does not inherit this."""
    set_process_option(_PR_SET_CHILD_SUBREAPER, 1)


def mark_descendants() -> None:
    """Make `read_mark` return this process's ID for it and its later descendants."""
    with suppress(ValueError):  # The hard limit is lower.
        resource.setrlimit(_RLIMIT_LOCKS, (os.getpid(), resource.getrlimit(_RLIMIT_LOCKS)[1]))


def read_mark(pid: int) -> int | None:
    with suppress(OSError):
        return resource.prlimit(pid, _RLIMIT_LOCKS)[0]
    return None


def list_children(pid: int) -> list[int]:
    children: list[int] = []
    with suppress(OSError):
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with (
                suppress(OSError),
                open(f"/proc/{pid}/task/{thread_id}/children", "rb", 0) as file,
            ):  # It may have ended.
                children += map(int, file.read().split())
    return children


def map_orphans(parent_pid: int) -> dict[int, list[int]]:
    """Return the orphans that `parent_pid` has adopted, by the ID of the process that has marked them."""
    orphans_by_mark: dict[int, list[int]] = {}
    for pid in list_children(parent_pid):
        if (mark := read_mark(pid)) is not None and mark != pid:
            orphans_by_mark.setdefault(mark, []).append(pid)
    return orphans_by_mark


def list_descendants(pid: int, orphans_by_mark: Mapping[int, list[int]] | None = None) -> list[int]:
    """Includes the orphans that `pid` has marked. `orphans_by_mark` saves the call of `map_orphans` for its parent."""
    descendants = list_children(pid)
    with suppress(OSError, IndexError):  # It has been reaped.
        if orphans_by_mark is None:
            orphans_by_mark = map_orphans(int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1]))
        descendants += orphans_by_mark.get(pid, ())
    for descendant in descendants:
        descendants += list_children(descendant)
    return descendants
