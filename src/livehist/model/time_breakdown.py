"""Where the time of a query and of the workers went, as clients see it."""

from collections.abc import Iterator, Sequence

from msgspec import Struct

from livehist.model.message import Message


class Phase(Struct, frozen=True):
    """The seconds since submission at which half, 90% and all of a query's workers had reached `name`, or else None."""

    name: str
    half_seconds: float | None
    ninety_percent_seconds: float | None
    last_seconds: float | None


class MachineUsage(Struct, frozen=True):
    """What machines did for `seconds`, for all queries and programs. The fractions of their cores' time add up to 1.

    `sending` is the worker's daemon, which sends, receives and merges, and the kernel's interrupts. A hypervisor gave
    the `stolen` time to other machines. A core was idle either with a read of the `disk` pending, or `blocked` while
    the worker had a started chunk, or `without_chunks`. Bytes are summed over machines.
    """

    seconds: float = 0.0
    computing: float = 0.0
    kernel: float = 0.0
    disk: float = 0.0
    sending: float = 0.0
    stolen: float = 0.0
    blocked: float = 0.0
    without_chunks: float = 0.0
    disk_read_bytes: int = 0
    disk_written_bytes: int = 0
    received_bytes: int = 0
    sent_bytes: int = 0
    event_count: int = 0


class LastWorker(Struct, frozen=True):
    """Its last chunk ended at `seconds` since submission, or it `is_running` one then, of `running_file` if known.

    `cause` has cost it `excess_seconds` more than it cost the median worker.
    """

    name: str
    site: str
    seconds: float
    event_count: int
    cause: str
    excess_seconds: float
    is_running: bool = False
    running_file: str = ""


_FRACTION_LABELS = {
    "computing": "computing",
    "kernel": "in the kernel",
    "disk": "on disk",
    "sending": "sending and merging",
    "stolen": "stolen by the hypervisor",
    "blocked": "waiting within chunks",
    "without_chunks": "waiting for chunks",
}
_BYTE_LABELS = {
    "disk_read_bytes": "MB read from disks",
    "disk_written_bytes": "MB written to disks",
    "received_bytes": "MB received",
    "sent_bytes": "MB sent",
}


class TimeBreakdown(Struct, frozen=True):
    """Covers the `worker_count` workers that have started a chunk of the query's latest attempt.

    `main_usage` ends when 90% of them have finished their last chunk, and `total_usage` with the query.
    `slot_seconds`, `cpu_seconds` and `waiting_seconds`, by reason, are those of this query alone.
    """

    worker_count: int = 0
    lost_worker_count: int = 0
    phases: list[Phase] = []
    main_usage: MachineUsage = MachineUsage()
    total_usage: MachineUsage = MachineUsage()
    slot_seconds: float = 0.0
    cpu_seconds: float = 0.0
    waiting_seconds: dict[str, float] = {}
    last_workers: list[LastWorker] = []

    def __str__(self) -> str:
        if not self.worker_count:
            return "No worker has reported a chunk."
        tables = self._iter_phase_rows(), self._iter_usage_rows(), self._iter_waiting_rows(), self._iter_worker_rows()
        return "\n\n".join(_format_table(list(rows)) for rows in tables)

    def _iter_phase_rows(self) -> Iterator[Sequence[str]]:
        lost = f", {self.lost_worker_count:,} of them drained, lost or cut off" if self.lost_worker_count else ""
        yield f"Workers: {self.worker_count:,}{lost}", "Half", "90%", "Last"
        for phase in self.phases:
            times = phase.half_seconds, phase.ninety_percent_seconds, phase.last_seconds
            yield phase.name, *("not yet" if seconds is None else f"{seconds:.2f} s" for seconds in times)

    def _iter_usage_rows(self) -> Iterator[Sequence[str]]:
        usages = self.main_usage, self.total_usage
        yield "Their machines, for all queries", "Up to the 90%", "In all"
        yield "elapsed", *(f"{usage.seconds:.2f} s" for usage in usages)
        for name, label in _FRACTION_LABELS.items():
            yield label, *(f"{getattr(usage, name):.0%}" for usage in usages)
        for name, label in _BYTE_LABELS.items():
            yield label, *(f"{getattr(usage, name) / 1e6:,.0f}" for usage in usages)

    def _iter_waiting_rows(self) -> Iterator[Sequence[str]]:
        yield "This query, summed over workers", "Time"
        yield "in slots", f"{self.slot_seconds:,.2f} s"
        yield "CPU", f"{self.cpu_seconds:,.2f} s"
        for reason, seconds in self.waiting_seconds.items():
            yield f"waiting: {reason}", f"{seconds:,.2f} s"

    def _iter_worker_rows(self) -> Iterator[Sequence[str]]:
        yield "Last workers, and the cause", "Its cost", "Events", "Finished"
        for worker in self.last_workers:
            file = f"; now at {worker.running_file}" if worker.running_file else ""
            yield (
                f"{worker.name} at {worker.site}: {worker.cause}{file}",
                f"{worker.excess_seconds:.2f} s",
                f"{worker.event_count:,}",
                "not yet" if worker.is_running else f"{worker.seconds:.2f} s",
            )


def _format_table(rows: list[Sequence[str]]) -> str:
    """Align the first column to the left, and the others to the right. The first row is the header."""
    rows = [rows[0], *((f"  {label}", *cells) for label, *cells in rows[1:])]
    first_width, *widths = (max(map(len, column)) for column in zip(*rows, strict=True))
    return "\n".join("  ".join([label.ljust(first_width), *map(str.rjust, cells, widths)]) for label, *cells in rows)


class GetTimeBreakdown(Message):
    """Answered with `TimeBreakdownReply`."""

    query_id: str


class TimeBreakdownReply(Message):
    breakdown: TimeBreakdown


class GetWorkerUsage(Message):
    """Answered with `WorkerUsageReply`."""


class WorkerUsageReply(Message):
    """The last few seconds of each worker that is reporting."""

    usage_by_worker: dict[str, MachineUsage]
