"""One run in one executor, from the daemon's side: limits, crashes and validation of the result."""

import asyncio
import math
import signal
from collections.abc import Callable

import msgspec
from pyroaring import BitMap

from livehist.errors import ProtocolError
from livehist.executor.protocol import (
    MEMORY_ERROR_EXIT_CODE,
    MODULES_BY_LIBRARY,
    RunReport,
    RunSpec,
    TemplateSettings,
)
from livehist.model import failures
from livehist.model.chunks import Chunk
from livehist.model.queries import ChunkFailure, FailureKind, Usage
from livehist.model.subchunks import ChunkDivision
from livehist.model.urls import strip_credentials
from livehist.outputs.partial import Partial
from livehist.tasks import run_in_thread_if_large
from livehist.worker.executors.held_sums import ExecutorSum, SumSettings, validate_splits
from livehist.worker.executors.interface import RunResult
from livehist.worker.executors.processes import ExecutorProcess
from livehist.worker.executors.shares import Termination
from livehist.worker.executors.transfer_limit import MIN_LIMITED_BYTES

_CHECK_INTERVAL_SECONDS = 0.25
_EXIT_CODE_TIMEOUT_SECONDS = 1.0
_MAX_TIMEOUT_RESTART_COUNT = 256  # Per run. Each call that a check repeats has its own `chunk_timeout`.

# Takes a running chunk and the seconds of its calls, infinite after a timeout.
FindDivision = Callable[[Chunk, float], ChunkDivision | None]


def _describe_exit(exit_code: int | None) -> str:
    if exit_code is None:
        return "its process ended"
    if exit_code >= 0:
        return f"its process exited with code {exit_code}"
    names = {member.value: member.name for member in signal.Signals}
    return f"its process was killed by signal {names.get(-exit_code, -exit_code)}"


