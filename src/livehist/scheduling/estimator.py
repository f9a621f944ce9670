"""What the chunks of a job cost. Masters, sub-masters and workers use the same estimator."""

import math
import statistics
from collections import deque
from collections.abc import Iterable, Mapping

from livehist.model.chunks import Chunk
from livehist.model.job_directives import Estimate
from livehist.model.job_events import JobEvents, WaitReason
from livehist.model.subchunks import get_depth
from livehist.scheduling import constants
from livehist.scheduling.slowdowns import MIN_SLOWDOWN
from livehist.scheduling.transfer_cost import MIN_TIMED_BYTES, compute_transfer_cost

MIN_COMPARED_SAMPLES = 5  # The median of fewer says little about a single child.
MIN_COMPARED_SECONDS = 0.1
DEFAULT_ESTIMATE = Estimate(constants.DEFAULT_SECONDS_PER_WEIGHT, constants.DEFAULT_SECONDS_PER_WEIGHT)


def compute_weight(chunks: Iterable[Chunk]) -> int:
    return sum(item.stop - item.start + (constants.CHUNK_OVERHEAD_EVENTS >> get_depth(item.index)) for item in chunks)


def compute_urgent_weight(weight_per_slot: float, seconds_per_weight: float) -> float:
    """Return the weight above which a chunk could prolong a queue of `weight_per_slot`, and so leaves index order."""
    return max(weight_per_slot / constants.WORST_COST_FACTOR, constants.RUN_SECONDS / 2 / seconds_per_weight)


def is_slow(seconds: float, expected_seconds: float, is_measured: bool = True) -> bool:
    grace_seconds = constants.GRACE_SECONDS if is_measured else constants.STALL_TIMEOUT_SECONDS
    return seconds > constants.SLOWDOWN_FACTOR * expected_seconds + grace_seconds


