"""The executor process: executes the runs of one job."""

import functools
import gc
import itertools
import math
import os
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec
from numba.core.event import Event, Listener, install_listener, install_timer

from livehist.analysis_state.environment import set_analysis_variables
from livehist.analysis_state.global_generators import compute_seed
from livehist.analysis_state.object_graph import LibraryObjects
from livehist.analysis_state.working_directory import WorkingDirectory
from livehist.cached_steps.step_cache import StepCache
from livehist.errors import LivehistError, ReadError
from livehist.events.columns import ChunkColumns
from livehist.events.lazy_events import build_events
from livehist.events.reader import MAX_READAHEAD_COUNT, EventReader
from livehist.events.sources import Source, is_local
from livehist.executor.call_timing import measure_call_cost
from livehist.executor.console import ConsoleInput, debug_error
from livehist.executor.correction_cache import SetSource
from livehist.executor.derived_outputs import DerivedOutputs, copy_table
from livehist.executor.held_sums import HeldSums
from livehist.executor.loader import AnalysisLoader
from livehist.executor.probes.prefilled_state import ChunkCalls
from livehist.executor.probes.state_probes import StateProbes
from livehist.executor.profiler import Profiler
from livehist.executor.protocol import (
    ENVIRONMENT_FILE,
    FILES_DIRECTORY,
    MEMORY_ERROR_EXIT_CODE,
    MIN_HELD_BYTES,
    AssignCode,
    CallCost,
    FileRequest,
    MergeSums,
    RunReport,
    RunSpec,
    SharedStatus,
    TrimHeap,
    list_imported_libraries,
)
from livehist.executor.read_limit import ReadLimit, WrapMonitor
from livehist.executor.run_sum import RunSum, append_part
from livehist.executor.shipped_files import set_shipped_directory
from livehist.executor.sources import DeferredChannel, ReadChannel, RunSources
from livehist.executor.splitting import ChunkSplitter, Monitor, call_unmonitored
from livehist.executor.step_storage import DaemonStepStorage
from livehist.model import failures
from livehist.model.chunks import Chunk
from livehist.model.codec import decode
from livehist.model.derived import DerivedPart, Target
from livehist.model.joined_files import list_file_ranges
from livehist.model.metadata import decode_metadata
from livehist.model.queries import ChunkFailure, Job, QueryOptions, Usage
from livehist.model.subchunks import ChunkDivision
from livehist.outputs.derived import capture_tables
from livehist.outputs.partial import Partial
from livehist.shipping.query_environment import QueryEnvironment
from livehist.system.channel import BlockingChannel
from livehist.system.linux import libc

REQUEST_TYPES: Any = RunSpec | MergeSums | TrimHeap
# Code that runs once per chunk finds the CPU's caches cold. Chunks that take this long together share one pass of it.
_BATCH_SECONDS = 0.02
_MAX_REMOTE_FILE_COUNT = 4  # The daemon has opened that many ahead. The index of another would take round trips.


class _UnreadableChunkError(BaseException):
    """Wraps a `ReadError` of the chunk's own files, whatever the analysis has made of that error."""


def _build_metadata(job: Job, chunk: Chunk) -> dict[str, Any]:
    metadata: dict[str, Any] = decode_metadata(job.metadata_by_dataset.get(chunk.dataset, {}))
    metadata["dataset"] = chunk.dataset
    if job.options.join_files:  # No key may seem to describe all events if it describes only one file.
        ranges = list_file_ranges(chunk.file, chunk.start, chunk.stop)
        return metadata | {"files": [(item.file.name, item.start, item.stop) for item in ranges]}
    return metadata | {
        "filename": chunk.file.name,
        "treename": chunk.file.tree,
        "entrystart": chunk.start,
        "entrystop": chunk.stop,
    }


@contextmanager
def _measure_merge(usage: Usage) -> Iterator[None]:
    started_at = time.monotonic()
    yield
    usage.merge_seconds += time.monotonic() - started_at


