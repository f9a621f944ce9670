"""Receives the files of one run from its executor. Only their durable references enter the run's partial."""

import asyncio
import contextlib
import errno
import itertools
import logging
import shutil
import tempfile
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from livehist.errors import InvalidRequestError, UnavailableError
from livehist.events.index.file_index import IndexBuilder
from livehist.events.index.type_key import compute_type_key
from livehist.executor.protocol import AppendBlock, RunSpec, SealFile, WriteRequest
from livehist.file_service.derived_store import DerivedStore, Upload
from livehist.model.chunks import Chunk
from livehist.model.derived import DerivedPart, Target, build_file_name, check_target_name, merge_parts
from livehist.model.files import FileRecord
from livehist.model.queries import ChunkFailure, FailureKind, Job
from livehist.worker.executors.interface import RunResult
from livehist.worker.executors.launcher import RETRY_DELAY_SECONDS

MAX_PENDING_FILE_COUNT = 4  # The executor continues while this many files are being flushed and copied.
MIN_FREE_SCRATCH_BYTES = 32 << 20  # More than a writer takes between two checks.
SCRATCH_CHECK_SECONDS = 0.02

logger = logging.getLogger(__name__)

_RAISED_KINDS = (FailureKind.USER, FailureKind.SKIPPED)


class DerivedStorage(NamedTuple):
    """`run_local` has no other node, and so no `replicate_file`."""

    store: DerivedStore
    replicate_file: Callable[[FileRecord, str], Awaitable[FileRecord]] | None = None


class RunFiles:
    """The leader later deletes the files of a run that fails, is cancelled or loses a race."""

    def __init__(self, storage: DerivedStorage | None, scratch_directory: Path | None = None) -> None:
        self._storage = storage
        self._scratch_directory = scratch_directory
        self._has_output_directory = False
        self._upload: Upload | None = None
        self._error: Exception | None = None
        self._file_numbers = itertools.count()
        self._tasks: list[asyncio.Task[None]] = []
        self._parts: dict[tuple[int, Target], list[DerivedPart]] = {}  # By chunk index and target.

    @property
    def has_files(self) -> bool:
        return bool(self._parts or self._upload or self._error or self._has_output_directory)

    @property
    def has_pending_files(self) -> bool:
        return not all(task.done() for task in self._tasks)

    async def serve_write(self, spec: RunSpec, request: WriteRequest) -> None:
        if self._storage is None:
            raise InvalidRequestError("this node has no directory for derived files")
        try:
            if isinstance(request, AppendBlock):
                self._upload = self._upload or self._storage.store.create_upload(spec.job.user)
                await self._upload.append_block(request.block)
            else:
                await self._check_scratch_disk(spec.job)
                chunk = spec.get_chunk(request.position)
                check_target_name("name", request.target.name)
                target = replace(request.target, source=chunk.dataset)
                parts = self._parts.setdefault((chunk.index, target), [])
                if isinstance(request, SealFile):
                    chunk = replace(chunk, start=min(max(chunk.start, request.part_start), chunk.stop))
                    self._start_sealing(self._storage, spec.job, chunk, request, parts)
        except OSError as error:
            self._error = error
        await self._wait_for_files(MAX_PENDING_FILE_COUNT)

    @contextlib.contextmanager
    def watch_scratch_disk(self, job: Job) -> Iterator[None]:
        """Run the analysis inside this context. ROOT only prints a failed write, and leaves a truncated file."""

        async def check_periodically() -> None:
            while self._error is None:
                await self._check_scratch_disk(job)
                await asyncio.sleep(SCRATCH_CHECK_SECONDS)

        self._has_output_directory = job.options.output_directory is not None
        with contextlib.ExitStack() as resources:
            if self._has_output_directory:
                resources.callback(asyncio.create_task(check_periodically()).cancel)
            yield

    async def complete_result(self, result: RunResult) -> RunResult:
        """Give the result's partial the files of its chunks, once all are durable."""
        self._upload = None
        has_raised = any(failure.kind in _RAISED_KINDS for failure in result.failures)
        try:
            if self._scratch_directory is not None and (has_raised or self._has_output_directory):
                await asyncio.to_thread(_check_writable, self._scratch_directory)
                if has_raised and await asyncio.to_thread(_is_full, self._scratch_directory):
                    # As for ENOSPC, which numpy and sqlite3 do not report: another worker may have space.
                    result.partial, result.failures = None, list(map(_allow_retry, result.failures))
            await self._wait_for_files(0)
        except UnavailableError as error:  # The node is at fault, so the chunks are issued again and lose no attempt.
            logger.warning("%s", error)
            await asyncio.sleep(RETRY_DELAY_SECONDS)
            return RunResult(printed_text=f"{error}\n")
        if (partial := result.partial) is not None:
            partial.derived = {}
            for (chunk_index, target), parts in self._parts.items():
                if chunk_index in partial.coverage:
                    partial.derived = merge_parts(partial.derived, {target: tuple(parts)})
        return result

    async def _check_scratch_disk(self, job: Job) -> None:
        if job.options.output_directory is not None and (directory := self._scratch_directory) is not None:
            free_bytes = (await asyncio.to_thread(shutil.disk_usage, directory)).free
            if free_bytes < MIN_FREE_SCRATCH_BYTES:
                message = f"output_directory may have truncated files, since {directory} had {free_bytes:,} free bytes"
                self._error = OSError(errno.ENOSPC, message)

    def _start_sealing(
        self, storage: DerivedStorage, job: Job, chunk: Chunk, request: SealFile, parts: list[DerivedPart]
    ) -> None:
        upload, self._upload = self._upload or storage.store.create_upload(job.user), None
        tree = request.encoding.tree if request.encoding else ""
        position = chunk.rank, chunk.start, next(self._file_numbers)
        name = build_file_name(job.query_id, job.tag, position, tree, request.label)
        index = request.index or IndexBuilder().build_index(b"", tree)

        async def seal_file() -> None:
            try:
                file = await upload.seal_file(name, index)
                type_key = compute_type_key(index)
                if storage.replicate_file is not None:
                    file = await storage.replicate_file(file, job.user)
            except Exception as error:  # After any failure, the partial must not be delivered without this file.
                self._error = error
            else:
                source_key, encoding = chunk.file.content_key, request.encoding
                parts.append(DerivedPart(file, chunk.rank, chunk.start, source_key, encoding, type_key, request.notes))

        self._tasks.append(asyncio.create_task(seal_file()))

    async def _wait_for_files(self, max_pending_count: int) -> None:
        while len(self._tasks) > max_pending_count and self._error is None:
            await asyncio.wait(self._tasks[:1])
            self._tasks = [task for task in self._tasks if not task.done()]
        if self._error is not None:
            raise UnavailableError(f"cannot store a derived file: {self._error}")


def _check_writable(directory: Path) -> None:
    """Raise `UnavailableError` if the disk has failed. A library may have replaced that error, or only printed it."""
    try:
        tempfile.TemporaryFile(dir=directory).close()
    except OSError as error:
        if error.errno in (errno.EROFS, errno.EIO):
            raise UnavailableError(f"cannot write to the scratch directory {directory}: {error.strerror}") from error


def _is_full(directory: Path) -> bool:
    with contextlib.suppress(OSError):
        return shutil.disk_usage(directory).free < MIN_FREE_SCRATCH_BYTES
    return False


def _allow_retry(failure: ChunkFailure) -> ChunkFailure:
    return replace(failure, kind=FailureKind.CRASH) if failure.kind in _RAISED_KINDS else failure
