"""From the start of a pool worker to its first chunk: python -m benchmarks.worker_start DIRECTORY [--cores 0,1]

A query is waiting when the worker starts. Memory is the proportional set size of all its processes, once it is idle and
has warmed up. Its share of the libraries' pages depends on which other processes map them.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import psutil

import livehist
from benchmarks import workloads
from livehist.testing.generator import write_file

EVENT_COUNT = 20_000
POLL_SECONDS = 0.02
IDLE_SECONDS = 7.0


def describe_memory(daemon):
    anonymous_by_role, file_mebibytes = Counter(), 0.0
    for process in (daemon, *daemon.children(recursive=True)):
        lines = Path(f"/proc/{process.pid}/smaps_rollup").read_text().splitlines()[1:]
        mebibytes = {name: int(value) / 1024 for name, value, _ in map(str.split, lines)}
        role = "template" if process.ppid() == daemon.pid else "executors"
        role = "daemon" if process is daemon else "readers" if "file_reader" in str(process.cmdline()) else role
        anonymous_by_role[role] += mebibytes["Pss:"] - mebibytes["Pss_File:"]
        file_mebibytes += mebibytes["Pss_File:"]
    parts = ", ".join(f"{role} {value:.0f}" for role, value in anonymous_by_role.items())
    return f"{anonymous_by_role.total() + file_mebibytes:.0f} MiB: {parts}, libraries' files {file_mebibytes:.0f}"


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
            time.sleep(IDLE_SECONDS)
            memory_text = describe_memory(psutil.Process(worker.pid))
        finally:
            worker.terminate()
    assert view.event_count == EVENT_COUNT
    chunk_seconds = json.loads(log_path.read_text().splitlines()[0])["time"] - started_at
    print(f"first chunk {chunk_seconds:.2f} s, result {result_seconds:.2f} s, {memory_text}")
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
