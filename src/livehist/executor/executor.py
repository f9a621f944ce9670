"""The executor process: runs the packets of one job."""

import contextlib
import copy
import gc
import math
import os
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
from numba.core.event import install_timer
from pyroaring import BitMap

from livehist.errors import LivehistError, OutputError, ReadError
from livehist.events.reader import MAX_READAHEAD_COUNT, ChunkColumns, EventReader
from livehist.events.sources import is_local
from livehist.executor import failures
from livehist.executor.derived_outputs import DerivedOutputs
from livehist.executor.environment import EnvironmentGuard, QueryEnvironment
from livehist.executor.global_generators import compute_seed
from livehist.executor.loader import AnalysisLoader
from livehist.executor.object_graph import LibraryObjects
from livehist.executor.prefilled_state import PrefilledStateGuard
from livehist.executor.protocol import (
    ENVIRONMENT_FILE,
    FILES_DIRECTORY,
    MEMORY_ERROR_EXIT_CODE,
    AssignCode,
    PacketReport,
    RunPacket,
    SharedStatus,
    TemplateSettings,
    TrimHeap,
)
from livehist.executor.sources import PacketSources, ReadChannel
from livehist.executor.working_directory import WorkingDirectory
from livehist.model.chunks import Chunk
from livehist.model.codec import Buffer, decode
from livehist.model.derived import Encoding, Target
from livehist.model.queries import ChunkFailure, FailureKind, Job, Usage
from livehist.outputs.accumulator import OutputAccumulator
from livehist.outputs.chunk_moments import MomentBuilder
from livehist.outputs.partial import Partial
from livehist.outputs.parts import assign_part_index
from livehist.system.channel import BlockingChannel
from livehist.system.linux import libc

REQUEST_TYPES: Any = RunPacket | TrimHeap
# Code that runs once per chunk finds the CPU's caches cold. Chunks that take this long together share one pass of it.
_BATCH_SECONDS = 0.02


class _PacketSum:
    def __init__(self) -> None:
        self.coverage, self._accumulator, self._moments = BitMap(), OutputAccumulator(), OutputAccumulator()

    def add_chunk(self, chunk: Chunk, value: Any, event_count: int) -> None:
        self._accumulator.add_user(value, chunk.rank)
        self.coverage.add(chunk.index)
        if chunk.has_moments and (moments := MomentBuilder(event_count or 1).build_moments(value)) is not None:
            with contextlib.suppress(OutputError):  # As in `Partial.merge_contents`.
                self._moments.add_user(moments, chunk.rank)

    def encode(self, part_index: int) -> list[Buffer]:
        outputs = self._accumulator.finish_outputs()
        if part_index:
            assign_part_index(outputs.root, part_index)
        return (
            Partial(self.coverage, outputs, moments=self._moments.finish_outputs()).encode(dense=True)
            if self.coverage
            else []
        )


def _build_metadata(job: Job, chunk: Chunk) -> dict[str, Any]:
    return copy.deepcopy(job.metadata_by_dataset.get(chunk.dataset, {})) | {
        "dataset": chunk.dataset,
        "filename": chunk.file.name,
        "treename": chunk.file.tree,
        "entrystart": chunk.start,
        "entrystop": chunk.stop,
    }


