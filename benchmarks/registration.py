"""The cost of registration: of given files on one core, and of many URLs on a cluster with one worker."""

import argparse
import multiprocessing
import shutil
import statistics
import tempfile
import time
import urllib.parse
from contextlib import closing
from pathlib import Path

import numpy as np
import psutil
import uproot

import livehist
from benchmarks.datasets import evict_page_cache
from benchmarks.read_matrix import run_servers
from benchmarks.timing import format_times, time_call
from livehist.events.files import scan_file
from livehist.model.catalog_messages import ScanDepth
from tests.storage_servers import XrootdServer

EVENTS_PER_URL = 1000


def measure_scan(path, depth, is_cold):
    """Return the milliseconds, the milliseconds of CPU time and the megabytes read."""
    if is_cold:
        evict_page_cache(path)
    with tempfile.TemporaryDirectory() as index_directory:
        byte_count, cpu_time = psutil.Process().io_counters().read_chars, time.process_time()
        seconds, _ = time_call(scan_file, str(path), path.name, "Events", index_directory, depth)
        byte_count, cpu_time = psutil.Process().io_counters().read_chars - byte_count, time.process_time() - cpu_time
    return 1e3 * seconds, 1e3 * cpu_time, byte_count / 1e6


def measure_file(path, repeat_count):
    for depth in (ScanDepth.CONTENT, ScanDepth.INDEX, ScanDepth.HEADER):
        for cache_state in ("evicted", "cached"):
            rows = [measure_scan(path, depth, cache_state == "evicted") for _ in range(repeat_count)]
            medians = "{:.0f} ms, {:.0f} ms of CPU time, {:.2f} MB".format(*map(statistics.median, np.transpose(rows)))
            print(f"{path.name}, {depth.name.lower()}, {cache_state}: {medians}", flush=True)


def measure_urls(directory, options):
    with closing(XrootdServer(shutil.which("xrootd"), directory)) as xrootd:
        for index in range(options.urls):
            with uproot.recreate(xrootd.directory / f"{index}.root") as file:
                file.mktree("Events", {"x": np.full(EVENTS_PER_URL, index)})
        context = multiprocessing.get_context("spawn")
        connection, peer = context.Pipe()
        arguments = xrootd.directory, urllib.parse.urlsplit(xrootd.url).netloc, peer
        context.Process(target=run_servers, args=arguments, daemon=True).start()
        with livehist.LocalCluster({"site": None}, workers_per_site=1, slots_per_worker=options.slots) as cluster:
            client = cluster.connect()
            for storage, prefix in connection.recv().items():
                urls, times = [f"{prefix}{index}.root" for index in range(options.urls)], []
                for index in range(options.repeats):
                    seconds, info = time_call(client.register_dataset, f"{storage}-{index}", urls)
                    assert info.event_count == options.urls * EVENTS_PER_URL
                    times.append(seconds)
                print(f"{options.urls} URLs, {storage}: {format_times(times)}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="*", type=Path, help="event files, which are evicted from the page cache")
    parser.add_argument("--urls", type=int, default=500, help="small files to generate and serve")
    parser.add_argument("--slots", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for path in options.paths:
        measure_file(path, options.repeats)
    if options.urls:
        with tempfile.TemporaryDirectory() as directory:
            measure_urls(Path(directory), options)


if __name__ == "__main__":
    main()
