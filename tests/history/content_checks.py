"""P1 and P4: what each view lists, contains and reports as missing."""

import json
import math
from collections import defaultdict

from tests.history.evidence import compute_digest
from tests.history.history import Violation
from tests.history.records import decode_ranges, parse_file_name


def _list_distinct_views(query):
    fields = ("status", "event_count", "total_event_count", "coverage", "missing", "digests", "splits", "keys")
    fields += ("event_counts_by_dataset", "event_count_by_site", "scaled_event_count")
    return list({json.dumps([view.get(name) for name in fields]): view for view in query.list_views()}.values())


def _count_events_per_file(layout, query):
    """With `sample`, this is the mean."""
    return round(layout.events_per_file * (query.submission.get("sample") or 1))


def _iter_foreign_ranges(layout, query, view):
    files_by_dataset = {(name, directory): files for name, directory, *files in query.submission["datasets"]}
    for dataset, directory, start, stop, file_indexes in decode_ranges(view["coverage"] + view["missing"]):
        first_file, stop_file = files_by_dataset.get((dataset, directory), (0, 0))
        if file_indexes.min() < first_file or file_indexes.max() >= stop_file:
            yield f"a listed file of {directory!r} is not in data set {dataset!r} of this query"
        if not 0 <= start < stop <= layout.events_per_file or start % layout.chunk_size or stop % layout.chunk_size:
            yield f"range [{start}, {stop}) does not consist of whole chunks"


def _iter_subtotal_errors(layout, query, view):
    datasets = query.submission["datasets"]
    expected = {name: [0, (stop - first) * _count_events_per_file(layout, query)] for name, _, first, stop in datasets}
    for dataset, _, start, stop, file_indexes in decode_ranges(view["coverage"]):
        expected.setdefault(dataset, [0, 0])[0] += (stop - start) * len(file_indexes)
    if view["event_counts_by_dataset"] != expected:
        yield f"event_counts_by_dataset is {view['event_counts_by_dataset']}, expected {expected}"
    if sum(view["event_count_by_site"].values()) != view["event_count"]:
        yield f"event_count_by_site {view['event_count_by_site']} does not add up to {view['event_count']}"


def _iter_range_errors(layout, query, view):
    yield from _iter_foreign_ranges(layout, query, view)
    if "event_counts_by_dataset" in view:  # Optional in format version 1.
        yield from _iter_subtotal_errors(layout, query, view)
    covered, missing = layout.count_chunks(view["coverage"]), layout.count_chunks(view["missing"])
    file_count = sum(stop - first for *_, first, stop in query.submission["datasets"])
    total_count = file_count * _count_events_per_file(layout, query)
    covered_count, missing_count = (int(counts.sum()) * layout.chunk_size for counts in (covered, missing))
    for file_index, entry in view.get("splits", []):
        if query.submission.get("may_divide"):
            if not covered.reshape(layout.file_count, -1)[file_index].any():
                yield f"file {file_index} is split at {entry}, although none of its events is covered"
        elif not query.submission.get("exceeds_memory"):
            yield f"file {file_index} is split at {entry}, although its chunks fit in memory"
        elif not covered[layout.get_chunk_index(file_index, entry)]:
            yield f"the split of file {file_index} at {entry} is outside the coverage"
    if (covered + missing).max() > 1:
        yield f"{layout.describe_chunk((covered + missing).argmax())} is listed twice"
    if (view["event_count"], view["total_event_count"]) != (covered_count, total_count):
        yield f"states {view['event_count']}/{view['total_event_count']} events, expected {covered_count}/{total_count}"
    if view["status"] in ("complete", "incomplete") and covered_count + missing_count != total_count:
        yield f"{covered_count} covered and {missing_count} missing events do not add up to {total_count}"
    if (view["status"] == "incomplete") != (missing_count > 0):
        yield f"status is {view['status']} with {missing_count} missing events"


