"""The leader's memory and the time to the first packet for one huge data set: `python -m benchmarks.million_files`.

The master and the sub-masters are real, the files are synthetic and the executors simulated. Each query is stopped
after a few seconds, and its view is checked. The master's memory is its resident set.
"""

import argparse
import time

import psutil

from benchmarks.large_catalog import list_masters, read_peak_megabytes, time_restart
from benchmarks.simulated_workers import FleetSettings, check_view, start_fleet

QUERY_SECONDS = 4.0


def describe_memory(fleet):
    [master] = list_masters(fleet)
    return f"{psutil.Process(master.pid).memory_info().rss // 10**6} MB, peak {read_peak_megabytes(master)} MB"


def run_query(fleet, label):
    submitted_at = time.monotonic()
    query = fleet.submit_query("data")
    time.sleep(QUERY_SECONDS)
    seconds = min(item for item in fleet.take_samples().packet_start_times if item > submitted_at) - submitted_at
    query.stop()
    check_view(view := query.get_view(), [item.file for item in view.coverage])
    print(f"{label}: first packet after {seconds:.2f} s; {describe_memory(fleet)}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--files", type=int, default=1_000_000)
    arguments = parser.parse_args()
    with start_fleet(FleetSettings(60, 8, 4, arguments.files, chunk_seconds=0.2), master_count=1) as fleet:
        started_at = time.monotonic()
        fleet.client.register_dataset("data", "data")
        print(f"registration: {time.monotonic() - started_at:.1f} s; {describe_memory(fleet)}", flush=True)
        run_query(fleet, "first query")
        print(f"restart: {time_restart(fleet, arguments.files):.1f} s; {describe_memory(fleet)}", flush=True)
        run_query(fleet, "after the restart")
        run_query(fleet, "repeated")


if __name__ == "__main__":
    main()
