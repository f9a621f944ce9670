"""Keeps a master from changing a disk that was mounted over its state directory while it ran.

Files are opened by path, so it would overwrite that disk's records, and delete its blobs as unreferenced.
"""

import contextlib
import logging
import os
from pathlib import Path

logger = logging.getLogger(__name__)

_descriptors_by_directory: dict[Path, int] = {}


def pin_directory(directory: Path) -> None:
    """The descriptor stays open, so that no other directory gets this one's inode number."""
    _descriptors_by_directory[directory.absolute()] = os.open(directory, os.O_PATH)


def check_pinned_directories() -> None:
    """End the process if the path of a pinned directory now leads to another. Call this before changing a file."""
    for directory, descriptor in _descriptors_by_directory.items():
        with contextlib.suppress(OSError):  # The change itself then fails.
            if not os.path.samestat(directory.stat(), os.fstat(descriptor)):
                logger.critical("exiting, because %s was mounted or replaced; start this node again", directory)
                os._exit(os.EX_IOERR)
