"""Linear checksums of outputs. That of a view must equal the sum over the blocks that it covers."""

import functools
import json
import math
import zlib
from collections.abc import Mapping

import numpy as np

from benchmarks.uneven.edits import END_TIMES_KEY, EQUIVALENT_ANALYSES
from benchmarks.uneven.layout import BLOCK_SIZE, HEAVY_BLOCKS, parse_file_index

TOLERANCE = 0.01  # One event more, less or in another bin changes a checksum by about 1.


def _draw_factors(labels):
    return np.array([np.random.default_rng(zlib.crc32(repr(label).encode())).uniform(0.5, 1.5) for label in labels])


@functools.cache
def _draw_bin_factors(axis_index, bin_count):
    return np.random.default_rng(axis_index).uniform(-2, 2, bin_count)


def compute_checksum(outputs):
    """Return a pseudo-random projection of all values. It does not depend on the order of keys or categories."""
    if isinstance(outputs, Mapping):
        return math.fsum(_draw_factors(outputs) * [compute_checksum(value) for value in outputs.values()])
    if not hasattr(outputs, "axes"):
        return float(outputs)
    view = np.asarray(outputs.view(flow=True))
    values = sum(view[name] for name in view.dtype.names) if view.dtype.names else view
    for index, axis in reversed(list(enumerate(outputs.axes))):
        factors = _draw_factors(axis) if axis.traits.growth else _draw_bin_factors(index, values.shape[-1])
        values = np.einsum("...i,i", values, factors)
    return float(values)


class Checksums:
    """`path` has each analysis's checksum of each block, from `benchmarks.uneven.reference`."""

    def __init__(self, path, layout):
        self._checksums_by_analysis = json.loads(path.read_text())
        self._plan_file = functools.cache(layout.plan_file)

    def check_outputs(self, name, outputs, coverage):
        counts = np.zeros(HEAVY_BLOCKS.stop)
        for _, file, start, stop in coverage:
            if start % BLOCK_SIZE or stop % BLOCK_SIZE:
                raise AssertionError(f"entries {start} to {stop} of {file} are not whole clusters")
            np.add.at(
                counts, self._plan_file(parse_file_index(file)).blocks[start // BLOCK_SIZE : stop // BLOCK_SIZE], 1
            )
        expected = math.fsum(counts * self._checksums_by_analysis[EQUIVALENT_ANALYSES.get(name, name)])
        if not abs((actual := compute_checksum(outputs)) - expected) < TOLERANCE:
            raise AssertionError(f"the outputs of {name} have the checksum {actual}, expected {expected}")

    def check_view(self, name, view):
        """Raise `AssertionError` unless the outputs of `view` are those of exactly the ranges that it lists."""
        outputs = {key: value for key, value in view.outputs.items() if key != END_TIMES_KEY}
        self.check_outputs(name, outputs, view.coverage)
        event_count = sum(item.stop - item.start for item in view.coverage)
        if event_count != view.event_count or (view.status == "complete" and event_count != view.total_event_count):
            raise AssertionError(f"{view} of {name} lists {event_count} events")
