"""The client's copies of manifests and chunk plans, with which a view translates its coverage to event ranges."""

import threading

from cachetools import LRUCache, cached

from livehist.catalog.manifest_codec import decode_manifest
from livehist.client.connection import LeaderConnection
from livehist.model.chunks import ChunkPlan
from livehist.model.client_messages import GetManifest
from livehist.model.file_table import FileTable
from livehist.model.plans import PlanKey
from livehist.model.queries import QueryInfo

MAX_CACHED_FILES = 2_000_000
MAX_CACHED_CHUNKS = 1_000_000
ENTRY_OVERHEAD = 100  # In files or chunks. It bounds the number of small entries.


class PlanCache:
    """Thread-safe. Manifests are immutable, so an entry never becomes stale."""

    def __init__(self, connection: LeaderConnection) -> None:
        self._connection = connection
        manifests = LRUCache[object, FileTable](MAX_CACHED_FILES, lambda item: len(item) + ENTRY_OVERHEAD)
        plans = LRUCache[object, ChunkPlan](MAX_CACHED_CHUNKS, lambda item: item.count_items() + ENTRY_OVERHEAD)
        self.get_manifest = cached(manifests, condition=threading.Condition())(self._fetch_manifest)
        self.load_plan = cached(plans, condition=threading.Condition())(self._build_plan)

    def get_plan(self, info: QueryInfo) -> ChunkPlan:
        return self.load_plan(PlanKey.from_query(info.datasets, info.options))

    def _fetch_manifest(self, blob: str) -> FileTable:
        return decode_manifest(blob, self._connection.call(GetManifest(blob)).payload)

    def _build_plan(self, key: PlanKey) -> ChunkPlan:
        return key.build_plan(list(map(self.get_manifest, key.manifest_blobs)))
