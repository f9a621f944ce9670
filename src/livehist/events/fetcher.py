"""Batched reads of one chunk's block ranges, with their byte and time counters."""

import contextlib
import itertools
import time
from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from livehist.events.backends.interface import ByteRange
from livehist.events.cache.transcoding import TranscodedRange, decode_transcoded, is_transcoded
from livehist.events.decoding.kernels import are_within_file
from livehist.events.decoding.stored_blocks import StoredBlocks
from livehist.events.index.block_ranges import BlockRange, BlockRequest, list_byte_ranges
from livehist.events.index.file_index import EMBEDDED_OFFSET, FileIndex
from livehist.events.index.planning import batch_cacheable_ranges
from livehist.events.local_reads import LocalRead
from livehist.events.sources import PendingRead, ReadCachedBlocks, ReadResult, Source, is_local
from livehist.model.codec import Buffer

RangeContent = StoredBlocks | TranscodedRange

# A chunk with more predicted bytes is read only as far as it is used, since it is likely to be divided.
MAX_PREDICTED_BYTES = 320 << 20
BATCH_BYTES = 16 << 20  # The first columns are decoded, and their stored bytes freed, while later ones arrive.


def _select_cache_reader(source: Source, index: FileIndex) -> ReadCachedBlocks | None:
    """A path is read directly, unless the column cache has the chunk's blocks or would transcode them at once."""
    if is_local(source) and not (source.has_cached_blocks or (source.transcodes_lzma and index.is_lzma)):
        return None
    return source.read_cached_blocks


class _Batch:
    """The block ranges of one read. It is started at most once, and its buffer lasts until the last one is taken."""

    def __init__(self, block_ranges: list[BlockRange]) -> None:
        self.next_batch: _Batch | None = None  # Until this one is needed.
        rows = np.frombuffer(b"".join([block_range.rows for block_range in block_ranges]), np.int64)
        self._ranges = rows.reshape(-1, 3)[:, :2].copy()
        self._is_started = False
        self._pending: PendingRead | None = None
        self._result: ReadResult | None = None

    def is_within(self, file_size: int) -> bool:
        return bool(are_within_file(self._ranges, file_size))

    def start_read(self, source: Source, is_needed_now: bool = False) -> None:
        if not self._is_started and len(self._ranges):
            self._is_started = True
            if is_local(source):
                self._pending = LocalRead(source, self._ranges, is_needed_now)
            elif source.start_read is not None:
                self._pending = source.start_read(self._ranges)

    def wait_for_result(self, source: Source) -> ReadResult | None:
        self.start_read(source, is_needed_now=True)
        if (next_batch := self.next_batch) is not None:
            self.next_batch = None
            next_batch.start_read(source)
        if (pending := self._pending) is not None:
            self._pending = None
            with source.track_read:
                self._result = pending.wait_for_result()
        return self._result


