"""A burst of background calls opens few connections at a time, and delays no other call."""

import asyncio

import pytest

from livehist.errors import UnavailableError
from livehist.model.derived_messages import DigestStoredFiles, LocateRoots, RelayCall
from livehist.transport.interface import Reply
from livehist.transport.pool import MAX_BACKGROUND_HANDSHAKES_PER_ADDRESS, BackgroundPool
from tests.unit.transport.test_transport import TIMEOUT, EchoServer, run_on_event_loop, wait_until

CALL_COUNT = 80


class HandshakeGate:
    """Delays the handshakes of background calls until `is_open`, and then fails them if it has an `error`."""

    def __init__(self, monkeypatch):
        self.is_open, self.error = asyncio.Event(), None
        self.count = self.running_count = self.max_running_count = 0
        open_connection = BackgroundPool.open_connection

        async def open_after_gate(*arguments):
            self.count, self.running_count = self.count + 1, self.running_count + 1
            self.max_running_count = max(self.max_running_count, self.running_count)
            try:
                await self.is_open.wait()
                if self.error:
                    raise self.error
                return await open_connection(*arguments)
            finally:
                self.running_count -= 1

        monkeypatch.setattr(BackgroundPool, "open_connection", open_after_gate)


def start_calls(server, message):
    return [asyncio.create_task(server.peer.call(server.address, message, timeout=TIMEOUT)) for _ in range(CALL_COUNT)]


async def reply_at_once(request):
    return Reply()


@pytest.mark.parametrize("message", [LocateRoots(), RelayCall("root", DigestStoredFiles())], ids=type)
@run_on_event_loop
async def test_short_calls_reuse_connections_and_delay_no_other_call(monkeypatch, tmp_path, message):
    gate = HandshakeGate(monkeypatch)
    async with EchoServer(tmp_path, use_tls=True) as server:
        calls = start_calls(server, message)
        await server.call_as_node("echo")
        server.handle_request = reply_at_once
        gate.is_open.set()
        await asyncio.gather(*calls)
    assert gate.max_running_count == MAX_BACKGROUND_HANDSHAKES_PER_ADDRESS
    assert gate.count < CALL_COUNT / 2


@run_on_event_loop
async def test_long_calls_all_run_at_once_although_some_waiting_ones_are_cancelled(monkeypatch):
    async def reply_when_released(request):
        server.requests.append(request)
        await server.is_released.wait()
        return Reply()

    gate = HandshakeGate(monkeypatch)
    async with EchoServer() as server:
        server.handle_request, calls = reply_when_released, start_calls(server, LocateRoots())
        await wait_until(lambda: gate.count)
        for call in calls[::2]:
            call.cancel()
        gate.is_open.set()
        await wait_until(lambda: len(server.requests) == CALL_COUNT // 2)
        server.is_released.set()
        await asyncio.gather(*calls[1::2])


@run_on_event_loop
async def test_failed_handshake_fails_the_waiting_calls_but_no_later_one(monkeypatch):
    gate = HandshakeGate(monkeypatch)
    async with EchoServer() as server:
        server.handle_request, calls = reply_at_once, start_calls(server, LocateRoots())
        await wait_until(lambda: gate.count)
        gate.error = UnavailableError("timed out")
        gate.is_open.set()
        assert set(map(str, await asyncio.gather(*calls, return_exceptions=True))) == {"timed out"}
        assert gate.count == MAX_BACKGROUND_HANDSHAKES_PER_ADDRESS
        gate.error = None
        await asyncio.gather(*start_calls(server, LocateRoots()))
