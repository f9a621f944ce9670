"""Open traffic: newly edited queries arrive at a fixed rate, whatever the cluster does. Every result is checked.

Each analyst is a process with an ordinary token and the default hash seed, which needs about 200 MB and has submitted
nothing before. A query that is refused, fails or does not complete counts as infinitely slow, unless its user
cancelled it.
"""

import argparse
import contextlib
import math
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import livehist
from benchmarks.fault_injection import throttle_machine
from benchmarks.processes import call_in_all, start_analyst
from benchmarks.uneven.arrivals import ANALYSIS_WEIGHTS, ANALYST_COUNT, plan_arrivals, plan_datasets
from benchmarks.uneven.layout import Layout
from benchmarks.uneven.monitoring import report_node_load, report_worker_usage
from benchmarks.uneven.neighbors import NEIGHBORS, run_neighbor
from benchmarks.uneven.queries import (
    add_cluster_arguments,
    describe_usage,
    import_libraries,
    register_files,
    run_arrivals,
    start_local_cluster,
)

SMALL_TRIAL_FILE_COUNT = 30
START_DELAY_SECONDS = 1.0


def parse_arguments(argv):
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--rate", type=float, default=1.47, help="queries per second")
    parser.add_argument("--seconds", type=float, default=180, help="the interval of the arrivals")
    parser.add_argument("--drain-seconds", type=float, default=120, help="queries are cancelled this long after it")
    parser.add_argument("--min-replicas", type=int, default=1, help="2 lets queries complete while nodes are down")
    parser.add_argument("--neighbor", choices=NEIGHBORS, help="what one more user runs during the arrivals")
    parser.add_argument("--analysts", type=int, default=ANALYST_COUNT, help="besides the one who submits the burst")
    parser.add_argument("--timeline", action="store_true", help="also print where the workers' time went")
    parser.add_argument("--slowest", type=int, default=0, help="trials and scans whose timeline and usage to print")
    parser.add_argument("--slow-holder", type=float, metavar="SPEED", help="with --local: throttle the fullest worker")
    parser.add_argument("--list", action="store_true", help="print every query")
    return parser.parse_args(argv)


def print_group(label, runs):
    if not runs:
        return
    latencies = [run.seconds if run.status == "complete" else math.inf for run in runs]
    median, p95, p99, maximum = np.percentile(latencies, [50, 95, 99, 100], method="inverted_cdf")
    print(
        f"{label}: {len(runs)} queries, median {median:.2f}, p95 {p95:.2f}, p99 {p99:.2f}, max {maximum:.2f} s; "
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
        print(f"  {run.query_id}, {run.seconds:.2f} s from {run.submitted_at:.0f}: {timeline}; {run.usage}")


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


def print_waiting(admin, results):
    """Sum the queries' time breakdowns, and print that of the slowest query of each kind."""
    breakdowns = {
        run.query_id: admin.get_query(run.query_id).get_time_breakdown() for _, run in results if run.query_id
    }
    for kind in ("trial", "whole", "burst"):
        runs = {run.query_id: run for arrival, run in results if arrival.kind == kind and run.query_id}
        seconds = Counter()
        for item in map(breakdowns.get, runs):
            seconds.update({"slots": item.slot_seconds, "CPU": item.cpu_seconds, **item.waiting_seconds})
        print(f"{kind}, seconds:", ", ".join(f"{name} {value:.1f}" for name, value in seconds.most_common()))
        if slowest := max(runs.values(), key=lambda run: run.seconds, default=None):
            print(f"The slowest took {slowest.seconds:.2f} s:\n{breakdowns[slowest.query_id]}\n")


def throttle_fullest_worker(layout, worker_pids, speed):
    """Return a context manager that slows the local worker with the most unreplicated files."""
    plans = map(layout.plan_file, range(layout.file_count))
    [(index, _)] = Counter(plan.workers[0] for plan in plans if len(plan.workers) == 1).most_common(1)
    return throttle_machine(worker_pids[index], speed)


def main(argv=None):
    arguments = parse_arguments(argv)
    layout = Layout.from_arguments(arguments)
    datasets = plan_datasets(layout, arguments.min_replicas)
    arrivals = plan_arrivals(layout.seed, datasets, arguments.rate, arguments.seconds, arguments.analysts)
    users = sorted({arrival.user for arrival in arrivals})
    with contextlib.ExitStack() as resources:
        settings, nodes = (
            resources.enter_context(start_local_cluster(arguments.local, layout)) if arguments.local else ({}, [])
        )
        worker_pids = [pid for role, pid in nodes if role == "worker"]
        admin = resources.enter_context(livehist.connect(**settings))
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(lambda name: register_files(admin, name, datasets[name]), datasets))
        neighbor_users = ["neighbor"] if arguments.neighbor else []
        processes = {
            user: resources.enter_context(start_analyst(admin, settings, user)) for user in users + neighbor_users
        }
        call_in_all(processes.values(), import_libraries)
        if arguments.slow_holder:
            resources.enter_context(throttle_fullest_worker(layout, worker_pids, arguments.slow_holder))
        start_at = time.time() + START_DELAY_SECONDS
        print(f"{len(arrivals)} queries of {len(users)} processes start at Unix time {start_at:.0f}", flush=True)
        usage_report = report_worker_usage(admin, arguments.seconds) if arguments.timeline else contextlib.nullcontext()
        with report_node_load(arguments.metrics), usage_report:
            for user in users:
                own_arrivals = [arrival for arrival in arrivals if arrival.user == user]
                processes[user].start_call(run_arrivals, own_arrivals, start_at, arguments)
            if arguments.neighbor:
                inputs = (list(datasets)[-1], start_at + arguments.seconds, arguments.checksums, layout)
                print(processes["neighbor"].call_function(run_neighbor, arguments.neighbor, *inputs))
            results = [result for user in users for result in processes[user].receive_result()]
        if arguments.timeline:
            print_waiting(admin, results)
    print_summary(sorted(results, key=lambda result: result[0]), datasets, arguments)


if __name__ == "__main__":
    main()
