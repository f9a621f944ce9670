"""Each user's share of the disk that holds a node's derived files."""

import contextlib
import errno
import threading
from collections import Counter
from pathlib import Path

from livehist.system.disk_reserve import measure_available_bytes

USER_FRACTION = 0.75  # Of the space that the daemons' reserve and the other users leave.


class DiskUsage:
    """The bytes of each user's files. `owners_directory` has a file per query, with its user. Thread-safe."""

    def __init__(self, files_directory: Path, owners_directory: Path) -> None:
        self._owners_directory = owners_directory
        self._byte_counts = Counter[str]()
        self._lock = threading.Lock()
        for directory in files_directory.iterdir():
            self._byte_counts[self._read_owner(directory)] += sum(path.stat().st_size for path in directory.glob("*"))

    def check_space(self, user: str, written_bytes: int, added_bytes: int) -> None:
        """Raise `OSError` unless an upload that has `written_bytes` may grow by `added_bytes`."""
        available_bytes, user_bytes = measure_available_bytes(self._owners_directory), self._byte_counts[user]
        if user_bytes + written_bytes + added_bytes > USER_FRACTION * (user_bytes + written_bytes + available_bytes):
            raise OSError(
                errno.EDQUOT,
                f"user {user!r} cannot add {written_bytes + added_bytes:,} bytes to its {user_bytes:,} bytes of "
                f"derived files on this node: its share is {USER_FRACTION:.0%} of the space that others leave, and "
                f"{available_bytes:,} bytes are free. Delete data sets or queries, or have the administrator add space",
            )

    def link_file(self, path: Path, source: str, user: str) -> None:
        with self._lock, contextlib.suppress(FileExistsError):  # A repeated copy must not replace the first.
            if not path.parent.exists():
                (self._owners_directory / path.parent.name).write_text(user, "utf-8")
                path.parent.mkdir(parents=True)
            path.hardlink_to(source)
            self._byte_counts[self._read_owner(path.parent)] += path.stat().st_size

    def unlink_file(self, path: Path) -> None:
        with self._lock, contextlib.suppress(FileNotFoundError):
            size = path.stat().st_size
            path.unlink()
            self._byte_counts[self._read_owner(path.parent)] -= size
            with contextlib.suppress(OSError):  # It has other files.
                path.parent.rmdir()
                (self._owners_directory / path.parent.name).unlink()

    def _read_owner(self, query_directory: Path) -> str:
        """An owner is not flushed, so it may be unknown after a power loss."""
        path = self._owners_directory / query_directory.name
        return path.read_text("utf-8", "replace") if path.exists() else ""
