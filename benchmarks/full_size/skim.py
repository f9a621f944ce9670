"""A skim of 2% of the events with one collection, and the check of its rows against the generator."""

import awkward as ak
import numpy as np

from benchmarks.full_size.data import CLUSTER_SIZE, FIELD_COUNT, generate_collection

SELECTED_FRACTION = 0.02
# It continues the function of analysis.py, instead of the histogram.
SKIM_SOURCE = f"""
    import livehist

    mask = ak.firsts(events["C00_f0"]).to_numpy() < {SELECTED_FRACTION}
    rows = dict((name, events[name][mask]) for name in map("C00_f%d".__mod__, range({FIELD_COUNT})))
    rows["entry"] = events.metadata["entrystart"] + np.flatnonzero(mask)
    rows["source"] = np.full(mask.sum(), int(events.metadata["filename"][-11:-5]))
    return dict(skim=livehist.Snapshot(rows, SKIM_NAME), sums=sums)
"""


def _build_summary_function(file_count):
    """Return a closure, which workers can run without this module."""
    field_count = FIELD_COUNT

    def summarize_rows(events):
        bits = np.zeros(len(events), np.int64)
        for field in range(field_count):
            column = events[f"C00_f{field}"]
            values = ak.unflatten(ak.flatten(column).to_numpy().view(np.uint32).astype(np.int64), ak.num(column))
            bits += (field + 1) * ak.sum(values, axis=1).to_numpy()
        summary, sources = np.zeros((2, file_count), np.int64), events["source"].to_numpy()
        np.add.at(summary[0], sources, 1)
        np.add.at(summary[1], sources, bits % 1_000_003 * (events["entry"].to_numpy() + 1))
        return summary

    return summarize_rows


def compute_expected_summary(event_count):
    """Return the row count and the checksum of the rows that each file contributes."""
    summary = np.zeros((2, 1), np.int64)
    for index in range(event_count // CLUSTER_SIZE):
        counts, values = generate_collection(index, 0)
        columns = {f"C00_f{field}": ak.unflatten(row, counts) for field, row in enumerate(values)}
        columns |= {"entry": index * CLUSTER_SIZE + np.arange(CLUSTER_SIZE), "source": np.zeros(CLUSTER_SIZE, int)}
        mask = values[0][np.cumsum(counts) - counts] < SELECTED_FRACTION
        summary += _build_summary_function(1)(ak.Array(columns)[mask])
    return summary


def check_summary(summary, event_count):
    if wrong_indexes := np.flatnonzero((summary != compute_expected_summary(event_count)).any(axis=0)).tolist():
        raise AssertionError(f"the skim has wrong rows of {len(wrong_indexes)} files, such as {wrong_indexes[:5]}")


def check_skim(client, name, file_count, event_count, timeout):
    """Read the whole data set `name` with a query, and return its description."""
    view = client.submit(_build_summary_function(file_count), name).result(timeout)
    check_summary(view.outputs, event_count)
    info = client.get_dataset(name)
    return f"{view.event_count:,} correct rows in {info.file_count:,} files, {info.byte_count / 1e9:.2f} GB"
