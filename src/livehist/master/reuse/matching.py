"""Finds an earlier query's chunks in a new query's plan."""

from collections.abc import Hashable
from functools import cached_property
from operator import attrgetter
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from livehist.model.chunks import Chunk, ChunkPlan
from livehist.model.files import FileRecord
from livehist.model.subchunks import PLAN_INDEX_MASK, to_array
from livehist.outputs.nodes.ranks import RankMap

MAX_MATCHED_CHUNK_COUNT = 500_000  # Each takes 10 microseconds of the leader. Equal plans need no matching.
# A field that is not named here is part of the identity.
_POSITION_FIELDS = {"index", "rank", "file", "has_moments", "has_failed_slowly", "is_probed"}
_LOCATION_FIELDS = {"replicas", "revisions", "index_digest", "stamp", "cluster_boundaries", "friends"}
_get_chunk_fields = attrgetter(*(name for name in Chunk.__struct_fields__ if name not in _POSITION_FIELDS))
_get_file_fields = attrgetter(*(name for name in FileRecord.__struct_fields__ if name not in _LOCATION_FIELDS))


class ChunkMap(NamedTuple):
    """The chunk with `old_indexes[i]`, which ascend, has `new_indexes[i]` in the new plan. Its subchunks follow it."""

    old_indexes: NDArray[np.int64]
    new_indexes: NDArray[np.int64]
    ranks: RankMap
    has_equal_moments: bool

    def map_indexes(self, chunks: BitMap) -> list[int]:
        indexes = to_array(chunks).astype(np.int64)
        positions = self.old_indexes.searchsorted(indexes & PLAN_INDEX_MASK)
        return list((indexes & ~PLAN_INDEX_MASK | self.new_indexes[positions]).tolist())


class ChunkMismatchError(Exception):
    """The message says why the chunks cannot be reused."""


def _identify_file(file: FileRecord) -> Hashable:
    """A file of the oldest manifests has no revision, and only samples of it were hashed."""
    friends = tuple((part.name, part.start, _identify_file(part.file)) for part in file.friends)
    return _get_file_fields(file), file.content_key if file.revisions else object(), friends


def _identify_chunk(chunk: Chunk) -> Hashable:
    return _get_chunk_fields(chunk), _identify_file(chunk.file)


class ChunkMatcher:
    def __init__(self, plan: ChunkPlan) -> None:
        self._plan = plan

    @cached_property
    def _chunks_by_identity(self) -> dict[Hashable, Chunk]:
        return {_identify_chunk(chunk): chunk for chunk in self._plan.build_chunks(self._plan.all_chunks)}

    def match_chunks(self, old_plan: ChunkPlan, chunks: BitMap) -> ChunkMap | None:
        """Return None if the plans are the same. Raise `ChunkMismatchError` unless the new one has all `chunks`."""
        if old_plan is self._plan:
            return None
        if max(len(chunks), len(self._plan.all_chunks)) > MAX_MATCHED_CHUNK_COUNT:
            raise ChunkMismatchError(f"a changed query may have only {MAX_MATCHED_CHUNK_COUNT:,} chunks")
        rows, has_equal_moments = [], True
        for old in old_plan.build_chunks(BitMap((to_array(chunks) & PLAN_INDEX_MASK).tolist())):
            if (new := self._chunks_by_identity.get(_identify_chunk(old))) is None:
                raise ChunkMismatchError(
                    f"its total includes entries [{old.start}, {old.stop}) of {old.file.name:.200}, "
                    "which have changed or are no chunk of this query"
                )
            rows.append((old.index, new.index, old.rank, new.rank - old.rank))
            has_equal_moments &= old.has_moments == new.has_moments
        old_indexes, new_indexes, old_ranks, offsets = np.array(rows, np.int64).T
        order = old_ranks.argsort()
        return ChunkMap(old_indexes, new_indexes, RankMap(old_ranks[order], offsets[order]), has_equal_moments)
