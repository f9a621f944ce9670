"""The worker's state machine. It performs no I/O: inputs are method calls, outputs come from `take_commands`."""

import logging
import math

from msgspec.structs import replace
from pyroaring import BitMap

from livehist.control.commands import Send
from livehist.control.flushing import SMALL_PARTIAL_BYTES
from livehist.control.job_errors import build_job_failure, isolate_job_errors
from livehist.control.parent import DRAIN_TIMEOUT_SECONDS, SILENCE_TIMEOUT_SECONDS, STARVED_GRACE_SECONDS
from livehist.control.uplink import Uplink
from livehist.model.control_messages import Directive, Probe, Report
from livehist.model.job_directives import JobDirective
from livehist.model.job_events import JobEvents
from livehist.model.job_reports import JobReport
from livehist.model.members import Member
from livehist.model.subchunks import ChunkDivision
from livehist.outputs.partial import Partial
from livehist.scheduling.chunk_queue import ChunkQueue, Run
from livehist.scheduling.constants import LONG_JOB_PRIORITY
from livehist.scheduling.slots import SlotCommand, SlotScheduler
from livehist.worker.executors.interface import HeldPartial
from livehist.worker.held_outputs import FetchPartial, HeldOutputs
from livehist.worker.output_machine import OutputCommand, OutputMachine
from livehist.worker.submaster_search import SubmasterSearch

HEARTBEAT_SECONDS = 0.6
PROGRESS_SECONDS = 2.5 * HEARTBEAT_SECONDS  # Between the reports of a long job's mere progress, among many jobs.
MAX_PROMPT_JOB_COUNT = 2
FIRST_ATTACH_TIMEOUT_SECONDS = 20.0  # The site's own sub-master may still be starting.
NEXT_ATTACH_TIMEOUT_SECONDS = 1.5

Command = Send | SlotCommand | FetchPartial | OutputCommand

logger = logging.getLogger(__name__)


