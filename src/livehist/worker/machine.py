"""The worker's state machine. It performs no I/O: inputs are method calls, outputs come from `take_commands`."""

import math
from dataclasses import dataclass

from pyroaring import BitMap

from livehist.control.commands import Merge, Send
from livehist.control.credits import SMALL_PARTIAL_BYTES
from livehist.control.merge_buffer import MergeBuffer
from livehist.control.parent import SILENCE_TIMEOUT_SECONDS
from livehist.control.uplink import Uplink
from livehist.model.control_messages import (
    Assignment,
    Capacity,
    Collection,
    Directive,
    JobDirective,
    JobEvents,
    JobReport,
    Probe,
)
from livehist.model.queries import ChunkFailure, Job
from livehist.outputs.partial import Partial

HEARTBEAT_SECONDS = 0.6
PROVISIONAL_PACKET_SECONDS = 0.25
MAX_ATTACHED_PARTIAL_BYTES = 32 * 1024
FIRST_ATTACH_TIMEOUT_SECONDS = 20.0  # The site's own sub-master may still be starting.
NEXT_ATTACH_TIMEOUT_SECONDS = 1.5
DRAIN_TIMEOUT_SECONDS = 10.0


@dataclass(slots=True, eq=False)
class Work:
    """Run a packet, or collect another worker's partial, and call `finish_work`."""

    job: Job
    chunks: BitMap
    source: Assignment | Collection
    release_at: float = math.inf  # Finite while a provisional packet runs.


@dataclass(slots=True)
class CancelWork:
    """Interrupt `work`. Its slot is free once `finish_work` has been called."""

    work: Work


class ShortenPacket:
    """Free a slot for an urgent packet at the next chunk boundary."""


@dataclass(slots=True)
class ReleaseChunks:
    """Call `Executors.release_chunks`, and pass its result to `finish_release`."""

    job_id: str
    chunks: BitMap


@dataclass(slots=True)
class Deliver:
    """Perform `merge`, send the result to the sub-master at `address`, and call `finish_delivery`."""

    merge: Merge
    address: str


Command = Send | Merge | Work | CancelWork | ShortenPacket | ReleaseChunks | Deliver


class _WorkerJob:
    """Outputs move from `unclaimed`, where each packet is kept apart, to `buffer`, to `deliveries`."""

    def __init__(self, spec: Job) -> None:
        self.spec = spec
        self.work: list[Work] = []
        self.unclaimed: list[Partial] = []
        self.buffer = MergeBuffer(spec.id)
        self.deliveries: list[Merge] = []
        self._attached: Partial | None = None

    def build_job_report(self) -> JobReport:
        job_report = JobReport(finished=self.buffer.coverage.copy(), ready_bytes=self.buffer.ready_bytes)
        for work in self.work:
            job_report.working |= work.chunks
        for partial in self.unclaimed:
            job_report.finished |= partial.coverage
            job_report.ready_bytes = max(job_report.ready_bytes, partial.byte_count, 1)
        for merge in self.deliveries:
            job_report.finished |= merge.coverage
        job_report.is_final = not self.work
        job_report.is_sending = bool(self.deliveries) or self.buffer.has_credit
        return job_report

    def has_outputs(self, chunks: BitMap) -> bool:
        """A claim names chunks, not packets, so a second copy of a chunk must not wait beside the first."""
        return chunks.intersect(self.build_job_report().finished)

    def encode_attachment(self) -> bytes | None:
        """Return the small partial of a job's only packet, once. In a report it needs no credit and no call."""
        if self.work or self.buffer.coverage or len(self.unclaimed) != 1:
            return None
        [partial] = self.unclaimed
        if partial is self._attached or partial.byte_count > MAX_ATTACHED_PARTIAL_BYTES:
            return None
        self._attached = partial
        return b"".join(partial.encode())


def _can_defer_report(work: Work, partial: Partial) -> bool:
    """Return whether the packet may share a report with later ones."""
    is_ordinary = isinstance(work.source, Assignment) and not (work.source.is_urgent or work.source.is_speculative)
    return is_ordinary and partial.coverage == work.chunks and partial.byte_count < SMALL_PARTIAL_BYTES