class RunSupervisor:
    """Implements `ActiveExecutor`."""

    def __init__(
        self,
        executor: ExecutorProcess,
        spec: RunSpec,
        settings: TemplateSettings,
        sum_settings: SumSettings,
        find_division: FindDivision | None = None,
    ) -> None:
        self.termination: Termination | None = None
        self.has_analysis_raised = False
        self._sum_settings = sum_settings
        self._executor = executor
        self._spec = spec
        self._settings = settings
        self._timeout = spec.job.options.chunk_timeout
        self._check_interval = min(_CHECK_INTERVAL_SECONDS, self._timeout / 4)
        self._limit_failure: ChunkFailure | None = None
        self._find_division = find_division
        self._division: ChunkDivision | None = None
        self._call_seconds = 0.0  # Of the running chunk, without start-up and without waiting for bytes or a core.
        self._contention_seconds: float | None = None  # The executor's total at the last check.
        self._position = self._reading_position = 0
        # Time is counted in checks, so that a pause of the whole node is not charged to the chunk.
        self._chunk_check_count = self._read_check_count = 0
        self._repetition_count, self._restart_count = executor.status.repetition_count, 0
        self._timer: asyncio.TimerHandle

    async def execute_run(self) -> RunResult:
        """Return the validated result. An executor that crashed, hung or broke the protocol is reaped."""
        try:
            result = await self._validate_result(*await self._call_executor())
        except (ConnectionError, ProtocolError) as error:
            exit_code = await asyncio.shield(self._executor.reap(_EXIT_CODE_TIMEOUT_SECONDS))
            reason = f"invalid result: {error}" if isinstance(error, ProtocolError) else _describe_exit(exit_code)
            result = self._build_failed_result(exit_code, reason)
        result.printed_text = self._executor.output.take_text()
        return result

    def measure_memory(self) -> int:
        if (byte_count := self._executor.measure_memory()) <= self._settings.memory_limit_bytes:
            return byte_count
        self._executor.scan_memory()  # A child may have ended since the last scan, or a memory file may be closed.
        return self._executor.measure_memory()

    def terminate(self, termination: Termination) -> None:
        self.termination = termination
        self._kill_executor()

    def _kill_executor(self) -> None:
        self._executor.kill()
        self._executor.channel.close()  # A process in an uninterruptible read does not close its end.

    def _build_failed_result(self, exit_code: int | None, reason: str) -> RunResult:
        chunk = self._update_position()
        result = RunResult(usage=Usage(chunk_count=self._position + 1))
        if self._division is not None:
            result.division, result.usage.chunk_count = self._division, result.usage.chunk_count - 1
        elif self.termination is Termination.OVERSIZED or exit_code in (-signal.SIGSYS, MEMORY_ERROR_EXIT_CODE):
            reason = f"it exceeded the memory limit of {self._settings.memory_limit_bytes >> 20} MiB"
            failure = msgspec.structs.replace(failures.build_crash_failure(chunk, reason), is_oversized=True)
            result.failures, result.is_oversized = [failure], True
        elif exit_code == -signal.SIGXFSZ:
            self._executor.has_exceeded_scratch_limit = True
            result.failures = [failures.build_scratch_failure(chunk, self._settings.scratch_limit_bytes)]
        elif self.termination is None:
            result.failures = [self._limit_failure or failures.build_crash_failure(chunk, reason)]
        return result

    async def _call_executor(self) -> tuple[RunReport, memoryview]:
        self._schedule_check()
        try:
            await self._executor.send_run(self._spec)
            report, size = await self._executor.channel.receive(RunReport, self._settings.memory_limit_bytes)
            self._executor.start_transfer()
            self._find_division = None
            if size < MIN_LIMITED_BYTES:
                return report, await self._executor.channel.receive_bytes(size)
            self._timer.cancel()  # The wait for other transfers does not count towards `chunk_timeout`.
            transfer_limit = self._sum_settings.transfer_limit
            return report, await transfer_limit.run_transfer(size, lambda: self._receive_large_payload(size))
        finally:
            self._timer.cancel()

    async def _receive_large_payload(self, size: int) -> memoryview:
        self._schedule_check()
        return await self._executor.channel.receive_bytes(size)

    def _schedule_check(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(self._check_interval, self._check_limits)

    def _update_position(self) -> Chunk:
        """Return the running chunk. The executor reports its position, which may only advance within the run."""
        if self._position < (position := self._executor.status.chunk_position) < len(self._spec.chunks):
            self._position, self._chunk_check_count, self._read_check_count = position, 0, 0
            self._call_seconds = 0.0
        return self._spec.chunks[self._position]

    def _check_limits(self) -> None:
        if self._executor.is_stopped or self._executor.awaits_console:
            self._schedule_check()
            return
        self._chunk_check_count += 1
        if 0 <= (position := self._executor.status.reading_position) < len(self._spec.chunks):
            self._reading_position, self._read_check_count = position, self._read_check_count + 1
        chunk, repetition_count = self._update_position(), self._executor.status.repetition_count
        if repetition_count != self._repetition_count and self._restart_count < _MAX_TIMEOUT_RESTART_COUNT:
            self._repetition_count, self._restart_count = repetition_count, self._restart_count + 1
            self._chunk_check_count = self._read_check_count = 0
        if self._executor.scratch_bytes > self._settings.scratch_limit_bytes:
            self._executor.has_exceeded_scratch_limit = True
            self._limit_failure = failures.build_scratch_failure(chunk, self._settings.scratch_limit_bytes)
        elif self._chunk_check_count * self._check_interval < self._timeout:
            if not self._divide_chunk(chunk, self._measure_call_seconds()):
                self._schedule_check()
                return
        elif 2 * self._read_check_count >= self._chunk_check_count:
            chunk = self._spec.chunks[self._reading_position]
            self._limit_failure = failures.build_read_failure(chunk, f"reading exceeded chunk_timeout={self._timeout}")
        elif not self._divide_chunk(chunk, math.inf):
            self._limit_failure = failures.build_crash_failure(chunk, f"it exceeded chunk_timeout={self._timeout}")
        self._kill_executor()

    def _measure_call_seconds(self) -> float:
        status, previous_seconds = self._executor.status, self._contention_seconds
        self._contention_seconds = self._executor.measure_contention_seconds()
        if previous_seconds is not None and status.reading_position < 0 and not status.startup_depth:
            self._call_seconds += max(0.0, self._check_interval - (self._contention_seconds - previous_seconds))
        return self._call_seconds

    def _divide_chunk(self, chunk: Chunk, call_seconds: float) -> bool:
        if self._find_division is not None:
            self._division = self._find_division(chunk, call_seconds)
        return self._division is not None

    def _validate_division(self, division: ChunkDivision, unfinished_indexes: BitMap) -> None:
        chunk = next((chunk for chunk in self._spec.chunks if chunk.index == division.index), None)
        max_depth = chunk.count_possible_halvings() if chunk and chunk.index in unfinished_indexes else 0
        if not (self._spec.is_divisible and self._spec.part_index is None and 0 < division.depth <= max_depth):
            raise ProtocolError(f"chunk {division.index} cannot be divided to depth {division.depth}")

    async def _validate_result(self, report: RunReport, payload: memoryview) -> RunResult:
        self._executor.libraries.update(MODULES_BY_LIBRARY.keys() & report.libraries)
        partial = await run_in_thread_if_large(len(payload), Partial.decode, payload) if payload else None
        replicas = {chunk.index: chunk.file.replicas[0] for chunk in self._spec.chunks}
        coverage = outputs.coverage if (outputs := partial or report.held) else BitMap()
        if not coverage.issubset(BitMap(replicas)) or (outputs and not coverage):
            raise ProtocolError("the partial's coverage is empty or has chunks outside the run")
        if report.held and (partial or report.failures or not self._spec.max_held_bytes):
            raise ProtocolError("the run's partial cannot stay in the executor")
        if partial is not None:
            validate_splits(partial, self._spec.chunks)
        for index, failure in enumerate(report.failures):
            replica = replicas.pop(failure.chunk_index, None)
            if replica is None or failure.chunk_index in coverage:
                raise ProtocolError(f"chunk {failure.chunk_index} cannot have failed")
            expected_replica = replica if failure.kind is FailureKind.READ else ""
            is_too_long = len(failure.message) > 8 * failures.MAX_MESSAGE_LENGTH
            if failure.replica != strip_credentials(expected_replica) or is_too_long:
                raise ProtocolError(f"the failure of chunk {failure.chunk_index} is malformed")
            report.failures[index] = msgspec.structs.replace(failure, replica=expected_replica)
        if report.division is not None:
            self._validate_division(report.division, BitMap(replicas) - coverage)
        if not all(0 <= value < 2**48 for value in msgspec.structs.astuple(report.usage)):
            raise ProtocolError(f"{report.usage} is out of range")
        if any(failure.kind is FailureKind.CRASH for failure in report.failures):
            partial = None  # The failed chunk may have been added in part.
        self.has_analysis_raised = any(item.kind in (FailureKind.USER, FailureKind.SKIPPED) for item in report.failures)
        result = RunResult(partial, report.failures, report.usage, column_names=report.column_names)
        result.division, result.call_cost, result.profile = report.division, report.call_cost, report.profile
        if report.held and not self._executor.is_killed:
            result.held = ExecutorSum(self._executor, self._spec.chunks, report.held, self._sum_settings)
        return result
