"""Decides which runs occupy a worker's slots, and which are suspended."""

import itertools
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass
from random import Random

from pyroaring import BitMap

from livehist.model.chunks import Chunk
from livehist.model.job_directives import Assignment
from livehist.scheduling import constants
from livehist.scheduling.chunk_queue import ChunkQueue, Packet, Run

PREFETCHED_CHUNKS_PER_SLOT = 2
CROSS_SITE_PREFETCH_SECONDS = 0.75
MAX_CROSS_SITE_PREFETCH_COUNT = 6  # Further chunks per slot.
PREEMPTION_CHECK_SECONDS_PER_SLOT = 2e-4  # The interval between scans of all runs, unless a packet has arrived.


@dataclass
class _RunCommand:
    run: Run


class StartRun(_RunCommand):
    """Execute `run`, and pass its result to the worker's `finish_run`."""


class CancelRun(_RunCommand):
    """Interrupt `run`, whose slot is already free."""


class SuspendRun(_RunCommand):
    """Stop the executor of `run`."""


class ResumeRun(_RunCommand):
    """Undo `SuspendRun`."""


class TruncateRun(_RunCommand):
    """End `run` after its current chunk, and pass the later ones to the worker's `finish_truncation`."""


@dataclass(slots=True)
class PrefetchChunks:
    """Fetch the bytes of `chunks`, and then set `packet.is_ready`."""

    queue: ChunkQueue
    packet: Packet
    chunks: list[Chunk]


@dataclass(slots=True)
class PrepareEnvironment:
    """Build and start the environment of the queue's job, and then call `finish_preparation`."""

    queue: ChunkQueue


SlotCommand = PrepareEnvironment | StartRun | CancelRun | SuspendRun | ResumeRun | TruncateRun | PrefetchChunks


