"""How long chunks take, and how many go into a packet."""

from collections import deque

MIN_PACKET_SECONDS = 0.05
MIN_DEDICATED_PACKET_SECONDS = 0.2  # For the only job of a site's only worker, whose slots share one queue.
MIN_TAIL_PACKET_SECONDS = 0.01  # Even if less work remains per slot: a packet costs about 3 ms.
MAX_PACKET_SECONDS = 1.0
REMAINING_TIME_DIVISOR = 4
PACKET_SECONDS_PER_BYTE = 3e-8  # Keeps the hand-over of a large partial near a tenth of its packet's duration.
SAMPLE_COUNT = 64


class ChunkTimes:
    """Recent times per chunk of one job at one site, in seconds."""

    def __init__(self) -> None:
        self.median: float | None = None
        self.upper_decile: float | None = None
        self._samples: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._by_worker: dict[str, float] = {}

    def add_sample(self, worker: str, chunk_seconds: float) -> None:
        chunk_seconds = max(chunk_seconds, 1e-5)
        self._by_worker[worker] = (self._by_worker.get(worker, chunk_seconds) + chunk_seconds) / 2
        self._samples.append(chunk_seconds)
        samples = sorted(self._samples)
        self.median = samples[(len(samples) - 1) // 2]
        self.upper_decile = samples[(len(samples) - 1) * 9 // 10]

    def estimate_seconds(self, worker: str) -> float | None:
        return self._by_worker.get(worker, self.median)


def compute_packet_size(
    times: ChunkTimes,
    worker: str,
    pending_count: int,
    slot_count: float,
    partial_bytes: int,
    is_dedicated: bool = False,
) -> int:
    """Return the number of chunks that `worker` processes in a quarter of the job's remaining time, within limits."""
    chunk_seconds = times.estimate_seconds(worker)
    if chunk_seconds is None or times.median is None:
        return 1
    remaining_seconds = pending_count * times.median / slot_count
    min_seconds = MIN_DEDICATED_PACKET_SECONDS if is_dedicated else MIN_PACKET_SECONDS
    min_seconds = min(remaining_seconds, max(min_seconds, partial_bytes * PACKET_SECONDS_PER_BYTE))
    seconds = min(
        MAX_PACKET_SECONDS, max(MIN_TAIL_PACKET_SECONDS, min_seconds, remaining_seconds / REMAINING_TIME_DIVISOR)
    )
    return max(1, round(seconds / chunk_seconds))
