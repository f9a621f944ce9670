"""uproot and awkward in a process pool, with memory-mapped files and one task per file."""

import functools
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import awkward as ak
import uproot

from benchmarks.engines.queries import BRANCHES, get_analysis, list_chunk_sizes, tune_garbage_collector
from benchmarks.reference import add_outputs


def open_tree(path):
    return uproot.open(path, handler=uproot.MemmapSource, array_cache=None)["Events"]


def process_tree(query, chunk_size, tree):
    total = {}
    for start in range(0, tree.num_entries, chunk_size):
        entries = {"entry_start": start, "entry_stop": start + chunk_size}
        events = ak.Array({name: tree[name].array(**entries) for name in BRANCHES[query]})
        total = add_outputs(total, get_analysis(query)(events))
    return total


def _process_file(query, chunk_size, path):
    with open_tree(path) as tree:
        return process_tree(query, chunk_size, tree)


class Engine:
    def __init__(self, task, stack):
        self.settings = list_chunk_sizes(task)
        self._paths = [Path(task.root, name) for name in task.file_names]
        self._pool = stack.enter_context(ProcessPoolExecutor(len(task.cores), initializer=tune_garbage_collector))

    def run_query(self, query, chunk_size):
        process_file = functools.partial(_process_file, query, chunk_size)
        return functools.reduce(add_outputs, self._pool.map(process_file, self._paths))
