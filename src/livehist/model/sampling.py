"""The order and the samples of a query's chunks. Both are reproducible, and representative of each data set."""

import math
from collections.abc import Iterable
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

MIN_SAMPLE_CHUNK_COUNT = 32
_GOLDEN_RATIO_STEP = np.uint64(0x9E3779B97F4A7C15)

Integers = NDArray[np.int64]


def draw_fractions(texts: Iterable[str]) -> NDArray[np.float64]:
    """Return a number in [0, 1) for each text. Stored coverage depends on it, so numpy's generators are not used."""
    return np.array([xxhash.xxh32_intdigest(text.encode()) / 2**32 for text in texts])


def sample_events(rows: Integers, fraction: float) -> Integers:
    """Return parts of the chunks `rows` (file, start, stop) that have `fraction` of their events.

    The events are divided into equal groups in sequential order. Each group contributes consecutive events from a
    random one on, wrapping around at its end, so all events are equally likely whatever the sizes of their files.
    """
    chunk_stops = (rows[:, 2] - rows[:, 1]).cumsum()
    total_count = int(chunk_stops[-1])
    event_count = max(1, round(fraction * total_count))
    group_count = min(event_count, max(MIN_SAMPLE_CHUNK_COUNT, math.ceil(fraction * len(rows))))
    taken, skipped = (
        np.diff(np.arange(group_count + 1, dtype=object) * count // group_count).astype(np.int64)
        for count in (event_count, total_count - event_count)
    )
    sizes = taken + skipped
    offsets = (sizes * draw_fractions(f"group {index}" for index in range(group_count))).astype(np.int64)
    wrapped, group_starts = np.maximum(offsets - skipped, 0), sizes.cumsum() - sizes
    limits = group_starts + np.array([np.zeros_like(wrapped), wrapped, offsets, offsets + taken - wrapped])
    # A limit that occurs twice belongs to an empty range, or to two adjacent ones.
    limits, limit_counts = np.unique(limits, return_counts=True)
    limits = limits[limit_counts % 2 == 1]
    boundaries = np.union1d(limits, chunk_stops)
    is_sampled = limits.searchsorted(boundaries[:-1], "right") % 2 == 1
    ranges = np.column_stack([boundaries[:-1], boundaries[1:]])[is_sampled]
    indexes = chunk_stops.searchsorted(ranges[:, 0], "right")
    return np.column_stack([rows[indexes, 0], ranges + (rows[indexes, 2] - chunk_stops[indexes])[:, None]])


def count_sampled_events(sizes: Integers, fraction: float) -> Integers | None:
    """Return how many events each chunk gives to a sample of whole chunks, or None if that would have too few.

    One chunk gives only a part, which makes `fraction` exact. Multiples of the golden ratio spread the sample evenly
    over the chunks of similar `sizes`, and follow no period of the files.
    """
    if (event_count := round(fraction * int(sizes.sum()))) < MIN_SAMPLE_CHUNK_COUNT * sizes.max():
        return None
    steps = np.arange(1, len(sizes) + 1, dtype=np.uint64) * _GOLDEN_RATIO_STEP
    order = np.argsort(np.frexp(sizes)[1], kind="stable")[steps.argsort()]
    counts = np.empty_like(sizes)
    counts[order] = np.diff(np.minimum(sizes[order].cumsum(), event_count), prepend=0)
    return counts


def argsort_stably(keys: NDArray[Any]) -> Integers:
    """The unstable sort is several times as fast, and gives the same order unless some `keys` are equal."""
    ordered = keys[order := np.argsort(keys)]
    if (is_repeated := ordered[1:] == ordered[:-1]).any():
        is_tied = np.append(is_repeated, False) | np.append(False, is_repeated)
        order[is_tied] = order[is_tied][np.lexsort((order[is_tied], ordered[is_tied]))]
    return order


def compute_positions(rows: Integers, file_hashes: NDArray[np.uint64]) -> NDArray[np.float64]:
    """Shuffle one data set's chunks, and return the fraction of its events that precedes each of them.

    The chunks of one file are spaced evenly. Sorting all chunks by position advances the data sets at the same rate.
    """
    indexes, is_first = np.arange(len(rows)), np.diff(rows[:, 0], prepend=-1) != 0
    indexes_in_file = indexes - np.maximum.accumulate(indexes * is_first)
    order = argsort_stably(file_hashes[rows[:, 0]] + indexes_in_file.astype(np.uint64) * _GOLDEN_RATIO_STEP)
    sizes, positions = (rows[:, 2] - rows[:, 1])[order], np.empty(len(rows))
    positions[order] = (sizes.cumsum() - sizes) / max(1, sizes.sum())
    return positions
