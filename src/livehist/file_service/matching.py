"""A scanner's listing: the files under one storage root that a request's patterns match."""

import contextlib
import functools
import glob
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from livehist.errors import ReadError
from livehist.events.backends.interface import AccessDeniedError, get_backend
from livehist.events.listing import expand_url, list_files
from livehist.events.wildcards import remove_escapes, resolve_parent_directories, translate_brackets, unescape_wildcards
from livehist.file_service.patterns import has_wildcard_above, is_absolute, make_relative
from livehist.model.catalog_messages import MAX_CONCURRENT_URL_SCANS, Listing
from livehist.model.derived import STORE_VERSION_FILE, is_derived_root
from livehist.model.files import StorageRoot, is_url
from livehist.model.urls import split_parameters, strip_credentials


def _has_visible_entries(directory: str) -> bool:
    with contextlib.suppress(PermissionError), os.scandir(directory) as entries:
        return any(not entry.name.startswith(".") for entry in entries)
    return False


def _has_directory(url: str, data_server_count: int | None) -> bool:
    """A server lists an absent directory like an empty one, so its parent decides."""
    path, parameters = split_parameters(url)
    parent, _, name = path.rstrip("/").rpartition("/")
    if parent.count("/") < 2:  # It is the server's root directory.
        return True
    with contextlib.suppress(ReadError):  # The parent may be above the exported path.
        return any(
            item.name == name for item in get_backend(url).list_directory(f"{parent}/{parameters}", data_server_count)
        )
    return True


def match_patterns(root: StorageRoot | None, patterns: list[str]) -> Listing:
    """`root` is None for URLs that are under no storage root. The caller sets the listing's `batch_size`."""
    if root is None:
        return Listing([(index, name) for index, url in enumerate(patterns) for name in expand_url(url)], 0)
    is_local = not is_url(root.location)
    location = os.path.abspath(root.location) if is_local else root.location
    if is_local and not os.path.isdir(location):
        raise ReadError(f"{location} is not a directory")
    resolve_links, empty_directories = functools.cache(os.path.realpath), set[str]()

    def align_spellings(pattern: str) -> tuple[str, str]:
        """Return the absolute `pattern` and the root, with their symbolic links resolved if they differ otherwise."""
        if not is_local or is_url(pattern) or make_relative(pattern := resolve_parent_directories(pattern), location):
            return pattern, location
        directory, base_name = os.path.split(pattern)
        return f"{resolve_links(directory)!s}/{base_name}", str(resolve_links(location))

    @functools.cache
    def is_private(directory: str) -> bool:
        """A storage root may contain the derived store of this node, or of another on a shared file system."""
        if not is_local or is_derived_root(root.name):
            return False
        path = Path(location, directory).resolve()
        return any(os.path.exists(parent / STORE_VERSION_FILE) for parent in path.parents[:2])

    def list_names(pattern: str) -> list[str]:
        names = list_files(location, pattern, root.data_server_count, empty_directories.add)
        return [name for name in names if not is_private(os.path.dirname(name))]

    def list_permitted_names(pattern: str, is_named_replica: bool) -> list[str]:
        """A user need not have access to every replica. A glob that is denied might have further matches."""
        try:
            return list_names(pattern)
        except AccessDeniedError as error:
            if not root.has_user_credentials:
                raise
            if glob.has_magic(remove_escapes(pattern)):
                remedy = (
                    "" if is_named_replica else "; an absolute path or a URL would search only its own storage root"
                )
                raise ReadError(f"{error}{remedy}") from error
            if is_named_replica:
                return [unescape_wildcards(pattern)]  # Opening it reports the denial.
            listing.denial = str(error)
            return []

    def match_pattern(pattern: str) -> tuple[list[str], list[str]]:
        """Return the logical names, and the items for `Listing.outside_matches`."""
        if not is_absolute(pattern):
            return list_permitted_names(pattern, False), []
        pattern, prefix = align_spellings(spelling := pattern)
        listing.has_resolved_links |= pattern != spelling
        names = [name for item in make_relative(pattern, prefix) for name in list_permitted_names(item, True)]
        if not names or not has_wildcard_above(pattern, prefix):
            return names, []
        if not is_local:  # The node's credentials are only for its storage root.
            return names, [pattern]
        paths = (path for path in glob.iglob(translate_brackets(pattern), recursive=True) if os.path.isfile(path))
        return names, [
            path for path in paths if not (path.startswith(f"{prefix}/") or is_private(os.path.dirname(path)))
        ]

    listing = Listing([], 0, has_only_replicas=root.has_only_replicas)
    with ThreadPoolExecutor(MAX_CONCURRENT_URL_SCANS) as pool:
        results = map(match_pattern, patterns) if is_local else pool.map(match_pattern, patterns)
        for index, (names, outside_locations) in enumerate(results):
            listing.matches += [(index, name) for name in names]
            listing.outside_matches += [(index, item) for item in outside_locations]
    if "" in empty_directories and not is_local and not _has_directory(location, root.data_server_count):
        raise ReadError(f"{strip_credentials(location)} does not exist")
    listing.empty_directories = sorted(empty_directories)
    if not is_derived_root(root.name):
        listing.is_populated = bool(listing.matches) or (is_local and _has_visible_entries(location))
    return listing
