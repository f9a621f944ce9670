"""Open traffic on 1,000 simulated machines of 64 slots at six sites: `python -m benchmarks.simulated_traffic`.

Three masters, etcd and the sub-masters are real processes, behind emulated links of 40 ms and without TLS. The workers
run the production code, with executors that only sleep and return a checksum, which is checked. The clients are threads
of one process, so a query's time is that from the leader's receipt of its submission to its last commit.
"""

import argparse
import functools
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from benchmarks.pull_latency import compute_percentiles, measure_cpu_seconds
from benchmarks.reference import check_outputs
from benchmarks.simulated_workers import FleetSettings, compute_checksum, format_file_name, start_fleet
from benchmarks.timing import QUERY_TIMEOUT

FILE_COUNTS = {"trial": 10, "small": 2_000, "typical": 20_000, "large": 200_000}
PROBABILITIES = (0.6, 0.15, 0.2, 0.05)
TRIAL_CHUNK_SECONDS = 0.1
USER_COUNT = 45


@functools.cache
def compute_expected_checksum(dataset):
    return sum(compute_checksum(format_file_name(dataset, index)) for index in range(FILE_COUNTS[dataset]))


def run_query(client, dataset, submit_at):
    time.sleep(max(0.0, submit_at - time.monotonic()))
    view = client.submit(len, dataset, name=dataset).result(QUERY_TIMEOUT)
    check_outputs(view.outputs["checksum"], compute_expected_checksum(dataset))
    return view.info.committed_at - view.info.submitted_at


def run_traffic(fleet, clients, arguments):
    rng, count = np.random.default_rng(arguments.seed), round(arguments.rate * arguments.seconds)
    datasets = rng.permutation(np.repeat(list(FILE_COUNTS), np.round(np.multiply(PROBABILITIES, count)).astype(int)))
    weights = 1 / np.arange(1, len(clients) + 1)
    users = [clients[index] for index in rng.choice(len(clients), len(datasets), p=weights / weights.sum())]
    cpu_seconds, start = {role: measure_cpu_seconds(fleet, role) for role in ("master", "submaster")}, time.monotonic()
    submit_times = start + rng.uniform(0, arguments.seconds, len(datasets))
    with ThreadPoolExecutor(len(datasets)) as threads:
        seconds = np.array(list(threads.map(run_query, users, datasets.tolist(), submit_times)))
    stop, samples = time.monotonic(), fleet.take_samples()
    slot_count = arguments.workers * arguments.slots
    for name, file_count in FILE_COUNTS.items():
        median, p95 = np.percentile(seconds[datasets == name], [50, 95])
        chunk_seconds = TRIAL_CHUNK_SECONDS if name == "trial" else arguments.chunk_seconds
        limit = max(1.5, file_count / slot_count) * chunk_seconds
        print(f"{sum(datasets == name)} {name}: median {median:.2f} s, p95 {p95:.2f} s; alone at least {limit:.2f} s")
    load = sum(FILE_COUNTS[name] for name in datasets) * arguments.chunk_seconds / slot_count / arguments.seconds
    leader, submaster = (max(measure_cpu_seconds(fleet, role) - before) for role, before in cpu_seconds.items())
    p50, p99 = compute_percentiles(samples.pulls, start, stop, [50, 99])
    print(
        f"offered load {load:.0%}; all ended after {stop - start:.0f} s; "
        f"CPU of the leader {leader / (stop - start):.0%}, the busiest sub-master {submaster / (stop - start):.0%}; "
        f"pulls p50 {p50:.1f} ms, p99 {p99:.0f} ms; "
        f"workers' event loop lag p99 {compute_percentiles(samples.loop_lags, start, stop, 99):.0f} ms"
    )


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--slots", type=int, default=64, help="per worker")
    parser.add_argument("--processes", type=int, default=22, help="processes that simulate the workers")
    parser.add_argument("--chunk-seconds", type=float, default=2.0, help="mean time per file, except in trials")
    parser.add_argument("--rate", type=float, default=1.5, help="queries per second")
    parser.add_argument("--seconds", type=float, default=40.0, help="the interval of the arrivals")
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    sizes = arguments.workers, arguments.slots, arguments.processes, 0, arguments.chunk_seconds
    settings = FleetSettings(*sizes, FILE_COUNTS, chunk_seconds_by_dataset={"trial": TRIAL_CHUNK_SECONDS})
    with start_fleet(settings, master_count=3) as fleet:
        for dataset in FILE_COUNTS:
            fleet.client.register_dataset(dataset, dataset)
            compute_expected_checksum(dataset)
        run_traffic(fleet, [fleet.cluster.connect(f"user{index}") for index in range(USER_COUNT)], arguments)
    print("answers correct")


if __name__ == "__main__":
    main()
