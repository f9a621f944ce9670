"""Batched reads of one chunk's block ranges, with their byte and time counters."""

import bisect
import contextlib
import itertools
import time
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from livehist.events.backends.interface import ByteRange
from livehist.events.cache.transcoding import TranscodedRange, decode_transcoded, is_transcoded
from livehist.events.decoding.kernels import are_within_file
from livehist.events.decoding.stored_blocks import AlignedBlocks, StoredBlocks
from livehist.events.index.aligned_streams import BLOCK_COUNT, BYTE_COUNT, FIRST_ROW, AlignedStreams
from livehist.events.index.block_ranges import BlockRange, BlockRequest, RangeKey, list_byte_ranges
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


def _list_ranges(block_ranges: list[BlockRange]) -> NDArray[np.int64]:
    rows = np.frombuffer(b"".join([block_range.rows for block_range in block_ranges]), np.int64)
    return rows.reshape(-1, 3)[:, :2].copy()


class _Batch:
    """The block ranges of one read. It is started at most once, and its buffer lasts until the last one is taken."""

    def __init__(self, ranges: NDArray[np.int64]) -> None:
        self.next_batch: _Batch | None = None  # Until this one is needed.
        self.result: ReadResult | None = None
        self._ranges = ranges
        self._is_started = False
        self._pending: PendingRead | None = None

    def start_read(self, source: Source, is_needed_now: bool = False) -> None:
        if not self._is_started:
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
                self.result = pending.wait_for_result()
        return self.result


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
        self._requested_keys: set[RangeKey] = set()
        self._batches: dict[RangeKey, tuple[_Batch, int]] = {}  # With the index of the range's first block in it.
        self._aligned_streams: dict[int, tuple[RangeKey, int, int]] = {}  # With the first row and the size.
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

    def predict_blocks(
        self, block_ranges: Iterable[BlockRange], is_guess: bool = False, aligned: AlignedStreams | None = None
    ) -> None:
        """Start to read `block_ranges` and `aligned`, or add the former to the next request to the column cache.

        With `is_guess`, a batch of them is read only once it or the batch before it is needed.
        """
        batches, byte_count = self._add_aligned_streams(aligned) if aligned else ([], 0)
        block_ranges = self._filter_new_ranges(block_ranges)
        byte_count += sum(block_range.byte_count for block_range in block_ranges)
        is_guess |= byte_count > MAX_PREDICTED_BYTES
        if self.uses_cache:
            self._deferred_ranges += [] if is_guess else block_ranges
            return
        self._requested_keys.update(block_range.key for block_range in block_ranges)
        batches += self._add_block_ranges(block_ranges)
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
            self._requested_keys.update(block_range.key for block_range in new_ranges)
            self._fetch_blocks(new_ranges)

    def take_content(self, block_range: BlockRange) -> RangeContent:
        """Return the verified content of `block_range`, and stop holding it."""
        if self._deferred_ranges:
            self.request_blocks([block_range])
        if block_range.key not in self._batches and block_range not in self._contents:
            self._fetch_blocks([block_range])
        content = self._contents.pop(block_range, None) or self._take_blocks(block_range)
        if isinstance(content, StoredBlocks):
            content.verify_checksums()
        return content

    def is_aligned(self, stream_id: int) -> bool:
        return stream_id in self._aligned_streams

    def find_aligned_blocks(self, stream_id: int) -> AlignedBlocks | None:
        """Return the unverified blocks of a stream that has been predicted as aligned, unless they have been taken."""
        if (stream := self._aligned_streams.get(stream_id)) is None or (item := self._batches.get(stream[0])) is None:
            return None
        if (result := item[0].result or self._wait_for_batch(item[0])) is None:
            return None
        return *result, item[1], stream[1], stream[0][2]

    def release_aligned_blocks(self, stream_id: int) -> None:
        key, _, byte_count = self._aligned_streams.pop(stream_id)
        del self._batches[key]
        self.bytes_read += byte_count

    def _filter_new_ranges(self, block_ranges: Iterable[BlockRange]) -> list[BlockRange]:
        return [item for item in dict.fromkeys(block_ranges) if item.key not in self._requested_keys]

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
        self._add_block_ranges(block_ranges)

    def _add_entry(self, block_range: BlockRange, entry: Buffer) -> None:
        if is_transcoded(block_range, entry):
            self._contents[block_range] = decode_transcoded(entry)
        else:
            self._contents[block_range] = StoredBlocks.from_concatenation(block_range, entry)
        self.bytes_read += block_range.byte_count

    def _add_aligned_streams(self, aligned: AlignedStreams) -> tuple[list[_Batch], int]:
        """Return the new batches and their size."""
        rows = aligned.table.tolist()
        keys: list[RangeKey] = list(zip(*rows[: BLOCK_COUNT + 1], strict=True))
        self._aligned_streams.update(
            zip(rows[0], zip(keys, rows[FIRST_ROW], rows[BYTE_COUNT], strict=True), strict=True)
        )
        self._requested_keys.update(keys)
        return self._create_batches(keys, rows[BYTE_COUNT], aligned.ranges), sum(rows[BYTE_COUNT])

    def _add_block_ranges(self, block_ranges: list[BlockRange]) -> list[_Batch]:
        if not block_ranges:
            return []
        block_ranges = sorted(block_ranges, key=lambda block_range: block_range.stream.id)
        if not are_within_file(ranges := _list_ranges(block_ranges), self._file_size):
            # Such blocks are embedded, external, or of a corrupt tree.
            block_ranges = [item for item in block_ranges if are_within_file(_list_ranges([item]), self._file_size)]
            ranges = _list_ranges(block_ranges)
        keys, sizes = [item.key for item in block_ranges], [item.byte_count for item in block_ranges]
        return self._create_batches(keys, sizes, ranges)

    def _create_batches(self, keys: list[RangeKey], sizes: list[int], ranges: NDArray[np.int64]) -> list[_Batch]:
        """A cluster stores its streams in order, so the blocks of a batch of consecutive streams are often adjacent."""
        byte_ends = list(itertools.accumulate(sizes, initial=0))
        batches: list[_Batch] = []
        first = first_block = 0
        while first < len(keys):
            end = max(first + 1, bisect.bisect_right(byte_ends, byte_ends[first] + BATCH_BYTES) - 1)
            *starts, block_count = itertools.accumulate([key[2] for key in keys[first:end]], initial=0)
            batches.append(batch := _Batch(ranges[first_block : first_block + block_count]))
            self._batches.update(zip(keys[first:end], zip(itertools.repeat(batch), starts), strict=True))
            first, first_block = end, first_block + block_count
        for batch, next_batch in itertools.pairwise(batches):
            batch.next_batch = next_batch
        return batches

    def _wait_for_batch(self, batch: _Batch) -> ReadResult | None:
        start_time, result = time.perf_counter(), batch.wait_for_result(self.source)
        self.read_seconds += time.perf_counter() - start_time
        return result

    def _take_blocks(self, block_range: BlockRange) -> StoredBlocks:
        if (item := self._batches.pop(block_range.key, None)) and (result := self._wait_for_batch(item[0])):
            self.bytes_read += block_range.byte_count
            return StoredBlocks(block_range, result[0], result[1][item[1] : item[1] + block_range.block_count])
        ranges, embedded = list_byte_ranges([block_range]), self.index.embedded_baskets
        contents = iter(self.read_ranges([byte_range for byte_range in ranges if byte_range[0] < EMBEDDED_OFFSET]))
        blocks = (
            next(contents) if offset < EMBEDDED_OFFSET else embedded[offset - EMBEDDED_OFFSET :][:size]
            for offset, size in ranges
        )
        return StoredBlocks.from_concatenation(block_range, b"".join(blocks))
