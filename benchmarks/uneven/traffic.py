"""Open traffic: newly edited queries arrive at a fixed rate, whatever the cluster does. Every result is checked.

A query that is refused, fails or does not complete counts as infinitely slow, unless its user cancelled it.
"""

import argparse
import math
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

import loky
import numpy as np

import livehist
from benchmarks.uneven.arrivals import ANALYSIS_WEIGHTS, plan_arrivals, plan_datasets
from benchmarks.uneven.checksums import Checksums
from benchmarks.uneven.edits import PROGRESS_KEY
from benchmarks.uneven.layout import Layout
from benchmarks.uneven.monitoring import report_node_load
from benchmarks.uneven.neighbors import NEIGHBORS, run_neighbor
from benchmarks.uneven.queries import add_cluster_arguments, describe_usage, open_cluster, register_files, watch_query

SMALL_TRIAL_FILE_COUNT = 30
START_DELAY_SECONDS = 10.0  # For the client processes to start, connect and import their libraries.


def parse_arguments(argv):
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--rate", type=float, default=1.47, help="queries per second")
    parser.add_argument("--seconds", type=float, default=180, help="the interval of the arrivals")
    parser.add_argument("--drain-seconds", type=float, default=120, help="queries are cancelled this long after it")
    parser.add_argument("--min-replicas", type=int, default=1, help="2 lets queries complete while nodes are down")
    parser.add_argument("--neighbor", choices=NEIGHBORS, help="what one more user runs during the arrivals")
    parser.add_argument("--processes", type=int, default=6)
    parser.add_argument("--slowest", type=int, default=0, help="trials and scans whose timeline and usage to print")
    parser.add_argument("--list", action="store_true", help="print every query")
    return parser.parse_args(argv)


def run_arrival(client, arrival, start_at, stop_at):
    time.sleep(max(0.0, start_at + arrival.seconds - time.time()))
    # A browser fetches only the slice that it shows of a large live result.
    outputs = [PROGRESS_KEY] if arrival.analysis.startswith("variations") else None
    cancel_after = min(arrival.cancel_after, stop_at - time.time())
    return watch_query(client, arrival.analysis, arrival.dataset, cancel_after, outputs)


def run_arrivals(arrivals, settings_by_user, warm_up_dataset, start_at, arguments):
    """Return the run of each arrival."""
    users = sorted({arrival.user for arrival in arrivals})
    stop_at = start_at + arguments.seconds + arguments.drain_seconds
    with ThreadPoolExecutor(len(arrivals)) as pool:
        connections = pool.map(lambda user: livehist.connect(**settings_by_user[user]), users)
        clients = dict(zip(users, connections, strict=True))
        watch_query(clients[users[0]], "scan", warm_up_dataset, START_DELAY_SECONDS)
        futures = [pool.submit(run_arrival, clients[item.user], item, start_at, stop_at) for item in arrivals]
        results = [future.result() for future in futures]
    checksums = Checksums(arguments.checksums, Layout.from_arguments(arguments))
    for arrival, (_, view) in zip(arrivals, results, strict=True):
        if view is not None and view.event_count:
            checksums.check_view(arrival.analysis, view)
    return [(arrival, run) for arrival, (run, _) in zip(arrivals, results, strict=True)]


def print_group(label, runs):
    if not runs:
        return
    latencies = [run.seconds if run.status == "complete" else math.inf for run in runs]
    median, p95, maximum = np.percentile(latencies, [50, 95, 100], method="inverted_cdf")
    print(
        f"{label}: {len(runs)} queries, median {median:.2f}, p95 {p95:.2f}, max {maximum:.2f} s; "
        f"longest gap {max(run.max_gap for run in runs):.2f} s"
    )


