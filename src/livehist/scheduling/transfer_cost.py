"""What a byte from another node costs, as learned from the fastest recent reads. See journal/transfer-cost.md.

A read's duration bounds the CPU time at both its ends and the time on the link. Load can only lengthen it, so a fast
read proves that transfers are cheap, while a slow one proves nothing. The cost thus only falls below its default.
"""

from collections import deque
from collections.abc import Iterable

from livehist.scheduling import constants

MIN_TIMED_BYTES = 1 << 20
TIMED_READ_COUNT = 32
SAFETY_FACTOR = 2.0  # The fastest read had both ends to itself.
MIN_SECONDS_PER_BYTE = 3e-9


class ReadTimes:
    """A worker's recent reads of other nodes' files."""

    def __init__(self) -> None:
        self._samples: deque[float] = deque(maxlen=TIMED_READ_COUNT)

    @property
    def seconds_per_byte(self) -> float:
        """That of the fastest, or 0 without any."""
        return min(self._samples, default=0.0)

    def record_read(self, byte_count: int, seconds: float) -> None:
        if byte_count >= MIN_TIMED_BYTES:
            self._samples.append(seconds / byte_count)


def combine_read_times(values: Iterable[float]) -> float:
    """Return the lower quartile of children's `seconds_per_byte`, since some have only read across sites."""
    known = sorted(filter(None, values))
    return known[len(known) // 4] if known else 0.0


def compute_transfer_cost(read_seconds_per_byte: float) -> float:
    """Return the seconds per byte at each end of a transfer."""
    if not read_seconds_per_byte:
        return constants.TRANSFER_SECONDS_PER_BYTE
    return min(max(SAFETY_FACTOR * read_seconds_per_byte, MIN_SECONDS_PER_BYTE), constants.TRANSFER_SECONDS_PER_BYTE)
