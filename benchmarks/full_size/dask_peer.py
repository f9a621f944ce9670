"""Time the same query with uproot on a Dask cluster whose workers are named by their index.

Each file is one task, which may run on either of its holders. To spare Dask every transfer that it can, outputs are
added in place in the workers' memory, and reduced once at the end. It thus has no live views and survives no fault.
"""

import argparse
import functools
import gc
import itertools
import time
from pathlib import Path

import distributed
import uproot

from benchmarks.full_size.analysis import ViewChecker, build_edited_analysis
from benchmarks.full_size.data import DATASET, FILES_PER_WORKER, format_file_name, list_holders
from benchmarks.uneven.dask_peer import submit_reduction
from livehist import EventRange

HANDLERS = {"memmap": uproot.MemmapSource, "file": uproot.MultithreadedFileSource}


class UncachedEvents:
    """Reads a branch at each access and keeps nothing, since a file's arrays exceed a worker's memory."""

    def __init__(self, tree, name, start, stop):
        self._tree, self._range, self.metadata = tree, range(start, stop), {"filename": name}

    def __len__(self):
        return len(self._range)

    def __getitem__(self, branch):
        return self._tree[branch].array(entry_start=self._range.start, entry_stop=self._range.stop)


def reset_worker(dask_worker):
    dask_worker.total = None
    gc.collect()
    gc.freeze()
    gc.set_threshold(200_000, 5, 5)  # Parsing a wide TTree allocates many small objects.


def add_to_total(worker, outputs):
    if worker.total is None:
        worker.total = outputs
        return
    worker.total["occupancy"] += outputs["occupancy"]
    for key, value in outputs["sums"].items():
        worker.total["sums"][key] += value


def process_file(name, analysis, root, handler, step_size):
    worker = distributed.get_worker()
    with uproot.open(root / name, handler=HANDLERS[handler], array_cache=None) as file:
        tree = file["Events"]
        for start in range(0, tree.num_entries, step_size):
            add_to_total(worker, analysis(UncachedEvents(tree, name, start, min(start + step_size, tree.num_entries))))
    return worker.name


def run_query(client, holders_by_name, process):
    futures = [client.submit(process, name, workers=holders, pure=False) for name, holders in holders_by_name.items()]
    workers = sorted(set(client.gather(futures)))
    totals = [client.submit(lambda: distributed.get_worker().total, workers=[name], pure=False) for name in workers]
    return submit_reduction(client, totals).result()


def main(argv=None):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--scheduler", required=True, metavar="HOST:PORT")
    parser.add_argument("--root", type=Path, required=True, help="the storage root on each worker")
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--files-per-worker", type=float, default=FILES_PER_WORKER)
    parser.add_argument("--events", type=int, default=40_000, help="per file")
    parser.add_argument("--collections", type=int, nargs="+", default=[10, 40], help="to read, of 40")
    parser.add_argument("--handlers", nargs="+", choices=HANDLERS, default=["memmap"], help="used in turn")
    parser.add_argument("--step-sizes", type=int, nargs="+", default=[40_000], help="events per call, used in turn")
    arguments = parser.parse_args(argv)
    indexes = range(round(arguments.workers * arguments.files_per_worker))
    holders_by_name = {format_file_name(index): list_holders(index, arguments.workers) for index in indexes}
    coverage = [EventRange(DATASET, name, 0, arguments.events) for name in holders_by_name]
    cases = itertools.product(arguments.collections, arguments.handlers, arguments.step_sizes)
    with distributed.Client(arguments.scheduler) as client:
        client.wait_for_workers(arguments.workers)
        for collection_count, handler, step_size in cases:
            client.run(reset_worker)
            analysis, started_at = build_edited_analysis(collection_count), time.monotonic()
            settings = {"root": arguments.root, "handler": handler, "step_size": step_size}
            outputs = run_query(client, holders_by_name, functools.partial(process_file, analysis=analysis, **settings))
            seconds = time.monotonic() - started_at
            ViewChecker(arguments.events, collection_count).check_outputs(outputs, coverage)
            print(
                f"{collection_count} collections, {handler}, {step_size} events: {seconds:.1f} s, correct", flush=True
            )


if __name__ == "__main__":
    main()
