"""The gap between views of 20 MB results when the leader is lost: `python -m benchmarks.failover`.

The masters and sub-masters are real, the links are emulated, and the workers are those of `simulated_workers`. Each
query has a watcher that checks every view. The faults of one kind are spread over the interval between two views.
The last line is the longest gap of all.
"""

import argparse
import contextlib
import datetime
import functools
import itertools
import math
import multiprocessing
import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

import livehist
from benchmarks.concurrent_results import SELECTIONS, WEIGHTS
from benchmarks.simulated_workers import FleetSettings, check_view, start_fleet
from tests.history.faults import kill_nodes, pause_node, replace_state

WATCHER_PROCESS_COUNT = 4
MAX_WAIT_SECONDS = 20.0  # For one view.
WARM_UP_SECONDS = 15.0
# The log message that ends each stage of a takeover, and which of its occurrences counts.
LOGGED_STAGES = {
    "detection": ("proposes term", min),
    "election": ("leads in term", max),
    "loading": ("has loaded the records", max),
    "reattachment": ("has attached in term", np.median),
}
STAGES = ["before the fault", *LOGGED_STAGES, "first commit", "client"]


class ViewTimes(NamedTuple):
    committed_at: float
    received_at: float


@contextlib.contextmanager
def empty_disk(cluster, node):
    with replace_state(cluster, node):
        pass
    yield


@contextlib.contextmanager
def cut_site(cluster, node):
    cluster.partition_site(node.site)
    yield
    cluster.heal_network()


@contextlib.contextmanager
def pause_daemon(cluster, node):
    os.kill(node.pid, signal.SIGSTOP)
    yield
    os.kill(node.pid, signal.SIGCONT)


FAULTS = {
    "kill": lambda cluster, node: kill_nodes(cluster, [node]),
    "pause": lambda cluster, node: pause_node(node),
    "hang": pause_daemon,
    "empty": empty_disk,
    "cut": cut_site,
}


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--queries", type=int, default=1)
    parser.add_argument("--watch", choices=SELECTIONS, default="whole")
    parser.add_argument("--masters", type=int, default=3)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--repeats", type=int, default=3, help="faults of each kind")
    parser.add_argument("--fault-seconds", type=float, default=7.0)
    parser.add_argument("--recovery-seconds", type=float, default=8.0)
    return parser.parse_args()


def watch_queries(url, token, outputs, last_view_time, stop_time, query_ids):
    """Return the `ViewTimes` of each query. `last_view_time` gets the arrivals of the first one's views."""

    def watch_query(query_id):
        query, times, event_count = client.get_query(query_id), [], 0
        while time.time() < stop_time.value:
            view = query.get_view(query.last_info.sequence, MAX_WAIT_SECONDS, outputs)
            if view is not None and view.event_count > event_count:
                times.append(ViewTimes(view.info.committed_at, time.time()))
                if last_view_time and query_id == query_ids[0]:
                    last_view_time.value = time.time()
                event_count, values = view.event_count, view.outputs["variations"][7].values()
                check_view(view, [item.file for item in view.coverage])
                assert np.array_equal(values, round(values[0] / WEIGHTS[0]) * WEIGHTS)
        return times

    client = livehist.connect(url, token)
    with ThreadPoolExecutor(max(1, len(query_ids))) as threads:
        return list(threads.map(watch_query, query_ids))


def wait_for_next_view(last_view_time):
    previous_time, deadline = last_view_time.value, time.time() + MAX_WAIT_SECONDS
    while last_view_time.value == previous_time and time.time() < deadline:
        time.sleep(0.01)
    return time.time()


def inject_faults(fleet, arguments, last_view_time):
    """Return the kind, start and end of each fault."""
    faults, view_times = [], [wait_for_next_view(last_view_time) for _ in range(2)]
    while time.time() < view_times[0] + WARM_UP_SECONDS:
        view_times.append(wait_for_next_view(last_view_time))
    interval = np.median(np.diff(view_times))
    for kind, index in itertools.product(arguments.faults, range(arguments.repeats)):
        leader = fleet.cluster.get_node(fleet.client.get_cluster_status().leader)
        wait_for_next_view(last_view_time)
        time.sleep(interval * (0.95 - index / arguments.repeats))  # The first fault just precedes a view.
        start_time = time.time()
        with FAULTS[kind](fleet.cluster, leader):
            time.sleep(arguments.fault_seconds)
        faults.append((kind, start_time, time.time()))
        time.sleep(arguments.recovery_seconds)
    return faults


