"""Packet size and locality rules compared in virtual time: `python -m benchmarks.packet_policies`.

Each alternative replaces one rule of the production scheduler and keeps the rest. Every result's checksum is checked.
journal/packet-policies.md has the cost model and the conclusions.
"""

import argparse
import contextlib
import functools
import itertools
import math
import statistics
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from unittest.mock import patch

from benchmarks.virtual_cluster import SITE_COUNT, Workload, simulate_query

PACKET_SIZE_RULE = "livehist.submaster.packetizer.compute_packet_size"
UNEVEN = {"site_skew": 0.5, "disk_skew": 0.5, "cost_sigma": 0.7, "speed_sigma": 0.4}
WORKLOADS = {
    "even": Workload(),
    "uneven-disks": Workload(disk_skew=1.0),
    "uneven-sites": Workload(site_skew=1.0),
    "uneven-cost": Workload(cost_sigma=1.0),
    "uneven-speed": Workload(speed_sigma=0.4, slow_worker_count=2),
    "slow-site": Workload(slow_worker_count=10, replica_fraction=1.0),
    "slow-site-large-result": Workload(slow_worker_count=10, replica_fraction=1.0, result_bytes=20_000_000),
    "slow-disk": Workload(has_slow_disk=True, replica_fraction=1.0),
    "mixed": Workload(**UNEVEN),
    "mixed-light": Workload(**UNEVEN, file_count=2000, chunk_seconds=0.03),
    "mixed-heavy": Workload(**UNEVEN, file_count=2000, chunk_seconds=2.0),
    "mixed-large-result": Workload(**UNEVEN, result_bytes=20_000_000),
    "mixed-large-reads": Workload(**UNEVEN, bytes_per_chunk=10_000_000),
}


def build_fixed_rule(workload):
    """PROOF's TPacketizer: a twentieth of a worker's share of the query."""
    size = max(1, round(workload.file_count / (20 * SITE_COUNT * workload.workers_per_site)))
    return {PACKET_SIZE_RULE: lambda *_: size}


def build_adaptive_rule(min_seconds, workload):
    """PROOF's TPacketizerAdaptive: a quarter of the remaining time, between `min_seconds` and 20 s."""

    def compute_packet_size(times, worker, pending_count, slot_count, *_):
        if times.median is None:
            return 1
        seconds = min(20.0, max(min_seconds, pending_count * times.median / slot_count / 4))
        return max(1, round(seconds / times.estimate_seconds(worker)))

    return {PACKET_SIZE_RULE: compute_packet_size}


def build_strict_local_first(workload):
    """Read remotely as soon as no local chunk is left, whatever the gain and the load on the disk or link."""
    return {
        "livehist.submaster.locality.MIN_STEAL_WAIT_SECONDS": -math.inf,
        "livehist.submaster.locality.MAX_READERS_PER_SERVER": math.inf,
        "livehist.master.grant_policy.MIN_RECALL_SECONDS": 0.0,
        "livehist.master.grant_policy.MIN_REMOTE_SECONDS": -math.inf,
        "livehist.master.grant_policy._count_remote_capacity": lambda *_: workload.file_count,
    }


def build_local_only(workload):
    return {
        "livehist.submaster.locality.MIN_STEAL_WAIT_SECONDS": math.inf,
        "livehist.master.grant_policy.MIN_REMOTE_SECONDS": math.inf,
    }


# Each function returns the replacement of each patched name.
POLICIES = {
    "livehist": lambda workload: {},
    "one-file": lambda workload: {PACKET_SIZE_RULE: lambda *_: 1},
    "proof-fixed": build_fixed_rule,
    "proof-adaptive": functools.partial(build_adaptive_rule, 3.0),
    "proof-adaptive-1s": functools.partial(build_adaptive_rule, 1.0),
    "local-first": build_strict_local_first,
    "local-only": build_local_only,
}
METRICS = {
    "time / ideal time": (lambda outcome: outcome.seconds / outcome.ideal_seconds, ".2f"),
    "seconds to the first view": (lambda outcome: outcome.first_view_seconds, ".2f"),
    "packets": (lambda outcome: outcome.packet_count, ".0f"),
    "bytes read across sites": (lambda outcome: outcome.remote_fraction, ".1%"),
}


def simulate_case(speculation, case):
    workload_name, policy, seed = case
    workload = WORKLOADS[workload_name]
    with contextlib.ExitStack() as patches:
        for name, replacement in POLICIES[policy](workload).items():
            patches.enter_context(patch(name, replacement))
        return simulate_query(workload, seed, speculation)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--policies", nargs="+", choices=POLICIES, default=list(POLICIES))
    parser.add_argument("--speculation", action=argparse.BooleanOptionalAction, default=True, help="for every policy")
    parser.add_argument("--seeds", type=int, default=5, help="each draws new placements, costs and speeds")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int, help="the default is one per core")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    cases = list(itertools.product(arguments.workloads, arguments.policies, seeds))
    outcomes = defaultdict(list)
    with ProcessPoolExecutor(arguments.processes) as pool:
        results = pool.map(functools.partial(simulate_case, arguments.speculation), cases)
        for (workload, policy, _), outcome in zip(cases, results, strict=True):
            outcomes[workload, policy].append(outcome)
    for title, (compute_metric, number_format) in METRICS.items():
        print(f"{title}: median (maximum)\n" + " | ".join(["workload", *arguments.policies]))
        for workload in arguments.workloads:
            columns = (list(map(compute_metric, outcomes[workload, policy])) for policy in arguments.policies)
            cells = (f"{statistics.median(item):{number_format}} ({max(item):{number_format}})" for item in columns)
            print(" | ".join([workload, *cells]))
        print()
    print("answers correct")


if __name__ == "__main__":
    main()
