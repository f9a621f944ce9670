"""Chunks of several small files, for the option `join_files`. See journal/joined-files.md.

The record of such a chunk is that of its first file. The other files are its friends without a name, whose entries
continue after its own. Ranges, seeds and splits thus work as they do in one file.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from livehist.model.files import FileRecord, FriendPart
from livehist.model.sampling import Integers

MAX_JOINED_FILE_COUNT = 64


class FileRange(NamedTuple):
    """Entries [start, stop) of `file`, which is a chunk's own file or else its friend at `friend_index`."""

    file: FileRecord
    start: int
    stop: int
    friend_index: int | None = None


def is_joined(file: FileRecord) -> bool:
    return bool(file.friends) and not file.friends[0].name


def list_file_ranges(file: FileRecord, start: int, stop: int) -> list[FileRange]:
    """Return the files that hold the entries [start, stop) of a chunk's `file`."""
    if not is_joined(file):
        return [FileRange(file, start, stop)]
    parts = [(None, FriendPart("", replace(file, friends=()), 0)), *enumerate(file.friends)]
    return [
        FileRange(part.file, max(start, part.start) - part.start, min(stop, part.stop) - part.start, friend_index)
        for friend_index, part in parts
        if part.start < stop and start < part.stop
    ]


def _iter_groups(rows: Integers, files: Sequence[FileRecord], max_events: int, max_bytes: int) -> Iterator[list[int]]:
    """Yield the positions of consecutive `rows` that are whole files, and fit in one chunk together."""
    group: list[int] = []
    event_count = byte_count = 0
    for position, (file_index, start, stop, _) in enumerate(rows.tolist()):
        file = files[file_index]
        is_whole = stop - start == file.entry_count and not (file.friends or file.entries)
        event_count, byte_count = event_count + file.entry_count, byte_count + file.size
        if not is_whole or len(group) == MAX_JOINED_FILE_COUNT or event_count > max_events or byte_count > max_bytes:
            yield group
            group, event_count, byte_count = [], file.entry_count * is_whole, file.size * is_whole
        group += [position] * is_whole
    yield group


def join_small_files(rows: Integers, files: list[FileRecord], max_events: int, max_bytes: int) -> Integers:
    """Return the rows (file index, start, stop, event count) that remain, and replace their items of `files`.

    The groups must not depend on the replicas, which differ in `run_local` and change while a query is stored.
    """
    is_joined_row = np.zeros(len(rows), bool)
    for group in [group for group in _iter_groups(rows, files, max_events, max_bytes) if len(group) > 1]:
        (first_index, *other_indexes), stops = rows[group, 0].tolist(), rows[group, 3].cumsum().tolist()
        parts = (FriendPart("", files[index], start) for index, start in zip(other_indexes, stops, strict=False))
        files[first_index] = replace(files[first_index], friends=tuple(parts))
        rows[group[0], 2:], is_joined_row[group[1:]] = stops[-1], True
    return rows[~is_joined_row]
