"""Requests for a large view that wait for other transfers."""

import asyncio

import numpy as np
from msgspec.structs import replace

from livehist.master.queries import views
from livehist.master.queries.total import Total
from livehist.model.client_messages import GetView
from livehist.outputs.partial import Partial
from livehist.tasks import get_time
from tests.unit.master.test_master_peers import build_stopped_query
from tests.unit.output_samples import create_partial


def commit_total(query, sequence):
    partial = create_partial({"values": np.random.default_rng(sequence).random(600_000)}, sequence)
    query.total = Total(partial, partial, 0, {}, {})
    query.state = replace(query.state, info=replace(query.state.info, sequence=sequence))


async def read_view(reply):
    *payloads, header = [reply.payload, *[item async for item in reply.continuation]]
    return header.info.sequence, list(Partial.decode(*map(b"".join, payloads)).coverage)


def test_waiting_request_gets_the_newest_view_once_a_transfer_has_ended_or_is_slow(monkeypatch):
    async def run():
        query, publisher = build_stopped_query(), views.ViewPublisher()
        commit_total(query, 1)
        first = await publisher.get_view(query, GetView("id"))
        monkeypatch.setattr(views, "MAX_TURN_SECONDS", 0.2)
        second = asyncio.create_task(publisher.get_view(query, GetView("id")))
        assert not (await asyncio.wait([second], timeout=0.1))[0]
        commit_total(query, 2)
        assert await read_view(first) == (1, [1])
        unread_reply, started_at = await second, get_time()
        assert await read_view(await publisher.get_view(query, GetView("id"))) == (2, [2])
        assert get_time() - started_at < views.MAX_TURN_WAIT_SECONDS
        assert await read_view(unread_reply) == (2, [2])

    monkeypatch.setattr(views, "MAX_TRANSFER_COUNT", 1)
    monkeypatch.setattr(views, "MAX_TURN_SECONDS", 600.0)
    monkeypatch.setattr(views, "MAX_TURN_WAIT_SECONDS", 60.0)
    asyncio.run(run())
