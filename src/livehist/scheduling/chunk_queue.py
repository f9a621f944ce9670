"""A worker's unstarted chunks, which its slots share, and the runs that are cut from them."""

import functools
import itertools
import math
from collections import deque
from dataclasses import dataclass, field

from pyroaring import BitMap

from livehist.merging.handles import PartialHandle
from livehist.model.chunks import Chunk
from livehist.model.files import is_url
from livehist.model.job_directives import Assignment
from livehist.model.job_events import JobEvents, WaitReason
from livehist.model.job_reports import Backlog
from livehist.model.queries import Job
from livehist.model.subchunks import ChunkDivision, get_depth
from livehist.scheduling import constants
from livehist.scheduling.estimator import Estimator, compute_urgent_weight, compute_weight, is_slow


@dataclass(slots=True, eq=False)
class Packet:
    """`chunks` are those of `assignment` that are unstarted. Unless `is_ready`, their bytes are being prefetched."""

    assignment: Assignment
    chunks: deque[Chunk]
    sorted_rate: float  # The seconds per weight for which `chunks` were ordered.
    is_ready: bool = True

    def compute_cost(self, chunk: Chunk) -> float:
        return (chunk.stop - chunk.start + constants.CHUNK_OVERHEAD_EVENTS) * self.assignment.cost_factors.get(
            chunk.file.name, 1.0
        )


@dataclass(slots=True, eq=False)
class Run:
    """The chunks of one call of an executor, whose outputs it returns as one partial.

    It last got its slot at `selected_at`, when the highest priority among the other jobs was `competing_priority`.
    It `is_stalled` while another node's answer to its read is late. Once it `is_storing` its derived files on other
    nodes, it counts as suspended, but needs no slot again.
    `set_chunks` derives `indexes`, `weight` and `cost`.
    """

    id: int
    queue: "ChunkQueue"
    packet: Packet
    chunks: list[Chunk]
    started_at: float
    earlier_seconds: float = 0.0  # Its slot time before the last suspension.
    cpu_seconds: float = 0.0
    measured_seconds: float = 0.0  # The value of `active_seconds` when `cpu_seconds` was last measured.
    progress_seconds: float = 0.0  # The value of `active_seconds` when `cpu_seconds` last grew.
    selected_at: float = 0.0
    competing_priority: float = 0.0
    is_suspended: bool = False
    is_truncated: bool = False
    is_stalled: bool = False
    is_storing: bool = False
    indexes: BitMap = field(init=False)
    weight: int = field(init=False)
    cost: float = field(init=False)

    def __post_init__(self) -> None:
        self.set_chunks(self.chunks)

    def set_chunks(self, chunks: list[Chunk]) -> None:
        self.chunks, self.indexes = chunks, BitMap([chunk.index for chunk in chunks])
        self.weight, self.cost = compute_weight(chunks), sum(map(self.packet.compute_cost, chunks))

    @property
    def active_seconds(self) -> float:
        return self.earlier_seconds + (0.0 if self.is_suspended else self.queue.charged_at - self.selected_at)

    @property
    def has_stopped_computing(self) -> bool:
        is_idle = self.is_suspended or self.active_seconds - self.progress_seconds > constants.GRACE_SECONDS
        return is_idle and not self.packet.assignment.servers

    @property
    def is_starved(self) -> bool:
        """Whether it is late, and has had under half of a core, although it waits for no other node."""
        is_slow = self.measured_seconds > constants.RUN_SECONDS and 2 * self.cpu_seconds < self.measured_seconds
        return is_slow and not (self.is_suspended or self.is_stalled)

    def record_cpu_seconds(self, cpu_seconds: float) -> None:
        if cpu_seconds > self.cpu_seconds:
            self.progress_seconds = self.active_seconds
        self.cpu_seconds, self.measured_seconds = cpu_seconds, self.active_seconds

    def estimate_seconds(self) -> float:
        return self.cost * self.queue.estimator.estimate.seconds_per_weight

    def estimate_remaining_seconds(self, now: float) -> float:
        """Chunk times have a heavy tail: the longer a run has exceeded its estimate, the more time it still needs."""
        seconds = self.estimate_seconds()
        elapsed_seconds = now - self.started_at if self.is_waiting(now) else self.active_seconds
        return (constants.SLOWDOWN_FACTOR if is_slow(elapsed_seconds, seconds) else 1.0) * abs(
            seconds - elapsed_seconds
        )

    def is_waiting(self, now: float) -> bool:
        """Return whether its source would have been much faster. Suspended time counts too."""
        return self.is_stalled and is_slow(now - self.started_at, self.estimate_seconds())

    def is_overdue(self, now: float) -> bool:
        """Return whether a healthy worker would be much faster. A duplicate would need the same CPU time."""
        if now - self.started_at <= constants.GRACE_SECONDS:
            return False
        estimator, weight = self.queue.estimator, self.weight
        reference = estimator.reference
        cpu_seconds = self.cpu_seconds * reference.seconds_per_weight / estimator.estimate.seconds_per_weight
        expected_seconds = max(cpu_seconds, weight * reference.seconds_per_weight)
        if self.packet.assignment.servers:  # It would also wait for the source, behind the other readers.
            expected_seconds += constants.MAX_READERS_PER_STALLED_SLOT * weight * reference.transfer_seconds_per_weight
        seconds = max(self.active_seconds, now - self.started_at - constants.STALL_TIMEOUT_SECONDS)
        return is_slow(seconds, expected_seconds, reference.is_measured)


