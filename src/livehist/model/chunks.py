"""The division of a query's files into chunks. It depends only on the files and the query's options."""

import bisect
import contextlib
import copy
import hashlib
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import cached_property
from operator import attrgetter
from typing import Self

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray
from pyroaring import BitMap

from livehist.errors import InvalidRequestError
from livehist.model.entries import (
    MAX_ENTRY_COUNT,
    NO_ENTRIES,
    encode_entries,
    find_shared_files,
    list_entries,
    list_ranges,
    slice_entries,
)
from livehist.model.files import FileRecord
from livehist.model.joined_files import is_joined, join_small_files, list_file_ranges
from livehist.model.partitions import PartitionTypes, infer_partition_types
from livehist.model.sampling import (
    MIN_SAMPLE_CHUNK_COUNT,
    Integers,
    compute_positions,
    count_sampled_events,
    sample_chunks,
    sample_events,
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
MAX_CHUNK_COUNT = 5_000_000
# Version 1 shuffles whole files, without regard to their data sets. Up to 2, a sample is spread by chunks, not events.
# Up to 4, ranks are consecutive, so chunks cannot be divided. Up to 5, a sample does not take whole chunks.
PLAN_VERSION = 6
FIRST_DIVISIBLE_PLAN_VERSION = 5
FIXED_CHUNKS_PLAN_VERSION = 3  # Like version 4, but the submitter has chosen each file's boundaries as its chunks.
# The rule of `livehist.executor.splitting`, which also limits a call's bytes in a divisible plan. Version 0 splits a
# chunk only to fit in memory or in `chunk_timeout`.
SPLIT_VERSION = 1
MAX_CALL_BYTES = 192 << 20  # Compressed, of the columns that the analysis reads.
MOMENT_CHUNKS_PER_DATASET = 64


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


def _select_files(
    files: Sequence[FileRecord], max_events: int | None, fraction: float | None
) -> tuple[list[FileRecord], list[int]]:
    """Return the files with a data set's first events, up to the lower of the two limits, and their event counts."""
    files = sorted(files, key=attrgetter("name"))
    entry_counts = np.array([file.entry_count for file in files], np.int64)
    limit = int(entry_counts.sum())
    if fraction is not None:
        limit = max(1, round(limit * fraction))
    if max_events is not None:
        limit = min(limit, max_events)
    event_counts = np.diff(np.minimum(entry_counts.cumsum(), limit), prepend=0).tolist()
    return list(itertools.compress(files, event_counts)), list(filter(None, event_counts))


def _sample_files(files: Sequence[FileRecord], fraction: float) -> list[FileRecord]:
    """Return `fraction` of `files`, evenly spaced in the order of their names."""
    is_selected = np.diff(np.round(np.arange(len(files) + 1) * fraction))
    return list(itertools.compress(sorted(files, key=attrgetter("name")), is_selected))


def _check_chunk_count(chunk_count: int, chunk_size: int) -> None:
    if chunk_count > MAX_CHUNK_COUNT:
        raise InvalidRequestError(f"chunk_size={chunk_size} gives more than {MAX_CHUNK_COUNT} chunks")


def _split_files(
    files: Sequence[FileRecord], event_counts: Sequence[int], chunk_size: int, has_fixed_chunks: bool
) -> Integers:
    """Return a row (index in `files`, start, stop) for each chunk, in sequential order."""

    def iter_rows(file_index: int) -> Iterator[tuple[int, int, int]]:
        file = files[file_index]
        for start, stop in (
            itertools.pairwise(file.cluster_boundaries) if has_fixed_chunks else split_file(file, chunk_size)
        ):
            if stop >= event_counts[file_index]:
                yield file_index, start, event_counts[file_index]
                return
            yield file_index, start, stop

    rows = np.zeros((len(files), 3), np.int64)
    rows[:, 0], rows[:, 2] = np.arange(len(files)), event_counts
    is_split = np.array([has_fixed_chunks or file.entry_count > chunk_size for file in files], bool)
    parts = itertools.chain.from_iterable(map(iter_rows, np.flatnonzero(is_split).tolist()))
    values = np.fromiter(itertools.chain.from_iterable(itertools.islice(parts, MAX_CHUNK_COUNT + 1)), np.int64)
    rows = np.concatenate([rows[~is_split], values.reshape(-1, 3)])
    _check_chunk_count(len(rows), chunk_size)
    return rows[np.argsort(rows[:, 0], kind="stable")]


def _select_chunks(
    files: Sequence[FileRecord], event_counts: Sequence[int], chunk_size: int, sample: float | None, version: int
) -> tuple[Integers, Integers]:
    """Return the rows of `_split_files` that `sample` keeps, and the one among them that is cut, if any."""
    rows = _split_files(files, event_counts, chunk_size, version == FIXED_CHUNKS_PLAN_VERSION)
    if sample is None or not files:
        return rows, rows[-1:] if version > 5 and files and event_counts[-1] < files[-1].entry_count else rows[:0]
    if version > 5 and (counts := count_sampled_events(sizes := rows[:, 2] - rows[:, 1], sample)) is not None:
        rows[:, 2] = rows[:, 1] + counts
        return rows[counts > 0], rows[(counts > 0) & (counts < sizes)]
    size = min(chunk_size, math.ceil(sum(event_counts) / MIN_SAMPLE_CHUNK_COUNT))
    rows = _split_files(files, event_counts, size, version == FIXED_CHUNKS_PLAN_VERSION)
    return (sample_chunks if version <= 2 else sample_events)(rows, sample), rows[:0]


def _apply_selections(rows: Integers, files: Sequence[FileRecord]) -> Integers:
    """Append each chunk's event count to its row. Narrow chunks to their selected entries, and drop the empty ones."""
    rows = np.column_stack([rows, rows[:, 2] - rows[:, 1]])
    for file_index in [index for index, file in enumerate(files) if file.entries]:
        entries = list_entries(files[file_index].entries, 0, MAX_ENTRY_COUNT)
        file_rows = rows[slice(*(bisect.bisect_left(rows[:, 0], value) for value in (file_index, file_index + 1)))]
        first, end = entries.searchsorted(file_rows[:, 1:3]).T
        file_rows[:, 1:] = np.column_stack([entries.take(first, mode="clip"), entries[end - 1] + 1, end - first])
    return rows[np.flatnonzero(rows[:, 3])]


def _count_selected_events(file: FileRecord) -> int:
    return len(BitMap.deserialize(file.entries)) if file.entries else file.entry_count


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


def _hash_names(files: Iterable[FileRecord]) -> NDArray[np.uint64]:
    create_hasher, digests = hashlib.blake2s(digest_size=8).copy, bytearray()  # `copy` is faster than the constructor.
    for file in files:
        (hasher := create_hasher()).update(file.name.encode())
        digests += hasher.digest()
    return np.frombuffer(digests, ">u8").astype(np.uint64)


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
    also accept the indexes of subchunks.
    """

    def __init__(
        self,
        files_by_dataset: Mapping[str, Sequence[FileRecord]],
        chunk_size: int = DEFAULT_CHUNK_SIZE,
        max_events: int | None = None,
        fraction: float | None = None,
        sample: float | None = None,
        version: int = PLAN_VERSION,
        empty_files: bool = False,
        join_files: bool = False,
    ) -> None:
        self.shared_files = find_shared_files(files_by_dataset)  # Includes those of which no entry is read.
        self._partition_types = {name: infer_partition_types(files) for name, files in files_by_dataset.items()}
        files_by_dataset = {
            name: [file for file in files if file.entries != NO_ENTRIES] for name, files in files_by_dataset.items()
        }
        self._dataset_names = sorted(files_by_dataset)
        self._files: list[FileRecord] = []
        self._datasets: list[str] = []  # One per file.
        self.dataset_sizes: dict[str, int] = {}  # Event counts without the limits.
        self._version = version
        self._empty_file_shares: dict[str, float] = {}
        self._datasets_with_omissions: set[str] = set()
        rows_by_dataset, cut_positions = [np.empty((0, 4), np.int64)], list[int]()
        for name in self._dataset_names:
            files, counts = _select_files(files_by_dataset[name], max_events, fraction)
            rows, cut_rows = _select_chunks(files, counts, chunk_size, sample, version)
            rows = _apply_selections(rows, files)
            rows = join_small_files(rows, files, chunk_size, MAX_CALL_BYTES) if join_files else rows
            for file_index, start, stop in cut_rows.tolist():
                is_cut = (rows[:, 0] == file_index) & (start <= rows[:, 1]) & (rows[:, 1] < stop)
                cut_positions += (np.flatnonzero(is_cut) + sum(map(len, rows_by_dataset))).tolist()
            rows_by_dataset.append(self._add_dataset(name, files_by_dataset[name], files, rows, empty_files))
            _check_chunk_count(sum(map(len, rows_by_dataset)), chunk_size)
        rows, file_hashes = np.concatenate(rows_by_dataset), _hash_names(self._files)
        if version == 1:
            self._ranks, has_moments = np.argsort(file_hashes[rows[:, 0]], kind="stable"), np.zeros(len(rows), bool)
        else:
            positions = [compute_positions(item, file_hashes) for item in rows_by_dataset]
            self._ranks = np.argsort(np.concatenate(positions), kind="stable")
            has_moments = np.concatenate([item <= np.sort(item)[:MOMENT_CHUNKS_PER_DATASET][-1:] for item in positions])
        self._rows, self._has_moments = rows[self._ranks], (has_moments & (rows[:, 3] > 0))[self._ranks]
        self._probed_indexes = self._select_probed_chunks()
        self.cut_chunks = to_bitmap(np.flatnonzero(np.isin(self._ranks, cut_positions)))
        self._ranks *= RANKS_PER_CHUNK if version >= FIRST_DIVISIBLE_PLAN_VERSION else 1
        self._subchunk_rows = _SubchunkRows()
        self._needs_narrowing = any(file.friends or file.entries for file in self._files)
        self._has_large_files = any(file.size > MAX_CALL_BYTES or file.friends for file in self._files)
        self.all_chunks = BitMap(range(len(rows)))
        self.chunks_by_replica = self._group_chunks(self.all_chunks, self._get_replicas)
        self.total_event_count = self.count_events(self.all_chunks)

    def _select_probed_chunks(self) -> set[int]:
        """Return the largest of each data set's first chunks, which are those with moments."""
        candidates = np.flatnonzero(self._has_moments | (self._version == 1))[::-1]
        candidates = candidates[np.argsort(self._rows[candidates, 3], kind="stable")]
        datasets = map(self._datasets.__getitem__, self._rows[candidates, 0].tolist())
        return set(dict(zip(datasets, candidates.tolist(), strict=True)).values())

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
        groups = self._group_chunks(chunks, lambda file_index: (self._datasets[file_index],))
        return {name: BitMap() for name in self._dataset_names} | groups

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
            for replica, subchunks in self._group_chunks(division.subchunks, self._get_replicas).items()
        }
        return plan

    def count_items(self) -> int:
        """Return the plan's size for a cache."""
        return len(self.all_chunks) + len(self.shared_files)

    def __setstate__(self, state: dict[str, object]) -> None:
        """The plan in a view that an earlier release has pickled lacks some attributes."""
        self.shared_files, self._empty_file_shares, self._probed_indexes = frozenset(), {}, set()
        self._partition_types, self._has_large_files, self.cut_chunks = defaultdict(PartitionTypes), False, BitMap()
        vars(self).update(state)

    def build_chunks(self, indexes: BitMap) -> list[Chunk]:
        selection = to_array(indexes)
        if select_subchunks(indexes):
            return build_subchunks(indexes, self.build_chunks(to_bitmap(selection & PLAN_INDEX_MASK)))
        file_indexes, starts, stops = self._rows[selection, :3].T.tolist()
        datasets = list(map(self._datasets.__getitem__, file_indexes))
        files = map(self._files.__getitem__, file_indexes)
        if self._needs_narrowing:
            files = map(_narrow_file, files, starts, stops)
        ranks, flags = self._ranks[selection].tolist(), self._has_moments[selection].tolist()
        omissions = map(self._datasets_with_omissions.__contains__, datasets)
        types = map(self._partition_types.__getitem__, datasets)
        shares = map(self._empty_file_shares.get, datasets, itertools.repeat(1.0))
        probes = map(self._probed_indexes.__contains__, indexes)
        fields = indexes, ranks, datasets, files, starts, stops, flags, omissions, types, shares, probes
        chunks = list(map(Chunk, *fields))
        for position in (indexes.rank(index) - 1 for index in self.cut_chunks & indexes):
            chunks[position] = replace(chunks[position], is_cut=True)
        return list(map(_add_cluster_boundaries, chunks)) if self._has_large_files else chunks

    def find_chunk(self, index: int) -> Chunk | None:
        """`index` may come from a client."""
        with contextlib.suppress(LookupError, OverflowError):
            return self.build_chunks(BitMap([index]))[0]
        return None

    def list_event_counts(self, coverage: BitMap) -> tuple[Integers, Integers]:
        """Return the event count of each chunk of `coverage`, and of each of them that has moments."""
        event_counts = self._select_rows(coverage)[:, 3]
        return event_counts, event_counts[self._has_moments[to_array(coverage) & PLAN_INDEX_MASK]]

    def compute_event_counts(self) -> Integers:
        """Return the event count of each undivided chunk, by index."""
        return self._rows[:, 3].copy()

    def count_events(self, coverage: BitMap) -> int:
        return int(self._select_rows(merge_halves(coverage))[:, 3].sum())

    def list_ranges(self, coverage: BitMap) -> list[tuple[str, str, int, int]]:
        """Return (data set, logical name, start, stop) in sequential order, with adjacent chunks joined."""
        ranges: list[tuple[str, str, int, int]] = []
        rows = self._select_rows(coverage := merge_halves(coverage))
        rows = rows[np.lexsort((rows[:, 1], self._ranks[to_array(coverage) & PLAN_INDEX_MASK])), :3]
        for file_index, chunk_start, chunk_stop in zip(*rows.T.tolist(), strict=True):
            dataset, file = self._datasets[file_index], self._files[file_index]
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

    def _get_replicas(self, file_index: int) -> tuple[str, ...]:
        return self._files[file_index].replicas

    def _add_dataset(
        self, name: str, all_files: Sequence[FileRecord], files: list[FileRecord], rows: Integers, empty_files: bool
    ) -> Integers:
        """Append the selected `files`. Return their `rows` with the plan's file indexes, and any empty chunks."""
        self.dataset_sizes[name] = sum(map(_count_selected_events, all_files))
        files_without_entries = [file for file in all_files if not file.entry_count]
        if files_without_entries and empty_files:
            selected_fraction = rows[:, 3].sum() / self.dataset_sizes[name] if len(rows) else 1.0
            if self._version > 2:  # The number of files is rounded up, and their shares are reduced to match.
                exact_count = float(selected_fraction * len(files_without_entries))
                self._empty_file_shares[name] = exact_count / math.ceil(exact_count)
                selected_fraction = math.ceil(exact_count) / len(files_without_entries)
            added_files = _sample_files(files_without_entries, selected_fraction)
            added_rows = np.outer(len(files) + np.arange(len(added_files)), [1, 0, 0, 0])
            rows, files = np.concatenate([rows, added_rows]), files + added_files
        elif files_without_entries:
            self._datasets_with_omissions.add(name)
        rows[:, 0] += len(self._files)
        self._files += files
        self._datasets += [name] * len(files)
        return rows

    def _group_chunks(self, chunks: BitMap, get_file_keys: Callable[[int], tuple[str, ...]]) -> dict[str, BitMap]:
        indexes_by_key = defaultdict(list)
        for index, file_index in zip(chunks, self._rows[to_array(chunks) & PLAN_INDEX_MASK, 0].tolist(), strict=True):
            for key in get_file_keys(file_index):
                indexes_by_key[key].append(index)
        return {key: BitMap(indexes) for key, indexes in indexes_by_key.items()}
