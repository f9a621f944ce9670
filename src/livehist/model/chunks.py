"""The division of a query's files into chunks. It depends only on the files and the query's options."""

import array
import bisect
import contextlib
import copy
import itertools
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cached_property
from operator import itemgetter
from typing import Any, Self

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray
from pyroaring import BitMap

from livehist.migrations.model.pickled_plans import convert_pickled_plan
from livehist.model.entries import (
    encode_entries,
    list_ranges,
    slice_entries,
)
from livehist.model.file_table import (
    HAS_ENTRIES,
    HAS_FRIENDS,
    FileTable,
    decode_records,
    find_shared_table_files,
    join_records,
)
from livehist.model.files import FileRecord
from livehist.model.joined_files import is_joined, list_file_ranges
from livehist.model.partitions import PartitionTypes
from livehist.model.plan_rows import (
    HAS_MOMENTS,
    IS_CUT,
    IS_PROBED,
    DatasetProperties,
    add_empty_files,
    apply_selections,
    check_chunk_count,
    compact_table,
    count_first_events,
    order_chunks,
    select_chunks,
)
from livehist.model.sampling import (
    Integers,
    argsort_stably,
)
from livehist.model.subchunks import (
    MAX_DEPTH,
    NODE_SHIFT,
    PLAN_INDEX_MASK,
    RANKS_PER_CHUNK,
    Division,
    get_depth,
    get_parent,
    list_halves,
    merge_halves,
    select_subchunks,
    to_array,
    to_bitmap,
)

DEFAULT_CHUNK_SIZE = 100_000
# Version 1 shuffles whole files, without regard to their data sets. Up to 2, a sample is spread by chunks, not events.
# Up to 4, ranks are consecutive, so chunks cannot be divided. Up to 5, a sample does not take whole chunks.
PLAN_VERSION = 6
FIRST_DIVISIBLE_PLAN_VERSION = 5
# The rule of `livehist.executor.splitting`, which also limits a call's bytes in a divisible plan. Version 0 splits a
# chunk only to fit in memory or in `chunk_timeout`.
SPLIT_VERSION = 1
MAX_CALL_BYTES = 192 << 20  # Compressed, of the columns that the analysis reads.
MAX_SLICE_LENGTH = 10_000
MIN_USED_FRACTION = 0.05  # A plan with fewer chunks per file copies their records, so that it pins no large manifest.


