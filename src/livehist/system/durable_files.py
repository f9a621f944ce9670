"""File operations that survive a power loss."""

import functools
import os
import secrets
from collections.abc import Iterable
from pathlib import Path

from livehist.model.codec import Buffer
from livehist.system.pinned_directory import check_pinned_directories

_TEMPORARY_PREFIX = ".tmp-"


def sync_path(path: Path) -> None:
    """Flush the file or directory at `path` to disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_tree(directory: Path) -> None:
    """Flush `directory` and everything below it to disk."""
    for path in (*directory.rglob("*"), directory):
        if not path.is_symlink():
            sync_path(path)


def create_directory(directory: Path, mode: int = 0o700) -> None:
    """Create `directory` and its parents, and flush each new directory entry."""
    if not directory.is_dir():
        create_directory(directory.parent, 0o777)
        directory.mkdir(mode, exist_ok=True)
        sync_path(directory.parent)


def write_file(path: Path, content: Iterable[Buffer], mode: int = 0o666) -> None:
    """Replace `path` atomically with the concatenation of `content`."""
    check_pinned_directories()
    temporary_path = path.with_name(_TEMPORARY_PREFIX + secrets.token_hex(8))
    try:
        with open(temporary_path, "xb", opener=functools.partial(os.open, mode=mode)) as file:
            file.writelines(content)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    sync_path(path.parent)


def write_private_file(path: Path, content: bytes) -> None:
    """Replace `path` atomically with a file that only its owner can read, creating its directory if necessary."""
    create_directory(path.parent, 0o777)
    write_file(path, [content], 0o600)


def delete_temporary_files(directory: Path) -> None:
    """Delete what a crash during `write_file` left in `directory`."""
    for name in os.listdir(directory):
        if name.startswith(_TEMPORARY_PREFIX):
            (directory / name).unlink(missing_ok=True)
