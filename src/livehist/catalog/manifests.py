"""The rules that turn what the storage roots report into a data set's file list."""

import glob
import posixpath
import re
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from livehist.errors import RegistrationError
from livehist.events.identity import (
    awaits_hashing,
    drop_stamp_revision,
    get_checksum_scope,
    has_content_revision,
    have_conflict,
)
from livehist.model.catalog_messages import EXTERNAL_ROOT, Descriptions, Listing
from livehist.model.files import FilePattern, FileRecord, is_url
from livehist.model.urls import strip_credentials

MAX_FILE_COUNT = 1_000_000
MAX_REPORTED_PROBLEMS = 50
NAME_HASH_BYTES = 6

_ROOT_SUFFIX = re.compile(r"\.root(\.\d+)?(#[\w-]+)?$")


def truncate_problems(problems: list[str], limit: int) -> list[str]:
    return problems if len(problems) <= limit else [*problems[:limit], f"and {len(problems) - limit} more problems"]


def raise_problems(problems: list[str]) -> None:
    """Raise `RegistrationError` with one line per problem, unless `problems` is empty."""
    if problems:
        raise RegistrationError("\n".join(truncate_problems(problems, MAX_REPORTED_PROBLEMS)))


def _suggest_pattern(pattern: str, listings: Mapping[str, Listing]) -> str:
    if glob.has_magic(pattern) and not all(listing.supports_globs for listing in listings.values()):
        return "; HTTP has no directory listing, so name each file that is only under an HTTP root"
    return "" if "." in pattern or "*" in pattern else f"; for a directory, use '{pattern}/**/*.root'"


def list_unmatched_patterns(patterns: Sequence[FilePattern], listings: Mapping[str, Listing]) -> list[str]:
    matched_indexes = {index for listing in listings.values() for index, _ in listing.matches}
    return [
        f"pattern {strip_credentials(item.pattern)!r} matches no file under any storage root"
        + _suggest_pattern(strip_credentials(item.pattern), listings)
        for index, item in enumerate(patterns)
        if index not in matched_indexes
    ]


def assign_trees(patterns: Sequence[FilePattern], matches: Sequence[tuple[int, str]]) -> dict[str, str]:
    """Return the tree of each logical name in `matches`. A file must have one tree."""
    tree_by_name: dict[str, str] = {}
    conflicts = {}
    for index, name in matches:
        tree = patterns[index].tree
        if tree_by_name.setdefault(name, tree) != tree:
            conflicts[name] = f"{name} is listed with two trees, {tree_by_name[name]!r} and {tree!r}"
    problems = []
    if len(tree_by_name) > MAX_FILE_COUNT:
        problems.append(f"the patterns match {len(tree_by_name)} files; the limit is {MAX_FILE_COUNT} per data set")
    raise_problems([*problems, *conflicts.values()])
    return tree_by_name


def index_matches(
    pattern_count: int, matches: Iterable[tuple[int, str]], files: Sequence[FileRecord]
) -> list[list[int]]:
    """Return, for each pattern, the indexes in `files` of its `matches`."""
    index_by_name = {name: index for index, file in enumerate(files) for _, name in list_replicas(file)}
    file_indexes: list[set[int]] = [set() for _ in range(pattern_count)]
    for pattern_index, name in matches:
        if name in index_by_name:
            file_indexes[pattern_index].add(index_by_name[name])
    return list(map(sorted, file_indexes))


def _have_equal_content(first: FileRecord, second: FileRecord) -> bool:
    identities = {(file.size, file.entry_count, file.fingerprint) for file in (first, second)}
    return len(identities) == 1 and not have_conflict(first.revisions, second.revisions)


def _format_size(file: FileRecord) -> str:
    return f"{file.size} bytes, {file.entry_count} entries"


def list_read_problems(descriptions_by_root: Mapping[str, Descriptions]) -> list[str]:
    return [problem for descriptions in descriptions_by_root.values() for problem in descriptions.problems]


