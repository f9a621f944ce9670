"""Time newly edited queries over all uneven files on an idle cluster. First views and results are checked.

Each user is a process with an ordinary token and the default hash seed.
"""

import argparse
import contextlib
import json
import time

import numpy as np

import livehist
from benchmarks.processes import call_in_all, start_analyst
from benchmarks.uneven.layout import Layout
from benchmarks.uneven.monitoring import report_node_load
from benchmarks.uneven.queries import (
    add_cluster_arguments,
    describe_usage,
    import_libraries,
    open_cluster,
    register_files,
    run_checked_query,
)
from benchmarks.uneven.trials import report_latency, start_trial_process


def parse_arguments(argv):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("analyses", nargs="+", help='functions of analyses.py without "process_", or "typical"')
    add_cluster_arguments(parser)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--concurrent", type=int, default=1, help="users who submit each query at the same time")
    parser.add_argument("--trials", action="store_true", help="also time another user's small scans")
    parser.add_argument("--timeout", type=float, default=300, help="seconds after which a query is cancelled")
    parser.add_argument("--options", type=json.loads, nargs="+", default=[{}], help="JSON objects, used in turn")
    parser.add_argument("--progress-only", action="store_true", help="do not transfer the histograms of live views")
    parser.add_argument("--timeline", action="store_true")
    parser.add_argument("--lag", choices=("last", "all"), default="last", help="of which chunks; all slows the views")
    return parser.parse_args(argv)


def print_run(admin, name, options, run, arguments):
    half_seconds = next((seconds for seconds, fraction in run.progress if fraction >= 0.5), run.seconds)
    lags = f", p95 lag {np.percentile(run.lags, 95):.2f}, last chunk to client {run.lags[-1]:.2f}" if run.lags else ""
    print(
        f"{name} {options or ''}: {run.status} in {run.seconds:.2f} s; half shown at {half_seconds:.2f}, "
        f"{len(run.progress)} views, longest gap {run.max_gap:.2f}{lags}; "
        f"{describe_usage([run.usage], arguments.workers)}",
        flush=True,
    )
    if arguments.timeline:
        print("  timeline:", "; ".join(f"{seconds:.2f} {event}" for seconds, event in run.timeline))
        print("  views:", ", ".join(f"{seconds:.1f} {fraction:.0%}" for seconds, fraction in run.progress))
        print(admin.get_query(run.query_id).get_time_breakdown())


def time_queries(admin, analysts, name, options, arguments):
    """Run one query per analyst at once, and return the time of the slowest."""
    with report_node_load(arguments.metrics):
        runs = call_in_all(analysts, run_checked_query, name, options, arguments)
        for run in runs:
            print_run(admin, name, options, run, arguments)
    return max(run.seconds for run in runs)


def main(argv=None):
    arguments = parse_arguments(argv)
    layout = Layout.from_arguments(arguments)
    with open_cluster(arguments.local, layout) as settings, contextlib.ExitStack() as resources:
        admin = resources.enter_context(livehist.connect(**settings))
        started_at = time.monotonic()
        info = register_files(admin, "all", range(layout.file_count))
        print(
            f"{info.file_count} files, {info.event_count:,} events; registration {time.monotonic() - started_at:.1f} s"
        )
        users = (f"analyst{index}" for index in range(arguments.concurrent))
        analysts = [resources.enter_context(start_analyst(admin, settings, user)) for user in users]
        call_in_all(analysts, import_libraries)
        if arguments.trials:
            trials = resources.enter_context(start_trial_process(admin, settings, arguments.checksums, layout))
            resources.enter_context(report_latency(trials, "beside these queries"))
        total_seconds = sum(
            time_queries(admin, analysts, name, options, arguments)
            for name in arguments.analyses
            for options in arguments.options * arguments.repeats
        )
    print(f"answers correct; all queries: {total_seconds:.2f} s")


if __name__ == "__main__":
    main()
