"""The disk space that a process uses under a directory."""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

_BLOCK_BYTES = 512


def _iter_paths(directory: Path) -> Iterator[str]:
    pending = [str(directory)]
    while pending:
        with suppress(OSError), os.scandir(pending.pop()) as entries:
            for entry in entries:
                yield entry.path
                if entry.is_dir(follow_symlinks=False):
                    pending.append(entry.path)


def measure_disk_usage(directory: Path, pid: int) -> int:
    """Return the bytes allocated under `directory`, with the deleted files that `pid` has open, if visible."""
    block_count_by_inode = {}
    for path in _iter_paths(directory):
        with suppress(OSError):
            status = os.lstat(path)
            block_count_by_inode[status.st_ino] = status.st_blocks
    with suppress(OSError), os.scandir(f"/proc/{pid}/fd") as descriptors:
        for descriptor in descriptors:
            if os.readlink(descriptor).startswith(f"{directory}/"):
                block_count_by_inode[descriptor.stat().st_ino] = descriptor.stat().st_blocks
    return _BLOCK_BYTES * sum(block_count_by_inode.values())
