"""Time one newly edited query at a time over all uneven files. Its first view and its result are checked."""

import argparse
import json
import time

import numpy as np

import livehist
from benchmarks.scale.monitoring import report_node_load
from benchmarks.uneven.checksums import Checksums
from benchmarks.uneven.edits import END_TIMES_KEY, PROGRESS_KEY
from benchmarks.uneven.layout import Layout
from benchmarks.uneven.queries import add_cluster_arguments, describe_usage, open_cluster, register_files, watch_query


def parse_arguments(argv):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("analyses", nargs="+", help='functions of analyses.py without "process_", or "typical"')
    add_cluster_arguments(parser)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--timeout", type=float, default=300, help="seconds after which a query is cancelled")
    parser.add_argument("--options", type=json.loads, nargs="+", default=[{}], help="JSON objects, used in turn")
    parser.add_argument("--progress-only", action="store_true", help="do not transfer the histograms of live views")
    parser.add_argument("--timeline", action="store_true")
    parser.add_argument("--lag", action="store_true", help="also output each chunk's end time, which slows the views")
    return parser.parse_args(argv)


def time_query(client, name, options, checksums, arguments):
    first_views = {}
    outputs = [PROGRESS_KEY, END_TIMES_KEY] if arguments.progress_only else None
    with report_node_load(arguments.metrics):
        run, view = watch_query(
            client,
            name,
            "all",
            arguments.timeout,
            outputs,
            lambda view: first_views.setdefault(name, view),
            measures_lag=arguments.lag,
            **options,
        )
        half_seconds = next((seconds for seconds, fraction in run.progress if fraction >= 0.5), run.seconds)
        print(
            f"{name} {options or ''}: {run.status} in {run.seconds:.2f} s; half shown at {half_seconds:.2f}, "
            f"longest gap {run.max_gap:.2f}, p95 lag {np.percentile(run.lags or [np.nan], 95):.2f}, "
            f"last chunk to client {run.lags[-1] if run.lags else np.nan:.2f}; "
            f"{describe_usage([run.usage], arguments.workers)}",
            flush=True,
        )
    if arguments.timeline:
        print("  timeline:", "; ".join(f"{seconds:.2f} {event}" for seconds, event in run.timeline))
        print("  views:", ", ".join(f"{seconds:.1f} {fraction:.0%}" for seconds, fraction in run.progress))
    for checked_view in filter(None, [view, None if outputs else first_views.get(name)]):
        checksums.check_view(name, checked_view)
    return run.seconds


def main(argv=None):
    arguments = parse_arguments(argv)
    layout = Layout.from_arguments(arguments)
    checksums = Checksums(arguments.checksums, layout)
    with open_cluster(arguments.local, layout) as settings, livehist.connect(**settings) as client:
        started_at = time.monotonic()
        info = register_files(client, "all", range(layout.file_count))
        print(
            f"{info.file_count} files, {info.event_count:,} events; registration {time.monotonic() - started_at:.1f} s"
        )
        total_seconds = sum(
            time_query(client, name, options, checksums, arguments)
            for name in arguments.analyses
            for options in arguments.options * arguments.repeats
        )
    print(f"answers correct; all queries: {total_seconds:.2f} s")


if __name__ == "__main__":
    main()
