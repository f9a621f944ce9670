"""Pairs the existing files of a friend with those of a data set: by evidence or by explicit order, never by a sort."""

import itertools
import posixpath
import re
from collections import Counter
from collections.abc import Callable, Hashable, Sequence
from typing import NamedTuple

from livehist.catalog.manifests import raise_problems
from livehist.errors import RegistrationError
from livehist.file_service.patterns import is_literal_match
from livehist.model.files import FilePattern, FileRecord, is_url

_TOKEN = re.compile(r"0*(\d+)|([^\W\d_]+)")  # A number without its leading zeros, or a word.


def _get_given_name(file: FileRecord) -> str:
    """The hash in `URL#HASH` is no evidence, whereas the parameters that it stands for are."""
    return file.replicas[0] if is_url(file.name) and "#" in file.name else file.name


class ListedFiles(NamedTuple):
    """The `files` that `patterns` match. `file_indexes` has the matches of each pattern."""

    patterns: Sequence[FilePattern]
    files: Sequence[FileRecord]
    file_indexes: Sequence[Sequence[int]]

    def list_base_names(self) -> list[str]:
        return [posixpath.basename(_get_given_name(file)) for file in self.files]

    def list_entry_counts(self) -> list[int]:
        return [file.entry_count for file in self.files]

    def list_distinctive_tokens(self) -> list[tuple[str, ...]]:
        """Return the words and numbers of each name, without those that all names share."""
        token_lists = [list(map("".join, _TOKEN.findall(_get_given_name(file)))) for file in self.files]
        for _ in ("prefix", "suffix"):
            length = len(posixpath.commonprefix(token_lists))
            token_lists = [tokens[length:][::-1] for tokens in token_lists]
        constant = dict(set.intersection(*(set(Counter(tokens).items()) for tokens in token_lists)))
        return [tuple(token for token in tokens if token not in constant) for tokens in token_lists]

    def list_labels(self) -> list[frozenset[tuple[str, str]]]:
        """Return each name's numbers with the word before them, without the pairs that all names share."""
        pair_sets = [
            {(word, number) for (_, word), (number, _) in itertools.pairwise(_TOKEN.findall(name)) if number}
            for name in map(_get_given_name, self.files)
        ]
        shared_pairs = set.intersection(*pair_sets)
        return [frozenset(pair for pair in pairs - shared_pairs if pair[0]) for pairs in pair_sets]

    def list_labeled_numbers(self) -> list[Hashable]:
        """Return the distinctive tokens of each name in sorted order, and its labels."""
        items = zip(self.list_distinctive_tokens(), self.list_labels(), strict=True)
        return [(*sorted(tokens), labels) for tokens, labels in items]

    def list_pattern_indexes(self) -> list[int | None]:
        """Return the index of the first pattern that names each file. A glob's matches have none."""
        indexes: list[int | None] = [None] * len(self.files)
        for pattern_index in reversed(range(len(self.patterns))):
            for index in self.file_indexes[pattern_index]:
                if is_literal_match(self.patterns[pattern_index].pattern, self.files[index].name):
                    indexes[index] = pattern_index
        return indexes


def _pair_by_keys(
    main: ListedFiles, friend: ListedFiles, list_keys: Callable[[ListedFiles], Sequence[Hashable]]
) -> list[FileRecord]:
    """Return the friend's file for each main file, or none unless both sides have the same distinct keys."""
    keys, file_by_key = list_keys(main), dict(zip(list_keys(friend), friend.files, strict=True))
    return [file_by_key[key] for key in keys] if Counter(keys) == Counter(file_by_key.keys()) else []


def _pair_by_positions(main: ListedFiles, friend: ListedFiles) -> list[FileRecord]:
    """Return no pairs if a word that both sides use, such as "run", would label different numbers in one of them."""
    pairing = _pair_by_keys(main, friend, ListedFiles.list_distinctive_tokens)
    labels_by_name = {file.name: labels for file, labels in zip(friend.files, friend.list_labels(), strict=True)}
    for labels, file in zip(main.list_labels(), pairing, strict=False):
        shared_words = dict(labels).keys() & dict(labels_by_name[file.name]).keys()
        if any(word in shared_words for word, _ in labels ^ labels_by_name[file.name]):
            return []
    return pairing


def _list_misalignments(main: ListedFiles, name: str, friend_files: Sequence[FileRecord]) -> list[str]:
    return [
        f"friend {name!r} is misaligned: {friend.name} has {friend.entry_count} entries, "
        f"but {file.name} has {file.entry_count}"
        for file, friend in zip(main.files, friend_files, strict=False)
        if friend.entry_count != file.entry_count
    ]


def pair_files(main: ListedFiles, name: str, friend: ListedFiles) -> list[FileRecord]:
    """Return the file of the friend `name` for each of `main.files`, or raise `RegistrationError`."""
    if len(friend.files) != len(main.files):
        raise RegistrationError(
            f"friend {name!r} has {len(friend.files)} files, but the data set has {len(main.files)}"
        )
    by_base_name = _pair_by_keys(main, friend, ListedFiles.list_base_names)
    raise_problems(_list_misalignments(main, name, by_base_name))
    # Words tell the numbers of run1/job2 and job2_run1 apart. Without them, only their positions do.
    by_labels = _pair_by_keys(main, friend, ListedFiles.list_labeled_numbers)
    by_tokens = by_labels or _pair_by_positions(main, friend)
    rules = ListedFiles.list_pattern_indexes, ListedFiles.list_entry_counts
    pairings = list(filter(None, [by_base_name, by_tokens, *(_pair_by_keys(main, friend, rule) for rule in rules)]))
    aligned = [pairing for pairing in pairings if not _list_misalignments(main, name, pairing)]
    if pairings and not aligned:
        raise_problems(_list_misalignments(main, name, pairings[0]))
    if not aligned:
        raise RegistrationError(
            f"neither the names nor the entry counts of the files of friend {name!r} identify their main files; "
            "list the files of both sides one by one, in the same order"
        )
    if any(pairing != aligned[0] for pairing in aligned):
        raise RegistrationError(
            f"the names of the files of friend {name!r} imply other pairs than the order of the two lists; "
            "reorder one list, or rename the files"
        )
    return aligned[0]
