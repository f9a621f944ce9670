"""A worker's copies of a new derived file while links to other sites are cut, or their disks are full."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from livehist.errors import UnavailableError
from livehist.master.derived.placement import CopyPlacement, StoreNode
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


@run_with_virtual_clock
async def test_only_remote_node_with_space_gets_the_copy():
    async def call(address, message, timeout):
        addresses.append(address)
        return Response(StoreResult(error="no space" if address in full_roots else None), b"")

    async def locate_remote_stores(writer_root, excluded_roots, may_wait):
        return {root: [root] for root in placement.list_remote_candidates(writer_root, excluded_roots)}

    addresses, full_roots, placement = [], [f"b{index}" for index in range(5)], CopyPlacement()
    nodes = {root: StoreNode("b", "", "", 1) for root in full_roots}
    placement.set_nodes(nodes | {"b-submaster": StoreNode("b", "", "", 0), "derived@a0": StoreNode("a", "", "", 1)}, 0)
    directory = SimpleNamespace(
        get_parent_address=str, locate_roots=AsyncMock(return_value={}), locate_remote_stores=locate_remote_stores
    )
    replicator = Replicator("a0:1", SimpleNamespace(call=call), directory)
    for _ in range(2):
        assert (await replicator.replicate_file(FILE, "user")).replicas == ("derived@a0", "b-submaster")
    assert sorted(addresses) == ["b-submaster", "b-submaster", *full_roots]


@pytest.mark.parametrize(
    ("listed_names", "remote_names", "expected_names"),
    [("a1 b0", "b0", "a0 a1 b0"), ("b0 c1", "b0", "a0 c1 b0"), ("b0 b1", "b0 b1", "a0 b1 b0"), ("b0", "b0", "a0 b0")],
)
@run_with_virtual_clock
async def test_nodes_of_another_site_under_the_same_submaster_count_as_remote(
    listed_names, remote_names, expected_names
):
    def build_servers(names):
        return AsyncMock(return_value={f"derived@{name}": [f"{name}:1"] for name in names.split()})

    directory = SimpleNamespace(
        get_parent_address=str,
        locate_roots=build_servers(listed_names),
        locate_remote_stores=build_servers(remote_names),
    )
    network = SimpleNamespace(call=AsyncMock(return_value=Response(StoreResult(), b"")))
    file = await Replicator("a0:1", network, directory).replicate_file(FILE, "user")
    assert [root.removeprefix("derived@") for root in file.replicas] == expected_names.split()


@run_with_virtual_clock
async def test_last_remote_node_is_tried_again_unless_its_failure_took_a_timeout():
    async def call(address, message, timeout):
        if address == "b0:1" and (delay := delays.pop(0)) is not None:
            await asyncio.sleep(delay)
            raise UnavailableError("no answer")
        return Response(StoreResult(), b"")

    directory = SimpleNamespace(
        get_parent_address=str,
        locate_roots=AsyncMock(return_value={"derived@a1": ["a1:1"]}),
        locate_remote_stores=AsyncMock(return_value={"derived@b0": ["b0:1"]}),
    )
    replicator, delays = Replicator("a0:1", SimpleNamespace(call=call), directory), [0, None, 0, 5, None]
    copy_counts = [len((await replicator.replicate_file(FILE, "user")).replicas) for _ in range(5)]
    assert (copy_counts, delays) == ([2, 3, 2, 2, 2], [None])


@pytest.mark.parametrize("worker_count", [2, 3, 4, 7, 80])
@run_with_virtual_clock
async def test_second_copies_go_to_the_opposite_worker_of_the_site(worker_count):
    servers = {f"derived@a{index:02}": [f"a{index:02}:1"] for index in range(worker_count)}
    directory = SimpleNamespace(
        get_parent_address=lambda: "parent:1",
        locate_roots=AsyncMock(return_value=servers | {"derived@a01-parent": ["parent:1"]}),
        locate_remote_stores=AsyncMock(return_value={}),
    )
    network = SimpleNamespace(call=AsyncMock(return_value=Response(StoreResult(), b"")))
    for index, (root, (address,)) in enumerate(servers.items()):
        file = await Replicator(address, network, directory).replicate_file(replace(FILE, replicas=(root,)), "user")
        assert file.replicas == (root, f"derived@a{(index + worker_count // 2) % worker_count:02}")
