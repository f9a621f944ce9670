"""A master's chunk plans. They are immutable, so they outlive terms, and a follower can build them in advance."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from weakref import WeakValueDictionary

from cachetools import LRUCache

from livehist.catalog.manifest_codec import decode_manifest
from livehist.model.chunks import ChunkPlan
from livehist.model.file_table import FileTable
from livehist.model.plans import PlanKey
from livehist.storage.blobs.replication import ReplicatedBlobStore
from livehist.system.linux import libc
from livehist.tasks import run_gil_bound

MAX_RECENT_CHUNKS = 500_000
MAX_INLINE_CHUNKS = 500
MIN_TRIMMED_FILE_COUNT = 200_000  # The temporary arrays of such a plan are larger than the plan.
TRIM_DELAY_SECONDS = 1.0  # Its job has started by then.


class PlanCache:
    """Has the most recently built plans, and every plan that is referenced elsewhere."""

    def __init__(self) -> None:
        self._plans: WeakValueDictionary[PlanKey, ChunkPlan] = WeakValueDictionary()
        self._locks: WeakValueDictionary[PlanKey, asyncio.Lock] = WeakValueDictionary()
        self._recent: LRUCache[PlanKey, ChunkPlan] = LRUCache(
            MAX_RECENT_CHUNKS, getsizeof=lambda plan: min(MAX_RECENT_CHUNKS, 100 + plan.count_items())
        )

    def find_plan(self, key: PlanKey) -> ChunkPlan | None:
        return self._plans.get(key)

    async def load_plan(self, key: PlanKey, load_table: Callable[[str], Awaitable[FileTable]]) -> ChunkPlan:
        async with self._locks.setdefault(key, asyncio.Lock()):
            if (plan := self.find_plan(key)) is None:
                manifests = [await load_table(blob) for blob in key.manifest_blobs]
                is_small = _has_few_chunks(manifests, key.chunk_size)
                plan = _build_plan(key, manifests) if is_small else await run_gil_bound(_build_plan, key, manifests)
                if sum(map(len, manifests)) >= MIN_TRIMMED_FILE_COUNT:
                    loop = asyncio.get_running_loop()
                    loop.call_later(TRIM_DELAY_SECONDS, loop.run_in_executor, None, libc.malloc_trim, 0)
            self._plans[key] = self._recent[key] = plan
            return plan


class PlanPreloader:
    """Keeps the plans of the leader's running queries in a follower's `cache`."""

    def __init__(self, cache: PlanCache, blobs: ReplicatedBlobStore) -> None:
        self._cache = cache
        self._blobs = blobs
        self._plans: dict[PlanKey, ChunkPlan | None] = {}
        self._wakeup = asyncio.Event()

    def set_keys(self, keys: list[PlanKey]) -> None:
        self._plans = {key: self._cache.find_plan(key) for key in keys}
        self._wakeup.set()

    async def run(self) -> None:
        while True:
            await self._wakeup.wait()
            self._wakeup.clear()
            for key in [key for key, plan in self._plans.items() if plan is None]:
                with contextlib.suppress(Exception):  # Repeated after the next `set_keys`. The leader reports it.
                    await self._preload_plan(key)

    async def _preload_plan(self, key: PlanKey) -> None:
        plan = await self._cache.load_plan(key, self._read_manifest) if key in self._plans else None
        if key in self._plans:
            self._plans[key] = plan

    async def _read_manifest(self, blob: str) -> FileTable:
        return await run_gil_bound(decode_manifest, blob, await self._blobs.get(blob))


def _build_plan(key: PlanKey, manifests: list[FileTable]) -> ChunkPlan:
    plan = key.build_plan(manifests)
    _ = plan.chunks_by_replica  # Only masters need it, and it must not be computed on their event loop.
    return plan


def _has_few_chunks(manifests: list[FileTable], chunk_size: int) -> bool:
    """Return whether building the plan costs less than handing it to a thread."""
    if (file_count := sum(map(len, manifests))) > MAX_INLINE_CHUNKS:
        return False
    event_count = sum(int(manifest.entry_counts.sum()) for manifest in manifests)
    return file_count + event_count // chunk_size <= MAX_INLINE_CHUNKS
