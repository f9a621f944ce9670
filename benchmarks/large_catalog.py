"""Query start, memory and restart with a catalog of 2 million files: `python -m benchmarks.large_catalog`.

Masters, etcd and sub-masters are real processes, behind emulated links of 40 ms and 1 Gbit/s. The files are synthetic
and the executors simulated. Every query runs to its end and its checksum is checked. The page cache stays warm.
"""

import argparse
import time
from pathlib import Path

from benchmarks.simulated_workers import FleetSettings, start_fleet
from benchmarks.timing import QUERY_TIMEOUT, format_times, wait_until

RESTART_COUNT = 3
WARM_QUERY_STRIDE = 5


def time_first_packet(fleet, dataset):
    """Run a query, and return the seconds from the call of `submit` until an executor had a packet."""
    submitted_at = time.monotonic()
    fleet.check_result(fleet.submit_query(dataset).result(QUERY_TIMEOUT))
    return min(item for item in fleet.take_samples().packet_start_times if item > submitted_at) - submitted_at


def list_masters(fleet):
    return [node for node in fleet.cluster.nodes if node.role == "master"]


def read_peak_megabytes(node):
    _, _, fields = Path(f"/proc/{node.pid}/status").read_text().partition("VmHWM:")
    return int(fields.split()[0]) * 1024 // 10**6


def time_restart(fleet, expected_file_count):
    """Kill every master, and return the seconds from their start until the catalog and every worker are available."""
    for node in list_masters(fleet):
        fleet.cluster.kill_node(node.name)
    started_at = time.monotonic()
    for node in list_masters(fleet):
        fleet.cluster.restart_node(node.name)
    file_count = sum(info.file_count for info in fleet.client.list_datasets())
    if file_count != expected_file_count:
        raise AssertionError(f"the catalog has {file_count} files after the restart, expected {expected_file_count}")
    wait_until(fleet.is_attached)
    return time.monotonic() - started_at


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--datasets", type=int, default=100, help="each is queried")
    parser.add_argument("--files", type=int, default=20_000, help="files per data set")
    parser.add_argument("--workers", type=int, default=600, help="each has one slot and one disk")
    parser.add_argument("--processes", type=int, default=6, help="processes that simulate the workers")
    parser.add_argument("--masters", type=int, choices=[1, 3], default=3, help="1 uses SQLite and 3 use etcd")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    settings = FleetSettings(arguments.workers, 1, arguments.processes, arguments.files, chunk_seconds=0.002)
    datasets = [f"sample{index:05}" for index in range(arguments.datasets)]
    file_count = arguments.datasets * arguments.files
    with start_fleet(settings, arguments.masters) as fleet:
        started_at = time.monotonic()
        for dataset in datasets:
            fleet.client.register_dataset(dataset, dataset)
        print(f"registration of {file_count:,} synthetic files: {time.monotonic() - started_at:.1f} s", flush=True)
        cold_times, warm_times, restart_times, restarted_times = [], [], [], []
        for index, dataset in enumerate(datasets):
            cold_times.append(time_first_packet(fleet, dataset))
            if index % WARM_QUERY_STRIDE == 0:
                warm_times.append(time_first_packet(fleet, dataset))
        print(f"submit to first packet, first query of a data set: {format_times(cold_times)}")
        print(f"submit to first packet, repeated query: {format_times(warm_times)}")
        print(f"peak resident memory of a master: {max(map(read_peak_megabytes, list_masters(fleet)))} MB", flush=True)
        for _ in range(RESTART_COUNT):
            restart_times.append(time_restart(fleet, file_count))
            restarted_times.append(time_first_packet(fleet, datasets[0]))
        print(f"restart of every master: {format_times(restart_times)}")
        print(f"submit to first packet, first query after a restart: {format_times(restarted_times)}")
    print("answers correct")


if __name__ == "__main__":
    main()
