"""Deletes directories whose contents an analysis has chosen."""

import subprocess
from contextlib import suppress
from pathlib import Path


def remove_directory(path: str | Path) -> None:
    """Delete as much of `path` as possible. Unlike `shutil.rmtree`, this handles any depth."""
    with suppress(OSError):
        subprocess.run(["/bin/rm", "-rf", "--", path], stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
