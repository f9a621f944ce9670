"""Measures how much other programs delay a daemon. Its own executors hardly do, since they have a lower priority."""

import time
from collections import deque
from contextlib import suppress

MIN_WINDOW_SECONDS = 0.25
MIN_RUN_SECONDS = 0.005  # Less CPU time in a window is too noisy.


class CpuSlowdown:
    def __init__(self) -> None:
        self._measured_at = self._run_seconds = self._wait_seconds = 0.0
        self._slowdowns = deque([1.0, 1.0], maxlen=2)

    def measure_slowdown(self) -> float:
        """Return the calling thread's runnable time per CPU time: the lower of the last two windows, or else 1."""
        if time.monotonic() >= self._measured_at + MIN_WINDOW_SECONDS:
            with suppress(OSError), open("/proc/thread-self/schedstat", "rb", buffering=0) as file:
                run_seconds, wait_seconds = (int(item) / 1e9 for item in file.read().split()[:2])
                if (added_seconds := run_seconds - self._run_seconds) >= MIN_RUN_SECONDS:
                    self._slowdowns.append(1 + (wait_seconds - self._wait_seconds) / added_seconds)
                    self._measured_at, self._run_seconds = time.monotonic(), run_seconds
                    self._wait_seconds = wait_seconds
        return min(self._slowdowns)
