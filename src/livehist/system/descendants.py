"""The descendants of a process, in whichever process group or session they are."""

import glob
from contextlib import suppress
from pathlib import Path

from livehist.system.linux import set_process_option

_PR_SET_CHILD_SUBREAPER = 36


def adopt_orphans() -> None:
    """Become the parent of each descendant whose own parent ends. A fork does not inherit this."""
    set_process_option(_PR_SET_CHILD_SUBREAPER, 1)


def list_children(pid: int) -> list[int]:
    children: list[int] = []
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        with suppress(OSError):  # The thread has ended.
            children += map(int, Path(path).read_bytes().split())
    return children


def list_descendants(pid: int) -> list[int]:
    descendants = list_children(pid)
    for descendant in descendants:
        descendants += list_children(descendant)
    return descendants
