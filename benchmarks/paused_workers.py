"""The time from a chunk's end to a view under repeated pauses of workers: `python -m benchmarks.paused_workers`.

The master and the sub-master are real processes. Each worker is a process with the production server and simulated
executors, which return 20 MB of histograms and a checksum. A chunk that was processed twice counts from its later end.
"""

import argparse
import itertools
import threading
import time

import numpy as np

from benchmarks.fault_injection import pause_processes
from benchmarks.simulated_workers import FleetSettings, check_view, start_fleet


def pause_workers(pids, arguments, is_ended):
    def pause_worker(pid):
        with pause_processes([pid]):
            is_ended.wait(arguments.pause_seconds)

    for pid in itertools.cycle(pids):
        if is_ended.wait(arguments.interval_seconds):
            return
        threading.Thread(target=pause_worker, args=[pid]).start()


def watch_views(query, seconds):
    """Return when each file first appeared in a view."""
    shown_times, sequence, deadline = {}, 0, time.monotonic() + seconds
    while time.monotonic() < deadline:
        if (view := query.get_view(sequence, 1.0, ["checksum"])) is not None:
            names, sequence = [item.file for item in view.coverage], view.info.sequence
            shown_times = dict.fromkeys(names, time.monotonic()) | shown_times
            if names:
                check_view(view, names)
    return shown_times


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--workers", type=int, default=14)
    parser.add_argument("--chunk-seconds", type=float, default=3.0)
    parser.add_argument("--interval-seconds", type=float, default=3.0, help="between the starts of two pauses")
    parser.add_argument("--pause-seconds", type=float, default=5.0)
    parser.add_argument("--seconds", type=float, default=120.0, help="length of the measurement")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    file_count = round(2 * arguments.workers * arguments.seconds / arguments.chunk_seconds)
    settings = FleetSettings(
        arguments.workers, 1, arguments.workers, file_count, arguments.chunk_seconds, {}, ("data",)
    )
    with start_fleet(settings, master_count=1, sites=["site"]) as fleet:
        fleet.client.register_dataset("data", "data")
        query, is_ended = fleet.submit_query("data"), threading.Event()
        (thread := threading.Thread(target=pause_workers, args=(fleet.pids, arguments, is_ended))).start()
        try:
            shown_times = watch_views(query, arguments.seconds)
        finally:
            ended_at = time.monotonic()
            is_ended.set()
            thread.join()
        chunk_ends = sorted(fleet.take_samples().chunk_ends)
        query.cancel()
    end_times = {name: end for end, name in chunk_ends if end <= shown_times.get(name, ended_at)}
    lags = [shown_times[name] - end for name, end in end_times.items() if name in shown_times]
    unshown_seconds = max((ended_at - end for name, end in end_times.items() if name not in shown_times), default=0)
    print(f"{len(lags)} chunks shown; {len(chunk_ends) - len({name for _, name in chunk_ends})} repeated")
    print(f"the oldest chunk that no view had at the end: {unshown_seconds:.1f} s")
    print("chunk to view: median {:.1f} s, p95 {:.1f} s, longest {:.1f} s".format(*np.percentile(lags, [50, 95, 100])))


if __name__ == "__main__":
    main()
