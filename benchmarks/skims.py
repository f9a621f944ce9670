"""Skims of NanoAOD-like files: livehist against RDataFrame's Snapshot, with the same codec and number of cores.

The input is in the page cache. livehist fsyncs two copies of every file; RDataFrame writes one and does not fsync it.
livehist's daemons run beside its slots, so compare the CPU times, or confine both engines with `taskset`.
"""

import contextlib
import functools
import json
import subprocess
import tempfile
import time
from pathlib import Path

import awkward as ak
import psutil
import typer
import uproot

import livehist
from benchmarks.timing import format_times, run_query, wait_until
from livehist.testing.nanoaod import write_nanoaod

EVENTS_PER_FILE = 100_000
DISTINCT_FILE_COUNT = 16
ZSTD_LEVEL = 2  # ROOT passes twice its own level to zstd.
SELECTED_PREFIXES = ("event", "MET_", "nJet", "Jet_", "nMuon", "Muon_", "nElectron", "Electron_")

# Prints the time of the second run, which excludes the start of the interpreter.
RDATAFRAME_PROGRAM = """
import json, sys, time, ROOT
paths, columns, cut, output_format, level, core_count, output_path = json.load(sys.stdin)
ROOT.EnableImplicitMT(core_count)
options = ROOT.RDF.RSnapshotOptions()
options.fCompressionAlgorithm, options.fCompressionLevel = ROOT.RCompressionSetting.EAlgorithm.kZSTD, level
formats = ROOT.RDF.ESnapshotOutputFormat
options.fOutputFormat = formats.kRNTuple if output_format == "rntuple" else formats.kTTree
for inputs, condition in ((paths[:1], "MET_pt > 150"), (paths, cut)):
    start = time.perf_counter()
    skim = ROOT.RDataFrame("Events", inputs).Filter(condition).Snapshot("Events", output_path, columns, options)
print(json.dumps([time.perf_counter() - start, skim.Count().GetValue()]))
"""


def skim_events(events, min_met, columns, output_format):
    selected = events[columns][events.MET_pt > min_met]
    return livehist.Snapshot(selected, "skim", output_format, compression_level=ZSTD_LEVEL)


def summarize_events(events):
    return {"rows": len(events), "events": int(ak.sum(events.event % 1009)), "jets": int(ak.sum(events.Jet_pt > 40))}


def link_inputs(directory, data_directory, file_count, min_met):
    """Return `file_count` paths, which may repeat files, and the summary that their skim must have."""
    if not list(data_directory.glob("*.root")):
        for index in range(DISTINCT_FILE_COUNT):
            path = data_directory / f"{index}.root"
            write_nanoaod(path, seed=1, file_index=index, event_count=EVENTS_PER_FILE, compression="zstd")
    originals = sorted(data_directory.glob("*.root"))
    arrays = [uproot.open(path)["Events"].arrays(["event", "MET_pt", "Jet_pt"]) for path in originals]
    summaries = [summarize_events(array[array.MET_pt > min_met]) for array in arrays]
    paths = [directory / f"{index:04d}.root" for index in range(file_count)]
    for index, path in enumerate(paths):
        path.hardlink_to(originals[index % len(originals)])
    return paths, {key: sum(summaries[i % len(originals)][key] for i in range(file_count)) for key in summaries[0]}


def append_cpu_seconds(function, *arguments):
    """Return the tuple that `function` returns, with the CPU time that all descendant processes used during it."""

    def measure_seconds():
        own_times, processes = psutil.Process().cpu_times(), psutil.Process().children(recursive=True)
        return sum(own_times[2:4]) + sum(sum(process.cpu_times()[:4]) for process in processes)

    start = measure_seconds()
    return *function(*arguments), measure_seconds() - start


def run_skim(client, analysis):
    """Return the seconds, the bytes of one copy, and the peak memory of all of the cluster's processes."""
    start, query, peak_bytes = time.time(), client.submit(analysis, "input"), 0
    while not (info := query.get_info()).status.is_final:
        with contextlib.suppress(psutil.NoSuchProcess):  # Reading the PSS instead would slow the executors down.
            usages = [process.memory_info() for process in psutil.Process().children(recursive=True)]
            peak_bytes = max(peak_bytes, sum(usage.rss - usage.shared for usage in usages))
        time.sleep(1)
    query.result()
    return info.committed_at - start, client.get_dataset("skim").byte_count, peak_bytes


def run_rdataframe(root_python, paths, min_met, columns, output_format, core_count, expected):
    with tempfile.TemporaryDirectory() as directory:
        output_path = Path(directory, "skim.root")
        arguments = [paths, columns, f"MET_pt > {min_met}", output_format, ZSTD_LEVEL // 2, core_count, output_path]
        output = subprocess.check_output(
            [root_python, "-c", RDATAFRAME_PROGRAM], input=json.dumps(arguments, default=str), text=True
        )
        seconds, row_count = json.loads(output.splitlines()[-1])
        assert row_count == expected["rows"]
        return seconds, output_path.stat().st_size


def main(
    data_directory: Path,
    root_python: Path | None = None,
    output_format: str = "rntuple",
    all_columns: bool = False,
    file_count: int = DISTINCT_FILE_COUNT,
    min_met: float = 20.0,
    state_directory: Path | None = None,
    core_count: int = 4,
    repeat_count: int = 3,
):
    """DATA_DIRECTORY keeps the generated files between runs. --root-python is a Python that can import ROOT."""
    data_directory.mkdir(parents=True, exist_ok=True)
    psutil.Process().cpu_affinity(psutil.Process().cpu_affinity()[-core_count:])
    with tempfile.TemporaryDirectory(dir=data_directory) as directory:
        paths, expected = link_inputs(Path(directory), data_directory, file_count, min_met)
        names = uproot.open(paths[0])["Events"].keys()
        # Fillers repeat each other, and ROOT stores equal pages only once.
        columns = [
            name for name in names if all_columns or (name.startswith(SELECTED_PREFIXES) and "filler" not in name)
        ]
        analysis = functools.partial(skim_events, min_met=min_met, columns=columns, output_format=output_format)
        runs, peer_runs = [], []
        with (
            livehist.LocalCluster({"site": directory}, 2, core_count // 2, state_directory) as cluster,
            cluster.connect() as client,
        ):
            client.register_dataset("input", "*.root", allow_duplicates=True, wait_for_hashes=True)
            for _ in range(repeat_count):
                runs.append(append_cpu_seconds(run_skim, client, analysis))
                assert run_query(client, summarize_events, "skim")[1] == expected
                client.delete_dataset("skim")
                wait_until(lambda: not any(cluster.state_directory.glob("*/*/derived/*/files/*")))
                if root_python is not None:
                    peer_runs.append(
                        append_cpu_seconds(
                            run_rdataframe, root_python, paths, min_met, columns, output_format, core_count, expected
                        )
                    )
    print(f"{expected['rows']:,} rows of {len(columns)} columns as {output_format}, on {core_count} cores")
    for name, results in (("livehist", runs), ("RDataFrame", peer_runs)):
        if results:
            seconds, byte_counts, *_, cpu_seconds = zip(*results, strict=True)
            print(f"{name}: {format_times(seconds)}, CPU {format_times(cpu_seconds)}, {byte_counts[0] / 1e6:,.0f} MB")
    print(f"Peak sum of the anonymous memory of all processes: {max(run[2] for run in runs) / 1e6:,.0f} MB")


if __name__ == "__main__":
    typer.run(main)
