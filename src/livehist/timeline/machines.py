"""The leader's history of each worker's counters, which all queries share."""

import bisect
import math
from collections.abc import Iterable, Sequence

import numpy as np

from livehist.model.telemetry import Telemetry
from livehist.model.time_breakdown import MachineUsage
from livehist.timeline.counters import BYTE_COUNTS, CORE_TIMES, Counter, Counters, create_counters
from livehist.timeline.summary_cache import SummaryCache

MAX_DELAY_SECONDS = 1.0  # If all of a worker's telemetry seems older at its arrival, its clock is behind.
OFFSET_RISE_FRACTION = 0.05
AGE_RATIO = 1.2  # Old samples are thinned to one per such step in age.
THINNING_INTERVAL = 32  # In samples.
RECENT_SECONDS = 5.0
RETENTION_SECONDS = 600.0  # Of a silent worker. Running jobs keep their own references.


class MachineHistory:
    """Arguments are times on the leader's clock. A worker that restarts continues its history."""

    def __init__(self, host: str, site: str) -> None:
        self.host = host
        self.site = site
        self.received_at = -math.inf
        self.interrupted_at = -math.inf  # The end of its last silence or restart.
        self._incarnation = ""
        self._min_delay = math.inf
        self._times: list[float] = []
        self._samples: list[bytes] = []
        self._max_sample_count = THINNING_INTERVAL
        self._base = create_counters()  # Added to each new sample, so that no counter jumps at a restart.

    @property
    def has_samples(self) -> bool:
        return bool(self._samples)

    @property
    def clock_offset(self) -> float:
        """What to add to a time of the worker. It is 0 unless the delays prove that the clocks differ."""
        return 0.0 if 0 <= self._min_delay <= MAX_DELAY_SECONDS else self._min_delay

    def add_telemetry(self, telemetry: Telemetry, now: float) -> None:
        delay = now - telemetry.sent_at
        is_lower = delay <= self._min_delay
        self._min_delay = delay if is_lower else self._min_delay + OFFSET_RISE_FRACTION * (delay - self._min_delay)
        is_restarted = telemetry.incarnation != self._incarnation
        if self._samples and (is_restarted or now - self.received_at > RECENT_SECONDS):
            self.interrupted_at = now
        self.received_at = now
        if telemetry.sample:
            counters = np.frombuffer(telemetry.sample)
            if is_restarted and self._samples:
                self._base = np.frombuffer(self._samples[-1]) - counters
            self._incarnation, self._base[Counter.SECONDS] = telemetry.incarnation, self.clock_offset
            self._add_sample(counters + self._base)

    def interpolate_counters(self, time: float) -> Counters:
        """Return the counters at `time`, or those of the nearest sample if there is none on one side."""
        if not self._samples:
            return create_counters()
        index = bisect.bisect(self._times, time)
        if index in (0, len(self._times)):
            return np.frombuffer(self._samples[max(0, index - 1)])
        before, after = map(np.frombuffer, self._samples[index - 1 : index + 1])
        fraction = (time - self._times[index - 1]) / (self._times[index] - self._times[index - 1])
        return before + fraction * (after - before)

    def _add_sample(self, counters: Counters) -> None:
        if self._times and counters[Counter.SECONDS] <= self._times[-1]:
            return
        self._times.append(counters[Counter.SECONDS].item())
        self._samples.append(counters.tobytes())
        if len(self._samples) >= self._max_sample_count:
            self._thin_samples()

    def _thin_samples(self) -> None:
        steps = np.floor(np.log1p(2 * (self._times[-1] - np.array(self._times))) / math.log(AGE_RATIO))
        indexes = sorted({*np.unique(steps, return_index=True)[1].tolist(), len(steps) - 1})
        self._times, self._samples = [self._times[i] for i in indexes], [self._samples[i] for i in indexes]
        self._max_sample_count = len(indexes) + THINNING_INTERVAL


class MachineTable:
    def __init__(self) -> None:
        self._histories: dict[str, MachineHistory] = {}
        self._pruned_at = -math.inf
        self._usage_cache: SummaryCache[dict[str, MachineUsage]] = SummaryCache()

    def add_telemetry(self, telemetry: Telemetry, site: str, now: float) -> MachineHistory:
        if now - self._pruned_at > RETENTION_SECONDS:
            self._histories, self._pruned_at = dict(self._iter_histories(now - RETENTION_SECONDS)), now
        if telemetry.worker not in self._histories:
            self._histories[telemetry.worker] = MachineHistory(telemetry.host, site)
        history = self._histories[telemetry.worker]
        history.add_telemetry(telemetry, now)
        return history

    def measure_recent_usage(self, now: float) -> dict[str, MachineUsage]:
        return self._usage_cache.get_summary(lambda: self._summarize_workers(now), len(self._histories), now)

    def _summarize_workers(self, now: float) -> dict[str, MachineUsage]:
        usages = {}
        for name, history in self._iter_histories(now - RECENT_SECONDS):
            change = history.interpolate_counters(now) - history.interpolate_counters(now - RECENT_SECONDS)
            usages[name] = summarize_changes([history.host], change[np.newaxis], change[Counter.SECONDS])
        return usages

    def _iter_histories(self, min_received_at: float) -> Iterable[tuple[str, MachineHistory]]:
        return (item for item in self._histories.items() if item[1].received_at >= min_received_at)


def summarize_changes(hosts: Sequence[str], changes: Counters, seconds: float) -> MachineUsage:
    """`changes` has a row of counters' increases per worker. The bytes of workers with equal `hosts` count once."""
    changes = np.maximum(changes, 0)
    core_seconds = changes[:, CORE_TIMES].sum(axis=0)
    fractions = np.round(core_seconds / (core_seconds.sum() or 1), 4)
    byte_counts = changes[list({host: row for row, host in enumerate(hosts)}.values()), BYTE_COUNTS].sum(axis=0)
    counts = *byte_counts.tolist(), changes[:, Counter.EVENT_COUNT].sum().item()
    return MachineUsage(round(float(seconds), 4), *fractions.tolist(), *map(round, counts))
