"""A failover with 60 running queries of 20,000 files each: `python -m benchmarks.loaded_failover`.

Masters, etcd and sub-masters are real processes, 40 ms apart. Each query has its own data set. The files are synthetic,
the executors simulated and the results small.
"""

import argparse
import functools
import time

from benchmarks.large_catalog import read_peak_megabytes
from benchmarks.simulated_workers import FleetSettings, start_fleet
from benchmarks.timing import QUERY_TIMEOUT, format_times, wait_until

FAILOVER_COUNT = 3


def have_all_committed(client, since):
    return all(info.event_count and info.committed_at > since for info in client.get_cluster_status().queries)


def time_failover(fleet):
    """Kill the leader, and return the seconds until the next one answers, and until every query has a new commit."""
    wait_until(functools.partial(have_all_committed, fleet.client, time.time() + 5))
    leader = fleet.client.get_cluster_status().leader
    killed_at = time.time()
    fleet.cluster.kill_node(leader)
    fleet.client.get_cluster_status()
    answer_seconds = time.time() - killed_at
    wait_until(functools.partial(have_all_committed, fleet.client, killed_at))
    commit_seconds = time.time() - killed_at
    print(f"answer after {answer_seconds:.1f} s, commits after {commit_seconds:.1f} s", flush=True)
    fleet.cluster.restart_node(leader)
    return answer_seconds, commit_seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--queries", type=int, default=60, help="each of another user")
    parser.add_argument("--files", type=int, default=20_000, help="files per data set")
    arguments = parser.parse_args()
    settings = FleetSettings(120, 5, 2, arguments.files, chunk_seconds=0.1)
    with start_fleet(settings, master_count=3) as fleet:
        names = [f"sample{index}" for index in range(arguments.queries)]
        for name in names:
            fleet.client.register_dataset(name, name)
        queries = [fleet.cluster.connect(f"user-of-{name}").submit(len, name) for name in names]
        answer_times, commit_times = zip(*(time_failover(fleet) for _ in range(FAILOVER_COUNT)), strict=True)
        print(f"until the next leader answers: {format_times(answer_times)}")
        print(f"until every query has a new commit: {format_times(commit_times)}")
        status = fleet.client.get_cluster_status()
        megabytes = read_peak_megabytes(fleet.cluster.get_node(status.leader))
        print(f"term {status.term}; peak resident memory of the leader: {megabytes} MB", flush=True)
        for query in queries[1:]:
            query.cancel()
        fleet.check_result(queries[0].result(QUERY_TIMEOUT))
    print("the answer of the query that ran to its end is correct")


if __name__ == "__main__":
    main()
