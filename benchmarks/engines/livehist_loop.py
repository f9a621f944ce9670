"""livehist's reader and the same analyses in a bare process pool: no scheduling, isolation or durability."""

import functools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing

from benchmarks.engines.queries import get_analysis, list_chunk_sizes, tune_garbage_collector
from benchmarks.reference import add_outputs
from benchmarks.timing import time_call
from livehist.events.files import describe_file
from livehist.events.reader import EventReader
from livehist.events.sources import join_location, open_source
from livehist.fast_awkward.patches import install_fast_paths
from livehist.model.chunks import split_file

_get_reader = functools.cache(EventReader)
_next_file_index = multiprocessing.get_context("fork").Value("q")


def _describe_file(task, name):
    return describe_file(join_location(task.root, name), name, "Events", str(task.directory))


def _iter_claimed_files(files):
    while True:
        with _next_file_index.get_lock():
            index = _next_file_index.value
            _next_file_index.value += 1
        if index >= len(files):
            return
        yield files[index]


def _process_files(task, files, query, chunk_size):
    analysis, total = get_analysis(query, task.form), {}
    for file in _iter_claimed_files(files):
        with closing(open_source(join_location(task.root, file.name), file, str(task.directory))) as source:
            for start, stop in split_file(file, chunk_size):
                events = _get_reader().open_chunk(source, file, start, stop).build_events({})
                total = add_outputs(total, analysis(events))
    return total


class Engine:
    def __init__(self, task, stack):
        self.settings, self._task = list_chunk_sizes(task), task
        install_fast_paths()
        self._pool = stack.enter_context(
            ProcessPoolExecutor(len(task.cores), multiprocessing.get_context("fork"), tune_garbage_collector)
        )
        describe = functools.partial(_describe_file, task)
        self.registration_seconds, self._files = time_call(lambda: list(self._pool.map(describe, task.file_names)))

    def run_query(self, query, chunk_size):
        _next_file_index.value = 0
        arguments = self._task, self._files, query, chunk_size
        futures = [self._pool.submit(_process_files, *arguments) for _ in self._task.cores]
        return functools.reduce(add_outputs, (future.result() for future in futures))