def print_stages(runs, slowest_count):
    times_by_stage = defaultdict(list)
    for run in runs:
        for seconds, stage in run.timeline:
            times_by_stage[stage].append(seconds)
    stages = (
        f"{stage} {np.median(times):.2f}/{np.percentile(times, 95):.2f}"
        for stage, times in times_by_stage.items()
        if 2 * len(times) > len(runs)
    )
    print(f"  median/p95: {', '.join(stages)}")
    for run in sorted(runs, key=lambda run: -run.seconds)[:slowest_count]:
        timeline = "; ".join(f"{seconds:.2f} {event}" for seconds, event in run.timeline)
        print(f"  {run.seconds:.2f} s from {run.submitted_at:.0f}: {timeline}; {run.usage}")


def print_summary(results, datasets, arguments):
    usages = [(arrival.analysis, run.usage) for arrival, run in results if run.usage]
    cpu_seconds = sum(usage.cpu_seconds for _, usage in usages)
    heavy_cpu_seconds = sum(usage.cpu_seconds for name, usage in usages if name == "combinatorics")
    print(
        f"{dict(Counter(run.status for _, run in results))}; "
        f"CPU time / slot time available: {cpu_seconds / arguments.workers / arguments.seconds:.0%}, "
        f"of which combinatorics {heavy_cpu_seconds / cpu_seconds:.0%}; "
        f"last end {max(arrival.seconds + run.seconds for arrival, run in results):.0f} s"
    )
    print(describe_usage([usage for _, usage in usages], arguments.workers))
    runs_by_group = defaultdict(list)
    for arrival, run in results:
        if arguments.list:
            print(
                f"{arrival.seconds:6.1f} {arrival.user} {arrival.analysis}, {len(datasets[arrival.dataset])} files: "
                f"{run.status} in {run.seconds:.2f} s, longest gap {run.max_gap:.2f}"
            )
        if arrival.cancel_after == math.inf:
            size = "small" if len(datasets[arrival.dataset]) <= SMALL_TRIAL_FILE_COUNT else "large"
            group = {"trial": f"{size} trials", "whole": f"whole {arrival.analysis}"}.get(arrival.kind, arrival.kind)
            runs_by_group[group].append(run)
            runs_by_group["all"].append(run)
    for group in ("small trials", "large trials", *(f"whole {name}" for name in ANALYSIS_WEIGHTS), "burst", "all"):
        print_group(group, runs_by_group[group])
        if group in ("small trials", "whole scan"):
            print_stages(runs_by_group[group], arguments.slowest)
    print(f"answers correct; mean time: {np.mean([run.seconds for run in runs_by_group['all']]):.2f} s")


def main(argv=None):
    arguments = parse_arguments(argv)
    layout = Layout.from_arguments(arguments)
    datasets = plan_datasets(layout, arguments.min_replicas)
    arrivals = plan_arrivals(layout.seed, datasets, arguments.rate, arguments.seconds)
    users = sorted({"neighbor", *(arrival.user for arrival in arrivals)})
    with open_cluster(arguments.local, layout) as settings, livehist.connect(**settings) as client:
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(lambda name: register_files(client, name, datasets[name]), datasets))
            tokens = threads.map(client.create_token, users)
            settings_by_user = {user: settings | {"token": token} for user, token in zip(users, tokens, strict=True)}
        start_at = time.time() + START_DELAY_SECONDS
        print(f"{len(arrivals)} queries of {len(users) - 1} users start at Unix time {start_at:.0f}", flush=True)
        shared = (settings_by_user, min(datasets, key=lambda name: len(datasets[name])), start_at, arguments)
        count = min(arguments.processes, len(arrivals))
        with report_node_load(arguments.metrics), loky.ProcessPoolExecutor(count + 1) as pool:
            futures = [pool.submit(run_arrivals, arrivals[index::count], *shared) for index in range(count)]
            if arguments.neighbor:
                inputs = (list(datasets)[-1], start_at + arguments.seconds, arguments.checksums, layout)
                print(pool.submit(run_neighbor, arguments.neighbor, settings_by_user["neighbor"], *inputs).result())
            results = [result for future in futures for result in future.result()]
    print_summary(sorted(results, key=lambda result: result[0]), datasets, arguments)


if __name__ == "__main__":
    main()
