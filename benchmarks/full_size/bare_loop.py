"""The limit: one core reads, decompresses, swaps and sums the query's baskets in reused buffers."""

import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import uproot
from numcodecs import zstd

from benchmarks.full_size.analysis import compute_checksums
from benchmarks.full_size.data import CLUSTER_SIZE, FIELD_COUNT

MAX_READ_BYTES = 8 << 20
MAX_GAP_BYTES = 64 << 10
MAX_BASKET_BYTES = 1 << 20
BLOCK_HEADER_BYTES = 9
ENTRY_OFFSET_BYTES = 4 * (CLUSTER_SIZE + 2)  # They follow the values in a basket.


def _plan_reads(tree, collection_count):
    """Return the aligned start of each read, with the (start, stop) of the compressed blocks in it."""
    blocks = []
    for collection, field in np.ndindex(collection_count, FIELD_COUNT):
        branch = tree[f"C{collection:02}_f{field}"]
        starts, sizes = (branch.member(name)[: branch.num_baskets] for name in ("fBasketSeek", "fBasketBytes"))
        blocks += zip((starts + branch.basket_key(0).fKeylen).tolist(), (starts + sizes).tolist(), strict=True)
    reads, previous_stop = [], -MAX_GAP_BYTES
    for start, stop in sorted(blocks):
        if start - previous_stop >= MAX_GAP_BYTES or stop - reads[-1][0] > MAX_READ_BYTES:
            reads.append((start - start % mmap.PAGESIZE, []))
        reads[-1][1].append((start, stop))
        previous_stop = stop
    return reads


class _Scanner:
    """A second thread reads into one buffer while the other buffer is decoded."""

    def __init__(self, reads, thread):
        self._reads, self._thread = reads, thread
        self._buffers = [memoryview(mmap.mmap(-1, MAX_READ_BYTES)) for _ in range(2)]
        self._content, self._values = np.empty(MAX_BASKET_BYTES, np.uint8), np.empty(MAX_BASKET_BYTES // 4, np.uint32)

    def sum_file(self, descriptor):
        checksum, next_read = 0, self._thread.submit(self._read_blocks, descriptor, 0)
        for index, (offset, blocks) in enumerate(self._reads):
            buffer = next_read.result()
            if index + 1 < len(self._reads):
                next_read = self._thread.submit(self._read_blocks, descriptor, index + 1)
            checksum += sum(self._sum_block(buffer[start - offset : stop - offset]) for start, stop in blocks)
        return checksum

    def _read_blocks(self, descriptor, index):
        (offset, blocks), buffer = self._reads[index], self._buffers[index % 2]
        os.preadv(descriptor, [buffer[: -((offset - blocks[-1][1]) // mmap.PAGESIZE) * mmap.PAGESIZE]], offset)
        return buffer

    def _sum_block(self, block):
        byte_count = int.from_bytes(block[6:BLOCK_HEADER_BYTES], "little")
        zstd.decompress(block[BLOCK_HEADER_BYTES:], self._content[:byte_count])
        values = self._values[: (byte_count - ENTRY_OFFSET_BYTES) // 4]
        values[:] = self._content[: values.nbytes].view(">u4")
        return int(values.sum(dtype=np.int64))


def measure_scan(paths, collection_count, is_direct, core=None):
    """Return the compressed bytes that the query needs of one file, and the seconds per file, with checked sums.

    `is_direct` reads bypass the page cache.
    """
    if core is not None:
        os.sched_setaffinity(0, {core})
    with uproot.open(paths[0]) as file:
        reads, event_count = _plan_reads(file["Events"], collection_count), file["Events"].num_entries
    expected = int(compute_checksums(event_count, collection_count).sum())
    with ThreadPoolExecutor(1) as thread:
        scanner, started_at = _Scanner(reads, thread), time.monotonic()
        for path in paths:
            descriptor = os.open(path, os.O_RDONLY | (os.O_DIRECT if is_direct else 0))
            checksum = scanner.sum_file(descriptor)
            os.close(descriptor)
            if checksum != expected:
                raise AssertionError(f"{path} has the checksum {checksum}, expected {expected}")
        seconds = time.monotonic() - started_at
    return sum(stop - start for _, blocks in reads for start, stop in blocks), seconds / len(paths)
