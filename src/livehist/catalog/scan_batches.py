"""Divides one storage root's files into batches for its servers. See journal/storage-servers.md."""

import itertools
import math
import secrets
from collections import Counter, deque
from collections.abc import Mapping, Sequence

from msgspec import Raw

from livehist.model.catalog_messages import (
    EXTERNAL_ROOT,
    MAX_CONCURRENT_URL_SCANS,
    MIN_CHECKSUM_WINDOW,
    Descriptions,
    FileRequest,
    Listing,
    ScanBatch,
    ScanDepth,
)
from livehist.model.codec import encode
from livehist.model.files import FileRecord

BATCHES_PER_SERVER = 2
BACKGROUND_FILES_PER_SERVER = 4
# A response for URLs under no storage root contains their indexes, which are taken to be large until one is known.
MAX_BATCH_INDEX_BYTES = 128 << 20
ASSUMED_INDEX_BYTES = 4 << 20
FILES_PER_SCAN = 4  # Of a batch, while the window grows.


class RootBatches:
    """A root with `verifies_checksums` has a window of concurrent scans over all its `site_count` sites.

    That doubles with each round of batches until a storage server refuses a checksum query, and is then halved.
    """

    def __init__(
        self,
        root: str,
        files: Sequence[tuple[str, str]],
        listing: Listing,
        depth: ScanDepth,
        site_count: int,
        known_files: Mapping[tuple[str, str], FileRecord],
    ) -> None:
        self.queue = deque(files)
        self._root = root
        self._server_count = listing.server_count
        self._batch_size = BACKGROUND_FILES_PER_SERVER if depth is ScanDepth.BACKGROUND_CONTENT else listing.batch_size
        self._site_count = site_count
        self._known_files = known_files
        self._max_index_bytes = 0
        self._max_window = BATCHES_PER_SERVER * MAX_CONCURRENT_URL_SCANS * listing.server_count * site_count
        self._window = MIN_CHECKSUM_WINDOW if listing.verifies_checksums and depth <= ScanDepth.CONTENT else 0
        self._is_growing = True
        self._scan_count = 0  # Of the unfinished batches.

    def create_batches(self, unfinished: Sequence[ScanBatch]) -> dict[str, ScanBatch]:
        """Return new batches by ID, for a site that has those `unfinished` of this root.

        Each server gets one batch before any gets another. The last files are divided evenly.
        """
        counts, server_count, size = (
            Counter(batch.server_index for batch in unfinished),
            self._server_count,
            self._batch_size,
        )
        if self._root == EXTERNAL_ROOT:
            url_count = max(1, MAX_BATCH_INDEX_BYTES // (self._max_index_bytes or ASSUMED_INDEX_BYTES))
            server_count = min(server_count, url_count)
            size = min(size, url_count // server_count)
        share_count = server_count * (1 + BATCHES_PER_SERVER * (self._site_count - 1))
        scan_count = self._window and max(1, MAX_CONCURRENT_URL_SCANS * self._window // self._max_window)
        if self._is_growing and 0 < self._window < self._max_window:
            size = min(size, FILES_PER_SCAN * scan_count)
        size, batches = max(1, min(size, math.ceil(len(self.queue) / share_count))), dict[str, ScanBatch]()
        for count, server_index in itertools.product(range(BATCHES_PER_SERVER), range(server_count)):
            is_first = not (unfinished or batches)
            if (
                self.queue
                and counts[server_index] == count
                and (is_first or self._scan_count + scan_count <= self._window)
            ):
                counts[server_index] += 1
                self._scan_count += scan_count
                files = [self.queue.popleft() for _ in range(min(size, len(self.queue)))]
                requests = Raw(encode([FileRequest(*file, self._known_files.get(file)) for file in files]))
                batches[secrets.token_hex(8)] = ScanBatch(self._root, server_index, requests, scan_count, self._window)
        return batches

    def finish_batch(self, batch: ScanBatch, result: Descriptions) -> None:
        self._max_index_bytes = max([self._max_index_bytes, *map(len, result.indexes.values())])
        self._scan_count -= batch.scan_count
        if result.is_refused:
            self.queue.extend(result.postponed)
            self._window = min(self._window, max(batch.window // 2, MIN_CHECKSUM_WINDOW))
            self._is_growing = False
        else:
            self.queue.extendleft(reversed(result.postponed))
            if self._is_growing:
                self._window = min(self._window + batch.scan_count, self._max_window)
