"""The entry point for reading chunks."""

import itertools
import time
from collections import deque
from collections.abc import Container, Hashable, Iterable

import awkward as ak
import numpy as np

from livehist.errors import InvalidRequestError
from livehist.events.cache.file_cache import FileCache, get_file_key
from livehist.events.columns import ChunkColumns
from livehist.events.composed_columns import ComposedColumns, OpenFriend
from livehist.events.decoding.baskets import compute_offsets
from livehist.events.fetcher import BlockFetcher
from livehist.events.index.aligned_streams import plan_aligned_streams
from livehist.events.index.block_ranges import BlockRange, is_shared
from livehist.events.index.planning import plan_prediction
from livehist.events.joined_columns import JoinedColumns
from livehist.events.partitions import build_partition_values
from livehist.events.sources import Source, is_local
from livehist.model.files import ColumnPrediction, FileRecord, ReadHints
from livehist.model.joined_files import is_joined, list_file_ranges
from livehist.model.partitions import PartitionTypes

MAX_READAHEAD_COUNT = 16
MIN_READAHEAD_BYTES = 32 << 20  # Beyond the next chunk to be opened.
USAGE_HISTORY_LENGTH = 4

_PrefetchKey = tuple[Hashable, int, int]  # A replica, and an entry range.


def warm_up() -> None:
    """Pay the first-call costs of the kernels and of awkward, before a template process forks."""
    offsets = ak.index.Index64(compute_offsets(np.ones(1, np.uint32)))
    ak.Array(ak.contents.ListOffsetArray(offsets, ak.contents.NumpyArray(np.zeros(1))))


def _get_prefetch_key(file: FileRecord, start: int, stop: int) -> _PrefetchKey:
    """A failure belongs to the replica that was read."""
    return (get_file_key(file), file.name, file.replicas[:1]), start, stop


def _is_kept(block_range: BlockRange, start: int, stop: int) -> bool:
    return block_range.stream.is_paged or is_shared(block_range.start, block_range.stop, start, stop)


