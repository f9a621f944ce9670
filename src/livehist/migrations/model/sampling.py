"""The sample of a stored query up to plan version 2."""

import math

import numpy as np

from livehist.model.sampling import MIN_SAMPLE_CHUNK_COUNT, Integers, draw_fractions


def sample_chunks(rows: Integers, fraction: float) -> Integers:
    """Return parts of the chunks `rows` (file, start, stop) that have `fraction` of their events.

    The chunks are divided into equal groups in sequential order, and one chunk of each group contributes a part.
    """
    sizes = rows[:, 2] - rows[:, 1]
    event_count = max(1, round(fraction * sizes.sum()))
    group_count, selected = max(MIN_SAMPLE_CHUNK_COUNT, math.ceil(fraction * len(rows))), rows[:0, 0]
    while sizes[selected].sum() < event_count:
        limits = np.unique(np.arange(group_count + 1) * len(rows) // group_count)
        selected = limits[:-1] + (np.diff(limits) * draw_fractions(map(str, limits[1:].tolist()))).astype(np.int64)
        group_count += 1 + group_count // 50
    rows, sizes = rows[selected], sizes[selected]
    part_sizes = np.diff(sizes.cumsum().astype(object) * event_count // int(sizes.sum()), prepend=0).astype(np.int64)
    offsets = (sizes - part_sizes + 1) * draw_fractions(f"offset {index}" for index in selected.tolist())
    rows[:, 1] += offsets.astype(np.int64)
    rows[:, 2] = rows[:, 1] + part_sizes
    return rows[np.flatnonzero(part_sizes)]
