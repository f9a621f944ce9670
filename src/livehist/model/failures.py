"""The classification and text of a chunk's failure."""

import errno
import os
import sysconfig
import traceback
from bdb import BdbQuit
from collections.abc import Callable
from typing import Any

import xxhash
from msgspec import Struct
from msgspec.structs import replace
from pyroaring import BitMap

import livehist
from livehist.errors import OutputError
from livehist.model.chunks import Chunk
from livehist.model.queries import ChunkFailure, FailureKind
from livehist.model.urls import strip_credentials

MAX_MESSAGE_LENGTH = 16_000

_PACKAGE_DIRECTORY = os.path.join(livehist.__path__[0], "")
SKIPPED_REASON_PREFIX = "the analysis raised "
# Those of livehist and of the standard library.
INTERNAL_PATH_PREFIXES = (_PACKAGE_DIRECTORY, os.path.join(sysconfig.get_path("stdlib"), ""), "<frozen ", "<string>")


class FailureGroup(Struct, frozen=True):
    """The `chunks` whose exceptions have one cause. `traceback` is that of the chunk with `first_index`."""

    traceback: str
    first_index: int
    chunks: BitMap

    def exclude_chunks(self, chunks: BitMap) -> "FailureGroup":
        return replace(self, chunks=self.chunks - chunks)


class SkippedChunkError(Exception):
    """Its `__cause__` is an exception of the analysis that skips the chunk, whatever the query's `on_error`."""


class AnalysisRefusedError(Exception):
    """The analysis ran, but did something that would give a wrong result or lose data."""


def is_analysis_file(path: str) -> bool:
    """Return whether the file name of a frame belongs neither to livehist nor to an installed library."""
    return not (path.startswith(INTERNAL_PATH_PREFIXES) or "/site-packages/" in path or "/dist-packages/" in path)


def shorten_text(text: str, max_length: int) -> str:
    return text if len(text) <= max_length else f"{text[: max_length // 2]}\n[truncated]\n{text[-max_length // 2 :]}"


def _build_failure(chunk: Chunk, kind: FailureKind, summary: str, details: str) -> ChunkFailure:
    message = (
        f"{summary} in data set {chunk.dataset!r}, file {chunk.file.name}, "
        f"entries [{chunk.start}, {chunk.stop}):{shorten_text(details, MAX_MESSAGE_LENGTH)}"
    )
    replica = chunk.file.replicas[0] if kind is FailureKind.READ else ""
    return ChunkFailure(chunk.index, kind, message.encode(errors="backslashreplace").decode(), replica)


def build_read_failure(chunk: Chunk, reason: object) -> ChunkFailure:
    replica = strip_credentials(chunk.file.replicas[0])
    return _build_failure(chunk, FailureKind.READ, f"cannot read replica {replica}", f" {reason}")


def build_crash_failure(chunk: Chunk, reason: str) -> ChunkFailure:
    return _build_failure(chunk, FailureKind.CRASH, "the executor failed", f" {reason}")


def build_scratch_failure(chunk: Chunk, limit_bytes: int) -> ChunkFailure:
    details = f" its temporary files exceeded the worker's executor_scratch_limit_bytes of {limit_bytes >> 20} MiB"
    return _build_failure(chunk, FailureKind.USER, "the analysis was stopped", details)


def build_user_failure(chunk: Chunk, error: BaseException, files_directory: str) -> ChunkFailure:
    """Describe `error` without livehist's frames, and with shipped files relative to `files_directory`."""
    if isinstance(error, SkippedChunkError):
        error = error.__cause__ or error
    if isinstance(error, OutputError):
        return _build_failure(chunk, FailureKind.USER, "the analysis returned an unsupported output", f" {error}")
    if isinstance(error, AnalysisRefusedError):
        return _build_failure(chunk, FailureKind.USER, "the analysis was refused", f" {error}")
    description = traceback.TracebackException.from_exception(error)
    _remove_internal_frames(description)
    text = "".join(description.format()).replace(os.path.join(files_directory, ""), "")
    if isinstance(error, ModuleNotFoundError) and error.name:
        text += (
            f"Module {error.name!r} is neither installed on the worker nor shipped with the query. "
            f"Submit with its package in requirements= or, if it is pure Python, with modules=[{error.name!r}]."
        )
    if isinstance(error, FileNotFoundError) and error.filename:
        text += "To ship a data file of the client, submit with files=[path] and open it by its relative path."
        text += " The home directory of a worker's account is hidden, except for the worker's readable_paths."
    if isinstance(error, OSError) and error.errno in (errno.EACCES, errno.EROFS):
        text += "An analysis can write only under tempfile.gettempdir(), and cannot read its worker's private files."
    if isinstance(error, BdbQuit):
        text += "breakpoint() has a prompt only in run_local and in the debug() method of a failure."
    # Another worker may have space, or a working disk.
    is_disk_error = isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EIO)
    kind = FailureKind.CRASH if is_disk_error else FailureKind.USER
    failure = _build_failure(chunk, kind, "the analysis raised an exception", f"\n{text.rstrip()}")
    return replace(failure, cause=_describe_cause(error, description.stack))


def _describe_cause(error: BaseException, stack: traceback.StackSummary) -> str:
    """The message of `error` is left out, since it often has values of the chunk."""
    locations = {index: f"{os.path.basename(frame.filename)}:{frame.lineno}" for index, frame in enumerate(stack)}
    own_locations = [f" at {text}" for index, text in locations.items() if is_analysis_file(stack[index].filename)]
    summary = ascii(type(error).__name__ + "".join(own_locations[-1:]))[1:-1]
    return f"{summary:.200} (traceback {xxhash.xxh32_hexdigest(ascii(locations).encode())})"


def is_skippable(error: BaseException, on_error: str, caller: Callable[..., Any]) -> bool:
    """Only an exception from inside `caller`, which calls the analysis, has left no part of the chunk's outputs."""
    if not isinstance(error, Exception) or isinstance(error, BdbQuit):
        return False
    is_inside = any(frame.f_code is caller.__code__ for frame, _ in traceback.walk_tb(error.__traceback__))
    return is_inside and (on_error == "skip" or isinstance(error, SkippedChunkError))


def mark_skipped(failure: ChunkFailure) -> ChunkFailure:
    """A refusal, an unsupported output and an error of the worker's disk keep their kinds."""
    return replace(failure, kind=FailureKind.SKIPPED) if failure.cause and failure.kind is FailureKind.USER else failure


def explain_missing_chunk(failure: ChunkFailure) -> str:
    return SKIPPED_REASON_PREFIX + failure.cause if failure.kind is FailureKind.SKIPPED else failure.message


def _remove_internal_frames(description: traceback.TracebackException) -> None:
    description.stack[:] = [
        frame for frame in description.stack if not frame.filename.startswith((_PACKAGE_DIRECTORY, "<frozen importlib"))
    ]
    for related in (description.__cause__, description.__context__, *(description.exceptions or ())):
        if related is not None:
            _remove_internal_frames(related)
