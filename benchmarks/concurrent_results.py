"""Concurrent queries with results of 20 MB, each with its watchers, beside another user's small queries.

The masters and sub-masters are real, the links are emulated, and the workers are those of `simulated_workers`.
Every view of a query's first watcher is checked, and the others' by their checksums. A view's age is the time from its
commit to its watcher.
The last line is the 95th percentile of the gaps between views with more coverage.
"""

import argparse
import contextlib
import functools
import itertools
import multiprocessing
import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil

import livehist
from benchmarks.process_usage import measure_usage
from benchmarks.simulated_workers import LARGE_BIN_COUNT, FleetSettings, check_view, start_fleet

SELECTIONS = {"selected": ["checksum", ("variations", 7)], "whole": None}
MIN_PROCESS_COUNT = 3
WATCHERS_PER_PROCESS = 15
WEIGHTS = np.random.default_rng(0).random(LARGE_BIN_COUNT)  # What each run adds to each histogram.


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--queries", type=int, default=15)
    parser.add_argument("--watch", choices=SELECTIONS, default="selected")
    parser.add_argument("--watchers", type=int, default=1, help="of each query")
    parser.add_argument("--masters", type=int, default=3)
    parser.add_argument("--master-cores", type=int, help="limit each master to these, with 4 GiB of memory each")
    parser.add_argument("--wan-mbit-s", type=float, default=1000.0)
    parser.add_argument("--warm-up-seconds", type=float, default=15.0)
    parser.add_argument("--seconds", type=float, default=25.0)
    return parser.parse_args()


def watch_query(client, outputs, stop_time, watcher):
    """Return the times at which views with more coverage arrived, each with its age."""
    watcher_index, query_id = watcher
    query, times, sequence, event_count = client.get_query(query_id), [], -1, 0
    while (remaining_seconds := stop_time - time.time()) > 0:
        if (view := query.get_view(sequence, remaining_seconds, outputs)) is None:
            break
        sequence = view.sequence
        if view.event_count > event_count:
            times.append((time.time(), time.time() - view.info.committed_at))
            event_count = view.event_count
            if watcher_index:
                continue
            check_view(view, [item.file for item in view.coverage])
            values = view.outputs["variations"][7].values()
            assert np.array_equal(values, round(values[0] / WEIGHTS[0]) * WEIGHTS)
    return times


def watch_queries(url, token, outputs, stop_time, watchers):
    with ThreadPoolExecutor(max(1, len(watchers))) as threads:
        watch = functools.partial(watch_query, livehist.connect(url, token), outputs, stop_time)
        return list(threads.map(watch, watchers))


def time_small_queries(fleet, stop_time):
    """Return the seconds from the end of each query's last chunk to its result."""
    client, durations = fleet.cluster.connect("other"), []
    while time.time() < stop_time:
        query = client.submit(len, "small")
        fleet.check_result(query.result())
        seconds = time.time() - query.last_info.submitted_at
        events = {text: event_seconds for event_seconds, text in query.get_timeline()}
        durations.append(seconds - events.get("all chunks processed", events["last batch received"]))
    return durations


def pin_process(process, cores):
    for member in [process, *process.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
            for thread in member.threads():
                os.sched_setaffinity(thread.id, cores)


def limit_masters(cluster, leader_name, core_count):
    """The leader gets `core_count` cores of its own, and the other masters share as many."""
    cores = sorted(os.sched_getaffinity(0))
    pin_process(psutil.Process(), cores[2 * core_count :])
    for node in cluster.nodes:
        start = 2 * core_count if node.role != "master" else 0 if node.name == leader_name else core_count
        pin_process(psutil.Process(node.pid), cores[start : start + core_count if node.role == "master" else None])


def main():
    arguments = parse_arguments()
    settings = FleetSettings(
        48, 1 + arguments.queries // 20, 8, 4000, 2.0, {"small": 6}, large_result_datasets=("data",)
    )
    context = multiprocessing.get_context("spawn")
    process_count = max(MIN_PROCESS_COUNT, arguments.queries * arguments.watchers // WATCHERS_PER_PROCESS)
    core_count = arguments.master_cores
    node_settings = core_count and {"master": {"result_memory_bytes": core_count << 30}}  # A quarter, the default.
    with (
        start_fleet(settings, arguments.masters, node_settings=node_settings, wan_mbit_s=arguments.wan_mbit_s) as fleet,
        context.Pool(process_count) as processes,
    ):
        if core_count:
            limit_masters(fleet.cluster, fleet.client.get_cluster_status().leader, core_count)
        for name in ("data", "small"):
            fleet.client.register_dataset(name, name)
        query_ids = [fleet.cluster.connect(f"user{index}").submit(len, "data").id for index in range(arguments.queries)]
        start_time = time.time() + arguments.warm_up_seconds
        stop_time = start_time + arguments.seconds
        watchers = list(itertools.product(range(arguments.watchers), query_ids))
        watching = processes.map_async(
            functools.partial(
                watch_queries, fleet.cluster.url, fleet.cluster.token, SELECTIONS[arguments.watch], stop_time
            ),
            [watchers[index::process_count] for index in range(process_count)],
            chunksize=1,
        )
        time.sleep(arguments.warm_up_seconds)
        with measure_usage(fleet.cluster):
            durations = time_small_queries(fleet, stop_time)
        arrivals = [arrivals for items in watching.get() for arrivals in items]
    times_by_query = [[arrival_time for arrival_time, _ in items] for items in arrivals]
    ages = [age for items in arrivals for arrival_time, age in items if arrival_time > start_time]
    gaps = []
    for times in times_by_query:  # The open gap at the end counts too.
        previous_time = max((item for item in times if item <= start_time), default=start_time)
        gaps += np.diff([previous_time, *(item for item in times if start_time < item < stop_time), stop_time]).tolist()
    print(f"small queries, last chunk to result: median {np.median(durations):.2f} s, at most {max(durations):.2f} s")
    print(f"{len(gaps) - len(times_by_query)} views; gaps: median {np.median(gaps):.1f} s, at most {max(gaps):.1f} s")
    print(f"ages of the views: median {np.median(ages):.1f} s, at most {max(ages):.1f} s")
    print(f"p95 of the gaps: {np.percentile(gaps, 95):.1f} s")


if __name__ == "__main__":
    main()
