"""The main job: the light, typical and heavy analyses through six sites on this machine, with every answer checked.

Each analysis has its own analyst: a new process with an ordinary token and the default hash seed. The last line is the
sum of the three median times from submission to the final result. The page cache is warm, and the links between sites
are emulated.
"""

import argparse
import statistics
from pathlib import Path

import livehist
from benchmarks.datasets import DEFAULT_DATA_DIRECTORY, SITES, prepare_dataset
from benchmarks.processes import start_analyst, start_cluster
from benchmarks.reference import check_outputs, compute_reference
from benchmarks.timing import format_times, time_call, time_query
from benchmarks.workloads import HeavyAnalysis, process_light, process_typical


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--data-directory", type=Path, default=DEFAULT_DATA_DIRECTORY, help="reused between runs")
    parser.add_argument("--files", type=int, default=180, help="files of 40,000 events on average")
    parser.add_argument("--fillers", type=int, default=76, help="unused branches; 976 gives 1,000 branches")
    parser.add_argument("--seed", type=int, default=1, help="seed of the generated events")
    parser.add_argument("--workers-per-site", type=int, default=2, help="each worker has one slot")
    parser.add_argument("--heavy-scales", type=int, default=2, help="cost factor of the heavy analysis")
    parser.add_argument("--repeats", type=int, default=3, help="timed runs of each analysis, after a first run")
    return parser.parse_args()


def time_checked_query(analyst, analysis, dataset, expected_outputs):
    seconds, coverage, outputs = analyst.call_function(time_query, analysis, dataset.name)
    if coverage != dataset.ranges:
        raise AssertionError(f"the coverage differs from the data set in {set(coverage) ^ set(dataset.ranges)}")
    check_outputs(outputs, expected_outputs)
    return seconds


def main():
    arguments = parse_arguments()
    dataset = prepare_dataset(
        arguments.data_directory,
        "main",
        SITES,
        file_count=arguments.files,
        event_count=40_000,
        filler_count=arguments.fillers,
        seed=arguments.seed,
        size_spread=0.5,
        jet_spread=0.4,
        placement_skew=0.5,
        replica_fraction=0.25,
    )
    print(
        f"{arguments.files} files of {24 + arguments.fillers} branches, {dataset.event_count:,} events; "
        f"{len(SITES)} sites of {arguments.workers_per_site} workers, 40 ms and 1 Gbit/s apart"
    )
    analyses = {"light": process_light, "typical": process_typical, "heavy": HeavyAnalysis(arguments.heavy_scales)}
    expected = {name: compute_reference(analyses[name], dataset.roots.values(), dataset.ranges) for name in analyses}
    total_seconds = first_seconds = 0.0
    with (
        start_cluster(sites=dataset.roots, workers_per_site=arguments.workers_per_site) as (settings, _),
        livehist.connect(**settings) as admin,
    ):
        seconds, _ = time_call(admin.register_dataset, dataset.name, dataset.pattern, tree="Events")
        print(f"registration: {seconds:.3f} s", flush=True)
        for name, analysis in analyses.items():
            with start_analyst(admin, settings, f"{name}_analyst") as analyst:
                first, *times = (
                    time_checked_query(analyst, analysis, dataset, expected[name]) for _ in range(1 + arguments.repeats)
                )
            print(f"{name}: {format_times(times)}; first run {first:.3f} s; answers correct", flush=True)
            total_seconds += statistics.median(times)
            first_seconds += first
    print(f"first runs: {first_seconds:.3f} s")
    print(f"main job: {total_seconds:.3f} s")


if __name__ == "__main__":
    main()
