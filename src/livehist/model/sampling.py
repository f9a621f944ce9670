"""The order and the samples of a query's chunks. Both are reproducible, and representative of each data set."""

import math
from collections.abc import Iterable

import numpy as np
import xxhash
from numpy.typing import NDArray

MIN_SAMPLE_CHUNK_COUNT = 32
_GOLDEN_RATIO_STEP = np.uint64(0x9E3779B97F4A7C15)

Integers = NDArray[np.int64]


def _draw_fractions(texts: Iterable[str]) -> NDArray[np.float64]:
    """Return a number in [0, 1) for each text. Stored coverage depends on it, so numpy's generators are not used."""
    return np.array([xxhash.xxh32_intdigest(text.encode()) / 2**32 for text in texts])


def sample_chunks(rows: Integers, fraction: float) -> Integers:
    """Return parts of the chunks `rows` (file, start, stop) that have `fraction` of their events.

    The chunks are divided into equal groups in sequential order, and one chunk of each group contributes a part.
    """
    sizes = rows[:, 2] - rows[:, 1]
    event_count = max(1, round(fraction * sizes.sum()))
    group_count, selected = max(MIN_SAMPLE_CHUNK_COUNT, math.ceil(fraction * len(rows))), rows[:0, 0]
    while sizes[selected].sum() < event_count:
        limits = np.unique(np.arange(group_count + 1) * len(rows) // group_count)
        selected = limits[:-1] + (np.diff(limits) * _draw_fractions(map(str, limits[1:].tolist()))).astype(np.int64)
        group_count += 1 + group_count // 50
    rows, sizes = rows[selected], sizes[selected]
    part_sizes = np.diff(sizes.cumsum().astype(object) * event_count // int(sizes.sum()), prepend=0).astype(np.int64)
    offsets = (sizes - part_sizes + 1) * _draw_fractions(f"offset {index}" for index in selected.tolist())
    rows[:, 1] += offsets.astype(np.int64)
    rows[:, 2] = rows[:, 1] + part_sizes
    return rows[np.flatnonzero(part_sizes)]


def compute_positions(rows: Integers, file_hashes: NDArray[np.uint64]) -> NDArray[np.float64]:
    """Shuffle one data set's chunks, and return the fraction of its events that precedes each of them.

    The chunks of one file are spaced evenly. Sorting all chunks by position advances the data sets at the same rate.
    """
    indexes_in_file = np.arange(len(rows)) - np.searchsorted(rows[:, 0], rows[:, 0])
    order = np.argsort(file_hashes[rows[:, 0]] + indexes_in_file.astype(np.uint64) * _GOLDEN_RATIO_STEP, kind="stable")
    sizes, positions = (rows[:, 2] - rows[:, 1])[order], np.empty(len(rows))
    positions[order] = (sizes.cumsum() - sizes) / max(1, sizes.sum())
    return positions