class Chunk(Struct, frozen=True, array_like=True, gc=False):
    """The entry range of one call of the user's function.

    `index` is the chunk's bit in a coverage bitmap; ascending indexes visit the files in shuffled order.
    `rank` ascends in the sequential order (data set, logical name, entry). A chunk that `has_moments`
    also contributes to the errors of scaled views. With `omits_empty_files`, its data set has files without entries,
    and the query lacks the option `empty_files`. The chunk of such a file stands for `empty_file_share` of it.
    A chunk that may exceed `MAX_CALL_BYTES` has the `cluster_boundaries` inside it, at which it is preferably halved.
    One chunk of a data set `is_cut` if a limit or a sample has shortened it and kept the others whole.
    """

    index: int
    rank: int
    dataset: str
    file: FileRecord
    start: int
    stop: int
    has_moments: bool = False
    omits_empty_files: bool = False
    partition_types: PartitionTypes = PartitionTypes()
    empty_file_share: float = 1.0
    is_probed: bool = True  # It stands for its data set in the checks of the analysis's state.
    has_failed_slowly: bool = False  # An earlier attempt has waited long for its storage.
    cluster_boundaries: tuple[int, ...] = ()
    is_cut: bool = False

    def list_entries(self) -> range | BitMap:
        """Return the entries of the chunk's events."""
        selection = self.file.entries
        return slice_entries(selection, self.start, self.stop) if selection else range(self.start, self.stop)

    def restrict_replicas(self, replicas: tuple[str, ...]) -> Self:
        return replace(self, file=replace(self.file, replicas=replicas))

    def estimate_stored_bytes(self) -> float:
        """Return the size of all columns of the chunk's range, with those of friends."""
        return self.file.size * (self.stop - self.start) / max(1, self.file.entry_count) + sum(
            part.file.size * max(0, min(self.stop, part.stop) - max(self.start, part.start)) / part.file.entry_count
            for part in self.file.friends
            if part.file.entry_count
        )

    def count_possible_halvings(self) -> int:
        """Return the greatest depth for `list_subchunks`."""
        return max(0, min(MAX_DEPTH - get_depth(self.index), len(self.list_entries()).bit_length() - 1))

    def list_subchunks(self, depth: int) -> list[Self]:
        """Return the subchunks of `depth` halvings, in sequential order. A single event is not halved."""
        if not (depth and self.count_possible_halvings()):
            return [self]
        return [item for half in self._halve_range() for item in half.list_subchunks(depth - 1)]

    def _halve_range(self) -> tuple[Self, Self]:
        """Stored coverage depends on this boundary: the middle event, or a cluster boundary within an eighth of it."""
        entries, boundaries = self.list_entries(), self.cluster_boundaries
        middle = entries[len(entries) // 2]
        position = bisect.bisect(boundaries, middle)
        nearest = min(boundaries[max(0, position - 1) : position + 1], key=lambda x: abs(x - middle), default=middle)
        entry = nearest if 8 * abs(nearest - middle) <= len(entries) else middle
        first_index, second_index = list_halves(self.index)
        second_rank = self.rank + (RANKS_PER_CHUNK >> get_depth(second_index))
        return (
            self._narrow_range(first_index, self.rank, self.start, entry),
            self._narrow_range(second_index, second_rank, entry, self.stop),
        )

    def _narrow_range(self, index: int, rank: int, start: int, stop: int) -> Self:
        file = _narrow_file(self.file, start, stop) if self.file.friends or self.file.entries else self.file
        boundaries = _slice_boundaries(self.cluster_boundaries, start, stop)
        return replace(self, index=index, rank=rank, file=file, start=start, stop=stop, cluster_boundaries=boundaries)


def build_subchunks(indexes: Iterable[int], ancestors: Iterable[Chunk]) -> list[Chunk]:
    """Return the chunks `indexes`, each of which is one of `ancestors` or a subchunk of one."""
    chunk_by_index = {chunk.index: chunk for chunk in ancestors}

    def build_chunk(index: int) -> Chunk:
        if index not in chunk_by_index:
            chunk_by_index.update((half.index, half) for half in build_chunk(get_parent(index)).list_subchunks(1))
        return chunk_by_index[index]

    return list(map(build_chunk, indexes))


def _slice_boundaries(boundaries: tuple[int, ...], start: int, stop: int) -> tuple[int, ...]:
    return boundaries[bisect.bisect_right(boundaries, start) : bisect.bisect_left(boundaries, stop)]


def _add_cluster_boundaries(chunk: Chunk) -> Chunk:
    if chunk.file.entries or chunk.estimate_stored_bytes() <= MAX_CALL_BYTES:
        return chunk
    return replace(chunk, cluster_boundaries=_slice_boundaries(chunk.file.cluster_boundaries, chunk.start, chunk.stop))


def _narrow_file(file: FileRecord, start: int, stop: int) -> FileRecord:
    """Keep only the friends and selected entries that the chunk [start, stop) needs. An empty file needs all."""
    friends = tuple(part for part in file.friends if not stop or (part.start < stop and start < part.stop))
    return replace(
        file, friends=friends, entries=file.entries and encode_entries(slice_entries(file.entries, start, stop))
    )


def _list_named_ranges(file: FileRecord, start: int, stop: int) -> list[tuple[str, int, int]]:
    if is_joined(file):
        return [(item.file.name, item.start, item.stop) for item in list_file_ranges(file, start, stop)]
    return [(file.name, *item) for item in list_ranges(file.entries, start, stop)]


class PlanSlice(Struct, array_like=True):
    """Undivided chunks as columns, which cost far less to select and to encode than `Chunk` objects.

    `file_positions` index `records`, an encoded list of `FileRecord`s, and `dataset_numbers` index `datasets`.
    """

    indexes: BitMap
    ranks: list[int]
    starts: list[int]
    stops: list[int]
    flags: list[int]
    file_positions: list[int]
    records: bytes
    dataset_numbers: list[int]
    datasets: dict[int, DatasetProperties]

    def build_chunks(self) -> list[Chunk]:
        files = decode_records(self.records)
        columns = self.indexes, self.ranks, self.starts, self.stops, self.flags
        return list(
            map(
                _build_chunk,
                *columns,
                map(files.__getitem__, self.file_positions),
                map(self.datasets.__getitem__, self.dataset_numbers),
            )
        )


def _build_chunk(
    index: int, rank: int, start: int, stop: int, flags: int, file: FileRecord, dataset: DatasetProperties
) -> Chunk:
    chunk = Chunk(
        index,
        rank,
        dataset.name,
        _narrow_file(file, start, stop) if file.friends or file.entries else file,
        start,
        stop,
        flags & HAS_MOMENTS > 0,
        dataset.omits_empty_files,
        dataset.partition_types,
        dataset.empty_file_share,
        flags & IS_PROBED > 0,
        is_cut=flags & IS_CUT > 0,
    )
    return _add_cluster_boundaries(chunk) if file.size > MAX_CALL_BYTES or file.friends else chunk


def _group_indexes(indexes: NDArray[Any], keys: NDArray[Any], key_count: int) -> list[BitMap]:
    """Return the `indexes` that have each of the `keys` below `key_count`."""
    keys = keys.astype(np.min_scalar_type(key_count))  # Short keys have a radix sort.
    ordered = array.array("I", indexes[np.argsort(keys, kind="stable")].astype(np.uint32).tobytes())
    limits = itertools.accumulate(np.bincount(keys, minlength=key_count).tolist(), initial=0)
    return [BitMap(ordered[start:stop]) for start, stop in itertools.pairwise(limits)]


class _SubchunkRows:
    """A cache of (start, stop, event count), which views need for every subchunk that they cover."""

    def __init__(self) -> None:
        self.indexes = BitMap()
        self._rows_by_node: dict[int, Integers] = {}

    def add_chunks(self, subchunks: list[Chunk], plan_length: int) -> None:
        for chunk in subchunks:
            if (rows := self._rows_by_node.get(node := chunk.index >> NODE_SHIFT)) is None:
                rows = self._rows_by_node.setdefault(node, np.zeros((plan_length, 3), np.int64))
            rows[chunk.index & PLAN_INDEX_MASK] = chunk.start, chunk.stop, len(chunk.list_entries())
        self.indexes = self.indexes | BitMap(chunk.index for chunk in subchunks)  # Other threads read the old one.

    def select_rows(self, subchunks: BitMap) -> Integers:
        indexes = to_array(subchunks)
        groups = np.split(indexes, np.flatnonzero(np.diff(indexes >> NODE_SHIFT)) + 1)
        return np.concatenate([self._rows_by_node[item[0] >> NODE_SHIFT][item & PLAN_INDEX_MASK] for item in groups])


class ChunkPlan:
    """Every chunk of a query. `max_events` and `fraction` keep only the first events of each data set,
    and `sample` a fraction of those that is spread over all of them. With `empty_files`, a data set ends with an empty
    chunk for each file without entries; with a limit, for the same fraction of those files as of its events.
    With `join_files`, a chunk may have several small files.

    A query waits for its plan, so the plan is a table, and `Chunk` objects are created on demand. Its methods
    also accept the indexes of subchunks. Its divided copies have the same `identity`.
    """

    def __init__(
        self,
        files_by_dataset: Mapping[str, Sequence[FileRecord] | FileTable],
        chunk_size: int = DEFAULT_CHUNK_SIZE,
        max_events: int | None = None,
        fraction: float | None = None,
        sample: float | None = None,
        version: int = PLAN_VERSION,
        empty_files: bool = False,
        join_files: bool = False,
    ) -> None:
        tables = {
            name: files if isinstance(files, FileTable) else FileTable.from_files(files)
            for name, files in sorted(files_by_dataset.items(), key=itemgetter(0))
        }
        self.shared_files = find_shared_table_files(tables)  # Includes those of which no entry is read.
        self.dataset_sizes = {name: table.stored.event_count for name, table in tables.items()}  # Without the limits.
        self.identity = object()
        self._datasets: list[DatasetProperties] = []
        self._tables: list[FileTable] = []
        parts, chunk_count = [(np.empty((0, 4), np.int64), np.empty(0, np.uint8), np.empty(0))], 0
        for name, table in tables.items():
            counts = count_first_events(table, max_events, fraction)
            rows, cut_rows = select_chunks(table, counts, chunk_size, sample, version)
            rows = apply_selections(rows, table)
            dataset, empty_rows = add_empty_files(name, table, rows, empty_files, version)
            rows = np.concatenate([rows, empty_rows]) if len(empty_rows) else rows
            for file_index, start, stop in cut_rows.tolist():
                cut_rows = rows[(rows[:, 0] == file_index) & (start <= rows[:, 1]) & (rows[:, 1] < stop)]
            if join_files or len(empty_rows) or MIN_USED_FRACTION * len(table) > len(rows):
                table, rows, cut_rows = compact_table(table, rows, cut_rows, chunk_size * join_files, MAX_CALL_BYTES)
            check_chunk_count(chunk_count := chunk_count + len(rows), chunk_size)
            parts.append((rows, *order_chunks(table, rows, cut_rows, version)))
            self._datasets.append(dataset)
            self._tables.append(table)
        rows, flags, keys = (
            items[1] if len(items) == 2 else np.concatenate(items[bool(tables) :]) for items in zip(*parts, strict=True)
        )
        self._ranks = argsort_stably(keys)
        numbers = np.arange(len(tables), dtype=np.min_scalar_type(len(tables)))
        self._dataset_numbers = numbers.repeat([len(part[0]) for part in parts[1:]])[self._ranks]
        self._rows, self._flags = rows.take(self._ranks, axis=0), flags[self._ranks]
        self._mark_probed_chunks(np.flatnonzero(self._flags & HAS_MOMENTS | (version == 1)))
        self._ranks *= RANKS_PER_CHUNK if version >= FIRST_DIVISIBLE_PLAN_VERSION else 1
        self._subchunk_rows = _SubchunkRows()
        self.all_chunks = BitMap(range(len(rows)))
        self.cut_chunks = to_bitmap(np.flatnonzero(self._flags & IS_CUT))
        self.total_event_count = int(rows[:, 3].sum())

    def _mark_probed_chunks(self, candidates: Integers) -> None:
        """Mark the largest of each data set's `candidates`, and among equal ones the first."""
        candidates = candidates[np.argsort(-self._rows[candidates, 3], kind="stable")]
        self._flags[candidates[np.unique(self._dataset_numbers[candidates], return_index=True)[1]]] |= IS_PROBED

    @cached_property
    def mean_record_bytes(self) -> float:
        """Infinite if some files have friends or selected entries, of which a chunk needs only a part."""
        if any((table.flags & (HAS_ENTRIES | HAS_FRIENDS)).any() for table in self._tables):
            return math.inf
        return sum(table.record_byte_count for table in self._tables) / max(1, sum(map(len, self._tables)))

    @cached_property
    def _name_hashes(self) -> NDArray[np.uint64]:
        offsets = np.cumsum([0, *map(len, self._tables)])
        hashes = np.concatenate([table.name_hashes for table in self._tables])
        return np.asarray(hashes[offsets[self._dataset_numbers] + self._rows[:, 0]])

    def select_by_name(self, chunks: BitMap, name_hashes: NDArray[np.uint64]) -> BitMap:
        """Return those of `chunks` whose file has one of the `name_hashes`. See `hash_name`."""
        indexes = to_array(chunks)
        return to_bitmap(indexes[np.isin(self._name_hashes[indexes & PLAN_INDEX_MASK], name_hashes)])

    @cached_property
    def chunks_by_replica(self) -> dict[str, BitMap]:
        return self._group_by_replica(self.all_chunks)

    @cached_property
    def chunks(self) -> list[Chunk]:
        return self.build_chunks(self.all_chunks)

    @cached_property
    def chunks_by_dataset(self) -> dict[str, BitMap]:
        return self.group_by_dataset(self.all_chunks)

    @property
    def next_rank(self) -> int:
        """A rank above those of all chunks and subchunks."""
        return len(self._rows) * RANKS_PER_CHUNK

    @property
    def undivided_count(self) -> int:
        return len(self._rows)

    def group_by_dataset(self, chunks: BitMap) -> dict[str, BitMap]:
        indexes = to_array(chunks)
        groups = _group_indexes(indexes, self._dataset_numbers[indexes & PLAN_INDEX_MASK], len(self._datasets))
        return {dataset.name: group for dataset, group in zip(self._datasets, groups, strict=True)}

    def divide_chunks(self, division: Division) -> Self:
        """Return a plan that has the subchunks of `division` instead of its divided chunks."""
        if not division.divided:
            return self
        plan = copy.copy(self)
        for name in ("chunks", "chunks_by_dataset"):
            vars(plan).pop(name, None)
        plan.all_chunks = (self.all_chunks - division.divided) | division.subchunks
        plan.chunks_by_replica = self.chunks_by_replica | {
            replica: (self.chunks_by_replica[replica] - division.divided) | subchunks
            for replica, subchunks in self._group_by_replica(division.subchunks).items()
        }
        return plan

    def count_items(self) -> int:
        """Return the plan's size for a cache."""
        return len(self.all_chunks) + len(self.shared_files)

    def __setstate__(self, state: dict[str, Any]) -> None:
        """A view may have been pickled by an earlier release."""
        vars(self).update(state if "_tables" in state else convert_pickled_plan(state), _subchunk_rows=_SubchunkRows())

    def build_slice(self, indexes: BitMap) -> PlanSlice:
        """`indexes` are those of undivided chunks."""
        selection = to_array(indexes)
        file_indexes, starts, stops = self._rows[selection, :3].T
        numbers = self._dataset_numbers[selection]
        _, first_chunks, positions = np.unique(numbers * np.int64(1 << 32) + file_indexes, True, True)
        groups = self._group_by_table(numbers[first_chunks], file_indexes[first_chunks])
        return PlanSlice(
            indexes,
            self._ranks[selection].tolist(),
            starts.tolist(),
            stops.tolist(),
            self._flags[selection].tolist(),
            positions.tolist(),
            join_records([record for table, group in groups for record in table.read_records(group)]),
            numbers.tolist(),
            {number: self._datasets[number] for number in set(numbers.tolist())},
        )

    def _group_by_table(self, numbers: NDArray[Any], file_indexes: Integers) -> Iterator[tuple[FileTable, list[int]]]:
        """Yield each run of equal data set `numbers`."""
        limits = [*np.flatnonzero(np.diff(numbers.astype(np.int64), prepend=-1)).tolist(), len(numbers)]
        for start, stop in itertools.pairwise(limits):
            yield self._tables[numbers[start]], file_indexes[start:stop].tolist()

    def build_chunks(self, indexes: BitMap) -> list[Chunk]:
        if select_subchunks(indexes):
            return build_subchunks(indexes, self.build_chunks(to_bitmap(to_array(indexes) & PLAN_INDEX_MASK)))
        # One call that decodes many records would hold the GIL for too long.
        parts = (indexes[start : start + MAX_SLICE_LENGTH] for start in range(0, len(indexes), MAX_SLICE_LENGTH))
        return [chunk for part in parts for chunk in self.build_slice(part).build_chunks()]

    def find_chunk(self, index: int) -> Chunk | None:
        """`index` may come from a client."""
        with contextlib.suppress(LookupError, OverflowError):
            return self.build_chunks(BitMap([index]))[0]
        return None

    def list_event_counts(self, coverage: BitMap) -> tuple[Integers, Integers]:
        """Return the event count of each chunk of `coverage`, and of each of them that has moments."""
        event_counts = self._select_rows(coverage)[:, 3]
        return event_counts, event_counts[self._flags[to_array(coverage) & PLAN_INDEX_MASK] & HAS_MOMENTS > 0]

    def compute_event_counts(self) -> Integers:
        """Return the event count of each undivided chunk, by index."""
        return self._rows[:, 3].copy()

    def count_events(self, coverage: BitMap) -> int:
        return int(self._select_rows(merge_halves(coverage))[:, 3].sum())

    def list_ranges(self, coverage: BitMap) -> list[tuple[str, str, int, int]]:
        """Return (data set, logical name, start, stop) in sequential order, with adjacent chunks joined."""
        ranges: list[tuple[str, str, int, int]] = []
        rows = self._select_rows(coverage := merge_halves(coverage))
        indexes = to_array(coverage) & PLAN_INDEX_MASK
        order = np.lexsort((rows[:, 1], self._ranks[indexes]))
        numbers, rows = self._dataset_numbers[indexes[order]], rows[order]
        is_first = np.diff(numbers * np.int64(1 << 32) + rows[:, 0], prepend=-1) != 0
        groups = self._group_by_table(numbers[is_first], rows[is_first, 0])
        files = itertools.chain.from_iterable(itertools.starmap(FileTable.iter_files, groups))
        columns = numbers.tolist(), is_first.tolist(), *rows[:, 1:3].T.tolist()
        for number, is_new_file, chunk_start, chunk_stop in zip(*columns, strict=True):
            if is_new_file:
                dataset, file = self._datasets[number].name, next(files)
            for name, start, stop in _list_named_ranges(file, chunk_start, chunk_stop):
                is_adjacent = ranges and ranges[-1][3] == start and ranges[-1][:2] == (dataset, name)
                ranges.append((dataset, name, ranges.pop()[2] if is_adjacent else start, stop))
        return ranges

    def _select_rows(self, chunks: BitMap) -> Integers:
        """Return (file index, start, stop, event count) of each of `chunks`."""
        rows = self._rows.take(to_array(chunks) & PLAN_INDEX_MASK, axis=0)
        if subchunks := select_subchunks(chunks):
            self._subchunk_rows.add_chunks(self.build_chunks(subchunks - self._subchunk_rows.indexes), len(self._rows))
            rows[-len(subchunks) :, 1:] = self._subchunk_rows.select_rows(subchunks)
        return rows

    def _group_by_replica(self, chunks: BitMap) -> dict[str, BitMap]:
        ids: dict[str, int] = {}
        parts = [(np.empty(0, np.uint32), np.empty(0, np.uint32))]
        for table, group in zip(self._tables, self.group_by_dataset(chunks).values(), strict=True):
            if group:
                indexes = to_array(group)
                counts, replica_ids = table.select_replicas(self._rows[indexes & PLAN_INDEX_MASK, 0])
                used_ids = np.flatnonzero(np.bincount(replica_ids))
                keys = np.zeros(len(table.stored.replicas), np.uint32)
                keys[used_ids] = [ids.setdefault(table.stored.replicas[item], len(ids)) for item in used_ids.tolist()]
                parts.append((indexes.repeat(counts), keys[replica_ids]))
        indexes, keys = map(np.concatenate, zip(*parts, strict=True))
        return dict(zip(ids, _group_indexes(indexes, keys, len(ids)), strict=True))
