"""When all workers of a site flush a running job at once, so that its views show what has been processed."""

from collections.abc import Mapping

from pyroaring import BitMap

from livehist.control.credits import ReadyPartial
from livehist.control.ledger import Ledger
from livehist.model.queries import QueryOptions, Usage

MAX_AGE_SECONDS = 6.0  # Leaves 4 s for the way to a view.
MAX_BYTES_PER_SLOT_SECOND = 6e6  # Under a tenth of what one core can send.
FIRST_SWEEP_FRACTION = 0.25


class SweepSchedule:
    """A sweep is due once a partial has reached `MAX_AGE_SECONDS`, if computing the partials cost far more than
    sending them. The first sweeps need only a fraction of both, which doubles, so that short queries are live too.

    `chunks` are those of the last sweep.
    """

    def __init__(self, options: QueryOptions, started_at: float) -> None:
        self.chunks = BitMap()
        self._options = options
        self._started_at = started_at
        self._slot_seconds = 0.0
        self._chunk_count = 0

    def add_usage(self, usage: Usage) -> None:
        self._slot_seconds += usage.slot_seconds
        self._chunk_count += usage.chunk_count

    def is_due(self, partials: Mapping[str, ReadyPartial], ledger: Ledger, now: float) -> bool:
        """`partials` are those that wait for a credit, oldest first."""
        if not partials or self._options.flush_interval is not None:
            return False
        since = next(iter(partials.values())).since
        fraction = min(1.0, max(FIRST_SWEEP_FRACTION, (since - self._started_at) / MAX_AGE_SECONDS))
        if now - since < max(fraction * MAX_AGE_SECONDS, self._options.view_interval):
            return False
        finished_count = len(ledger.claimed)
        if 3 * (len(ledger.owned) - len(ledger.received) - finished_count) < finished_count:
            return False  # The final flush is near.
        slot_seconds = finished_count * self._slot_seconds / max(1, self._chunk_count)
        byte_count = sum(partial.byte_count for partial in partials.values())
        return fraction * byte_count <= slot_seconds * MAX_BYTES_PER_SLOT_SECOND
