"""Which of a job's partials a sub-master collects from its workers, and when it seals them into a batch."""

import math
from collections.abc import Callable

from pyroaring import BitMap

from livehist.control.flushing import SMALL_PARTIAL_BYTES, compute_transfer_timeout, estimate_transfer_seconds
from livehist.model.job_directives import FlushOrder
from livehist.model.node_messages import FlushReason
from livehist.submaster.site_job import SiteJob

MAX_UNORDERED_BYTES = 4_000_000  # An idle site flushes up to this total without waiting for the leader.
MAX_EARLY_ROUND_COUNT = 2  # Each sends the sub-master one more result if it closes before the site has finished.
MAX_SAMPLE_BYTES = 4_000_000  # A sample has at least one partial.
DELIVERY_OVERHEAD_SECONDS = 0.005  # A worker's time per partial, beside that for its bytes.
MIN_LATE_SECONDS = 1.25  # Of silence, after which a flush goes on without a worker. Two heartbeats fit in it.
LATE_TIMEOUT_FRACTION = 0.2  # Of a transfer's timeout, if that is more. Splitting a large partial delays heartbeats.


class SiteFlush:
    """`awaited` are the claimed chunks that the next batch waits for.

    `deliveries` has the chunks and the bytes that each worker was asked to deliver directly.
    A late worker is left out of a batch. It keeps its partial, which forms another as soon as it reports again.
    """

    def __init__(self, job: SiteJob) -> None:
        self.job = job
        self.awaited = BitMap()
        self.deliveries: dict[str, tuple[BitMap, int]] = {}
        self.allows_rounds = job.spec.options.merge_tree
        self.early_round_count = 0
        self.merging_bytes = 0  # Of delivered partials.
        self._order = FlushOrder(term=0)
        self.reason: FlushReason | None = None  # That of the next batch.
        self._deadline = math.inf
        self._late_workers: dict[str, FlushReason] = {}  # With the reason of the batch that each has missed.
        self._sampled_times: dict[str, float] = {}  # By worker.

    @property
    def is_idle(self) -> bool:
        """Whether the site has finished all its chunks."""
        return not self.job.unfinished_count

    @property
    def may_start_early_round(self) -> bool:
        """Whether the final flush is near, and would be a round."""
        is_ending = self._order.is_draining and not (self.is_idle or self.job.ledger.pending or self.awaited)
        has_rounds = self.allows_rounds and self.job.partial_bytes >= SMALL_PARTIAL_BYTES
        return is_ending and has_rounds and self.early_round_count < MAX_EARLY_ROUND_COUNT

    def compute_late_seconds(self, entry_count: int) -> float:
        timeout = compute_transfer_timeout(self.job.partial_bytes, entry_count)
        return max(MIN_LATE_SECONDS, LATE_TIMEOUT_FRACTION * timeout)

    def record_delivery(self, worker: str) -> None:
        if reason := self._late_workers.pop(worker, None):
            self.reason = self.reason or reason

    def list_partial_sizes(self) -> dict[str, int]:
        """Return the bytes that each worker holds."""
        holders = self.job.ledger.holders.items()
        return {name: holder.reported.ready_bytes for name, holder in holders if holder.claimed}

    def estimate_flush_seconds(self) -> float:
        sizes = self.list_partial_sizes()
        return len(sizes) * DELIVERY_OVERHEAD_SECONDS + estimate_transfer_seconds(sum(sizes.values()))

    def count_in_flight_bytes(self) -> int:
        return sum(byte_count for _, byte_count in self.deliveries.values())

    def apply_order(self, order: FlushOrder, max_sample_count: int, now: float) -> None:
        previous = self._order if self._order.term == order.term else FlushOrder(order.term)
        self._order = order
        if order.epoch != previous.epoch:  # A restored master repeats a term with lower numbers.
            self._late_workers.clear()
            self._await_chunks(self.job.ledger.claimed, FlushReason.EPOCH, now)
        elif order.sample != previous.sample:
            self._await_chunks(self._select_sample(max_sample_count, now), self.reason or FlushReason.SAMPLE, now)

    def update_awaited_chunks(self, is_late: Callable[[str], bool], now: float) -> None:
        """Forget the chunks that have arrived, were lost or are late, and start the final flush if it is due."""
        ledger = self.job.ledger
        for name in [name for name in self._late_workers if name in ledger.holders and not is_late(name)]:
            if chunks := self.job.compute_confirmed_claims(name):
                self._await_chunks(chunks, self._late_workers.pop(name), now)
        self.awaited &= ledger.claimed
        for name, (chunks, _) in list(self.deliveries.items()):
            if name not in ledger.holders or not chunks.intersect(ledger.holders[name].claimed):
                del self.deliveries[name]
        if self.is_idle and (self._order.is_draining or self._is_cheap()):
            self._await_chunks(ledger.claimed, FlushReason.FINAL, now)
        for name, holder in ledger.holders.items() if self.awaited else ():
            if holder.claimed.intersect(self.awaited) and is_late(name):
                self.awaited -= holder.claimed
                self._late_workers[name] = self.reason or FlushReason.EPOCH

    def take_batch_reason(self, now: float) -> FlushReason | None:
        """Return a reason if a batch is due. Partials that miss its deadline form another."""
        if self.awaited and now < self._deadline:
            return None
        reason, self.reason, self._deadline = self.reason, None, math.inf
        if reason is not None and self.awaited:
            self._await_chunks(self.awaited, reason, now)
        return reason

    def _is_cheap(self) -> bool:
        return max(self.job.partial_bytes, sum(self.list_partial_sizes().values())) <= MAX_UNORDERED_BYTES

    def _await_chunks(self, chunks: BitMap, reason: FlushReason, now: float) -> None:
        self.awaited |= chunks - self.job.contested
        self.reason = reason
        self._deadline = min(self._deadline, now + compute_transfer_timeout(self.job.partial_bytes))

    def _select_sample(self, max_count: int, now: float) -> BitMap:
        """Return the claims of the workers that were sampled least recently. Among equals, more chunks go first."""
        holders, sizes = self.job.ledger.holders, self.list_partial_sizes()
        names = sorted(sizes, key=lambda name: (self._sampled_times.get(name, -math.inf), -len(holders[name].claimed)))
        chunks, byte_count = BitMap(), 0
        for name in names[:max_count]:
            byte_count += sizes[name]
            if chunks and byte_count > MAX_SAMPLE_BYTES:
                break
            chunks |= self.job.compute_confirmed_claims(name)
            self._sampled_times[name] = now
        return chunks
