"""Performs the I/O that the worker's state machine asks for."""

import asyncio
import functools
import logging
import secrets
import time
from collections.abc import Callable

from pyroaring import BitMap

from livehist import metrics
from livehist.control.commands import Merge, Send
from livehist.control.parent import MAX_TICK_GAP_SECONDS
from livehist.control.relay import CALL_TIMEOUT_SECONDS, ArtifactCache, accept_profile, perform_merge
from livehist.control.ticker import call_periodically
from livehist.errors import AuthenticationError, LivehistError, NotFoundError
from livehist.file_service.service import FileService
from livehist.model.control_messages import Assignment, Capacity, Collection, Directive, JobEvents, ProbeReply, Report
from livehist.model.message import Message
from livehist.model.node_messages import DeliverPartial, TakePartial
from livehist.model.queries import LogRecord
from livehist.outputs.partial import Partial, warm_up
from livehist.tasks import TaskSet, get_time, run_in_thread_if_large
from livehist.transport.interface import Network, Reply, Request
from livehist.worker.executors.interface import Executors, FetchArtifacts, PacketResult
from livehist.worker.machine import CancelWork, Deliver, ReleaseChunks, ShortenPacket, Work, WorkerMachine

TICK_SECONDS = 0.1
ARTIFACT_CACHE_BYTES = 32 * 1024**2
DELIVERY_ATTEMPT_COUNT = 2
MERGE_POLL_SECONDS = 0.005

