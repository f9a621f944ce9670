"""File patterns: their validation, and their translation to patterns relative to a storage root."""

import posixpath
from collections.abc import Iterator
from fnmatch import fnmatchcase

from livehist.errors import InvalidRequestError
from livehist.model.files import is_url

URL_SCHEMES = ("root", "roots", "http", "https")
MAX_PATTERN_LENGTH = 4096


def is_absolute(pattern: str) -> bool:
    return pattern.startswith("/") or is_url(pattern)


def normalize_pattern(pattern: str) -> str:
    """Validate `pattern` and remove redundant separators from a path."""
    if not 0 < len(pattern) <= MAX_PATTERN_LENGTH or "\0" in pattern:
        raise InvalidRequestError(f"pattern {pattern[:100]!r} must have 1 to {MAX_PATTERN_LENGTH} characters, no NUL")
    if is_url(pattern):
        # In uproot and fsspec, "::" chains protocols. No backend implements that.
        if pattern.partition("://")[0] not in URL_SCHEMES or "::" in pattern:
            raise InvalidRequestError(f"URL {pattern!r} must use exactly one of the schemes {', '.join(URL_SCHEMES)}")
        return pattern
    path = posixpath.normpath(pattern)
    if ".." in path.split("/"):
        raise InvalidRequestError(f"pattern {pattern!r} leads outside the storage roots")
    return path


def _strip_prefix(parts: list[str], prefix: list[str]) -> Iterator[str]:
    """Yield each remainder of the glob components `parts` after they have matched the directories `prefix`."""
    indexes = {0}
    for directory in prefix:
        next_indexes = set()
        for index, part in enumerate(parts):
            if index not in indexes:
                continue
            if part == "**":
                next_indexes.add(index)
                indexes.add(index + 1)
            elif part == directory or fnmatchcase(directory, part):
                next_indexes.add(index + 1)
        indexes = next_indexes
    return ("/".join(parts[index:]) for index in sorted(indexes) if index < len(parts))


def make_relative(pattern: str, location: str) -> list[str]:
    """Return the relative patterns that match the same files under `location` as the absolute `pattern` does."""
    if is_url(pattern) != is_url(location):
        return []
    parts, prefix = ([part for part in path.split("/") if part] for path in (pattern, location))
    return list(_strip_prefix(parts, prefix))
