"""The bytes that the flushes of one job have moved, for its timeline."""

from collections import Counter

from livehist import metrics
from livehist.model.node_messages import DeliverPartial, FlushReason


class FlushStatistics:
    """Bytes are uncompressed, and those of accepted batches."""

    def __init__(self) -> None:
        self._batch_counts: Counter[FlushReason] = Counter()
        self._submaster_bytes: Counter[FlushReason] = Counter()
        self._leader_bytes: Counter[FlushReason] = Counter()

    def record_batch(self, delivery: DeliverPartial, byte_count: int) -> None:
        self._batch_counts[delivery.reason] += 1
        self._submaster_bytes[delivery.reason] += delivery.collected_bytes
        self._leader_bytes[delivery.reason] += byte_count
        metrics.FLUSHED_BYTES.labels(delivery.reason).inc(byte_count)

    def format_events(self) -> list[str]:
        return [
            f"{reason} batches: {count}, with {self._submaster_bytes[reason] / 1e6:,.2f} MB into sub-masters "
            f"and {self._leader_bytes[reason] / 1e6:,.2f} MB into the leader"
            for reason, count in self._batch_counts.items()
        ]
