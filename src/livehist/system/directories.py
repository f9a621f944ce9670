"""The clean-up of a directory tree whose files are replaced."""

import contextlib
from pathlib import Path


def remove_empty_directories(directory: Path, root: Path) -> None:
    """Remove `directory` and its parents below `root`, as far as they are empty. A new file may need their names."""
    with contextlib.suppress(OSError):
        while directory != root:
            directory.rmdir()
            directory = directory.parent
