"""Which of a job's partials a sub-master collects from its workers, and when it seals them into a batch."""

import math
from collections.abc import Callable

from pyroaring import BitMap

from livehist.control.flushing import SMALL_PARTIAL_BYTES, compute_transfer_timeout, estimate_transfer_seconds
from livehist.model.job_directives import FlushOrder
from livehist.model.node_messages import FlushReason
from livehist.submaster.rounds import is_worthwhile
from livehist.submaster.site_job import SiteJob

MAX_UNORDERED_BYTES = 4_000_000  # An idle site flushes up to this total without waiting for the leader.
MAX_STREAMED_COUNT = 8  # Of the partials of a batch. More are summed in pairs, each once all of it has arrived.
MAX_LAST_WORKERS = 6  # The final round of a site need not wait for this many. They deliver directly.
MAX_SAMPLE_BYTES = 4_000_000  # A sample has at least one partial.
DELIVERY_OVERHEAD_SECONDS = 0.005  # A worker's time per partial, beside that for its bytes.
BATCH_SECONDS = 2.0  # Beside two transfers. What has arrived by then is sealed, so that views stay within 5 s.
MAX_BATCH_INTERVAL_SECONDS = 2.5  # While many large partials are being delivered directly.
MIN_LATE_SECONDS = 1.25  # Of silence, after which a flush goes on without a worker. Two heartbeats fit in it.
LATE_CHECK_SECONDS = 0.04  # Less than a tick. A check after each report would take quadratic time.
LATE_TIMEOUT_FRACTION = 0.2  # Of a transfer's timeout, if that is more. Splitting a large partial delays heartbeats.


class SiteFlush:
    """`awaited` are the claimed chunks that the next batch waits for.

    `early` are those that are collected ahead of the final flush, from workers that have finished before the last ones.
    `deliveries` has the chunks and the bytes that each worker was asked to deliver directly.
    A late worker is left out of a batch. It keeps its partial, which forms another as soon as it reports again.
    """

    def __init__(self, job: SiteJob) -> None:
        self.job = job
        self.awaited = BitMap()
        self.early = BitMap()
        self._has_early_round = False
        self._half_finished_at = math.inf  # Of the workers whose partials are not being collected.
        self.deliveries: dict[str, tuple[BitMap, int]] = {}
        self.allows_rounds = job.spec.options.merge_tree
        self.merging_bytes = 0  # Of delivered partials.
        self.unsealed_bytes = 0  # Of their sum.
        self._sealed_at = self._late_check_at = -math.inf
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
    def is_draining(self) -> bool:
        return self._order.is_draining

    @property
    def is_collecting(self) -> bool:
        return bool(self.awaited or self.early)

    @property
    def is_ending(self) -> bool:
        """Whether the partials that are being collected will join the last batch."""
        return self.is_idle or (self._has_early_round and self.is_draining)

    @property
    def needs_review(self) -> bool:
        """Whether time alone can change it."""
        return self.is_collecting or self._half_finished_at < math.inf

    @property
    def is_streamed(self) -> bool:
        """Whether the last batch is being collected from so few workers that it can be summed part by part."""
        return self.is_ending and len(self.deliveries) <= MAX_STREAMED_COUNT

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
            has_sample = self.unsealed_bytes >= SMALL_PARTIAL_BYTES  # From workers that have left or finished.
            chunks = BitMap() if has_sample else self._select_sample(max_sample_count, now)
            self._await_chunks(chunks, self.reason or FlushReason.SAMPLE, now)

    def update_awaited_chunks(self, is_late: Callable[[str], bool], now: float) -> None:
        """Forget the chunks that have arrived, were lost or are late, and start the final flush if it is due."""
        ledger = self.job.ledger
        for name in [name for name in self._late_workers if name in ledger.holders and not is_late(name)]:
            if chunks := self.job.compute_confirmed_claims(name):
                self._await_chunks(chunks, self._late_workers.pop(name), now)
        self.awaited &= ledger.claimed
        self.early &= ledger.claimed
        for name, (chunks, _) in list(self.deliveries.items()):
            if name not in ledger.holders or not chunks.intersect(ledger.holders[name].claimed):
                del self.deliveries[name]
        if self.is_idle and (self._order.is_draining or self._is_cheap()):
            self._await_chunks(ledger.claimed, FlushReason.FINAL, now)
        for name in self._select_early_workers(now):
            self.early |= self.job.compute_confirmed_claims(name)
        if not self.awaited or now < self._late_check_at:
            return
        self._late_check_at = now + LATE_CHECK_SECONDS
        for name, holder in ledger.holders.items():
            if holder.claimed.intersect(self.awaited) and is_late(name):
                self.awaited -= holder.claimed
                self._late_workers[name] = self.reason or FlushReason.EPOCH

    def take_batch_reason(self, now: float) -> FlushReason | None:
        """Return a reason if a batch is due. Partials that miss its deadline form another."""
        if self.awaited and now < self._deadline and not self._is_batch_overdue(now):
            return None
        if self.reason is not None:
            self._sealed_at = now
        reason, self.reason, self._deadline = self.reason, None, math.inf
        if reason is not None and self.awaited:
            self._await_chunks(self.awaited, reason, now)
        return reason

    def _select_early_workers(self, now: float) -> list[str]:
        """Return the finished workers, once waiting for the others would leave most of a round's work to the end.

        The last few workers, which tend to be the slowest, then only send their own partials.
        """
        job, half_finished_at, self._half_finished_at = self.job, self._half_finished_at, math.inf
        may_start = self.is_draining and self.allows_rounds and job.partial_bytes >= SMALL_PARTIAL_BYTES
        if not may_start or self.is_idle or job.ledger.pending:
            return []
        working_count = sum(map(job.is_working, job.ledger.holders))
        finished = [
            name
            for name, holder in job.ledger.holders.items()
            if holder.claimed and not (job.is_working(name) or holder.claimed.issubset(self.early))
        ]
        if not is_worthwhile([job.partial_bytes] * len(finished), is_final=True):
            is_due = working_count <= max(MAX_LAST_WORKERS // 2, MAX_LAST_WORKERS - len(finished))
            return finished if self._has_early_round and is_due else []
        if working_count > MAX_LAST_WORKERS:
            if len(finished) >= working_count:
                self._half_finished_at = min(half_finished_at, now)
            if now < self._half_finished_at + estimate_transfer_seconds(job.partial_bytes):
                return []
        self._has_early_round, self._half_finished_at = True, math.inf
        return finished

    def _is_batch_overdue(self, now: float) -> bool:
        if not self.deliveries or (byte_count := self.job.partial_bytes) <= MAX_SAMPLE_BYTES:
            return False
        is_due = now >= self._sealed_at + MAX_BATCH_INTERVAL_SECONDS + estimate_transfer_seconds(byte_count)
        holders = self.job.ledger.holders.values()
        return is_due and sum(holder.claimed.intersect(self.awaited) for holder in holders) > MAX_STREAMED_COUNT

    def _is_cheap(self) -> bool:
        return max(self.job.partial_bytes, sum(self.list_partial_sizes().values())) <= MAX_UNORDERED_BYTES

    def _await_chunks(self, chunks: BitMap, reason: FlushReason, now: float) -> None:
        self.awaited |= chunks - self.job.contested
        self.reason = reason
        self._deadline = min(
            self._deadline, now + BATCH_SECONDS + 2 * estimate_transfer_seconds(self.job.partial_bytes)
        )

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
