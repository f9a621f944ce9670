"""A worker's copies of a new derived file while links to other sites are cut."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

from livehist.errors import UnavailableError
from livehist.model.derived_messages import StoreResult
from livehist.model.files import FileRecord
from livehist.transport.interface import Response
from livehist.worker.derived.replication import Replicator
from tests.unit.storage_fakes import get_time, run_with_virtual_clock

FILE = FileRecord("query/file", "Events", 1, 1, b"", (0, 1), ("derived@a0",))


@run_with_virtual_clock
async def test_silent_site_is_avoided_for_longer_and_longer_and_the_next_one_gets_the_copy():
    async def call(address, message, timeout):
        if address.startswith("b"):
            attempt_times.append(round(get_time() - start_time))
            await asyncio.sleep(timeout)
            raise UnavailableError("no answer")
        return Response(StoreResult(), b"")

    directory = SimpleNamespace(
        get_parent_address=lambda: "a2:1",
        locate_roots=AsyncMock(return_value={"derived@a1": ["a1:1"]}),
        locate_remote_stores=AsyncMock(return_value={"derived@b0": ["b0:1"], "derived@c0": ["c0:1"]}),
    )
    replicator, attempt_times, start_time = Replicator("a0:1", SimpleNamespace(call=call), directory), [], get_time()
    while get_time() < start_time + 200:
        assert (await replicator.replicate_file(FILE, "user")).replicas == ("derived@a0", "derived@a1", "derived@c0")
        await asyncio.sleep(7)
    assert attempt_times == [0, 40, 108]
