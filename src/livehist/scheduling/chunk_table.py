"""The weights of a job's chunks, and selections of chunks by weight."""

import zlib
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray
from pyroaring import BitMap

from livehist.model.chunks import Chunk
from livehist.model.subchunks import PLAN_INDEX_MASK, get_shares, to_bitmap
from livehist.scheduling import constants

MAX_EXAMINED_CHUNKS = 4096  # Chunk indexes are in shuffled order, so this many represent any larger set.
_MIN_VECTORIZED_CHUNKS = 48
_HASH_MULTIPLIER = np.uint32(0x9E3779B1)


class ChunkTable:
    """Arrays by the index of a plan's chunk, whose weight its subchunks share.

    Weights include the cost factors that were measured for the files. A chunk's size is its weight without them,
    which determines the cost of its transfer.
    """

    def __init__(self) -> None:
        self._weights, self._sizes = np.zeros(0, np.float32), np.zeros(0, np.float32)
        self._has_factors = False
        self.mean_weight = 0.0  # Known only to the leader.
        self._affinity_keys = np.zeros(0, np.uint32)

    def set_event_counts(self, event_counts: NDArray[np.int64]) -> None:
        """Describe all chunks of a plan. Shallow copies of the table then share its arrays until they change them."""
        indexes = np.arange(len(event_counts))
        self._set_rows(indexes, event_counts, 1.0, event_counts)  # Unlike an index, that key is equal in all plans.
        self.mean_weight = float(self._weights.sum()) / max(1, len(indexes))
        self._weights.flags.writeable = False

    def add_chunks(self, chunks: Sequence[Chunk], cost_factors: Mapping[str, float]) -> None:
        self._has_factors |= bool(cost_factors)
        indexes = np.array([chunk.index for chunk in chunks], np.uint32)
        self._set_rows(
            indexes & PLAN_INDEX_MASK,
            np.divide([chunk.stop - chunk.start for chunk in chunks], get_shares(indexes)),
            [cost_factors.get(chunk.file.name, 1.0) for chunk in chunks] if cost_factors else 1.0,
            [zlib.crc32(chunk.file.fingerprint) for chunk in chunks],
        )

    def get_weights(self, indexes: NDArray[np.uint32]) -> NDArray[np.float32]:
        return self._weights.take(indexes & PLAN_INDEX_MASK) * get_shares(indexes)

    def get_sizes(self, indexes: NDArray[np.uint32]) -> NDArray[np.float32]:
        return self._sizes.take(indexes & PLAN_INDEX_MASK) * get_shares(indexes)

    def sum_weights(self, chunks: BitMap) -> float:
        return _sum_values(self._weights, chunks) if chunks else 0.0

    def sum_sizes(self, chunks: BitMap) -> float:
        return _sum_values(self._sizes, chunks) if chunks else 0.0

    def select_costly(self, chunks: BitMap, min_factor: float) -> BitMap:
        """Return those of the first `chunks` whose cost factor exceeds `min_factor`."""
        if min_factor < 1:
            return chunks
        if not (self._has_factors and chunks):
            return BitMap()
        indexes = _take_sample(chunks)
        return to_bitmap(indexes[self.get_weights(indexes) > min_factor * self.get_sizes(indexes)])

    def sort_by_weight(self, chunks: BitMap, min_weight: float = 0.0) -> NDArray[np.uint32]:
        """Return the first `chunks` by descending weight. Those below `min_weight` follow in index order."""
        indexes = _take_sample(chunks)
        return indexes[np.argsort(-np.maximum(self.get_weights(indexes), min_weight), kind="stable")]

    def sort_for_move(self, chunks: BitMap, pending: BitMap, target: str) -> NDArray[np.uint32]:
        """Return `chunks` by descending weight times affinity. Those in `pending` need no recall, and count double."""
        samples = _take_sample(chunks & pending), _take_sample(chunks - pending)
        indexes = np.concatenate(samples)
        scores = self.get_weights(indexes) * (2 - self._hash_chunks(indexes, target) / 2**32)
        scores[: len(samples[0])] *= 2
        return indexes[np.argsort(-scores, kind="stable")]

    def take_prefix(self, indexes: NDArray[np.uint32], weight: float, min_count: int = 0) -> list[int]:
        """Return the shortest prefix of `indexes` that reaches `weight` and `min_count`."""
        count = int(np.searchsorted(self.get_weights(indexes).cumsum(dtype=np.float64), weight)) + (weight > 0)
        return list(indexes[: max(count, min_count)].tolist())

    def select_affine(self, chunks: BitMap, child: str, weight: float) -> BitMap:
        """Return `chunks` of about `weight` by rendezvous hashing, so that a rerun finds its files cached."""
        if weight <= 0 or not chunks:
            return BitMap()
        indexes = np.asarray(chunks.to_array())
        indexes = indexes[np.argsort(self._hash_chunks(indexes, child), kind="stable")]
        weights = self.get_weights(indexes)
        # The nearest count: rounding up would give one of two equal workers five of eight equal chunks.
        count = int(np.searchsorted(weights.cumsum(dtype=np.float64) - weights / 2, weight))
        return to_bitmap(indexes[: max(1, count)])

    def divide_by_affinity(self, chunks_by_child: Mapping[str, BitMap]) -> dict[str, BitMap]:
        """Leave each of the first chunks only to its first child in rendezvous order, which is equal in all jobs."""
        if not len(indexes := _take_sample(BitMap().union(*chunks_by_child.values()))):
            return {}
        hashes = np.full((len(chunks_by_child), len(indexes)), np.inf)
        for row, (child, chunks) in zip(hashes, chunks_by_child.items(), strict=True):
            positions = indexes.searchsorted(own := _take_sample(chunks))[: own.searchsorted(indexes[-1], "right")]
            row[positions] = self._hash_chunks(indexes[positions], child)
        rows = hashes.argmin(axis=0)
        return {child: to_bitmap(indexes[rows == row]) for row, child in enumerate(chunks_by_child)}

    def _hash_chunks(self, indexes: NDArray[np.uint32], child: str) -> NDArray[np.uint32]:
        return hash_pairs(self._affinity_keys[indexes & PLAN_INDEX_MASK], child)

    def _set_rows(self, indexes: NDArray[Any], event_counts: ArrayLike, factors: ArrayLike, keys: ArrayLike) -> None:
        missing_count = int(indexes.max(initial=0)) + 1 - len(self._weights)
        if missing_count > 0 or not self._weights.flags.writeable:
            length = len(self._weights) + (max(missing_count, len(self._weights) // 2) if missing_count > 0 else 0)
            self._weights, self._sizes = _extend_array(self._weights, length), _extend_array(self._sizes, length)
            self._affinity_keys = _extend_array(self._affinity_keys, length)
        self._sizes[indexes] = sizes = np.add(event_counts, constants.CHUNK_OVERHEAD_EVENTS)
        self._weights[indexes] = np.multiply(sizes, factors)
        self._affinity_keys[indexes] = keys


def hash_pairs(keys: NDArray[np.uint32], name: str) -> NDArray[np.uint32]:
    """Return the rendezvous hash of each of `keys` with `name`."""
    return (keys * _HASH_MULTIPLIER ^ zlib.crc32(name.encode())) * _HASH_MULTIPLIER


def _extend_array(values: NDArray[Any], length: int) -> NDArray[Any]:
    extended = np.zeros(length, values.dtype)
    extended[: len(values)] = values
    return extended


def _sum_values(values: NDArray[np.float32], chunks: BitMap) -> float:
    if len(chunks) < _MIN_VECTORIZED_CHUNKS and chunks.max() <= PLAN_INDEX_MASK:
        return sum(map(values.item, chunks))
    sample = _take_sample(chunks)
    selected = (
        values.take(sample)
        if sample[-1] <= PLAN_INDEX_MASK
        else values.take(sample & PLAN_INDEX_MASK) * get_shares(sample)
    )
    return float(selected.sum()) * len(chunks) / len(sample)


def _take_sample(chunks: BitMap) -> NDArray[np.uint32]:
    return np.asarray((chunks[:MAX_EXAMINED_CHUNKS] if len(chunks) > MAX_EXAMINED_CHUNKS else chunks).to_array())