class Estimator:
    """`estimate` is the median of recent service times, so load, costly chunks and slow children do not change it.

    Until the first sample it equals `prior`, which comes from the parent or from the user's previous query.
    `prior_slowdowns` are those that children have shown in other jobs.
    """

    def __init__(self) -> None:
        self.estimate = self.prior = DEFAULT_ESTIMATE
        self.startup_seconds = constants.WORKER_MOVE_SECONDS
        self.partial_bytes = 0
        self.prior_slowdowns: Mapping[str, float] = {}
        self.could_time_read = False  # No read has been timed yet, and one of its chunks is large enough for that.
        self._samples: deque[float] = deque(maxlen=constants.SAMPLE_COUNT)
        self._cross_site_waits = deque([constants.SITE_MOVE_SECONDS], constants.SAMPLE_COUNT)
        self._samples_by_child: dict[str, tuple[float, float]] = {}  # The last two.
        self._weight = self._read_bytes = self._chunk_count = 0
        self._service_seconds = self._blocked_seconds = 0.0

    @property
    def has_samples(self) -> bool:
        return bool(self._samples)

    @property
    def reference(self) -> Estimate:
        """The estimate for a healthy node. It differs from `estimate` if this whole node is slow."""
        estimate, prior = self.estimate, self.prior
        if estimate.is_measured != prior.is_measured:
            return estimate if estimate.is_measured else prior
        return estimate if estimate.seconds_per_weight <= prior.seconds_per_weight else prior

    @property
    def mean_seconds_per_weight(self) -> float:
        return self._service_seconds / self._weight if self._weight else self.prior.seconds_per_weight

    @property
    def link_seconds_per_weight(self) -> float:
        """The time on the link between two sites."""
        ratio = constants.LINK_SECONDS_PER_BYTE / constants.TRANSFER_SECONDS_PER_BYTE
        if not self._weight:
            return ratio * self.estimate.transfer_seconds_per_weight
        seconds = self._read_bytes * constants.LINK_SECONDS_PER_BYTE
        return (seconds + ratio * self._chunk_count * constants.TRANSFER_SECONDS_PER_CHUNK) / self._weight

    @property
    def cross_site_wait_seconds(self) -> float:
        return statistics.fmean(self._cross_site_waits)

    @property
    def flush_seconds(self) -> float:
        return self.partial_bytes * constants.TRANSFER_SECONDS_PER_BYTE

    @property
    def run_seconds(self) -> float:
        seconds = constants.RUN_TO_TRANSFER_RATIO * self.flush_seconds
        return min(max(constants.RUN_SECONDS, seconds), constants.MAX_LARGE_RUN_SECONDS)

    def set_prior(self, prior: Estimate) -> None:
        self.prior = prior
        if not self._samples:
            self.estimate, self.partial_bytes = prior, self.partial_bytes or prior.partial_bytes

    def add_sample(self, child: str, slot_count: int, events: JobEvents, read_seconds_per_byte: float = 0.0) -> None:
        """See `ReadTimes` for `read_seconds_per_byte`."""
        if not events.weight:
            return
        usage = events.usage
        self._cross_site_waits.extend(events.cross_site_waits)
        seconds, weight = max(events.service_seconds, 1e-5), events.weight + events.extra_weight
        if child in self._samples_by_child:
            previous = self._samples_by_child[child][1]
        else:  # One sample shows that a child is slow only if it spent the time waiting, or was slow before.
            previous = (seconds - usage.cpu_seconds) / weight
            if child in self.prior_slowdowns:
                previous = max(previous, self.prior_slowdowns[child] * self.estimate.seconds_per_weight)
            else:
                self.startup_seconds = usage.startup_seconds / max(1, min(slot_count, usage.chunk_count))
        self._samples.append(seconds / weight)
        # Waiting for a core makes a child slow only if it dominates, as when another program occupies its cores.
        elapsed_seconds = seconds + events.waiting_seconds.get(WaitReason.CONTENTION, 0.0)
        self._samples_by_child[child] = (previous, max(seconds, elapsed_seconds / 2) / weight)
        self._weight += events.weight
        self._service_seconds += seconds
        self._blocked_seconds += max(0.0, seconds - usage.cpu_seconds + usage.startup_seconds)
        self._read_bytes += usage.read_bytes
        self._chunk_count += usage.chunk_count
        self.could_time_read = not read_seconds_per_byte and self._read_bytes > 4 * MIN_TIMED_BYTES * self._chunk_count
        # A source's disk is as busy for another node's read as for its own.
        transfer_seconds = self._read_bytes * compute_transfer_cost(read_seconds_per_byte) + self._blocked_seconds
        transfer_seconds = min(transfer_seconds, self._read_bytes * constants.TRANSFER_SECONDS_PER_BYTE)
        transfer_rate = (transfer_seconds + self._chunk_count * constants.TRANSFER_SECONDS_PER_CHUNK) / self._weight
        median = statistics.median_low(self._samples)
        # Every change is sent to all children, so small ones are ignored.
        is_close = math.isclose(median, self.estimate.seconds_per_weight, rel_tol=constants.BALANCE_TOLERANCE)
        is_close &= 2 * transfer_rate > self.estimate.transfer_seconds_per_weight
        if not (is_close and self.estimate.is_measured):
            self.estimate = Estimate(median, transfer_rate, is_measured=True)

    def estimate_slowdown(self, child: str) -> float:
        """Return 1 unless the last two samples of `child` both exceed the estimate by more than their noise."""
        if (samples := self._samples_by_child.get(child)) is None:
            return self.prior_slowdowns.get(child, 1.0)
        slowdown = min(samples) / self.estimate.seconds_per_weight
        return slowdown if slowdown > MIN_SLOWDOWN else 1.0

    def compute_slowdown(self, child: str, events: JobEvents, cpu_slowdown: float) -> float | None:
        """Return the time of `events` as a multiple of the estimate, or None if that says little about `child`.

        Call this before `add_sample`. A first run, and a very short one, consist mostly of fixed costs.
        Waiting for a core counts only up to the daemon's `cpu_slowdown`. The rest is the daemon's own work.
        """
        if not events.weight or len(self._samples) < MIN_COMPARED_SAMPLES:
            return None
        seconds = events.service_seconds
        elapsed_seconds = min(seconds + events.waiting_seconds.get(WaitReason.CONTENTION, 0.0), seconds * cpu_slowdown)
        seconds, weight = max(seconds, elapsed_seconds / 2), events.weight + events.extra_weight
        slowdown = seconds / (weight * self.estimate.seconds_per_weight)
        is_noisy = child not in self._samples_by_child or seconds < MIN_COMPARED_SECONDS
        return None if is_noisy and slowdown > MIN_SLOWDOWN else slowdown

    def estimate_rate(self, child: str) -> float:
        """Return the slot seconds per weight at `child`."""
        return self.estimate.seconds_per_weight * self.estimate_slowdown(child)

    def estimate_entry_seconds(self, child: str) -> float:
        """Return the overhead of a first chunk at `child`, which has no unfinished one."""
        return self.flush_seconds + (0.0 if child in self._samples_by_child else self.startup_seconds)
