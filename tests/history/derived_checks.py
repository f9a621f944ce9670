"""The rows of a skim are those of its query's coverage, in sequential order."""

import operator

import numpy as np

from tests.history.analyses import SKIM_STEP
from tests.history.evidence import compute_digest
from tests.history.history import Violation
from tests.history.records import decode_ranges


def list_skimmed_events(coverage):
    ranges = sorted(
        (dataset, int(file_index), start, stop)
        for dataset, _, start, stop, file_indexes in decode_ranges(coverage)
        for file_index in file_indexes
    )
    events = [
        (file_index << 32) + entry for _, file_index, start, stop in ranges for entry in range(start, stop, SKIM_STEP)
    ]
    return np.array(events, np.uint64)


def check_skims(history):
    """A download may fail during a fault, but one must succeed in the end."""
    downloads = history.list_confirmed("download")
    for record in downloads:
        history.statistics["skims: audit" if record["source"] == "audit" else f"skims: {record['status']}"] += 1
        if record["digest"] != compute_digest(expected := list_skimmed_events(record["coverage"])):
            counts = f"{record['row_count']} rows, expected {len(expected)}"
            yield Violation("derived", f"the skim of {record['query_id']} is not that of its coverage: {counts}")
    get_key = operator.itemgetter("query_id", "sequence", "source")
    succeeded = set(map(get_key, downloads))
    for key, record in {get_key(item): item for item in history.records_by_type["download"]}.items():
        if key not in succeeded:
            yield Violation("derived", f"the skim of {record['query_id']} stayed unreadable: {record['message']}")
