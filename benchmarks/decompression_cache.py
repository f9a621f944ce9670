"""The section of `benchmarks.peers` that reruns edited code over LZMA files, with and without the cache."""

import os
import tempfile

import livehist
from benchmarks.reference import check_outputs, compute_reference
from benchmarks.timing import format_times, run_query, time_call
from benchmarks.workloads import process_light

RERUN_COUNT = 5
WORKER_COUNT = 4  # They share their storage, but not their caches.


def _create_version(number, cache_directory):
    def process_events(events):
        # The executors of one worker have the same parent process.
        livehist.set_decompression_cache(cache_directory and f"{cache_directory}/{os.getppid()}")
        return process_light(events) | {f"version {number}": 0}

    return process_events


def measure_cache(dataset, options):
    expected = compute_reference(process_light, dataset.roots.values(), dataset.ranges, options.core_count)
    times_by_case = {}
    with (
        tempfile.TemporaryDirectory() as directory,
        livehist.LocalCluster(dataset.roots, WORKER_COUNT, max(1, options.core_count // WORKER_COUNT)) as cluster,
    ):
        client = cluster.connect()
        client.register_dataset("data", dataset.pattern, tree="Events")
        cases = [("empty cache", directory), *[("no cache", None), ("filled cache", directory)] * RERUN_COUNT]
        for number, (case, cache_directory) in enumerate(cases):
            seconds, (_, outputs) = time_call(run_query, client, _create_version(number, cache_directory), "data")
            check_outputs(outputs, expected | {f"version {number}": 0})
            times_by_case.setdefault(case, []).append(seconds)
    for case, times in times_by_case.items():
        print(f"- {case}: {format_times(times)}", flush=True)
    return times_by_case
