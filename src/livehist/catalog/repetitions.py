"""Which files of a data set a new registration under its name should find again."""

import glob
from collections.abc import Sequence

from msgspec.structs import replace

from livehist.file_service.patterns import matches_name
from livehist.model.files import FilePattern, FileRecord


def have_equal_patterns(previous: Sequence[FilePattern], patterns: Sequence[FilePattern]) -> bool:
    """Neither their order nor the client's working directory makes a difference."""
    first, second = ({replace(item, local_path=None) for item in items} for items in (previous, patterns))
    return first == second


def omit_files_of_other_paths(
    files: Sequence[FileRecord], previous: Sequence[FilePattern], patterns: Sequence[FilePattern]
) -> list[FileRecord]:
    """Remove the `files` that `previous` matched only under a working directory that `patterns` do not have."""
    moved = {item.pattern for item in set(previous).difference(patterns) if item.local_path}
    globs = list(filter(glob.has_magic, moved))

    def is_matched(name: str) -> bool:
        return name in moved or any(matches_name(pattern, name) for pattern in globs)

    def is_under_other_path(name: str) -> bool:
        """A pattern then matches the end of the logical name, but not all of it."""
        parts = name.split("/")
        return not is_matched(name) and any(is_matched("/".join(parts[start:])) for start in range(1, len(parts)))

    return [file for file in files if not (moved and is_under_other_path(file.name))]
