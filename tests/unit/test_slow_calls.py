"""A call between nodes outlasts its timeout while the work behind it advances."""

import asyncio
from types import SimpleNamespace

from livehist.control.relay import CALL_TIMEOUT_SECONDS, MAX_QUICK_DELIVERY_BYTES, ArtifactCache, answer_delivery
from livehist.errors import UnavailableError
from livehist.model.codec import encode
from livehist.model.message import Done
from livehist.model.node_messages import Receipt
from livehist.tasks import TaskSet, get_time
from livehist.transport.interface import Response
from tests.unit.storage_fakes import run_with_virtual_clock

SLOW_SECONDS = 10 * CALL_TIMEOUT_SECONDS


@run_with_virtual_clock
async def test_delivery_is_answered_with_trailers_while_it_is_decoded():
    async def decode_slowly():
        await asyncio.sleep(SLOW_SECONDS)
        return Receipt("leader", is_accepted=True)

    started_at = get_time()
    reply = await answer_delivery(TaskSet(), MAX_QUICK_DELIVERY_BYTES + 1, decode_slowly())
    assert get_time() == started_at
    assert await reply.message == Receipt("leader", is_accepted=True)


@run_with_virtual_clock
async def test_worker_gets_artifacts_that_reach_its_submaster_slowly():
    async def call_leader(address, request, timeout):
        requests.append(request)
        await asyncio.sleep(SLOW_SECONDS)  # Bytes keep moving.
        return Response(Done(), encode({"digest": b"code"}))

    async def call_submaster(address, request, timeout):
        started_at, reply = get_time(), await submaster.answer_request(request.digests)
        if get_time() - started_at >= timeout:
            raise UnavailableError("no byte moved")
        return Response(reply.message, b"".join(reply.payload))

    requests, uplink = [], SimpleNamespace(parent_address="parent")
    submaster, worker = (
        ArtifactCache(SimpleNamespace(call=call), uplink, 100) for call in (call_leader, call_submaster)
    )
    assert await worker.get_artifacts(["digest"]) == {"digest": b"code"}
    assert len(requests) == 1