def _list_unreadable_replicas(
    files_by_root: Mapping[str, list[tuple[str, str]]], descriptions_by_root: Mapping[str, Descriptions]
) -> set[tuple[str, str]]:
    """Return each (logical name, tree) that lacks a description from any root that lists it."""
    return set().union(
        *(
            set(files_by_root[root]) - {(file.name, file.tree) for file in descriptions.files}
            for root, descriptions in descriptions_by_root.items()
        )
    )


def select_readable_files(
    files_by_root: Mapping[str, list[tuple[str, str]]], descriptions_by_root: Mapping[str, Descriptions]
) -> list[FilePattern]:
    """Return a literal pattern for each (logical name, tree) that has a description from every root that lists it."""
    files = set().union(*files_by_root.values()) - _list_unreadable_replicas(files_by_root, descriptions_by_root)
    return [FilePattern(name if is_url(name) else glob.escape(name), tree) for name, tree in sorted(files)]


def omit_unreadable_files(
    files_by_root: Mapping[str, list[tuple[str, str]]], descriptions_by_root: Mapping[str, Descriptions]
) -> dict[str, Descriptions]:
    """Remove the problems, and each file that has an unreadable replica among `files_by_root`."""
    omitted = _list_unreadable_replicas(files_by_root, descriptions_by_root)
    return {
        root: Descriptions([file for file in item.files if (file.name, file.tree) not in omitted])
        for root, item in descriptions_by_root.items()
    }


def list_uncompared_files(descriptions_by_root: Mapping[str, Descriptions]) -> dict[str, list[tuple[str, str]]]:
    """Return, by root, each unhashed (logical name, tree) that may be a replica or a duplicate of another file.

    Files that all have their storage's checksum, of one algorithm, are compared by that.
    """
    files = [file for item in descriptions_by_root.values() for file in item.files]
    counts = Counter(file.fingerprint for file in files)
    scope_counts = Counter((file.fingerprint, get_checksum_scope(file.revisions)) for file in files)

    def needs_hash(file: FileRecord) -> bool:
        if scope := get_checksum_scope(file.revisions):
            return scope_counts[file.fingerprint, scope] < counts[file.fingerprint]
        return counts[file.fingerprint] > 1 and awaits_hashing(file.revisions)

    return {
        root: [(file.name, file.tree) for file in item.files if needs_hash(file)]
        for root, item in descriptions_by_root.items()
    }


def _find_duplicates(files: Sequence[FileRecord]) -> list[str]:
    problems = []
    originals_by_fingerprint: dict[bytes, list[FileRecord]] = {}
    for file in files:
        originals = originals_by_fingerprint.setdefault(file.fingerprint, [])
        if original := next((other for other in originals if _have_equal_content(file, other)), None):
            problems.append(f"{file.name} is a copy of {original.name}; set allow_duplicates to count its events twice")
        elif file.entry_count or _ROOT_SUFFIX.search(file.name):  # Empty Parquet files have no UUID.
            originals.append(file)
    return problems


def assign_public_names(files: Sequence[FileRecord]) -> list[FileRecord]:
    """Return `files` sorted by their names without credentials.

    URLs that differ only in those get a hash of their content, so that a name means the same file in every scan.
    """
    names = [strip_credentials(file.name) for file in files]
    total_counts, seen_counts, renamed_files = Counter(names), Counter[str](), []
    for name, file in zip(names, files, strict=True):
        if total_counts[name] > 1:
            name = f"{name}#{file.fingerprint[:NAME_HASH_BYTES].hex()}"
        seen_counts[name] += 1
        renamed_files.append(replace(file, name=name if seen_counts[name] == 1 else f"{name}-{seen_counts[name]}"))
    return sorted(renamed_files, key=lambda file: file.name)


