"""The disk space that a process uses under a directory."""

import os
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from livehist.system.memory import measure_shared_mappings

_BLOCK_BYTES = 512


def _iter_paths(directories: Iterable[Path]) -> Iterator[str]:
    pending = list(map(str, directories))
    while pending:
        with suppress(OSError), os.scandir(pending.pop()) as entries:
            for entry in entries:
                yield entry.path
                if entry.is_dir(follow_symlinks=False):
                    pending.append(entry.path)


def _map_open_files(pids: Iterable[int], *prefixes: str) -> dict[int, int]:
    """Return the block count by inode of the visible open files of `pids` whose paths have one of `prefixes`."""
    block_count_by_inode = {}
    for pid in pids:
        with suppress(OSError), os.scandir(f"/proc/{pid}/fd") as descriptors:
            for descriptor in descriptors:
                with suppress(OSError):
                    if os.readlink(descriptor).startswith(prefixes):
                        block_count_by_inode[descriptor.stat().st_ino] = descriptor.stat().st_blocks
    return block_count_by_inode


def measure_memory_files(*pids: int, includes_mappings: bool) -> int:
    """Return the bytes in the open files of `memfd_create` of `pids`, optionally with their shared mappings (slow)."""
    mapping_pids = pids if includes_mappings else ()
    size_by_inode = {inode: size for pid in mapping_pids for inode, size in measure_shared_mappings(pid).items()}
    size_by_inode |= {inode: _BLOCK_BYTES * count for inode, count in _map_open_files(pids, "/memfd:").items()}
    return sum(size_by_inode.values())


def measure_disk_usage(directories: Sequence[Path], *pids: int) -> int:
    """Return the bytes allocated under `directories`, with the deleted files that `pids` have open, if visible."""
    block_count_by_inode = {}
    for path in _iter_paths(directories):
        with suppress(OSError):
            status = os.lstat(path)
            block_count_by_inode[status.st_ino] = status.st_blocks
    block_count_by_inode |= _map_open_files(pids, *(f"{directory}/" for directory in directories))
    return _BLOCK_BYTES * sum(block_count_by_inode.values())
