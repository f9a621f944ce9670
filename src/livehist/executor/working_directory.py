"""An executor's private working directory, which is deleted with it."""

import os
from collections.abc import Iterator
from pathlib import Path

from livehist.executor.failures import AnalysisRefusedError

_MAX_LISTED_FILE_COUNT = 5


def _iter_files(directory: str | Path) -> Iterator[tuple[str, int, int]]:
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
        self.path = path
        self._initial_files: set[tuple[str, int, int]] = set()

    def enter_directory(self) -> None:
        os.chdir(self.path)

    def clear_subdirectory(self, name: str) -> None:
        """Create the directory `name`, or delete its files. An analysis may create its subdirectories only once."""
        if (directory := self.path / name).resolve() != self.path.resolve() / name:
            raise AnalysisRefusedError(f"its output_directory={name!r} is also the path of files that were shipped")
        directory.mkdir(parents=True, exist_ok=True)
        for path, _, _ in list(_iter_files(directory)):
            os.unlink(path)

    def accept_files(self) -> None:
        """Exempt the existing files from `check_files`: loading an analysis may unpack its inputs."""
        self._initial_files = set(_iter_files(self.path))

    def check_files(self) -> None:
        """Refuse a chunk that left files, which would reach the next chunk and never the client."""
        paths = sorted(path for path, _, _ in set(_iter_files(self.path)) - self._initial_files)
        if paths:
            names = ", ".join(os.path.relpath(path, self.path) for path in paths[:_MAX_LISTED_FILE_COUNT])
            raise AnalysisRefusedError(
                f"it wrote {names} in its working directory, which is deleted with the query and never reaches the "
                "client. Return the data as an output, or submit with output_directory=. Create intermediate files "
                "with tempfile."
            )
