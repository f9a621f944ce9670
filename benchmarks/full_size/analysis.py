"""The query, and the check of each of its views against the generator."""

import secrets
import time
import zlib
from typing import NamedTuple

import numpy as np

from benchmarks.full_size.data import CLUSTER_SIZE, DATASET, generate_collection
from benchmarks.full_size.saved_ranges import SavedRanges
from benchmarks.full_size.skim import SKIM_SOURCE

BIN_COUNT = 1118  # Of both axes: 20 MB.
FILLED_OBJECT_COUNT = 10  # Per event.
TOLERANCE = 1e-10  # Relative. One event in 16 million changes the projection 600 times as much.
_X_FACTORS, _Y_FACTORS = np.random.default_rng(0).uniform(0.5, 1.5, (2, BIN_COUNT))
_SOURCE = """
import zlib

import awkward as ak
import hist
import numpy as np

def process(events):
    assert len(events) < {edit}
    checksum = 0
    for name in (f"C{{collection:02}}_f{{field}}" for collection in range({collection_count}) for field in range(10)):
        checksum += int(ak.flatten(events[name]).to_numpy().view(np.uint32).sum(dtype=np.int64))
    names = len(events) * zlib.crc32(events.metadata["filename"].encode())
    sums = {{"events": len(events), "checksum": checksum, "names": names}}
"""
_HISTOGRAM_SOURCE = """
    x, y, weight = (ak.flatten(events[f"C00_f{{field}}"][:, :{object_count}]).to_numpy() for field in range(3))
    histogram = hist.Hist.new.Reg({bin_count}, 0, 1).Reg({bin_count}, 0, 1).Weight().fill(x, y, weight=weight)
    return {{"occupancy": histogram, "sums": sums}}
"""


class QueryRun(NamedTuple):
    """`progress` has the seconds since submission and the fraction of the events, for each view that added some."""

    query_id: str
    status: str
    seconds: float
    progress: list[tuple[float, float]]
    shown_times: np.ndarray  # See `SavedRanges`.


def build_edited_analysis(collection_count, skim_name=None):
    """Return a function that sums the bits of `collection_count` collections, and whose code no cluster has seen.

    It also fills the histogram or, with `skim_name`, writes that data set.
    """
    values = {"object_count": FILLED_OBJECT_COUNT, "bin_count": BIN_COUNT, "edit": 2**40 + secrets.randbits(40)}
    namespace = {"__name__": "__main__", "SKIM_NAME": skim_name}
    source = _SOURCE + (SKIM_SOURCE if skim_name else _HISTOGRAM_SOURCE)
    exec(source.format(collection_count=collection_count, **values), namespace)
    return namespace["process"]


def _sum_by_event(values, counts):
    return np.add.reduceat(values, np.cumsum(counts) - counts)


def compute_checksums(event_count, collection_count):
    """Return the sum of the values' bits for each event of a file."""
    checksums = np.zeros((event_count // CLUSTER_SIZE, CLUSTER_SIZE), np.int64)
    for cluster_index, collection_index in np.ndindex(len(checksums), collection_count):
        counts, values = generate_collection(cluster_index, collection_index)
        checksums[cluster_index] += _sum_by_event(values.view(np.uint32).sum(axis=0, dtype=np.int64), counts)
    return checksums.ravel()


def _compute_projections(event_count):
    """Return each event's part of a pseudo-random projection of the histogram's values and variances."""
    projections = []
    for cluster_index in range(event_count // CLUSTER_SIZE):
        counts, values = generate_collection(cluster_index, 0)
        x, y, weight = values[:3].astype(np.float64)
        is_filled = np.arange(len(x)) - np.repeat(np.cumsum(counts) - counts, counts) < FILLED_OBJECT_COUNT
        factors = _X_FACTORS[(x * BIN_COUNT).astype(int)] * _Y_FACTORS[(y * BIN_COUNT).astype(int)]
        projections.append(_sum_by_event(is_filled * factors * (weight + weight**2), counts))
    return np.concatenate(projections)


class ViewChecker:
    def __init__(self, event_count, collection_count):
        self._checksums = np.cumulative_sum(compute_checksums(event_count, collection_count), include_initial=True)
        self._projections = np.cumulative_sum(_compute_projections(event_count), include_initial=True)

    def check_outputs(self, outputs, coverage):
        """Raise `AssertionError` unless `outputs` are those of exactly the `EventRange`s in `coverage`."""
        starts, stops = np.array([(item.start, item.stop) for item in coverage]).T
        expected = {
            "events": (stops - starts).sum(),
            "checksum": sum((self._checksums[stops] - self._checksums[starts]).tolist()),
            "names": sum((item.stop - item.start) * zlib.crc32(item.file.encode()) for item in coverage),
        }
        if outputs["sums"] != expected:
            raise AssertionError(f"the outputs have the sums {outputs['sums']}, expected {expected}")
        if "skim" in outputs:
            return
        histogram = outputs["occupancy"]
        projection = np.einsum("i,ij,j", _X_FACTORS, histogram.values() + histogram.variances(), _Y_FACTORS)
        expected_projection = (self._projections[stops] - self._projections[starts]).sum()
        if not abs(projection - expected_projection) <= TOLERANCE * expected_projection:
            raise AssertionError(f"the outputs have the projection {projection}, expected {expected_projection}")

    def check_view(self, view):
        self.check_outputs(view.outputs, view.coverage)
        event_count = view.outputs["sums"]["events"]
        if event_count != view.event_count or (view.status == "complete" and event_count != view.total_event_count):
            raise AssertionError(f"{view} lists {event_count} events")


def watch_query(client, event_count, collection_count, options, timeout, skim_name):
    """Fetch and check whole views, as the live page does. The query is stopped after `timeout` seconds."""
    checker, analysis = ViewChecker(event_count, collection_count), build_edited_analysis(collection_count, skim_name)
    saved_ranges = SavedRanges(client.get_dataset(DATASET).file_count, event_count)
    started_at, submitted_at, progress, sequence = time.monotonic(), time.time(), [], -1
    query = client.submit(analysis, DATASET, **options)
    print(f"query {query.id} was submitted at Unix time {submitted_at:.1f}", flush=True)
    while True:
        if time.monotonic() > started_at + timeout:
            query.stop()
        if (view := query.get_view(sequence, 2.0)) is None:
            continue
        fraction = view.event_count / view.total_event_count
        has_progress = fraction > (progress[-1][1] if progress else 0) and view.outputs is not None  # It decodes them.
        seconds, sequence = time.monotonic() - started_at, view.sequence
        saved_ranges.add_coverage(view.coverage)
        if has_progress:
            progress.append((seconds, fraction))
            checker.check_view(view)
        if view.status.is_final:
            return QueryRun(query.id, str(view.status), seconds, progress, saved_ranges.shown_times)
