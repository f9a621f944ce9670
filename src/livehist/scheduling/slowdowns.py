"""How much slower than its site each worker has recently been, in any job. See journal/slow-holders.md.

A short job ends before it could measure that itself, and a slow worker would delay each one anew.
"""

import math
import statistics
from collections.abc import Mapping

from cachetools import LRUCache

from livehist.scheduling import constants

FILE_COUNT = 7
MIN_SLOW_FILE_COUNT = 6
MIN_SLOWDOWN = constants.SLOWDOWN_FACTOR / 2  # A smaller difference is noise.
EXPIRY_SECONDS = 60.0
EXPIRY_SECONDS_PER_SLOWDOWN = 5.0  # A moderate one may only come from a burst of transfers, and costs little to retry.
MAX_STARVED_COUNT = 1024
MIN_STARVED_SECONDS = 2.0  # A burst of a worker's own transfers can delay its daemon too.


class Slowdowns:
    """`by_worker` has the slowdown that nearly all of a worker's last files have shown, if it exceeds `MIN_SLOWDOWN`.

    A file counts once, since a costly one gives a slow sample for each of its subchunks, in each job.
    A slow worker may get no chunk that could show its recovery. Its value therefore expires, and its next sample alone
    decides whether the earlier ones still count.

    A worker is **starved** once other programs have delayed its daemon for `MIN_STARVED_SECONDS`, and until that delay
    has fallen to half of the limit.
    """

    def __init__(self) -> None:
        self.by_worker: dict[str, float] = {}
        self._samples: dict[str, dict[str, float]] = {}  # By worker and file name, the oldest first.
        self._measured: dict[str, tuple[float, float]] = {}  # Each slowdown with the time of its expiry.
        self._starved_times = LRUCache[str, float](MAX_STARVED_COUNT)  # From when each is. They survive a removal.

    def record_sample(self, worker: str, file_name: str, slowdown: float, now: float) -> None:
        has_expired = worker in self._measured and now >= self._measured.pop(worker)[1]
        if worker not in self._samples or (has_expired and slowdown <= MIN_SLOWDOWN):
            self._samples[worker] = {}
        (samples := self._samples[worker]).pop(file_name, None)
        samples[file_name] = slowdown
        if len(samples) > FILE_COUNT:
            del samples[next(iter(samples))]
        if (
            len(samples) >= MIN_SLOW_FILE_COUNT
            and (value := sorted(samples.values())[-MIN_SLOW_FILE_COUNT]) > MIN_SLOWDOWN
        ):
            self._measured[worker] = value, now + min(EXPIRY_SECONDS, EXPIRY_SECONDS_PER_SLOWDOWN * value)

    def record_overdue_run(self, worker: str, file_name: str, now: float) -> None:
        """A duplicate may end it before it gives a sample. It only confirms a slow one, as any busy worker has some."""
        if (last := next(reversed(self._samples.get(worker, {}).values()), 1.0)) > constants.SLOWDOWN_FACTOR:
            self.record_sample(worker, file_name, last, now)

    def update_values(self, cpu_slowdowns: Mapping[str, float], now: float) -> None:
        """`cpu_slowdowns` are those of the workers' daemons. A starved worker may end too few runs to give samples."""
        self.by_worker.clear()
        self.by_worker.update((name, value) for name, (value, deadline) in self._measured.items() if now < deadline)
        median = statistics.median_low(cpu_slowdowns.values() or [1.0])
        limit = max(constants.SLOWDOWN_FACTOR * median, constants.STARVED_SLOWDOWN)
        for name, value in cpu_slowdowns.items():
            if value > (limit / 2 if self.is_starved(name, now) else limit):
                self.by_worker[name] = value
                self._starved_times.setdefault(name, now + MIN_STARVED_SECONDS)
            else:
                self._starved_times.pop(name, None)

    def remove_worker(self, worker: str) -> None:
        for values in (self.by_worker, self._samples, self._measured):
            values.pop(worker, None)

    def is_starved(self, worker: str, now: float) -> bool:
        return now >= self._starved_times.get(worker, math.inf)

    def is_slow(self, worker: str) -> bool:
        return self.by_worker.get(worker, 1.0) > constants.SLOWDOWN_FACTOR
