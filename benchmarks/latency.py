"""The section of `benchmarks.peers` that times a query of one file, from submission to result."""

import livehist
from benchmarks.datasets import SITES
from benchmarks.reference import check_outputs, compute_reference
from benchmarks.timing import format_times, run_query, time_call
from benchmarks.workloads import process_light

RUN_COUNT = 15
LAYOUTS = {
    "one site": (SITES[:1], 1),
    "six sites, emulated 40 ms apart": (SITES, 1),
    "the same with three masters": (SITES, 3),
}


def _create_version(number):
    """Return the light analysis as a code version of its own, as an edit would."""
    return lambda events: process_light(events) | {"version": number}


def _time_versions(client, numbers, expected):
    times = []
    for number in numbers:
        seconds, (_, outputs) = time_call(run_query, client, _create_version(number), "data")
        check_outputs(outputs, expected | {"version": number})
        times.append(seconds)
    return times


def measure_latency(dataset, options):
    (root,), ranges = dataset.roots.values(), dataset.ranges[:1]
    expected = compute_reference(process_light, [root], ranges)
    times_by_case = {}
    for case, (sites, master_count) in LAYOUTS.items():
        roots = dict.fromkeys(sites) | {sites[-1]: root}
        with livehist.LocalCluster(roots, workers_per_site=2, master_count=master_count) as cluster:
            client = cluster.connect()
            client.register_dataset("data", ranges[0].file, tree="Events")
            times_by_case[f"{case}, first query"] = _time_versions(client, [0], expected)
            times_by_case[f"{case}, same code"] = _time_versions(client, [0] * RUN_COUNT, expected)
            times_by_case[f"{case}, edited code"] = _time_versions(client, range(1, 1 + RUN_COUNT), expected)
    for case, times in times_by_case.items():
        print(f"- {case}: {format_times(times)}", flush=True)
    return times_by_case
