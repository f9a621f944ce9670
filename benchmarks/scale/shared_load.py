"""300 analysts and 60 concurrent queries on the cluster that LIVEHIST_CONFIG names. Every result is checked.

Each stream submits its next query when the last one ends. Users and data sets are drawn from Zipf distributions.
A long stream keeps its user, so that users' shares can be compared. Every analyst also polls their query list.
Queries that still run at the end are stopped, and count with their time so far.
"""

import argparse
import itertools
import random
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import loky
import numpy as np

import livehist
from benchmarks.scale.checksums import Checksums
from benchmarks.scale.monitoring import report_node_load
from benchmarks.scale.queries import add_common_arguments, build_analysis, register_files, watch_query
from livehist.model.queries import Usage

ANALYST_COUNT = 300
STREAM_COUNTS = {"typical": 10, "heavy": 35, "small": 15}
DATASETS_PER_KIND = 8
SMALL_FILE_COUNT = 25
HEAVY_SCALE_COUNT = 2
POLL_SECONDS = 5.0
END_TIMEOUT_SECONDS = 120.0
STAGES = (
    "submission saved",
    "submit returned",
    "first batch received",
    "first view at the client",
    "last batch received",
    "status complete",
    "last live view at the client",
)
START_DELAY_SECONDS = 8.0  # For the client processes to start.


class Record(NamedTuple):
    """One query. `usage` has (Unix time, slot seconds so far) of each view."""

    kind: str
    user: str
    submitted_at: float
    seconds: float
    total_usage: Usage
    timeline: list[tuple[float, str]]
    view_times: list[float]
    usage: list[tuple[float, float]]

    def compute_max_gap(self, start_at):
        """Return the longest wait for a view after `start_at`, that for the first view included."""
        return np.diff(np.maximum([0.0, *self.view_times], start_at - self.submitted_at)).max()


class Workload(NamedTuple):
    """`datasets` has names by kind of stream. The live views of a typical query are limited to `live_keys`."""

    datasets: dict[str, list[str]]
    live_keys: list[str]
    check_outputs: Callable


def draw_zipf(rng, items):
    return rng.choices(items, weights=[1 / rank for rank in range(1, len(items) + 1)])[0]


def run_stream(kind, seed, tokens, workload, barrier, start_at, stop_at):
    rng = random.Random(seed)
    user, clients, records, results = draw_zipf(rng, list(tokens)), {}, [], []
    analysis_name = "light" if kind == "small" else kind
    time.sleep(max(0.0, start_at - time.time()) + 3 * rng.random())
    while (submitted_at := time.time()) < stop_at:
        if kind == "small":
            user = draw_zipf(rng, list(tokens))
        if user not in clients:
            clients[user] = livehist.connect(token=tokens[user])
        usage = [(submitted_at, 0.0)]
        run = watch_query(
            clients[user],
            build_analysis(analysis_name, HEAVY_SCALE_COUNT),
            draw_zipf(rng, workload.datasets[kind]),
            stop_at=stop_at,
            outputs=workload.live_keys if kind == "typical" else None,
            on_view=lambda view, usage=usage: usage.append((view.info.committed_at, view.info.usage.slot_seconds)),
        )
        results.append(run.views[-1])
        total_usage = run.views[-1].info.usage
        records.append(Record(kind, user, submitted_at, run.seconds, total_usage, run.timeline, run.view_times, usage))
    barrier.wait()  # Checking earlier would take the GIL from the other analysts of this process.
    for view in results:
        workload.check_outputs(analysis_name, view, view.outputs)
    return records


def poll_status(token, stop_at):
    client = livehist.connect(token=token)
    time.sleep(POLL_SECONDS * random.Random(token).random())
    while time.time() < stop_at:
        client.list_queries(limit=5)
        time.sleep(POLL_SECONDS)
    return []


def run_process(streams, polled_tokens, tokens, workload, start_at, stop_at):
    barrier = threading.Barrier(len(streams), timeout=END_TIMEOUT_SECONDS)
    with ThreadPoolExecutor(len(streams) + len(polled_tokens)) as pool:
        futures = [pool.submit(run_stream, *stream, tokens, workload, barrier, start_at, stop_at) for stream in streams]
        futures += [pool.submit(poll_status, token, stop_at) for token in polled_tokens]
        return [record for future in futures for record in future.result()]


