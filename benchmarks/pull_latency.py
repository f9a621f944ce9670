"""Pull latency with 10,000 slots: `python -m benchmarks.pull_latency`.

A pull lasts from a worker's report of a finished packet until the directive that answers it. Masters and sub-masters
are real processes, and workers run the production code over loopback TCP without TLS. Their executors only sleep and
return a checksum, which is checked. Each query belongs to another user. Percentiles cover the pulls
between the warm-up and the time at which the queries are stopped.
"""

import argparse
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil

from benchmarks.datasets import SITES
from benchmarks.simulated_workers import FleetSettings, check_view, start_fleet
from benchmarks.timing import QUERY_TIMEOUT
from livehist.errors import InvalidRequestError

CLIENT_THREAD_COUNT = 64


def measure_cpu_seconds(fleet, role):
    return np.array(
        [sum(psutil.Process(node.pid).cpu_times()[:2]) for node in fleet.cluster.nodes if node.role == role]
    )


def compute_percentiles(samples, start, stop, percentiles):
    """Return percentiles in milliseconds of the (time, seconds) `samples` between the times `start` and `stop`."""
    return np.percentile([1000 * seconds for taken_at, seconds in samples if start <= taken_at <= stop], percentiles)


def stop_query(query):
    with contextlib.suppress(InvalidRequestError):  # It may have completed.
        query.stop()


def stop_queries(threads, queries):
    started_at = time.monotonic()
    list(threads.map(stop_query, queries))
    print(f"stopping them took {time.monotonic() - started_at:.1f} s", flush=True)
    for view in threads.map(lambda query: query.result(QUERY_TIMEOUT), queries):
        if view.event_count:
            check_view(view, [item.file for item in view.coverage])


def measure_pulls(fleet, threads, datasets, query_count, arguments):
    def count_chunks():
        counts = {info.id: info.usage.chunk_count for info in fleet.client.list_queries(query_count)}
        return np.array([counts[query_id] for query_id in query_ids])

    clients = list(threads.map(fleet.cluster.connect, (f"user{index}" for index in range(query_count))))
    submitted_at, initial_cpu_seconds = time.monotonic(), measure_cpu_seconds(fleet, "master")
    query_ids = list(threads.map(lambda client: client.submit(len, datasets).id, clients))
    submission_cpu_seconds = max(measure_cpu_seconds(fleet, "master") - initial_cpu_seconds)
    print(
        f"{query_count} submissions took {time.monotonic() - submitted_at:.1f} s, "
        f"and {1000 * submission_cpu_seconds / query_count:.1f} ms of the leader's CPU each",
        flush=True,
    )
    time.sleep(arguments.warm_up_seconds)
    cpu_seconds = {role: measure_cpu_seconds(fleet, role) for role in ("submaster", "master")}
    start, chunk_counts = time.monotonic(), count_chunks()
    time.sleep(arguments.seconds)
    stop, chunk_counts = time.monotonic(), count_chunks() - chunk_counts
    loads = [max(measure_cpu_seconds(fleet, role) - before) / (stop - start) for role, before in cpu_seconds.items()]
    samples = fleet.take_samples()
    ages = [time.time() - info.committed_at for info in fleet.client.list_queries(query_count)]
    utilization = chunk_counts.sum() * arguments.chunk_seconds / (arguments.workers * arguments.slots * (stop - start))
    shares = chunk_counts / chunk_counts.mean()
    p50, p99, maximum = compute_percentiles(samples.pulls, start, stop, [50, 99, 100])
    print(
        f"{query_count} queries: {len(samples.pulls):,} pulls in {stop - start:.1f} s; "
        f"p50 {p50:.2f} ms, p99 {p99:.1f} ms, max {maximum:.0f} ms; "
        f"CPU of the busiest sub-master {loads[0]:.0%}, master {loads[1]:.0%}; "
        f"slots {utilization:.0%} busy; shares {shares.min():.2f} to {shares.max():.2f}, "
        f"{np.mean(abs(shares - 1) <= 0.1):.0%} of them within 10%; "
        f"age of views: median {np.median(ages):.1f} s, max {max(ages):.1f} s; "
        f"workers' event loop lag p99 {compute_percentiles(samples.loop_lags, start, stop, 99):.1f} ms",
        flush=True,
    )
    stop_queries(threads, list(threads.map(fleet.client.get_query, query_ids)))


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--workers", type=int, default=1000, help="divided among the sites; each has one disk")
    parser.add_argument("--sites", type=int, default=len(SITES), choices=range(1, len(SITES) + 1))
    parser.add_argument("--slots", type=int, default=10, help="slots per worker")
    parser.add_argument("--processes", type=int, default=12, help="processes that simulate the workers")
    parser.add_argument("--datasets", type=int, default=20, help="each of N queries reads every Nth")
    parser.add_argument("--files", type=int, default=20_000, help="files per data set")
    parser.add_argument("--chunk-seconds", type=float, default=1.0, help="mean time per file")
    parser.add_argument("--queries", type=int, nargs="+", default=[1, 10, 300], help="numbers of concurrent queries")
    parser.add_argument("--warm-up-seconds", type=float, default=10.0)
    parser.add_argument("--seconds", type=float, default=20.0, help="length of the measurement")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each number of queries")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    settings = FleetSettings(
        arguments.workers, arguments.slots, arguments.processes, arguments.files, arguments.chunk_seconds
    )
    datasets = [f"sample{index:05}" for index in range(arguments.datasets)]
    with (
        start_fleet(settings, master_count=3, sites=SITES[: arguments.sites]) as fleet,
        ThreadPoolExecutor(CLIENT_THREAD_COUNT) as threads,
    ):
        for dataset in datasets:
            fleet.client.register_dataset(dataset, dataset)
        for query_count in arguments.queries * arguments.repeats:
            measure_pulls(fleet, threads, datasets[::query_count], query_count, arguments)
    print("answers correct")


if __name__ == "__main__":
    main()