class WorkerMachine:
    """`submaster_addresses` begins with the sub-master of the worker's own site."""

    def __init__(
        self, name: str, address: str, incarnation: str, submaster_addresses: list[str], capacity: Capacity
    ) -> None:
        self.uplink = Uplink(name, address, incarnation, capacity)
        self._address = address
        self._slot_count = capacity.slots_by_worker[name]
        self._submaster_addresses = submaster_addresses
        self._submaster_index = 0
        self._attach_deadline: float | None = None
        self._drain_deadline = math.inf  # Finite while the worker prepares to return to its own sub-master.
        self._jobs: dict[str, _WorkerJob] = {}
        self._queued: list[Work] = []
        self._running: list[Work] = []
        self._commands: list[Command] = []
        self._is_report_due = False
        self._has_open_pull = False  # The last report showed an idle slot, and no packet has arrived since.
        self._has_deferred_report = False
        self._probed_at = -math.inf

    @property
    def busy_slot_count(self) -> int:
        return len(self._running)

    def receive_directive(self, directive: Directive, now: float) -> None:
        if not self.uplink.accept_directive(directive, now):
            return
        self._attach_deadline = now + SILENCE_TIMEOUT_SECONDS
        self._is_report_due |= directive.needs_capacity
        for job_id in directive.ended_job_ids:
            if job := self._jobs.get(job_id):
                job_report = job.build_job_report()
                self._discard_chunks(job, job_report.working | job_report.finished)
        for job_id, job_directive in directive.job_directives.items():
            if job_id not in self._jobs and job_directive.job is not None:
                self._jobs[job_id] = _WorkerJob(job_directive.job)
            if job := self._jobs.get(job_id):
                self._apply_job_directive(job, job_directive)
            else:
                self._is_report_due |= bool(job_directive.assignments)

    def receive_probe_reply(self, now: float) -> None:
        if self._submaster_index != 0:
            self._drain_deadline = min(self._drain_deadline, now + DRAIN_TIMEOUT_SECONDS)

    def finish_work(self, work: Work, partial: Partial | None, events: JobEvents | None) -> None:
        if work in self._running:
            self._running.remove(work)
        if events is not None:
            self.uplink.add_events(events)
        job = self._jobs.get(work.job.id)
        if job is not None and work in job.work:
            job.work.remove(work)
            if not self._queued and (chunks := [item.chunks for item in job.work if item.release_at < math.inf]):
                self._commands.append(ReleaseChunks(work.job.id, BitMap().union(*chunks)))
            if partial is not None and partial.coverage.issubset(work.chunks) and not job.has_outputs(partial.coverage):
                job.unclaimed.append(partial)
                if job.work and _can_defer_report(work, partial):
                    self._has_deferred_report = True
                    return
        self._is_report_due = True

    def finish_release(self, job_id: str, chunks: BitMap) -> None:
        for work in self._running:
            if work.job.id == job_id and work.chunks.intersect(chunks):
                work.chunks, work.release_at = work.chunks - chunks, math.inf
                self._is_report_due = True

    def finish_merge(self, merge: Merge, partial: Partial) -> None:
        if job := self._jobs.get(merge.job_id):
            job.buffer.finish_merge(merge, partial)

    def fail_merge(self, merge: Merge, failure: ChunkFailure) -> None:
        if job := self._jobs.get(merge.job_id):
            self._discard_chunks(job, merge.coverage)
            self.uplink.add_events(JobEvents(merge.job_id, failures=[failure]))

    def finish_delivery(self, merge: Merge) -> None:
        job = self._jobs[merge.job_id]
        job.deliveries.remove(merge)
        # The sub-master needs to know at once only if it can then give another credit.
        self._is_report_due |= merge.byte_count >= SMALL_PARTIAL_BYTES or bool(job.buffer.coverage or job.unclaimed)

    def has_partial(self, job_id: str, chunks: BitMap) -> bool:
        job = self._jobs.get(job_id)
        return job is not None and job.buffer.coverage == chunks

    def hand_over_partial(self, job_id: str) -> Merge | None:
        """Give up the job's merged outputs for another worker to deliver. Return None while a merge is running."""
        self._is_report_due = True
        return self._jobs[job_id].buffer.take_all()

    def tick(self, now: float, is_stalled: bool) -> None:
        """`is_stalled` says that the worker itself did not run, so the silence is not the sub-master's."""
        if self._attach_deadline is None:
            self._attach_deadline = now + FIRST_ATTACH_TIMEOUT_SECONDS
        elif is_stalled:
            self._attach_deadline = max(self._attach_deadline, now + SILENCE_TIMEOUT_SECONDS)
        if now >= self._drain_deadline or (self._drain_deadline < math.inf and not self._has_chunks()):
            self._attach(0, now)
        elif now >= self._attach_deadline:
            self._attach((self._submaster_index + 1) % len(self._submaster_addresses), now)
        self._is_report_due |= now - self.uplink.reported_at >= HEARTBEAT_SECONDS
        self._is_report_due |= self._has_deferred_report and self._has_open_pull
        self._commands += [ReleaseChunks(work.job.id, work.chunks) for work in self._running if now >= work.release_at]
        if self._submaster_index != 0 and now - self._probed_at >= HEARTBEAT_SECONDS:
            self._probed_at = now
            self._commands.append(Send(self._submaster_addresses[0], Probe(self._address)))

    def take_commands(self, now: float) -> list[Command]:
        commands, self._commands = self._commands, []
        address = self._submaster_addresses[self._submaster_index]
        while self._queued and len(self._running) < self._slot_count and now < self.uplink.lease_deadline:
            self._running.append(work := self._queued.pop(0))
            commands.append(work)
            if isinstance(work.source, Assignment) and work.source.is_provisional:
                work.release_at = now + PROVISIONAL_PACKET_SECONDS
        for job in self._jobs.values():
            if job.buffer.has_credit and (merge := job.buffer.take_all()):
                job.deliveries.append(merge)
                commands.append(Deliver(merge, address))
            elif merge := job.buffer.start_merge():
                commands.append(merge)
        if self._is_report_due or (self._has_deferred_report and self._needs_pull()):
            self._is_report_due = self._has_deferred_report = False
            self._has_open_pull = len(self._running) < self._slot_count
            job_reports = {job_id: job.build_job_report() for job_id, job in self._jobs.items()}
            job_reports = {
                job_id: job_report
                for job_id, job_report in job_reports.items()
                if job_report.working or job_report.finished
            }
            self._jobs = {job_id: self._jobs[job_id] for job_id in job_reports}
            report = self.uplink.build_report(job_reports, len(self._running), now)
            report.partials = {key: content for key, job in self._jobs.items() if (content := job.encode_attachment())}
            commands.append(Send(address, report))
        return commands

    def _has_chunks(self) -> bool:
        job_reports = (job.build_job_report() for job in self._jobs.values())
        return any(job_report.working or job_report.finished for job_report in job_reports)

    def _needs_pull(self) -> bool:
        return not self._has_open_pull and len(self._queued) < math.ceil(self._slot_count / 4)

    def _attach(self, submaster_index: int, now: float) -> None:
        self._submaster_index = submaster_index
        self._attach_deadline = now + NEXT_ATTACH_TIMEOUT_SECONDS
        self._drain_deadline = math.inf
        self._is_report_due = True

    def _apply_job_directive(self, job: _WorkerJob, job_directive: JobDirective) -> None:
        if job_directive.revoked:
            self._discard_chunks(job, job_directive.revoked)
        if job_directive.accepted:
            job.unclaimed = [
                partial for partial in job.unclaimed if not partial.coverage.issubset(job_directive.accepted)
            ]
        if job_directive.claimed:
            for partial in job.unclaimed:
                if partial.coverage.issubset(job_directive.claimed):
                    job.buffer.add_partial(partial)
                    self._is_report_due |= not (job.work or job_directive.assignments or job_directive.has_credit)
            job.unclaimed = [
                partial for partial in job.unclaimed if not partial.coverage.issubset(job_directive.claimed)
            ]
        if job_directive.has_credit:
            job.buffer.grant_credit()
        if job_directive.collection is not None:
            job.work.append(Work(job.spec, job_directive.collection.chunks, job_directive.collection))
            self._commands.append(job.work[-1])
        if self._drain_deadline == math.inf:
            for assignment in job_directive.assignments:
                self._has_open_pull = False
                job.work.append(Work(job.spec, BitMap(chunk.index for chunk in assignment.chunks), assignment))
                self._queued.insert(0 if assignment.is_urgent else len(self._queued), job.work[-1])
                if assignment.is_urgent and len(self._running) == self._slot_count:
                    self._commands.append(ShortenPacket())

    def _discard_chunks(self, job: _WorkerJob, chunks: BitMap) -> None:
        """Drop every packet and partial that overlaps `chunks`, apart from a partial that is being delivered."""
        overlapping = [work for work in job.work if work.chunks.intersect(chunks)]
        for work in overlapping:
            job.work.remove(work)
            if work in self._queued:
                self._queued.remove(work)
            else:
                self._commands.append(CancelWork(work))
        unclaimed = [partial for partial in job.unclaimed if not partial.coverage.intersect(chunks)]
        if job.buffer.discard_overlapping(chunks) or overlapping or len(unclaimed) < len(job.unclaimed):
            self._is_report_due = True
        job.unclaimed = unclaimed
