"""From the start of a pool worker to its first chunk: python -m benchmarks.worker_start DIRECTORY [--cores 0,1]

A query is waiting when the worker starts. Memory is the proportional set size of all its processes.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import psutil

import livehist
from benchmarks import workloads
from livehist.testing.generator import write_file

EVENT_COUNT = 20_000
POLL_SECONDS = 0.02


def measure_start(cluster, directory, cores):
    (log_path := directory / "calls").unlink(missing_ok=True)
    query = cluster.connect("analyst").submit(workloads.process_light, "events.root", unavailable_timeout=600)
    command = [sys.executable, "-m", "livehist", "worker", "--join-token-file", directory / "token", "--slots", "1"]
    command += "--set", f"execution_log={log_path}", "--set", "log_level=WARNING"
    started_at = time.time()
    with subprocess.Popen(["taskset", "-c", cores, *command]) as worker:
        try:
            view = query.result(600)
            result_seconds = time.time() - started_at
            processes = [psutil.Process(worker.pid), *psutil.Process(worker.pid).children(recursive=True)]
            cpu_seconds = sum(sum(process.cpu_times()[:4]) for process in processes)
            mebibytes = sum(process.memory_full_info().pss for process in processes) >> 20
        finally:
            worker.terminate()
    assert view.event_count == EVENT_COUNT
    chunk_seconds = json.loads(log_path.read_text().splitlines()[0])["time"] - started_at
    print(f"first chunk {chunk_seconds:.2f} s, result {result_seconds:.2f} s, {cpu_seconds:.2f} CPU s, {mebibytes} MiB")
    while cluster.connect().get_cluster_status().sites[0].slots_by_worker:
        time.sleep(POLL_SECONDS)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--cores", default=str(min(os.sched_getaffinity(0))), help="Those of the worker.")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    (data_directory := arguments.directory / "data").mkdir(parents=True, exist_ok=True)
    write_file(data_directory / "events.root", seed=1, file_index=0, event_count=EVENT_COUNT)
    with livehist.LocalCluster({"site": data_directory}, workers_per_site=0, tls=True) as cluster:
        cluster.create_pool("batch", "site", arguments.directory / "token")
        for _ in range(arguments.runs):
            measure_start(cluster, arguments.directory, arguments.cores)


if __name__ == "__main__":
    main()
