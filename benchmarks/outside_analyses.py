"""A public coffea processor on a TLS cluster, and on coffea's futures and Dask executors, over generated files.

Every run is a new process with a new function. livehist's cluster and Dask's keep running between them.
"""

import argparse
import os
import pickle
import subprocess
import sys
import tempfile
import time
import uuid
import warnings
from collections.abc import Mapping, Set
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import boost_histogram
import cloudpickle
import distributed
import loky
import numpy as np
import uproot
from coffea import processor
from coffea.nanoevents import NanoAODSchema

import livehist
from benchmarks.coffea_runner import start_dask, tune_worker
from benchmarks.outside_processors import LOADERS
from benchmarks.processes import REPOSITORY_DIRECTORY
from benchmarks.reference import iter_differences
from benchmarks.timing import format_times
from livehist.client.settings import read_settings
from livehist.deploy.ports import PortReservations
from livehist.transport.addresses import split_address

REQUIRED_FIELDS = ("pt", "eta", "phi", "mass", "charge", "x", "y", "z")
PEERS = ("futures", "dask")
TASK_OPTION = "--task"
IDLE_SECONDS = 20  # The engines finish starting before the first run.
TOPOLOGY = """
state_directory = "state"
masters = ["{host}"]
[sites.site]
submaster = "{host}"
workers = {workers}
slot_count = {slot_count}
local_roots = {{disk = "{directory}"}}
"""


def generate_files(write_file, directory, compression, file_count, event_count, process_count):
    name = write_file.__name__.removeprefix("write_")
    paths = [directory / compression / f"{name}_{event_count}_{index}.root" for index in range(file_count)]
    with loky.ProcessPoolExecutor(process_count) as pool:
        futures = [
            pool.submit(write_file, path, seed=1, file_index=index, event_count=event_count, compression=compression)
            for index, path in enumerate(paths)
            if not path.exists()
        ]
        for future in futures:
            future.result()
    return list(map(str, paths))