class SlotScheduler:
    """Stride scheduling: a slot goes to the job with the least debt per priority, and running adds to the debt.

    Each job thus gets slot time in proportion to its priority. A stalled job gets only slots that no other can use.
    `name` seeds the initial debts.
    """

    def __init__(self, name: str, slot_count: int) -> None:
        self.active_runs: list[Run] = []
        self._slot_count = slot_count
        self._queues: list[ChunkQueue] = []  # Those that have unfinished chunks.
        self._random = Random(name)
        self._run_ids = itertools.count(1)
        self._charged_at = 0.0
        self._preemption_check_at = 0.0
        self._preparing_queues: list[ChunkQueue] = []
        self._commands: list[SlotCommand] = []

    @property
    def has_free_slot(self) -> bool:
        return len(self.active_runs) < self._slot_count

    def add_packet(self, queue: ChunkQueue, assignment: Assignment, now: float) -> None:
        if not queue.has_chunks:
            self.charge_queues(now)
            # A job with a small share then runs at different times on different workers, so its views keep advancing.
            queue.debt_seconds = max(queue.debt_seconds, self._random.uniform(0, constants.RUN_SECONDS))
            self._queues.append(queue)
            if queue.spec.code.requirements and queue.preparing_since is None:
                self._start_preparation(queue, now)
        self._prefetch_chunks(queue, queue.add_packet(assignment))
        self._preemption_check_at = now

    def set_priorities(self, priority_by_job_id: Mapping[str, float]) -> None:
        for queue in self._queues:
            queue.priority = priority_by_job_id.get(queue.spec.id, queue.priority)

    def finish_preparation(self, queue: ChunkQueue) -> None:
        self._preparing_queues.remove(queue)
        queue.preparing_since = None

    def remove_queued_chunks(self, queue: ChunkQueue, indexes: BitMap) -> bool:
        """Return whether any of `indexes` was queued."""
        if is_removed := queue.remove_queued_chunks(indexes):
            self._remove_if_empty(queue)
        return is_removed

    def discard_chunks(self, queue: ChunkQueue, indexes: BitMap) -> bool:
        """Drop `indexes`, and cancel every run that overlaps them. Return whether `queue` had any."""
        runs = [run for run in queue.runs if run.indexes.intersect(indexes)]
        for run in runs:
            self.remove_run(run)
            self._commands.append(CancelRun(run))
        return self.remove_queued_chunks(queue, indexes) or bool(runs)

    def remove_run(self, run: Run) -> None:
        run.queue.runs.remove(run)
        if not run.is_suspended:
            self._release_slot(run)
        self._remove_if_empty(run.queue)

    def start_storing(self, run: Run, now: float) -> bool:
        """Free the slot of `run`, which only awaits copies of its files, unless a run per slot does so already."""
        storing_count = sum(item.is_storing for queue in self._queues for item in queue.runs)
        if run not in run.queue.runs or storing_count >= self._slot_count:
            return False
        self.charge_queues(now)
        if not run.is_suspended:
            self._release_slot(run)
        run.earlier_seconds, run.is_suspended, run.is_storing = run.active_seconds, True, True
        return True

    def charge_queues(self, now: float) -> None:
        """Account for the time since the last call."""
        seconds, self._charged_at = now - self._charged_at, now
        for queue in self._queues:
            queue.charged_at = now
            if queue.active_run_count:
                queue.debt_seconds += seconds * queue.active_run_count
                queue.events.active_seconds += seconds * queue.active_run_count
            elif seconds:
                queue.events.add_waiting(queue.find_wait_reason(), seconds)

    def list_late_runs(self) -> list[Run]:
        return [run for queue in self._queues for run in queue.list_late_runs()]

    def find_starved_queue(self) -> ChunkQueue | None:
        """Return the shortest job with a starved run, if short jobs have such runs in half of the slots."""
        queues = [queue for queue in self._queues if queue.priority > constants.SHORT_JOB_PRIORITY]
        starved = [queue for queue in queues for run in queue.runs if run.is_starved]
        return (
            max(starved, key=lambda queue: queue.priority) if 2 * len(starved) >= self._slot_count and starved else None
        )

    def get_priority(self, job_id: str) -> float:
        """Return 0 for a job without unfinished chunks here."""
        return next((queue.priority for queue in self._queues if queue.spec.id == job_id), 0.0)

    def tick(self, now: float) -> None:
        """Truncate each late run, so that its finished chunks are reported and its unstarted ones can move."""
        for run in (run for queue in self._queues for run in queue.runs if len(run.chunks) > 1):
            seconds = min(run.estimate_seconds(), run.queue.compute_run_seconds(self._slot_count))
            if not run.is_truncated and now - run.started_at > seconds + constants.RUN_SECONDS / 2:
                run.is_truncated = True
                self._commands.append(TruncateRun(run))

    def take_commands(self, has_lease: bool, now: float) -> list[SlotCommand]:
        self.charge_queues(now)
        if has_lease:
            while self._fill_slot(now):
                pass
            if now >= self._preemption_check_at:
                self._preemption_check_at = now + PREEMPTION_CHECK_SECONDS_PER_SLOT * (self._slot_count - 1)
            for queue in self._queues:  # An idle slot starts the executor while the bytes arrive.
                while self.has_free_slot and queue.queued and queue.preparing_since is None:
                    self._activate_run(queue, 0.0, now)
        commands, self._commands = self._commands, []
        return commands

    def _start_preparation(self, queue: ChunkQueue, now: float) -> None:
        """Jobs with equal requirements wait for one build, whose age counts for all of them."""
        lock = queue.spec.code.requirements
        start_times = (item.preparing_since for item in self._preparing_queues if item.spec.code.requirements == lock)
        queue.preparing_since = next(start_times, now)
        self._preparing_queues.append(queue)
        self._commands.append(PrepareEnvironment(queue))

    def _fill_slot(self, now: float) -> bool:
        """Give a slot to the first runnable job, if one is free or can be preempted. Return whether it got one."""
        if not (self.has_free_slot or self._may_preempt(now)):
            return False
        run_counts_by_user = Counter[str]()
        for queue in self._queues:
            run_counts_by_user[queue.spec.user] += len(queue.runs)
        users = {user for user, count in run_counts_by_user.items() if count >= self._slot_count}
        queues = [queue for queue in self._queues if queue.is_runnable]
        if not (queues := [queue for queue in queues if not (queue.spec.user in users and self._is_blocked(queue))]):
            return False

        def rank_queue(queue: ChunkQueue) -> tuple[bool, float]:
            return queue.is_stalled, (
                queue.debt_seconds + queue.active_run_count * constants.RUN_SECONDS
            ) / queue.priority

        first, max_priority = min(queues, key=rank_queue), _find_max_priority(queues)
        rivals = [queue for queue in queues if queue is not first]
        if not self.has_free_slot:
            rank = rank_queue(first)
            ranks = {queue: rank_queue(queue) for queue in self._queues if rank_queue(queue) > rank}
            runs = [run for run in self.active_runs if run.queue in ranks and _is_preemptible(run, max_priority, now)]
            if (
                last := max(reversed(runs), key=lambda run: ranks[run.queue], default=None)
            ) is None or first.is_stalled:
                return False
            self._suspend_run(last)
            rivals.append(last.queue)
        virtual_seconds = min(
            queue.debt_seconds / queue.priority for queue in queues if queue.is_stalled == first.is_stalled
        )
        for queue in self._queues:
            queue.debt_seconds = max(0.0, queue.debt_seconds - virtual_seconds * queue.priority)
        self._activate_run(first, _find_max_priority(rivals), now)
        return True

    def _may_preempt(self, now: float) -> bool:
        if len(self._queues) == 1 or now < self._preemption_check_at:
            return False
        max_priority = _find_max_priority(self._queues)
        return any(_is_preemptible(run, max_priority, now) for run in self.active_runs)

    def _is_blocked(self, queue: ChunkQueue) -> bool:
        """Return whether the user's jobs of similar or higher priority have a run for every slot.

        A started chunk cannot move. So a user's queries must not all start the same costly file on one worker.
        """
        user, min_priority = queue.spec.user, queue.priority / constants.PREEMPTION_RATIO
        runs = (len(item.runs) for item in self._queues if item.spec.user == user and item.priority > min_priority)
        return not queue.runs and sum(runs) >= self._slot_count

    def _suspend_run(self, run: Run) -> None:
        run.earlier_seconds, run.is_suspended = run.active_seconds, True
        self._release_slot(run)
        self._commands.append(SuspendRun(run))

    def _release_slot(self, run: Run) -> None:
        self.active_runs.remove(run)
        run.queue.active_run_count -= 1

    def _activate_run(self, queue: ChunkQueue, competing_priority: float, now: float) -> None:
        if run := queue.find_resumable_run():
            self._commands.append(ResumeRun(run))
        else:
            self._commands.append(StartRun(run := queue.cut_run(next(self._run_ids), self._slot_count, now)))
            self._prefetch_chunks(queue, run.packet)
        run.is_suspended, run.selected_at, run.competing_priority = False, now, competing_priority
        self.active_runs.append(run)
        queue.active_run_count += 1

    def _prefetch_chunks(self, queue: ChunkQueue, packet: Packet) -> None:
        """Prefetch the chunks with which the next runs begin. A run prefetches its later chunks itself."""
        if (packet.assignment.servers or queue.waits_for_reads) and packet.chunks and packet.is_ready:
            packet.is_ready = False
            count = PREFETCHED_CHUNKS_PER_SLOT
            if packet.assignment.is_cross_site:  # A read takes several round trips, which may exceed a chunk's time.
                chunk_seconds = packet.compute_cost(packet.chunks[0]) * queue.estimator.estimate.seconds_per_weight
                count += min(int(CROSS_SITE_PREFETCH_SECONDS / chunk_seconds), MAX_CROSS_SITE_PREFETCH_COUNT)
            chunks = list(itertools.islice(packet.chunks, count * self._slot_count))
            self._commands.append(PrefetchChunks(queue, packet, chunks))

    def _remove_if_empty(self, queue: ChunkQueue) -> None:
        if not queue.has_chunks:
            self._queues.remove(queue)


def _find_max_priority(queues: list[ChunkQueue]) -> float:
    return max((queue.priority for queue in queues if not queue.is_stalled), default=0.0)


def _is_preemptible(run: Run, waiting_priority: float, now: float) -> bool:
    """Return whether the job of `run` is stalled, a much shorter job has arrived, or its time slice has ended.

    A suspended run occupies memory, so a slice is long unless a much shorter job waits. A job whose first run is late
    may only seem short, so it yields to any short job.
    """
    if run.queue.is_stalled:
        return True
    seconds, queue = now - run.selected_at, run.queue
    if waiting_priority > constants.SHORT_JOB_PRIORITY:
        if waiting_priority > constants.PREEMPTION_RATIO * queue.priority:
            has_arrived = waiting_priority > constants.PREEMPTION_RATIO * run.competing_priority
            return has_arrived or seconds > 2 * constants.RUN_SECONDS
        if not queue.estimator.has_samples and seconds > constants.RUN_SECONDS + run.estimate_seconds():
            return True
    return seconds > constants.MAX_RUN_SECONDS
