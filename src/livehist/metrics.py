"""Prometheus metrics. A process exports those of its role; the others stay at zero."""

from prometheus_client import Counter, Gauge, Histogram

_BUCKETS = (0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10)

SLOTS = Gauge("livehist_slots", "Slots at or below this node")
BUSY_SLOTS = Gauge("livehist_busy_slots", "Slots that run a packet")
CHILDREN = Gauge("livehist_children", "Sites attached to this master, or workers attached to this sub-master")
IN_FLIGHT_BYTES = Gauge("livehist_in_flight_bytes", "Bytes of partials that children were asked to deliver")
RECEIVED_BYTES = Counter("livehist_received_bytes", "Bytes of partials that children delivered")
FLUSHED_BYTES = Counter("livehist_flushed_bytes", "Uncompressed bytes of accepted partials", ["reason"])
REJECTED_PARTIALS = Counter("livehist_rejected_partials", "Delivered partials that overlapped, or whose job had ended")
MERGE_SECONDS = Histogram("livehist_merge_seconds", "Duration of merges", buckets=_BUCKETS)
TICK_DELAY_SECONDS = Histogram("livehist_tick_delay_seconds", "Lateness of the event loop's timer", buckets=_BUCKETS)
CERTIFICATE_EXPIRY = Gauge("livehist_certificate_expiry_timestamp_seconds", "Unix time of the expiry", ["path"])

IS_LEADER = Gauge("livehist_is_leader", "1 if this master leads")
QUERIES = Gauge("livehist_queries", "Queries that have not ended", ["status"])
SLOT_SECONDS = Counter("livehist_slot_seconds", "Slot time of all queries")
WAITING_SECONDS = Counter("livehist_waiting_seconds", "Time that queries waited, summed over workers", ["reason"])
COMMIT_SECONDS = Histogram("livehist_commit_seconds", "Time to merge, replicate and commit batches", buckets=_BUCKETS)

CHUNKS = Counter("livehist_chunks", "Chunks that this worker processed")
CHUNK_FAILURES = Counter("livehist_chunk_failures", "Chunks that failed on this worker", ["kind"])
PULL_SECONDS = Histogram("livehist_pull_seconds", "Time from a worker's report to its directive", buckets=_BUCKETS)


def record_delivery(byte_count: int, is_accepted: bool) -> None:
    RECEIVED_BYTES.inc(byte_count)
    REJECTED_PARTIALS.inc(not is_accepted)


def record_capacity(child_count: int, slot_count: int, busy_slot_count: int, in_flight_bytes: int) -> None:
    CHILDREN.set(child_count)
    SLOTS.set(slot_count)
    BUSY_SLOTS.set(busy_slot_count)
    IN_FLIGHT_BYTES.set(in_flight_bytes)
