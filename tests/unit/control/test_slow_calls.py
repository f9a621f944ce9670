"""A call between nodes outlasts its timeout while the work behind it advances."""

import asyncio
from types import SimpleNamespace

import pytest

from livehist.control.relay import CALL_TIMEOUT_SECONDS, ArtifactCache
from livehist.deploy import garbage_collection
from livehist.deploy.garbage_collection import MAX_DEFERRAL_SECONDS
from livehist.errors import UnavailableError
from livehist.model.codec import encode
from livehist.model.message import Done
from livehist.model.node_messages import Receipt
from livehist.tasks import TaskSet, get_time, run_with_background
from livehist.transport.interface import Response
from livehist.worker.output_server import DELIVERY_ATTEMPT_COUNT, OutputServer
from tests.unit.output_samples import build_encoded
from tests.unit.storage_fakes import run_with_virtual_clock

SLOW_SECONDS = 10 * CALL_TIMEOUT_SECONDS


@pytest.mark.parametrize(("parent_address", "attempt_count"), [("site", 1), ("other site", DELIVERY_ATTEMPT_COUNT)])
@run_with_virtual_clock
async def test_worker_waits_for_a_stalled_decoder_only_while_it_is_attached_there(parent_address, attempt_count):
    async def call_stalled_site(address, message, content, timeout, is_peer_stalled):
        timeouts.append(timeout)
        await asyncio.sleep(min(timeout, stall_seconds))
        if timeout < stall_seconds:
            raise UnavailableError("no byte moved")
        return Response(Receipt("site", is_accepted=True), b"")

    timeouts, stall_seconds, started_at = [], 4 * CALL_TIMEOUT_SECONDS, get_time()
    machine, network = SimpleNamespace(parent_address=parent_address), SimpleNamespace(call=call_stalled_site)
    partial = build_encoded([bytes(10**6)] * 70)
    await OutputServer(machine, "worker", network, TaskSet(), None)._send_partial("job", "site", partial)
    assert len(timeouts) == attempt_count
    assert (get_time() - started_at >= stall_seconds) == (parent_address == "site")


@pytest.mark.parametrize(("block_count", "expected_seconds"), [(0, 1), (10**8, MAX_DEFERRAL_SECONDS)])
@run_with_virtual_clock
async def test_full_garbage_collection_is_deferred_while_the_heap_is_large(monkeypatch, block_count, expected_seconds):
    started_at, collection = get_time(), asyncio.Event()
    collector = SimpleNamespace(get_count=lambda: (0, 0, 10**6), collect=collection.set)
    monkeypatch.setattr(garbage_collection, "gc", collector)
    monkeypatch.setattr(garbage_collection, "sys", SimpleNamespace(getallocatedblocks=lambda: block_count))
    await run_with_background(collection.wait(), garbage_collection.collect_periodically())
    assert get_time() - started_at == pytest.approx(expected_seconds, abs=1)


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
