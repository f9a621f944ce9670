"""A drain neither ends on what a new leader does not know yet, nor fails while another node restarts."""

import asyncio
from unittest import mock

import pytest

from livehist.errors import InvalidRequestError
from livehist.master.derived.manager import DerivedManager
from livehist.master.derived.placement import MAX_ABSENCE_SECONDS, Diversity
from livehist.master.drains import Drains
from livehist.master.workers import WorkerTable
from livehist.model.blob_messages import BlobCount
from livehist.model.client_messages import DrainProgress
from livehist.model.node_messages import MasterState
from livehist.storage.blobs.replica import RemoteBlobStore, Replica
from livehist.tasks import TaskSet, get_time
from livehist.transport.interface import Response
from tests.unit.scheduling_fakes import build_capacity, build_member
from tests.unit.storage_fakes import run_with_virtual_clock


@run_with_virtual_clock
async def test_master_is_not_drained_before_its_blobs_are_listed():
    async def call(address, message, timeout):
        is_state = type(message).__name__ == "GetMasterState"
        return Response(MasterState(address, can_vote=True) if is_state else BlobCount(0, 1 << 40), b"")

    network, workers = mock.Mock(call=call), mock.Mock(drain_node=mock.AsyncMock(return_value=None))
    replicas = [Replica(name, RemoteBlobStore(network, name)) for name in "abc"]
    drains = Drains("a", network, mock.Mock(replicas=replicas), workers, TaskSet())
    for replica in replicas:
        assert not await drains.drain_node("c")
        replica.is_listed = True
    assert await drains.drain_node("c")


@pytest.mark.parametrize(("voters", "expected"), [("abcd", True), ("abce", True), ("abe", False)])
@run_with_virtual_clock
async def test_one_of_five_masters_is_drained_only_if_three_others_vote(voters, expected):
    async def call(address, message, timeout):
        is_state = type(message).__name__ == "GetMasterState"
        return Response(MasterState(address, address in voters) if is_state else BlobCount(0, 1 << 40), b"")

    network, workers = mock.Mock(call=call), mock.Mock(drain_node=mock.AsyncMock(return_value=None))
    replicas = [Replica(name, RemoteBlobStore(network, name)) for name in "abcde"]
    for replica in replicas:
        replica.is_listed = True
    assert await Drains("a", network, mock.Mock(replicas=replicas), workers, TaskSet()).drain_node("e") == expected


@pytest.mark.parametrize("is_other_restarting", [False, True])
@run_with_virtual_clock
async def test_lack_of_nodes_fails_a_drain_at_once_unless_another_node_is_restarting(is_other_restarting):
    derived = DerivedManager(mock.Mock(), mock.Mock(), mock.Mock(), mock.Mock(), TaskSet(), lambda _: None)
    derived._update_machine = mock.Mock()
    derived._machine = mock.Mock(is_needed=lambda root: root.endswith("b"), take_commands=lambda now: [])
    derived._machine.list_unsaved_files.return_value = {}
    derived._machine.placement.diversity = Diversity(copy_count=1)
    site, network = mock.Mock(), mock.Mock(call=mock.AsyncMock(return_value=Response(DrainProgress(True), b"")))
    site.name = "site"
    site.capacity = build_capacity(build_member("a"), build_member("b"))
    table, start_time = WorkerTable(mock.AsyncMock(), network, {"site": site}, derived), get_time()
    assert not is_other_restarting or await table.drain_node("a")
    with pytest.raises(InvalidRequestError, match="fewer than 2 other nodes"):
        while not await table.drain_node("b"):
            await asyncio.sleep(0.25)
    assert get_time() - start_time == pytest.approx(MAX_ABSENCE_SECONDS * is_other_restarting, abs=1)


@pytest.mark.parametrize(
    ("error", "expected_seconds"),
    [("a node has not listed its files", 40 + MAX_ABSENCE_SECONDS), ("[Errno 28] No space left on device", 0)],
)
@run_with_virtual_clock
async def test_drain_fails_only_after_an_error_that_outlasts_a_restart(error, expected_seconds):
    def find_drain_error(root):
        return None if 30 <= get_time() - start_time < 40 else error

    derived, start_time = (
        DerivedManager(mock.Mock(), mock.Mock(), mock.Mock(), mock.Mock(), TaskSet(), lambda _: None),
        get_time(),
    )
    derived._update_machine = mock.Mock()
    derived._machine = mock.Mock(find_drain_error=find_drain_error, take_commands=lambda now: [])
    derived._machine.list_unsaved_files.return_value = {}
    derived._machine.placement.diversity = Diversity(copy_count=2)
    with pytest.raises(InvalidRequestError, match=error[-16:]):
        while not await derived.is_drained("a"):
            await asyncio.sleep(0.25)
    assert get_time() - start_time == pytest.approx(expected_seconds, abs=1)


@run_with_virtual_clock
async def test_drain_continues_if_its_worker_leaves_the_site_during_a_poll():
    async def call(*_, **__):
        site.capacity = build_capacity()
        return Response(DrainProgress(is_drained=True), b"")

    site = mock.Mock(capacity=build_capacity(build_member("a")))
    table = WorkerTable(mock.AsyncMock(), mock.Mock(call=call), {"site": site}, mock.Mock())
    assert await table.drain_node("a") is False


async def poll_drain(find_drain_error, expects_nodes, poll_seconds=0.25, restart_drain=None):
    """Return after 1,000 polls, unless the drain fails."""
    derived = DerivedManager(mock.Mock(), mock.Mock(), mock.Mock(), mock.Mock(), TaskSet(), lambda _: None)
    derived._update_machine = mock.Mock()
    derived._machine = mock.Mock(find_drain_error=find_drain_error, take_commands=lambda now: [])
    derived._machine.list_unsaved_files.return_value = {}
    derived._machine.restart_drain.side_effect = restart_drain
    derived._machine.placement.diversity = Diversity(copy_count=2)
    for _ in range(1000):
        await derived.is_drained("a", expects_nodes())
        await asyncio.sleep(poll_seconds)


@pytest.mark.parametrize("return_seconds", [20, 1000])
@run_with_virtual_clock
async def test_full_disks_fail_no_drain_before_a_restarting_node_was_tried(return_seconds):
    def find_drain_error(root):
        has_tried_node = max(restart_times) >= start_time + return_seconds
        return None if has_tried_node else "[Errno 28] No space left on device"

    start_time, restart_times = get_time(), []
    drain = poll_drain(
        find_drain_error,
        expects_nodes=lambda: get_time() < start_time + return_seconds,
        restart_drain=lambda root, now: restart_times.append(now),
    )
    if return_seconds < MAX_ABSENCE_SECONDS:
        await drain
        assert len(restart_times) == 2
    else:
        with pytest.raises(InvalidRequestError, match="No space left"):
            await drain
        assert get_time() - start_time == pytest.approx(MAX_ABSENCE_SECONDS, abs=1)


@run_with_virtual_clock
async def test_drain_with_slow_polls_fails_at_its_deadline():
    start_time = get_time()
    with pytest.raises(InvalidRequestError, match="not listed"):
        await poll_drain(lambda root: "a node has not listed its files", lambda: False, poll_seconds=5)
    assert get_time() - start_time == pytest.approx(MAX_ABSENCE_SECONDS, abs=5)
