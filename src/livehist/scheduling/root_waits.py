"""How long a job's runs wait for each storage server of a site. See journal/slow-holders.md."""

import statistics
from collections import defaultdict, deque

SAMPLE_COUNT = 8
MIN_WAIT_RATIO = 0.5
MIN_EXCESS_FACTOR = 5.0


class RootWaits:
    """A sample is a run's time waiting for bytes, as a multiple of its CPU time."""

    def __init__(self) -> None:
        self._samples: defaultdict[str, deque[float]] = defaultdict(lambda: deque(maxlen=SAMPLE_COUNT))

    def record_sample(self, root: str, wait_ratio: float) -> None:
        self._samples[root].append(wait_ratio)

    def is_lagging(self, root: str) -> bool:
        """Return whether `root` idles its slots, unlike another. If all do, avoiding one would overload the others."""
        means = {name: statistics.fmean(item) for name, item in self._samples.items() if 2 * len(item) >= SAMPLE_COUNT}
        return means.get(root, 0.0) > max(MIN_WAIT_RATIO, MIN_EXCESS_FACTOR * min(means.values(), default=0.0))