def check_ranges(history):
    for query in history.queries:
        for view in _list_distinct_views(query):
            for text in _iter_range_errors(query.layout, query, view):
                yield query.build_violation("ranges", view, text)


def check_contents(history, reference):
    """Compare each output with the reference, bit for bit."""
    for query in history.queries:
        history.statistics["views"] += len(query.list_views())
        for view in _list_distinct_views(query):
            chunks = query.layout.count_chunks(view["coverage"]) > 0
            expected_keys = sorted(view.get("keys", query.submission["keys"])) if chunks.any() else []
            if (keys := sorted(view["digests"])) != expected_keys:
                yield query.build_violation("contents", view, f"has outputs {keys}, expected {expected_keys}")
                continue
            history.record_maximum("most splits in a view", len(view.get("splits", [])))
            for key, digest in view["digests"].items():
                history.statistics[f"distinct outputs: {key}"] += 1
                if query.submission.get("sample"):
                    expected = reference.compute_sampled_output(key, chunks)
                elif query.submission.get("may_divide"):
                    expected = reference.sum_calls(key, query.layout.list_divided_calls(chunks, view["splits"]))
                else:
                    expected = reference.compute_output(key, chunks, view.get("splits"))
                if digest != compute_digest(expected):
                    yield query.build_violation("contents", view, f"output {key!r} is not that of the listed ranges")


def check_samples(history):
    """Equal submissions select the same events, and an estimate of the event count is the size of the data set."""
    selections, calls_by_key = {}, defaultdict(set)
    for query in history.queries:
        for view in _list_distinct_views(query):
            size = sum(stop - first for *_, first, stop in query.submission["datasets"]) * query.layout.events_per_file
            if not math.isclose(estimate := view.get("scaled_event_count", size), size):
                yield query.build_violation("sample", view, f"the scaled event count is {estimate}, expected {size}")
            if sample := query.submission.get("sample"):
                key = json.dumps([query.submission["datasets"], sample])
                events = query.layout.count_chunks(view["coverage"]) > 0
                selections[key] = selections.get(key, False) | events
                calls_by_key[key].update(history.layout.list_calls(events))
                if sum(stop - start for _, start, stop in calls_by_key[key]) > selections[key].sum():
                    yield query.build_violation("sample", view, "covers part of a range that another view has whole")
                if view["status"] == "complete" and not all(events[item.chunk_index] for item in query.executions):
                    yield query.build_violation("sample", view, "a chunk was started outside the sample")
                if selections[key].sum() * query.layout.chunk_size > view["total_event_count"]:
                    yield query.build_violation("sample", view, "covers other events than equal submissions")


def check_placement(history):
    for record in history.list_confirmed("placement"):
        for name, roots in record["roots_by_file"].items():
            if len(set(roots)) != (expected_count := record["expected_replica_count"]):
                yield Violation("registration", f"{name} has replicas {roots}, expected {expected_count}")


def check_missing(history, outages):
    """Every replica of a missing chunk was unreachable for the `unavailable_timeout` before the query ended."""
    roots_by_file = {
        (record["dataset"][0], parse_file_name(name)[1]): roots
        for record in history.list_confirmed("placement")
        for name, roots in record["roots_by_file"].items()
    }
    for query in history.queries:
        for view in query.list_commits():
            if view["status"] != "incomplete" or "missing" not in view:
                continue
            files = [(dataset, index) for dataset, *_, indexes in decode_ranges(view["missing"]) for index in indexes]
            roots = sorted({root for file in files for root in roots_by_file.get(file, ())})
            start, end = view["committed_at"] - query.submission["unavailable_timeout"], view["committed_at"]
            if reachable := [root for root in roots if not outages.is_root_unreachable(root, start, end)]:
                text = f"{reachable[:5]} held missing ranges, reachable in [{start:.3f}, {end:.3f}]: {view['reasons']}"
                yield query.build_violation("missing", view, text)
            if not all(view["reasons"]):
                yield query.build_violation("missing", view, "a missing range has no reason")
