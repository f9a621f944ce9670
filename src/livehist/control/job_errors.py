"""Confines an unexpected exception to the job whose data or state caused it."""

import logging
import traceback
from collections.abc import Callable

from livehist.errors import InvalidRequestError, OutputError
from livehist.model.queries import ChunkFailure, FailureKind

MAX_TRACEBACK_LENGTH = 16_000

logger = logging.getLogger(__name__)


def describe_job_error(job_id: str, error: Exception) -> str:
    """Return the text with which the query fails. It has the traceback unless the query itself is at fault."""
    if isinstance(error, OutputError | InvalidRequestError):
        return str(error)
    logger.error("job %s fails", job_id, exc_info=error)
    text = "".join(traceback.format_exception(error))[-MAX_TRACEBACK_LENGTH:]
    return f"a node could not process the query:\n{text}".encode(errors="backslashreplace").decode()


def build_job_failure(job_id: str, error: Exception) -> ChunkFailure:
    """Return the failure that makes the leader end the query."""
    return ChunkFailure(0, FailureKind.USER, describe_job_error(job_id, error))


class isolate_job_errors:
    """A context manager that passes an exception to `fail_job`. A generator would cost more than most of its bodies."""

    __slots__ = ("_fail_job", "_job_id")

    def __init__(self, job_id: str, fail_job: Callable[[str, Exception], None]) -> None:
        self._job_id, self._fail_job = job_id, fail_job

    def __enter__(self) -> None:
        pass

    def __exit__(self, _: object, error: BaseException | None, __: object) -> bool:
        if isinstance(error, Exception):
            self._fail_job(self._job_id, error)
        return isinstance(error, Exception)
