"""Time the same analyses with uproot on a Dask cluster whose workers are named by their index.

Each file is pinned to its least loaded replica. Outputs are added within each worker, then within each site.
"""

import argparse
import functools
import itertools
import time
from collections import Counter, defaultdict
from pathlib import Path

import distributed
import uproot

from benchmarks.reference import add_outputs
from benchmarks.uneven.checksums import Checksums
from benchmarks.uneven.edits import build_edited_analysis
from benchmarks.uneven.layout import BLOCK_SIZE, Layout, add_layout_arguments, format_file_name

FAN_IN = 4
STEP_SIZE = 100_000
_SCALARS = ["MET_pt", "MET_phi", "genWeight"]
COLUMNS = {
    "scan": _SCALARS,
    "variations": _SCALARS,
    "medium": ["genWeight", *map("_".join, itertools.product(("Jet", "Muon", "Electron"), ("pt", "eta", "phi")))],
}


def iter_events(paths, columns):
    for path in paths:
        with uproot.open(path, handler=uproot.MemmapSource, array_cache=None) as file:
            yield from file["Events"].iterate(filter_name=columns, step_size=STEP_SIZE)


def process_files(analysis, paths, columns):
    return functools.reduce(add_outputs, map(analysis, iter_events(paths, columns)))


def submit_reduction(client, futures):
    while len(futures) > 1:
        groups = [futures[start : start + FAN_IN] for start in range(0, len(futures), FAN_IN)]
        futures = [client.submit(functools.reduce, add_outputs, group, pure=False) for group in groups]
    return futures[0]


def assign_files(plans):
    """Return the file indexes of each worker. Files with fewer replicas, then larger files, are assigned first."""
    block_counts, indexes_by_worker = Counter(), defaultdict(list)
    for index, plan in sorted(enumerate(plans), key=lambda item: (len(item[1].workers), -len(item[1].blocks))):
        worker = min(plan.workers, key=block_counts.__getitem__)
        block_counts[worker] += len(plan.blocks)
        indexes_by_worker[worker].append(index)
    return indexes_by_worker


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("analyses", nargs="+", choices=COLUMNS)
    parser.add_argument("--scheduler", required=True, metavar="HOST:PORT")
    parser.add_argument("--root", type=Path, required=True, help="the storage root on each worker")
    parser.add_argument("--checksums", type=Path, required=True)
    parser.add_argument("--repeats", type=int, default=3)
    add_layout_arguments(parser)
    arguments = parser.parse_args()
    layout = Layout.from_arguments(arguments)
    plans = list(map(layout.plan_file, range(layout.file_count)))
    coverage = [("all", format_file_name(index), 0, len(plan.blocks) * BLOCK_SIZE) for index, plan in enumerate(plans)]
    indexes_by_worker = assign_files(plans)
    with distributed.Client(arguments.scheduler) as client:
        client.wait_for_workers(layout.worker_count)
        for name, _ in itertools.product(arguments.analyses, range(arguments.repeats)):
            analysis, futures_by_site, started_at = build_edited_analysis(name), defaultdict(list), time.monotonic()
            for worker, indexes in indexes_by_worker.items():
                paths = [arguments.root / format_file_name(index) for index in indexes]
                future = client.submit(process_files, analysis, paths, COLUMNS[name], workers=[worker], pure=False)
                futures_by_site[worker // layout.workers_per_site].append(future)
            site_futures = [submit_reduction(client, futures) for futures in futures_by_site.values()]
            outputs = submit_reduction(client, site_futures).result()
            print(f"{name}: {time.monotonic() - started_at:.2f} s", flush=True)
            Checksums(arguments.checksums, layout).check_outputs(name, outputs, coverage)
    print("answers correct")


if __name__ == "__main__":
    main()
