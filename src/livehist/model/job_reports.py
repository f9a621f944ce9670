"""A child's part of the control protocol for one job: the chunks and outputs that it holds."""

from msgspec import Struct, field
from pyroaring import BitMap


class Backlog(Struct, array_like=True):
    """What a parent needs to balance a job between its children. The bitmaps are subsets of `JobReport.working`.

    `queued` chunks are unstarted. The others need about `started_seconds` more slot time.
    `stalled` are the `overdue` chunks whose executor has stopped computing, although it waits for no other node.
    `waiting` chunks have waited for another node's bytes for longer than that node would need to process them.
    `startup_error` is set for a while after the site's workers have failed to start the job. See `StartupFailures`.
    """

    queued: BitMap = field(default_factory=BitMap)
    overdue: BitMap = field(default_factory=BitMap)
    started_seconds: float = 0.0
    startup_error: str | None = None
    slow_roots: list[str] = []
    unconfirmed_claims: BitMap | None = None  # Finished chunks that wait for `JobDirective.claimed`.
    stalled: BitMap | None = None
    waiting: BitMap | None = None


class JobReport(Struct, array_like=True):
    """The chunks of one job that a child holds: `working` have no outputs yet, and `finished` do.

    `ready_bytes` is the size of the partial that a flush would yield; `is_final` says that it will not grow.
    `is_sending` while a partial is on its way to the parent, or to a sub-master's log.
    A site adds whether it `is_collecting` a batch from its workers, and the `flush_seconds` that an epoch costs them.
    """

    working: BitMap = field(default_factory=BitMap)
    finished: BitMap = field(default_factory=BitMap)
    ready_bytes: int = 0
    is_final: bool = False
    is_sending: bool = False
    backlog: Backlog | None = None
    is_collecting: bool = False
    flush_seconds: float = 0.0
    has_log_error: bool = False  # The sub-master's disk has refused the last batch.
    is_log_failing: bool = False  # That was a moment ago, so the batch has not been discarded since.
    entry_count: int = 0  # Of all partials that a worker holds; see `Node.count_entries`.
