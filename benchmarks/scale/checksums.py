"""Compute, with plain uproot, a linear checksum of each analysis's outputs for each scale file.

A checksum is a few pseudo-random projections of all bins. The checksum of a view must equal the sum of its files'
checksums, so any view can be checked without moving 20 MB per file. One event changes a projection by about 1.
"""

import argparse
import math
import tempfile
from collections.abc import Mapping
from pathlib import Path

import loky
import numpy as np

from benchmarks.reference import compute_sum
from benchmarks.scale.shards import EVENTS_PER_FILE, parse_file_index, write_scale_file
from benchmarks.workloads import HeavyAnalysis, process_light, process_typical
from livehist.environment.profile import build_profile_environment

ANALYSES = {"light": process_light, "typical": process_typical, "heavy": HeavyAnalysis(scale_count=1)}
PROJECTION_COUNT = 2
TOLERANCE = 0.01


def _iter_arrays(outputs, key=None):
    if isinstance(outputs, Mapping):
        for name in sorted(outputs):
            yield from _iter_arrays(outputs[name], name)
    elif key == "trijet_mass":
        # The first scale is the same for every `scale_count`, and every other scale holds the same weights.
        values = outputs.values(flow=True)[1:-1]
        yield from (values[0], values.sum(axis=1).max(keepdims=True), values.sum(axis=1).min(keepdims=True))
    elif hasattr(outputs, "axes"):
        yield from (outputs.values(flow=True).ravel(), outputs.variances(flow=True).ravel())
    else:
        yield np.array([outputs], dtype=np.float64)


def compute_checksum(outputs):
    values = np.concatenate(list(_iter_arrays(outputs)))
    return (np.random.default_rng(0).uniform(-2, 2, (PROJECTION_COUNT, len(values))) * values).sum(axis=1)


def _compute_file_checksums(file_index):
    with tempfile.TemporaryDirectory() as directory:
        write_scale_file(Path(directory, "events.root"), file_index)
        ranges = [("events.root", 0, EVENTS_PER_FILE)]
        return [compute_checksum(compute_sum(analysis, [directory], ranges)) for analysis in ANALYSES.values()]


class Checksums:
    def __init__(self, path):
        self._table = np.load(path)

    def check_outputs(self, workload, view, outputs):
        """Raise `AssertionError` unless `outputs` are those of exactly the files that `view` lists."""
        indexes = [parse_file_index(item.file) for item in view.coverage]
        if view.event_count != len(set(indexes)) * EVENTS_PER_FILE:
            raise AssertionError(f"{view} does not cover {len(indexes)} whole files")
        if indexes:
            rows = self._table[indexes, list(ANALYSES).index(workload)]
            expected = [math.fsum(column) for column in rows.T]
            np.testing.assert_allclose(compute_checksum(outputs), expected, rtol=0, atol=TOLERANCE, err_msg=repr(view))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="a .npy file")
    parser.add_argument("--files", type=int, default=20_000)
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    with loky.ProcessPoolExecutor(arguments.processes, env=build_profile_environment()) as pool:
        np.save(arguments.output, list(pool.map(_compute_file_checksums, range(arguments.files), chunksize=10)))


if __name__ == "__main__":
    main()
