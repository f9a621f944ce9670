"""Applies `entries=` and `friends=` to the files of a query. The cluster and `run_local` share this."""

import operator
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Any

from msgspec.structs import replace
from pyroaring import BitMap

from livehist.catalog.computed_friends import ComputedFriend
from livehist.errors import InvalidRequestError
from livehist.model.derived import check_target_name
from livehist.model.derived_values import SelectedEntries
from livehist.model.entries import (
    MAX_ENTRY_COUNT,
    NO_ENTRIES,
    FileSelection,
    SharedFiles,
    encode_entries,
    find_shared_files,
)
from livehist.model.files import FileRecord, get_fingerprint
from livehist.model.partitions import list_type_examples
from livehist.model.queries import QueryOptions
from livehist.model.view import SharedEventRange

FilesByDataset = dict[str, list[FileRecord]]

# The `content_key` of a selection that only states that its data set had the file when the entries were selected.
UNSELECTED_KEY = b"unselected"


def parse_friend_names(friends: str | Iterable[str]) -> list[str]:
    names = [friends] if isinstance(friends, str) else friends
    return list(dict.fromkeys(check_target_name("each of friends", name) for name in names))


def _add_unselected_files(selections: list[FileSelection], shared_files: SharedFiles) -> list[FileSelection]:
    keys = sorted(shared_files.difference(item[:2] for item in selections))
    return selections + [FileSelection(*key, UNSELECTED_KEY, NO_ENTRIES) for key in keys]


def parse_entries(entries: Iterable[Any]) -> list[FileSelection]:
    if isinstance(entries, SelectedEntries):
        return _add_unselected_files(entries.selections, entries.shared_files)
    entries_by_file, shared_file_sets = defaultdict[tuple[str, str], BitMap](BitMap), dict[int, SharedFiles]()
    try:
        for item in [entries] if hasattr(entries, "stop") else entries:
            dataset, file, start, stop, *_ = item
            if isinstance(item, SharedEventRange):
                shared_file_sets[id(item.shared_files)] = item.shared_files
            if not 0 <= operator.index(start) <= operator.index(stop) <= MAX_ENTRY_COUNT:
                raise ValueError(f"[{start}, {stop}) is not a range of entries")
            entries_by_file[str(dataset), str(file)].add_range(start, stop)
    except (TypeError, ValueError) as error:
        raise InvalidRequestError(f"entries must be a view's EntryList output or EventRanges: {error}") from None
    selections = [FileSelection(*key, b"", encode_entries(bitmap)) for key, bitmap in entries_by_file.items()]
    return _add_unselected_files(selections, frozenset().union(*shared_file_sets.values()))


def _join_entries(name: str, selections: Sequence[FileSelection]) -> BitMap:
    try:
        return BitMap().union(*(BitMap.deserialize(item.entries) for item in selections))
    except (ValueError, IndexError) as error:
        raise InvalidRequestError(f"the entries of {name} are malformed: {error}") from None


def _restrict_file(file: FileRecord, selections: Sequence[FileSelection]) -> FileRecord | None:
    entries = _join_entries(file.name, selections)
    if not entries:
        return file if selections and not file.entry_count else None
    if any(item.content_key not in (b"", *file.list_content_keys()) for item in selections):
        raise InvalidRequestError(
            f"{file.name} has changed since its entries were selected, or is a copy that was not compared"
        )
    if entries.max() >= file.entry_count:
        raise InvalidRequestError(f"entries has entry {entries.max()}, but {file.name} has only {file.entry_count}")
    return replace(file, entries=encode_entries(entries))


def _match_content(file: FileRecord, candidates: list[FileSelection]) -> list[FileSelection]:
    """Without a certain match, `candidates` may be of a copy. Return them to be refused, not omitted."""
    return [item for item in candidates if item.content_key in file.list_content_keys()] or candidates


