"""The nodes that the leader counts as draining."""

from types import SimpleNamespace

from livehist.master.workers import WorkerTable
from livehist.model.client_messages import DrainProgress
from livehist.model.control_messages import Capacity
from livehist.transport.interface import Response
from tests.unit.storage_fakes import run_with_virtual_clock


@run_with_virtual_clock
async def test_restarted_worker_can_take_the_files_of_the_next_drain_at_once():
    async def call(*_, **__):
        return Response(DrainProgress(is_drained=True), b"")

    async def is_drained(name):
        return published_names[-1] == [name]

    site, published_names = SimpleNamespace(name="site", report=SimpleNamespace(address="site")), []
    derived = SimpleNamespace(set_draining_nodes=published_names.append, is_drained=is_drained)
    table = WorkerTable(SimpleNamespace(commit=call), SimpleNamespace(call=call), {"site": site}, derived)
    site.capacity = Capacity("site", {"a": 0, "b": 1}, {}, incarnations_by_worker={"a": "1", "b": "1"})
    assert await table.drain_node("a")
    site.capacity = Capacity("site", {"a": 1, "b": 0}, {}, incarnations_by_worker={"a": "2", "b": "1"})
    assert await table.drain_node("b")
