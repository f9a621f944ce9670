"""P2, and confirmed requests: what is saved is neither lost nor computed again."""

from collections import Counter

import numpy as np

from tests.history.history import Violation

# docs/internals/fault-testing.md explains the rule for repeated chunks by this lease.
LEASE_SECONDS = 2.5
ERRORS_DURING_FAULTS = {
    ("connect", "UnavailableError"),
    ("download", "ReadError"),
    ("register", "RegistrationError"),
    ("register", "UnavailableError"),
}


def _compute_save_times(layout, query):
    """Return, for each chunk, the time of the first observed commit that covers it; infinity if none does."""
    save_times = np.full(layout.chunk_count, np.inf)
    for commit in reversed(query.list_commits()):
        save_times[layout.count_chunks(commit.get("coverage", [])) > 0] = commit["committed_at"]
    return save_times


def check_executions(history, has_all_logs):
    """A saved chunk was started before its commit, and is never started later than one lease after it."""
    tolerance = history.clock_tolerance
    for query in history.queries:
        save_times = _compute_save_times(layout := query.layout, query)
        lacks_start = np.isfinite(save_times)
        if query.submission.get("sample"):
            calls, lacks_start = history.layout.list_calls(lacks_start), np.zeros_like(lacks_start)
            lacks_start[[layout.get_chunk_index(file_index, start) for file_index, start, _ in calls]] = True
        history.statistics["divisible events saved" if query.submission.get("may_divide") else "chunks saved"] += int(
            lacks_start.sum()
        )
        history.statistics["chunk starts"] += len(query.executions)
        for time, node, chunk_index, chunk_count in query.executions:
            indexes = slice(chunk_index, chunk_index + chunk_count)
            history.statistics["subchunk starts"] += 1 < chunk_count < layout.events_per_file
            if (delay := time - save_times[indexes].min()) <= tolerance:
                lacks_start[indexes] = False
                continue
            history.statistics["chunk starts after the save"] += 1
            history.record_maximum("latest chunk start after the save (s)", delay)
            if delay > LEASE_SECONDS + tolerance:
                text = (
                    f"{node} started {layout.describe_chunk(chunk_index)} at {time:.3f}, {delay:.2f} s after its save"
                )
                yield query.build_violation("redone", None, text)
        history.statistics["chunks saved without a logged start"] += int(lacks_start.sum())
        if has_all_logs and lacks_start.any():
            text = f"no executor started {layout.describe_chunk(lacks_start.argmax())} before its save"
            yield query.build_violation("evidence", None, text)
    logged_workers = {execution.node for query in history.queries for execution in query.executions}
    workers = history.list_confirmed("setup")[0]["site_by_worker"].keys()
    history.statistics["workers without a logged start"] = len(workers - logged_workers)
    history.statistics["pool workers with a logged start"] = len(logged_workers - workers)
    if not history.statistics["chunk starts"]:
        yield Violation("evidence", "the history has no execution records")


def check_audit(history):
    """The last audit lists every confirmed registration and submission once, and could read every query's outputs."""
    if not (audits := history.list_confirmed("audit")):
        yield Violation("evidence", "the history has no audit")
        return
    audit = max(audits, key=lambda audit: audit["start"])
    for record in history.list_confirmed("register"):
        history.statistics["registrations"] += 1
        name, _, first_file, stop_file = record["dataset"]
        expected = [stop_file - first_file, (stop_file - first_file) * history.layout.events_per_file]
        if record["counts"] != expected:
            yield Violation("registration", f"{name} has {record['counts']} files and events, expected {expected}")
        if (counts := audit["counts_by_dataset"].get(name)) != record["counts"]:
            yield Violation("durability", f"{name} had {record['counts']} files and events; the audit found {counts}")
    for record in history.records_by_type["register"]:
        if record.get("error") == "RegistrationError" and (name := record["dataset"][0]) in audit["counts_by_dataset"]:
            yield Violation("registration", f"the audit found {name}, whose registration raised RegistrationError")
    count_by_name = Counter(audit["name_by_query_id"].values())
    for query in history.queries:
        history.statistics["queries"] += 1
        if (count := count_by_name[query.submission["name"]]) != 1:
            yield query.build_violation("durability", None, f"the audit lists it {count} times")
        elif not any(view["start"] >= audit["start"] for view in query.list_views() if view.get("source") == "audit"):
            yield query.build_violation("durability", None, "the audit could not read its view")


def check_errors(history, outages):
    """Clients notice no fault, except that a registration or a new connection may fail during one."""
    for record in history.records_by_type["exception"]:
        yield Violation("error", f"a thread of the recorder raised an exception:\n{record['traceback']}")
    for record in (record for records in history.records_by_type.values() for record in records if "error" in record):
        history.statistics[f"errors: {record['type']} {record['error']}"] += 1
        is_permitted = (record["type"], record["error"]) in ERRORS_DURING_FAULTS
        if not is_permitted or not outages.has_fault(record["start"], record["end"]):
            yield Violation("liveness" if record["error"] == "Unanswered" else "error", str(record))
