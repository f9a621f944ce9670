"""The leader under a burst of queries with small results: `python -m benchmarks.many_queries`.

Each query has its own user and 20,000 files. The masters and sub-masters are real, the links are emulated, and the
workers are those of `simulated_workers`. The burst is submitted, runs for a while, and is stopped. Every stopped
query's view is checked.
"""

import argparse
import multiprocessing
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil

import livehist
from benchmarks.simulated_workers import FleetSettings, check_view, start_fleet

CONCURRENT_CALL_COUNT = 64
AGE_SAMPLE_SECONDS = 2.0


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--queries", type=int, default=1000)
    parser.add_argument("--masters", type=int, default=3)
    parser.add_argument("--numbers", type=int, default=0, help="in each result, beside its checksum")
    parser.add_argument("--workers", type=int, default=120)
    parser.add_argument("--slots", type=int, default=20)
    parser.add_argument("--worker-processes", type=int, default=4)
    parser.add_argument("--client-processes", type=int, default=4)
    parser.add_argument("--warm-up-seconds", type=float, default=10.0)
    parser.add_argument("--seconds", type=float, default=16.0, help="for which the ages of views are sampled")
    return parser.parse_args()


def run_clients(url, tokens, thread_count, barrier):
    """Each phase begins and ends at `barrier`."""

    def run_phase(function, items):
        barrier.wait()
        results = list(threads.map(function, items))
        barrier.wait()
        return results

    def check_query(query):
        view = query.get_view()
        assert view.info.status == "stopped", view.info
        if view.event_count:
            check_view(view, [item.file for item in view.coverage])

    with ThreadPoolExecutor(thread_count) as threads:
        clients = list(threads.map(lambda token: livehist.connect(url, token), tokens))
        queries = run_phase(lambda client: client.submit(len, "data"), clients)
        run_phase(lambda query: query.stop(), queries)
        run_phase(check_query, queries)


def time_phase(barrier, leader):
    """Return the duration of the clients' next phase, and the leader's CPU time in it."""
    barrier.wait()
    started_at, initial_cpu_seconds = time.monotonic(), sum(leader.cpu_times()[:2])
    barrier.wait()
    return time.monotonic() - started_at, sum(leader.cpu_times()[:2]) - initial_cpu_seconds


def sample_ages(client, arguments):
    ages, deadline = [], time.monotonic() + arguments.seconds
    while time.monotonic() < deadline:
        time.sleep(AGE_SAMPLE_SECONDS)
        requested_at, infos = time.time(), client.list_queries(arguments.queries)
        ages.append([max(0.0, requested_at - info.committed_at) for info in infos])
    return ages


def main():
    arguments = parse_arguments()
    settings = FleetSettings(
        arguments.workers, arguments.slots, arguments.worker_processes, 20_000, 1.0, padding_length=arguments.numbers
    )
    context, process_count = multiprocessing.get_context("spawn"), arguments.client_processes
    with start_fleet(settings, arguments.masters) as fleet, ThreadPoolExecutor(CONCURRENT_CALL_COUNT) as threads:
        fleet.client.register_dataset("data", "data")
        leader = psutil.Process(fleet.cluster.get_node(fleet.client.get_cluster_status().leader).pid)
        tokens = list(threads.map(fleet.client.create_token, (f"user{index}" for index in range(arguments.queries))))
        barrier, thread_count = context.Barrier(process_count + 1, timeout=300), CONCURRENT_CALL_COUNT // process_count
        for index in range(process_count):
            client_arguments = (fleet.cluster.url, tokens[index::process_count], thread_count, barrier)
            context.Process(target=run_clients, args=client_arguments, daemon=True).start()
        seconds, cpu_seconds = time_phase(barrier, leader)
        print(f"submitting: {seconds:.1f} s, and {1000 * cpu_seconds / arguments.queries:.1f} ms of the leader's each")
        time.sleep(arguments.warm_up_seconds)
        leader.cpu_percent()
        ages = sample_ages(fleet.client, arguments)
        median, p99 = np.percentile(np.concatenate(ages), [50, 99])
        maxima = " ".join(f"{max(sample):.1f}" for sample in ages)
        busy_slot_count = sum(site.busy_slot_count for site in fleet.client.get_cluster_status().sites)
        print(f"age of views: median {median:.1f} s, p99 {p99:.1f} s; each sample's maximum: {maxima}")
        print(f"leader CPU {leader.cpu_percent():.0f}%; {busy_slot_count} busy slots")
        seconds, cpu_seconds = time_phase(barrier, leader)
        print(f"stopping: {seconds:.1f} s, and {1000 * cpu_seconds / arguments.queries:.1f} ms of the leader's each")
        time_phase(barrier, leader)


if __name__ == "__main__":
    main()
