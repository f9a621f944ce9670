"""Selections of single entries, as `EntryList` returns them and `entries=` takes them."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from livehist.model.files import FileRecord

MAX_ENTRY_COUNT = 2**32 - 1  # Of a file, for a bitmap to hold its entries.
# A file with this selection only determines the types of partition columns, or is among the `SharedFiles`.
NO_ENTRIES = BitMap().serialize()

SharedFiles = frozenset[tuple[str, str]]  # (data set, logical name) of the files that are in several data sets.


class FileSelection(NamedTuple):
    """`entries` is a serialized bitmap. Without a `content_key`, the selection applies to any content of the file."""

    dataset: str
    file: str
    content_key: bytes
    entries: bytes


def find_shared_files(files_by_dataset: Mapping[str, Sequence[FileRecord]]) -> SharedFiles:
    """Return the files whose name or fingerprint occurs in several data sets."""
    if len(files_by_dataset) < 2:
        return frozenset()
    datasets_by_key = defaultdict[str | bytes, set[str]](set)
    for dataset, files in files_by_dataset.items():
        for file in files:
            datasets_by_key[file.name].add(dataset)
            datasets_by_key[file.fingerprint].add(dataset)
    return frozenset(
        (dataset, file.name)
        for dataset, files in files_by_dataset.items()
        for file in files
        if len(datasets_by_key[file.name]) > 1 or len(datasets_by_key[file.fingerprint]) > 1
    )


def count_selected_events(file: FileRecord) -> int:
    return len(BitMap.deserialize(file.entries)) if file.entries else file.entry_count


def encode_entries(entries: BitMap) -> bytes:
    entries.run_optimize()
    return entries.serialize()


def slice_entries(encoded: bytes, start: int, stop: int) -> BitMap:
    entries = BitMap.deserialize(encoded)
    entries.remove_range(0, start)
    entries.remove_range(stop, MAX_ENTRY_COUNT)
    return entries


def list_entries(encoded: bytes, start: int, stop: int) -> NDArray[np.int64]:
    """Return the entries in [start, stop) that `encoded` selects. No bytes select all of them."""
    return np.asarray(slice_entries(encoded, start, stop).to_array(), np.int64) if encoded else np.arange(start, stop)


def join_entries(entries: NDArray[np.int64], units: NDArray[np.int64]) -> list[tuple[int, int]]:
    """Return a range [start, stop) for each run of `entries` whose `units`, such as baskets, are equal or adjacent."""
    ends = np.flatnonzero(np.diff(units) > 1)
    starts, stops = np.append(entries[:1], entries[ends + 1]), np.append(entries[ends], entries[-1:]) + 1
    return list(zip(starts.tolist(), stops.tolist(), strict=True))


def list_ranges(encoded: bytes, start: int, stop: int) -> list[tuple[int, int]]:
    """Like `list_entries`, as ranges."""
    return join_entries(entries := list_entries(encoded, start, stop), entries) if encoded else [(start, stop)]
