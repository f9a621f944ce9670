"""uproot and awkward in processes that each keep the trees of an equal share of the files open between queries."""

import functools
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.engines.queries import list_chunk_sizes, tune_garbage_collector
from benchmarks.engines.uproot_pool import open_tree, process_tree
from benchmarks.reference import add_outputs
from benchmarks.timing import time_call

_trees = []


def _open_trees(paths):
    _trees.extend(map(open_tree, paths))
    tune_garbage_collector()  # Freezes the trees' objects too.


def _process_trees(query, chunk_size):
    return functools.reduce(add_outputs, (process_tree(query, chunk_size, tree) for tree in _trees), {})


class Engine:
    def __init__(self, task, stack):
        self.settings = list_chunk_sizes(task)
        self._pools = [
            stack.enter_context(ProcessPoolExecutor(1, initializer=tune_garbage_collector)) for _ in task.cores
        ]
        self._open_files([])  # Starts the processes, which is not timed.
        self.registration_seconds, _ = time_call(self._open_files, [Path(task.root, name) for name in task.file_names])

    def _open_files(self, paths):
        futures = [pool.submit(_open_trees, paths[index :: len(self._pools)]) for index, pool in enumerate(self._pools)]
        for future in futures:
            future.result()

    def run_query(self, query, chunk_size):
        futures = [pool.submit(_process_trees, query, chunk_size) for pool in self._pools]
        return functools.reduce(add_outputs, (future.result() for future in futures))
