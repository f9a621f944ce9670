"""A skim has the rows of its query's coverage, changes only when replaced, and is private until shared."""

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


def _compute_version_digest(layout, record):
    first_file = record["dataset"][2]
    file_indexes = np.arange(first_file, first_file + record["file_count"], dtype=np.uint64)
    entries = np.arange(record["offset"], layout.events_per_file, SKIM_STEP, dtype=np.uint64)
    return compute_digest((file_indexes[:, None] << np.uint64(32)) + entries)


def _iter_publication_errors(layout, records):
    """Replay one owner's steps on a model of the skim: its rows, its number of source files, and its sharing."""
    digest, file_count, is_shared = None, 0, False
    for record in sorted(records, key=lambda record: record["start"]):
        if (step := record["step"]) in ("share", "unshare"):
            is_shared = step == "share"
        else:
            may_replace = step == "forced" or record["file_count"] >= file_count
            if record["status"] == ("failed" if may_replace else "complete"):
                yield "replacement", record, f"ended {record['status']}: {record['failure']}"
            if record["status"] == "complete":
                digest, file_count = _compute_version_digest(layout, record), record["file_count"]
            if record["can_read_query"]:
                yield "privacy", record, f"another user read the query {record['query_id']}"
        if record["owner_digest"] != digest:
            yield "replacement", record, "the owner's download is not the last complete version"
        if record["reader_digest"] != (digest if is_shared else None):
            yield "privacy", record, f"another user's download is {record['reader_digest']}, with is_shared={is_shared}"


def check_publications(history):
    records = history.list_confirmed("publication")
    history.statistics.update(f"publications: {item['step']} {item.get('status', 'done')}" for item in records)
    for owner in {record["owner"] for record in records}:
        owner_records = [record for record in records if record["owner"] == owner]
        for rule, record, text in _iter_publication_errors(history.layout, owner_records):
            yield Violation(rule, f"{owner}, step {record['step']!r} at {record['start']:.3f}: {text}")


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
