"""Time newly edited queries over all uneven files on an idle cluster. First views and results are checked."""

import argparse
import contextlib
import functools
import json
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import livehist
from benchmarks.uneven.checksums import Checksums
from benchmarks.uneven.edits import END_TIMES_KEY, PROGRESS_KEY
from benchmarks.uneven.layout import Layout
from benchmarks.uneven.monitoring import report_node_load
from benchmarks.uneven.queries import add_cluster_arguments, describe_usage, open_cluster, register_files, watch_query
from benchmarks.uneven.trials import Trials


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


def print_run(name, options, run, arguments):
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


def time_queries(clients, name, options, checksums, arguments):
    """Run one query per client at once, and return the time of the slowest."""
    first_views = {}
    outputs = [PROGRESS_KEY, END_TIMES_KEY] if arguments.progress_only else None

    def run_query(client):
        on_view = functools.partial(first_views.setdefault, client)
        return watch_query(client, name, "all", arguments.timeout, outputs, on_view, arguments.lag, **options)

    with report_node_load(arguments.metrics), ThreadPoolExecutor(len(clients)) as pool:
        runs, views = zip(*pool.map(run_query, clients), strict=True)
        for run in runs:
            print_run(name, options, run, arguments)
    for view in filter(None, [*views, *(() if outputs else first_views.values())]):
        checksums.check_view(name, view)
    return max(run.seconds for run in runs)


def main(argv=None):
    arguments = parse_arguments(argv)
    layout = Layout.from_arguments(arguments)
    checksums = Checksums(arguments.checksums, layout)
    with open_cluster(arguments.local, layout) as settings, contextlib.ExitStack() as resources:
        admin = resources.enter_context(livehist.connect(**settings))
        started_at = time.monotonic()
        info = register_files(admin, "all", range(layout.file_count))
        print(
            f"{info.file_count} files, {info.event_count:,} events; registration {time.monotonic() - started_at:.1f} s"
        )
        trial_client, *clients = (
            resources.enter_context(livehist.connect(**settings | {"token": admin.create_token(f"analyst{index}")}))
            for index in range(1 + arguments.concurrent)
        )
        if arguments.trials:
            trials = Trials(trial_client, checksums, layout)
            trials.report_idle_latency()
            resources.enter_context(trials.report_latency("beside these queries"))
        total_seconds = sum(
            time_queries(clients, name, options, checksums, arguments)
            for name in arguments.analyses
            for options in arguments.options * arguments.repeats
        )
    print(f"answers correct; all queries: {total_seconds:.2f} s")


if __name__ == "__main__":
    main()