def register_datasets(client, arguments):
    def register(file_count, index):
        start = (arguments.files - file_count) * index // DATASETS_PER_KIND
        return register_files(client, arguments.dataset, range(start, start + file_count))

    file_counts = {"typical": arguments.files // 4, "heavy": arguments.files // 10, "small": SMALL_FILE_COUNT}
    with ThreadPoolExecutor(DATASETS_PER_KIND) as pool:
        return {
            kind: list(pool.map(register, itertools.repeat(count), range(DATASETS_PER_KIND)))
            for kind, count in file_counts.items()
        }


def print_breakdown(records):
    """Print where the slot time of `records` went, and when they reached each stage."""
    usage, times_by_stage = Usage(), defaultdict(list)
    for record in records:
        usage.add(record.total_usage)
        for seconds, stage in [*record.timeline, (record.view_times[0], "first view at the client")]:
            times_by_stage[stage].append(seconds)
    parts = ("cpu", "startup", "read", "merge")
    fractions = (f"{name} {getattr(usage, f'{name}_seconds') / usage.slot_seconds:.0%}" for name in parts)
    local_fraction = usage.node_bytes / (usage.node_bytes + usage.site_bytes + usage.remote_bytes)
    chunk_seconds = usage.slot_seconds / usage.chunk_count
    print(f"  {chunk_seconds:.3f} s per chunk: {', '.join(fractions)}; {local_fraction:.0%} local")
    stages = (
        f"{stage} {np.median(times):.2f}/{np.percentile(times, 95):.2f}"
        for stage in STAGES
        if (times := times_by_stage[stage])
    )
    print(f"  median/p95: {', '.join(stages)}")


def print_summary(records, slot_count, start_at, stop_at):
    for kind in [*STREAM_COUNTS, "all"]:
        selected = [
            item for item in records if kind in (item.kind, "all") and item.submitted_at + item.seconds > start_at
        ]
        median, p95 = np.percentile([record.seconds for record in selected], [50, 95])
        gaps = [record.compute_max_gap(start_at) for record in selected]
        print(
            f"{kind}: {len(selected)} queries, median {median:.2f} s, p95 {p95:.2f} s; "
            f"longest wait for a view {max(gaps):.1f} s, over 5 s in {sum(gap > 5 for gap in gaps)} queries"
        )
        print_breakdown(selected)
    slot_seconds = defaultdict(float)
    for record in records:
        first, last = np.interp([start_at, stop_at], *zip(*record.usage, strict=True))
        slot_seconds[record.user] += last - first
    cpu_fraction = sum(record.total_usage.cpu_seconds for record in records) / sum(
        record.usage[-1][1] for record in records
    )
    backlogged = Counter(record.user for record in records if record.kind != "small")
    shares = np.array([slot_seconds[user] for user in backlogged])
    shares /= shares.mean()
    print(f"slots busy: {sum(slot_seconds.values()) / slot_count / (stop_at - start_at):.1%}")
    print(f"CPU time of executors: {cpu_fraction:.0%} of their slot time")
    print(f"shares of {len(shares)} users: {shares.min():.2f} to {shares.max():.2f} of fair")
    print(f"users within 10% of fair: {np.mean(abs(shares - 1) <= 0.1):.0%}")


def add_load_arguments(parser):
    parser.add_argument("--seconds", type=float, default=60, help="the measured interval")
    parser.add_argument("--warm-up-seconds", type=float, default=10)
    parser.add_argument("--processes", type=int, default=8)


def measure_load(client, workload, arguments):
    slot_count = sum(sum(site.slots_by_worker.values()) for site in client.get_cluster_status().sites)
    users = [f"analyst{index}" for index in range(ANALYST_COUNT)]
    with ThreadPoolExecutor(32) as pool:
        tokens = dict(zip(users, pool.map(client.create_token, users), strict=True))
    streams = [(kind, seed) for seed, kind in enumerate(Counter(STREAM_COUNTS).elements())]
    start_at = time.time() + START_DELAY_SECONDS
    stop_at = start_at + arguments.warm_up_seconds + arguments.seconds
    print(f"{slot_count} slots; the load starts at Unix time {start_at:.0f}", flush=True)
    count = arguments.processes
    with loky.ProcessPoolExecutor(count) as pool:
        shared = (tokens, workload, start_at, stop_at)
        parts = [(streams[index::count], list(tokens.values())[index::count]) for index in range(count)]
        futures = [pool.submit(run_process, *part, *shared) for part in parts]
        records = [record for future in futures for record in future.result()]
    print_summary(records, slot_count, start_at + arguments.warm_up_seconds, stop_at)
    print("answers correct")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_common_arguments(parser)
    add_load_arguments(parser)
    arguments = parser.parse_args()
    client = livehist.connect()
    datasets = register_datasets(client, arguments)
    with report_node_load(arguments.metrics):
        measure_load(
            client, Workload(datasets, ["mass", "cutflow"], Checksums(arguments.checksums).check_outputs), arguments
        )


if __name__ == "__main__":
    main()