WorkResult = tuple[Partial | None, JobEvents | None]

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
        file_service: FileService,
        create_executors: Callable[[FetchArtifacts], Executors],
    ) -> None:
        capacity = Capacity(site, {name: slot_count}, {root: [address] for root in file_service.root_names})
        self._machine = WorkerMachine(name, address, secrets.token_hex(8), submaster_addresses, capacity)
        self._name = name
        self._profile = profile
        self._network = network
        self._file_service = file_service
        self._executors = create_executors(
            ArtifactCache(network, self._machine.uplink, ARTIFACT_CACHE_BYTES).get_artifacts
        )
        self._tasks = TaskSet()
        self._work_tasks: dict[Work, asyncio.Task[WorkResult]] = {}
        self._unanswered_report: Report | None = None
        self._ticked_at = 0.0
        metrics.SLOTS.set(slot_count)

    async def run(self) -> None:
        await asyncio.to_thread(warm_up)
        self._tasks.spawn(call_periodically(self._tick, TICK_SECONDS))
        await self._tasks.supervise()

    def handle_message(self, message: Message) -> None:
        now = get_time()
        match message:
            case Directive() if accept_profile(message, self._profile, self._tasks):
                parent_incarnation = self._machine.uplink.parent_incarnation
                self._machine.receive_directive(message, now)
                self._executors.end_jobs(message.ended_job_ids)
                if self._machine.uplink.parent_incarnation != parent_incarnation:
                    # Otherwise a query on an idle site waits for a TLS handshake with every worker.
                    self._tasks.spawn(self._network.pin_connection(message.address))
                report = self._unanswered_report
                if report is not None and message.acknowledged_sequence >= report.sequence:
                    metrics.PULL_SECONDS.observe(now - report.sent_at)
                    self._unanswered_report = None
            case ProbeReply():
                self._machine.receive_probe_reply(now)
        self._execute_commands()
        # Cancelled packets stop first, so that a renewed lease cannot start one of their chunks.
        asyncio.get_running_loop().call_soon(self._executors.set_lease_deadline, self._machine.uplink.lease_deadline)

    async def handle_request(self, request: Request) -> Reply:
        if isinstance(request.message, TakePartial):
            return await self._hand_over_partial(request.message.job_id, request.message.chunks)
        return await self._file_service.handle_request(request)

    async def authenticate_user(self, token: str) -> str:
        raise AuthenticationError("this node is a worker; clients connect to a master")

    def _tick(self) -> None:
        now = get_time()
        self._machine.tick(now, is_stalled=now - self._ticked_at > MAX_TICK_GAP_SECONDS)
        self._ticked_at = now
        self._execute_commands()
        metrics.BUSY_SLOTS.set(self._machine.busy_slot_count)

    def _execute_commands(self) -> None:
        for command in self._machine.take_commands(get_time()):
            match command:
                case Send(address, message):
                    if isinstance(message, Report):
                        message.executor_job_ids = self._executors.list_job_ids()
                        self._unanswered_report = self._unanswered_report or message
                    self._network.send(address, message)
                case Work():
                    task = self._work_tasks[command] = self._tasks.spawn(self._perform_work(command))
                    task.add_done_callback(functools.partial(self._finish_work, command))
                case CancelWork(work):
                    self._work_tasks[work].cancel()
                case ShortenPacket():
                    self._executors.shorten_packet()
                case ReleaseChunks(job_id, chunks):
                    if released := self._executors.release_chunks(job_id, chunks):
                        self._machine.finish_release(job_id, released)
                        asyncio.get_running_loop().call_soon(self._execute_commands)
                case Merge():
                    self._tasks.spawn(self._merge_partials(command))
                case Deliver(merge, address):
                    self._tasks.spawn(self._deliver_partial(merge, address))

    async def _perform_work(self, work: Work) -> WorkResult:
        try:
            if isinstance(work.source, Collection):
                message = TakePartial(work.job.id, work.chunks)
                response = await self._network.call(work.source.address, message, timeout=CALL_TIMEOUT_SECONDS)
                return await run_in_thread_if_large(len(response.payload), Partial.decode, response.payload), None
            result = await self._executors.run_packet(work.job, work.source.chunks, work.source.servers)
            return result.partial, self._build_events(work.job.id, work.source, result)
        except LivehistError as error:
            logger.warning("%d chunks of job %s will be issued again: %s", len(work.chunks), work.job.id, error)
            await asyncio.sleep(TICK_SECONDS)
            return None, None

    def _finish_work(self, work: Work, task: asyncio.Task[WorkResult]) -> None:
        del self._work_tasks[work]
        partial, events = (None, None) if task.cancelled() or task.exception() else task.result()
        self._machine.finish_work(work, partial, events)
        self._execute_commands()

    def _build_events(self, job_id: str, assignment: Assignment, result: PacketResult) -> JobEvents:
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
        startup_error = None if usage.chunk_count or result.failures else result.printed_text.strip()
        return JobEvents(job_id, usage=usage, failures=result.failures, logs=logs, startup_error=startup_error)

    async def _merge_partials(self, merge: Merge) -> None:
        if (partial := await perform_merge(self._machine, merge)) is not None:
            self._machine.finish_merge(merge, partial)
        self._execute_commands()

    async def _deliver_partial(self, merge: Merge, address: str) -> None:
        """If the delivery fails, the partial is dropped, and the sub-master issues its chunks again."""
        if (partial := await perform_merge(self._machine, merge)) is not None:
            content = await run_in_thread_if_large(partial.byte_count, partial.encode)
            del partial
            message = DeliverPartial(merge.job_id, self._name)
            for _ in range(DELIVERY_ATTEMPT_COUNT):
                try:
                    await self._network.call(address, message, content, timeout=CALL_TIMEOUT_SECONDS)
                    break
                except LivehistError as error:
                    logger.info("delivery for job %s to %s failed: %s", merge.job_id, address, error)
        self._machine.finish_delivery(merge)
        self._execute_commands()

    async def _hand_over_partial(self, job_id: str, chunks: BitMap) -> Reply:
        while self._machine.has_partial(job_id, chunks):
            if (merge := self._machine.hand_over_partial(job_id)) is None:
                await asyncio.sleep(MERGE_POLL_SECONDS)
            elif (partial := await perform_merge(self._machine, merge)) is not None:
                return Reply(payload=await run_in_thread_if_large(partial.byte_count, partial.encode))
        raise NotFoundError(f"worker {self._name} has no partial of job {job_id} with the requested coverage")