def read_log_lines(cluster):
    """Return the time and text of the masters' log messages."""
    text = "".join(node.log_path.read_text() for node in cluster.nodes if node.role == "master")
    matches = re.findall(r"^(\d+-\d+-\d+ [\d:]+,\d+) (.*)", text, re.MULTILINE)
    return [(datetime.datetime.fromisoformat(stamp).timestamp(), message) for stamp, message in matches]


def list_stage_ends(log_lines, start_time, end_time):
    stage_ends = []
    for pattern, select_time in LOGGED_STAGES.values():
        times = [logged_at for logged_at, text in log_lines if start_time < logged_at < end_time and pattern in text]
        stage_ends.append(select_time(times) if times else math.nan)
    return stage_ends


def measure_fault(times_by_query, stage_ends, start_time, end_time):
    """Return each query's longest gap that overlaps the fault, and the stages of its gap that spans the election."""
    gaps, stages = [], []
    for times in times_by_query:
        pairs = list(itertools.pairwise([ViewTimes(-math.inf, -math.inf), *times, ViewTimes(math.inf, math.inf)]))
        overlapping = [pair for pair in pairs if pair[1].received_at > start_time and pair[0].received_at < end_time]
        gaps.append(max(later.received_at - earlier.received_at for earlier, later in overlapping))
        earlier, later = next(pair for pair in pairs if pair[1].committed_at > stage_ends[1])
        stages.append(np.diff([earlier.received_at, start_time, *stage_ends, *later]))
    return gaps, stages


def print_report(times_by_query, faults, log_lines):
    gaps_by_kind, stages_by_kind = {}, {}
    for kind, start_time, end_time in faults:
        stage_ends = list_stage_ends(log_lines, start_time, end_time)
        gaps, stages = measure_fault(times_by_query, stage_ends, start_time, end_time)
        gaps_by_kind.setdefault(kind, []).append(gaps)
        stages_by_kind.setdefault(kind, []).extend(stages)
    print(f"median seconds of: {', '.join(STAGES)}; then each fault's gap (median/maximum over the queries)")
    for kind, stages in stages_by_kind.items():
        gap_texts = (f"{np.median(gaps):.1f}/{max(gaps):.1f}" for gaps in gaps_by_kind[kind])
        print(f"{kind}: {' '.join(f'{seconds:.2f}' for seconds in np.median(stages, axis=0))}; {' '.join(gap_texts)}")
    all_gaps = np.concatenate([np.diff([item.received_at for item in times]) for times in times_by_query])
    term_count = sum("leads in term" in text for logged_at, text in log_lines if logged_at > faults[0][1])
    print(f"{term_count} elections for {len(faults)} faults; median of all gaps {np.median(all_gaps):.1f} s")
    print(f"longest gap: {np.max(list(gaps_by_kind.values())):.1f} s")


def main():
    arguments = parse_arguments()
    worker_count, process_count, chunk_seconds = (12, 2, 1.0) if arguments.queries == 1 else (48, 8, 2.0)
    slot_count = 1 + arguments.queries // 20
    settings = FleetSettings(
        worker_count, slot_count, process_count, 20_000, chunk_seconds, large_result_datasets=("data",)
    )
    context = multiprocessing.get_context("spawn")
    with (
        start_fleet(settings, arguments.masters) as fleet,
        context.Manager() as manager,
        context.Pool(WATCHER_PROCESS_COUNT) as watchers,
    ):
        fleet.client.register_dataset("data", "data")
        query_ids = [fleet.cluster.connect(f"user{index}").submit(len, "data").id for index in range(arguments.queries)]
        last_view_time, stop_time = manager.Value("d", 0.0), manager.Value("d", math.inf)
        watching = watchers.starmap_async(
            functools.partial(watch_queries, fleet.cluster.url, fleet.cluster.token, SELECTIONS[arguments.watch]),
            [
                (None if index else last_view_time, stop_time, query_ids[index::WATCHER_PROCESS_COUNT])
                for index in range(min(arguments.queries, WATCHER_PROCESS_COUNT))
            ],
        )
        faults = inject_faults(fleet, arguments, last_view_time)
        stop_time.value = time.time()
        times_by_query = [times for items in watching.get() for times in items]
        print_report(times_by_query, faults, read_log_lines(fleet.cluster))


if __name__ == "__main__":
    main()
