"""Vectored reads of one chunk's baskets, with their byte and time counters."""

import time
from collections.abc import Callable, Iterable, Sequence

from livehist.events.backends.interface import ByteRange
from livehist.events.index import EMBEDDED_OFFSET, Block
from livehist.events.sources import Source
from livehist.model.codec import Buffer

Payloads = dict[ByteRange, Buffer]


def list_byte_ranges(blocks: Iterable[Block]) -> list[ByteRange]:
    """Return the distinct ranges of the file that `blocks` occupy, in ascending order."""
    return sorted({block[:2] for block in blocks if block.offset < EMBEDDED_OFFSET})


class BlockFetcher:
    """Holds compressed blocks from when they are read until they are decoded.

    `await_prefetch` returns blocks that were requested ahead of need. It is called before the first read.
    """

    def __init__(self, source: Source, embedded_baskets: memoryview, await_prefetch: Callable[[], Payloads]) -> None:
        self.bytes_read = 0
        self.read_seconds = 0.0
        self._source = source
        self._embedded_baskets = embedded_baskets
        self._await_prefetch: Callable[[], Payloads] | None = await_prefetch
        self._payloads: Payloads = {}
        self._requested_blocks: set[Block] = set()

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        start_time = time.perf_counter()
        buffers = self._source.read_ranges(ranges)
        self._count_read(buffers, start_time)
        return buffers

    def _count_read(self, buffers: Iterable[Buffer], start_time: float) -> None:
        self.read_seconds += time.perf_counter() - start_time
        self.bytes_read += sum(map(len, buffers))

    def fetch_new_blocks(self, blocks: Iterable[Block]) -> None:
        """Read the blocks that no earlier call has named, in one request."""
        new_blocks = set(blocks) - self._requested_blocks
        self._requested_blocks |= new_blocks
        self._fetch_blocks(new_blocks)

    def _fetch_blocks(self, blocks: Iterable[Block]) -> None:
        """Read the blocks that are not held yet, in one request."""
        if self._await_prefetch is not None:
            start_time = time.perf_counter()
            self._payloads, self._await_prefetch = self._await_prefetch(), None
            self._count_read(self._payloads.values(), start_time)
        if ranges := [byte_range for byte_range in list_byte_ranges(blocks) if byte_range not in self._payloads]:
            self._payloads.update(zip(ranges, self.read_ranges(ranges), strict=True))

    def take_payloads(self, blocks: Sequence[Block]) -> list[Buffer]:
        """Return the bytes of `blocks`, and stop holding them."""
        if not all(block[:2] in self._payloads for block in blocks):
            self._fetch_blocks(blocks)
        payloads = [self._get_payload(*block[:2]) for block in blocks]
        for block in blocks:  # Identical RNTuple pages may share one range.
            self._payloads.pop(block[:2], None)
        return payloads

    def _get_payload(self, offset: int, size: int) -> Buffer:
        if offset < EMBEDDED_OFFSET:
            return self._payloads[offset, size]
        return self._embedded_baskets[offset - EMBEDDED_OFFSET :][:size]
