"""Executes a worker's runs in executor processes, within the node's memory budget."""

import asyncio
import functools
import itertools
import logging
import math
import operator
import os
import resource
import shutil
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Container, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace
from pyroaring import BitMap

from livehist.environment.store import EnvironmentStore
from livehist.errors import InvalidRequestError, LivehistError, ProtocolError, UnavailableError
from livehist.events.cache.column_cache import ColumnCache
from livehist.executor.protocol import (
    CallCost,
    FileRequest,
    LoadStep,
    ReadConsole,
    ReadRemote,
    RunSpec,
    TemplateSettings,
)
from livehist.file_service.fork_client import Forker
from livehist.file_service.user_processes import UserProcesses
from livehist.model import failures
from livehist.model.chunks import FIRST_DIVISIBLE_PLAN_VERSION, Chunk
from livehist.model.codec import Buffer
from livehist.model.files import StorageRoot, is_url
from livehist.model.queries import ChunkFailure, FailureKind, Job
from livehist.outputs.encoding.partial_codec import Splits
from livehist.system import hung_paths
from livehist.tasks import limit_running_time
from livehist.transport.interface import Network
from livehist.worker.derived.part_reads import PartReads
from livehist.worker.derived.run_files import DerivedStorage, RunFiles
from livehist.worker.executors.bisection import run_with_bisection
from livehist.worker.executors.code_store import CodeStore
from livehist.worker.executors.held_sums import SumSettings, merge_claimed_sums, wait_until_fetched
from livehist.worker.executors.idle import IdleExecutors
from livehist.worker.executors.interface import NO_FORECAST, FetchArtifacts, RunForecast, RunResult
from livehist.worker.executors.launcher import RETRY_DELAY_SECONDS, ExecutorLauncher
from livehist.worker.executors.memory_budget import MemoryBudget
from livehist.worker.executors.node_memory import WorkerMemory
from livehist.worker.executors.processes import DESCRIPTOR_COUNT, ExecutorProcess, ProcessTable, ReadLine
from livehist.worker.executors.runs import RunState
from livehist.worker.executors.shares import Termination, select_victim
from livehist.worker.executors.slow_chunks import SlowChunks
from livehist.worker.executors.step_store import StepStore
from livehist.worker.executors.supervision import RunSupervisor
from livehist.worker.executors.templates import START_TIMEOUT_SECONDS
from livehist.worker.executors.transfer_limit import TransferLimit
from livehist.worker.reads.friends import FriendReader
from livehist.worker.reads.service import ReadService, RequestIndex
from livehist.worker.root_directory import RootDirectory

logger = logging.getLogger(__name__)

MAX_IDLE_SECONDS = 600.0
MAX_UNTRIMMED_BYTES_PER_SLOT = 256 << 20  # Of idle executors. Each run of a trimmed one faults in its heap again.
MIN_START_TIMEOUT_SECONDS = 20.0  # Otherwise the job's `chunk_timeout`.
SCAN_INTERVAL_SECONDS = 0.5
MAX_SCAN_CPU_FRACTION = 0.03  # Of one core. The interval grows with more than about 64 busy executors.
MAX_SCAN_INTERVAL_SECONDS = 3.0
MIN_DEFAULT_SCRATCH_BYTES, MAX_DEFAULT_SCRATCH_BYTES = 512 << 20, 8 << 30
MIN_SCRATCH_SHARE_COUNT = 8  # All executors together may use this many times the limit of one, or once per slot.
HELD_MEMORY_FRACTION = 1 / 32  # Of the memory per slot, for one sum. An executor has up to three.
_LEASE_STEP_SECONDS = 0.05  # Every directive extends the lease, and each update visits all runs.
_TIMING_RUN_ID = -1


@dataclass
class _JobHistory:
    """What a job's earlier runs on this node have needed."""

    sums: SumSettings
    expected_bytes: int = 0
    splits: Splits = field(default_factory=dict)
    has_own_timeout: bool = False  # The analysis has raised an exception after a suspension.
    slow_chunks: SlowChunks | None = None


