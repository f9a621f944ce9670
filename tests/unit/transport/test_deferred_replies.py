"""The caller of a deferred reply hears from the server until it is ready, and can abandon it."""

import asyncio

import pytest

from livehist.errors import NotFoundError
from livehist.model.message import Done
from livehist.tasks import cancel_tasks
from livehist.transport.connection import Connection
from livehist.transport.frames import Trailer
from livehist.transport.interface import Reply
from tests.unit.transport.test_transport import EchoServer, run_on_event_loop, wait_until


@pytest.mark.parametrize("outcome", ["reply", "error", "abandoned"])
@run_on_event_loop
async def test_deferred_reply_is_preceded_by_trailers_and_ends_with_its_caller(monkeypatch, outcome):
    async def build_reply():
        await server.is_released.wait()
        if outcome == "error":
            raise NotFoundError("details")
        return Reply(Done(), [b"payload"])

    async def handle_request(request):
        return Reply(deferred=reply)

    async def record_frame(connection, *arguments):
        frames.append(frame := await receive_frame(connection, *arguments))
        return frame

    frames, receive_frame = [], Connection.receive_frame
    monkeypatch.setattr(Connection, "receive_frame", record_frame)
    monkeypatch.setattr("livehist.transport.connection.TRAILER_INTERVAL_SECONDS", 0.01)
    async with EchoServer() as server:
        server.handle_request, reply = handle_request, asyncio.create_task(build_reply())
        call = asyncio.create_task(server.call_as_node("echo"))
        await wait_until(lambda: frames.count(Trailer(None)) >= 3)
        if outcome == "abandoned":
            await cancel_tasks([call])
            await wait_until(reply.cancelled)
            return
        server.is_released.set()
        if outcome == "error":
            with pytest.raises(NotFoundError, match="details"):
                await call
        else:
            assert await call == (Done(), b"payload", ())