def combine_replicas(descriptions_by_root: Mapping[str, Descriptions], allow_duplicates: bool) -> list[FileRecord]:
    """Return one record per logical name, sorted, with its replicas. Raises `RegistrationError`."""
    problems = list_read_problems(descriptions_by_root)
    file_by_name: dict[str, FileRecord] = {}
    for root in sorted(descriptions_by_root):
        for file in descriptions_by_root[root].files:
            first = file_by_name.get(file.name)
            if first is None:
                file_by_name[file.name] = replace(file, replicas=(file.name if root == EXTERNAL_ROOT else root,))
            elif _have_equal_content(first, file):
                revisions = tuple(dict.fromkeys(first.revisions[:-1] + file.revisions))  # Both end with the content's.
                file_by_name[file.name] = replace(first, replicas=(*first.replicas, root), revisions=revisions)
            else:
                problems.append(
                    f"the content of {file.name} differs between storage roots {first.replicas[0]} "
                    f"({_format_size(first)}) and {root} ({_format_size(file)})"
                )
    files = assign_public_names([file_by_name[name] for name in sorted(file_by_name)])
    raise_problems(sorted(problems) + ([] if allow_duplicates else _find_duplicates(files)))
    return files


def inherit_revisions(previous_files: Sequence[FileRecord], files: Sequence[FileRecord]) -> list[FileRecord]:
    """A stamp may survive a modification. It must then not link the new content to the friends of the old."""
    previous_by_name = {file.name: file for file in previous_files if has_content_revision(file.revisions)}

    def update_file(file: FileRecord) -> FileRecord:
        if (previous := previous_by_name.get(file.name)) is None or not has_content_revision(file.revisions):
            return file
        if not _have_equal_content(previous, file):
            return drop_stamp_revision(file)
        revisions = dict.fromkeys(previous.revisions + drop_stamp_revision(file).revisions)  # It may add a hash.
        return replace(file, revisions=tuple(revisions))

    return list(map(update_file, files))


def list_replicas(file: FileRecord) -> list[tuple[str, str]]:
    """Return (storage root, name under that root) for each replica."""
    return [(EXTERNAL_ROOT, replica) if is_url(replica) else (replica, file.name) for replica in file.replicas]


def find_missing_directories(
    previous_files: Sequence[FileRecord], files: Sequence[FileRecord], scanned_roots: Collection[str]
) -> list[str]:
    """Return a message for each directory that held a file that `files` lacks, and now holds none of `files`.

    An unmounted file system has this effect, whether its mount point is a storage root or is inside one.
    """

    def list_directories(file: FileRecord) -> list[tuple[str, str]]:
        return [(root, posixpath.dirname(strip_credentials(name))) for root, name in list_replicas(file)]

    names = {file.name for file in files}
    if not (lost_files := [file for file in previous_files if file.name not in names]):
        return []
    directories = {directory for file in files for directory in list_directories(file)}
    lost_names = {
        directory: strip_credentials(file.name) for file in lost_files for directory in list_directories(file)
    }
    return [
        f"{name} and all other files of its directory have disappeared{f' from storage root {root}' if root else ''}; "
        "mount the storage, or refresh the data set with allow_missing to drop them"
        for (root, directory), name in sorted(lost_names.items())
        if root in scanned_roots and (root, directory) not in directories
    ]


def find_changes(files: Sequence[FileRecord], descriptions_by_root: Mapping[str, Descriptions]) -> list[str]:
    """Return a message for each described replica that is unreadable or differs from its record in `files`."""
    expected_by_name = {name: file for file in files for _, name in list_replicas(file)}
    problems = list_read_problems(descriptions_by_root)
    for root, descriptions in descriptions_by_root.items():
        origin = "" if root == EXTERNAL_ROOT else f" in storage root {root}"
        problems += [
            f"{expected.name}{origin} has changed (registered: {_format_size(expected)}; now: {_format_size(file)})"
            for file in descriptions.files
            if not _have_equal_content(file, expected := expected_by_name[file.name])
        ]
    return sorted(problems)
