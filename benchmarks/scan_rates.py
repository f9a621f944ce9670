"""What a first scan costs each kind of process, from a path, from XRootD and from another node over TLS.

"large" files are hard links to the full-size file of 2 GB, of which a quarter is read. "small" ones have 4.8 MB without
compression, and are read whole. The page cache is warm, and every result is checked.
"""

import argparse
import contextlib
import shutil
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil
import uproot

import livehist
from benchmarks.fault_injection import enable_disk_emulation, throttle_disk
from benchmarks.full_size.analysis import compute_checksums
from benchmarks.full_size.data import DATASET, link_files, write_sources
from tests.storage_servers import XrootdServer

EVENT_COUNT = 40_000
COLLECTION_COUNT = 10
NAMES = {
    "large": [f"C{collection:02}_f{field}" for collection in range(COLLECTION_COUNT) for field in range(10)],
    "small": [f"branch{index}" for index in range(30)],
}


def prepare_source(directory, shape):
    """Return the path of a file, and the sum of the bits of the values that are read of it."""
    if shape == "large":
        return write_sources(directory, EVENT_COUNT, 1)[0], int(compute_checksums(EVENT_COUNT, COLLECTION_COUNT).sum())
    values = np.random.default_rng(1).integers(2**31, size=(len(NAMES[shape]), EVENT_COUNT), dtype=np.uint32)
    directory.mkdir(parents=True, exist_ok=True)
    with uproot.recreate(path := directory / "small.source", compression=None) as file:
        tree = file.mktree("Events", dict.fromkeys(NAMES[shape], np.uint32))
        for part in np.split(values, 4, axis=1):
            tree.extend(dict(zip(NAMES[shape], part, strict=True)))
    return path, int(values.sum(dtype=np.int64))


def build_analysis(names):
    def sum_bits(events):
        layouts = (events[name].layout for name in names)
        return sum(
            int((item.content if item.is_list else item).data.view(np.uint32).sum(dtype=np.int64)) for item in layouts
        )

    return sum_bits


def measure_cpu_seconds(cluster):
    """Return the CPU time by kind of process."""
    time.sleep(1)  # Scanners end.
    times = Counter()
    for node in cluster.nodes:
        kind = "serving node" if node.site == "storage" else "daemon" if "worker" in node.name else "masters"
        times[kind] += sum((root := psutil.Process(node.pid)).cpu_times()[:2])
        for process in root.children(recursive=True):
            with contextlib.suppress(psutil.Error):
                child_kind = "readers" if "file_reader" in " ".join(process.cmdline()) else "executors"
                serving_kind = "serving readers" if kind == "serving node" and child_kind == "readers" else kind
                times[child_kind if kind == "daemon" else serving_kind] += sum(process.cpu_times()[:2])
    return times


def time_scan(location, is_served, shape, slot_count, expected, disk):
    sites = {"storage": location, "compute": None} if is_served else {"compute": location}
    with livehist.LocalCluster(sites, {"compute": 1}, slot_count, None, 0, 0, tls=True) as cluster:
        client = cluster.connect()
        client.register_dataset(DATASET, f"{DATASET}/*.root", allow_duplicates=True)
        before, started_at = measure_cpu_seconds(cluster), time.monotonic()
        with disk:
            view = client.submit(build_analysis(NAMES[shape]), DATASET).result()
        seconds, cpu_seconds = time.monotonic() - started_at, measure_cpu_seconds(cluster) - before
        cpu_seconds["executors"] = view.info.usage.cpu_seconds  # Those that have ended are in no process's total.
    if view.outputs != expected:
        raise AssertionError(f"{view} has the sum {view.outputs}, expected {expected}")
    return seconds, cpu_seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="needs 2 GB, is reused, and must be accessible to the user nobody")
    parser.add_argument("--shape", choices=NAMES, default="large")
    parser.add_argument("--sources", nargs="+", choices=["path", "xrootd", "node"], default=["path", "xrootd", "node"])
    parser.add_argument("--slots", type=int, default=1)
    parser.add_argument("--files", type=int, default=8)
    parser.add_argument("--disk-mib-s", type=float, help="emulate a disk of this rate for the sources path and node")
    arguments = parser.parse_args()
    if arguments.disk_mib_s:
        enable_disk_emulation()
    source, file_sum = prepare_source(arguments.directory.resolve() / "sources", arguments.shape)
    with uproot.open(source) as file:
        megabytes = (
            arguments.files * sum(file["Events"][name].compressed_bytes for name in NAMES[arguments.shape]) / 1e6
        )
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory.resolve()) as directory,
        contextlib.closing(XrootdServer(shutil.which("xrootd"), Path(directory))) as server,
    ):
        link_files(server.directory, [source], 0, 1, arguments.files)
        for name in arguments.sources:
            location, expected = server.url if name == "xrootd" else server.directory, arguments.files * file_sum
            rate = arguments.disk_mib_s
            disk = throttle_disk(server.directory / DATASET, rate * 2**20) if rate else contextlib.nullcontext()
            seconds, cpu_seconds = time_scan(location, name == "node", arguments.shape, arguments.slots, expected, disk)
            costs = ", ".join(f"{kind} {1e3 * value / megabytes:.2f}" for kind, value in sorted(cpu_seconds.items()))
            share = cpu_seconds["daemon"] / cpu_seconds.total()
            print(f"{name}: {megabytes / seconds:.0f} MB/s; CPU ms per MB: {costs}; daemon {share:.1%}", flush=True)


if __name__ == "__main__":
    main()
