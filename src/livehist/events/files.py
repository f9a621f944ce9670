"""Finding files under a storage root, and describing them for the catalog."""

import fnmatch
import functools
import glob
import os
import posixpath
import re
from collections.abc import Iterator

from livehist.errors import InvalidRequestError, ReadError
from livehist.events.backends.interface import DirectoryEntry, get_backend
from livehist.events.formats.interface import ReadRanges, SourceFile
from livehist.events.formats.parser import build_index, read_cluster_boundaries
from livehist.events.identity import drop_stamp_revision
from livehist.events.index.file_index import FileIndex
from livehist.events.index.store import StoredIndex, decode_record
from livehist.events.sources import BuildIndex, FileSource, join_location
from livehist.model.catalog_messages import ScanDepth
from livehist.model.files import FileRecord, is_url
from livehist.model.urls import has_wildcards, is_http_url, is_xrootd_url, split_parameters, strip_credentials

MAX_DIRECTORY_DEPTH = 32

_ESCAPED_WILDCARD = re.compile(r"\[([*?[])]")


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
    visited: set[tuple[str, int]] = set()

    @functools.lru_cache(maxsize=MAX_DIRECTORY_DEPTH)
    def list_directory(directory: str) -> list[DirectoryEntry]:
        return backend.list_directory(join_location(location, directory), data_server_count)

    def match_parts(directory: str, index: int) -> Iterator[str]:
        if (directory, index) in visited:
            return
        visited.add((directory, index))
        if max(index, directory.count("/")) >= MAX_DIRECTORY_DEPTH:
            raise InvalidRequestError(
                f"{pattern!r} descends more than {MAX_DIRECTORY_DEPTH} levels under {strip_credentials(location)}"
            )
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


def scan_file(
    location: str,
    name: str,
    tree: str,
    index_directory: str | None,
    depth: ScanDepth,
    indexer: BuildIndex | None = None,
) -> tuple[FileRecord, StoredIndex]:
    """Identify the file at `location` and store its basket index. With `indexer`, the file is not parsed."""

    def index_file(read_ranges: ReadRanges, size: int, fingerprint: bytes) -> FileIndex:
        return build_index(SourceFile(read_ranges, size, strip_credentials(location)), tree, fingerprint)

    def read_boundaries(read_ranges: ReadRanges, size: int) -> tuple[int, ...]:
        return read_cluster_boundaries(SourceFile(read_ranges, size, strip_credentials(location)), tree)

    source = FileSource(
        location,
        tree,
        index_directory,
        depth=depth,
        build_index=indexer or index_file,
        read_boundaries=read_boundaries if depth is ScanDepth.HEADER else None,
    )
    source.close()
    boundaries = (decode_record(source.identity.index, FileIndex) or source.identity).cluster_boundaries
    file = FileRecord(
        name=name,
        tree=tree,
        size=source.handle.size,
        entry_count=boundaries[-1],
        fingerprint=source.identity.fingerprint,
        cluster_boundaries=tuple(dict.fromkeys(boundaries)),
        revisions=source.list_revisions(),
    )
    return file, source.identity


def describe_file(
    location: str, name: str, tree: str, index_directory: str | None, *, indexer: BuildIndex | None = None
) -> FileRecord:
    """Scan and hash the file at `location`. Return a record that is equal for all of its copies."""
    return drop_stamp_revision(scan_file(location, name, tree, index_directory, ScanDepth.CONTENT, indexer)[0])
