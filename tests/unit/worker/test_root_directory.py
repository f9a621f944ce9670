"""How often a worker asks its sub-master for the servers of storage roots, and how long it waits."""

import asyncio

from livehist.model.derived_messages import LocateRoots, RootServers, StoreResult
from livehist.model.files import FileRecord
from livehist.tasks import cancel_tasks
from livehist.transport.interface import Response
from livehist.worker.derived.replication import Replicator
from livehist.worker.root_directory import MAX_AGE_SECONDS, MAX_REFRESH_SECONDS, RootDirectory
from tests.unit.storage_fakes import get_time, run_with_virtual_clock


class FakeNetwork:
    """The leader takes `leader_seconds` to answer. No node serves the root "lost"."""

    def __init__(self):
        self.requests, self.leader_seconds = [], 0.1

    async def call(self, address, message, timeout):
        if not isinstance(message, LocateRoots):
            return Response(StoreResult(), b"")
        self.requests.append(message)
        await asyncio.sleep(self.leader_seconds if message.roots or message.writer_root else 0)
        roots = ["derived@b0"] if message.writer_root else message.roots or ["derived@a1"]
        return Response(RootServers({root: [f"{root}:1"] for root in roots if root != "lost"}), b"")


@run_with_virtual_clock
async def test_concurrent_lookups_share_a_call_that_outlasts_the_first_one():
    directory = RootDirectory(network := FakeNetwork(), str)
    first, *others = (asyncio.create_task(directory.locate_roots(("a",))) for _ in range(24))
    await asyncio.sleep(0.05)
    await cancel_tasks([first])
    assert await asyncio.gather(*others) == 23 * [{"a": ["a:1"]}]
    assert len(network.requests) == 1


@run_with_virtual_clock
async def test_pinned_roots_expire_only_after_their_context():
    directory = RootDirectory(network := FakeNetwork(), str)
    async with directory.pin_roots(("a", "b", "lost")):
        await asyncio.sleep(10 * MAX_AGE_SECONDS)
        assert await directory.locate_roots(("b", "lost")) == {"b": ["b:1"]}
        assert len(network.requests) == 1
    await directory.locate_roots(("b",))
    assert len(network.requests) == 2


@run_with_virtual_clock
async def test_copies_use_the_last_remote_store_while_the_leader_is_slow():
    network, file = FakeNetwork(), FileRecord("query/file", "Events", 1, 1, b"", (0, 1), ("derived@a0",))
    replicator, network.leader_seconds = Replicator("a0:1", network, RootDirectory(network, str)), 4.0
    replica_lists = [(await replicator.replicate_file(file, "user")).replicas]
    await asyncio.sleep(2 * MAX_AGE_SECONDS)
    start_time = get_time()
    replica_lists += [(await replicator.replicate_file(file, "user")).replicas for _ in range(5)]
    assert get_time() - start_time < 1.1 * MAX_REFRESH_SECONDS
    assert set(replica_lists) == {("derived@a0", "derived@a1", "derived@b0")}
