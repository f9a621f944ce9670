"""Flow control: which children may deliver their partials now."""

from collections.abc import Container, Mapping
from dataclasses import dataclass, field

from livehist.model.queries import QueryOptions

SMALL_PARTIAL_BYTES = 256 * 1024  # Smaller partials do not count against the byte budget.
MAX_FLUSHES_PER_SECOND = 50  # Of growing partials, shared by all jobs.
MAX_FLUSH_SPACING_SECONDS = 2.5  # Keeps the gap between views under 5 s, whatever the rate budget.
MAX_JOB_BYTES_PER_SECOND = 40e6
BURST_SECONDS = 0.1

Key = tuple[str, str]  # (job ID, child name)


@dataclass(slots=True)
class ReadyPartial:
    """`final_since` is None while the partial can grow. One that `is_due` goes like a final one."""

    since: float
    byte_count: int
    final_since: float | None = None
    is_due: bool = False


@dataclass(slots=True)
class _JobQueue:
    options: QueryOptions
    ready: dict[str, ReadyPartial] = field(default_factory=dict)  # Oldest first.
    next_flush_at: float | None = None
    paced_until: float = 0.0  # When the next flush is within the byte rate.


class Credits:
    """A final partial goes as soon as `budget_bytes` allows. Growing ones go oldest first, at a limited rate."""

    def __init__(self, budget_bytes: int) -> None:
        self._budget_bytes = budget_bytes
        self._queues: dict[str, _JobQueue] = {}
        self._small_final: dict[Key, None] = {}
        self._large_final: dict[Key, None] = {}
        self._in_flight: dict[Key, int] = {}

    @property
    def in_flight_bytes(self) -> int:
        return sum(self._in_flight.values())

    def add_job(self, job_id: str, options: QueryOptions) -> None:
        self._queues[job_id] = _JobQueue(options)

    def remove_job(self, job_id: str) -> None:
        for name in [*self._queues[job_id].ready, *(key[1] for key in self._in_flight)]:
            self.release((job_id, name))
        del self._queues[job_id]

    def request(self, key: Key, byte_count: int, is_final: bool, now: float) -> None:
        """Record that a child has a partial to deliver, and none in flight."""
        ready = self._queues[key[0]].ready.setdefault(key[1], ReadyPartial(now, byte_count))
        ready.byte_count = byte_count
        if not is_final or ready.final_since is None:
            ready.final_since = now if is_final else None
        self._clear_flags(key)
        if is_final or ready.is_due:
            self._enqueue(key, ready)

    def expedite(self, key: Key) -> None:
        """Let a ready partial go as soon as the budget allows, even if it grows."""
        ready = self._queues[key[0]].ready[key[1]]
        ready.is_due = True
        self._enqueue(key, ready)

    def withhold(self, key: Key) -> None:
        """Give a ready partial only a periodic credit, until `expedite` is called."""
        if not self._queues[key[0]].ready[key[1]].is_due:
            self._dequeue(key)

    def get_ready_partials(self, job_id: str) -> Mapping[str, ReadyPartial]:
        """Return the partials that wait for a credit, by child name, oldest first."""
        return self._queues[job_id].ready

    def release(self, key: Key) -> None:
        """Record that a child has nothing to deliver, and nothing in flight."""
        self._queues[key[0]].ready.pop(key[1], None)
        self._clear_flags(key)

    def revoke_final(self, key: Key) -> None:
        """Record that a child was given more chunks, so its partial will grow."""
        if ready := self._queues[key[0]].ready.get(key[1]):
            ready.final_since = None
            self.withhold(key)

    def list_waiting_final(self) -> list[Key]:
        return list(self._large_final)

    def grant_final(self, backlog_bytes: int) -> list[Key]:
        """`backlog_bytes` were delivered and still wait to be merged or committed."""
        granted = [self._grant(key) for key in list(self._small_final)]
        while self._large_final and self._has_budget(backlog_bytes):
            granted.append(self._grant(next(iter(self._large_final))))
        return granted

    def grant_periodic(
        self, backlog_bytes: int, bytes_per_second: float, now: float, supplied_job_ids: Container[str] = ()
    ) -> list[Key]:
        """The jobs with large partials share `bytes_per_second` equally.

        A job may exceed its part to keep its views coming, unless the parent already has outputs for the next one,
        which `supplied_job_ids` says.
        """
        granted = []
        queues = {job_id: queue for job_id, queue in self._queues.items() if queue.ready}
        large_count = sum(next(iter(q.ready.values())).byte_count >= SMALL_PARTIAL_BYTES for q in queues.values())
        for job_id, queue in sorted(queues.items(), key=lambda item: item[1].next_flush_at or 0.0):
            is_paced = job_id in supplied_job_ids and queue.options.flush_interval is None
            while queue.ready and not (is_paced and now < queue.paced_until):
                name, ready = next(iter(queue.ready.items()))
                is_within_budget = ready.byte_count < SMALL_PARTIAL_BYTES or self._has_budget(backlog_bytes)
                if not (is_within_budget and _is_flush_due(queue, ready, now)):
                    break
                flushed_at = max(queue.next_flush_at or 0.0, now - BURST_SECONDS)
                paced_seconds = ready.byte_count / bytes_per_second * max(1, large_count)
                queue.paced_until = flushed_at + paced_seconds
                queue.next_flush_at = flushed_at + max(
                    min(paced_seconds, MAX_FLUSH_SPACING_SECONDS),
                    ready.byte_count / MAX_JOB_BYTES_PER_SECOND,
                    len(queues) / MAX_FLUSHES_PER_SECOND,
                )
                granted.append(self._grant((job_id, name)))
        return granted

    def _has_budget(self, backlog_bytes: int) -> bool:
        return self.in_flight_bytes + backlog_bytes < self._budget_bytes

    def _clear_flags(self, key: Key) -> None:
        self._in_flight.pop(key, None)
        self._dequeue(key)

    def _enqueue(self, key: Key, ready: ReadyPartial) -> None:
        (self._small_final if ready.byte_count < SMALL_PARTIAL_BYTES else self._large_final)[key] = None

    def _dequeue(self, key: Key) -> None:
        self._small_final.pop(key, None)
        self._large_final.pop(key, None)

    def _grant(self, key: Key) -> Key:
        byte_count = self._queues[key[0]].ready[key[1]].byte_count
        self.release(key)
        if byte_count >= SMALL_PARTIAL_BYTES:
            self._in_flight[key] = byte_count
        return key


def _is_flush_due(queue: _JobQueue, ready: ReadyPartial, now: float) -> bool:
    age = now - ready.since
    if queue.next_flush_at is None:
        return age >= min(1.0, queue.options.view_interval) / 8
    if queue.options.flush_interval is not None:
        return age >= queue.options.flush_interval
    return now >= queue.next_flush_at and age >= queue.options.view_interval / 2
