"""The number of SQLite's confirmed commits, in a file of its own.

SQLite takes a corrupt frame of its log for the log's end, and discards the later commits without an error.
"""

import os
import struct
from pathlib import Path

from livehist.model.codec import check_format_version
from livehist.system.checksum import compute_checksum
from livehist.system.durable_files import write_file
from livehist.system.pinned_directory import check_pinned_directories

COUNTER_VERSION = 1
_RECORD = struct.Struct("<QQ")  # Version and count. Its checksum follows.


def _append_checksum(record: bytes) -> bytes:
    return record + compute_checksum([record]).to_bytes(8, "little")


def read_commit_count(path: Path) -> int:
    """Return 0 if the file is absent or corrupt, since it then proves no commit."""
    content = path.read_bytes() if path.exists() else b""
    if len(content) <= _RECORD.size or content != _append_checksum(content[: _RECORD.size]):
        return 0
    version, count = _RECORD.unpack_from(content)
    check_format_version(path, version, COUNTER_VERSION)
    return int(count)


def write_commit_count(path: Path, count: int) -> None:
    """An existing file is overwritten in place, which needs no free space."""
    check_pinned_directories()
    content = _append_checksum(_RECORD.pack(COUNTER_VERSION, count))
    if not path.exists():
        return write_file(path, [content])
    with path.open("r+b", buffering=0) as file:
        file.write(content)
        file.truncate()
        os.fdatasync(file)
