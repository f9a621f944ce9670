"""The load of `benchmarks.scale.shared_load` on one machine, with simulated executors.

Masters, sub-masters and clients are real processes, without TLS. Every result's checksum is checked.
"""

import argparse
import itertools
import os

import psutil

from benchmarks.datasets import SITES
from benchmarks.pull_latency import measure_cpu_seconds
from benchmarks.scale.shared_load import DATASETS_PER_KIND, SMALL_FILE_COUNT, Workload, add_load_arguments, measure_load
from benchmarks.simulated_workers import FleetSettings, check_view, start_fleet

CHUNK_SECONDS = 0.1
FILES_PER_WORKER = 33
WORKERS_PER_PROCESS = 15


def check_outputs(analysis_name, view, outputs):
    check_view(view, [item.file for item in view.coverage])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--workers", type=int, default=120)
    parser.add_argument("--link-mbit-s", type=float, default=1000, help="between each pair of sites")
    parser.add_argument("--repeats", type=int, default=2, help="runs on the same cluster")
    add_load_arguments(parser)
    arguments = parser.parse_args()
    file_count = FILES_PER_WORKER * arguments.workers
    counts_by_kind = {"typical": file_count // 4, "heavy": file_count // 10, "small": SMALL_FILE_COUNT}
    datasets = {kind: [f"{kind}{index}" for index in range(DATASETS_PER_KIND)] for kind in counts_by_kind}
    file_counts = {name: counts_by_kind[kind] for kind, names in datasets.items() for name in names}
    process_count = max(1, arguments.workers // WORKERS_PER_PROCESS)
    settings = FleetSettings(
        arguments.workers, 1, process_count, 0, CHUNK_SECONDS, file_counts, (*datasets["typical"],)
    )
    with start_fleet(settings, master_count=3) as fleet:
        os.environ["LIVEHIST_CONFIG"] = str(fleet.cluster.client_settings_path)
        for sites in itertools.combinations(SITES, 2):
            fleet.cluster.set_link(*sites, mbit_s=arguments.link_mbit_s)
        for name in file_counts:
            fleet.client.register_dataset(name, name)
        for _ in range(arguments.repeats):
            cpu_seconds = {role: measure_cpu_seconds(fleet, role) for role in ("master", "submaster")}
            measure_load(fleet.client, Workload(datasets, ["checksum"], check_outputs), arguments)
            for role, before in cpu_seconds.items():
                processes = [psutil.Process(node.pid) for node in fleet.cluster.nodes if node.role == role]
                print(
                    f"busiest {role}: {max(measure_cpu_seconds(fleet, role) - before):.1f} s of CPU, "
                    f"{max(process.memory_info().rss for process in processes) / 1e6:.0f} MB",
                    flush=True,
                )


if __name__ == "__main__":
    main()