class EventReader:
    """Reads the chunks of one executor. It predicts that a chunk needs the branches that the last few chunks used."""

    def __init__(self, requires_titles: bool = False) -> None:
        self._cache = FileCache(requires_titles)
        self._usage_history: deque[set[str]] = deque(maxlen=USAGE_HISTORY_LENGTH)
        self._guessed_names = frozenset[str]()
        self._prefetches: dict[_PrefetchKey, BlockFetcher] = {}
        self._last_plan: tuple[Hashable, int, Container[BlockRange]] = None, 0, ()  # With its file key and its stop.

    def predict_names(self) -> frozenset[str]:
        return frozenset().union(*self._usage_history)

    def start_run(self, hints: ReadHints) -> None:
        if hints.is_guess:
            self._guessed_names = hints.names
        elif not any(self._usage_history):
            self._usage_history.append(set(hints.names))

    def retain_prefetches(self, ranges: Iterable[tuple[FileRecord, int, int]]) -> bool:
        """Return whether there are prefetches, all within `ranges`, and otherwise drop them.

        A run reads ahead for the next one, and the chunks that were cut off a run often return as the next one.
        """
        keys = list(itertools.starmap(_get_prefetch_key, ranges)) if self._prefetches else []
        for file_key, start, stop in self._prefetches:
            if not any(key[0] == file_key and key[1] <= start and stop <= key[2] for key in keys):
                self._prefetches.clear()
                break
        return bool(self._prefetches)

    def open_chunk(
        self,
        source: Source,
        file: FileRecord,
        start: int,
        stop: int,
        open_friend: OpenFriend | None = None,
        partition_types: PartitionTypes | None = None,
    ) -> ChunkColumns:
        """Return the columns of entries [start, stop). `source` must stay open while they are read.

        The friends and selected entries of `file` apply only with `open_friend`, and its partition columns only with
        `partition_types` as well.
        """
        if open_friend is not None and is_joined(file):
            members = [
                self.open_chunk(
                    source if index is None else open_friend(index), member, first, end, open_friend, partition_types
                )
                for member, first, end, index in list_file_ranges(file, start, stop)
            ]
            return JoinedColumns(file, start, stop, members, self._cache)
        if not 0 <= start <= stop <= file.entry_count:
            raise InvalidRequestError(f"[{start}, {stop}) is outside the {file.entry_count} entries of {file.name}")
        fetcher = self._prefetches.pop(_get_prefetch_key(file, start, stop), None)
        start_time = time.perf_counter()
        if fetcher is None or not fetcher.adopt_source(source):
            fetcher = BlockFetcher(source, self._cache.load_index(source, file), file.size)
        index = self._cache.add_titles(source, file, fetcher.index)
        if any(part.file.alignment is None for part in file.friends):
            index = self._cache.upgrade_index(source, file, index)
        fetcher.read_seconds += time.perf_counter() - start_time
        prediction = self._start_reads(fetcher, file, start, stop)
        fetcher.advance_prefetch()
        used_names: set[str] = set()
        self._usage_history.append(used_names)
        partitions = {} if partition_types is None else build_partition_values(file, index, partition_types)
        if open_friend is not None and (file.friends or file.entries or partitions):
            return ComposedColumns(file, prediction, index, fetcher, self._cache, used_names, open_friend, partitions)
        return ChunkColumns(file, prediction, index, fetcher, self._cache, used_names)

    def prefetch(self, source: Source, file: FileRecord, start: int, stop: int) -> bool:
        """Start to read the predicted branches of a later `open_chunk`. Return whether a further chunk is welcome.

        Reads run in the order of their start. The daemon prefetches the chunks that it caches.
        """
        if is_joined(file):
            return False
        if (key := _get_prefetch_key(file, start, stop)) not in self._prefetches:
            if source.read_cached_blocks and not is_local(source):
                return False
            if (index := self._cache.find_index(source, file)) is None:
                return False
            self._prefetches[key] = fetcher = BlockFetcher(source, index, file.size)
            self._start_reads(fetcher, file, start, stop)
            if len(self._prefetches) > MAX_READAHEAD_COUNT:
                del self._prefetches[next(iter(self._prefetches))]
        later_fetchers = itertools.islice(self._prefetches.values(), 1, None)
        return sum(fetcher.started_bytes for fetcher in later_fetchers) < MIN_READAHEAD_BYTES

    def _start_reads(self, fetcher: BlockFetcher, file: FileRecord, start: int, stop: int) -> ColumnPrediction:
        """A wrong guess costs more than it can save on a path, whose reads have no round trip."""
        fetcher.predicted_names = names = frozenset() if file.entries else self.predict_names()
        if is_guess := not (names or file.entries or fetcher.uses_cache or is_local(fetcher.source)):
            names = self._guessed_names
        if new_names := names - fetcher.planned_names:
            prediction, aligned = ColumnPrediction(new_names, start, stop), None
            if not (fetcher.uses_cache or fetcher.planned_names):
                aligned = plan_aligned_streams(fetcher.index, prediction, file.size)
            if aligned is not None:
                prediction = ColumnPrediction(aligned.other_names, start, stop)
            plan = plan_prediction(fetcher.index, prediction, self._cache.get_spans(file)) if prediction.names else []
            file_key, last_stop, last_plan = self._last_plan
            self._last_plan = get_file_key(file), stop, set(plan)
            if (file_key, last_stop) == (get_file_key(file), start):  # The previous chunk will keep what they share.
                plan = [item for item in plan if not (item in last_plan and _is_kept(item, start, stop))]
            fetcher.predict_blocks(plan, is_guess, aligned)
            fetcher.planned_names |= new_names
        return ColumnPrediction(fetcher.predicted_names, start, stop)
