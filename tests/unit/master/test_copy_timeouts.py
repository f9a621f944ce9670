"""The timeout of the leader's copies, which share the link into a site."""

import asyncio
import random
from types import SimpleNamespace

from livehist.file_service.store_calls import MIN_COPY_BYTES_PER_SECOND
from livehist.master.derived.stores import MAX_CONCURRENT_CALLS, SiteStores
from livehist.model.derived_messages import StoreResult
from livehist.model.files import FileRecord
from livehist.tasks import run_all
from livehist.transport.interface import Response
from tests.simulation.kernel import Clock, Kernel, Process

BLOCK_BYTES = 1 << 20


def test_concurrent_copies_finish_on_the_slowest_supported_link():
    async def call(address, message, timeout):
        for _ in range(message.request.file.size // BLOCK_BYTES):
            async with link:
                await asyncio.sleep(BLOCK_BYTES / MIN_COPY_BYTES_PER_SECOND)
        copied_names.append(message.request.file.name)
        return Response(StoreResult(), b"")

    link, copied_names, names = asyncio.Lock(), [], list(map(str, range(2 * MAX_CONCURRENT_CALLS)))
    capacity = SimpleNamespace(servers_by_root={"source": ["a:1"], "target": ["b:1"]})
    site = SimpleNamespace(name="site", capacity=capacity, report=SimpleNamespace(address="b:1"))
    stores = SiteStores(SimpleNamespace(call=call), {"site": site})
    files = [FileRecord(name, "Events", 100 * BLOCK_BYTES, 1, b"", (0, 1)) for name in names]
    process = Process(kernel := Kernel(random.Random(1)), "leader", Clock())
    copies = run_all(stores.copy_file(file, "source", "target", "user", is_urgent=False) for file in files)
    kernel.run_until_complete(process.create_task(copies))
    assert sorted(copied_names) == sorted(names)
