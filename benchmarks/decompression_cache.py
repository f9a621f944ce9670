"""The section of `benchmarks.peers` that reruns edited code over LZMA files, with and without the cache."""

import tempfile

import livehist
from benchmarks.reference import check_outputs, compute_reference
from benchmarks.timing import format_times, run_query, time_call
from benchmarks.workloads import process_light

RERUN_COUNT = 5


def _create_version(number, cache_directory):
    def process_events(events):
        livehist.set_decompression_cache(cache_directory)
        return process_light(events) | {f"version {number}": 0}

    return process_events


def measure_cache(dataset, options):
    expected = compute_reference(process_light, dataset.roots.values(), dataset.ranges, options.core_count)
    times_by_case = {}
    with (
        tempfile.TemporaryDirectory() as directory,
        livehist.LocalCluster(dataset.roots, workers_per_site=1, slots_per_worker=options.core_count) as cluster,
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
