"""The division of a query's files into chunks. It depends only on the files and the query's options."""

import hashlib
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from operator import attrgetter, itemgetter
from typing import Self, cast

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.errors import InvalidRequestError
from livehist.model.files import FileRecord

DEFAULT_CHUNK_SIZE = 100_000
MAX_CHUNK_COUNT = 5_000_000


class Chunk(Struct, frozen=True, array_like=True, gc=False):
    """The entry range of one call of the user's function.

    `index` is the chunk's bit in a coverage bitmap; ascending indexes visit the files in shuffled order.
    `rank` is its position in the sequential order (data set, logical name, entry).
    """

    index: int
    rank: int
    dataset: str
    file: FileRecord
    start: int
    stop: int

    def restrict_replicas(self, replicas: tuple[str, ...]) -> Self:
        return replace(self, file=replace(self.file, replicas=replicas))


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


def _shuffle_ranks(files: Iterable[FileRecord]) -> list[int]:
    """Return the positions in `files`, ordered by a hash of the name."""
    keys = b"".join([hashlib.blake2s(file.name.encode(), digest_size=8).digest() for file in files])
    return cast(list[int], np.argsort(np.frombuffer(keys, ">u8"), kind="stable").tolist())


def _split_dataset(
    name: str, files: Sequence[FileRecord], chunk_size: int, max_events: int | None, fraction: float | None
) -> Iterator[tuple[str, FileRecord, int, int]]:
    """Yield the data set's ranges in sequential order, up to the lower of the two limits."""
    remaining = sum(file.entry_count for file in files)
    if fraction is not None:
        remaining = max(1, round(remaining * fraction))
    if max_events is not None:
        remaining = min(remaining, max_events)
    for file in sorted(files, key=attrgetter("name")):
        is_one_chunk = 0 < file.entry_count <= chunk_size
        for start, stop in [(0, file.entry_count)] if is_one_chunk else split_file(file, chunk_size):
            if remaining <= 0:
                return
            remaining -= stop - start
            yield name, file, start, stop if remaining >= 0 else stop + remaining


class ChunkPlan:
    """Every chunk of a query. `max_events` and `fraction` keep only the first events of each data set."""

    def __init__(
        self,
        files_by_dataset: Mapping[str, Sequence[FileRecord]],
        chunk_size: int = DEFAULT_CHUNK_SIZE,
        max_events: int | None = None,
        fraction: float | None = None,
    ) -> None:
        all_ranges = itertools.chain.from_iterable(
            _split_dataset(name, files_by_dataset[name], chunk_size, max_events, fraction)
            for name in sorted(files_by_dataset)
        )
        ranges = list(itertools.islice(all_ranges, MAX_CHUNK_COUNT + 1))
        if len(ranges) > MAX_CHUNK_COUNT:
            raise InvalidRequestError(f"chunk_size={chunk_size} gives more than {MAX_CHUNK_COUNT} chunks")
        ranks = _shuffle_ranks(map(itemgetter(1), ranges))
        self.chunks = [Chunk(index, rank, *ranges[rank]) for index, rank in enumerate(ranks)]
        self.all_chunks = BitMap(range(len(self.chunks)))
        indexes_by_origin: defaultdict[tuple[str, tuple[str, ...]], list[int]] = defaultdict(list)
        for chunk in self.chunks:
            indexes_by_origin[chunk.dataset, chunk.file.replicas].append(chunk.index)
        self.chunks_by_dataset = {dataset: BitMap() for dataset in sorted(files_by_dataset)}
        self.chunks_by_replica: dict[str, BitMap] = {}
        for (dataset, replicas), indexes in indexes_by_origin.items():
            self.chunks_by_dataset[dataset].update(indexes)
            for replica in replicas:
                self.chunks_by_replica.setdefault(replica, BitMap()).update(indexes)
        self._event_counts = np.array([chunk.stop - chunk.start for chunk in self.chunks], dtype=np.int64)
        self.total_event_count = int(self._event_counts.sum())

    def count_events(self, coverage: BitMap) -> int:
        return int(self._event_counts[np.asarray(coverage.to_array())].sum())

    def list_ranges(self, coverage: BitMap) -> list[tuple[str, str, int, int]]:
        """Return (data set, logical name, start, stop) in sequential order, with adjacent chunks joined."""
        ranges: list[tuple[str, str, int, int]] = []
        for chunk in sorted((self.chunks[index] for index in coverage), key=lambda chunk: chunk.rank):
            start = chunk.start
            if ranges and ranges[-1][:2] == (chunk.dataset, chunk.file.name) and ranges[-1][3] == start:
                start = ranges.pop()[2]
            ranges.append((chunk.dataset, chunk.file.name, start, chunk.stop))
        return ranges