class Executor:
    def __init__(
        self,
        settings: TemplateSettings,
        assignment: AssignCode,
        status: SharedStatus,
        read_channel: BlockingChannel,
        library_objects: LibraryObjects,
        log_descriptor: int | None,
    ) -> None:
        self._settings = settings
        code_directory = Path(assignment.code_directory)
        self._files_directory = code_directory / FILES_DIRECTORY
        self._working_directory = WorkingDirectory(Path(assignment.scratch_directory, "work"), self._files_directory)
        self._status = status
        self._log_descriptor = log_descriptor
        environment = decode((code_directory / ENVIRONMENT_FILE).read_bytes(), QueryEnvironment)
        self._environment_guard = EnvironmentGuard(environment)
        self._loader = AnalysisLoader(code_directory, self._working_directory, library_objects)
        self._state_guard = PrefilledStateGuard(self._loader)
        self._read_channel = ReadChannel(read_channel)
        self._sources: PacketSources
        self._chunk_seconds = math.inf  # Of the last chunk that succeeded.
        self._prefetched_position = 0
        self._collected_at = 0.0
        self._reader = EventReader()

    def serve_packets(self, channel: BlockingChannel) -> None:
        """Run until the daemon closes `channel`, which raises `ConnectionError`."""
        while True:
            if isinstance(request := channel.receive(REQUEST_TYPES)[0], RunPacket):
                self._run_packet(request, channel)
            else:
                gc.collect()
                libc.malloc_trim(0)

    def _run_packet(self, packet: RunPacket, channel: BlockingChannel) -> None:
        cpu_start = time.process_time()
        partial, report = _PacketSum(), PacketReport([], Usage())
        self._sources = PacketSources(packet, self._read_channel, self._status)
        self._prefetched_position = 0
        for position, chunk in enumerate(packet.chunks):
            started_at = time.monotonic()
            self._status.chunk_position = position
            if position >= self._status.chunk_limit or started_at > self._status.lease_deadline:
                break
            self._log_chunk_start(packet.job, chunk)
            report.usage.chunk_count += 1
            if failure := self._run_chunk(packet, position, partial, report.usage):
                report.failures.append(failure)
                if failure.kind is not FailureKind.READ:
                    break
            else:
                self._chunk_seconds = time.monotonic() - started_at
            self._collect_garbage()
        self._sources.close()
        report = msgspec.structs.replace(report, column_names=self._reader.predict_names())
        encode_start = time.monotonic()
        payload = partial.encode(packet.part_index)
        report.usage.merge_seconds += time.monotonic() - encode_start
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

    def _run_chunk(self, packet: RunPacket, position: int, partial: _PacketSum, usage: Usage) -> ChunkFailure | None:
        chunk = packet.chunks[position]
        if packet.job.combination is not None:
            return self._combine_parts(chunk, packet.job.combination, partial)
        try:
            columns = self._open_chunk(packet, position)
        except ReadError as error:
            return failures.build_read_failure(chunk, error)
        failure = None
        try:
            self._analyze_chunk(packet, position, columns, partial, usage)
        except MemoryError:
            os._exit(MEMORY_ERROR_EXIT_CODE)  # A merge may have been interrupted.
        except BaseException as error:
            failure = failures.build_user_failure(chunk, error, str(self._files_directory))
        usage.node_bytes += columns.bytes_read
        usage.read_seconds += columns.read_seconds
        return failure if columns.read_error is None else failures.build_read_failure(chunk, columns.read_error)

    def _combine_parts(
        self, chunk: Chunk, combination: tuple[Target, Encoding], partial: _PacketSum
    ) -> ChunkFailure | None:
        try:
            open_part = self._sources.select_chunk(0).open_friend
            DerivedOutputs(self._read_channel, 0, chunk).combine_parts(*combination, open_part)
        except LivehistError as error:
            return failures.build_read_failure(chunk, error)
        partial.coverage.add(chunk.index)
        return None

    def _open_chunk(self, packet: RunPacket, position: int) -> ChunkColumns:
        if position >= self._prefetched_position:
            self._sources.close_other_files(position)
            if self._chunk_seconds < math.inf:  # The reader can predict the columns.
                self._prefetch_batch(packet, position)
        chunk = packet.chunks[position]
        source, open_friend = self._sources.select_source(position), self._sources.select_chunk(position).open_friend
        columns = self._reader.open_chunk(source, chunk.file, chunk.start, chunk.stop, open_friend)
        columns.omits_empty_files = chunk.omits_empty_files
        return columns

    def _prefetch_batch(self, packet: RunPacket, position: int) -> None:
        """Prefetch the chunk after `position`, and further local ones if chunks are short."""
        deadline = time.monotonic() + _BATCH_SECONDS
        for count, chunk in enumerate(packet.chunks[position + 1 : position + MAX_READAHEAD_COUNT], start=1):
            with suppress(ReadError):  # That chunk reports it.
                source = self._sources.select_source(position + count)
                if count > 1 and not is_local(source):
                    return
                self._reader.prefetch(source, chunk.file, chunk.start, chunk.stop)
            self._prefetched_position = position + count
            if time.monotonic() + count * self._chunk_seconds > deadline:
                return

    def _analyze_chunk(
        self, packet: RunPacket, position: int, columns: ChunkColumns, partial: _PacketSum, usage: Usage
    ) -> None:
        job, chunk = packet.job, packet.chunks[position]
        output_directory = job.options.output_directory

        def reset_state() -> None:
            if output_directory is not None:
                self._working_directory.clear_subdirectory(output_directory)
            with self._environment_guard.check_reads():
                self._loader.reset_state(compute_seed(chunk))

        def run_chunk() -> Any:
            with self._environment_guard.check_reads():
                return self._loader.analysis(columns.build_events(_build_metadata(job, chunk)))

        def record_startup(seconds: float) -> None:
            usage.startup_seconds += seconds

        load_start = time.monotonic()
        reset_state()
        record_startup(time.monotonic() - load_start)
        with install_timer("numba:compiler_lock", record_startup):  # Otherwise the scheduler takes the file for costly.
            value = self._state_guard.run_analysis(run_chunk, reset_state)
        if columns.read_error is not None:
            return
        derived_outputs = DerivedOutputs(self._read_channel, position, chunk, job.options.sample not in (None, 1))
        value = derived_outputs.store_outputs(value, columns)
        if output_directory is not None:
            derived_outputs.store_directory(self._working_directory.path / output_directory, output_directory)
        self._working_directory.check_files()
        merge_start = time.monotonic()
        partial.add_chunk(chunk, value, columns.stop - columns.start)
        usage.merge_seconds += time.monotonic() - merge_start

    def _log_chunk_start(self, job: Job, chunk: Chunk) -> None:
        if self._log_descriptor is None or job.combination is not None:
            return
        record = {
            "time": time.time(),
            "node": self._settings.node_name,
            "job_id": job.id,
            "query_id": job.query_id,
            "dataset": chunk.dataset,
            "file": chunk.file.name,
            "start": chunk.start,
            "stop": chunk.stop,
        }
        with suppress(OSError):  # A full disk must not stop the analysis.
            os.write(self._log_descriptor, msgspec.json.encode(record) + b"\n")