def _refuse_moved_files(dataset: str, unmatched_files: list[FileRecord], omitted_items: list[FileSelection]) -> None:
    """Each data set of a list may have its own cut, so a file's entries do not apply within another of them."""
    names, fingerprints = {file.name for file in unmatched_files}, {file.fingerprint for file in unmatched_files}
    for item in omitted_items:
        is_moved = item.file in names or get_fingerprint(item.content_key) in fingerprints
        if is_moved and _join_entries(item.file, [item]):
            raise InvalidRequestError(
                f"entries names {item.file} of data set {item.dataset!r}, but the query has that file in {dataset!r}, "
                f"where entries does not name it. If {dataset!r} has gained the file, give that data set a new name; "
                "if both always had it, query both, or pass ranges, which do not detect a changed file: "
                f"[item for item in entries if item.dataset == {dataset!r}]"
            )


def select_entries(files_by_dataset: FilesByDataset, selections: Sequence[FileSelection]) -> FilesByDataset:
    """Keep the files that have selected entries. In a data set that `selections` do not name, match them by content."""
    unselected_keys = {item[:2] for item in selections if item.content_key == UNSELECTED_KEY}
    selections = [item for item in selections if item.content_key != UNSELECTED_KEY]
    shared_files = find_shared_files(files_by_dataset)
    by_name = defaultdict[tuple[str, str], list[FileSelection]](list)
    by_fingerprint = defaultdict[bytes, list[FileSelection]](list)
    for item in selections:
        by_name[item.dataset, item.file].append(item)
        by_fingerprint[get_fingerprint(item.content_key)].append(item)
    named_datasets = {item.dataset for item in selections} | {dataset for dataset, _ in unselected_keys}
    named_files = {item.file for item in selections}
    omitted_items = [item for item in selections if item.dataset not in files_by_dataset]
    result, matched_keys, has_unmatched_file = {}, set[tuple[str, str]](), False
    for dataset, files in files_by_dataset.items():
        is_named = dataset in named_datasets
        matches = [
            by_name.pop((dataset, file.name), [])
            if is_named
            else _match_content(file, by_fingerprint[file.fingerprint])
            for file in files
        ]
        has_match = any(matches)
        unmatched_files = [
            file
            for file, items in zip(files, matches, strict=True)
            if not items and (dataset, file.name) not in unselected_keys
            if file.entry_count or file.name in named_files or not has_match  # An empty file usually has no chunk.
        ]
        if is_named and unmatched_files:
            _refuse_moved_files(dataset, unmatched_files, omitted_items)
        result[dataset] = list(filter(None, map(_restrict_file, files, matches)))
        examples = list(list_type_examples(files, result[dataset])) or ([] if result[dataset] else files[:1])
        result[dataset] += [replace(file, entries=NO_ENTRIES) for file in examples]  # See also `empty_inputs`.
        kept_names = {file.name for file in result[dataset]}
        result[dataset] += [
            replace(file, entries=NO_ENTRIES)
            for file in files
            if (dataset, file.name) in shared_files and file.name not in kept_names
        ]
        matched_keys.update((item.dataset, item.file) for items in matches for item in items)
        has_unmatched_file |= not is_named and bool(unmatched_files)
    matched_datasets = {dataset for dataset, _ in matched_keys}
    # The empty file name marks a data set that had no chunks, so none of its files can match.
    is_related = bool(matched_keys) or all((dataset, "") in unselected_keys for dataset in files_by_dataset)
    for (dataset, name), items in by_name.items():
        # The query may omit a whole data set, unless one of its files may be a changed or renamed file of that one.
        is_omitted = (dataset, name) not in matched_keys and (dataset in matched_datasets or has_unmatched_file)
        if dataset in files_by_dataset or not is_related or (is_omitted and _join_entries(name, items)):
            raise InvalidRequestError(
                f"entries names {name} of data set {dataset!r}, which the query does not have, or which has changed"
            )
    return result


def attach_friends(
    dataset: str, files: list[FileRecord], friends: Sequence[ComputedFriend], options: QueryOptions
) -> list[FileRecord]:
    """Return the `files` of `dataset` with the friends' parts for the entries that a query with `options` reads."""
    chunks = options.build_plan({"": files}).chunks if friends else []
    stop_by_name = {chunk.file.name: chunk.stop for chunk in sorted(chunks, key=operator.attrgetter("rank"))}
    for friend in friends:
        files = friend.attach_parts(dataset, files, stop_by_name)
    return files
