"""Batched reads of one chunk's runs, with their byte and time counters."""

import contextlib
import time
from collections.abc import Iterable, Iterator, Sequence

from livehist.events.backends.interface import ByteRange
from livehist.events.index import EMBEDDED_OFFSET, FileIndex
from livehist.events.planning import batch_cacheable_runs, limit_runs
from livehist.events.runs import BlockRun, RunRequest, list_ranges
from livehist.events.sources import FileSource, Source, is_local
from livehist.events.transcoding import RunContent, decode_entry
from livehist.model.codec import Buffer

MAX_PREDICTED_BYTES = 64 << 20


def get_direct_source(source: Source, index: FileIndex) -> FileSource | None:
    """Return `source` if the executor reads its runs from a local file, and not through the column cache."""
    if not is_local(source) or (source.read_cached_runs and (index.is_lzma or source.has_cached_runs)):
        return None
    return source


def list_file_ranges(runs: Iterable[BlockRun]) -> list[ByteRange]:
    """Return the distinct ranges of the blocks that are not embedded. Identical RNTuple pages may share one."""
    return sorted({byte_range for byte_range in list_ranges(runs) if byte_range[0] < EMBEDDED_OFFSET})


def _are_dense(ranges: Sequence[ByteRange]) -> bool:
    """Reading such ranges in file order triggers the kernel's own readahead, whose larger pages cost less."""
    return 2 * sum(size for _, size in ranges) > sum(ranges[-1]) - ranges[0][0]


class RunFetcher:
    """Holds compressed runs from when they are read until they are decoded.

    `requested_runs` has those for which the kernel's readahead has already been started.
    """

    def __init__(
        self, source: Source, index: FileIndex, predicted_names: frozenset[str], requested_runs: Iterable[BlockRun]
    ) -> None:
        self.bytes_read = 0
        self.read_seconds = 0.0
        self._source = source
        self._direct_source = get_direct_source(source, index)
        self._index = index
        self._predicted_names = predicted_names
        self._predicted_runs: list[BlockRun] = []
        self._requested_runs = set(requested_runs)
        self._contents: dict[BlockRun, RunContent] = {}

    @property
    def uses_prediction(self) -> bool:
        return self._direct_source is None

    @contextlib.contextmanager
    def _measure_wait(self) -> Iterator[None]:
        start_time = time.perf_counter()
        yield
        self.read_seconds += time.perf_counter() - start_time

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        with self._measure_wait():
            buffers = self._source.read_ranges(ranges) if ranges else []
        self.bytes_read += sum(map(len, buffers))
        return buffers

    def predict_runs(self, runs: Iterable[BlockRun]) -> None:
        """Add `runs` to the next request, which saves them a round trip."""
        self._predicted_runs += limit_runs(runs, MAX_PREDICTED_BYTES)

    def request_runs(self, runs: Iterable[BlockRun]) -> None:
        """Read the new ones of `runs` together, or have the kernel read them while the first are decoded."""
        new_runs = [run for run in dict.fromkeys([*runs, *self._predicted_runs]) if run not in self._requested_runs]
        self._requested_runs.update(new_runs)
        self._predicted_runs = []
        if self._direct_source is not None and (ranges := list_file_ranges(new_runs)) and not _are_dense(ranges):
            with self._measure_wait():
                self._direct_source.start_readahead(ranges)
        elif new_runs:
            self._fetch_runs(new_runs)

    def take_content(self, run: BlockRun) -> RunContent:
        """Return the verified content of `run`, and stop holding it."""
        if self._predicted_runs:
            self.request_runs([run])
        if run not in self._contents:
            self._fetch_runs([run])
        if isinstance(content := self._contents.pop(run), list):
            run.verify_blocks(content)
        return content

    def _fetch_runs(self, runs: list[BlockRun]) -> None:
        if self._direct_source is None and (read_cached_runs := self._source.read_cached_runs) is not None:
            is_lzma = self._index.is_lzma
            omits_misses = is_local(self._source) and not is_lzma
            for batch in batch_cacheable_runs(runs):
                with self._measure_wait():
                    entries = read_cached_runs(RunRequest(batch, is_lzma, self._predicted_names, omits_misses))
                for run, entry in zip(batch, entries, strict=True):
                    if entry or not omits_misses:
                        self._contents[run] = decode_entry(run, entry)
                        self.bytes_read += run.byte_count
            runs = [run for run in runs if run not in self._contents]
        ranges = list_file_ranges(runs)
        blocks = dict(zip(ranges, self.read_ranges(ranges), strict=True))
        embedded = self._index.embedded_baskets
        for run in runs:
            self._contents[run] = [
                blocks[offset, size] if offset < EMBEDDED_OFFSET else embedded[offset - EMBEDDED_OFFSET :][:size]
                for offset, size in run.ranges
            ]
