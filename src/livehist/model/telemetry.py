"""The measurements that a worker attaches to its reports. A sub-master passes them on without decoding them."""

from msgspec import Struct


class Telemetry(Struct, array_like=True, gc=False):
    """`sent_at` is a Unix time on the worker's clock.

    `sample` has one float64 per `timeline.counters.Counter`, and `records` an encoded `WorkRecord` per job ID. Both are
    cumulative, so the next ones replace any that are lost.
    """

    worker: str
    host: str
    incarnation: str
    sent_at: float
    sample: bytes
    records: dict[str, bytes]


class WorkRecord(Struct, array_like=True, gc=False):
    """What one worker has done for one job. Times are Unix times on its clock.

    `running_since` is the start of its oldest unfinished run, and `running_file` its current file once it is slow.
    `wasted_seconds` is the slot time of the runs that gave no outputs, and `last_chunk_index` is in the last other one.
    `early_waiting_seconds` precede `started_at`. `slowest_source` is the storage root of another node whose run ended
    longest after the job's previous one, with those seconds.
    """

    slot_count: int
    started_at: float
    first_finished_at: float | None = None
    last_finished_at: float | None = None
    last_chunk_index: int = 0
    running_since: float | None = None
    running_file: str = ""
    event_count: int = 0
    speculative_chunk_count: int = 0
    slot_seconds: float = 0.0
    cpu_seconds: float = 0.0
    longest_run_seconds: float = 0.0
    wasted_seconds: float = 0.0
    waiting_seconds: dict[str, float] = {}
    early_waiting_seconds: dict[str, float] = {}
    slowest_source: tuple[float, str] = (0.0, "")
