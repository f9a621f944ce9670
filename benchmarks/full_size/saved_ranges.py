"""Checks that saved ranges are neither lost nor redone (P2), from a query's views and the workers' execution logs."""

import gzip
import json
import time
from typing import NamedTuple

import numpy as np

from benchmarks.full_size.data import CLUSTER_SIZE, parse_file_index

# A duplicate of a slow chunk may start until its worker has learned of the commit.
DUPLICATE_SECONDS = 2.5


class RepeatedCalls(NamedTuple):
    """`redone` has the log records of the calls that started over `DUPLICATE_SECONDS` after a view had their events."""

    call_count: int
    repeated_count: int
    redone: list[dict]


def _get_clusters(file, start, stop):
    return parse_file_index(file), slice(start // CLUSTER_SIZE, -(-stop // CLUSTER_SIZE))


def get_shown_time(shown_times, record):
    """Return the Unix time of the first view with any of the events of the log record, or infinity."""
    return shown_times[_get_clusters(record["file"], record["start"], record["stop"])].min(initial=np.inf)


class SavedRanges:
    """`shown_times` has the Unix time of the first view of each cluster of each file."""

    def __init__(self, file_count, event_count):
        self.shown_times = np.full((file_count, event_count // CLUSTER_SIZE), np.inf)

    def add_coverage(self, coverage):
        """Raise `AssertionError` if `coverage` lacks events that an earlier one had."""
        now, is_covered = time.time(), np.zeros(self.shown_times.shape, bool)
        for item in coverage:
            is_covered[_get_clusters(item.file, item.start, item.stop)] = True
        was_covered = np.isfinite(self.shown_times)
        if lost_count := np.count_nonzero(was_covered & ~is_covered):
            raise AssertionError(f"the coverage has lost {lost_count} clusters")
        self.shown_times[is_covered & ~was_covered] = now


def iter_log_records(paths, query_id):
    for path in paths:
        with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as file:
            records = (json.loads(line) for line in file if line.endswith("}\n"))
            yield from (record for record in records if record["query_id"] == query_id)


def count_repeated_calls(shown_times, records):
    """Raise `AssertionError` if `records` lack a shown cluster, as when a log is absent. The clocks must agree."""
    ranges, is_logged, redone = [], np.zeros(shown_times.shape, bool), []
    for record in records:
        ranges.append((record["file"], record["start"], record["stop"]))
        is_logged[_get_clusters(*ranges[-1])] = True
        if (delay := record["time"] - get_shown_time(shown_times, record)) > DUPLICATE_SECONDS:
            redone.append(record | {"delay": round(float(delay), 1)})
    if absent_count := np.count_nonzero(np.isfinite(shown_times) & ~is_logged):
        raise AssertionError(f"the logs have no call for {absent_count} shown clusters")
    return RepeatedCalls(len(ranges), len(ranges) - len(set(ranges)), redone)
