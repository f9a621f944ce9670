"""The entry point for reading chunks."""

import time
from collections import deque
from collections.abc import Hashable

import awkward as ak
import numpy as np

from livehist.errors import InvalidRequestError
from livehist.events.cache.file_cache import FileCache, get_file_key
from livehist.events.columns import ChunkColumns
from livehist.events.composed_columns import ComposedColumns, OpenFriend
from livehist.events.decoding.baskets import compute_offsets
from livehist.events.fetcher import MAX_PREDICTED_BYTES, BlockFetcher, get_direct_source, list_file_ranges
from livehist.events.index.block_ranges import BlockRange
from livehist.events.index.file_index import FileIndex
from livehist.events.index.planning import limit_ranges, plan_prediction
from livehist.events.partitions import build_partition_values
from livehist.events.sources import Source, is_local
from livehist.model.files import ColumnPrediction, FileRecord
from livehist.model.partitions import PartitionTypes

MAX_READAHEAD_COUNT = 16
USAGE_HISTORY_LENGTH = 4


def warm_up() -> None:
    """Pay the first-call costs of the kernels and of awkward, before a template process forks."""
    offsets = ak.index.Index64(compute_offsets(np.ones(1, np.uint32)))
    ak.Array(ak.contents.ListOffsetArray(offsets, ak.contents.NumpyArray(np.zeros(1))))


class EventReader:
    """Reads the chunks of one executor. It predicts that a chunk needs the branches that the last few chunks used."""

    def __init__(self, requires_titles: bool = False) -> None:
        self._cache = FileCache(requires_titles)
        self._usage_history: deque[set[str]] = deque(maxlen=USAGE_HISTORY_LENGTH)
        self._readaheads: dict[Hashable, tuple[FileIndex, list[BlockRange]]] = {}

    def predict_names(self) -> frozenset[str]:
        return frozenset().union(*self._usage_history)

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
        if not 0 <= start <= stop <= file.entry_count:
            raise InvalidRequestError(f"[{start}, {stop}) is outside the {file.entry_count} entries of {file.name}")
        readahead = self._readaheads.pop((get_file_key(file), start, stop), None) if is_local(source) else None
        start_time = time.perf_counter()
        index, requested_ranges = readahead or (self._cache.load_index(source, file), [])
        index = self._cache.add_titles(source, file, index)
        if any(part.file.alignment is None for part in file.friends):
            index = self._cache.upgrade_index(source, file, index)
        prediction = ColumnPrediction(self.predict_names(), start, stop)
        fetcher = BlockFetcher(source, index, prediction.names, requested_ranges)
        fetcher.read_seconds += time.perf_counter() - start_time
        used_names: set[str] = set()
        self._usage_history.append(used_names)
        partitions = {} if partition_types is None else build_partition_values(file, index, partition_types)
        if open_friend is not None and (file.friends or file.entries or partitions):
            return ComposedColumns(file, prediction, index, fetcher, self._cache, used_names, open_friend, partitions)
        return ChunkColumns(file, prediction, index, fetcher, self._cache, used_names)

    def prefetch(self, source: Source, file: FileRecord, start: int, stop: int) -> None:
        """Have the kernel read the predicted baskets of a local chunk. The daemon prefetches all other chunks."""
        if not is_local(source) or (index := self._cache.find_index(source, file)) is None:
            return
        block_ranges: list[BlockRange] = []
        if get_direct_source(source, index):
            prediction = ColumnPrediction(self.predict_names(), start, stop)
            predicted_ranges = plan_prediction(index, prediction, self._cache.get_spans(file))
            block_ranges += limit_ranges(predicted_ranges, MAX_PREDICTED_BYTES)
            source.start_readahead(list_file_ranges(block_ranges))
        self._readaheads[get_file_key(file), start, stop] = index, block_ranges
        if len(self._readaheads) > MAX_READAHEAD_COUNT:
            del self._readaheads[next(iter(self._readaheads))]
