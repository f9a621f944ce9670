"""A worker's executor processes."""

import asyncio
import functools
import logging
import math
import operator
import os
import resource
import shutil
import time
from collections import defaultdict
from collections.abc import Container, Coroutine, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from pyroaring import BitMap

from livehist.errors import InvalidRequestError, LivehistError, UnavailableError
from livehist.events.column_cache import ColumnCache
from livehist.executor import failures
from livehist.executor.protocol import RunPacket, TemplateSettings
from livehist.model.chunks import Chunk
from livehist.model.files import StorageRoot, is_url
from livehist.model.queries import ChunkFailure, FailureKind, Job
from livehist.system.memory import list_pids_by_group
from livehist.tasks import run_all
from livehist.transport.interface import Network
from livehist.worker.executors.bisection import Splits, run_with_bisection
from livehist.worker.executors.code_store import CodeKey, CodeStore
from livehist.worker.executors.interface import FetchArtifacts, PacketResult
from livehist.worker.executors.memory_budget import MemoryBudget, Termination
from livehist.worker.executors.node_memory import WorkerMemory
from livehist.worker.executors.processes import ExecutorProcess, TemplateProcess
from livehist.worker.executors.runs import Run
from livehist.worker.executors.spares import SpareExecutors
from livehist.worker.executors.supervision import PacketSupervisor
from livehist.worker.executors.transfer_limit import TransferLimit
from livehist.worker.reads.service import ReadService

logger = logging.getLogger(__name__)

T = TypeVar("T")

MAX_IDLE_SECONDS = 600.0
MAX_UNTRIMMED_SECONDS = 60.0
SPARE_DELAY_SECONDS = 1.0  # A spare is replaced only after this long without packets, so that it delays none.
SCAN_INTERVAL_SECONDS = 0.5
MIN_DEFAULT_SCRATCH_BYTES, MAX_DEFAULT_SCRATCH_BYTES = 64 << 20, 8 << 30
_RETRY_DELAY_SECONDS = 0.5


class _JobKey(NamedTuple):
    job_id: str
    code_key: CodeKey


def _build_job_key(job: Job) -> _JobKey:
    return _JobKey(job.id, (job.user, job.code))


@dataclass
class _MemoryHistory:
    """What a job's earlier packets on this node have needed."""

    expected_bytes: int = 0
    splits: Splits = field(default_factory=lambda: defaultdict(list))


