"""The chunks of one data set, as rows (file index, start, stop, event count). Stored coverage depends on them."""

import bisect
import itertools
import math
from collections.abc import Iterator
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from livehist.errors import InvalidRequestError
from livehist.migrations.model.sampling import sample_chunks
from livehist.model.entries import (
    MAX_ENTRY_COUNT,
    list_entries,
)
from livehist.model.file_table import (
    HAS_ENTRIES,
    HAS_NO_ENTRIES,
    FileTable,
)
from livehist.model.files import FileRecord
from livehist.model.joined_files import join_small_files
from livehist.model.partitions import PartitionTypes
from livehist.model.sampling import (
    MIN_SAMPLE_CHUNK_COUNT,
    Integers,
    compute_positions,
    count_sampled_events,
    sample_events,
)

MAX_CHUNK_COUNT = 5_000_000
FIXED_CHUNKS_PLAN_VERSION = 3  # Like version 4, but the submitter has chosen each file's boundaries as its chunks.
MOMENT_CHUNKS_PER_DATASET = 64
HAS_MOMENTS, IS_PROBED, IS_CUT = 1, 2, 4  # The bits of a chunk's flags.


class DatasetProperties(Struct, frozen=True, array_like=True):
    """The fields of a `Chunk` that are equal throughout its data set."""

    name: str
    partition_types: PartitionTypes
    omits_empty_files: bool = False
    empty_file_share: float = 1.0


def split_file(file: FileRecord, chunk_size: int) -> Iterator[tuple[int, int]]:
    """Yield ranges of at most `chunk_size` entries: runs of whole clusters, or equal parts of a larger cluster."""
    start = 0
    for cluster_start, cluster_stop in itertools.pairwise(file.cluster_boundaries):
        if cluster_stop - start <= chunk_size:
            continue
        if start < cluster_start:
            yield start, cluster_start
            start = cluster_start
        if (length := cluster_stop - start) > chunk_size:
            part_count = math.ceil(length / chunk_size)
            for part in range(part_count):
                yield start + length * part // part_count, start + length * (part + 1) // part_count
            start = cluster_stop
    if start < file.entry_count:
        yield start, file.entry_count


def count_first_events(table: FileTable, max_events: int | None, fraction: float | None) -> Integers:
    """Return each file's part of a data set's first events, up to the lower of the two limits."""
    entry_counts = table.entry_counts * (table.flags & HAS_NO_ENTRIES == 0)
    limit = int(entry_counts.sum())
    if fraction is not None:
        limit = max(1, round(limit * fraction))
    if max_events is not None:
        limit = min(limit, max_events)
    event_counts: Integers = np.diff(np.minimum(entry_counts.cumsum(), limit), prepend=0)
    return event_counts


def _sample_files(file_indexes: Integers, fraction: float) -> Integers:
    """Return `fraction` of `file_indexes`, evenly spaced."""
    return file_indexes[np.flatnonzero(np.diff(np.round(np.arange(len(file_indexes) + 1) * fraction)))]


def check_chunk_count(chunk_count: int, chunk_size: int) -> None:
    if chunk_count > MAX_CHUNK_COUNT:
        raise InvalidRequestError(f"chunk_size={chunk_size} gives more than {MAX_CHUNK_COUNT} chunks")


def _split_files(table: FileTable, event_counts: Integers, chunk_size: int, has_fixed_chunks: bool) -> Integers:
    """Return a row (index in `table`, start, stop) for each chunk, in sequential order."""

    def iter_rows(file: FileRecord, file_index: int, event_count: int) -> Iterator[tuple[int, int, int]]:
        for start, stop in (
            itertools.pairwise(file.cluster_boundaries) if has_fixed_chunks else split_file(file, chunk_size)
        ):
            if stop >= event_count:
                yield file_index, start, event_count
                return
            yield file_index, start, stop

    indexes = np.flatnonzero(event_counts)
    rows = np.column_stack([indexes, np.zeros_like(indexes), event_counts[indexes]])
    if (is_split := (table.entry_counts[indexes] > chunk_size) | has_fixed_chunks).any():
        file_indexes, stops = rows[is_split, ::2].T.tolist()
        parts = itertools.chain.from_iterable(map(iter_rows, table.iter_files(file_indexes), file_indexes, stops))
        values = np.fromiter(itertools.chain.from_iterable(itertools.islice(parts, MAX_CHUNK_COUNT + 1)), np.int64)
        rows = np.concatenate([rows[~is_split], values.reshape(-1, 3)])
        rows = rows[np.argsort(rows[:, 0], kind="stable")]
    check_chunk_count(len(rows), chunk_size)
    return rows


