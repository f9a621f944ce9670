"""Logical names, globs and URL patterns, resolved to files."""

import fnmatch
import functools
import glob
import os
import posixpath
import re
import urllib.parse
from collections.abc import Iterator

from livehist.errors import InvalidRequestError, ReadError
from livehist.events.backends.interface import DirectoryEntry, get_backend
from livehist.model.files import is_url
from livehist.model.urls import has_wildcards, is_http_url, is_xrootd_url, split_parameters, strip_credentials

MAX_DIRECTORY_DEPTH = 32

_ESCAPED_WILDCARD = re.compile(r"\[([*?[])]")


def join_location(root_location: str, name: str) -> str:
    """Return the path or URL of a logical name under a storage root. Symbolic links inside the root are followed."""
    parts = name.split("/")
    if name.startswith("/") or ".." in parts or "\0" in name or is_url(name):
        raise InvalidRequestError(
            f"the name {strip_credentials(name)!r} is not a relative path inside the storage root"
        )
    if not is_url(root_location):
        return os.path.join(root_location, name)
    if is_http_url(root_location):
        name = urllib.parse.quote(name)
    elif "?" in name:
        raise InvalidRequestError(f"the name {name!r} contains '?', which starts the parameters of a root:// URL")
    path, parameters = split_parameters(root_location)
    return f"{path.removesuffix('/')}/{name}{parameters}"


def _matches_part(name: str, pattern_part: str) -> bool:
    """As in a shell, a wildcard does not match a leading dot. A name with brackets matches itself."""
    is_hidden = name.startswith(".") and not pattern_part.startswith(".")
    return name == pattern_part or (not is_hidden and fnmatch.fnmatchcase(name, pattern_part))


def list_files(location: str, pattern: str, data_server_count: int | None = None) -> list[str]:
    """Return the sorted logical names under the storage root `location` that match a glob or equal a name.

    An entry that cannot be stat'ed is returned if it may be a match or contain one, so that opening it reports it.
    An HTTP root has no listing, and only names match there.
    """
    join_location(location, pattern.replace("?", "*"))  # Refuses a pattern that leaves the root.
    if not is_url(location) and not os.path.isdir(location):
        raise ReadError(f"the storage root {location} is not an accessible directory")
    backend = get_backend(location)
    parts = [part for part in pattern.split("/") if part not in ("", ".")]
    if parts[-1:] == ["**"]:
        parts.append("*")
    literal_name = _ESCAPED_WILDCARD.sub(r"\1", "/".join(parts))
    may_be_name = "*" not in _ESCAPED_WILDCARD.sub("", pattern) and not (is_xrootd_url(location) and "?" in pattern)
    if parts and may_be_name and backend.is_file(join_location(location, literal_name)):
        return [literal_name]
    if is_http_url(location) or not glob.has_magic(_ESCAPED_WILDCARD.sub("", pattern)):
        return []
    return _expand_glob(location, parts, data_server_count)


def _expand_glob(location: str, parts: list[str], data_server_count: int | None) -> list[str]:
    backend, visited = get_backend(location), set[tuple[str, int]]()

    @functools.lru_cache(maxsize=MAX_DIRECTORY_DEPTH)
    def list_directory(directory: str) -> list[DirectoryEntry]:
        return backend.list_directory(join_location(location, directory), data_server_count)

    def match_parts(directory: str, index: int) -> Iterator[str]:
        if (directory, index) in visited:
            return
        visited.add((directory, index))
        if max(index, directory.count("/")) >= MAX_DIRECTORY_DEPTH:
            pattern, root = "/".join(parts), strip_credentials(location)
            raise InvalidRequestError(f"{pattern!r} descends more than {MAX_DIRECTORY_DEPTH} levels under {root}")
        part, is_last = parts[index], index == len(parts) - 1
        if part == "**":
            yield from match_parts(directory, index + 1)
        if glob.has_magic(part):
            entries = [entry for entry in list_directory(directory) if _matches_part(entry.name, part)]
            yield from (posixpath.join(directory, entry.name) for entry in entries if entry.is_directory is None)
            names = [posixpath.join(directory, entry.name) for entry in entries if entry.is_directory is (not is_last)]
        else:
            name = posixpath.join(directory, part)
            names = [name] if not is_last or backend.is_file(join_location(location, name)) else []
        for name in names:
            yield from [name] if is_last else match_parts(name, index if part == "**" else index + 1)

    return sorted(set(match_parts("", 0)))


def expand_url(url: str) -> list[str]:
    """Return the URLs that `url` matches, each with its parameters. One without wildcards is returned unchecked."""
    if not has_wildcards(url):
        return [url]
    path, parameters = split_parameters(url)
    if is_http_url(url):
        raise InvalidRequestError(
            f"cannot expand {strip_credentials(url)}: HTTP has no directory listing; name each file"
        )
    directory = path
    while has_wildcards(directory):
        directory = directory.rpartition("/")[0]
    names = list_files(f"{directory}/{parameters}", path[len(directory) + 1 :])
    return [f"{directory}/{name}{parameters}" for name in names]
