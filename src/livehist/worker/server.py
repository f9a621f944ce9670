"""Performs the I/O that the worker's state machine asks for."""

import asyncio
import functools
import logging
import math
import secrets
import time
from collections.abc import Callable
from contextlib import suppress

from livehist import metrics
from livehist.control.cluster_identity import IdentityFile
from livehist.control.commands import Send
from livehist.control.job_errors import build_job_failure, isolate_job_errors
from livehist.control.parent import MAX_TICK_GAP_SECONDS
from livehist.control.relay import ArtifactCache
from livehist.control.ticker import call_periodically
from livehist.environment.profile import describe_mismatch, encode_profile
from livehist.errors import AuthenticationError, LivehistError, UnavailableError
from livehist.file_service.derived_service import FileServer
from livehist.file_service.index_mirror import IndexMirror
from livehist.model.catalog_messages import FileRead
from livehist.model.client_messages import DrainNode, DrainProgress
from livehist.model.control_messages import Directive, Probe, ProbeReply, Report
from livehist.model.derived import is_derived_root
from livehist.model.derived_messages import RecomputeChunk
from livehist.model.files import AccessRule
from livehist.model.job_directives import Assignment
from livehist.model.job_events import JobEvents
from livehist.model.members import Member
from livehist.model.message import Message
from livehist.model.queries import LogRecord
from livehist.outputs.partial import warm_up
from livehist.scheduling.chunk_queue import ChunkQueue, Run
from livehist.scheduling.slots import (
    CancelRun,
    PrefetchChunks,
    PrepareEnvironment,
    ResumeRun,
    StartRun,
    SuspendRun,
    TruncateRun,
)
from livehist.tasks import TaskSet, get_time, run_all
from livehist.timeline.recorder import Recorder
from livehist.transport.interface import Network, Reply, Request
from livehist.worker.executors.interface import Executors, FetchArtifacts, RunForecast, RunResult
from livehist.worker.held_outputs import FetchPartial
from livehist.worker.machine import WorkerMachine
from livehist.worker.output_server import OutputRequest, OutputServer
from livehist.worker.serving_gate import ServingGate

TICK_SECONDS = 0.1
PREFETCH_TIMEOUT_SECONDS = 1.0  # The chunks then start, so that a stalled read becomes overdue.
ROUND_GAP_SECONDS = 1.0  # Enough to send the last shard.
ARTIFACT_CACHE_BYTES = 32 * 1024**2

logger = logging.getLogger(__name__)


