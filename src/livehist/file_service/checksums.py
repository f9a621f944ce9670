"""The checksum of a derived file, as its stores and downloads verify it."""

import contextlib
import os

from livehist.events.backends.local import LocalFile
from livehist.events.identity import ContentHasher


def compute_content_revision(path: str | os.PathLike[str]) -> bytes:
    """Hash the whole file, or raise `ReadError`."""
    with contextlib.closing(LocalFile(os.fspath(path))) as handle:
        return ContentHasher(handle).finish_revision()
