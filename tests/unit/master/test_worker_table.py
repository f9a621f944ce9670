"""The nodes that the leader counts as draining."""

import asyncio
import contextlib
from types import SimpleNamespace

from livehist.master.workers import WorkerTable
from livehist.model.client_messages import DrainProgress
from livehist.transport.interface import Response
from tests.unit.scheduling_fakes import build_capacity, build_member
from tests.unit.storage_fakes import run_with_virtual_clock


@run_with_virtual_clock
async def test_restarted_worker_can_take_the_files_of_the_next_drain_at_once():
    async def call(*_, **__):
        return Response(DrainProgress(is_drained=True), b"")

    async def is_drained(name, expects_nodes):
        return published_names[-1] == [name]

    site, published_names = SimpleNamespace(name="site", report=SimpleNamespace(address="site")), []
    derived = SimpleNamespace(set_draining_nodes=published_names.append, is_drained=is_drained)
    table = WorkerTable(SimpleNamespace(commit=call), SimpleNamespace(call=call), {"site": site}, derived)
    site.capacity = build_capacity(build_member("a"), build_member("b", 1))
    assert await table.drain_node("a")
    site.capacity = build_capacity(build_member("a", 1, "second"), build_member("b"))
    assert await table.drain_node("b")


@run_with_virtual_clock
async def test_next_leader_knows_of_a_worker_without_ptrace_before_it_attaches():
    async def commit(values):
        stored.update(values)

    async def get_prefix(prefix):
        return {key: value for key, value in stored.items() if key.startswith(prefix)}

    stored, site = {}, SimpleNamespace(name="site")
    site.capacity = build_capacity(build_member("a", 1, forbids_ptrace=True))
    store, derived = SimpleNamespace(commit=commit, get_prefix=get_prefix), SimpleNamespace(set_draining_nodes=len)
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(WorkerTable(store, None, {"site": site}, derived).run(), 5)
    table = WorkerTable(store, None, sites := {}, derived)
    await table.load()
    assert table.has_worker_without_ptrace()
    site.capacity, sites["site"] = build_capacity(build_member("a", 1)), site
    assert not table.has_worker_without_ptrace()
