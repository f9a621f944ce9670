"""Calls to a derived store. They may take minutes, so the server keeps the connection alive while it works."""

import asyncio
from collections.abc import Coroutine

from livehist.errors import LivehistError, ReadError, UnavailableError
from livehist.model.codec import Buffer
from livehist.model.derived_messages import (
    CombineParts,
    CopyFile,
    RecomputeChunk,
    RelayCall,
    StoreRequest,
    StoreResult,
    VerifyStoredFiles,
)
from livehist.model.message import Message
from livehist.transport.interface import Network, Reply

SILENCE_TIMEOUT = 5.0
OPERATION_TIMEOUT = 30.0
MIN_COPY_BYTES_PER_SECOND = 1e6


class StoreRefusalError(UnavailableError):
    """The server has answered, but could not perform the operation, as with a full disk."""


def _compute_timeout(message: StoreRequest | RelayCall) -> float:
    match message:
        case RelayCall(_, request):
            return _compute_timeout(request)
        case CopyFile(file, concurrency=concurrency):
            return OPERATION_TIMEOUT + concurrency * file.size / MIN_COPY_BYTES_PER_SECOND
        case VerifyStoredFiles(files):
            return OPERATION_TIMEOUT + sum(file.size for file in files) / MIN_COPY_BYTES_PER_SECOND
        case CombineParts(job) | RecomputeChunk(job):
            return OPERATION_TIMEOUT + job.options.chunk_timeout
    return OPERATION_TIMEOUT


def reply_when_done(operation: Coroutine[None, None, Buffer]) -> Reply:
    async def build_result() -> Message:
        try:
            return StoreResult(memoryview(await operation))
        except (LivehistError, OSError) as error:
            return StoreResult(error=str(error), is_read_error=isinstance(error, ReadError))

    return Reply(asyncio.create_task(build_result()))


async def call_store(network: Network, address: str, message: StoreRequest | RelayCall) -> memoryview:
    """Return the result of the server's operation, or raise `ReadError` or `UnavailableError`."""
    timeout = _compute_timeout(message)
    try:
        async with asyncio.timeout(timeout):
            result = (await network.call(address, message, timeout=SILENCE_TIMEOUT)).get_message(StoreResult)
    except TimeoutError:
        raise UnavailableError(f"{address} has not finished {type(message).__name__} within {timeout:g} s") from None
    if result.error is not None:
        raise (ReadError if result.is_read_error else StoreRefusalError)(result.error)
    return result.content
