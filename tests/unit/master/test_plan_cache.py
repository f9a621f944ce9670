import asyncio
import pickle

from msgspec.structs import replace

from livehist.catalog.manifest_codec import encode_manifest
from livehist.errors import UnavailableError
from livehist.master.queries.plans import PlanCache, PlanPreloader
from livehist.model.chunks import PLAN_VERSION, ChunkPlan
from livehist.model.files import FileRecord, Manifest
from livehist.model.plans import PlanKey
from tests.unit.storage_fakes import run_with_virtual_clock

MANIFEST = Manifest([FileRecord("a.root", "Events", 1, 12, b"", (0, 12), ("disk",))])
KEYS = [PlanKey(("data",), ("manifest",), chunk_size, None, None, None, PLAN_VERSION) for chunk_size in (1, 2, 3)]


class ManifestStore:
    is_available = False
    read_count = 0

    async def get(self, name):
        if not self.is_available:
            raise UnavailableError(f"no master has blob {name}")
        self.read_count += 1
        return encode_manifest(MANIFEST.files)


@run_with_virtual_clock
async def test_follower_keeps_exactly_the_announced_plans_beyond_the_recent_ones(monkeypatch):
    monkeypatch.setattr("livehist.master.queries.plans.MAX_RECENT_CHUNKS", 1)
    cache, store = PlanCache(), ManifestStore()
    preloader = PlanPreloader(cache, store)
    task = asyncio.create_task(preloader.run())

    async def count_preloaded_chunks(keys):
        preloader.set_keys(keys)
        await asyncio.sleep(1)
        return [len(plan.all_chunks) for plan in map(cache.find_plan, KEYS) if plan]

    assert await count_preloaded_chunks(KEYS) == []
    store.is_available = True
    assert await count_preloaded_chunks(KEYS) == await count_preloaded_chunks(KEYS) == [12, 6, 4]
    assert await count_preloaded_chunks(KEYS[1:]) == [6, 4]
    assert store.read_count == 3
    task.cancel()


def test_plan_of_a_trial_keeps_no_unread_file_and_counts_the_shared_ones():
    files = [replace(MANIFEST.files[0], name=f"{index}.root", fingerprint=bytes([index])) for index in range(100)]
    separate_plan = ChunkPlan({"first": files[:50], "second": files[50:]}, max_events=1)
    assert b"99.root" not in pickle.dumps(separate_plan)
    assert separate_plan.count_items() == 2
    assert ChunkPlan({"first": files, "second": files}, max_events=1).count_items() == 202