class ExecutorPool:
    """Implements `Executors`.

    `memory_limit_bytes` bounds what one executor allocates, and `scratch_limit_bytes` its temporary files. An executor
    that retains half of either is recycled. `node_memory_limit_bytes` bounds the whole worker. Code with
    `template_hash_secret` runs from the templates that start with the pool. Without `shortens_calls`, slow chunks are
    divided only to avoid a timeout. `defers_warm_up` suits a node whose first query is already waiting.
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
        request_index: RequestIndex | None = None,
        user_processes: UserProcesses | None = None,
        reader_forker: Forker | None = None,
        get_priority: Callable[[str], float] = lambda job_id: 1.0,
        derived_storage: DerivedStorage | None = None,
        root_directory: RootDirectory | None = None,
        environment_store: EnvironmentStore | None = None,
        preloads_coffea: bool = False,
        template_hash_secret: bytes = b"",
        shortens_calls: bool = True,
        defers_warm_up: bool = False,
    ) -> None:
        self._shortens_calls = shortens_calls
        self._futile_timing_times: dict[str, float] = {}
        self._preloads_coffea = preloads_coffea
        self._has_secrets = bool(hidden_paths)
        self._slot_count = slot_count
        self.consoles_by_job_id: dict[str, ReadLine] = {}
        self._roots = {root.name: _make_absolute(root) for root in storage_roots}
        self._reads = ReadService(
            self._roots,
            network,
            fetch_artifacts,
            slot_count,
            column_cache,
            request_index,
            list(map(os.path.abspath, hidden_paths)),
            user_processes,
            reader_forker,
            get_priority,
        )
        self.read_times = self._reads.read_times
        self._friend_reader = FriendReader(self._reads, self._roots, root_directory)
        self._derived_storage = derived_storage
        self._scratch_directory = Path(scratch_directory).resolve()
        code_root = self._scratch_directory / "code"
        environment_store = environment_store or EnvironmentStore(code_root.with_name("environments"))
        root_paths = [path for root in self._roots.values() for path in root.list_local_paths()]
        self._memory = WorkerMemory(
            node_memory_limit_bytes,
            slot_count,
            self._list_executors,
            self._evict_idle_process,
            self._count_environment_bytes,
        )
        self._budget = MemoryBudget(self._memory, min(memory_limit_bytes, self._memory.max_executor_bytes), slot_count)
        self._settings = TemplateSettings(
            node_name,
            hidden_paths=[*map(os.path.abspath, hidden_paths), str(code_root), str(environment_store.directory)],
            readable_paths=root_paths + [os.path.abspath(path) for path in readable_paths if not is_url(path)],
            memory_limit_bytes=self._budget.executor_limit_bytes,
            scratch_limit_bytes=scratch_limit_bytes or _compute_scratch_limit(code_root.parent, slot_count),
            execution_log=None if execution_log is None else os.path.abspath(execution_log),
            account_owner=account_owner,
            defers_warm_up=defers_warm_up,
        )
        self._total_scratch_bytes = self._settings.scratch_limit_bytes * max(MIN_SCRATCH_SHARE_COUNT, slot_count)
        code_store = self._code_store = CodeStore(code_root, fetch_artifacts)
        self._steps = StepStore(code_root / "steps")  # Hidden from executors, and deleted with the code.
        self._launcher = ExecutorLauncher(
            self._settings, code_store, environment_store, slot_count, trusted_users, template_hash_secret
        )
        self._idle = IdleExecutors(
            self._launcher, idle_executors_per_slot * slot_count, lambda: (run.job for run in self._runs)
        )
        slot_bytes = min(self._budget.executor_limit_bytes, self._memory.total_bytes // slot_count)
        # A flush fetches from every executor. With more threads at once, the event loop would keep the slots waiting.
        fetch_limit = TransferLimit(math.ceil(slot_count / 4))
        sum_limits = int(HELD_MEMORY_FRACTION * slot_bytes), TransferLimit(slot_count), fetch_limit
        self._runs: list[RunState] = []
        self._history_by_job_id: defaultdict[str, _JobHistory] = defaultdict(
            lambda: _JobHistory(SumSettings(*sum_limits))
        )
        self._lease_deadline = math.inf

    @property
    def isolation(self) -> str | None:
        return self._launcher.templates.isolation

    async def start(self) -> None:
        """Return once the template and the spares are ready. The calling thread must outlive the pool."""
        hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        for root in self._roots.values():
            if root.index_directory is not None:
                with suppress(OSError):  # Only an existing directory can be exposed to an executor.
                    os.makedirs(root.index_directory, exist_ok=True)
        if self._settings.execution_log is not None:
            os.makedirs(os.path.dirname(self._settings.execution_log), exist_ok=True)
        self._reads.start()
        await self._launcher.start(self._count_free_slots, self._has_memory_for_spare, self._preloads_coffea)
        if self.isolation is None and self._has_secrets:
            logger.warning("this kernel permits neither mount namespaces nor Landlock: analyses can read node state")
        self._launcher.start_task(self._inspect_executors())

    async def close(self) -> None:
        self._forget_jobs(self._history_by_job_id)
        await self._launcher.close()
        await self._reads.close()

    def set_lease_deadline(self, deadline: float) -> None:
        has_time = time.monotonic() + _LEASE_STEP_SECONDS * 10 < self._lease_deadline
        if not (has_time and 0 <= deadline - self._lease_deadline < _LEASE_STEP_SECONDS):
            self._lease_deadline = deadline
            self._update_executors()

    def list_job_ids(self) -> list[str]:
        return sorted(self._idle.list_job_ids().union(self._history_by_job_id))

    def set_splits(self, job_id: str, splits: Splits) -> None:
        """Split the job's chunks at these entries, whether or not they fit in memory."""
        self._history_by_job_id[job_id].splits.update(splits)

    def end_jobs(self, job_ids: Container[str]) -> None:
        self._forget_jobs(job_ids)
        self._idle.discard_executors(lambda _, job_id: job_id in job_ids)

    def truncate_run(self, run_id: int) -> BitMap:
        return run.truncate_chunks() if (run := self._find_run(run_id)) else BitMap()

    def suspend_run(self, run_id: int) -> None:
        self._set_suspended(run_id, True)

    def resume_run(self, run_id: int) -> None:
        self._set_suspended(run_id, False)

    def measure_cpu_seconds(self, run_id: int) -> float:
        return run.measure_cpu_seconds() if (run := self._find_run(run_id)) else 0.0

    def get_current_chunk(self, run_id: int) -> Chunk | None:
        run = self._find_run(run_id)
        position = run.executor.status.chunk_position if run and run.executor else -1
        return run.ranges[position] if run and 0 <= position < len(run.ranges) else None

    def measure_read_wait(self, run_id: int) -> float:
        executor = run.executor if (run := self._find_run(run_id)) else None
        return max(0.0, time.monotonic() - executor.requests.read_requested_at) if executor else 0.0

    async def prepare_environment(self, job: Job) -> None:
        with suppress(LivehistError, OSError):
            await self._launcher.prepare_template((job.user, job.code))

    async def prefetch_chunk(self, job: Job, chunk: Chunk, servers: Mapping[str, str]) -> None:
        await self._reads.prefetch_chunk(job, chunk, servers)

    async def execute_run(
        self,
        job: Job,
        chunks: Sequence[Chunk],
        servers: Mapping[str, str],
        run_id: int = 0,
        forecast: RunForecast = NO_FORECAST,
        may_hold: bool = False,
        may_divide: bool = True,
    ) -> RunResult:
        is_divisible = may_divide and job.options.plan_version >= FIRST_DIVISIBLE_PLAN_VERSION
        spec, unreadable = RunSpec(job, [], [], is_divisible=is_divisible), []
        for chunk in sorted(chunks, key=operator.attrgetter("rank")):  # See `OutputAccumulator`.
            try:
                spec.locations.append(self._reads.locate_file(chunk, servers))
                spec.chunks.append(chunk)
            except LivehistError as error:
                unreadable.append(failures.build_read_failure(chunk, error))
        result = RunResult()
        if spec.chunks:
            if self._slot_count == 1:  # Otherwise another slot may take that chunk, and keeps the disk busy anyway.
                spec = self._reads.add_next_chunk(spec, forecast.next_chunk, servers)
            result = await self.execute_located_run(spec, servers, run_id, forecast, may_hold)
        failed = {failure.chunk_index for failure in result.failures if failure.kind is FailureKind.READ}
        locations = (item for chunk, item in zip(spec.chunks, spec.locations, strict=True) if chunk.index in failed)
        if location := next(filter(None, locations), None):
            hung_paths.start_probe(location.location)
        result.failures += unreadable
        return result

    async def evict_cached_code(self) -> bool:
        """Delete one unused code directory, to free the disk. Return False if there is none."""
        return await self._code_store.evict_oldest_directory(self._idle.list_code_keys())

    async def execute_located_run(
        self,
        spec: RunSpec,
        servers: Mapping[str, str] = {},
        run_id: int = 0,
        forecast: RunForecast = NO_FORECAST,
        may_hold: bool = False,
    ) -> RunResult:
        """Like `execute_run`, for files whose locations the caller has resolved."""
        self._reads.prefetch_run(spec, servers)
        history = self._history_by_job_id[spec.job.id]
        self._runs.append(run := RunState(run_id, spec, history.expected_bytes, history.has_own_timeout))
        run.may_hold, run.release_slot = may_hold, forecast.release_slot
        try:
            run_ranges, division = functools.partial(self._run_ranges, run, servers), None
            if spec.is_divisible:
                history.slow_chunks = history.slow_chunks or SlowChunks(
                    spec.job.options, self._shortens_calls, spec.job.user, self._futile_timing_times
                )
                context = functools.partial(self._measure_call_cost, run, servers), forecast
                run.find_division = functools.partial(history.slow_chunks.check_running_chunk, *context)
                division = await history.slow_chunks.check_unstarted_chunk(*context, spec.chunks[0])
            if division is not None:
                result = RunResult(division=division)
            else:
                with self._reads.idle_queue.occupy_slot():
                    result = await run_with_bisection(spec.chunks, history.splits, run_ranges)
                if result.division and history.slow_chunks:
                    history.slow_chunks.record_division(spec.chunks, result.division)
        finally:
            self._runs.remove(run)
            self._launcher.spare_check_due.set()
        history.expected_bytes = max(run.reservation.peak_bytes, history.expected_bytes // 2)
        history.has_own_timeout |= run.has_own_timeout
        run.record_times(result.usage)
        result.waiting_seconds = run.waiting_seconds
        return result

    async def _measure_call_cost(self, run: RunState, servers: Mapping[str, str], chunk: Chunk) -> CallCost | None:
        """Time a chunk of `run` in another executor, which the scheduler neither counts nor suspends."""
        spec = RunSpec(run.job, [chunk], [run.get_location(chunk)], is_timing=True)
        self._runs.append(timing_run := RunState(_TIMING_RUN_ID, spec, 0, run.has_own_timeout))
        try:
            return (await self._run_ranges(timing_run, servers, [chunk], None)).call_cost
        except (LivehistError, OSError):
            return None
        finally:
            self._runs.remove(timing_run)
            run.add_cpu_seconds(timing_run.measure_cpu_seconds())

    def _forget_jobs(self, job_ids: Container[str]) -> None:
        for job_id in [job_id for job_id in self._history_by_job_id if job_id in job_ids]:
            if slow_chunks := self._history_by_job_id.pop(job_id).slow_chunks:
                slow_chunks.close()

    async def _run_ranges(
        self, run: RunState, servers: Mapping[str, str], ranges: list[Chunk], part_index: int | None
    ) -> RunResult:
        """Run `ranges` in one executor, and again in another after each eviction."""
        sum_settings = self._history_by_job_id[run.job.id].sums
        while True:
            run.set_ranges(ranges)
            if not run.ranges:  # A truncation has released the chunk that was to be split.
                return RunResult()
            try:
                await self._wait_for_resources(run)
            except UnavailableError as error:
                return await _report_startup_error(ranges[0], error)
            files = RunFiles(self._derived_storage, self._scratch_directory)
            with self._budget.hold_reservation(run.reservation):
                started_at = time.monotonic()
                try:
                    executor = await self._acquire_executor(run.job)
                except (LivehistError, OSError) as error:
                    return await _report_startup_error(ranges[0], error)
                startup_seconds = time.monotonic() - started_at
                if not await self._merge_sums(run, executor):
                    continue
                spec = self._reads.add_hints(run.build_spec(part_index))
                if run.may_hold and sum_settings.is_enabled and executor.is_readable and part_index is None:
                    spec = replace(spec, max_held_bytes=sum_settings.max_bytes)
                friends = PartReads(spec, self._friend_reader.serve_read)
                executor.requests.handler = functools.partial(self._serve_request, run, spec, servers, files, friends)
                find_division = run.find_division if part_index is None else None
                supervisor = RunSupervisor(executor, spec, self._settings, sum_settings, find_division)
                with files.watch_scratch_disk(run.job):
                    result = await self._supervise_run(run, executor, supervisor)
            self._reads.predictor.record_names(run.job, result.column_names)
            self._friend_reader.record_failures(spec, result.failures)
            if (held := result.held) and files.has_files:  # Their references must be in the partial.
                sum_settings.is_enabled, result.held = False, None
                try:
                    result.partial = await held.fetch_outputs()
                finally:
                    held.is_dropped = True
            is_evicted = supervisor.termination is Termination.EVICTED and result.partial is None
            has_died_idle = executor.run_count > 1 and result.failures and executor.status.chunk_position < 0
            if supervisor.has_analysis_raised and executor.was_stopped:
                run.has_own_timeout = True
            elif not (is_evicted or has_died_idle):
                if (result.partial or result.held) and not (result.failures or result.division):
                    self._reads.finish_run(spec, servers, result.column_names, result.usage)
                result.usage.startup_seconds += startup_seconds
                is_last = part_index is None and result.partial is not None and not result.is_oversized
                if is_last and files.has_pending_files and run.release_slot():
                    run.set_suspended(True)
                return await files.complete_result(result)

    async def _merge_sums(self, run: RunState, executor: ExecutorProcess) -> bool:
        """Return False if that has ended the executor. If the sums did not match, the daemon's merge will say why."""
        if not executor.sums:
            return True
        cpu_seconds = executor.measure_cpu_seconds()
        try:
            await merge_claimed_sums(executor)
        except BaseException as error:
            self._launcher.discard_executor(executor)
            if not isinstance(error, OSError | ProtocolError):
                raise
        run.add_cpu_seconds(executor.measure_cpu_seconds() - cpu_seconds)
        return not executor.is_killed

    async def _discard_after_fetches(self, executor: ExecutorProcess) -> None:
        await wait_until_fetched(executor)
        self._launcher.discard_executor(executor)

    async def _acquire_executor(self, job: Job) -> ExecutorProcess:
        """The start continues after a timeout, for a later run. Transfers and installations have their own limits."""
        if job.id not in self._idle.list_job_ids():
            await self._launcher.fetch_code((job.user, job.code), self._idle.list_code_keys)
        timeout = math.inf if job.code.requirements else max(job.options.chunk_timeout, MIN_START_TIMEOUT_SECONDS)
        if self._launcher.lacks_templates((job.user, job.code)):  # They may wait for those of the user's other clients.
            timeout = max(timeout, START_TIMEOUT_SECONDS)
        with suppress(TimeoutError):
            async with limit_running_time(timeout):
                return await self._idle.acquire_executor(job)
        raise UnavailableError(f"none has started within {timeout:g} s")

    async def _serve_request(
        self,
        run: RunState,
        spec: RunSpec,
        servers: Mapping[str, str],
        files: RunFiles,
        friends: PartReads,
        request: FileRequest,
    ) -> list[Buffer]:
        if isinstance(request, ReadConsole):
            return await run.executor.relay_console(self.consoles_by_job_id.get(run.job.id)) if run.executor else []
        if isinstance(request, LoadStep):
            return await self._steps.serve_request(run.user, request)
        if not isinstance(request, ReadRemote):
            await files.serve_write(spec, request)
            return []
        if request.friend_index is not None:
            return await friends.serve_read(request)
        return await self._reads.serve_read(spec.append_next_chunk(), servers, request)

    async def _wait_for_resources(self, run: RunState) -> None:
        def has_descriptors() -> bool:
            return run.job.id in self._idle.list_job_ids() or self._free_resource(bool, max_other_count)

        await run.wait_until_resumed()
        max_other_count = self._compute_executor_limit() - 1
        if has_descriptors() and self._budget.can_admit(run.reservation):
            return
        try:
            with run.mark_waiting():
                self._update_executors()
                await self._budget.wait_for_admission(run.reservation, has_descriptors)
            if not has_descriptors():
                self._enforce_limit(bool, max_other_count)
        finally:
            self._update_executors()

    async def _supervise_run(self, run: RunState, executor: ExecutorProcess, supervisor: RunSupervisor) -> RunResult:
        if executor.is_trimmed or not executor.run_count:
            executor.is_trimmed = False
            self._trim_idle_executors()
        is_reusable = False
        try:
            with run.attach_executor(executor):
                self._budget.monitor_executor(run.reservation, supervisor)
                executor.status.lease_deadline = self._lease_deadline
                if run.is_suspended:
                    self._update_executors()
                result = await supervisor.execute_run()
            has_failed = any(failure.kind.ends_run for failure in result.failures)
            is_reusable = not has_failed and executor.is_alive and not self._exceeds_idle_limits(executor)
            return result
        finally:
            executor.requests.handler, executor.last_used_at = None, time.monotonic()
            if is_reusable:
                self._idle.release_executor(executor, run.job)
                if executor.run_count == 1:
                    self._launcher.start_task(executor.sample_copied_pages())
            elif executor.list_sum_ids():
                self._launcher.start_task(self._discard_after_fetches(executor))
            else:
                self._launcher.discard_executor(executor)

    def _exceeds_idle_limits(self, executor: ExecutorProcess) -> bool:
        return (
            2 * executor.measure_memory() >= self._settings.memory_limit_bytes
            or 2 * executor.scratch_bytes >= self._settings.scratch_limit_bytes
        )

    def _compute_executor_limit(self) -> int:
        """Reserve half of the daemon's descriptors for its connections, its files and executors that are starting."""
        return max(self._slot_count, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // (2 * DESCRIPTOR_COUNT))

    def _free_resource(self, get_usage: Callable[[ExecutorProcess], int], limit: int) -> bool:
        """Return whether all executors together use at most `limit`, after ending idle ones if necessary."""
        while sum(get_usage(executor) for executor in self._list_executors() if not executor.is_killed) > limit:
            if not self._idle.evict_executor(get_usage):
                return False
        return True

    def _enforce_limit(self, get_usage: Callable[[ExecutorProcess], int], limit: int) -> None:
        """Like `_free_resource`, but also evict the executors of runs."""
        usage = {run.reservation: get_usage(run.executor) for run in self._runs if run.executor}
        while not self._free_resource(get_usage, limit) and any(usage.values()):
            del usage[victim := select_victim(usage)]
            if victim.executor is not None:
                victim.eviction_count += 1
                victim.executor.terminate(Termination.EVICTED)

    def _find_run(self, run_id: int) -> RunState | None:
        return next((run for run in self._runs if run.id == run_id), None)

    def _set_suspended(self, run_id: int, is_suspended: bool) -> None:
        if run := self._find_run(run_id):
            run.set_suspended(is_suspended)
            self._update_executors()

    def _update_executors(self) -> None:
        """Apply the lease and the suspensions. A run that waits for resources lends its core to their holders.

        Stopping a process does not stop its timeouts, so up to one suspended run per slot that has them keeps running.
        """
        unstoppable_runs = [run for run in self._runs if run.has_own_timeout and run.executor][: self._slot_count]
        has_idle_core = any(run.is_waiting_for_resources and not run.is_suspended for run in self._runs)
        for run in self._runs:
            if run.executor is not None:
                run.executor.status.lease_deadline = self._lease_deadline
                if run.is_suspended and not has_idle_core and run not in unstoppable_runs:
                    run.executor.set_stopped(True)
                elif time.monotonic() < self._lease_deadline:
                    run.executor.set_stopped(False)

    def _list_executors(self) -> list[ExecutorProcess]:
        return self._launcher.list_executors()

    def _count_environment_bytes(self) -> int:
        return self._launcher.environments.count_bytes()

    def _evict_idle_process(self) -> bool:
        return (
            self._launcher.evict_unseeded_templates() or self._idle.evict_executor() or self._launcher.evict_process()
        )

    def _trim_idle_executors(self) -> None:
        free_slot_count = self._slot_count - sum(not run.is_suspended for run in self._runs)
        self._idle.trim_heaps(free_slot_count, self._slot_count * MAX_UNTRIMMED_BYTES_PER_SLOT)

    def _count_free_slots(self) -> int:
        return self._slot_count - len(self._runs)

    def _has_memory_for_spare(self) -> bool:
        return self._memory.measure_headroom() > self._memory.max_executor_bytes // 2

    def _is_expired(self, executor: ExecutorProcess, _job_id: str) -> bool:
        """Threads and child processes can make an idle executor grow."""
        return executor.last_used_at < time.monotonic() - MAX_IDLE_SECONDS or self._exceeds_idle_limits(executor)

    async def _inspect_executors(self) -> None:
        scan_seconds = 0.0
        while True:
            interval = min(max(SCAN_INTERVAL_SECONDS, scan_seconds / MAX_SCAN_CPU_FRACTION), MAX_SCAN_INTERVAL_SECONDS)
            await asyncio.sleep(interval)
            self._launcher.spare_check_due.set()  # Memory may have become free.
            if executors := self._list_executors():
                with suppress(RuntimeError, OSError):  # The interpreter is exiting, or no descriptor is free.
                    scan_seconds = await asyncio.to_thread(_scan_executors, executors)
                self._idle.discard_executors(self._is_expired)
                self._trim_idle_executors()
                self._budget.enforce_limits()
                self._enforce_limit(operator.attrgetter("scratch_bytes"), self._total_scratch_bytes)


def _scan_executors(executors: Sequence[ExecutorProcess]) -> float:
    """Return the CPU time that the scan would take if each executor cost the median, so that none can delay it."""
    if not (executors := [executor for executor in executors if executor.needs_scan()]):
        return 0.0
    table, times = ProcessTable(), [time.thread_time()]
    for executor in executors:
        executor.scan_resources(table)
        times.append(time.thread_time())
    return len(executors) * statistics.median_low(stop - start for start, stop in itertools.pairwise(times))


def _compute_scratch_limit(directory: Path, slot_count: int) -> int:
    """Let all executors together use half of the free space."""
    directory.mkdir(parents=True, exist_ok=True)
    share_bytes = shutil.disk_usage(directory).free // (2 * max(MIN_SCRATCH_SHARE_COUNT, slot_count))
    return min(MAX_DEFAULT_SCRATCH_BYTES, max(MIN_DEFAULT_SCRATCH_BYTES, share_bytes))


def _make_absolute(root: StorageRoot) -> StorageRoot:
    """An executor has another working directory."""
    location = root.location if is_url(root.location) else os.path.realpath(root.location)
    return replace(
        root, location=location, index_directory=root.index_directory and os.path.realpath(root.index_directory)
    )


async def _report_startup_error(chunk: Chunk, error: Exception) -> RunResult:
    if isinstance(error, InvalidRequestError):
        return RunResult(failures=[ChunkFailure(chunk.index, FailureKind.USER, str(error))])
    # The node is at fault, with a full disk or a lost link. The chunks are issued again and lose no attempt.
    logger.warning("cannot start an executor: %s", error)
    await asyncio.sleep(RETRY_DELAY_SECONDS)
    return RunResult(printed_text=f"cannot start an executor: {error}\n")
