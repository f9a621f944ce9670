"""Decides which runs occupy a worker's slots, and which are suspended."""

import itertools
import math
from collections import defaultdict
from dataclasses import dataclass
from enum import IntEnum

from pyroaring import BitMap

from livehist.model.chunks import Chunk
from livehist.model.control_messages import Assignment
from livehist.scheduling import constants
from livehist.scheduling.chunk_queue import ChunkQueue, Packet, Run
from livehist.scheduling.order import JobOrder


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


class Demand(IntEnum):
    """How soon a worker needs its next packet."""

    NONE = 0
    SHORT_QUEUE = 1
    IDLE_SLOT = 2


class SlotScheduler:
    def __init__(self, slot_count: int) -> None:
        self.active_runs: list[Run] = []
        self._slot_count = slot_count
        self._order: JobOrder[ChunkQueue] = JobOrder()  # The queues that have unfinished chunks.
        self._run_ids = itertools.count(1)
        self._charged_at = 0.0
        self._active_seconds: defaultdict[str, float] = defaultdict(float)  # By job ID, since the last report.
        self._preparing_queues: list[ChunkQueue] = []
        self._commands: list[SlotCommand] = []

    def add_packet(self, queue: ChunkQueue, assignment: Assignment, now: float) -> None:
        if not queue.has_chunks:
            self._order.add_job(queue)
            if queue.spec.code.requirements and queue.preparing_since is None:
                self._start_preparation(queue, now)
        self._prefetch_chunks(queue, queue.add_packet(assignment))

    def finish_preparation(self, queue: ChunkQueue) -> None:
        self._preparing_queues.remove(queue)
        queue.preparing_since = None

    def remove_queued_chunks(self, queue: ChunkQueue, indexes: BitMap) -> bool:
        """Return whether any of `indexes` was queued."""
        if is_removed := queue.remove_queued_chunks(indexes):
            self._remove_if_empty(queue)
        return is_removed

    def trim_queue(self, queue: ChunkQueue) -> None:
        """Give up most of a packet that was underestimated, so that the sub-master's order applies to its chunks."""
        seconds = queue.estimate_queued_seconds() / self._slot_count
        if seconds > queue.estimator.packet_seconds + constants.REFILL_SECONDS and queue.has_underestimated_packet():
            indexes = [chunk.index for packet in queue.packets for chunk in packet.chunks]
            queue.remove_queued_chunks(BitMap(indexes[math.ceil(len(indexes) * constants.RUN_SECONDS / seconds) :]))

    def estimate_demand(self) -> Demand:
        if len(self.active_runs) < self._slot_count:
            return Demand.IDLE_SLOT
        seconds = sum(queue.estimate_queued_seconds() for queue in self._order) / self._slot_count
        return Demand.SHORT_QUEUE if seconds < constants.REFILL_SECONDS - constants.RUN_SECONDS else Demand.NONE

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
            self.active_runs.remove(run)
        self._remove_if_empty(run.queue)

    def charge_runs(self, now: float) -> None:
        """Charge the active runs for the time since the last call."""
        seconds, self._charged_at = now - self._charged_at, now
        seconds_by_queue: defaultdict[ChunkQueue, float] = defaultdict(float)
        for run in self.active_runs:
            run.active_seconds += seconds
            seconds_by_queue[run.queue] += seconds
        for queue, slot_seconds in seconds_by_queue.items():
            # A job with little remaining work occupies few workers, so it gets a larger share of each.
            charged_fraction = max(constants.MIN_CHARGED_FRACTION, 1 - queue.priority / constants.MAX_PRIORITY_SECONDS)
            self._order.charge_job(queue, slot_seconds / self._slot_count, charged_fraction)
            self._active_seconds[queue.spec.id] += slot_seconds

    def take_active_seconds(self) -> dict[str, float]:
        seconds_by_job, self._active_seconds = self._active_seconds, defaultdict(float)
        return seconds_by_job

    def tick(self, now: float) -> None:
        """Truncate each late run, so that its finished chunks are reported and its unstarted ones can move."""
        for run in (run for queue in self._order for run in queue.runs if len(run.chunks) > 1):
            seconds = min(run.estimate_seconds(), run.queue.estimator.run_seconds)
            if not run.is_truncated and now - run.started_at > seconds + constants.RUN_SECONDS / 2:
                run.is_truncated = True
                self._commands.append(TruncateRun(run))

    def take_commands(self, has_lease: bool, now: float) -> list[SlotCommand]:
        self.charge_runs(now)
        if has_lease:
            self._order.sort_jobs()
            queues = [queue for queue in self._order if queue.preparing_since is None]
            for queue in queues:
                self._start_ready_runs(queue, now)
            for queue in queues:  # Waiting for a read is better than idling.
                while queue.queued and len(self.active_runs) < self._slot_count:
                    self._start_run(queue, now)
        commands, self._commands = self._commands, []
        return commands

    def _start_preparation(self, queue: ChunkQueue, now: float) -> None:
        """Jobs with equal requirements wait for one build, whose age counts for all of them."""
        lock = queue.spec.code.requirements
        start_times = (item.preparing_since for item in self._preparing_queues if item.spec.code.requirements == lock)
        queue.preparing_since = next(start_times, now)
        self._preparing_queues.append(queue)
        self._commands.append(PrepareEnvironment(queue))

    def _start_ready_runs(self, queue: ChunkQueue, now: float) -> None:
        for run in queue.runs:
            if run.is_suspended:
                if not self._acquire_slot(queue):
                    return
                run.is_suspended = False
                self.active_runs.append(run)
                self._commands.append(ResumeRun(run))
        while any(packet.is_ready for packet in queue.packets) and self._acquire_slot(queue):
            self._start_run(queue, now)

    def _acquire_slot(self, queue: ChunkQueue) -> bool:
        """Return whether a slot is free for `queue`, after suspending the newest run of the last job if necessary."""
        if len(self.active_runs) < self._slot_count:
            return True
        active_queues = {run.queue for run in self.active_runs}
        *_, last = filter(active_queues.__contains__, self._order)
        if self._order.compute_lead(queue, last) <= constants.PREEMPTION_LEAD_SECONDS:
            return False
        # A suspended run occupies memory, so a job of similar length waits for a run of ordinary length.
        is_shorter = queue.priority > last.priority + constants.PREEMPTION_LEAD_SECONDS
        for run in reversed(last.runs):
            if not run.is_suspended and (is_shorter or run.active_seconds > constants.MAX_RUN_SECONDS):
                self._suspend_run(run)
                return True
        return False

    def _suspend_run(self, run: Run) -> None:
        run.is_suspended = True
        self.active_runs.remove(run)
        self._commands.append(SuspendRun(run))

    def _start_run(self, queue: ChunkQueue, now: float) -> None:
        self.active_runs.append(run := queue.cut_run(next(self._run_ids), self._slot_count, now))
        self._commands.append(StartRun(run))
        self._prefetch_chunks(queue, run.packet)

    def _prefetch_chunks(self, queue: ChunkQueue, packet: Packet) -> None:
        """Prefetch the chunks with which the next runs begin. A run prefetches its later chunks itself."""
        if (packet.assignment.servers or queue.waits_for_reads) and packet.chunks and packet.is_ready:
            packet.is_ready = False
            chunks = list(itertools.islice(packet.chunks, 2 * self._slot_count))
            self._commands.append(PrefetchChunks(queue, packet, chunks))

    def _remove_if_empty(self, queue: ChunkQueue) -> None:
        if not queue.has_chunks:
            self._order.remove_job(queue)
