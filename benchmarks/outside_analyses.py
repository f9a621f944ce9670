"""A public coffea processor on livehist and on tuned coffea with Dask, over generated NanoAOD files."""

import argparse
import statistics
import uuid
import warnings
from contextlib import ExitStack
from pathlib import Path

import loky
import numpy as np

from benchmarks.coffea_runner import start_coffea, start_livehist
from benchmarks.outside_processors import LOADERS
from benchmarks.reference import check_outputs
from benchmarks.timing import format_times, time_call
from livehist.testing.nanoaod import write_nanoaod

REQUIRED_FIELDS = ("pt", "eta", "phi", "mass", "charge", "x", "y", "z")


def generate_files(directory, compression, file_count, event_count, process_count):
    paths = [directory / compression / f"nano_{event_count}_{index}.root" for index in range(file_count)]
    with loky.ProcessPoolExecutor(process_count) as pool:
        futures = [
            pool.submit(write_nanoaod, path, seed=1, file_index=index, event_count=event_count, compression=compression)
            for index, path in enumerate(paths)
            if not path.exists()
        ]
        for future in futures:
            future.result()
    return list(map(str, paths))


def edit_analysis(process):
    """Return code that neither engine has seen. It seeds numpy, so that both engines draw the same numbers."""

    def process_chunk(events, revision=uuid.uuid4()):  # noqa: B008
        warnings.simplefilter("ignore")
        np.random.seed([events.run[0], events.metadata["entrystart"]])
        return process(events)

    return process_chunk


def build_branch_filter(columns):
    """Accept the branches that were read, and those that NanoEvents requires of their collections."""
    branches = {"run", "luminosityBlock", "event"}
    branches.update(column.rpartition("-")[0] for column in columns)
    for name in {branch.removeprefix("n").partition("_")[0] for branch in branches}:
        branches.update([f"n{name}"], (f"{name}_{field}" for field in REQUIRED_FIELDS))
    return branches.__contains__


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("analysis", choices=LOADERS)
    parser.add_argument("checkout", type=Path, help="the analysis' repository; see outside_processors.py")
    parser.add_argument("directory", type=Path, help="where missing files are generated")
    parser.add_argument("--compression", choices=["zstd", "lzma"], default="zstd")
    parser.add_argument("--file-count", type=int, default=16)
    parser.add_argument("--event-count", type=int, default=100_000, help="per file and per chunk")
    parser.add_argument("--core-count", type=int, default=4)
    parser.add_argument("--run-count", type=int, default=5, help="after the first run")
    parser.add_argument("--no-column-cache", action="store_true")
    arguments = parser.parse_args()
    directory, core_count, event_count = arguments.directory.resolve(), arguments.core_count, arguments.event_count
    paths = generate_files(directory, arguments.compression, arguments.file_count, event_count, core_count)
    analysis = LOADERS[arguments.analysis](arguments.checkout.resolve())
    fileset = {"sample": {"files": paths, "metadata": analysis.metadata}}
    times = {"livehist": [], "coffea": []}
    with ExitStack() as stack:
        run_coffea = start_coffea(stack, core_count, chunksize=event_count)
        settings = {"worker": {"column_cache_bytes": 0}} if arguments.no_column_cache else None
        run_livehist = start_livehist(
            stack, core_count, directory, settings, chunksize=event_count, savemetrics=True, files=analysis.files
        )
        for _ in range(1 + arguments.run_count):
            seconds, (outputs, metrics) = time_call(run_livehist, fileset, edit_analysis(analysis.process))
            times["livehist"].append(seconds)
            options = {"filter_name": build_branch_filter(metrics["columns"])}
            seconds, expected = time_call(
                run_coffea, fileset, edit_analysis(analysis.process), iteritems_options=options
            )
            times["coffea"].append(seconds)
            check_outputs(outputs, expected)
            print(*(f"{name} {values[-1]:.2f} s" for name, values in times.items()), sep=", ", flush=True)
    for name, (first, *others) in times.items():
        print(f"{name:9} first {first:.2f} s, then {format_times(others)}")
    first, *others = np.divide(times["coffea"], times["livehist"])
    print(f"ratio     first {first:.2f}, then {statistics.median(others):.2f} ({min(others):.2f} to {max(others):.2f})")


if __name__ == "__main__":
    main()
