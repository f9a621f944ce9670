"""The worker's state machine. It performs no I/O: inputs are method calls, outputs come from `take_commands`."""

import math
from dataclasses import dataclass

from pyroaring import BitMap

from livehist.control.commands import Send
from livehist.control.credits import SMALL_PARTIAL_BYTES
from livehist.control.parent import SILENCE_TIMEOUT_SECONDS
from livehist.control.uplink import Uplink
from livehist.model.control_messages import (
    Assignment,
    Capacity,
    Directive,
    JobDirective,
    JobEvents,
    Probe,
)
from livehist.model.queries import Job
from livehist.outputs.partial import Partial
from livehist.worker.output_machine import OutputCommand, OutputMachine

HEARTBEAT_SECONDS = 0.6
PROVISIONAL_PACKET_SECONDS = 0.25
FIRST_ATTACH_TIMEOUT_SECONDS = 20.0  # The site's own sub-master may still be starting.
NEXT_ATTACH_TIMEOUT_SECONDS = 1.5
DRAIN_TIMEOUT_SECONDS = 10.0


@dataclass(slots=True, eq=False)
class Work:
    """Run a packet, and call `finish_work`."""

    job: Job
    chunks: BitMap
    source: Assignment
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


Command = Send | Work | CancelWork | ShortenPacket | ReleaseChunks | OutputCommand


class _WorkerJob:
    def __init__(self, spec: Job) -> None:
        self.spec = spec
        self.work: list[Work] = []

    def compute_working_chunks(self) -> BitMap:
        return BitMap().union(*(work.chunks for work in self.work))


def _can_defer_report(work: Work, partial: Partial) -> bool:
    """Return whether the packet may share a report with later ones."""
    is_ordinary = not (work.source.is_urgent or work.source.is_speculative)
    return is_ordinary and partial.coverage == work.chunks and partial.byte_count < SMALL_PARTIAL_BYTES


class WorkerMachine:
    """`submaster_addresses` begins with the sub-master of the worker's own site."""

    def __init__(
        self, name: str, address: str, incarnation: str, submaster_addresses: list[str], capacity: Capacity
    ) -> None:
        self.uplink = Uplink(name, address, incarnation, capacity)
        self.outputs = OutputMachine(self.uplink)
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
            self.outputs.end_job(job_id)
            if job := self._jobs.get(job_id):
                self._discard_chunks(job, job.compute_working_chunks())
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
            if partial is not None and partial.coverage.issubset(work.chunks):
                is_kept = self.outputs.add_partial(work.job.id, partial)
                if is_kept and job.work and _can_defer_report(work, partial):
                    self._has_deferred_report = True
                    return
        self._is_report_due = True

    def finish_release(self, job_id: str, chunks: BitMap) -> None:
        for work in self._running:
            if work.job.id == job_id and work.chunks.intersect(chunks):
                work.chunks, work.release_at = work.chunks - chunks, math.inf
                self._is_report_due = True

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
            if work.source.is_provisional:
                work.release_at = now + PROVISIONAL_PACKET_SECONDS
        commands += self.outputs.take_commands(address)
        if self._is_report_due or self.outputs.is_report_due or (self._has_deferred_report and self._needs_pull()):
            self._is_report_due = self._has_deferred_report = False
            self._has_open_pull = len(self._running) < self._slot_count
            working_by_job = {job_id: job.compute_working_chunks() for job_id, job in self._jobs.items()}
            job_reports = self.outputs.build_job_reports(working_by_job)
            self._jobs = {job_id: self._jobs[job_id] for job_id in job_reports}
            report = self.uplink.build_report(job_reports, len(self._running), now)
            report.partials = self.outputs.encode_attachments(job_reports)
            commands.append(Send(address, report))
        return commands

    def _has_chunks(self) -> bool:
        return any(job.work for job in self._jobs.values()) or self.outputs.has_chunks()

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
        self.outputs.apply_job_directive(job.spec.id, job_directive, bool(job.work or job_directive.assignments))
        if self._drain_deadline == math.inf:
            for assignment in job_directive.assignments:
                self._has_open_pull = False
                job.work.append(Work(job.spec, BitMap(chunk.index for chunk in assignment.chunks), assignment))
                self._queued.insert(0 if assignment.is_urgent else len(self._queued), job.work[-1])
                if assignment.is_urgent and len(self._running) == self._slot_count:
                    self._commands.append(ShortenPacket())

    def _discard_chunks(self, job: _WorkerJob, chunks: BitMap) -> None:
        """Drop every packet that overlaps `chunks`."""
        overlapping = [work for work in job.work if work.chunks.intersect(chunks)]
        for work in overlapping:
            job.work.remove(work)
            if work in self._queued:
                self._queued.remove(work)
            else:
                self._commands.append(CancelWork(work))
        self._is_report_due |= bool(overlapping)
