"""One query on uneven, slow or failing nodes, in virtual time: `python -m benchmarks.virtual_faults`.

Every result's checksum is checked. journal/scheduling-model.md has the cost model.
"""

import argparse
import asyncio
import functools
import itertools
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

from benchmarks.faults import format_range
from benchmarks.virtual_cluster import QUERY_TIMEOUT_SECONDS, Workload, simulate_query

OUTAGE_SECONDS = 6.0  # Before the submission. It is long enough for workers to attach to another site.
PAUSE_DELAY_SECONDS = 8.0  # After the submission, near the end of the query.
BUSY_SOURCE_SECONDS = 8.0
SHORT_SCAN = Workload(file_count=2000, chunk_seconds=0.02, bytes_per_chunk=200_000, disk_skew=0.5)
LARGE_RESULT = Workload(
    workers_per_site=4,
    file_count=1200,
    chunk_seconds=0.18,
    result_bytes=20_000_000,
    replica_fraction=1.0,
    cost_sigma=0.5,
)
HEAVY = Workload(
    workers_per_site=100,
    file_count=20_000,
    chunk_seconds=1.5,
    bytes_per_chunk=1_800_000,
    replica_fraction=0.0,
    cost_sigma=0.35,
    speed_sigma=0.2,
    is_round_robin=True,
)
SCAN = Workload(  # 33 files per worker with two replicas each. Sending a chunk costs more than processing it.
    file_count=2000,
    chunk_seconds=0.9,
    bytes_per_chunk=125_000_000,
    result_bytes=20_000_000,
    replica_fraction=1.0,
    cost_sigma=0.1,
    speed_sigma=0.2,
    is_round_robin=True,
    disk_bytes_per_second=2e9,
    is_serving_slowed=True,
)
UNEVEN = {"site_skew": 0.5, "disk_skew": 0.5, "cost_sigma": 0.7, "speed_sigma": 0.4}
FAST_NETWORK = {"file_service_bytes_per_second": 900e6, "disk_bytes_per_second": 2e9}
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
    "mixed-fast-network": Workload(**UNEVEN, **FAST_NETWORK, bytes_per_chunk=10_000_000),
    "mixed-fast-network-slow-disks": Workload(
        **UNEVEN, **FAST_NETWORK | {"disk_bytes_per_second": 50e6}, bytes_per_chunk=10_000_000
    ),
    "scan-fast-network": replace(SCAN, **FAST_NETWORK, throttled_fraction=0.05, replica_fraction=0.5),
    "scan": SCAN,
    "scan-throttled": replace(SCAN, throttled_fraction=0.05),
    "scan-throttled-small-reads": replace(SCAN, throttled_fraction=0.05, bytes_per_chunk=20_000_000),
    "scan-half-replicated": replace(SCAN, throttled_fraction=0.05, replica_fraction=0.5),
    "scan-slow-site": replace(SCAN, last_site_speed=0.7),
    "scan-slow-disk": replace(SCAN, has_slow_disk=True),
    "scan-servers": replace(SCAN, servers_per_site=2),
    "scan-slow-server": replace(SCAN, servers_per_site=2, last_server_speed=0.1),
    "scan-very-slow-server": replace(SCAN, servers_per_site=2, last_server_speed=0.03),
    "scan-480": replace(SCAN, workers_per_site=80, file_count=16_000, chunk_seconds=3.6, bytes_per_chunk=500_000_000),
}


async def throttle_link(world, cluster):
    """Limit the link from the last site to the leader to 50 Mbit/s."""
    [leader] = cluster.list_leaders()
    world.set_condition(("slow link", world.list_hosts("submaster")[-1], leader), QUERY_TIMEOUT_SECONDS)


async def pause_worker(world, cluster):
    world.loop.call_later(PAUSE_DELAY_SECONDS, world.list_hosts("worker")[-1].process.pause)


async def occupy_file_service(world, cluster):
    """Other queries keep the file service of the fullest disk busy for the first seconds."""
    host = world.list_hosts("worker")[0]
    world.scenario.file_services[host.name].add_request(1.0, BUSY_SOURCE_SECONDS, uses_core=False)


async def restart_nodes(worker_stride, delay_seconds, world, cluster):
    """Kill a sub-master and a tenth of the workers. They start again `delay_seconds` after the submission."""
    workers = world.list_hosts("worker")
    hosts = [world.list_hosts("submaster")[-1], *workers[::worker_stride][: len(workers) // 10]]
    for host in hosts:
        host.process.kill()
        world.loop.call_later(OUTAGE_SECONDS + delay_seconds + world.random.random(), cluster.start_host, host)
    await asyncio.sleep(OUTAGE_SECONDS)


CASES = {
    **{name: (workload, None) for name, workload in WORKLOADS.items()},
    "short-scan": (SHORT_SCAN, None),
    "short-scan-busy-source": (SHORT_SCAN, occupy_file_service),
    "large-result-paused-worker": (LARGE_RESULT, pause_worker),
    "large-result": (LARGE_RESULT, None),
    "large-result-slow-link": (LARGE_RESULT, throttle_link),
    "heavy-60": (replace(HEAVY, workers_per_site=10, file_count=2000), None),
    "heavy": (HEAVY, None),
    "heavy-uneven-sites": (replace(HEAVY, is_round_robin=False, site_skew=0.3), None),
    "heavy-restart": (HEAVY, functools.partial(restart_nodes, 10, 1.0)),
    "heavy-late-restart": (HEAVY, functools.partial(restart_nodes, 10, 15.0)),
    "heavy-one-site-restart": (HEAVY, functools.partial(restart_nodes, 1, 15.0)),
}


def simulate_case(name, seed):
    workload, inject_fault = CASES[name]
    return simulate_query(workload, seed, inject_fault=inject_fault)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--seeds", type=int, default=4, help="each draws new placements, costs and speeds")
    parser.add_argument("--processes", type=int, help="the default is one per core")
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes) as pool:
        results = [pool.map(simulate_case, itertools.repeat(name), range(arguments.seeds)) for name in arguments.cases]
        print("case | seconds | time / ideal time | bytes read across sites")
        for name, outcomes in zip(arguments.cases, map(list, results), strict=True):
            cells = (
                format_range([item.seconds for item in outcomes], ".1f"),
                format_range([item.seconds / item.ideal_seconds for item in outcomes], ".3f"),
                format_range([item.remote_fraction for item in outcomes], ".1%"),
            )
            print(" | ".join([name, *cells]), flush=True)
    print("answers correct")


if __name__ == "__main__":
    main()
