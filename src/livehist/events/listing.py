"""Logical names, globs and URL patterns, resolved to files."""

import contextlib
import functools
import glob
import os
import posixpath
import urllib.parse
from collections.abc import Callable, Iterator

from livehist.errors import InvalidRequestError, ReadError
from livehist.events.backends.interface import AccessDeniedError, DirectoryEntry, get_backend
from livehist.events.wildcards import matches_part, remove_escapes, resolve_parent_directories, unescape_wildcards
from livehist.model.files import is_url
from livehist.model.urls import has_wildcards, is_http_url, is_xrootd_url, split_parameters, strip_credentials
from livehist.system.mount_table import find_unmounted_declaration

MAX_DIRECTORY_DEPTH = 32

ReportDirectory = Callable[[str], None]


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


def resolve_location(root_location: str, name: str) -> str:
    """Like `join_location`, but resolve the root's own links, since the location is the key of the file's index."""
    return join_location(root_location if is_url(root_location) else os.path.realpath(root_location), name)


def _remove_parent_components(location: str, pattern: str) -> str:
    """Return the relative `pattern` without each `..` that stays inside the storage root `location`."""
    parts = pattern.split("/")
    if ".." not in parts:
        return pattern
    if glob.has_magic(remove_escapes("/".join(parts[: -parts[::-1].index("..") - 1]))):
        raise InvalidRequestError(f"pattern {pattern!r} has '..' after a wildcard; name the directory without '..'")
    if not is_url(location):
        path = os.path.join(glob.escape(os.path.abspath(location)), pattern)
        if resolve_parent_directories(path) != os.path.normpath(path):
            raise InvalidRequestError(f"pattern {pattern!r} has '..' after a symbolic link; name its target")
    return posixpath.normpath(pattern)


def _check_mount_point(empty_directory: str, root_location: str) -> None:
    if declaration := find_unmounted_declaration(empty_directory, root_location):
        raise ReadError(
            f"{empty_directory} is empty because the file system that {declaration.path} declares for "
            f"{declaration.mount_point} is not mounted"
        )


def list_files(
    location: str,
    pattern: str,
    data_server_count: int | None = None,
    report_empty_directory: ReportDirectory = lambda _: None,
) -> list[str]:
    """Return the sorted logical names under the storage root `location` that match a glob or equal a name.

    An entry that cannot be stat'ed is returned if it may be a match or contain one, so that opening it reports it.
    An HTTP root has no listing, and only names match there.
    `report_empty_directory` receives each directory without visible entries in which a glob looks for files, or for
    an ancestor of them. The mount point of an unmounted file system is such a directory, and raises `ReadError` if
    this machine declares it.
    """
    pattern = _remove_parent_components(location, pattern)
    join_location(location, pattern.replace("?", "*"))  # Refuses a pattern that leaves the root.
    if not is_url(location) and not os.path.isdir(location):
        raise ReadError(f"the storage root {location} is not an accessible directory")
    backend = get_backend(location)
    parts = [part for part in pattern.split("/") if part not in ("", ".")]
    if parts[-1:] == ["**"]:
        parts.append("*")
    literal_name = unescape_wildcards("/".join(parts))
    may_be_name = "*" not in remove_escapes(pattern) and not (is_xrootd_url(location) and "?" in pattern)
    if parts and may_be_name and backend.is_file(join_location(location, literal_name)):
        return [literal_name]
    if is_http_url(location) or not glob.has_magic(remove_escapes(pattern)):
        return []
    empty_directories = set[str]()
    names = _expand_glob(location, parts, data_server_count, empty_directories.add)
    for directory in sorted(empty_directories):
        if not is_url(location):
            _check_mount_point(join_location(location, directory), location)
        report_empty_directory(directory)
    return names


def _expand_glob(
    location: str, parts: list[str], data_server_count: int | None, report_empty_directory: ReportDirectory
) -> list[str]:
    backend, visited = get_backend(location), set[tuple[str, int]]()

    @functools.lru_cache(maxsize=MAX_DIRECTORY_DEPTH)
    def list_directory(directory: str) -> list[DirectoryEntry]:
        return backend.list_directory(join_location(location, directory), data_server_count)

    def find_empty_directory(directory: str) -> None:
        """Report `directory` or, if it does not exist, its closest existing ancestor, unless that has entries."""
        if any(not entry.name.startswith(".") for entry in list_directory(directory)):
            return
        parent, name = posixpath.split(directory)
        with contextlib.suppress(ReadError):  # A glob needs no permission to list the parent.
            if name and all(entry.name != name for entry in list_directory(parent)):
                return find_empty_directory(parent)
        report_empty_directory(directory)

    def has_file(directory: str, name: str) -> bool:
        if backend.is_file(file_location := join_location(location, posixpath.join(directory, name))):
            return True
        with contextlib.suppress(ReadError):
            find_empty_directory(directory)
        # A redirector caches the absence of a file, whereas a listing asks each data server.
        try:
            entries = list_directory(directory) if is_xrootd_url(location) else []
        except AccessDeniedError:  # As in a shell, a literal component needs no permission to list its directory.
            return backend.is_file(file_location, data_server_count)
        return any(entry.name == name and not entry.is_directory for entry in entries)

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
            entries = [
                entry
                for entry in list_directory(directory)
                if matches_part(entry.name, part) and not (part == "**" and entry.links_to_ancestor)
            ]
            find_empty_directory(directory)
            yield from (posixpath.join(directory, entry.name) for entry in entries if entry.is_directory is None)
            names = [posixpath.join(directory, entry.name) for entry in entries if entry.is_directory is (not is_last)]
        else:
            names = [posixpath.join(directory, part)] if not is_last or has_file(directory, part) else []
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
    try:
        names = list_files(f"{directory}/{parameters}", path[len(directory) + 1 :])
    except AccessDeniedError as error:
        raise ReadError(
            f"cannot find all matches of {strip_credentials(url)}: {error}; to search only the storage roots, "
            "use a pattern relative to them"
        ) from error
    return [f"{directory}/{name}{parameters}" for name in names]