class WorkerServer:
    def __init__(
        self,
        *,
        name: str,
        site: str,
        address: str,
        submaster_addresses: list[str],
        slot_count: int,
        profile: dict[str, str],
        network: Network,
        file_service: FileServer,
        create_executors: Callable[[FetchArtifacts], Executors],
        column_cache_bytes: int = 0,
        identity_file: IdentityFile | None = None,
        forbids_ptrace: bool = False,
        pool: str = "",
        index_mirror: IndexMirror | None = None,
        readers_by_root: dict[str, AccessRule] | None = None,
        is_disk_hung: Callable[[], bool] = bool,
        measure_cpu_slowdown: Callable[[], float] = lambda: 1.0,
        recorder: Recorder | None = None,
    ) -> None:
        member = Member(
            name=name,
            site=site,
            address=address,
            incarnation=secrets.token_hex(8),
            slot_count=slot_count,
            roots=tuple(root for root in file_service.root_names if not (pool and is_derived_root(root))),
            column_cache_bytes=column_cache_bytes,
            forbids_ptrace=forbids_ptrace,
            readers_by_root=readers_by_root or {},
            profile=encode_profile(profile),
            pool=pool,
        )
        self._machine = WorkerMachine(member, submaster_addresses)
        self._name, self._profile = name, member.profile
        self._index_mirror = index_mirror
        self._identity_file = identity_file or IdentityFile()
        self._measure_cpu_slowdown = measure_cpu_slowdown
        self._recorder = recorder or Recorder(slot_count)
        self._is_disk_hung = is_disk_hung
        self._network = network
        self._file_service = file_service
        self._serving_gate = ServingGate(self._machine.slots)
        self._executors = create_executors(
            ArtifactCache(network, self._machine.uplink, ARTIFACT_CACHE_BYTES).get_artifacts
        )
        self._tasks = TaskSet()
        self._outputs = OutputServer(self._machine.outputs, name, network, self._tasks, self._execute_commands)
        self._run_tasks: dict[Run, asyncio.Task[RunResult]] = {}
        self._shard_request_count, self._shard_served_at = 0, -math.inf
        self._unanswered_report: Report | None = None
        self._ticked_at, self._started_at, self._last_run_ended_at = 0.0, get_time(), -math.inf
        metrics.SLOTS.set(slot_count)

    def get_parent_address(self) -> str:
        return self._machine.uplink.parent_address

    def get_priority(self, job_id: str) -> float:
        return self._machine.slots.get_priority(job_id)

    def measure_detached_seconds(self) -> float:
        """Return for how long the worker has had no lease."""
        return max(0.0, get_time() - max(self._machine.uplink.lease_deadline, self._started_at))

    def is_at_home(self) -> bool:
        """Return whether the worker has a lease from the sub-master of its own site."""
        return self._machine.is_at_home(get_time())

    def add_fallback_addresses(self, addresses: list[str]) -> None:
        self._machine.add_fallback_addresses(addresses)

    def set_home_address(self, address: str) -> None:
        self._machine.set_home_address(address)

    def has_worked_since(self, time: float) -> bool:
        return self._last_run_ended_at >= time or self._machine.has_chunks()

    def has_chunks(self) -> bool:
        return self._machine.has_chunks()

    def drain_chunks(self, abandons_runs: bool) -> bool:
        """Give up the unstarted chunks. Return whether the sub-master has all outputs, and sends no more chunks."""
        self._machine.release_chunks(abandons_runs)
        is_drained = self._machine.drain_chunks()
        self._execute_commands()
        # An exit in the middle of a round would make all its workers repeat it.
        return is_drained and not self._shard_request_count and get_time() > self._shard_served_at + ROUND_GAP_SECONDS

    async def run(self) -> None:
        await asyncio.to_thread(warm_up)
        self._started_at = get_time()
        self._tasks.spawn(call_periodically(self._tick, TICK_SECONDS))
        await self._tasks.supervise()

    def handle_message(self, message: Message) -> None:
        now = get_time()
        match message:
            case Directive():
                parent_incarnation = self._machine.uplink.parent_incarnation
                self._machine.receive_directive(message, now)
                self._identity_file.adopt_directive(message, self._tasks)
                self._executors.end_jobs(message.ended_job_ids)
                if self._machine.uplink.parent_incarnation != parent_incarnation:
                    # Otherwise a query on an idle site waits for a TLS handshake with every worker.
                    self._tasks.spawn(self._network.open_connection(message.address))
                for address in message.source_addresses:
                    self._tasks.spawn(self._network.open_connection(address))
                report = self._unanswered_report
                if report is not None and message.acknowledged_sequence >= report.sequence:
                    metrics.PULL_SECONDS.observe(now - report.sent_at)
                    self._unanswered_report = None
            case ProbeReply(index=0):
                self._machine.receive_probe_reply(now)
            case ProbeReply(index):
                self._machine.receive_search_reply(index, now)
        self._execute_commands()
        # Cancelled packets stop first, so that a renewed lease cannot start one of their chunks.
        asyncio.get_running_loop().call_soon(self._executors.set_lease_deadline, self._machine.uplink.lease_deadline)

    async def handle_request(self, request: Request) -> Reply:
        if isinstance(request.message, OutputRequest):
            self._shard_request_count += 1
            try:
                return await self._outputs.handle_request(request.message)
            finally:
                self._shard_request_count, self._shard_served_at = self._shard_request_count - 1, get_time()
        if isinstance(request.message, DrainNode):
            return Reply(DrainProgress(self._machine.drain_chunks()))
        if isinstance(request.message, FileRead):
            await self._serving_gate.wait_for_turn(request.message.requester.scope, request.message.priority)
        if isinstance(call := request.message, RecomputeChunk) and describe_mismatch(self._profile, call.job.profile):
            raise UnavailableError(f"worker {self._name} has {describe_mismatch(self._profile, call.job.profile)}")
        return await self._file_service.handle_request(request)

    async def authenticate_user(self, token: str) -> str:
        raise AuthenticationError("this node is a worker; clients connect to a master")

    def _tick(self) -> None:
        now = get_time()
        for run in self._run_tasks:
            if run.packet.assignment.servers:  # Other reads end only at `chunk_timeout`, which a suspension stops.
                run.is_stalled = self._executors.measure_read_wait(run.id) > TICK_SECONDS
        for run in self._machine.slots.list_late_runs():
            if run.active_seconds > TICK_SECONDS:
                run.record_cpu_seconds(self._executors.measure_cpu_seconds(run.id))
        self._serving_gate.update_state(now)
        self._machine.set_disk_hung(self._is_disk_hung())
        self._machine.tick(now, is_stalled=now - self._ticked_at > MAX_TICK_GAP_SECONDS)
        self._ticked_at = now
        self._execute_commands()
        metrics.BUSY_SLOTS.set(len(self._machine.slots.active_runs))

    def _execute_commands(self) -> None:
        call_soon = asyncio.get_running_loop().call_soon  # A run exists for the executors once its task has started.
        for command in self._machine.take_commands(get_time()):
            match command:
                case Send(address, message):
                    if isinstance(message, Report):
                        identity = self._identity_file.identity
                        message.cluster_id, message.term_token = identity.cluster_id, identity.term_token
                        message.cpu_slowdown = self._measure_cpu_slowdown()
                        message.read_seconds_per_byte = self._executors.read_times.seconds_per_byte
                        message.executor_job_ids = self._executors.list_job_ids()
                        self._recorder.annotate_report(message)
                        self._unanswered_report = self._unanswered_report or message
                    elif isinstance(message, Probe):
                        message.cluster_id = self._identity_file.identity.cluster_id
                    self._network.send(address, message)
                case StartRun(run):
                    self._recorder.start_run(run.id, run.queue.spec.id, run.chunks, run.packet.assignment.servers)
                    task = self._run_tasks[run] = self._tasks.spawn(self._execute_run(run))
                    task.add_done_callback(functools.partial(self._finish_run, run))
                case CancelRun(run):
                    self._run_tasks[run].cancel()
                case SuspendRun(run):
                    call_soon(self._executors.suspend_run, run.id)
                case ResumeRun(run):
                    call_soon(self._resume_run, run)
                case TruncateRun(run):
                    call_soon(self._truncate_run, run)
                case PrepareEnvironment(queue):
                    self._tasks.spawn(self._prepare_environment(queue))
                case PrefetchChunks():
                    self._tasks.spawn(self._prefetch_chunks(command))
                case FetchPartial():
                    self._tasks.spawn(self._fetch_partial(command))
                case _:
                    self._outputs.execute_command(command)

    async def _execute_run(self, run: Run) -> RunResult:
        job = run.queue.spec
        if mismatch := describe_mismatch(self._profile, job.profile):
            await asyncio.sleep(TICK_SECONDS)
            return RunResult(printed_text=f"this worker has {mismatch}\n")
        try:
            if self._index_mirror is not None:
                await self._index_mirror.fetch_indexes(run.chunks)
            servers, may_hold = run.packet.assignment.servers, bool(run.queue.queued)
            forecast = RunForecast(
                run.estimate_seconds() / len(run.chunks),
                next(iter(run.packet.chunks), None),
                lambda: run.queue.idle_slots_per_chunk,
                functools.partial(self._release_slot, run),
            )
            return await self._executors.execute_run(job, run.chunks, servers, run.id, forecast, may_hold)
        except LivehistError as error:
            logger.warning("%d chunks of job %s will be issued again: %s", len(run.chunks), job.id, error)
            await asyncio.sleep(TICK_SECONDS)
            return RunResult()
        except OSError as error:  # The node is at fault.
            await asyncio.sleep(TICK_SECONDS)
            return RunResult(printed_text=f"cannot run an executor: {error}\n")
        except Exception as error:
            return RunResult(failures=[build_job_failure(job.id, error)])

    def _resume_run(self, run: Run) -> None:
        if not run.is_storing:  # It may have released its slot since the command.
            self._executors.resume_run(run.id)

    def _release_slot(self, run: Run) -> bool:
        if is_released := self._machine.slots.start_storing(run, get_time()):
            self._execute_commands()
        return is_released

    def _finish_run(self, run: Run, task: asyncio.Task[RunResult]) -> None:
        del self._run_tasks[run]
        self._last_run_ended_at = get_time()
        result = RunResult() if task.cancelled() else task.result()
        partial = result.partial or result.held
        self._recorder.finish_run(run.id, partial.coverage if partial else None, run.active_seconds)
        events = self._build_events(run.queue.spec.id, run.packet.assignment, result)
        with isolate_job_errors(events.job_id, self._machine.fail_job):
            if result.division is not None:
                unstarted = run.indexes - result.list_attempted_chunks()
                self._machine.divide_chunk(run, result.division, unstarted, events)
            self._machine.finish_run(run, partial, events, get_time())
        self._execute_commands()

    async def _fetch_partial(self, command: FetchPartial) -> None:
        outputs = None
        with isolate_job_errors(command.job_id, self._machine.fail_job):
            outputs = await command.partial.fetch_outputs()
        self._machine.held.finish_fetch(command, outputs)
        self._execute_commands()

    def _truncate_run(self, run: Run) -> None:
        self._machine.finish_truncation(run, self._executors.truncate_run(run.id))
        self._execute_commands()

    async def _prepare_environment(self, queue: ChunkQueue) -> None:
        with isolate_job_errors(queue.spec.id, self._machine.fail_job):
            await self._executors.prepare_environment(queue.spec)
        self._machine.slots.finish_preparation(queue)
        self._execute_commands()

    async def _prefetch_chunks(self, command: PrefetchChunks) -> None:
        job, servers = command.queue.spec, command.packet.assignment.servers
        with isolate_job_errors(job.id, self._machine.fail_job), suppress(OSError):  # Includes `TimeoutError`.
            async with asyncio.timeout(PREFETCH_TIMEOUT_SECONDS):
                if self._index_mirror is not None:
                    await self._index_mirror.fetch_indexes(command.chunks)
                await run_all(self._executors.prefetch_chunk(job, chunk, servers) for chunk in command.chunks)
        command.packet.is_ready = True
        self._execute_commands()

    def _build_events(self, job_id: str, assignment: Assignment, result: RunResult) -> JobEvents:
        usage = result.usage
        if assignment.is_cross_site:
            usage.node_bytes, usage.remote_bytes = 0, usage.node_bytes
        elif assignment.servers:
            usage.node_bytes, usage.site_bytes = 0, usage.node_bytes
        usage.speculative_chunk_count = usage.chunk_count * assignment.is_speculative
        metrics.CHUNKS.inc(usage.chunk_count)
        for failure in result.failures:
            metrics.CHUNK_FAILURES.labels(failure.kind).inc()
        texts = [result.printed_text, *(failure.message for failure in result.failures)]
        logs = [LogRecord(time.time(), self._name, text) for text in texts if text]
        # A packet that has text but no attempted chunk failed to get its code or an executor.
        startup_error = None if usage.chunk_count or result.failures or result.division else result.printed_text.strip()
        return JobEvents(
            job_id,
            usage=usage,
            failures=result.failures,
            logs=logs,
            startup_error=startup_error,
            waiting_seconds=result.waiting_seconds,
            profile=result.profile,
        )
