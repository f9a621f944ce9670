"""The rules that turn what the storage roots report into a data set's file list."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from livehist.errors import RegistrationError
from livehist.model.catalog_messages import EXTERNAL_ROOT, Descriptions
from livehist.model.files import FilePattern, FileRecord

MAX_FILE_COUNT = 1_000_000
MAX_REPORTED_PROBLEMS = 50


def truncate_problems(problems: list[str], limit: int) -> list[str]:
    return problems if len(problems) <= limit else [*problems[:limit], f"and {len(problems) - limit} more problems"]


def raise_problems(problems: list[str]) -> None:
    """Raise `RegistrationError` with one line per problem, unless `problems` is empty."""
    if problems:
        raise RegistrationError("\n".join(truncate_problems(problems, MAX_REPORTED_PROBLEMS)))


def assign_trees(patterns: Sequence[FilePattern], matches: Sequence[tuple[int, str]]) -> dict[str, str]:
    """Return the tree of each logical name in `matches`. Every pattern must match, and a file has one tree."""
    tree_by_name: dict[str, str] = {}
    conflicts = {}
    for index, name in matches:
        tree = patterns[index].tree
        if tree_by_name.setdefault(name, tree) != tree:
            conflicts[name] = f"{name} is listed with two trees, {tree_by_name[name]!r} and {tree!r}"
    matched_indexes = {index for index, _ in matches}
    problems = [
        f"pattern {item.pattern!r} matches no file under any storage root"
        for index, item in enumerate(patterns)
        if index not in matched_indexes
    ]
    if len(tree_by_name) > MAX_FILE_COUNT:
        problems.append(f"the patterns match {len(tree_by_name)} files; the limit is {MAX_FILE_COUNT} per data set")
    raise_problems([*problems, *conflicts.values()])
    return tree_by_name


def _get_identity(file: FileRecord) -> tuple[int, int, bytes]:
    return file.size, file.entry_count, file.fingerprint


def _format_identity(file: FileRecord) -> str:
    return f"{file.size} bytes, {file.entry_count} entries, fingerprint {file.fingerprint.hex()}"


def _list_read_problems(descriptions_by_root: Mapping[str, Descriptions]) -> list[str]:
    return [problem for descriptions in descriptions_by_root.values() for problem in descriptions.problems]


def _find_duplicates(files: Sequence[FileRecord]) -> list[str]:
    name_by_identity: dict[tuple[int, int, bytes], str] = {}
    return [
        f"{file.name} is a copy of {original}; pass allow_duplicates=True to count its events twice"
        for file in files
        if file.entry_count and (original := name_by_identity.setdefault(_get_identity(file), file.name)) != file.name
    ]


def combine_replicas(descriptions_by_root: Mapping[str, Descriptions], allow_duplicates: bool) -> list[FileRecord]:
    """Return one record per logical name, sorted, with its replicas. Raises `RegistrationError`."""
    problems = _list_read_problems(descriptions_by_root)
    file_by_name: dict[str, FileRecord] = {}
    for root in sorted(descriptions_by_root):
        for file in descriptions_by_root[root].files:
            first = file_by_name.get(file.name)
            if first is None:
                file_by_name[file.name] = replace(file, replicas=(file.name if root == EXTERNAL_ROOT else root,))
            elif _get_identity(first) == _get_identity(file):
                file_by_name[file.name] = replace(first, replicas=(*first.replicas, root))
            else:
                problems.append(
                    f"{file.name} differs between storage roots {first.replicas[0]} ({_format_identity(first)}) "
                    f"and {root} ({_format_identity(file)})"
                )
    files = [file_by_name[name] for name in sorted(file_by_name)]
    raise_problems(sorted(problems) + ([] if allow_duplicates else _find_duplicates(files)))
    return files


def find_changes(files: Sequence[FileRecord], descriptions_by_root: Mapping[str, Descriptions]) -> list[str]:
    """Return a message for each described replica that is unreadable or differs from its record in `files`."""
    expected_by_name = {file.name: file for file in files}
    problems = _list_read_problems(descriptions_by_root)
    for root, descriptions in descriptions_by_root.items():
        origin = "" if root == EXTERNAL_ROOT else f" in storage root {root}"
        problems += [
            f"{file.name}{origin} changed from ({_format_identity(expected)}) to ({_format_identity(file)})"
            for file in descriptions.files
            if _get_identity(file) != _get_identity(expected := expected_by_name[file.name])
        ]
    return sorted(problems)
