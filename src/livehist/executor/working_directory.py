"""An executor's private working directory, which is deleted with it."""

import os
from collections.abc import Iterator
from pathlib import Path

from livehist.executor.failures import AnalysisRefusedError

_MAX_LISTED_FILE_COUNT = 5


def _iter_files(directory: str) -> Iterator[tuple[str, int, int]]:
    """Yield the path, size and modification time of each regular file, without following symbolic links."""
    with os.scandir(directory) as entries:
        for entry in entries:
            if entry.is_dir(follow_symlinks=False):
                yield from _iter_files(entry.path)
            elif entry.is_file(follow_symlinks=False):
                yield entry.path, entry.stat().st_size, entry.stat().st_mtime_ns


class WorkingDirectory:
    """Creates `path`, with a symbolic link to each entry of `files_directory`."""

    def __init__(self, path: Path, files_directory: Path) -> None:
        path.mkdir()
        for entry in files_directory.iterdir():
            (path / entry.name).symlink_to(entry)
        self._path = str(path)
        self._initial_files: set[tuple[str, int, int]] = set()

    def enter_directory(self) -> None:
        os.chdir(self._path)

    def accept_files(self) -> None:
        """Exempt the existing files from `check_files`: loading an analysis may unpack its inputs."""
        self._initial_files = set(_iter_files(self._path))

    def check_files(self) -> None:
        """Refuse a chunk that left files, which would reach the next chunk and never the client."""
        paths = sorted(path for path, _, _ in set(_iter_files(self._path)) - self._initial_files)
        if paths:
            names = ", ".join(os.path.relpath(path, self._path) for path in paths[:_MAX_LISTED_FILE_COUNT])
            raise AnalysisRefusedError(
                f"it wrote {names} in its working directory, which is deleted with the query and never reaches the "
                "client. Return the data as an output, and create intermediate files with tempfile."
            )
