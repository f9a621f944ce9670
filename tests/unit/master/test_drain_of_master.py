"""The drain of a master whose peer does not return."""

import asyncio
from unittest import mock

import pytest

from livehist.errors import InvalidRequestError
from livehist.master.drains import PEER_TIMEOUT_SECONDS, Drains
from livehist.model.node_messages import MasterState
from livehist.tasks import TaskSet, get_time
from tests.unit.storage_fakes import run_with_virtual_clock


@run_with_virtual_clock
async def test_each_drain_fails_with_the_cause_after_the_timeout():
    async def get_state(address):
        return None if address == "c" else MasterState(address, can_vote=True)

    blobs = mock.Mock(replicas=[mock.Mock(address=address) for address in "abc"])
    drains = Drains("a", mock.Mock(), blobs, mock.Mock(drain_node=mock.AsyncMock(return_value=None)), TaskSet())
    drains._get_master_state = get_state
    assert not await drains.drain_node("b")
    await asyncio.sleep(2 * PEER_TIMEOUT_SECONDS)  # That drain was abandoned.
    for _ in range(2):
        start_time = get_time()
        with pytest.raises(InvalidRequestError, match="b is not drained, since the master at c is down"):
            while not await drains.drain_node("b") and get_time() < start_time + 2 * PEER_TIMEOUT_SECONDS:
                await asyncio.sleep(1)
        assert get_time() - start_time == pytest.approx(PEER_TIMEOUT_SECONDS, abs=2)