class WorkerMachine:
    """`submaster_addresses` begins with the sub-master of the worker's own site."""

    def __init__(self, member: Member, submaster_addresses: list[str]) -> None:
        self.uplink = Uplink(member.name, member)
        self.outputs = OutputMachine(self.uplink)
        self.held = HeldOutputs(self.outputs)
        self.slots = SlotScheduler(member.name, member.slot_count)
        self._member = member
        self._submaster_addresses = submaster_addresses.copy()
        self._submaster_index = 0
        self._attach_deadline: float | None = None
        # A starved worker that changed sites would get new readers with empty caches, and be starved there too.
        self._grace_seconds = 0.0
        self._drain_deadline = math.inf  # Finite while the worker prepares to return to its own sub-master.
        self._search: SubmasterSearch | None = None  # While directives bring no lease.
        self._queues: dict[str, ChunkQueue] = {}  # By job ID.
        self._has_reported_free_slot = False  # Since the last packet.
        self._commands: list[Command] = []
        self._is_report_due = False
        self._has_deferred_report = False
        self._report_interval = 0.0
        self._probed_at = -math.inf
        self._is_disk_hung = False
        self._covered_times: dict[str, float] = {}  # By job ID: the time of the last report that covered it.

    def receive_directive(self, directive: Directive, now: float) -> None:
        if not self.uplink.accept_directive(directive, now):
            return
        if not directive.needs_capacity:
            self._grace_seconds = STARVED_GRACE_SECONDS * directive.is_starved
        self._attach_deadline = now + SILENCE_TIMEOUT_SECONDS + self._grace_seconds
        if now < self.uplink.lease_deadline + self._grace_seconds:
            self._search = None
        elif self._search is None:
            indexes = [index for index in range(1, len(self._submaster_addresses)) if index != self._submaster_index]
            self._search = SubmasterSearch(indexes, now - self._grace_seconds)
        self._report_interval = directive.report_interval
        self._is_report_due |= self.uplink.needs_snapshot
        for job_id in directive.ended_job_ids:
            self._discard_job(job_id)
        for job_id, job_directive in directive.job_directives.items():
            if job_id not in self._queues and job_directive.job is not None:
                self._queues[job_id] = ChunkQueue(job_directive.job)
            if queue := self._queues.get(job_id):
                queue.priority = directive.priorities.get(job_id, queue.priority)
                with isolate_job_errors(job_id, self.fail_job):
                    self._apply_job_directive(queue, job_directive, now)
            else:
                self._is_report_due |= bool(job_directive.assignments)
        self.slots.set_priorities(directive.priorities)
        self.set_disk_hung(self._is_disk_hung)

    def set_disk_hung(self, is_hung: bool) -> None:
        """Outputs that spill to a hung disk cannot be delivered, so the worker gives up its chunks and its slots."""
        if is_hung != self._is_disk_hung:
            self._is_disk_hung = is_hung
            self._publish_member()
        for job_id in self._queues if is_hung else ():
            self._discard_job(job_id)

    def fail_job(self, job_id: str, error: Exception) -> None:
        self.uplink.add_events(JobEvents(job_id, failures=[build_job_failure(job_id, error)]))
        self._is_report_due = True

    def receive_probe_reply(self, now: float) -> None:
        if self._submaster_index != 0 and self._drain_deadline == math.inf:
            self._drain_deadline = now + DRAIN_TIMEOUT_SECONDS
            self._publish_member()

    def receive_search_reply(self, index: int, now: float) -> None:
        if self._search is not None and self._search.confirm_candidate(index, now):
            timeouts = [queue.spec.options.unavailable_timeout for queue in self._queues.values()]
            if self._search.may_discard_chunks(timeouts, now):
                self._attach(index, now)

    def is_at_home(self, now: float) -> bool:
        return self._submaster_index == 0 and now < self.uplink.lease_deadline

    def add_fallback_addresses(self, addresses: list[str]) -> None:
        self._submaster_addresses += [item for item in addresses if item not in self._submaster_addresses]

    def set_home_address(self, address: str) -> None:
        self._submaster_addresses[0] = address
        self.uplink.needs_snapshot = True

    def drain_chunks(self) -> bool:
        """Offer no slots from now on. Return whether the sub-master knows that, and has all outputs."""
        if self._member.slot_count:
            self._member = replace(self._member, slot_count=0)
            self._publish_member()
        return self.uplink.is_acknowledged and not (self.uplink.needs_snapshot or self.has_chunks())

    def release_chunks(self, includes_running: bool) -> None:
        """Give the queued chunks back to the sub-master."""
        release = self.slots.discard_chunks if includes_running else self.slots.remove_queued_chunks
        for queue in self._queues.values():
            self._is_report_due |= release(queue, queue.compute_working_chunks())

    def finish_run(self, run: Run, partial: Partial | HeldPartial | None, events: JobEvents, now: float) -> None:
        """The sub-master issues the chunks of `run` again that are neither in `partial` nor have failed."""
        queue, job_id, is_added, is_complete = run.queue, run.queue.spec.id, False, False
        if run in queue.runs:  # Otherwise it was cancelled.
            self.slots.charge_queues(now)
            self.slots.remove_run(run)
            if partial is not None and partial.coverage.issubset(run.indexes):
                queue.record_result(run, partial, events)
                is_added = self.held.add_partial(job_id, partial)
                is_complete = is_added and len(partial.coverage) == len(run.chunks)
            if events.startup_error:
                self.slots.remove_queued_chunks(queue, queue.queued)
        if isinstance(partial, HeldPartial) and not is_added:
            partial.is_dropped = True
        self.uplink.add_events(events)
        # Runs share a report until the worker needs a packet.
        self._has_deferred_report = True
        is_large = queue.estimator.partial_bytes >= SMALL_PARTIAL_BYTES
        self._is_report_due |= is_large or not (
            is_complete and (queue.has_chunks or self._may_end_without_report(queue))
        )

    def divide_chunk(self, run: Run, division: ChunkDivision, unstarted: BitMap, events: JobEvents) -> None:
        """Call this before `finish_run` for a run that has ended at a chunk that is too large for one call."""
        if run in run.queue.runs and division.index in run.indexes:  # A truncation may have released it.
            run.queue.divide_chunk(run, division, unstarted, events)
            self._is_report_due = True

    def finish_truncation(self, run: Run, unstarted: BitMap) -> None:
        if unstarted and run in run.queue.runs:
            run.queue.return_chunks(run, unstarted)
            self._is_report_due = True

    def tick(self, now: float, is_stalled: bool) -> None:
        """`is_stalled` says that the worker itself did not run, so the silence is not the sub-master's."""
        if self._attach_deadline is None:
            self._attach_deadline = now + FIRST_ATTACH_TIMEOUT_SECONDS
        elif is_stalled:
            self._attach_deadline = max(self._attach_deadline, now + SILENCE_TIMEOUT_SECONDS)
        if now >= self._drain_deadline or (self._drain_deadline < math.inf and not self.has_chunks()):
            self._attach(0, now)
        elif now >= self._attach_deadline:
            self._attach((self._submaster_index + 1) % len(self._submaster_addresses), now)
        self._is_report_due |= self._is_heartbeat_due(now)
        self._is_report_due |= self._has_deferred_report and now - self.uplink.reported_at >= self._report_interval
        self.slots.tick(now)
        self.held.tick()
        if now - self._probed_at >= HEARTBEAT_SECONDS:
            if self._submaster_index != 0:
                self._send_probe(0, now)
            if self._search is not None and (index := self._search.select_candidate(now)) is not None:
                self._send_probe(index, now)

    def take_commands(self, now: float) -> list[Command]:
        commands, self._commands = self._commands, []
        address = self._submaster_addresses[self._submaster_index]
        commands += self.slots.take_commands(now < self.uplink.lease_deadline, now)
        self._is_report_due |= (
            self._has_deferred_report and self.slots.has_free_slot and not self._has_reported_free_slot
        )
        # With one report in flight per worker, a busy sub-master gets fewer and larger reports instead of a backlog.
        may_report = self.uplink.is_acknowledged or self.uplink.needs_snapshot or self._is_heartbeat_due(now)
        if may_report and (self._is_report_due or self.outputs.is_report_due):
            commands.append(Send(address, self._build_report(now)))
        commands += self.held.take_commands(lambda job_id: bool(self._queues[job_id].queued))
        commands += self.outputs.take_commands(address)  # A partial that is being merged cannot be attached.
        return commands

    def _build_report(self, now: float) -> Report:
        self._is_report_due = self._has_deferred_report = False
        busy_queues = {job_id: queue for job_id, queue in self._queues.items() if queue.has_chunks}
        working_by_job = {job_id: queue.compute_working_chunks() for job_id, queue in busy_queues.items()}
        job_reports = self.outputs.build_job_reports(working_by_job)
        attachable_reports = self.held.complete_job_reports(job_reports)
        for job_id, queue in busy_queues.items():
            job_reports[job_id].backlog = queue.build_backlog(now)
        aged_job_ids = self._select_aged_jobs(job_reports, now)
        for job_id, queue in self._queues.items():
            if job_id not in aged_job_ids and (queue.events.active_seconds or queue.events.waiting_seconds):
                self.uplink.add_events(queue.events)
                queue.events = JobEvents(job_id)
        self._queues = {job_id: self._queues[job_id] for job_id in job_reports}
        self._has_reported_free_slot = self.slots.has_free_slot
        if self._is_disk_hung:  # Only deliveries remain, and they may never end.
            return self.uplink.build_report({}, 0, now)
        covered = {job_id: item for job_id, item in job_reports.items() if job_id not in aged_job_ids}
        report = self.uplink.build_report(covered, len(self.slots.active_runs), now, aged_job_ids)
        report.partials = self.outputs.encode_attachments(attachable_reports)
        return report

    def _may_end_without_report(self, queue: ChunkQueue) -> bool:
        """A report covers every job, so among several, a long job's last run waits for the next periodic one."""
        return queue.priority < LONG_JOB_PRIORITY and sum(bool(item.queued) for item in self._queues.values()) > 1

    def _is_heartbeat_due(self, now: float) -> bool:
        return now - self.uplink.reported_at >= HEARTBEAT_SECONDS

    def _select_aged_jobs(self, job_reports: dict[str, JobReport], now: float) -> set[str]:
        """Return the jobs to omit: those whose runs have merely aged, except the stalest if it is a heartbeat old.

        Among many jobs, the mere progress of a long one is omitted too, since the sub-master's work is per job.
        """
        times = {key: self._covered_times[key] for key, item in job_reports.items() if self._has_only_aged(key, item)}
        if times and now - times[stalest := min(times, key=times.__getitem__)] >= HEARTBEAT_SECONDS:
            del times[stalest]
        for job_id, job_report in job_reports.items() if len(job_reports) > MAX_PROMPT_JOB_COUNT else ():
            covered_at = self._covered_times.get(job_id, -math.inf)
            if now < covered_at + PROGRESS_SECONDS and self._has_only_progressed(job_id, job_report):
                times[job_id] = covered_at
        self._covered_times = dict.fromkeys(job_reports, now) | times
        return set(times)

    def _has_only_aged(self, job_id: str, job_report: JobReport) -> bool:
        previous = self.uplink.get_job_report(job_id)
        if previous is None or previous.backlog is None or job_report.backlog is None:
            return False
        backlog = replace(previous.backlog, started_seconds=job_report.backlog.started_seconds)
        return replace(previous, backlog=backlog) == job_report

    def _has_only_progressed(self, job_id: str, job_report: JobReport) -> bool:
        """Return whether the sub-master would only confirm some more small outputs, and issue no packet."""
        previous, backlog = self.uplink.get_job_report(job_id), job_report.backlog
        if previous is None or previous.backlog is None or backlog is None:
            return False
        return (
            self._queues[job_id].priority < LONG_JOB_PRIORITY
            and 0 < job_report.ready_bytes < SMALL_PARTIAL_BYTES
            and 2 * len(backlog.queued) > len(previous.backlog.queued) > 0
            and not (backlog.overdue or backlog.waiting or previous.backlog.overdue or previous.backlog.waiting)
            and not (job_report.is_sending or previous.is_sending)
            and previous.finished.issubset(job_report.finished)
            and previous.working | previous.finished == job_report.working | job_report.finished
        )

    def has_chunks(self) -> bool:
        return any(queue.has_chunks for queue in self._queues.values()) or self.held.has_chunks()

    def _send_probe(self, index: int, now: float) -> None:
        self._probed_at = now
        self._commands.append(Send(self._submaster_addresses[index], Probe(self._member.address, index)))

    def _attach(self, submaster_index: int, now: float) -> None:
        logger.info("reporting to the sub-master at %s", self._submaster_addresses[submaster_index])
        self._submaster_index, self._search = submaster_index, None
        self._attach_deadline = now + NEXT_ATTACH_TIMEOUT_SECONDS + self._grace_seconds / 4
        self._drain_deadline = math.inf
        self._publish_member()

    def _publish_member(self) -> None:
        is_changing = self._drain_deadline < math.inf
        slot_count = 0 if is_changing or self._is_disk_hung else self._member.slot_count
        self.uplink.set_member(replace(self._member, slot_count=slot_count, is_changing_sites=is_changing))
        self.uplink.needs_snapshot = True  # The report may go to another sub-master.
        self._is_report_due = True

    def _discard_job(self, job_id: str) -> None:
        self.held.end_job(job_id)
        if queue := self._queues.get(job_id):
            self._is_report_due |= self.slots.discard_chunks(queue, queue.compute_working_chunks())

    def _apply_job_directive(self, queue: ChunkQueue, job_directive: JobDirective, now: float) -> None:
        if job_directive.estimate is not None:
            queue.estimator.set_prior(job_directive.estimate)
            queue.idle_slots_per_chunk = job_directive.idle_slots_per_chunk
        if job_directive.revoked:
            self._is_report_due |= self.slots.discard_chunks(queue, job_directive.revoked)
        if job_directive.recalled:
            self._is_report_due |= self.slots.remove_queued_chunks(queue, job_directive.recalled)
        for assignment in job_directive.assignments:
            self.slots.add_packet(queue, assignment, now)
            self._has_reported_free_slot = False
        self.held.apply_job_directive(queue.spec.id, job_directive, queue.has_chunks)
