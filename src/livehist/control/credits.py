"""Flow control: which children may deliver their partials now."""

from collections import Counter
from collections.abc import Container, Mapping
from dataclasses import dataclass, field

from livehist.model.queries import QueryOptions

SMALL_PARTIAL_BYTES = 256 * 1024  # Smaller partials do not count against the byte budget.
MAX_FLUSHES_PER_SECOND = 50  # Of growing partials, shared by all jobs.
MAX_FLUSH_SPACING_SECONDS = 2.5  # Keeps the gap between views under 5 s, whatever the rate budget.
MAX_JOB_BYTES_PER_SECOND = 60e6
BURST_SECONDS = 0.1

Key = tuple[str, str]  # (job ID, child name)


@dataclass(slots=True)
class ReadyPartial:
    """`final_since` is None while the partial can grow. One that `is_due` is needed for the next view."""

    since: float
    byte_count: int
    final_since: float | None = None
    is_due: bool = False


@dataclass(slots=True)
class _JobQueue:
    options: QueryOptions
    ready: dict[str, ReadyPartial] = field(default_factory=dict)  # Oldest first.
    in_flight: dict[str, int] = field(default_factory=dict)  # Bytes by child name.
    next_flush_at: float | None = None
    paced_until: float = 0.0  # When the next flush is within the byte rate.
    has_large_partials: bool = False

    def may_flush(self, now: float) -> bool:
        return self.next_flush_at is None or now >= self.next_flush_at or self.options.flush_interval is not None


class Credits:
    """A final or due partial goes as soon as the budget allows. Growing ones go oldest first, at a limited rate.

    Each job has `budget_bytes` of its own, so that a very large result delays no other. They cover its partials in
    flight, and its `backlog_bytes`, which were delivered and still wait to be merged or committed.
    """

    def __init__(self, budget_bytes: int) -> None:
        self.backlog_bytes: Counter[str] = Counter()  # By job ID.
        self._budget_bytes = budget_bytes
        self._queues: dict[str, _JobQueue] = {}
        self._urgent: dict[str, dict[str, None]] = {}  # The children with final or due partials, by job ID.

    @property
    def in_flight_bytes(self) -> int:
        return sum(sum(queue.in_flight.values()) for queue in self._queues.values() if queue.in_flight)

    def add_job(self, job_id: str, options: QueryOptions) -> None:
        self._queues[job_id] = _JobQueue(options)

    def remove_job(self, job_id: str) -> None:
        self._urgent.pop(job_id, None)
        del self._queues[job_id]

    def request(self, key: Key, byte_count: int, is_final: bool, now: float) -> None:
        """Record that a child has a partial to deliver, and none in flight."""
        queue = self._queues[key[0]]
        queue.has_large_partials = byte_count >= SMALL_PARTIAL_BYTES
        ready = queue.ready.setdefault(key[1], ReadyPartial(now, byte_count))
        ready.byte_count = byte_count
        if not is_final or ready.final_since is None:
            ready.final_since = now if is_final else None
        self._clear_flags(key)
        if is_final or ready.is_due:
            self._enqueue(key)

    def expedite(self, key: Key) -> None:
        """Let a ready partial go as soon as the budget allows, even if it grows."""
        self._queues[key[0]].ready[key[1]].is_due = True
        self._enqueue(key)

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

    def grant_urgent(self) -> list[Key]:
        granted = []
        for job_id, names in list(self._urgent.items()):
            while names and self._is_within_budget(key := (job_id, next(iter(names)))):
                granted.append(self._grant(key))
        return granted

    def list_paced_jobs(self, now: float) -> list[str]:
        """Return the jobs whose next flush would exceed their byte rate."""
        return [job_id for job_id, queue in self._queues.items() if now < queue.paced_until]

    def grant_periodic(self, bytes_per_second: float, now: float, supplied_job_ids: Container[str] = ()) -> list[Key]:
        """The jobs with large partials share `bytes_per_second` equally.

        A job may exceed its part to keep its views coming, unless the parent already has outputs for the next one,
        which `supplied_job_ids` says.
        """
        granted = []
        queues = {job_id: queue for job_id, queue in self._queues.items() if queue.ready}
        large_count = sum(queue.has_large_partials for queue in queues.values())
        due = [item for item in queues.items() if item[1].may_flush(now)]
        for job_id, queue in sorted(due, key=lambda item: item[1].next_flush_at or 0.0):
            is_paced = job_id in supplied_job_ids and queue.options.flush_interval is None
            while queue.ready and not (is_paced and now < queue.paced_until):
                name, ready = next(iter(queue.ready.items()))
                if not (self._is_within_budget((job_id, name)) and _is_flush_due(queue, ready, now)):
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

    def _is_within_budget(self, key: Key) -> bool:
        queue = self._queues[key[0]]
        used_bytes = sum(queue.in_flight.values()) + self.backlog_bytes[key[0]]
        return queue.ready[key[1]].byte_count < SMALL_PARTIAL_BYTES or used_bytes < self._budget_bytes

    def _clear_flags(self, key: Key) -> None:
        self._queues[key[0]].in_flight.pop(key[1], None)
        self._dequeue(key)

    def _enqueue(self, key: Key) -> None:
        self._urgent.setdefault(key[0], {})[key[1]] = None

    def _dequeue(self, key: Key) -> None:
        if key[1] in (names := self._urgent.get(key[0], {})):
            del names[key[1]]
            if not names:
                del self._urgent[key[0]]

    def _grant(self, key: Key) -> Key:
        byte_count = self._queues[key[0]].ready[key[1]].byte_count
        self.release(key)
        if byte_count >= SMALL_PARTIAL_BYTES:
            self._queues[key[0]].in_flight[key[1]] = byte_count
        return key


def _is_flush_due(queue: _JobQueue, ready: ReadyPartial, now: float) -> bool:
    age = now - ready.since
    if queue.next_flush_at is None:
        return age >= min(1.0, queue.options.view_interval) / 8
    if queue.options.flush_interval is not None:
        return age >= queue.options.flush_interval
    return now >= queue.next_flush_at and age >= queue.options.view_interval / 2
