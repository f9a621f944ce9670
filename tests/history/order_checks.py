"""P3, and the meaning of stop, cancel and resume: all clients observe one sequence of commits."""

import bisect
import itertools
import math

from tests.history.outages import measure_time_outside

MAX_LAG_SECONDS = 10.0
ACTIVE_STATUSES = ("queued", "running")
ACTION_BY_STATUS = {"stopped": "stop", "cancelled": "cancel"}
RESULT_ERROR_BY_STATUS = {
    "complete": None,
    "stopped": None,
    "incomplete": "IncompleteResultError",
    "cancelled": "QueryCancelledError",
}


def check_immutability(history):
    for query in history.queries:
        values = {}
        for response, name in itertools.product(
            query.responses, ("status", "committed_at", "event_count", "coverage", "missing")
        ):
            if name in response and values.setdefault((response["sequence"], name), response[name]) != response[name]:
                yield query.build_violation("immutability", response, f"{name} differs from an earlier response")


def check_commit_times(history):
    """A `committed_at` that is too late would hide lag and repeated chunks."""
    for query in history.queries:
        for response in query.responses:
            if (committed_at := response["committed_at"]) > response["end"] + history.clock_tolerance:
                yield query.build_violation("evidence", response, f"committed_at {committed_at:.3f} is in the future")


def check_regression(history):
    """Coverage grows with the sequence number, and no request returns less than one that ended before it began."""
    for query in history.queries:
        views = (commit for commit in query.list_commits() if "coverage" in commit)
        coverages = ((view, query.layout.count_chunks(view["coverage"]) > 0) for view in views)
        for (_, earlier), (view, later) in itertools.pairwise(coverages):
            if (lost := earlier & ~later).any():
                text = f"{lost.sum()} chunks left the coverage, such as {query.layout.describe_chunk(lost.argmax())}"
                yield query.build_violation("regression", view, text)
        newer_received_at = math.inf
        for _, group in itertools.groupby(reversed(query.responses), key=lambda response: response["sequence"]):
            responses = list(group)
            for response in responses:
                if response["start"] > newer_received_at + history.clock_tolerance:
                    text = f"a higher sequence was received at {newer_received_at:.3f}, before this request"
                    yield query.build_violation("regression", response, text)
            newer_received_at = min(newer_received_at, *(response["end"] for response in responses))


def check_lag(history, outages, is_strict=False):
    """A watching client receives each commit, or a later one, within `MAX_LAG_SECONDS` of time without a stall.

    With `is_strict`, faults of masters and sub-masters are no stalls.
    """
    stall_intervals, site_outages = outages.list_stall_intervals(), outages.list_site_outages()
    for query in history.queries:
        commits = query.list_commits()
        for view in query.list_views():
            if view.get("source") != "watch":
                continue
            if view["sequence"] <= view["previous_sequence"]:
                yield query.build_violation("regression", view, f"follows sequence {view['previous_sequence']}")
                continue
            index = bisect.bisect_right(commits, view["previous_sequence"], key=lambda commit: commit["sequence"])
            start = max(commits[index]["committed_at"], view["watch_start"])
            lag = measure_time_outside(stall_intervals, start, view["end"])
            history.statistics["lag samples with all sites reachable"] += lag > 0
            history.record_maximum("maximum lag with all sites reachable (s)", lag)
            if view["event_count"] and "large" in view["digests"]:
                wait = measure_time_outside(stall_intervals, view["start"], view["end"])
                history.record_maximum("longest wait for a 20 MB view with all sites reachable (s)", wait)
            history.record_maximum("maximum lag (s)", view["end"] - start)
            strict_lag = measure_time_outside(site_outages, start, view["end"])
            history.record_maximum("maximum lag by the strict rule (s)", strict_lag)
            if (lag := strict_lag if is_strict else lag) > MAX_LAG_SECONDS + history.clock_tolerance:
                text = f"lags sequence {commits[index]['sequence']} by {lag:.1f} s with all sites reachable"
                yield query.build_violation("lag", view, text)


def _has_request(history, query, action, start, end):
    """Return whether a request for `action` could take effect in [start, end]. A failed one can at any later time."""
    return any(
        control["action"] == action
        and control["start"] - history.clock_tolerance <= end
        and ("error" in control or start <= control["end"] + history.clock_tolerance)
        for control in query.controls
    )


def _iter_status_errors(history, query):
    for commit, successor in itertools.pairwise([*query.list_commits(), None]):
        status, committed_at = commit["status"], commit["committed_at"]
        if status in ACTIVE_STATUSES:
            continue
        history.statistics[f"final commits: {status}"] += 1
        if status == "failed":
            yield commit, f"a correct analysis failed: {commit['failure']}"
        action = ACTION_BY_STATUS.get(status)
        if action and not _has_request(history, query, action, committed_at, committed_at):
            yield commit, f"status is {status} without a pending {action} request"
        if successor and not _has_request(history, query, "resume", committed_at, successor["committed_at"]):
            yield successor, f"follows the final status {status} without a resume request"


def _iter_response_errors(query):
    for response in query.responses:
        status, action = response["status"], response.get("action")
        if action in ACTION_BY_STATUS.values() and status in ACTIVE_STATUSES:
            yield response, f"{action} returned the status {status}"
        if action == "resume" and any(
            item["end"] < response["start"] and item["sequence"] >= response["sequence"] for item in query.responses
        ):
            yield response, "resume returned without a new commit"
        if response["type"] == "result" and (status, response["raised"]) not in RESULT_ERROR_BY_STATUS.items():
            yield response, f"result() raised {response['raised']} for the status {status}"


def check_statuses(history):
    for query in history.queries:
        for response, text in itertools.chain(_iter_status_errors(history, query), _iter_response_errors(query)):
            yield query.build_violation("status", response, text)
        if not query.responses or query.responses[-1]["status"] in ACTIVE_STATUSES:
            yield query.build_violation("liveness", None, "has not ended")
        else:
            duration = query.responses[-1]["committed_at"] - query.responses[0]["committed_at"]
            history.record_maximum("longest query (s)", duration)
