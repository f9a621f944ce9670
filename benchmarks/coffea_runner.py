"""One NanoEvents processor on livehist and on tuned coffea, over wide files: python -m benchmarks.coffea_runner DIR"""

import argparse
import logging
import os
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import awkward as ak
import dask
import distributed
import hist
import uproot
from coffea import processor
from coffea.nanoevents import NanoAODSchema

import livehist
from benchmarks.engines.coffea_dask import _DASK_CONFIG
from benchmarks.engines.queries import tune_garbage_collector
from benchmarks.timing import format_times, time_call
from livehist.testing.generator import WIDE_FILLER_COUNT, generate_dataset

BRANCH_FILTER = r"/^(run|luminosityBlock|event|nMuon|nJet|(MET|Muon|Jet)_(pt|eta|phi|mass|charge))$/"


def fill_histogram(values):
    return hist.Hist.new.Reg(128, 0, 256).Double().fill(values)


def process_q1(events):
    return fill_histogram(events.MET.pt)


def process_q5(events):
    first, second = ak.unzip(ak.combinations(events.Muon, 2))
    mass = (first + second).mass
    return fill_histogram(events.MET.pt[ak.any((first.charge != second.charge) & (mass > 60) & (mass < 120), axis=1)])


def process_corrected_jets(events):
    events["Jet", "corrected_pt"] = events.Jet.pt * 1.02
    selected = events[ak.sum(events.Jet.corrected_pt > 40, axis=1) >= 2]
    return fill_histogram(ak.sum(selected.Jet[selected.Jet.corrected_pt > 40].pt, axis=1))


def tune_worker():
    NanoAODSchema.warn_missing_crossrefs = False
    tune_garbage_collector()


def start_dask(stack, core_count):
    os.environ["MALLOC_MMAP_THRESHOLD_"] = "1000000000"
    stack.enter_context(dask.config.set(_DASK_CONFIG))
    cluster = distributed.LocalCluster(
        n_workers=core_count,
        threads_per_worker=1,
        memory_limit=0,
        host="127.0.0.1",
        dashboard_address="127.0.0.1:0",
        silence_logs=logging.CRITICAL,
    )
    client = stack.enter_context(distributed.Client(stack.enter_context(cluster)))
    client.run(tune_worker)
    return client


def start_coffea(stack, core_count, **runner_options):
    client = start_dask(stack, core_count)
    runner = processor.Runner(processor.DaskExecutor(client=client, status=False, compression=None), **runner_options)
    options = {"uproot_options": {"handler": uproot.MemmapSource}, "iteritems_options": {"filter_name": BRANCH_FILTER}}
    return partial(runner, treename="Events", **options)


def start_livehist(stack, core_count, directory, node_settings=None, **runner_options):
    cluster = livehist.LocalCluster({"site": directory}, core_count, slots_per_worker=1, node_settings=node_settings)
    return livehist.coffea.Runner(stack.enter_context(cluster).connect(), **runner_options)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="where the files, of 78 MB each, are written")
    parser.add_argument("--file-count", type=int, default=32)
    parser.add_argument("--core-count", type=int, default=4)
    arguments = parser.parse_args()
    directory, core_count = arguments.directory.resolve(), arguments.core_count
    names = generate_dataset(
        {"site": directory}, "wide", file_count=arguments.file_count, event_count=40_000, filler_count=WIDE_FILLER_COUNT
    )
    fileset = {"sample": [str(directory / name) for name in names]}
    NanoAODSchema.warn_missing_crossrefs = False
    with ExitStack() as stack:
        runners = {"coffea": start_coffea(stack, core_count), "livehist": start_livehist(stack, core_count, directory)}
        for function in (process_q1, process_q5, process_corrected_jets):
            rounds = [[time_call(runner, fileset, function) for runner in runners.values()] for _ in range(4)]
            assert all(output == rounds[0][0][1] for runs in rounds for _, output in runs), "the results differ"
            for name, runs in zip(runners, zip(*rounds, strict=True), strict=True):
                first, *others = (seconds for seconds, _ in runs)
                print(f"{function.__name__:24} {name:9} first {first:.2f} s, then {format_times(others)}")


if __name__ == "__main__":
    main()
