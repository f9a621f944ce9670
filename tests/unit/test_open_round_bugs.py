"""Open bugs of reduce-scatter rounds. See "Known issues" in the README."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from livehist.errors import NotFoundError
from livehist.model.node_messages import GetShard
from livehist.tasks import TaskSet
from livehist.worker import output_server
from livehist.worker.output_machine import Split
from tests.unit.storage_fakes import run_with_virtual_clock

FETCH_TIMEOUT_SECONDS = 5


@pytest.mark.parametrize(
    "split_seconds",
    [
        FETCH_TIMEOUT_SECONDS / 2,
        pytest.param(
            FETCH_TIMEOUT_SECONDS * 2,
            marks=pytest.mark.xfail(strict=True, raises=NotFoundError, reason="the timeout depends only on the size"),
        ),
    ],
)
@run_with_virtual_clock
async def test_request_for_a_shard_waits_for_a_running_split(monkeypatch, split_seconds):
    async def merge_slowly(*_):
        await asyncio.sleep(split_seconds)
        return SimpleNamespace(byte_count=0)

    monkeypatch.setattr(output_server, "perform_merge", merge_slowly)
    monkeypatch.setattr(output_server, "_encode_shards", lambda *_: [[b"shard"]])
    frozen = SimpleNamespace(contribution=None, shards=None)
    machine = Mock(get_shards=lambda *_: frozen.shards)
    server = output_server.OutputServer(machine, "worker", None, TaskSet(), Mock())
    server.execute_command(Split(Mock(), frozen))
    assert (await server.handle_request(GetShard("job", "round", 0, FETCH_TIMEOUT_SECONDS))).payload == [b"shard"]
