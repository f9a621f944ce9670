"""Calls to a derived store. They may take minutes, so the server keeps the connection alive while it works."""

import asyncio
from collections.abc import Coroutine

from livehist.errors import LivehistError, UnavailableError
from livehist.model.codec import Buffer
from livehist.model.derived_messages import StoreResult
from livehist.model.message import Message
from livehist.transport.interface import Network, Reply

SILENCE_TIMEOUT = 5.0
OPERATION_TIMEOUT = 900.0


def reply_when_done(operation: Coroutine[None, None, Buffer]) -> Reply:
    async def build_result() -> Message:
        try:
            return StoreResult(memoryview(await operation))
        except (LivehistError, OSError) as error:
            return StoreResult(error=str(error))

    return Reply(asyncio.create_task(build_result()))


async def call_store(
    network: Network, address: str, message: Message, timeout: float = OPERATION_TIMEOUT
) -> memoryview:
    """Return the result of the server's operation, or raise `UnavailableError`."""
    try:
        async with asyncio.timeout(timeout):
            result = (await network.call(address, message, timeout=SILENCE_TIMEOUT)).get_message(StoreResult)
    except TimeoutError:
        raise UnavailableError(f"{address} has not finished {type(message).__name__} within {timeout:g} s") from None
    if result.error is not None:
        raise UnavailableError(result.error)
    return result.content
