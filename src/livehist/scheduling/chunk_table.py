"""The weights of a job's chunks, and selections of chunks by weight."""

import zlib
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray
from pyroaring import BitMap

from livehist.model.chunks import Chunk
from livehist.scheduling import constants

MAX_EXAMINED_CHUNKS = 4096  # Chunk indexes are in shuffled order, so this many represent any larger set.
_HASH_MULTIPLIER = np.uint32(0x9E3779B1)


class ChunkTable:
    """Arrays by chunk index. `weights` include the cost factors that earlier queries measured for the files."""

    def __init__(self) -> None:
        self.weights = np.zeros(0, np.float32)
        self._affinity_keys = np.zeros(0, np.uint32)

    def set_event_counts(self, event_counts: NDArray[np.int64]) -> None:
        """Describe all chunks of a plan."""
        indexes = np.arange(len(event_counts))
        self._set_rows(indexes, event_counts, 1.0, indexes)

    def add_chunks(self, chunks: Sequence[Chunk], cost_factors: Mapping[str, float]) -> None:
        self._set_rows(
            np.array([chunk.index for chunk in chunks], np.int64),
            [chunk.stop - chunk.start for chunk in chunks],
            [cost_factors.get(chunk.file.name, 1.0) for chunk in chunks] if cost_factors else 1.0,
            [zlib.crc32(chunk.file.fingerprint) for chunk in chunks],
        )

    def sum_weights(self, chunks: BitMap) -> float:
        if not chunks:
            return 0.0
        sample = chunks[:MAX_EXAMINED_CHUNKS] if len(chunks) > MAX_EXAMINED_CHUNKS else chunks
        return float(self.weights[_to_array(sample)].sum()) * len(chunks) / len(sample)

    def find_max_weight(self, chunks: BitMap) -> float:
        return float(self.weights[_to_array(chunks)].max(initial=0))

    def sort_by_cost(self, chunks: BitMap) -> NDArray[np.uint32]:
        """Return the indexes of `chunks`, the costliest first."""
        indexes = _to_array(chunks)
        return indexes[np.argsort(-self.weights[indexes], kind="stable")]

    def select_costliest(self, chunks: BitMap, weight: float, min_count: int = 1) -> list[int]:
        """Return at least `min_count` of the costliest `chunks`, in descending order, that add up to `weight`."""
        indexes = self.sort_by_cost(chunks)
        count = max(min_count, _count_items_for_total(self.weights[indexes], weight))
        return list(indexes[:count].tolist())

    def select_affine(self, chunks: BitMap, child: str, weight: float) -> BitMap:
        """Return `chunks` of about `weight` by rendezvous hashing, so that a rerun finds its files cached."""
        indexes = _to_array(chunks)
        scores = (self._affinity_keys[indexes] * _HASH_MULTIPLIER ^ zlib.crc32(child.encode())) * _HASH_MULTIPLIER
        indexes = indexes[np.argsort(scores, kind="stable")]
        return BitMap(indexes[: _count_items_for_total(self.weights[indexes], weight)].tolist())

    def _set_rows(self, indexes: NDArray[Any], event_counts: ArrayLike, factors: ArrayLike, keys: ArrayLike) -> None:
        if (missing_count := int(indexes.max(initial=0)) + 1 - len(self.weights)) > 0:
            padding = (0, max(missing_count, len(self.weights) // 2))
            self.weights, self._affinity_keys = np.pad(self.weights, padding), np.pad(self._affinity_keys, padding)
        self.weights[indexes] = np.multiply(np.add(event_counts, constants.CHUNK_OVERHEAD_EVENTS), factors)
        self._affinity_keys[indexes] = keys


def _to_array(chunks: BitMap) -> NDArray[np.uint32]:
    return np.asarray(chunks.to_array())


def _count_items_for_total(values: NDArray[np.float32], total: float) -> int:
    """Return the length of the shortest prefix of `values` whose sum reaches `total`."""
    return int(np.searchsorted(values.cumsum(dtype=np.float64), total)) + 1 if total > 0 else 0