def start_tls_cluster(stack, core_count, directory):
    """Return the arguments of `connect` for an ordinary user of a cluster with two workers."""
    root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    ports = stack.enter_context(closing(PortReservations(root / "addresses.toml")))
    host = split_address(ports.reserve_permanent_address("host"))[0]
    other_ports = stack.enter_context(closing(PortReservations(root / "other_addresses.toml")))
    workers = [host, split_address(other_ports.reserve_permanent_address("host"))[0]]
    topology = TOPOLOGY.format(host=host, workers=workers, slot_count=core_count // 2, directory=directory)
    (root / "topology.toml").write_text(topology)

    def run_command(arguments):
        command = ["env", f"LIVEHIST_CONFIG={root}/client.toml", sys.executable, "-m", "livehist", "cluster"]
        subprocess.run([*command, *arguments.split()], cwd=root, check=True, stdout=subprocess.DEVNULL)

    run_command("init topology.toml -o config")
    run_command("up --config-directory config")
    stack.callback(run_command, "down")
    settings = read_settings(root / "config/client.toml")
    with livehist.connect(settings.url, settings.token, settings.ca_file) as client:
        return {"url": settings.url, "token": client.create_token("analyst"), "ca_file": settings.ca_file}


def edit_analysis(analysis, draws_numbers=True):
    """Return code that no engine has seen. With `draws_numbers`, it seeds numpy, so that all engines draw alike."""

    def process_chunk(events, revision=uuid.uuid4()):  # noqa: B008
        warnings.simplefilter("ignore")
        return analysis.process(events)

    def process_seeded_chunk(events):
        np.random.seed([int(Path(events.metadata["filename"]).stem.split("_")[-1]), events.metadata["entrystart"]])
        return process_chunk(events)

    return process_seeded_chunk if draws_numbers else process_chunk


def build_branch_filter(columns):
    """Accept the branches that were read, and those that NanoEvents requires of their collections."""
    branches = {"run", "luminosityBlock", "event", "fixedGridRhoFastjetAll"}  # `btv` checks that the last one exists.
    branches.update(column.rpartition("-")[0] for column in columns)
    for name in {branch.removeprefix("n").partition("_")[0] for branch in branches} | {"MET", "PuppiMET"}:
        branches.update([f"n{name}"], (f"{name}_{field}" for field in REQUIRED_FIELDS))
    return branches.__contains__


def normalize_outputs(value):
    """Sort columns, sets and categories, whose order depends on coffea's order of merging or on the hash seed."""
    if isinstance(value, Mapping):
        return {key: normalize_outputs(item) for key, item in value.items()}
    if isinstance(value, boost_histogram.Histogram):
        categories = {index: axis for index, axis in enumerate(value.axes) if axis.traits.growth and len(axis) > 1}
        return value[{index: np.argsort(list(axis)).tolist() for index, axis in categories.items()} or ...]
    if isinstance(value, processor.column_accumulator):
        return np.sort(value.value, axis=0)
    return sorted(value) if isinstance(value, Set) else value


def run_engine(task):
    """Return the seconds of one call with its connection or its pool, the outputs, and livehist's metrics."""
    analysis = LOADERS[task["analysis"]](task["checkout"])
    fileset = {analysis.dataset: {"files": task["paths"], "metadata": analysis.metadata}}
    function = edit_analysis(analysis.processor, analysis.draws_numbers)
    options = {"chunksize": task["chunksize"], "schema": analysis.schema}
    started_at, metrics = time.perf_counter(), None
    with ExitStack() as stack:
        if task["engine"] == "livehist":
            client = stack.enter_context(livehist.connect(**task["settings"]))
            runner = livehist.coffea.Runner(client, savemetrics=True, files=analysis.files, **options)
            outputs, metrics = runner(fileset, function)
        else:
            if task["engine"] == "dask":
                client = stack.enter_context(distributed.Client(task["dask_address"]))
                executor = processor.DaskExecutor(client=client, status=False, compression=None)
            else:
                pool = stack.enter_context(ProcessPoolExecutor(task["core_count"], initializer=tune_worker))
                executor = processor.FuturesExecutor(
                    pool=pool, workers=task["core_count"], status=False, compression=None
                )
            # The other files have only the branches that are needed.
            filters = {"filter_name": build_branch_filter(task["columns"])} if analysis.schema is NanoAODSchema else {}
            outputs = processor.Runner(executor, **options)(
                fileset,
                function,
                treename="Events",
                uproot_options={"handler": uproot.MemmapSource},
                iteritems_options=filters,
            )
        return time.perf_counter() - started_at, normalize_outputs(outputs), metrics


def run_in_new_process(task):
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONHASHSEED"}
    with tempfile.NamedTemporaryFile() as file:
        Path(file.name).write_bytes(pickle.dumps(task))
        command = [sys.executable, "-m", "benchmarks.outside_analyses", TASK_OPTION, file.name]
        subprocess.run(command, cwd=REPOSITORY_DIRECTORY, env=environment, stdout=subprocess.DEVNULL, check=True)
        return pickle.loads(file.read())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("analysis", choices=LOADERS)
    parser.add_argument("checkout", type=Path, help="the analysis' repository; see outside_processors.py")
    parser.add_argument("directory", type=Path, help="where missing files are generated")
    parser.add_argument("--compression", choices=["zstd", "lzma"], default="zstd")
    parser.add_argument("--file-count", type=int, default=8)
    parser.add_argument("--event-count", type=int, default=100_000, help="per file and per chunk")
    parser.add_argument("--core-count", type=int, default=4, help="an even number")
    parser.add_argument("--run-count", type=int, default=3, help="after the first run")
    parser.add_argument("--peers", nargs="+", choices=PEERS, default=PEERS)
    arguments = parser.parse_args()
    directory, core_count, event_count = arguments.directory.resolve(), arguments.core_count, arguments.event_count
    task = {"analysis": arguments.analysis, "checkout": arguments.checkout.resolve()}
    analysis = LOADERS[arguments.analysis](task["checkout"])  # Dask's workers inherit its directory and `sys.path`.
    paths = generate_files(
        analysis.write_file, directory, arguments.compression, arguments.file_count, event_count, core_count
    )
    task |= {"paths": paths, "chunksize": event_count, "core_count": core_count}
    times, differences = {name: [] for name in ("livehist", *arguments.peers)}, set()
    with ExitStack() as stack:
        task["settings"] = start_tls_cluster(stack, core_count, directory)
        if "dask" in times:
            task["dask_address"] = start_dask(stack, core_count).scheduler.address
        time.sleep(IDLE_SECONDS)
        for _ in range(1 + arguments.run_count):
            seconds, outputs, metrics = run_in_new_process(task | {"engine": "livehist"})
            times["livehist"].append(seconds)
            for name in arguments.peers:
                seconds, expected, _ = run_in_new_process(task | {"engine": name, "columns": metrics["columns"]})
                times[name].append(seconds)
                differences.update(iter_differences(outputs, expected))
            print(*(f"{name} {values[-1]:.2f} s" for name, values in times.items()), sep=", ", flush=True)
    for name, (first, *others) in times.items():
        print(f"{name:9} first {first:.2f} s, then {format_times(others)}")
    first, *others = np.min([times[name] for name in arguments.peers], axis=0) / times["livehist"]
    print(f"ratio     first {first:.2f}, then {np.median(others):.2f} ({min(others):.2f} to {max(others):.2f})")
    sys.exit("\n".join(sorted(differences)) or 0)


if __name__ == "__main__" and sys.argv[1:2] == [TASK_OPTION]:
    task_path = Path(sys.argv[2])
    task_path.write_bytes(cloudpickle.dumps(run_engine(pickle.loads(task_path.read_bytes()))))
elif __name__ == "__main__":
    main()
