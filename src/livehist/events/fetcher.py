"""Vectored reads of one chunk's baskets, with their byte and time counters."""

import time
from collections.abc import Callable, Iterable, Sequence

from livehist.events.backends.interface import ByteRange
from livehist.events.index import EMBEDDED_OFFSET, Blocks
from livehist.events.planning import StreamRange
from livehist.events.sources import Payloads, Source, is_local
from livehist.model.codec import Buffer


def _are_dense(ranges: Sequence[ByteRange]) -> bool:
    """Reading such ranges in file order triggers the kernel's own readahead, whose larger pages cost less."""
    return 2 * sum(size for _, size in ranges) > sum(max(ranges)) - min(ranges)[0]


class BlockFetcher:
    """Holds compressed blocks from when they are read until they are decoded.

    `await_prefetch` returns blocks that were requested ahead of need. It is called before the first read.
    `planned` has the stream ranges that need no further request.
    """

    def __init__(
        self,
        source: Source,
        await_prefetch: Callable[[], Payloads],
        planned: set[StreamRange],
    ) -> None:
        self.planned = planned
        self.bytes_read = 0
        self.read_seconds = 0.0
        self._source = source
        self._await_prefetch: Callable[[], Payloads] | None = await_prefetch
        self._payloads: Payloads = {}

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[Buffer]:
        start_time = time.perf_counter()
        buffers = self._source.read_ranges(ranges)
        self._count_read(buffers, start_time)
        return buffers

    def _count_read(self, buffers: Iterable[Buffer], start_time: float) -> None:
        self.read_seconds += time.perf_counter() - start_time
        self.bytes_read += sum(map(len, buffers))

    def request_ranges(self, ranges: Sequence[ByteRange]) -> None:
        """Read `ranges` in one request, or have the kernel read them while the first ones are decoded."""
        if is_local(self._source) and not _are_dense(ranges):
            start_time = time.perf_counter()
            self._source.start_readahead(ranges)
            self._count_read([], start_time)
        else:
            self._fetch_ranges(ranges)

    def receive_prefetch(self) -> None:
        if self._await_prefetch is not None:
            start_time = time.perf_counter()
            self._payloads, self._await_prefetch = self._await_prefetch(), None
            self._count_read(self._payloads.values(), start_time)

    def _fetch_ranges(self, ranges: Iterable[ByteRange]) -> None:
        """Read the ranges of the file that are not held yet, in one request."""
        self.receive_prefetch()
        missing = {byte_range: None for byte_range in ranges if byte_range not in self._payloads}
        if file_ranges := sorted(byte_range for byte_range in missing if byte_range[0] < EMBEDDED_OFFSET):
            self._payloads.update(zip(file_ranges, self.read_ranges(file_ranges), strict=True))

    def take_payloads(self, blocks: Blocks) -> list[Buffer]:
        """Return the verified bytes of `blocks`, and stop holding them."""
        self._fetch_ranges(blocks.ranges)
        payloads = [
            self._payloads[offset, size]
            if offset < EMBEDDED_OFFSET
            else blocks.embedded_baskets[offset - EMBEDDED_OFFSET :][:size]
            for offset, size in blocks.ranges
        ]
        for byte_range in blocks.ranges:  # Identical RNTuple pages may share one range.
            self._payloads.pop(byte_range, None)
        blocks.verify_payloads(payloads)
        return payloads
