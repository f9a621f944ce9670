"""The chunks that a site keeps after their job has ended, so that a later grant of them is only a bitmap.

The leader mirrors each site's cache. The two differ after a lost directive. The site then omits the chunks that it
lacks, which the leader requeues like any other, and sends a snapshot, which resets the mirror.
"""

import itertools
from collections.abc import Hashable, Iterable, Sized

from cachetools import LRUCache
from msgspec.structs import force_setattr
from pyroaring import BitMap

from livehist.model.chunks import Chunk, ChunkPlan
from livehist.model.job_directives import Assignment, ChunkReferences

MAX_CACHED_CHUNKS = 150_000  # Each takes about 1 kB.
MAX_ENTRY_CHUNKS = MAX_CACHED_CHUNKS // 3  # A plan with more at one site starts a new entry.
ENTRY_OVERHEAD_CHUNKS = 20


def _compress_indexes(chunks: BitMap) -> BitMap:
    """Return a copy in which consecutive indexes are ranges."""
    return BitMap(chunks.to_array(), optimize=True)


def _measure_entry(chunks: Sized) -> int:
    return ENTRY_OVERHEAD_CHUNKS + len(chunks)


class ChunkCacheMirror:
    """Entry IDs begin with `prefix`, which no other mirror may have used."""

    def __init__(self, prefix: str) -> None:
        self._ids = (f"{prefix}/{number}" for number in itertools.count())
        # It is smaller than the cache, which applies the grants of one directive in another order.
        self._entries = LRUCache[Hashable, tuple[str, BitMap]](
            0.9 * MAX_CACHED_CHUNKS, lambda entry: _measure_entry(entry[1])
        )

    def build_references(self, plan: ChunkPlan, chunks: BitMap, max_bytes: int) -> ChunkReferences:
        """Return the first of the undivided `chunks` whose records fit in about `max_bytes`, and at least one."""
        entry_id, cached = self._entries.get(plan.identity) or (next(self._ids), BitMap())
        if len(cached) >= MAX_ENTRY_CHUNKS:
            self._entries[entry_id] = self._entries.pop(plan.identity)  # It still occupies the site's cache.
            entry_id, cached = next(self._ids), BitMap()
        if not (added := chunks - cached):
            return ChunkReferences(entry_id, _compress_indexes(chunks))
        if len(added) > (max_count := max(1, min(MAX_ENTRY_CHUNKS, int(max_bytes / plan.mean_record_bytes)))):
            chunks, added = chunks[: chunks.rank(added[max_count]) - 1], added[:max_count]
        self._entries[plan.identity] = entry_id, cached | added
        return ChunkReferences(entry_id, _compress_indexes(chunks), plan.build_slice(_compress_indexes(added)))


class ChunkCache:
    def __init__(self) -> None:
        self._entries = LRUCache[str, dict[int, Chunk]](MAX_CACHED_CHUNKS, _measure_entry)

    def add_chunks(self, grants: Iterable[Assignment]) -> None:
        for references in (grant.references for grant in grants):
            if references is not None and references.added is not None:
                entry, chunks = self._entries.pop(references.entry_id, {}), references.added.build_chunks()
                for chunk in chunks:  # Workers take them from the file's index.
                    force_setattr(chunk.file, "cluster_boundaries", ())
                entry.update(zip(references.added.indexes, chunks, strict=True))
                self._entries[references.entry_id] = entry

    def resolve_references(self, grant: Assignment) -> bool:
        """Add the chunks that `grant` refers to. Return whether the cache has all of them."""
        if (references := grant.references) is None:
            return True
        chunks = list(filter(None, map(self._entries.get(references.entry_id, {}).get, references.indexes)))
        grant.chunks, grant.references = grant.chunks + chunks, None
        return len(chunks) == len(references.indexes)