class _StartupListener(Listener):
    """Publishes when numba compiles, so that the daemon does not take that time for a slow call."""

    def __init__(self, status: SharedStatus) -> None:
        self._status = status

    def on_start(self, event: Event | None = None) -> None:
        self._status.startup_depth += 1

    def on_end(self, event: Event | None = None) -> None:
        self._status.startup_depth -= 1


class Executor:
    def __init__(
        self,
        node_name: str,
        assignment: AssignCode,
        status: SharedStatus,
        read_channel: BlockingChannel,
        library_objects: LibraryObjects,
        log_descriptor: int | None,
    ) -> None:
        self._node_name = node_name
        code_directory = Path(assignment.code_directory)
        self._files_directory = code_directory / FILES_DIRECTORY
        self._status = status
        self._preloaded_libraries = list_imported_libraries()
        self._log_descriptor = log_descriptor
        environment = decode((code_directory / ENVIRONMENT_FILE).read_bytes(), QueryEnvironment)
        set_analysis_variables(environment)
        work_path = Path(assignment.scratch_directory, "work")
        self._working_directory = WorkingDirectory(work_path, self._files_directory, environment)
        self._loader = AnalysisLoader(
            code_directory, environment, self._working_directory, library_objects, assignment.has_client_secret
        )
        self._input_guard = self._loader.input_guard
        self._probes = StateProbes(self._loader)
        self._read_channel = ReadChannel(read_channel)
        self._sources: RunSources
        self._chunk_seconds = math.inf  # Of the last chunk that succeeded.
        self._prefetched_position = 0
        directories = [str(self._files_directory), str(work_path)]
        storage = DaemonStepStorage(self._read_channel)
        self._steps = StepCache(storage, environment, directories, self._loader.function_caches)
        SetSource.storage = os.getpid(), storage
        set_shipped_directory(self._files_directory)
        self._collected_at = 0.0
        self._profiler = Profiler(str(self._files_directory))
        self._reader = EventReader(requires_titles="coffea" in self._loader.artifact.libraries)
        self._splitter = ChunkSplitter(Path(assignment.scratch_directory))
        self._read_limit = ReadLimit(Path(assignment.scratch_directory))
        self._startup_listener = _StartupListener(status)
        self._sums = HeldSums()

    def serve_runs(self, channel: BlockingChannel) -> None:
        """Run until the daemon closes `channel`, which raises `ConnectionError`."""
        while True:
            if isinstance(request := channel.receive(REQUEST_TYPES)[0], MergeSums):
                channel.send(self._sums.merge_sums(request.sum_ids))
                continue
            self._sums.retain_sums(request.sum_ids)
            if isinstance(request, RunSpec):
                self._execute_run(request, channel)
            else:
                self._reader.retain_prefetches(())
                self._read_channel.buffer.close()
                gc.collect()
                libc.malloc_trim(0)

    def _execute_run(self, spec: RunSpec, channel: BlockingChannel) -> None:
        cpu_start = time.process_time()
        self._profiler.start_run()
        if spec.job.console != "none":
            sys.stdin = ConsoleInput(self._read_channel)
        total, report = (
            RunSum(spec.job.metadata_by_dataset, spec.job.options.has_dataset_totals),
            RunReport([], Usage()),
        )
        self._sources = RunSources(spec, self._read_channel, self._status)
        self._reader.start_run(spec.hints)
        if not self._reader.retain_prefetches((chunk.file, chunk.start, chunk.stop) for chunk in spec.chunks):
            self._read_channel.buffer.abandon_reads()
        self._prefetched_position = 0
        for position, chunk in enumerate(spec.chunks):
            started_at = time.monotonic()
            self._status.chunk_position = position
            if position >= self._status.chunk_limit or started_at > self._status.lease_deadline:
                break
            if spec.is_timing:
                report = msgspec.structs.replace(report, call_cost=self._measure_call_cost(spec, report.usage))
                break
            self._log_chunk_start(spec.job, chunk)
            report.usage.chunk_count += 1
            if position >= self._prefetched_position:
                self._sources.close_other_files(position)
                self._prefetch_batch(spec, position)
            if isinstance(failure := self._run_chunk(spec, position, total, report.usage), ChunkDivision):
                report.usage.chunk_count -= 1
                report = msgspec.structs.replace(report, division=failure)
                break
            if failure:
                report.failures.append(failure)
                if failure.kind.ends_run:
                    break
            else:
                self._chunk_seconds = time.monotonic() - started_at
        self._collect_garbage()
        self._sources.close()
        libraries = list_imported_libraries() - self._preloaded_libraries
        report = msgspec.structs.replace(report, column_names=self._reader.predict_names(), libraries=libraries)
        with _measure_merge(report.usage):
            partial = total.finish_partial(spec.part_index)
            if MIN_HELD_BYTES <= partial.byte_count <= spec.max_held_bytes and not report.failures:
                report = msgspec.structs.replace(report, held=self._sums.add_sum(spec.new_sum_id, partial))
            payload = partial.encode(dense=True) if partial.coverage and report.held is None else []
        report = msgspec.structs.replace(report, profile=self._profiler.finish_run())
        report.usage.cpu_seconds = time.process_time() - cpu_start
        with suppress(OSError, ValueError):  # The analysis may have closed the streams.
            sys.stdout.flush()
            sys.stderr.flush()
        libc.fflush(None)
        channel.send(report, payload)

    def _collect_garbage(self) -> None:
        """Lazy arrays may form reference cycles, which hold a chunk's columns."""
        if time.monotonic() > self._collected_at + _BATCH_SECONDS:
            gc.collect(1)
            self._collected_at = time.monotonic()

    def _measure_call_cost(self, spec: RunSpec, usage: Usage) -> CallCost | None:
        run_probe = functools.partial(self._analyze_part, spec, 0, usage, None)
        with suppress(_UnreadableChunkError, SystemExit):
            return measure_call_cost(spec.chunks[0], run_probe, self._loader.has_drawn_numbers, usage)
        return None

    def _run_chunk(
        self, spec: RunSpec, position: int, total: RunSum, usage: Usage
    ) -> ChunkFailure | ChunkDivision | None:
        chunk = spec.chunks[position]
        if spec.job.combination is not None:
            return self._combine_parts(chunk, spec.job.combination, total)
        is_splittable = spec.job.options.split_version and spec.part_index is None

        def add_outputs(wrap_monitor: WrapMonitor) -> None:
            if not (is_splittable and self._run_parts(spec, position, total, usage, wrap_monitor)):
                monitor = wrap_monitor(call_unmonitored)
                value = self._analyze_part(spec, position, usage, self._read_channel, chunk, monitor)
                with _measure_merge(usage):
                    total.add_chunk(chunk, value)

        try:
            run_probe = functools.partial(self._analyze_part, spec, position, usage, None)
            if not (is_splittable and spec.is_divisible):
                add_outputs(lambda monitor: monitor)
            elif depth := self._read_limit.process_chunk(chunk, add_outputs, run_probe):
                return ChunkDivision(chunk.index, depth)
        except MemoryError:
            os._exit(MEMORY_ERROR_EXIT_CODE)  # A merge may have been interrupted.
        except _UnreadableChunkError as error:
            return failures.build_read_failure(chunk, error)
        except BaseException as error:
            failure = failures.build_user_failure(chunk, error, str(self._files_directory))
            if spec.job.console == "post_mortem":
                debug_error(error, failure.message)
            is_skipped = failures.is_skippable(error, spec.job.options.on_error, call_unmonitored)
            return failures.mark_skipped(failure) if is_skipped else failure
        return None

    def _run_parts(self, spec: RunSpec, position: int, total: RunSum, usage: Usage, wrap_monitor: WrapMonitor) -> bool:
        """Add the chunk to `total`, in parts if it has large arrays. Return False if it has to run whole instead."""
        chunk = last_part = spec.chunks[position]
        part_sum: Partial | None = None
        deferred_requests: list[FileRequest] = []

        def run_part(part: Chunk, monitor: Monitor) -> Any:
            nonlocal last_part
            last_part = part
            channel = self._read_channel if part == chunk else DeferredChannel(deferred_requests, part.start)
            return self._analyze_part(spec, position, usage, channel, part, wrap_monitor(monitor))

        run_probe = functools.partial(self._analyze_part, spec, position, usage, None)
        try:
            for part, value in self._splitter.iter_outputs(chunk, run_part, run_probe):
                with _measure_merge(usage):
                    if part == chunk:
                        total.add_chunk(chunk, value)
                    else:
                        part_sum = append_part(part_sum, part, value, spec.job)
                del value
        except Exception as error:
            if last_part == chunk or isinstance(error, MemoryError):
                raise
            return False  # The analysis may require more events, for example for the maximum of a selection.
        for request in deferred_requests:
            self._read_channel.call_daemon(request)
        if part_sum is not None:
            total.add_split_chunk(part_sum)
        return True

    def _combine_parts(
        self, chunk: Chunk, combination: tuple[Target, tuple[DerivedPart, ...]], total: RunSum
    ) -> ChunkFailure | None:
        try:
            open_part = self._sources.select_chunk(0).open_friend
            DerivedOutputs(self._read_channel, 0, chunk, QueryOptions()).combine_parts(*combination, open_part)
        except LivehistError as error:
            return failures.build_read_failure(chunk, error)
        total.coverage.add(chunk.index)
        return None

    @contextmanager
    def _open_part(self, spec: RunSpec, position: int, part: Chunk, usage: Usage) -> Iterator[ChunkColumns]:
        try:
            source = self._sources.select_source(position)
            open_friend = self._sources.select_chunk(position).open_friend
            columns = self._reader.open_chunk(
                source, part.file, part.start, part.stop, open_friend, part.partition_types
            )
        except ReadError as error:
            raise _UnreadableChunkError(error) from None
        columns.omits_empty_files, columns.empty_file_share = part.omits_empty_files, part.empty_file_share
        try:
            yield columns
        finally:
            usage.node_bytes += columns.bytes_read
            usage.read_seconds += columns.read_seconds
            if columns.read_error is not None:
                raise _UnreadableChunkError(columns.read_error)

    def _prefetch_batch(self, spec: RunSpec, position: int) -> None:
        """Start the reads of the chunk at `position` and of the next, and of further ones if chunks are short.

        Remote reads take round trips, so their window advances with every chunk.
        """
        deadline, remote_sources = time.monotonic() + _BATCH_SECONDS, set[Source]()
        if not self._reader.predict_names():
            return
        for count, chunk in enumerate(spec.chunks[position : position + MAX_READAHEAD_COUNT]):
            if spec.is_divisible and self._read_limit.expects_division(chunk):
                return
            self._prefetched_position = position + (1 if remote_sources else count)
            try:
                source = self._sources.select_source(position + count)
                if not self._reader.prefetch(source, chunk.file, chunk.start, chunk.stop):
                    return
            except ReadError:  # That chunk reports it.
                return
            if not is_local(source):
                remote_sources.add(source)
                if len(remote_sources) == _MAX_REMOTE_FILE_COUNT:
                    return
            elif count and time.monotonic() + count * self._chunk_seconds > deadline:
                return
        if spec.next_chunk is not None and position + MAX_READAHEAD_COUNT >= len(spec.chunks):
            with suppress(ReadError):
                source = self._sources.open_next_chunk(*spec.next_chunk)
                for part in self._read_limit.predict_first_calls(spec.next_chunk[0]):
                    self._reader.prefetch(source, part.file, part.start, part.stop)

    def _analyze_part(
        self, spec: RunSpec, position: int, usage: Usage, channel: ReadChannel | None, part: Chunk, monitor: Monitor
    ) -> Any:
        """Return the outputs of `part` of the chunk at `position`. Its files go to `channel`, which a probe lacks."""
        job, monitors = spec.job, iter([monitor])  # Not for the repeated calls, which only some executors make.
        output_directory, call_indexes = job.options.output_directory, itertools.count()
        columns: ChunkColumns

        def reset_state() -> None:
            if output_directory is not None:
                self._working_directory.clear_subdirectory(output_directory)
            with self._input_guard.check_reads():
                self._loader.reset_state(compute_seed(part))

        def run_chunk() -> Any:
            nonlocal columns
            if next(call_indexes):  # The previous call may have modified its columns in place.
                self._status.repetition_count += 1
                opened_part.close()
                columns = opened_part.enter_context(self._open_part(spec, position, part, usage))
            events = build_events(columns, _build_metadata(job, part))
            copy_rows = (lambda _: None) if channel is None else functools.partial(copy_table, columns)
            steps = self._steps.intercept_steps(job.code, part, usage)
            with self._input_guard.check_reads(), capture_tables(copy_rows), steps:
                return next(monitors, call_unmonitored)(self._loader.analysis, events)

        def iter_half_calls() -> Iterator[Callable[[], Any]]:
            for start, stop in itertools.pairwise([part.start, (part.start + part.stop) // 2, part.stop]):
                half = msgspec.structs.replace(part, start=start, stop=stop)
                self._status.repetition_count += 1
                yield functools.partial(self._analyze_part, spec, position, usage, None, half, call_unmonitored)

        def run_range(start: int, stop: int) -> Any:
            self._status.repetition_count += 1
            subrange = msgspec.structs.replace(part, start=start, stop=stop)
            steps = self._steps.intercept_steps(job.code, subrange, usage)
            with self._open_part(spec, position, subrange, usage) as range_columns, steps:
                return self._loader.analysis(build_events(range_columns, _build_metadata(job, subrange)))

        def record_startup(seconds: float) -> None:
            usage.startup_seconds += seconds

        self._collect_garbage()
        with ExitStack() as opened_part:
            columns = opened_part.enter_context(self._open_part(spec, position, part, usage))
            load_start = time.monotonic()
            self._status.startup_depth = 1
            reset_state()
            self._status.startup_depth = 0
            record_startup(time.monotonic() - load_start)
            with (  # Otherwise the file would count as costly.
                install_timer("numba:compiler_lock", record_startup),
                install_listener("numba:compiler_lock", self._startup_listener),
            ):
                if channel is None:
                    return run_chunk()
                calls = ChunkCalls(run_chunk, reset_state, iter_half_calls, run_range)
                value = self._probes.run_checked_call(part, calls, writes_files=output_directory is not None)
            if columns.read_error is not None:
                raise columns.read_error
            derived_outputs = DerivedOutputs(channel, position, part, job.options)
            value = derived_outputs.store_outputs(value, columns)
            if output_directory is not None:
                derived_outputs.store_directory(self._working_directory.path / output_directory, output_directory)
            self._working_directory.check_files()
            return value

    def _log_chunk_start(self, job: Job, chunk: Chunk) -> None:
        if self._log_descriptor is None or job.combination is not None:
            return
        record = {
            "time": time.time(),
            "node": self._node_name,
            "job_id": job.id,
            "query_id": job.query_id,
            "dataset": chunk.dataset,
            "file": chunk.file.name,
            "start": chunk.start,
            "stop": chunk.stop,
            "rank": chunk.rank,  # The names of the chunk's derived files begin with it.
        }
        with suppress(OSError):  # A full disk must not stop the analysis.
            os.write(self._log_descriptor, msgspec.json.encode(record) + b"\n")
