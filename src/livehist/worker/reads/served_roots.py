"""What a worker keeps about each storage root that other nodes serve to it. See journal/served-reads.md."""

import asyncio
import itertools
import math
import time
from collections import defaultdict

from cachetools import LRUCache

from livehist.file_service.remote import request_read
from livehist.model.catalog_messages import CheckStamps
from livehist.model.codec import encode
from livehist.model.files import FileRecord
from livehist.scheduling.constants import PREEMPTION_RATIO
from livehist.transport.interface import Network

# Each concurrent call needs a connection. Without a limit, a slow server spends all its time on TLS handshakes.
MAX_CALLS_PER_SLOT = 2
MAX_CHECKED_FILE_COUNT = 64  # Per call.
MAX_CACHED_FILE_COUNT = 256
# A root is slow for a while after a read has taken this long, plus the time for its bytes.
SLOW_READ_SECONDS, MIN_BYTES_PER_SECOND, SLOW_ROOT_SECONDS = 0.5, 50e6, 60.0


def classify_priority(priority: float) -> int:
    """Jobs of one class may wait for each other's reads. A job never waits for those of another class."""
    return math.floor(math.log(max(priority, 1.0), PREEMPTION_RATIO))


class ServedRoot:
    def __init__(self, name: str, network: Network, slot_count: int) -> None:
        self.name = name
        self.network = network
        self.call_limits = defaultdict[int, asyncio.Semaphore](  # By priority class.
            lambda: asyncio.Semaphore(MAX_CALLS_PER_SLOT * slot_count)
        )
        # When the last call began that has found a file unchanged, by its key in `CheckStamps`.
        self._check_times = LRUCache[tuple[str, bytes], float](MAX_CACHED_FILE_COUNT * slot_count)
        self._recent_keys: dict[tuple[str, bytes], None] = {}  # The most recently needed is last.
        self._check_lock = asyncio.Lock()
        self._supports_checks = True
        self._slow_until = -math.inf

    @property
    def is_slow(self) -> bool:
        return time.monotonic() < self._slow_until

    def record_read(self, file: FileRecord, byte_count: int, seconds: float) -> None:
        self._record_file(file)
        if seconds > SLOW_READ_SECONDS + byte_count / MIN_BYTES_PER_SECOND:
            self._slow_until = time.monotonic() + SLOW_ROOT_SECONDS

    async def is_unchanged(self, address: str, file: FileRecord, since: float) -> bool:
        """Return whether a check that began after `since` has found `file` unchanged, and readable by every user.

        One call also checks the root's other recent files, which the job is likely to need next.
        """
        key = self._record_file(file)
        async with self._check_lock:
            if self._supports_checks and self._check_times.get(key, -math.inf) < since:
                stale_keys = (item for item in reversed(self._recent_keys) if self._check_times.get(item, 0.0) < since)
                keys = list(dict.fromkeys([key, *itertools.islice(stale_keys, MAX_CHECKED_FILE_COUNT - 1)]))
                started_at = time.monotonic()
                results = await request_read(self.network, address, CheckStamps(self.name), encode(keys))
                self._supports_checks = bool(results)
                self._check_times.update(dict.fromkeys(itertools.compress(keys, results), started_at))
            return self._check_times.get(key, -math.inf) >= since

    def _record_file(self, file: FileRecord) -> tuple[str, bytes]:
        self._recent_keys.pop(key := (file.name, file.content_key), None)
        self._recent_keys[key] = None
        if len(self._recent_keys) > self._check_times.maxsize:
            del self._recent_keys[next(iter(self._recent_keys))]
        return key
