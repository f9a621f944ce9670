"""The files of a `run_local` call, described as the catalog would describe them."""

import contextlib
import glob
import os
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from msgspec.structs import replace

from livehist.catalog.file_lists import DatasetSpec, has_suffix, parse_dataset, parse_fileset
from livehist.catalog.friend_pairing import ListedFiles
from livehist.catalog.friends import attach_files
from livehist.catalog.manifests import assign_trees, combine_replicas, index_matches, list_uncompared_files
from livehist.catalog.selections import FilesByDataset
from livehist.errors import InvalidRequestError, ReadError, RegistrationError
from livehist.events.files import scan_file
from livehist.events.identity import awaits_hashing
from livehist.events.listing import expand_url, join_location, list_files
from livehist.events.wildcards import resolve_parent_directories
from livehist.file_service.patterns import has_wildcard_above, is_explicit_path, make_relative, prefer_literal_names
from livehist.model.catalog_messages import EXTERNAL_ROOT, MAX_CONCURRENT_URL_SCANS, Descriptions, ScanDepth
from livehist.model.chunks import Chunk
from livehist.model.files import FilePattern, FileRecord, is_url
from livehist.model.urls import strip_credentials

DEFAULT_DATASET = "local"

Patterns = str | os.PathLike[str] | Iterable[str | os.PathLike[str]]


def locate_file(name: str, root: str | None) -> str:
    """Return the absolute path or URL of the file with logical name `name`."""
    if is_url(name):
        return name
    return os.path.abspath(name) if root is None else join_location(root, name)


def locate_friends(chunk: Chunk, root: str | None) -> Chunk:
    """Give the chunk's friends and joined files replicas that are paths or URLs. A computed friend has a path."""
    parts = (
        part if part.file.alignment else replace(part, file=_locate_record(part.file, root))
        for part in chunk.file.friends
    )
    return replace(chunk, file=replace(chunk.file, friends=tuple(parts)))


def _locate_record(file: FileRecord, root: str | None) -> FileRecord:
    return replace(file, replicas=(locate_file(file.replicas[0], root),))


def _expand_local_glob(pattern: str) -> list[str]:
    """`glob.glob` would omit unreadable directories and broken symbolic links without an error."""
    directory = os.path.dirname(pattern)
    while glob.has_magic(directory):
        directory = os.path.dirname(directory)
    names = (
        list_files(directory or ".", pattern[len(directory) :].lstrip("/")) if os.path.isdir(directory or ".") else []
    )
    return [os.path.join(directory, name) for name in names]


def _expand_pattern(pattern: str, root: str | None) -> list[str]:
    if root is not None and is_url(root):
        relative_patterns = make_relative(pattern, root) if is_url(pattern) else [pattern]
        if (names := [name for item in relative_patterns for name in list_files(root, item)]) or not is_url(pattern):
            urls = expand_url(pattern) if is_url(pattern) and has_wildcard_above(pattern, root) else []
            return names + [url for url in urls if not make_relative(url, root)]
    if is_url(pattern):
        return expand_url(pattern)
    logical_pattern, pattern = pattern, resolve_parent_directories(os.path.expanduser(pattern))
    is_path = is_explicit_path(logical_pattern)
    may_be_name = not pattern.startswith(("/", "../")) and not (is_path and _expand_local_glob(pattern))
    if root is not None and may_be_name and (names := list_files(root, logical_pattern)):
        return names
    paths = [pattern] if os.path.isfile(pattern) else _expand_local_glob(pattern)
    names = paths if root is None else [os.path.relpath(path, root) for path in paths]
    if root is not None and any(name.startswith("../") for name in names):
        raise InvalidRequestError(f"pattern {pattern!r} matches files outside root={root!r}")
    return names


def _match_patterns(patterns: list[FilePattern], root: str | None) -> list[tuple[int, str]]:
    """Return (index of the pattern, logical name) for each match."""
    name_by_location: dict[str, str] = {}
    matches = []
    for index, item in enumerate(patterns):
        if not (names := prefer_literal_names(item.pattern, _expand_pattern(item.pattern, root))):
            raise RegistrationError(f"pattern {strip_credentials(item.pattern)!r} matches no file")
        matches += [(index, name_by_location.setdefault(locate_file(name, root), name)) for name in names]
    return matches


def _list_files(patterns: list[FilePattern], files: list[FileRecord], root: str | None) -> ListedFiles:
    return ListedFiles(patterns, files, index_matches(len(patterns), _match_patterns(patterns, root), files))


def parse_paths(paths: Patterns | Mapping[str, Any], tree: str) -> dict[str, DatasetSpec]:
    """A mapping, or the path of a JSON file, has one entry per data set."""
    if isinstance(paths, Mapping) or has_suffix(paths, ".json"):
        return parse_fileset(paths, tree)
    return {DEFAULT_DATASET: parse_dataset(DEFAULT_DATASET, paths, tree)}


def index_file(location: str, file: FileRecord, index_directory: str) -> None:
    """Build and store the index of `file` if `describe_datasets` has left it for its first use."""
    if awaits_hashing(file.revisions):
        with contextlib.suppress(ReadError):  # The chunk reports it.
            scan_file(location, file.name, file.tree, index_directory, ScanDepth.INDEX)


def _describe_files(trees: Mapping[str, str], root: str | None, index_directory: str) -> dict[str, Descriptions]:
    def describe_file(name: str, depth: ScanDepth = ScanDepth.HEADER) -> FileRecord:
        return scan_file(locate_file(name, root), name, trees[name], index_directory, depth)[0]

    with ThreadPoolExecutor(MAX_CONCURRENT_URL_SCANS) as pool:
        files = list(pool.map(describe_file, trees))
        names = [name for name, _ in list_uncompared_files({EXTERNAL_ROOT: Descriptions(files)})[EXTERNAL_ROOT]]
        files += pool.map(lambda name: describe_file(name, ScanDepth.CONTENT), names)
    return {EXTERNAL_ROOT: Descriptions(list({file.name: file for file in files}.values()))}


def describe_datasets(
    datasets: Mapping[str, DatasetSpec], root: str | None, index_directory: str, allow_duplicates: bool
) -> FilesByDataset:
    """Return each data set's files. A logical name is relative to `root` or, without one, the path as given."""
    files_by_dataset = {}
    for dataset, specification in datasets.items():
        try:
            trees = assign_trees(specification.patterns, _match_patterns(specification.patterns, root))
            descriptions = _describe_files(trees, root, index_directory)
        except ReadError as error:
            raise RegistrationError(str(error)) from error
        files_by_dataset[dataset] = combine_replicas(descriptions, allow_duplicates)
    return files_by_dataset


def attach_existing_friends(
    datasets: Mapping[str, DatasetSpec],
    files_by_dataset: FilesByDataset,
    friends: Mapping[str, Patterns],
    tree: str,
    root: str | None,
    index_directory: str,
) -> FilesByDataset:
    if len(files_by_dataset) != 1:
        raise InvalidRequestError(f"friends with patterns need one data set, not {len(files_by_dataset)}")
    ((dataset, files),) = files_by_dataset.items()
    specifications = {name: parse_dataset(name, patterns, tree) for name, patterns in friends.items()}
    for name, friend_files in describe_datasets(specifications, root, index_directory, allow_duplicates=True).items():
        friend = _list_files(specifications[name].patterns, friend_files, root)
        files = attach_files(_list_files(datasets[dataset].patterns, files, root), name, friend)
    return {dataset: files}