class ExecutorPool:
    """Implements `Executors`. An executor serves one job, so none of its state outlives the query.

    `memory_limit_bytes` bounds what one executor allocates, and `scratch_limit_bytes` its temporary files. An executor
    that retains half of either is recycled. `node_memory_limit_bytes` bounds the whole worker. If the kernel cannot
    confine executors, only `trusted_users` may run analyses; None trusts everyone.
    """

    def __init__(
        self,
        fetch_artifacts: FetchArtifacts,
        *,
        node_name: str,
        slot_count: int,
        storage_roots: Sequence[StorageRoot],
        network: Network | None,
        scratch_directory: str | Path,
        hidden_paths: Sequence[str],
        memory_limit_bytes: int,
        node_memory_limit_bytes: int | None = None,
        scratch_limit_bytes: int | None = None,
        execution_log: Path | None = None,
        idle_executors_per_slot: int = 64,
        trusted_users: Container[str] | None = None,
        readable_paths: Sequence[str] = (),
        account_owner: str | None = None,
        column_cache: ColumnCache | None = None,
    ) -> None:
        self.isolation: str | None = None  # The mechanism that hides paths, known after `start`.
        self._trusted_users = trusted_users
        self._has_secrets = bool(hidden_paths)
        self._max_idle_count = idle_executors_per_slot * slot_count
        self._slot_count = slot_count
        self._roots = {root.name: _make_absolute(root) for root in storage_roots}
        self._reads = ReadService(self._roots, network, fetch_artifacts, slot_count, column_cache)
        code_root = Path(scratch_directory).resolve() / "code"
        self._code_store = CodeStore(code_root, fetch_artifacts)
        root_paths = [path for root in self._roots.values() for path in (root.location, root.index_directory)]
        self._memory = WorkerMemory(node_memory_limit_bytes, slot_count, self._evict_idle_executor)
        self._budget = MemoryBudget(self._memory, min(memory_limit_bytes, self._memory.max_executor_bytes))
        self._settings = TemplateSettings(
            node_name,
            hidden_paths=[*map(os.path.abspath, hidden_paths), str(code_root)],
            readable_paths=[path for path in (*root_paths, *readable_paths) if path is not None and not is_url(path)],
            memory_limit_bytes=self._budget.executor_limit_bytes,
            scratch_limit_bytes=scratch_limit_bytes or _compute_scratch_limit(code_root.parent, slot_count),
            execution_log=None if execution_log is None else os.path.abspath(execution_log),
            account_owner=account_owner,
        )
        self._template: TemplateProcess | None = None
        self._template_lock = asyncio.Lock()
        self._idle: dict[ExecutorProcess, _JobKey] = {}  # Least recently used first.
        self._spares = SpareExecutors(slot_count, self._discard_executor)
        self._transfer_limit = TransferLimit(slot_count)
        self._last_used_at = -math.inf
        self._unawaited_starts: dict[asyncio.Task[ExecutorProcess], _JobKey] = {}
        self._release_waiters: dict[asyncio.Future[None], _JobKey] = {}
        self._runs: list[Run] = []
        self._history_by_job_id: defaultdict[str, _MemoryHistory] = defaultdict(_MemoryHistory)
        self._lease_deadline = math.inf
        self._tasks: set[asyncio.Task[Any]] = set()

    async def start(self) -> None:
        """Return once the template and the spares are warm. The calling thread must outlive the pool."""
        # An executor takes five descriptors here, and the usual soft limit is 1,024.
        hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        for root in self._roots.values():
            if root.index_directory is not None:
                with suppress(OSError):  # Only an existing directory can be exposed to an executor.
                    os.makedirs(root.index_directory, exist_ok=True)
        if self._settings.execution_log is not None:
            os.makedirs(os.path.dirname(self._settings.execution_log), exist_ok=True)
        self._code_store.clear()
        self._reads.start()
        template = await self._get_template()
        await run_all(self._spares.add_executor(template) for _ in range(self._spares.missing_count))
        if self.isolation is None and self._has_secrets:
            logger.warning("this kernel permits neither mount namespaces nor Landlock: analyses can read node state")
        self._start_task(self._expire_idle_executors())
        self._start_task(self._scan_resources())
        self._start_task(self._replace_spares())

    async def close(self) -> None:
        self._spares.close()
        while self._idle:
            self._idle.popitem()[0].close()
        while tasks := [task for task in self._tasks if task.cancel()]:  # A cancelled fork starts a task to reap it.
            await asyncio.gather(*tasks, return_exceptions=True)
        await self._reads.close()
        if self._template is not None:
            await self._template.close()
        self._code_store.clear()

    def set_lease_deadline(self, deadline: float) -> None:
        self._lease_deadline = deadline
        self._update_executors()

    def list_job_ids(self) -> list[str]:
        return sorted({key.job_id for key in self._idle.values()}.union(self._history_by_job_id))

    def set_splits(self, job_id: str, splits: Mapping[int, list[int]]) -> None:
        """Split the job's chunks at these entries, whether or not they fit in memory."""
        self._history_by_job_id[job_id].splits.update(splits)

    def end_jobs(self, job_ids: Container[str]) -> None:
        for job_id in [job_id for job_id in self._history_by_job_id if job_id in job_ids]:
            del self._history_by_job_id[job_id]
        for executor in [executor for executor, key in self._idle.items() if key.job_id in job_ids]:
            del self._idle[executor]
            self._discard_executor(executor)

    def truncate_run(self, run_id: int) -> BitMap:
        return run.truncate_chunks() if (run := self._find_run(run_id)) else BitMap()

    def suspend_run(self, run_id: int) -> None:
        self._set_suspended(run_id, True)

    def resume_run(self, run_id: int) -> None:
        self._set_suspended(run_id, False)

    def measure_cpu_seconds(self, run_id: int) -> float:
        return run.measure_cpu_seconds() if (run := self._find_run(run_id)) else 0.0

    async def prefetch_chunk(self, job: Job, chunk: Chunk, servers: Mapping[str, str]) -> None:
        await self._reads.prefetch_chunk(job, chunk, servers)

    async def run_packet(
        self, job: Job, chunks: Sequence[Chunk], servers: Mapping[str, str], run_id: int = 0
    ) -> PacketResult:
        packet, unreadable = RunPacket(job, [], []), []
        for chunk in sorted(chunks, key=operator.attrgetter("rank")):  # See `OutputAccumulator`.
            try:
                packet.locations.append(self._reads.locate_file(chunk, servers))
                packet.chunks.append(chunk)
            except LivehistError as error:
                unreadable.append(failures.build_read_failure(chunk, error))
        result = await self.run_located_packet(packet, servers, run_id) if packet.chunks else PacketResult()
        result.failures += unreadable
        return result

    async def run_located_packet(
        self, packet: RunPacket, servers: Mapping[str, str] = {}, run_id: int = 0
    ) -> PacketResult:
        """Like `run_packet`, for files whose locations the caller has resolved."""
        self._reads.prefetch_packet(packet, servers)
        history = self._history_by_job_id[packet.job.id]
        self._runs.append(run := Run(run_id, packet, history.expected_bytes))
        try:
            run_ranges = functools.partial(self._run_ranges, run, servers)
            result = await run_with_bisection(packet.chunks, history.splits, run_ranges)
        finally:
            self._runs.remove(run)
            self._last_used_at = time.monotonic()
        history.expected_bytes = max(run.reservation.peak_bytes, history.expected_bytes // 2)
        run.record_times(result.usage)
        return result

    async def _run_ranges(
        self, run: Run, servers: Mapping[str, str], ranges: list[Chunk], part_index: int
    ) -> PacketResult:
        """Run `ranges` in one executor, and again in another after each eviction."""
        run.ranges = ranges.copy()
        while True:
            try:
                await self._wait_for_memory(run)
            except UnavailableError as error:
                return await _report_startup_error(ranges[0], error)
            with self._budget.hold_reservation(run.reservation):
                started_at = time.monotonic()
                try:
                    executor = await self._acquire_executor(_build_job_key(run.job))
                except (LivehistError, OSError) as error:
                    return await _report_startup_error(ranges[0], error)
                startup_seconds = time.monotonic() - started_at
                packet = run.build_packet(part_index)
                executor.read_handler = functools.partial(self._reads.serve_read, packet, servers)
                supervisor = PacketSupervisor(executor, packet, self._settings, self._transfer_limit)
                result = await self._supervise_packet(run, executor, supervisor)
            self._reads.predictor.record_names(run.job, result.column_names)
            is_evicted = supervisor.termination is Termination.EVICTED and result.partial is None
            has_died_idle = executor.packet_count > 1 and result.failures and executor.status.chunk_position < 0
            if not (is_evicted or has_died_idle):
                result.usage.startup_seconds += startup_seconds
                return result

    async def _wait_for_memory(self, run: Run) -> None:
        await run.wait_until_resumed()
        if not self._budget.can_admit(run.reservation):
            run.is_waiting_for_memory = True
            try:
                self._update_executors()
                await self._budget.wait_for_admission(run.reservation)
            finally:
                run.is_waiting_for_memory = False
                self._update_executors()

    async def _supervise_packet(
        self, run: Run, executor: ExecutorProcess, supervisor: PacketSupervisor
    ) -> PacketResult:
        if executor.is_trimmed or not executor.packet_count:
            executor.is_trimmed = False
            self._trim_idle_executors()
        is_reusable = False
        try:
            with run.attach_executor(executor):
                run.reservation.executor = supervisor
                self._budget.enforce_limits()
                self._update_executors()
                result = await supervisor.run_packet()
            has_failed = any(failure.kind is not FailureKind.READ for failure in result.failures)
            is_reusable = not has_failed and executor.is_alive and not self._retains_too_much(executor)
            return result
        finally:
            executor.read_handler, executor.last_used_at = None, time.monotonic()
            if is_reusable:
                self._idle[executor] = key = _build_job_key(run.job)
                while len(self._idle) > self._max_idle_count:
                    self._evict_idle_executor()
                if release := _pop_last(self._release_waiters, key):
                    release.set_result(None)
            else:
                self._discard_executor(executor)

    def _retains_too_much(self, executor: ExecutorProcess) -> bool:
        return (
            2 * executor.measure_memory() >= self._settings.memory_limit_bytes
            or 2 * executor.scratch_bytes >= self._settings.scratch_limit_bytes
        )

    def _find_run(self, run_id: int) -> Run | None:
        return next((run for run in self._runs if run.id == run_id), None)

    def _set_suspended(self, run_id: int, is_suspended: bool) -> None:
        if run := self._find_run(run_id):
            run.set_suspended(is_suspended)
            self._update_executors()

    def _update_executors(self) -> None:
        """Apply the lease and the suspensions. A run that waits for memory lends its core to those that hold some."""
        has_idle_core = any(run.is_waiting_for_memory and not run.is_suspended for run in self._runs)
        for run in self._runs:
            if run.executor is not None:
                run.executor.status.lease_deadline = self._lease_deadline
                if run.is_suspended and not has_idle_core:
                    run.executor.set_stopped(True)
                elif time.monotonic() < self._lease_deadline:
                    run.executor.set_stopped(False)

    async def _acquire_executor(self, key: _JobKey) -> ExecutorProcess:
        while True:
            for executor in [executor for executor, idle_key in reversed(self._idle.items()) if idle_key == key]:
                del self._idle[executor]
                if executor.is_alive:
                    return executor
                self._discard_executor(executor)
            if (started := await self._wait_for_executor(key)) and self._idle.pop(started, None) is not None:
                return started

    async def _wait_for_executor(self, key: _JobKey) -> ExecutorProcess | None:
        """Return a new idle executor; or None if a packet releases one sooner, as the template forks one at a time."""
        if (start := _pop_last(self._unawaited_starts, key)) is None:
            start = self._start_task(self._add_idle_executor(key))
            start.add_done_callback(lambda task: self._unawaited_starts.pop(task, None))
        release = asyncio.get_running_loop().create_future()
        self._release_waiters[release] = key
        try:
            await asyncio.wait([start, release], return_when=asyncio.FIRST_COMPLETED)
        finally:
            self._release_waiters.pop(release, None)
            if not start.done():
                self._unawaited_starts[start] = key
        return start.result() if start.done() else None

    async def _add_idle_executor(self, key: _JobKey) -> ExecutorProcess:
        user = key.code_key[0]
        if self.isolation is None and self._trusted_users is not None and user not in self._trusted_users:
            raise UnavailableError("the kernel cannot hide this node's keys, and allow_unconfined_executors is false")
        directory = await self._code_store.get_directory(key.code_key)
        keys_in_use = (key, *(_build_job_key(run.job) for run in self._runs), *self._idle.values())
        await self._code_store.evict_directories({item.code_key for item in keys_in_use})
        executor = await self._spares.take_executor(await self._get_template(), directory.libraries)
        self._memory.executors.add(executor)
        try:
            await executor.assign_code(directory.path, user)
        except BaseException:
            self._discard_executor(executor)
            raise
        self._idle[executor] = key
        return executor

    async def _get_template(self) -> TemplateProcess:
        async with self._template_lock:
            if self._template is not None and not self._template.is_alive:
                logger.warning("the executor template has exited; starting another")
                await self._template.close()
                self._template = None
            if self._template is None:
                self._template = TemplateProcess()
                self.isolation = (await self._template.configure(self._settings)).isolation
            return self._template

    def _discard_executor(self, executor: ExecutorProcess) -> None:
        executor.close()
        self._start_task(_remove_executor(executor))

    def _evict_idle_executor(self) -> bool:
        if (executor := next(iter(self._idle), None)) is not None:
            del self._idle[executor]
            self._discard_executor(executor)
        return executor is not None

    def _trim_idle_executors(self) -> None:
        """Keep one heap per slot. A virtual machine reuses pages that were just freed far faster than it gets more."""
        oldest_time = time.monotonic() - MAX_UNTRIMMED_SECONDS
        for count, executor in enumerate(
            reversed(self._idle), start=sum(not run.is_suspended for run in self._runs) + 1
        ):
            if count > self._slot_count or executor.last_used_at < oldest_time:
                executor.trim_heap()

    async def _replace_spares(self) -> None:
        while True:
            await asyncio.sleep(SPARE_DELAY_SECONDS)
            try:
                while self._spares.missing_count and self._is_idle():
                    await self._spares.add_executor(await self._get_template())
            except (LivehistError, OSError) as error:
                logger.warning("cannot start a spare executor: %s", error)

    def _is_idle(self) -> bool:
        return not self._runs and time.monotonic() - self._last_used_at >= SPARE_DELAY_SECONDS

    async def _expire_idle_executors(self) -> None:
        while True:
            await asyncio.sleep(10)
            while self._idle and next(iter(self._idle)).last_used_at < time.monotonic() - MAX_IDLE_SECONDS:
                self._evict_idle_executor()
            self._trim_idle_executors()

    async def _scan_resources(self) -> None:
        """Threads and child processes can also make an idle executor grow."""
        while True:
            await asyncio.sleep(SCAN_INTERVAL_SECONDS)
            if executors := list(self._memory.executors):
                with suppress(RuntimeError):  # No thread starts while the interpreter exits.
                    await asyncio.to_thread(_scan_executors, executors)
                for executor in list(filter(self._retains_too_much, self._idle)):
                    del self._idle[executor]
                    self._discard_executor(executor)
                self._budget.enforce_limits()

    def _start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task


async def _remove_executor(executor: ExecutorProcess) -> None:
    await executor.reap(wait_seconds=0)
    if executor.scratch_directory is not None:
        with suppress(RuntimeError):  # No thread starts while the interpreter exits; `close` then deletes everything.
            await asyncio.to_thread(shutil.rmtree, executor.scratch_directory, ignore_errors=True)


def _scan_executors(executors: Iterable[ExecutorProcess]) -> None:
    pids_by_group = list_pids_by_group()
    for executor in executors:
        executor.scan_resources(pids_by_group)


def _compute_scratch_limit(directory: Path, slot_count: int) -> int:
    """Let the running executors together use a quarter of the free space."""
    directory.mkdir(parents=True, exist_ok=True)
    return min(
        MAX_DEFAULT_SCRATCH_BYTES, max(MIN_DEFAULT_SCRATCH_BYTES, shutil.disk_usage(directory).free // (4 * slot_count))
    )


def _pop_last(key_by_item: dict[T, _JobKey], key: _JobKey) -> T | None:
    item = next((item for item, item_key in reversed(key_by_item.items()) if item_key == key), None)
    if item is not None:
        del key_by_item[item]
    return item


def _make_absolute(root: StorageRoot) -> StorageRoot:
    """An executor has another working directory."""
    location = root.location if is_url(root.location) else os.path.realpath(root.location)
    return StorageRoot(root.name, location, root.index_directory and os.path.realpath(root.index_directory))


async def _report_startup_error(chunk: Chunk, error: Exception) -> PacketResult:
    if isinstance(error, InvalidRequestError):
        return PacketResult(failures=[ChunkFailure(chunk.index, FailureKind.USER, str(error))])
    # The node is at fault, with a full disk or a lost link. The chunks are issued again and lose no attempt.
    logger.warning("cannot start an executor: %s", error)
    await asyncio.sleep(_RETRY_DELAY_SECONDS)
    return PacketResult(printed_text=f"cannot start an executor: {error}\n")
