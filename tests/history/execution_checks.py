"""Executors start only chunks of their query, and only while they hold a lease for it."""

import math

from tests.history.durability_checks import LEASE_SECONDS
from tests.history.order_checks import ACTIVE_STATUSES


def _describe_execution(layout, execution):
    return f"{execution.node} started {layout.describe_chunk(execution.chunk_index)} at {execution.time:.3f}"


def check_executed_files(history):
    for query in history.queries:
        for execution in query.executions:
            file_index = execution.chunk_index // query.layout.chunks_per_file
            if not any(first <= file_index < stop for *_, first, stop in query.submission["datasets"]):
                text = f"{_describe_execution(query.layout, execution)}, outside the query's data sets"
                yield query.build_violation("execution", None, text)


def _find_resume_time(query, commit):
    """Return the start of the first resume request that can have taken effect after `commit`, or infinity."""
    resumes = (control for control in query.controls if control["action"] == "resume")
    starts = (resume["start"] for resume in resumes if resume.get("sequence", math.inf) > commit["sequence"])
    return min(starts, default=math.inf)


def check_ended_queries(history):
    """No chunk starts between one lease after a final commit and the next resume request."""
    tolerance = history.clock_tolerance
    for query in history.queries:
        for commit in (commit for commit in query.list_commits() if commit["status"] not in ACTIVE_STATUSES):
            resume_time = _find_resume_time(query, commit)
            for execution in (execution for execution in query.executions if execution.time < resume_time - tolerance):
                delay = execution.time - commit["committed_at"]
                history.record_maximum("latest chunk start after the query's end (s)", delay)
                if delay > LEASE_SECONDS + tolerance:
                    text = f"{_describe_execution(query.layout, execution)}, {delay:.2f} s after the query's end"
                    yield query.build_violation("execution", commit, text)


def check_partitioned_sites(history):
    """A site stops starting chunks within the `isolation_interval` of a partition, once its lease has expired.

    The WAN emulator does not cut off pool workers.
    """
    site_by_worker, tolerance = history.list_confirmed("setup")[0]["site_by_worker"], history.clock_tolerance
    executions = [(query, execution) for query in history.queries for execution in query.executions]
    for fault in (fault for fault in history.list_confirmed("fault") if "isolation_interval" in fault):
        start, end = fault["isolation_interval"]
        for query, execution in executions:
            if site_by_worker.get(execution.node) != fault["target"] or execution.time > end - tolerance:
                continue
            delay = execution.time - start
            history.record_maximum("latest chunk start after a partition began (s)", delay)
            if delay > LEASE_SECONDS + tolerance:
                text = f"{_describe_execution(query.layout, execution)}, {delay:.2f} s after its site was cut off"
                yield query.build_violation("execution", None, text)


def check_drained_workers(history):
    """A worker starts no chunk between the return of `drain_node` and its restart."""
    tolerance = history.clock_tolerance
    for drain in history.list_confirmed("drain"):
        history.statistics["drains"] += 1
        history.record_maximum("longest drain (s)", drain["drained_at"] - drain["start"])
        for query in history.queries:
            for execution in (execution for execution in query.executions if execution.node == drain["target"]):
                if drain["drained_at"] + tolerance < execution.time < drain["end"] - tolerance:
                    text = f"{_describe_execution(query.layout, execution)}, after its drain"
                    yield query.build_violation("execution", None, text)
