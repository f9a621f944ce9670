"""A delivery does not time out while its receiver is stalled as a whole, and does once only the delivery is silent."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from livehist.control.relay import CALL_TIMEOUT_SECONDS
from livehist.control.uplink import Uplink
from livehist.errors import UnavailableError
from livehist.model.client_messages import VerifyDataset
from livehist.model.control_messages import Directive
from livehist.model.node_messages import Receipt
from livehist.submaster.batch_sender import BatchSender
from livehist.submaster.outbox import Batch
from livehist.tasks import TaskSet, get_time, run_with_background
from livehist.transport.interface import Response
from livehist.worker.output_machine import OutputMachine
from livehist.worker.output_server import OutputServer
from tests.unit.output_samples import build_encoded
from tests.unit.scheduling_fakes import build_member
from tests.unit.storage_fakes import run_with_virtual_clock
from tests.unit.transport.test_transport import EchoServer, run_on_event_loop

STALL_SECONDS = 20 * CALL_TIMEOUT_SECONDS + 0.1


@pytest.mark.parametrize("is_answered", [True, False])
@run_on_event_loop
async def test_timeout_of_a_call_starts_again_while_its_peer_is_stalled(is_answered):
    def is_peer_stalled():
        expiries.extend(server.requests)
        if is_answered and len(expiries) == 3:
            server.is_released.set()
        return is_answered or len(expiries) < 3

    expiries = []
    async with EchoServer() as server:
        await server.call_as_node("connect")
        server.requests.clear()
        call = server.peer.call(server.address, VerifyDataset("block"), timeout=0.01, is_peer_stalled=is_peer_stalled)
        if is_answered:
            await call
        else:
            with pytest.raises(UnavailableError, match="no byte moved"):
                await call
        assert len(expiries) >= 3


@pytest.mark.parametrize("role", ["worker", "submaster"])
@pytest.mark.parametrize("has_directives", [False, True], ids=["stalled parent", "lost connection"])
@run_with_virtual_clock
async def test_delivery_outlasts_any_stall_of_its_parent(role, has_directives):
    async def call_parent(address, message, content, timeout, is_peer_stalled=bool):
        while get_time() + timeout < response_time:
            await asyncio.sleep(timeout)
            if not is_peer_stalled():
                failure_times.append(get_time())
                raise UnavailableError("no byte moved")
        return Response(Receipt("parent", is_accepted=True), b"")

    async def send_directives():
        directive = Directive("parent:1", "parent", 0, "child", 1, lease_deadline=0.0)
        while uplink.accept_directive(directive := replace(directive, sequence=directive.sequence + 1), get_time()):
            await asyncio.sleep(0.5 if has_directives else 2 * STALL_SECONDS)

    response_time, failure_times, network = get_time() + STALL_SECONDS, [], SimpleNamespace(call=call_parent)
    uplink = Uplink("child", build_member("child", incarnation="child"))
    if role == "worker":
        server = OutputServer(OutputMachine(uplink), "child", network, TaskSet(), None)
        delivery = server._send_partial("job", "parent:1", build_encoded([b""]))
    else:
        sender = BatchSender(SimpleNamespace(uplink=uplink), network, None, None, None, None)
        delivery = sender._send_batch(Batch("batch", "job", None), "parent:1", build_encoded([b""]))
    await run_with_background(delivery, send_directives())
    assert bool(failure_times) == has_directives
