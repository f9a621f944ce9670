"""Large audits of derived files leave the event loop, and no other step overlaps with them."""

import asyncio
import threading
from types import SimpleNamespace

from msgspec.structs import replace

from livehist.master.derived import manager
from livehist.master.derived.audit import References
from livehist.master.derived.machine import TakeInventory
from livehist.master.derived.references import ReferenceIndex
from livehist.master.derived.step_queue import StepQueue
from livehist.model.files import FileRecord, Manifest
from livehist.tasks import TaskSet


def test_small_steps_wait_for_a_large_one_while_the_event_loop_runs():
    async def run_steps():
        steps, names, may_finish, has_finished = StepQueue(TaskSet()), [], threading.Event(), asyncio.Event()
        steps.add_step(lambda _: names.append("first"))
        steps.add_step(lambda _: may_finish.wait(60) and names.append("large"), is_large=True)
        steps.add_step(lambda _: names.append("last") or has_finished.set())
        await asyncio.sleep(0)
        assert names == ["first"]
        may_finish.set()
        await has_finished.wait()
        return names

    assert asyncio.run(run_steps()) == ["first", "large", "last"]


def test_inventory_has_one_record_for_all_manifests_that_agree_on_a_file():
    async def get_manifest(blob):
        return Manifest([replace(file, replicas=("moved",)) if blob == "new" else file])

    async def call_store(*_):
        return b"\x90"  # An empty listing.

    async def take_inventory():
        references = ReferenceIndex(SimpleNamespace(get_manifest=get_manifest), None)
        store, stores = SimpleNamespace(confirm_leadership=call_store), SimpleNamespace(call_store=call_store)
        derived = manager.DerivedManager(
            store, SimpleNamespace(has_job=None, is_inherited=None), references, stores, TaskSet(), lambda _: None
        )
        blobs = frozenset(["new", *map(str, range(100))])
        return await derived._take_inventory(TakeInventory("query", References("user", blobs), set()))

    file = FileRecord("query/0.root", "Events", 1, 10, b"", (0, 10), ("root",))
    assert sorted(item.replicas for item in asyncio.run(take_inventory()).manifest_files) == [("moved",), ("root",)]
