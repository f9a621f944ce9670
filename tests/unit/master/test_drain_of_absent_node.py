"""A node that is briefly unreachable has not ceased to exist."""

import asyncio
from unittest import mock

import pytest

from livehist.errors import NotFoundError
from livehist.master.drains import Drains
from livehist.master.workers import REATTACH_TIMEOUT_SECONDS
from livehist.tasks import TaskSet
from tests.unit.storage_fakes import run_with_virtual_clock


@run_with_virtual_clock
async def test_each_absence_of_a_node_has_its_own_timeout():
    workers = mock.Mock(drain_node=mock.AsyncMock())
    drains = Drains("master-0", mock.Mock(), mock.Mock(replicas=[]), workers, TaskSet())
    for is_drained in (False, True):
        await asyncio.sleep(2 * REATTACH_TIMEOUT_SECONDS)
        workers.drain_node.return_value = None
        assert not await drains.drain_node("submaster-cern")
        await asyncio.sleep(REATTACH_TIMEOUT_SECONDS - 1)
        assert not await drains.drain_node("submaster-cern")
        workers.drain_node.return_value = is_drained
        assert await drains.drain_node("submaster-cern") is is_drained


@run_with_virtual_clock
async def test_each_drain_of_an_unknown_node_fails_after_the_timeout():
    workers = mock.Mock(drain_node=mock.AsyncMock(return_value=None))
    drains = Drains("master-0", mock.Mock(), mock.Mock(replicas=[]), workers, TaskSet())
    for _ in range(2):
        assert not await drains.drain_node("unknown")
        await asyncio.sleep(REATTACH_TIMEOUT_SECONDS + 1)
        with pytest.raises(NotFoundError, match="is named 'unknown'"):
            await drains.drain_node("unknown")
