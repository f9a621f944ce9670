"""Batched reads of one chunk's block ranges, with their byte and time counters."""

import bisect
import contextlib
import time
from collections.abc import Iterable, Iterator, Sequence

from livehist.events.backends.interface import ByteRange
from livehist.events.cache.transcoding import RangeContent, decode_entry
from livehist.events.index.block_ranges import BlockRange, BlockRequest, list_byte_ranges
from livehist.events.index.file_index import EMBEDDED_OFFSET, FileIndex
from livehist.events.index.planning import batch_cacheable_ranges, limit_ranges
from livehist.events.sources import FileSource, Source, is_local
from livehist.model.codec import Buffer

MAX_PREDICTED_BYTES = 64 << 20


def get_direct_source(source: Source, index: FileIndex) -> FileSource | None:
    """Return `source` if the executor reads its block ranges from a local file, and not through the column cache."""
    if not is_local(source) or (source.read_cached_blocks and (index.is_lzma or source.has_cached_blocks)):
        return None
    return source


def list_file_ranges(block_ranges: Iterable[BlockRange]) -> list[ByteRange]:
    """Return the distinct ranges of the blocks that are not embedded. Identical RNTuple pages may share one."""
    ranges = sorted(dict.fromkeys(list_byte_ranges(block_ranges)))  # Unlike a set, it keeps each stream's order.
    return ranges[: bisect.bisect_left(ranges, (EMBEDDED_OFFSET,))]


def _are_dense(ranges: Sequence[ByteRange]) -> bool:
    """Reading such ranges in file order triggers the kernel's own readahead, whose larger pages cost less."""
    return 2 * sum(size for _, size in ranges) > sum(ranges[-1]) - ranges[0][0]


class BlockFetcher:
    """Holds compressed block ranges from when they are read until they are decoded.

    `requested_ranges` has those for which the kernel's readahead has already been started.
    """

    def __init__(
        self, source: Source, index: FileIndex, predicted_names: frozenset[str], requested_ranges: Iterable[BlockRange]
    ) -> None:
        self.bytes_read = 0
        self.read_seconds = 0.0
        self._source = source
        self._direct_source = get_direct_source(source, index)
        self._index = index
        self._predicted_names = predicted_names
        self._predicted_ranges: list[BlockRange] = []
        self._requested_ranges = set(requested_ranges)
        self._contents: dict[BlockRange, RangeContent] = {}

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

    def predict_blocks(self, block_ranges: Iterable[BlockRange]) -> None:
        """Add `block_ranges` to the next request, which saves them a round trip."""
        self._predicted_ranges += limit_ranges(block_ranges, MAX_PREDICTED_BYTES)

    def advance_prefetch(self) -> None:
        """The daemon prefetches later chunks at each request, so send an empty one if no blocks are predicted."""
        source = self._source
        if self._predicted_names and not self._predicted_ranges and source.read_cached_blocks and not is_local(source):
            with self._measure_wait():
                source.read_cached_blocks(BlockRequest([], False, self._predicted_names))

    def request_blocks(self, block_ranges: Iterable[BlockRange]) -> None:
        """Read the new ones of `block_ranges` together, or have the kernel read them while the first are decoded."""
        distinct_ranges = dict.fromkeys([*block_ranges, *self._predicted_ranges])
        new_ranges = [block_range for block_range in distinct_ranges if block_range not in self._requested_ranges]
        self._requested_ranges.update(new_ranges)
        self._predicted_ranges = []
        if self._direct_source is not None and (ranges := list_file_ranges(new_ranges)) and not _are_dense(ranges):
            with self._measure_wait():
                self._direct_source.start_readahead(ranges)
        elif new_ranges:
            self._fetch_blocks(new_ranges)

    def take_content(self, block_range: BlockRange) -> RangeContent:
        """Return the verified content of `block_range`, and stop holding it."""
        if self._predicted_ranges:
            self.request_blocks([block_range])
        if block_range not in self._contents:
            self._fetch_blocks([block_range])
        if isinstance(content := self._contents.pop(block_range), list):
            block_range.verify_blocks(content)
        return content

    def _fetch_blocks(self, block_ranges: list[BlockRange]) -> None:
        if self._direct_source is None and (read_cached_blocks := self._source.read_cached_blocks) is not None:
            is_lzma = self._index.is_lzma
            omits_misses = is_local(self._source) and not is_lzma
            for batch in batch_cacheable_ranges(block_ranges):
                with self._measure_wait():
                    entries = read_cached_blocks(BlockRequest(batch, is_lzma, self._predicted_names, omits_misses))
                for block_range, entry in zip(batch, entries, strict=True):
                    if entry or not omits_misses:
                        self._contents[block_range] = decode_entry(block_range, entry)
                        self.bytes_read += block_range.byte_count
            block_ranges = [block_range for block_range in block_ranges if block_range not in self._contents]
        ranges = list_file_ranges(block_ranges)
        blocks = dict(zip(ranges, self.read_ranges(ranges), strict=True))
        embedded = self._index.embedded_baskets
        for block_range in block_ranges:
            self._contents[block_range] = [
                blocks[offset, size] if offset < EMBEDDED_OFFSET else embedded[offset - EMBEDDED_OFFSET :][:size]
                for offset, size in block_range.ranges
            ]
