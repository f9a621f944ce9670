"""livehist's reader and the same analyses in a bare process pool: no scheduling, isolation or durability."""

import functools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing

from benchmarks.engines.queries import get_analysis, list_chunk_sizes, tune_garbage_collector
from benchmarks.reference import add_outputs
from livehist.events.files import describe_file
from livehist.events.lazy_events import build_events
from livehist.events.listing import join_location
from livehist.events.reader import EventReader
from livehist.events.sources import open_source
from livehist.fast_awkward.patches import install_fast_paths
from livehist.model.plan_rows import split_file

_get_reader = functools.cache(EventReader)
_next_file_index = multiprocessing.get_context("fork").Value("q")
_files = []  # The pool inherits this list, so that no run spends time on pickling it.


def _describe_file(root, index_directory, name):
    return describe_file(join_location(root, name), name, "Events", index_directory)


def _iter_claimed_files(file_count):
    while True:
        with _next_file_index.get_lock():
            index = _next_file_index.value
            _next_file_index.value += 1
        if index >= file_count:
            return
        yield _files[index]


def _process_files(root, index_directory, file_count, query, form, chunk_size):
    analysis, total = get_analysis(query, form), {}
    for file in _iter_claimed_files(file_count):
        with closing(open_source(join_location(root, file.name), file, index_directory)) as source:
            for start, stop in split_file(file, chunk_size):
                events = build_events(_get_reader().open_chunk(source, file, start, stop), {})
                total = add_outputs(total, analysis(events))
    return total


def _create_pool(task):
    return ProcessPoolExecutor(len(task.cores), multiprocessing.get_context("fork"), tune_garbage_collector)


class Engine:
    def __init__(self, task, stack):
        self.settings, self._task = list_chunk_sizes(task), task
        install_fast_paths()
        with _create_pool(task) as pool:
            describe = functools.partial(_describe_file, task.root, str(task.directory))
            _files[:] = pool.map(describe, task.file_names + task.link_names, chunksize=8)
        self._pool = stack.enter_context(_create_pool(task))

    def run_query(self, query, chunk_size, pass_count=1):
        task, _next_file_index.value = self._task, 0
        arguments = task.root, str(task.directory), pass_count * len(task.file_names), query, task.form, chunk_size
        futures = [self._pool.submit(_process_files, *arguments) for _ in task.cores]
        return functools.reduce(add_outputs, (future.result() for future in futures))