class ChunkQueue:
    """The unfinished chunks of one job at a worker. `debt_seconds` is the slot time that it has used in advance."""

    def __init__(self, spec: Job) -> None:
        self.spec = spec
        self.priority = 1.0
        self.debt_seconds = 0.0
        self.events = JobEvents(spec.id)  # Its slot time and waiting since the last report.
        self.estimator = Estimator()
        self.packets: list[Packet] = []
        self.queued = BitMap()
        self.runs: list[Run] = []
        self.active_run_count = 0  # The others are suspended.
        self.charged_at = 0.0  # Slot time is accounted for until then.
        self.waits_for_reads = False
        self.idle_slots_per_chunk = 0  # See `JobDirective`.
        self.preparing_since: float | None = None  # No run starts while the job's environment is being prepared.
        self._queued_cost = 0.0

    @property
    def has_chunks(self) -> bool:
        return bool(self.queued or self.runs)

    @property
    def is_runnable(self) -> bool:
        """Whether the job could use one more slot now."""
        has_bytes = any(packet.is_ready for packet in self.packets)
        return (has_bytes and self.preparing_since is None) or self.find_resumable_run() is not None

    @property
    def is_stalled(self) -> bool:
        return bool(self.runs) and self.runs[0].is_stalled and all(run.is_stalled for run in self.runs)

    def find_resumable_run(self) -> Run | None:
        runs = self.runs if self.active_run_count < len(self.runs) else ()
        return next((run for run in runs if run.is_suspended and not run.is_storing), None)

    def compute_run_seconds(self, slot_count: int) -> float:
        return max(self.estimator.run_seconds, slot_count * constants.RUN_INTERVAL_SECONDS)

    def find_wait_reason(self) -> WaitReason:
        """Return why the job has no slot."""
        if not all(run.is_storing for run in self.runs):
            return WaitReason.BYTES if self.is_stalled else WaitReason.SUSPENSION
        if self.preparing_since is not None:
            return WaitReason.STARTUP
        return WaitReason.ORDER if self.is_runnable else WaitReason.BYTES

    def list_late_runs(self) -> list[Run]:
        """Return the active runs that have taken longer than a healthy worker would."""
        rate = self.estimator.reference.seconds_per_weight
        return [run for run in self.runs if run.active_seconds > run.weight * rate and not run.is_suspended]

    def compute_working_chunks(self) -> BitMap:
        return BitMap().union(self.queued, *(run.indexes for run in self.runs))

    def add_packet(self, assignment: Assignment) -> Packet:
        self.packets.append(packet := Packet(assignment, deque(), self.estimator.prior.seconds_per_weight))
        working = self.compute_working_chunks()
        self._prepend_chunks(packet, [chunk for chunk in assignment.chunks if chunk.index not in working])
        return packet

    def remove_queued_chunks(self, indexes: BitMap) -> bool:
        """Return whether any of `indexes` was queued."""
        if not indexes.intersect(self.queued):
            return False
        for packet in self.packets:
            self._queued_cost -= sum(packet.compute_cost(chunk) for chunk in packet.chunks if chunk.index in indexes)
            packet.chunks = deque(chunk for chunk in packet.chunks if chunk.index not in indexes)
        self.queued = self.queued - indexes
        self._remove_empty_packets()
        return True

    def cut_run(self, run_id: int, slot_count: int, now: float) -> Run:
        """Take one slot's part of the queue, up to a time limit, so that runs shrink as the queue drains."""
        packet, seconds_per_weight = self._select_packet(slot_count), self.estimator.estimate.seconds_per_weight
        max_cost = min(self._queued_cost / slot_count, self.compute_run_seconds(slot_count) / seconds_per_weight)
        # An undivided chunk that follows subchunks will probably be divided too, which ends its run.
        chunks = list(itertools.takewhile(lambda chunk: get_depth(chunk.index), packet.chunks)) or packet.chunks
        costs = itertools.accumulate(map(packet.compute_cost, chunks))
        count = next((count for count, cost in enumerate(costs, start=1) if cost >= max_cost), len(chunks))
        run = Run(run_id, self, packet, [packet.chunks.popleft() for _ in range(count)], now)
        self.runs.append(run)
        self.queued -= run.indexes
        self._queued_cost -= run.cost
        self._remove_empty_packets()
        return run

    def return_chunks(self, run: Run, indexes: BitMap) -> None:
        """Move `indexes` from `run` back to the head of the queue."""
        if run.packet not in self.packets:
            self.packets.insert(0, run.packet)
        self._prepend_chunks(run.packet, [chunk for chunk in run.chunks if chunk.index in indexes])
        run.set_chunks([chunk for chunk in run.chunks if chunk.index not in indexes])

    def divide_chunk(self, run: Run, division: ChunkDivision, unstarted: BitMap, events: JobEvents) -> None:
        """Move the subchunks of a chunk of `run` to the head of the queue, followed by `unstarted`.

        If the chunk is unusually costly, `events` tell the sub-master, which can then move its subchunks at once.
        """
        self.return_chunks(run, unstarted)
        divided = next(chunk for chunk in run.chunks if chunk.index == division.index)
        expected_seconds = compute_weight([divided]) * self.estimator.reference.seconds_per_weight
        if self.estimator.reference.is_measured and is_slow(division.predicted_seconds, expected_seconds):
            events.cost_factors = {divided.file.name: division.predicted_seconds / expected_seconds}
            if all(chunk.file.name != divided.file.name for chunk in run.packet.chunks):  # See `_queued_cost`.
                run.packet.assignment.cost_factors.update(events.cost_factors)
        subchunks, working = divided.list_subchunks(division.depth), self.compute_working_chunks()
        run.set_chunks([chunk for chunk in run.chunks if chunk is not divided] + subchunks)
        self.return_chunks(run, BitMap(chunk.index for chunk in subchunks) - working)

    def record_result(self, run: Run, partial: PartialHandle, events: JobEvents) -> None:
        """Learn from the result of `run`, and add to `events` what the parents should learn."""
        chunks, usage = [chunk for chunk in run.chunks if chunk.index in partial.coverage], events.usage
        self.estimator.partial_bytes = partial.byte_count
        reference, events.weight = self.estimator.reference, compute_weight(chunks)
        expected_seconds = events.weight * reference.seconds_per_weight
        cpu_seconds, wait_seconds = usage.cpu_seconds - usage.startup_seconds, usage.read_seconds - usage.cpu_seconds
        # The call of a chunk that has just been divided may have taken that time.
        if reference.is_measured and is_slow(cpu_seconds, expected_seconds) and not events.cost_factors:
            last = max(chunks, key=lambda chunk: chunk.rank)  # A late run is truncated after the chunk that delays it.
            excess_weight = (cpu_seconds - expected_seconds) / reference.seconds_per_weight
            events.cost_factors = {last.file.name: 1 + excess_weight / compute_weight([last])}
        root, *other_roots = {chunk.file.replicas[0] for chunk in chunks}
        if not (other_roots or run.packet.assignment.servers or is_url(root)):  # A busy file service is no slow disk.
            events.is_slow_by_root = {root: is_slow(wait_seconds, expected_seconds, reference.is_measured)}
        unexplained_seconds = usage.slot_seconds - usage.cpu_seconds - sum(events.waiting_seconds.values())
        idle_seconds = min(usage.read_seconds, unexplained_seconds)
        if run.packet.assignment.is_cross_site:
            events.cross_site_waits = [max(0.0, idle_seconds) / len(chunks)]
        events.add_waiting(WaitReason.STARTUP, usage.startup_seconds)
        events.add_waiting(WaitReason.BYTES, idle_seconds if run.packet.assignment.servers else 0.0)
        events.service_seconds = max(0.0, cpu_seconds, usage.slot_seconds - sum(events.waiting_seconds.values()))
        costs = [
            (compute_weight([item]) * events.cost_factors.get(item.file.name, 1), item.file.name) for item in chunks
        ]
        max_cost, name = max(costs)
        # Costly chunks run first. Without their factors, they would make their worker and site seem slow.
        if factors := run.packet.assignment.cost_factors:
            max_weight = sum(compute_weight([item]) * factors.get(item.file.name, 1) for item in chunks)
            weight = min(max_weight, events.service_seconds / reference.seconds_per_weight)
            events.extra_weight = max(0, round(weight) - events.weight)
        events.slowest_file = events.service_seconds * max_cost / sum(cost for cost, _ in costs), name
        self.waits_for_reads = idle_seconds > constants.BALANCE_TOLERANCE * usage.slot_seconds
        self.estimator.add_sample("", 1, events)

    def build_backlog(self, now: float) -> Backlog:
        preparation_seconds = 0.0 if self.preparing_since is None else now - self.preparing_since
        delay_seconds = max(0.0, preparation_seconds - constants.ENVIRONMENT_GRACE_SECONDS) * len(self.queued)
        overdue_runs = [run for run in self.runs if run.is_overdue(now)]
        return Backlog(
            queued=self.queued.copy(),
            overdue=BitMap().union(*(run.indexes for run in overdue_runs)),
            waiting=BitMap().union(*(run.indexes for run in self.runs if run.is_waiting(now))) or None,
            stalled=BitMap().union(*(run.indexes for run in overdue_runs if run.has_stopped_computing)) or None,
            started_seconds=delay_seconds + sum(run.estimate_remaining_seconds(now) for run in self.runs),
        )

    def _select_packet(self, slot_count: int) -> Packet:
        """Subchunks go first, then chunks that could prolong the job, then non-local ones, to spread transfers."""
        rate = self.estimator.estimate.seconds_per_weight
        min_cost = compute_urgent_weight(self._queued_cost / slot_count, rate)

        def rank_chunk(packet: Packet, chunk: Chunk) -> float:
            return math.inf if get_depth(chunk.index) else max(min_cost, packet.compute_cost(chunk))

        for packet in self.packets:
            if rate > 2 * packet.sorted_rate:
                chunks = sorted(packet.chunks, key=functools.partial(rank_chunk, packet), reverse=True)
                packet.chunks, packet.sorted_rate = deque(chunks), rate
        if len(self.packets) == 1:
            return self.packets[0]
        return max(
            self.packets,
            key=lambda item: (item.is_ready, rank_chunk(item, item.chunks[0]), bool(item.assignment.servers)),
        )

    def _prepend_chunks(self, packet: Packet, chunks: list[Chunk]) -> None:
        packet.chunks.extendleft(reversed(chunks))
        self.queued.update([chunk.index for chunk in chunks])
        self._queued_cost += sum(map(packet.compute_cost, chunks))
        self._remove_empty_packets()

    def _remove_empty_packets(self) -> None:
        self.packets = [packet for packet in self.packets if packet.chunks]