class BlockFetcher:
    """Holds compressed block ranges from when they are requested until they are decoded."""

    def __init__(self, source: Source, index: FileIndex, file_size: int) -> None:
        self.source = source
        self.index = index
        self.bytes_read = 0
        self.read_seconds = 0.0
        self.predicted_names = frozenset[str]()  # For the daemon's prefetches.
        self.planned_names = frozenset[str]()  # The branches whose block ranges have been passed to `predict_blocks`.
        self.started_bytes = 0
        self._file_size = file_size
        self._read_cached_blocks = _select_cache_reader(source, index)
        self._deferred_ranges: list[BlockRange] = []
        self._requested_ranges: set[BlockRange] = set()
        self._batches: dict[BlockRange, tuple[_Batch, slice]] = {}  # With the range's rows in the batch.
        self._contents: dict[BlockRange, RangeContent] = {}

    @property
    def uses_cache(self) -> bool:
        return self._read_cached_blocks is not None

    def adopt_source(self, source: Source) -> bool:
        """Continue with the file's source in a later run. Return False if that is not to be read in the same way."""
        if source is not self.source and (self.uses_cache or _select_cache_reader(source, self.index)):
            return False
        self.source = source
        return True

    @contextlib.contextmanager
    def _measure_wait(self) -> Iterator[None]:
        start_time = time.perf_counter()
        yield
        self.read_seconds += time.perf_counter() - start_time

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        with self._measure_wait():
            buffers = self.source.read_ranges(ranges) if ranges else []
        self.bytes_read += sum(map(len, buffers))
        return buffers

    def predict_blocks(self, block_ranges: Iterable[BlockRange], is_guess: bool = False) -> None:
        """Start to read `block_ranges`, or add them to the next request to the column cache.

        With `is_guess`, a batch of them is read only once it or the batch before it is needed.
        """
        block_ranges = self._filter_new_ranges(block_ranges)
        byte_count = sum(block_range.byte_count for block_range in block_ranges)
        is_guess |= byte_count > MAX_PREDICTED_BYTES
        if self.uses_cache:
            self._deferred_ranges += [] if is_guess else block_ranges
            return
        self._requested_ranges.update(block_ranges)
        batches = self._create_batches(block_ranges)
        if not is_guess:
            self.started_bytes += byte_count
            for batch in batches:
                batch.start_read(self.source)

    def advance_prefetch(self) -> None:
        """The daemon prefetches later chunks at each request, so send an empty one if no blocks are predicted."""
        if (
            self.predicted_names
            and not self._deferred_ranges
            and self._read_cached_blocks
            and not is_local(self.source)
        ):
            with self._measure_wait():
                self._read_cached_blocks(BlockRequest([], False, self.predicted_names))

    def request_blocks(self, block_ranges: Iterable[BlockRange]) -> None:
        """Have the new ones of `block_ranges` read together."""
        new_ranges, self._deferred_ranges = self._filter_new_ranges([*block_ranges, *self._deferred_ranges]), []
        if new_ranges:
            self._requested_ranges.update(new_ranges)
            self._fetch_blocks(new_ranges)

    def take_content(self, block_range: BlockRange) -> RangeContent:
        """Return the verified content of `block_range`, and stop holding it."""
        if self._deferred_ranges:
            self.request_blocks([block_range])
        if block_range not in self._batches and block_range not in self._contents:
            self._fetch_blocks([block_range])
        content = self._contents.pop(block_range, None) or self._take_blocks(block_range)
        if isinstance(content, StoredBlocks):
            content.verify_checksums()
        return content

    def _filter_new_ranges(self, block_ranges: Iterable[BlockRange]) -> list[BlockRange]:
        return [block_range for block_range in dict.fromkeys(block_ranges) if block_range not in self._requested_ranges]

    def _fetch_blocks(self, block_ranges: list[BlockRange]) -> None:
        if (read_cached_blocks := self._read_cached_blocks) is not None:
            source, is_lzma = self.source, self.index.is_lzma
            omits_misses = is_local(source) and not (is_lzma and source.transcodes_lzma)
            for batch in batch_cacheable_ranges(block_ranges):
                with self._measure_wait():
                    entries = read_cached_blocks(BlockRequest(batch, is_lzma, self.predicted_names, omits_misses))
                for block_range, entry in zip(batch, entries, strict=True):
                    if entry:
                        self._add_entry(block_range, entry)
                if not (omits_misses or any(entries)):  # The job has read too much to be cached.
                    self._read_cached_blocks = None
                    break
            block_ranges = [block_range for block_range in block_ranges if block_range not in self._contents]
        self._create_batches(block_ranges)

    def _add_entry(self, block_range: BlockRange, entry: Buffer) -> None:
        if is_transcoded(block_range, entry):
            self._contents[block_range] = decode_transcoded(entry)
        else:
            self._contents[block_range] = StoredBlocks.from_concatenation(block_range, entry)
        self.bytes_read += block_range.byte_count

    def _create_batches(self, block_ranges: list[BlockRange]) -> list[_Batch]:
        """A cluster stores its streams in order, so the blocks of a batch of consecutive streams are often adjacent."""
        groups: list[list[BlockRange]] = []
        free_bytes = 0
        for block_range in sorted(block_ranges, key=lambda block_range: block_range.stream.id):
            if block_range.byte_count > free_bytes or not groups:
                groups.append([])
                free_bytes = BATCH_BYTES
            groups[-1].append(block_range)
            free_bytes -= block_range.byte_count
        batches = [self._create_batch(group) for group in groups]
        for batch, next_batch in itertools.pairwise(batches):
            batch.next_batch = next_batch
        return batches

    def _create_batch(self, block_ranges: list[BlockRange]) -> _Batch:
        batch = _Batch(block_ranges)
        if not batch.is_within(self._file_size):  # Such blocks are embedded, external, or of a corrupt tree.
            block_ranges = [item for item in block_ranges if _Batch([item]).is_within(self._file_size)]
            batch = _Batch(block_ranges)
        first_row = 0
        for block_range in block_ranges:
            self._batches[block_range] = batch, slice(first_row, first_row := first_row + block_range.block_count)
        return batch

    def _take_blocks(self, block_range: BlockRange) -> StoredBlocks:
        if (item := self._batches.pop(block_range, None)) is not None:
            start_time, result = time.perf_counter(), item[0].wait_for_result(self.source)
            self.read_seconds += time.perf_counter() - start_time
            if result is not None:
                self.bytes_read += block_range.byte_count
                return StoredBlocks(block_range, result[0], result[1][item[1]])
        ranges, embedded = list_byte_ranges([block_range]), self.index.embedded_baskets
        contents = iter(self.read_ranges([byte_range for byte_range in ranges if byte_range[0] < EMBEDDED_OFFSET]))
        blocks = (
            next(contents) if offset < EMBEDDED_OFFSET else embedded[offset - EMBEDDED_OFFSET :][:size]
            for offset, size in ranges
        )
        return StoredBlocks.from_concatenation(block_range, b"".join(blocks))
