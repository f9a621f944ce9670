"""The longest stall of commits when two masters fail in succession: `python -m benchmarks.master_recovery`.

The leader fails and restarts. A random delay later, another master reboots. The two are never down together.
"""

import argparse
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import livehist
from benchmarks.datasets import SITES
from benchmarks.timing import format_times
from tests.history.faults import kill_nodes, reboot_masters, replace_state

FAULTS = {
    "crash": kill_nodes,
    "reboot": reboot_masters,
    "empty-disk": lambda cluster, nodes: replace_state(cluster, *nodes),
}
DOWNTIME_SECONDS = 2.5
MAX_DELAY_SECONDS = 3.0
RECOVERY_SECONDS = 10.0


def record_commit_times(client, is_stopped):
    commit_times = [time.monotonic()]
    while not is_stopped.is_set():
        client.create_token("benchmark")
        commit_times.append(time.monotonic())
    return commit_times


def measure_stall(cluster, inject_fault, delay_seconds, rng):
    client, is_stopped = cluster.connect(), threading.Event()
    leader = cluster.get_node(client.get_cluster_status().leader)
    follower = rng.choice([node for node in cluster.nodes if node.role == "master" and node.name != leader.name])
    with ThreadPoolExecutor(1) as pool:
        recorder = pool.submit(record_commit_times, client, is_stopped)
        try:
            with inject_fault(cluster, [leader]):
                time.sleep(DOWNTIME_SECONDS)
            time.sleep(delay_seconds)
            with reboot_masters(cluster, [follower]):
                time.sleep(DOWNTIME_SECONDS)
            time.sleep(RECOVERY_SECONDS)
        finally:
            is_stopped.set()
        return max(later - earlier for earlier, later in itertools.pairwise(recorder.result()))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS), help="of the leader")
    parser.add_argument("--repeats", type=int, default=6, help="runs per fault, each with a longer delay")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    rng = random.Random(arguments.seed)
    with livehist.LocalCluster(dict.fromkeys(SITES[:3]), 1, wan_rtt_ms=40, master_count=3) as cluster:
        for name in arguments.faults:
            stalls = []
            for index in range(arguments.repeats):
                delay_seconds = MAX_DELAY_SECONDS * (index + rng.random()) / arguments.repeats
                stalls.append(measure_stall(cluster, FAULTS[name], delay_seconds, rng))
                print(f"{name}, second fault after {delay_seconds:.1f} s: stall of {stalls[-1]:.1f} s", flush=True)
            print(f"{name}: {format_times(stalls)}")


if __name__ == "__main__":
    main()