def select_chunks(
    table: FileTable, event_counts: Integers, chunk_size: int, sample: float | None, version: int
) -> tuple[Integers, Integers]:
    """Return the rows of `_split_files` that `sample` keeps, and the one among them that is cut, if any."""
    rows = _split_files(table, event_counts, chunk_size, version == FIXED_CHUNKS_PLAN_VERSION)
    if sample is None or not len(rows):
        is_cut = version > 5 and len(rows) and event_counts[rows[-1, 0]] < table.entry_counts[rows[-1, 0]]
        return rows, rows[-1:] if is_cut else rows[:0]
    if version > 5 and (counts := count_sampled_events(sizes := rows[:, 2] - rows[:, 1], sample)) is not None:
        rows[:, 2] = rows[:, 1] + counts
        return rows[counts > 0], rows[(counts > 0) & (counts < sizes)]
    size = min(chunk_size, math.ceil(int(event_counts.sum()) / MIN_SAMPLE_CHUNK_COUNT))
    rows = _split_files(table, event_counts, size, version == FIXED_CHUNKS_PLAN_VERSION)
    return (sample_chunks if version <= 2 else sample_events)(rows, sample), rows[:0]


def apply_selections(rows: Integers, table: FileTable) -> Integers:
    """Append each chunk's event count to its row. Narrow chunks to their selected entries, and drop the empty ones."""
    rows = np.column_stack([rows, rows[:, 2] - rows[:, 1]])
    file_indexes = np.unique(rows[table.flags[rows[:, 0]] & HAS_ENTRIES > 0, 0]).tolist()
    for file_index, file in zip(file_indexes, table.iter_files(file_indexes), strict=True):
        entries = list_entries(file.entries, 0, MAX_ENTRY_COUNT)
        file_rows = rows[slice(*(bisect.bisect_left(rows[:, 0], value) for value in (file_index, file_index + 1)))]
        first, end = entries.searchsorted(file_rows[:, 1:3]).T
        file_rows[:, 1:] = np.column_stack([entries.take(first, mode="clip"), entries[end - 1] + 1, end - first])
    return rows if rows[:, 3].all() else rows[np.flatnonzero(rows[:, 3])]


def _decode_used_files(table: FileTable, rows: Integers) -> list[FileRecord]:
    """Return the files of `rows` in their order, and make `rows` index that list."""
    is_first = np.diff(rows[:, 0], prepend=-1) != 0
    files = list(table.iter_files(rows[is_first, 0].tolist()))
    rows[:, 0] = is_first.cumsum() - 1
    return files


def add_empty_files(
    name: str, table: FileTable, rows: Integers, empty_files: bool, version: int
) -> tuple[DatasetProperties, Integers]:
    """Return the properties of a data set that has the chunks `rows`, and the rows of its empty chunks."""
    indexes, share = np.flatnonzero((table.entry_counts == 0) & (table.flags & HAS_NO_ENTRIES == 0)), 1.0
    if not (len(indexes) and empty_files):
        return DatasetProperties(name, table.stored.partition_types, omits_empty_files=len(indexes) > 0), rows[:0]
    selected_fraction = rows[:, 3].sum() / table.stored.event_count if len(rows) else 1.0
    if version > 2:  # The number of files is rounded up, and their shares are reduced to match.
        exact_count = float(selected_fraction * len(indexes))
        share, selected_fraction = exact_count / math.ceil(exact_count), math.ceil(exact_count) / len(indexes)
    properties = DatasetProperties(name, table.stored.partition_types, empty_file_share=share)
    return properties, np.outer(_sample_files(indexes, selected_fraction), [1, 0, 0, 0])


def compact_table(
    table: FileTable, rows: Integers, cut_rows: Integers, max_joined_events: int, max_joined_bytes: int
) -> tuple[FileTable, Integers, Integers]:
    """Return a table with only the files of `rows`, in their order, and `rows` and `cut_rows` as they refer to it."""
    is_cut = _match_rows(rows, cut_rows)
    files = _decode_used_files(table, rows)
    cut_rows, has_events = rows[is_cut], rows[:, 3] > 0
    if max_joined_events:
        joined_rows = join_small_files(rows[has_events], files, max_joined_events, max_joined_bytes)
        rows = np.concatenate([joined_rows, rows[~has_events]])
    return FileTable.from_ordered_files(files), rows, cut_rows


def _match_rows(rows: Integers, selected: Integers) -> NDArray[np.bool_]:
    """Return which of `rows` begin where the only row of `selected` does."""
    if not len(selected):
        return np.zeros(len(rows), bool)
    return np.asarray(np.all(rows[:, :2] == selected[0, :2], axis=1))


def order_chunks(
    table: FileTable, rows: Integers, cut_rows: Integers, version: int
) -> tuple[NDArray[np.uint8], NDArray[Any]]:
    """Return the flags of one data set's chunks, and the keys by which all chunks are sorted."""
    flags = _match_rows(rows, cut_rows) * np.uint8(IS_CUT)
    if version == 1:
        return flags, table.name_hashes[rows[:, 0]]
    positions = compute_positions(rows, table.name_hashes)
    has_moments = positions <= np.sort(positions)[:MOMENT_CHUNKS_PER_DATASET][-1:]
    return flags | (has_moments & (rows[:, 3] > 0)) * np.uint8(HAS_MOMENTS), positions
