"""The Analysis Grand Challenge as a compiled loop, against its coffea processor and a compiled RDataFrame graph."""

import argparse
import os
import shlex
import statistics
import subprocess
import tempfile
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

import numpy as np

import livehist
from benchmarks.agc_loop.analysis import BTAG_VARIATIONS, JET_VARIATIONS, compute_weight, create_analysis
from benchmarks.coffea_runner import start_coffea
from benchmarks.engines.launcher import TUNING_VARIABLES
from benchmarks.outside_analyses import edit_analysis, generate_files
from benchmarks.outside_processors import load_agc
from benchmarks.timing import format_times, run_query, time_call
from livehist.testing.nanoaod import write_nanoaod

VARIATION_NAMES = [name for name, *_ in JET_VARIATIONS + BTAG_VARIATIONS]
BRANCH_FILTER = (
    "/^(run|luminosityBlock|event|n(Jet|Muon|Electron)|(Jet|Muon|Electron)_(pt|eta|phi|mass|charge|sip3d)"
    "|Electron_cutBased|Muon_(tightId|pfRelIso04_all)|Jet_(jetId|btagCSVV2))$/"
)


def build_rdataframe(stack, root_directory):
    """Compile the program, untimed. Return a function that runs it and returns (seconds, bins)."""
    environment = os.environ | TUNING_VARIABLES | {"PATH": f"{root_directory}{os.pathsep}{os.environ['PATH']}"}

    def run_command(*words):
        return shlex.split(subprocess.check_output(list(map(str, words)), env=environment, text=True))

    def run_program(*arguments):
        seconds, *bins = map(float, run_command(program, *arguments))
        return seconds, np.reshape(bins, (2, len(VARIATION_NAMES), -1))

    program = Path(stack.enter_context(tempfile.TemporaryDirectory()), "rdataframe")
    compiler, *flags = run_command("root-config", "--cxx", "--cflags", "--libs")
    source = Path(__file__).with_name("rdataframe.cxx")
    run_command(compiler, source, "-O3", "-march=native", "-fno-math-errno", "-o", program, *flags)
    return run_program


def extract_bins(histograms):
    regions = [histograms[name] for name in sorted(histograms)]
    return np.array([[region[:, 0, name].values(flow=True) for name in VARIATION_NAMES] for region in regions])


def check_counts(actual, expected, migrating_fraction):
    """Compare bins in units of events. The engines draw different random numbers for the resolution variation."""
    is_random = np.array(VARIATION_NAMES) == "pt_res_up"
    differences = np.abs(actual - expected)
    fraction = (differences.sum(axis=2) / expected.sum(axis=2))[:, ~is_random].max()
    assert fraction <= migrating_fraction, f"a fraction of {fraction} of a variation's events is in other bins"
    assert (differences <= 5 * np.sqrt(expected + 4))[:, is_random].all(), "pt_res_up differs by over 5 sigma"
    return fraction


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path, help="of iris-hep/analysis-grand-challenge")
    parser.add_argument("directory", type=Path, help="where missing files are generated")
    parser.add_argument("root_directory", type=Path, help="the directory of root-config")
    parser.add_argument("--compression", choices=["zstd", "lzma"], default="zstd")
    parser.add_argument("--file-count", type=int, default=16, help="of 100,000 events each")
    parser.add_argument("--core-count", type=int, default=4)
    parser.add_argument("--run-count", type=int, default=3, help="after the first run")
    arguments = parser.parse_args()
    directory, core_count, times = arguments.directory.resolve(), arguments.core_count, defaultdict(list)
    paths = generate_files(write_nanoaod, directory, arguments.compression, arguments.file_count, 100_000, core_count)

    def record_time(name, seconds, result):
        times[name].append(seconds)
        print(f"{name}: {seconds:.2f} s", flush=True)
        return result

    with ExitStack() as stack:
        run_rdataframe = build_rdataframe(stack, arguments.root_directory.resolve())
        outside = load_agc(arguments.checkout.resolve(), use_inference=False)
        correction, weight = outside.processor.cset["event_systematics"], compute_weight(outside.metadata)
        fileset = {"sample": {"files": paths, "metadata": outside.metadata}}
        run_coffea = start_coffea(stack, core_count, chunksize=100_000)
        cluster = livehist.LocalCluster(sites={"site": directory}, workers_per_site=core_count, slots_per_worker=1)
        client = stack.enter_context(cluster).connect()
        client.register_dataset("sample", [os.path.relpath(path, directory) for path in paths])
        for revision in range(1 + arguments.run_count):
            analysis = create_analysis(correction, outside.metadata, revision)
            _, edited_outputs = record_time("loop, edited", *time_call(run_query, client, analysis, "sample"))
            _, outputs = record_time("loop, compiled", *time_call(run_query, client, analysis, "sample"))
            assert outputs == edited_outputs
            counts, options = extract_bins(outputs) / weight, {"filter_name": BRANCH_FILTER}
            function = edit_analysis(outside.processor, outside.draws_numbers)
            timing = time_call(run_coffea, fileset, function, iteritems_options=options)
            # coffea computes in float32, so a few events cross a cut or a bin edge.
            fraction = check_counts(counts, extract_bins(record_time("coffea", *timing)["hist_dict"]) / weight, 1e-3)
            for task_count in (1, 10):
                timing = run_rdataframe(core_count, task_count, weight, *paths)
                check_counts(counts, record_time(f"RDataFrame, {task_count} tasks per thread", *timing) / weight, 1e-9)
    print(f"Largest fraction of a variation's events that coffea puts into other bins: {fraction:.1e}")
    for name, (first, *others) in times.items():
        ratio = statistics.median(others) / statistics.median(times["loop, compiled"][1:])
        print(f"{name:32} first {first:.2f} s, then {format_times(others)}: {ratio:.1f} times the compiled loop")


if __name__ == "__main__":
    main()
