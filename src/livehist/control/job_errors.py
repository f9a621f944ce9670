"""Confines an unexpected exception to the job whose data or state caused it."""

import contextlib
import logging
import traceback
from collections.abc import Callable, Iterator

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


@contextlib.contextmanager
def isolate_job_errors(job_id: str, fail_job: Callable[[str, Exception], None]) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        fail_job(job_id, error)
