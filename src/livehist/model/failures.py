"""The classification and text of a chunk's failure."""

import errno
import os
import traceback

import livehist
from livehist.errors import OutputError
from livehist.model.chunks import Chunk
from livehist.model.queries import ChunkFailure, FailureKind
from livehist.model.urls import strip_credentials

MAX_MESSAGE_LENGTH = 16_000

_PACKAGE_DIRECTORY = os.path.join(livehist.__path__[0], "")


class AnalysisRefusedError(Exception):
    """The analysis ran, but did something that would give a wrong result or lose data."""


def _build_failure(chunk: Chunk, kind: FailureKind, summary: str, details: str) -> ChunkFailure:
    if len(details) > MAX_MESSAGE_LENGTH:
        details = f"{details[: MAX_MESSAGE_LENGTH // 2]}\n[truncated]\n{details[-MAX_MESSAGE_LENGTH // 2 :]}"
    message = (
        f"{summary} in data set {chunk.dataset!r}, file {chunk.file.name}, "
        f"entries [{chunk.start}, {chunk.stop}):{details}"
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
    # Another worker may have space, or a working disk.
    is_disk_error = isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EIO)
    kind = FailureKind.CRASH if is_disk_error else FailureKind.USER
    return _build_failure(chunk, kind, "the analysis raised an exception", f"\n{text.rstrip()}")


def _remove_internal_frames(description: traceback.TracebackException) -> None:
    description.stack[:] = [
        frame for frame in description.stack if not frame.filename.startswith((_PACKAGE_DIRECTORY, "<frozen importlib"))
    ]
    for related in (description.__cause__, description.__context__, *(description.exceptions or ())):
        if related is not None:
            _remove_internal_frames(related)
