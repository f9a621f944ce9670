"""The entry point for reading chunks."""

import functools
from collections import deque
from collections.abc import Callable, Hashable
from concurrent.futures import Future

import awkward as ak
import numpy as np

from livehist.errors import InvalidRequestError
from livehist.events.backends.retries import start_call
from livehist.events.baskets import compute_offsets
from livehist.events.columns import ChunkColumns
from livehist.events.fetcher import BlockFetcher
from livehist.events.file_cache import FileCache, get_file_key
from livehist.events.index import FileIndex
from livehist.events.lazy_events import get_chunk_columns
from livehist.events.planning import StreamRange, plan_prefetch
from livehist.events.sources import Payloads, Source, is_local
from livehist.model.files import ColumnPrediction, FileRecord

__all__ = ["ChunkColumns", "EventReader", "get_chunk_columns", "warm_up"]

DEFAULT_INDEX_CACHE_BYTES = 64 << 20
MAX_PREFETCH_COUNT = 3
MAX_READAHEAD_COUNT = 16
MAX_PREFETCH_BYTES = 64 << 20
USAGE_HISTORY_LENGTH = 4


def warm_up() -> None:
    """Pay the first-call costs of the kernels and of awkward, before a template process forks."""
    offsets = ak.index.Index64(compute_offsets(np.ones(1, np.uint32)))
    ak.Array(ak.contents.ListOffsetArray(offsets, ak.contents.NumpyArray(np.zeros(1))))


class EventReader:
    """Reads the chunks of one executor. It predicts that a chunk needs the branches that the last few chunks used."""

    def __init__(self, *, index_cache_bytes: int = DEFAULT_INDEX_CACHE_BYTES) -> None:
        self._cache = FileCache(index_cache_bytes)
        self._usage_history: deque[set[str]] = deque(maxlen=USAGE_HISTORY_LENGTH)
        self._prefetches: dict[Hashable, tuple[Source, Future[Payloads]]] = {}
        self._readaheads: dict[Hashable, tuple[FileIndex | None, set[StreamRange]]] = {}

    def open_chunk(self, source: Source, file: FileRecord, start: int, stop: int) -> ChunkColumns:
        """Return the columns of entries [start, stop). `source` must stay open while they are read."""
        if not 0 <= start <= stop <= file.entry_count:
            raise InvalidRequestError(f"[{start}, {stop}) is outside the {file.entry_count} entries of {file.name}")
        readahead = self._readaheads.pop((get_file_key(file), start, stop), None) if is_local(source) else None
        index, planned = readahead or (None, set())
        fetcher = BlockFetcher(source, self._take_prefetch(source, file, start, stop), planned)
        if index is None:
            if self._cache.get_index(file) is None:  # It arrives with the predicted baskets.
                fetcher.receive_prefetch()
            index = self._cache.load_index(source, file)
        used_names: set[str] = set()
        self._usage_history.append(used_names)
        return ChunkColumns(file, start, stop, index, fetcher, self._cache, used_names)

    def prefetch(self, source: Source, file: FileRecord, start: int, stop: int) -> None:
        """Start to read the predicted baskets of a chunk. Errors are left for the read that needs them."""
        prediction = self._predict_columns(start, stop)
        key = get_file_key(file), start, stop
        if is_local(source):
            index, planned = self._cache.find_index(source, file), set[StreamRange]()
            source.start_readahead(plan_prefetch(index, prediction, MAX_PREFETCH_BYTES, planned))
            self._readaheads[key] = index, planned
            if len(self._readaheads) > MAX_READAHEAD_COUNT:
                del self._readaheads[next(iter(self._readaheads))]
        elif key not in self._prefetches:
            if len(self._prefetches) >= MAX_PREFETCH_COUNT:
                oldest_key = next(iter(self._prefetches))
                if not self._prefetches[oldest_key][1].done():
                    return
                del self._prefetches[oldest_key]
            self._prefetches[key] = source, start_call(lambda: self._read_ahead(source, file, prediction))

    def _predict_columns(self, start: int, stop: int) -> ColumnPrediction:
        return ColumnPrediction(frozenset().union(*self._usage_history), start, stop)

    def _read_ahead(self, source: Source, file: FileRecord, prediction: ColumnPrediction) -> Payloads:
        payloads: Payloads = {}
        if (index := self._cache.get_index(file)) is None and prediction.names:
            encoded_index, payloads = source.read_index_and_blocks(prediction)
            index = self._cache.add_index(source, file, encoded_index)
        ranges = plan_prefetch(index, prediction, MAX_PREFETCH_BYTES, set())
        if missing := [byte_range for byte_range in ranges if byte_range not in payloads]:
            payloads.update(zip(missing, source.read_ranges(missing), strict=True))
        return payloads

    def _take_prefetch(self, source: Source, file: FileRecord, start: int, stop: int) -> Callable[[], Payloads]:
        """Return a function that gives the predicted baskets. Without a prefetch, it reads them in one round trip."""
        if is_local(source):
            return dict
        prefetch_source, future = self._prefetches.pop((get_file_key(file), start, stop), (None, None))
        if future is not None and (future.exception() is None if future.done() else prefetch_source is source):
            return future.result
        return functools.partial(self._read_ahead, source, file, self._predict_columns(start, stop))
