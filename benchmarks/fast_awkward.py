"""CPU time per chunk of the array analyses with all, none and all but one group of the awkward fast paths."""

import statistics
import tempfile
import time
from contextlib import nullcontext
from pathlib import Path
from unittest import mock

import loky
import uproot

from benchmarks.engines.launcher import TUNING_VARIABLES
from benchmarks.engines.queries import get_analysis
from benchmarks.reference import check_outputs
from benchmarks.workloads import HeavyAnalysis, process_light
from livehist.environment.profile import build_profile_environment
from livehist.fast_awkward import patches
from livehist.testing.generator import write_file

RUN_COUNT = 9
ANALYSES = {
    "light": (process_light, 40_000),
    "typical": (get_analysis("typical"), 40_000),
    "heavy": (HeavyAnalysis(2), 40_000),
    **{query: (get_analysis(query), 100_000) for query in ("q4", "q5", "q6", "q7", "q8")},
}
OMITTED_PREFIXES = {
    "none": None,
    "all": (),
    "without ufuncs": ("apply_ufunc",),
    "without gathers": ("carry", "project"),
    "without combinations": ("build_combinations",),
    "without cartesian": ("build_cartesian",),
    "without slices": ("slice_array",),
    "without reducers": ("reduce",),
}


def install_variant(omitted_prefixes):
    if omitted_prefixes is None:
        return nullcontext()
    paths = patches._FAST_PATH_BY_ATTRIBUTE
    kept_paths = {key: path for key, path in paths.items() if not path.__name__.startswith(omitted_prefixes)}
    with mock.patch.dict(paths, kept_paths, clear=True):
        return patches.install_fast_paths()


def measure_variants(name, path):
    analysis, event_count = ANALYSES[name]
    events = uproot.open(path)["Events"].arrays(entry_stop=event_count)
    expected, times = analysis(events), {variant: [] for variant in OMITTED_PREFIXES}
    for variant in list(OMITTED_PREFIXES) * RUN_COUNT:
        with install_variant(OMITTED_PREFIXES[variant]):
            start = time.process_time()
            outputs = analysis(events)
            times[variant].append(time.process_time() - start)
        check_outputs(outputs, expected)
    return [f"{statistics.median(values) * 1000:.1f}" for values in times.values()]


def main():
    environment = build_profile_environment() | TUNING_VARIABLES
    with tempfile.TemporaryDirectory() as directory, loky.ProcessPoolExecutor(1, env=environment) as pool:
        path = Path(directory, "events.root")
        write_file(path, seed=1, file_index=0, event_count=100_000)
        print("Median ms", *OMITTED_PREFIXES, sep=" | ")
        for name in ANALYSES:
            print(name, *pool.submit(measure_variants, name, path).result(), sep=" | ", flush=True)


if __name__ == "__main__":
    main()
